//! Decides which directory a link (`latest`, a tag or a time) names for each thread. No I/O.
//!
//! DuckDB resolves a path three times in `connect()` and caches the instance under the last answer,
//! but opens the one before. If the link changes in between, snapshot N would be cached under the
//! path of N+1. So when the answer changes for a thread that has not opened a file since its last
//! answer, it gets an alias, `<id>~<nonce>`, which no other caller will ever resolve.
//!
//! DuckDB also returns its cached instance if that one's file has become stale. So after a lease has
//! ended with a snapshot open, the links name that snapshot `<id>~<lease id>` for every caller.

use std::fmt;
use std::time::Duration;

use pagelayer_core::{LeaseId, SnapshotId, SnapshotSelector};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::process::UNKNOWN_THREAD_ID;

/// Set in the nonce of one caller's alias, so that it is not shared.
const UNIQUE_NONCE_BIT: u64 = 1 << 63;
/// A `connect()` resolves one link; older links of the same thread are forgotten.
const MAX_LINKS_PER_THREAD: usize = 16;
/// After a failure, the thread's remaining resolutions of the same `connect()` fail too. If a later
/// one succeeded, DuckDB would open, and cache the instance under, the unresolved path.
const FAILURE_DURATION: Duration = Duration::from_secs(1);

/// The name of a directory in `snapshots/`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct DirectoryName {
    pub snapshot_id: SnapshotId,
    pub nonce: Option<u64>,
}

impl DirectoryName {
    fn create_alias(snapshot_id: SnapshotId, random_number: u64) -> Self {
        let nonce = Some(random_number | UNIQUE_NONCE_BIT);
        Self { snapshot_id, nonce }
    }

    /// Whether a link may give this name to several callers.
    pub fn is_shared(self) -> bool {
        self.nonce.is_none_or(|nonce| nonce <= u32::MAX.into())
    }

    /// Accepts only the canonical spelling.
    pub fn parse(text: &str) -> Option<Self> {
        let (id, nonce) = match text.split_once('~') {
            Some((id, nonce)) => (id, Some(u64::from_str_radix(nonce, 16).ok()?)),
            None => (text, None),
        };
        let snapshot_id = id.parse().ok()?;
        Some(Self { snapshot_id, nonce }).filter(|name| name.to_string() == text)
    }
}

impl fmt::Display for DirectoryName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.nonce {
            Some(nonce) => write!(formatter, "{}~{nonce:x}", self.snapshot_id),
            None => self.snapshot_id.fmt(formatter),
        }
    }
}

/// The last lease that has ended with a file of each snapshot id open, in any database.
#[derive(Default)]
pub struct StaleSnapshots(Mutex<FxHashMap<SnapshotId, LeaseId>>);

impl StaleSnapshots {
    /// Returns the snapshot's highest lease id.
    pub fn record_stale_file(&self, snapshot_id: SnapshotId, lease_id: LeaseId) -> LeaseId {
        let mut lease_ids = self.0.lock();
        let max_id = lease_ids.entry(snapshot_id).or_insert(lease_id);
        *max_id = lease_id.max(*max_id);
        *max_id
    }

    /// Returns the snapshot's shared directory, which no stale file was opened in.
    pub fn get_directory(&self, snapshot_id: SnapshotId) -> DirectoryName {
        let lease_id = self.0.lock().get(&snapshot_id).copied();
        let nonce = lease_id.map(|lease_id| u64::from(lease_id.0 as u32));
        DirectoryName { snapshot_id, nonce }
    }
}

#[derive(Default)]
struct ThreadState {
    /// Each link's shared directory and answer since the thread last opened a file, oldest first.
    answers: Vec<(SnapshotSelector, (DirectoryName, DirectoryName))>,
    /// The shared directory that the last alias replaced.
    replaced_snapshot_id: Option<SnapshotId>,
    failing_until: Duration,
}

#[derive(Default)]
pub struct AliasTable {
    threads: FxHashMap<u32, ThreadState>,
    /// After a resume: the latest snapshot before the restart. Threads that were then inside
    /// `connect()` are unknown, so each thread's first answer is an alias if the link has changed.
    inherited_latest: Option<SnapshotId>,
}

impl AliasTable {
    pub fn set_inherited_latest(&mut self, snapshot_id: Option<SnapshotId>) {
        self.inherited_latest = snapshot_id;
    }

    pub fn resolve(
        &mut self,
        thread_id: u32,
        link: &SnapshotSelector,
        target: DirectoryName,
        generate_nonce: impl FnOnce() -> u64,
    ) -> DirectoryName {
        if thread_id == UNKNOWN_THREAD_ID {
            return DirectoryName::create_alias(target.snapshot_id, generate_nonce());
        }
        let thread = self.threads.entry(thread_id).or_default();
        let index = thread.answers.iter().position(|answer| answer.0 == *link);
        let inherited = (self
            .inherited_latest
            .filter(|_| *link == SnapshotSelector::Latest))
        .map(|snapshot_id| DirectoryName {
            snapshot_id,
            nonce: None,
        });
        let previous = index.map(|index| thread.answers.remove(index).1);
        let answer = match previous.or(inherited.zip(inherited)) {
            None => target,
            Some((previous_target, previous)) if previous_target == target => previous,
            Some((_, previous)) => {
                thread.replaced_snapshot_id = previous.is_shared().then_some(previous.snapshot_id);
                DirectoryName::create_alias(target.snapshot_id, generate_nonce())
            }
        };
        if thread.answers.len() == MAX_LINKS_PER_THREAD {
            thread.answers.remove(0);
        }
        thread.answers.push((link.clone(), (target, answer)));
        answer
    }

    /// Returns whether the thread opened the snapshot that its link had just stopped naming, which
    /// means that DuckDB has cached this instance under another path than its own.
    pub fn record_open(&mut self, thread_id: u32, snapshot_id: SnapshotId) -> bool {
        let thread = self.threads.remove(&thread_id);
        thread.is_some_and(|thread| thread.replaced_snapshot_id == Some(snapshot_id))
    }

    pub fn record_failure(&mut self, thread_id: u32, now: Duration) {
        self.threads.entry(thread_id).or_default().failing_until = now + FAILURE_DURATION;
    }

    pub fn is_failing(&self, thread_id: u32, now: Duration) -> bool {
        let thread = self.threads.get(&thread_id);
        thread.is_some_and(|thread| now < thread.failing_until)
    }

    pub fn list_threads(&self) -> Vec<u32> {
        self.threads.keys().copied().collect()
    }

    pub fn remove_thread(&mut self, thread_id: u32) {
        self.threads.remove(&thread_id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resolve_latest(table: &mut AliasTable, thread_id: u32, id: u64, nonce: u64) -> String {
        let target = StaleSnapshots::default().get_directory(SnapshotId(id));
        let name = table.resolve(thread_id, &SnapshotSelector::Latest, target, || nonce);
        name.to_string().replace("800000000000000", "")
    }

    #[test]
    fn change_between_resolutions_gives_an_alias_until_the_next_open() {
        let table = &mut AliasTable::default();
        assert_eq!(resolve_latest(table, 7, 1, 0xa), "1");
        assert_eq!(resolve_latest(table, 7, 2, 0xb), "2~b");
        assert_eq!(resolve_latest(table, 7, 2, 0xc), "2~b");
        assert_eq!(resolve_latest(table, 8, 2, 0xd), "2");
        assert!(table.record_open(7, SnapshotId(1)));
        assert!(!table.record_open(8, SnapshotId(2)));
        assert_eq!(resolve_latest(table, 7, 3, 0xe), "3");
    }

    #[test]
    fn stale_file_changes_the_answer_of_every_thread() {
        let (mut table, stale_snapshots) = (AliasTable::default(), StaleSnapshots::default());
        let mut resolve_link = |thread_id| {
            let target = stale_snapshots.get_directory(SnapshotId(1));
            table.resolve(thread_id, &SnapshotSelector::Latest, target, || 0xa)
        };
        assert_eq!(resolve_link(7).to_string(), "1");
        stale_snapshots.record_stale_file(SnapshotId(1), LeaseId(5));
        assert!(!resolve_link(7).is_shared());
        assert!(resolve_link(8).is_shared());
        assert_eq!(resolve_link(9).to_string(), "1~5");
    }

    #[test]
    fn unknown_thread_always_gets_a_fresh_alias() {
        let table = &mut AliasTable::default();
        assert_eq!(resolve_latest(table, UNKNOWN_THREAD_ID, 1, 0xa), "1~a");
        assert_eq!(resolve_latest(table, UNKNOWN_THREAD_ID, 1, 0xb), "1~b");
    }

    #[test]
    fn change_across_a_restart_gives_an_alias() {
        let table = &mut AliasTable::default();
        table.set_inherited_latest(Some(SnapshotId(1)));
        assert_eq!(resolve_latest(table, 7, 1, 0xa), "1");
        assert_eq!(resolve_latest(table, 8, 2, 0xb), "2~b");
    }

    #[test]
    fn only_canonical_names_are_parsed() {
        for name in ["12", "12~ab"] {
            assert_eq!(DirectoryName::parse(name).unwrap().to_string(), name);
        }
        for name in ["", "012", "+1", "1~", "1~0a", "1~AB", "latest"] {
            assert_eq!(DirectoryName::parse(name), None, "{name}");
        }
    }
}
