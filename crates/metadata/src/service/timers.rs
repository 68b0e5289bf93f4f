//! What a leader keeps only in memory. Each term starts with new timers.
//!
//! Invariants:
//! - A timer starts no earlier than this leader's election, which is after every renewal and
//!   promise of an earlier leader. So a change of leader only extends leases (I11) and delays
//!   publication (I12).
//! - Once a timer is marked as expired, every renewal is refused.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pagelayer_core::{BootId, DatabaseId, Epoch, FormatLevel, LeaseId, NodeId, SnapshotId};
use pagelayer_rpc::protocol::metadata::{GatewayInfo, StorageReport};
use tokio::time::Instant;

use super::publication::PublicationSchedule;

/// A longer gap in the leader's own work does not count against other processes.
const STALL_THRESHOLD: Duration = Duration::from_millis(500);

/// The time of the last renewal of each key. A key's timer starts when it is first used.
pub struct TimerSet<K>(BTreeMap<K, Option<Instant>>);

impl<K: Ord> TimerSet<K> {
    fn get_start(&mut self, key: K) -> &mut Option<Instant> {
        self.0.entry(key).or_insert_with(|| Some(Instant::now()))
    }

    /// Returns whether the timer was restarted, which it is unless it has been marked as expired.
    pub fn renew(&mut self, key: K) -> bool {
        let start = self.get_start(key).as_mut();
        start.map(|start| *start = Instant::now()).is_some()
    }

    pub fn get_elapsed(&mut self, key: K) -> Duration {
        (self.get_start(key)).map_or(Duration::MAX, |start| start.elapsed())
    }

    pub fn get_remaining(&mut self, key: K, duration: Duration) -> Duration {
        duration.saturating_sub(self.get_elapsed(key))
    }

    /// Marks the timer as expired if it has run for `duration`, and returns whether it is.
    pub fn expire_after(&mut self, key: K, duration: Duration) -> bool {
        let start = self.get_start(key);
        start.take_if(|start| start.elapsed() >= duration);
        start.is_none()
    }

    pub fn retain(&mut self, mut is_live: impl FnMut(&K) -> bool) {
        self.0.retain(|key, _| is_live(key));
    }
}

impl<K> Default for TimerSet<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

/// The times at which this leader first saw each latest snapshot of one database, oldest first.
/// Raft records only the time of a snapshot's cut, which is before its publication.
#[derive(Default)]
pub struct PublicationTimes(VecDeque<(SnapshotId, Instant)>);

impl PublicationTimes {
    /// Records `latest_id`. Returns the oldest snapshot that this leader has seen as the latest
    /// within `period`, and whether its observations cover all of `period`.
    pub fn find_oldest_within(
        &mut self,
        latest_id: SnapshotId,
        period: Duration,
    ) -> (SnapshotId, bool) {
        if self.0.back().is_none_or(|(id, _)| *id != latest_id) {
            self.0.push_back((latest_id, Instant::now()));
        }
        while (self.0.get(1)).is_some_and(|(_, seen_at)| seen_at.elapsed() >= period) {
            self.0.pop_front();
        }
        let (oldest_id, seen_at) = self.0[0];
        (oldest_id, seen_at.elapsed() >= period)
    }
}

/// What the running process of a storage node has reported.
pub struct Heartbeat {
    pub boot_id: BootId,
    pub supported_level: FormatLevel,
    pub report: StorageReport,
    pub received_at: Instant,
    /// The highest cluster version at which the node lacked no page.
    pub complete_version: Option<u64>,
}

pub struct GatewayContact {
    pub gateway: GatewayInfo,
    pub supported_level: FormatLevel,
    pub received_at: Instant,
}

pub struct Timers {
    pub term: u64,
    pub started_at: Instant,
    pub leases: TimerSet<LeaseId>,
    /// The name of the token that last renewed each lease.
    pub lease_tokens: BTreeMap<LeaseId, String>,
    /// From each lease's newest [`pagelayer_rpc::protocol::metadata::SetPeerAddress`].
    pub peer_addresses: BTreeMap<LeaseId, Option<String>>,
    pub uploads: TimerSet<Epoch>,
    /// From each database's newest [`pagelayer_rpc::protocol::metadata::ReportSealProgress`], with
    /// the arrival of the first report of that value. The value is constant while a seal runs.
    pub next_cut_times: BTreeMap<DatabaseId, (pagelayer_core::Timestamp, Instant)>,
    pub gateway_epochs: TimerSet<Epoch>,
    /// Since the leader first saw each snapshot that is staged or the newest.
    pub snapshots: TimerSet<(DatabaseId, SnapshotId)>,
    /// The last snapshot that this leader has proposed for each database. If it also proposed the
    /// one before, the time of that commit, which precedes the cut.
    pub earliest_cuts: BTreeMap<DatabaseId, (SnapshotId, Option<Instant>)>,
    pub publications: BTreeMap<DatabaseId, PublicationSchedule>,
    pub publication_times: BTreeMap<DatabaseId, PublicationTimes>,
    /// Since the last heartbeat of each storage process that counts as up.
    pub storage_processes: TimerSet<(NodeId, BootId)>,
    /// Since each storage node was marked as down.
    pub storage_outages: TimerSet<NodeId>,
    pub heartbeats: BTreeMap<NodeId, Heartbeat>,
    /// The last contact with each gateway, active or standby.
    pub gateways: BTreeMap<(DatabaseId, String), GatewayContact>,
    /// Since the last contact with any gateway of each database.
    pub gateway_contacts: TimerSet<DatabaseId>,
    /// The boot time at which the last successful confirmation of leadership started.
    pub confirmed_at: Option<Duration>,
    last_used_at: Instant,
}

impl Timers {
    pub fn new(term: u64) -> Self {
        Self {
            term,
            started_at: Instant::now(),
            leases: TimerSet::default(),
            lease_tokens: BTreeMap::new(),
            peer_addresses: BTreeMap::new(),
            uploads: TimerSet::default(),
            next_cut_times: BTreeMap::new(),
            gateway_epochs: TimerSet::default(),
            snapshots: TimerSet::default(),
            earliest_cuts: BTreeMap::new(),
            publications: BTreeMap::new(),
            publication_times: BTreeMap::new(),
            storage_processes: TimerSet::default(),
            storage_outages: TimerSet::default(),
            heartbeats: BTreeMap::new(),
            gateways: BTreeMap::new(),
            gateway_contacts: TimerSet::default(),
            confirmed_at: None,
            last_used_at: Instant::now(),
        }
    }

    /// Called after each confirmation of leadership. While the leader was paused or without a
    /// quorum, it answered no renewal, so the short timers start again.
    pub fn detect_stall(&mut self) {
        if std::mem::replace(&mut self.last_used_at, Instant::now()).elapsed() > STALL_THRESHOLD {
            self.gateway_epochs = TimerSet::default();
            self.gateway_contacts = TimerSet::default();
            self.storage_processes = TimerSet::default();
        }
    }
}
