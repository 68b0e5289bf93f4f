//! The age of the oldest acknowledged write that readers cannot see. It is never understated.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::CommitSequence;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::progress::Seals;
use crate::sequencer::error::Result;
use crate::sequencer::runtime::Runtime;

/// Writes that are acknowledged within this time share one group.
const GROUP_DURATION: Duration = Duration::from_millis(100);
/// Beyond this, the newest group takes every further write.
const MAX_GROUP_COUNT: usize = 4096;

struct WriteGroup {
    recorded_at: Instant,
    /// The age of its oldest write at `recorded_at`.
    initial_age: Duration,
    highest_sequence: CommitSequence,
}

#[derive(Default)]
pub struct UnpublishedWrites {
    /// Oldest first.
    groups: Mutex<VecDeque<WriteGroup>>,
    added: Notify,
}

impl UnpublishedWrites {
    pub fn record_write(&self, commit_sequence: CommitSequence, initial_age: Duration) {
        let mut groups = self.groups.lock();
        let is_full = groups.len() >= MAX_GROUP_COUNT;
        match groups.back_mut() {
            Some(group) if is_full || group.recorded_at.elapsed() < GROUP_DURATION => {
                group.highest_sequence = group.highest_sequence.max(commit_sequence);
            }
            _ => {
                groups.push_back(WriteGroup {
                    recorded_at: Instant::now(),
                    initial_age,
                    highest_sequence: commit_sequence,
                });
                self.added.notify_one();
            }
        }
    }

    pub fn get_age(&self) -> Duration {
        (self.groups.lock().front()).map_or(Duration::ZERO, |group| {
            group.initial_age + group.recorded_at.elapsed()
        })
    }

    fn get_oldest_sequence(&self) -> Option<CommitSequence> {
        (self.groups.lock().front()).map(|group| group.highest_sequence)
    }

    fn record_publication(&self, commit_sequence: CommitSequence) {
        (self.groups.lock()).retain(|group| group.highest_sequence > commit_sequence);
    }

    /// The log has no times, so the writes of earlier terms count from the newest snapshot's cut.
    pub fn record_recovered_writes(&self, runtime: &Runtime, recovered: CommitSequence) {
        let snapshot = runtime.store.get_newest_snapshot();
        if let Some(snapshot) = snapshot.filter(|snapshot| snapshot.commit_sequence < recovered) {
            let age = (runtime.environment.wall_time()).duration_since(snapshot.sealed_at);
            self.record_write(recovered, age);
        }
    }

    pub async fn follow_publication(self: Arc<Self>, seals: Arc<Seals>) -> Result<()> {
        loop {
            let Some(commit_sequence) = self.get_oldest_sequence() else {
                self.added.notified().await;
                continue;
            };
            let snapshot = seals.wait_for_snapshot(commit_sequence).await?;
            self.record_publication(snapshot.commit_sequence);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn age_is_that_of_the_oldest_write_above_the_published_cut() {
        let writes = UnpublishedWrites::default();
        for sequence in [1, 3, 2] {
            writes.record_write(CommitSequence(sequence), Duration::ZERO);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        for (cut, expected_seconds) in [(0, 3), (1, 2), (2, 2), (3, 0)] {
            writes.record_publication(CommitSequence(cut));
            assert_eq!(writes.get_age(), Duration::from_secs(expected_seconds));
        }
    }
}
