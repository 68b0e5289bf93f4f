//! The log writer's protocol, as a state machine without I/O.
//!
//! Invariants:
//! - A position has one content, so any replica's copy of a record is the right one.
//! - `durable_position` covers only records that two replicas of one segment have fsynced under the
//!   boot ids in its Raft record (I5, I8). It never decreases.
//! - A roll ends the open segment at `durable_position`, and no reply from that segment counts once
//!   the roll has been requested: recovery fences and reads only the segment that Raft lists last.
//! - A roll whose outcome is unknown is repeated unchanged.
//! - So a roll stops acknowledgments until Raft answers. An open segment is therefore rolled only
//!   just after a metadata quorum has answered a probe, and keeps growing while there is none.
//! - Once fenced, the machine does nothing (I6).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagelayer_core::{CommitSequence, DatabaseId, Epoch, NodeId, SegmentId};
use pagelayer_rpc::RpcError;
use pagelayer_rpc::protocol::metadata::{ClusterView, LogSegment, StartLogSegment};
use pagelayer_rpc::protocol::storage::{AppendLog, SegmentHeader, StorageError};
use tokio::time::Instant;

use super::backoff::ReplacementBackoff;
use super::buffer::RecordBuffer;
use super::get_transfer_time;
use super::placement::{ReplicaId, ReplicaSelector};

/// Only whole segments are trimmed, and recovery may have to copy one.
const MAX_SEGMENT_BYTES: u64 = 128 * 1024 * 1024;
const MAX_BATCH_BYTES: u64 = 2 * 1024 * 1024;
const MAX_OUTSTANDING_APPENDS: usize = 4;
/// A replica that falls this far behind the quorum is replaced.
const MAX_LAG_BYTES: u64 = 128 * 1024 * 1024;
/// A replica that leaves a request unanswered for this long is replaced if another node can be.
const SLOW_REPLICA_DELAY: Duration = Duration::from_millis(600);
const APPEND_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The least time between a roll and a repeated one to the same nodes after a failure.
const REPEATED_ROLL_DELAY: Duration = Duration::from_millis(500);
/// For how long an answered probe permits a roll.
const PROBE_VALIDITY: Duration = Duration::from_millis(100);

pub(super) type AppendResult = Result<Result<CommitSequence, StorageError>, RpcError>;

#[derive(Debug)]
pub(super) enum Action {
    /// Report the result to [`LogMachine::handle_append_result`].
    Append {
        request_id: u64,
        node_id: NodeId,
        request: AppendLog,
        timeout: Duration,
    },
    /// Repeat until Raft answers, and report to [`LogMachine::handle_roll_result`].
    Roll(StartLogSegment),
    /// Repeat a linearizable read until it succeeds, and call [`LogMachine::handle_probe_result`].
    ProbeMetadata,
}

struct OutstandingAppend {
    confirmation_ticket: u64,
    slow_at: Instant,
}

struct Replica {
    id: ReplicaId,
    durable_position: CommitSequence,
    sent_position: CommitSequence,
    confirmed_ticket: u64,
    sent_ticket: u64,
    outstanding: BTreeMap<u64, OutstandingAppend>,
    retry_at: Instant,
    /// It gets no more requests in this segment.
    is_abandoned: bool,
}

struct OpenSegment {
    header: SegmentHeader,
    replicas: Vec<Replica>,
    first_offset: u64,
    opened_at: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum MetadataProbe {
    Idle,
    Required,
    Outstanding,
    Answered(Instant),
}

enum Phase {
    /// The next segment starts at `durable_position`, not before the given time.
    Closed(Instant),
    Rolling,
    Open(OpenSegment),
    Fenced,
}

pub(super) struct LogMachine {
    database_id: DatabaseId,
    epoch: Epoch,
    phase: Phase,
    last_segment_id: Option<SegmentId>,
    selector: ReplicaSelector,
    backoff: ReplacementBackoff,
    buffer: RecordBuffer,
    durable_position: CommitSequence,
    requested_ticket: u64,
    confirmed_ticket: u64,
    next_request_id: u64,
    is_roll_requested: bool,
    probe: MetadataProbe,
    /// When a replica last reported a full disk, unless the quorum has advanced since.
    full_disk_reported_at: Option<Instant>,
}

impl LogMachine {
    /// The first action ends `last_segment_id` at `end_position`, below which the log is durable.
    pub fn new(
        database_id: DatabaseId,
        epoch: Epoch,
        last_segment_id: Option<SegmentId>,
        end_position: CommitSequence,
        seed: u64,
        now: Instant,
    ) -> Self {
        Self {
            database_id,
            epoch,
            phase: Phase::Closed(now),
            last_segment_id,
            selector: ReplicaSelector::new(seed),
            backoff: ReplacementBackoff::new(now),
            buffer: RecordBuffer::new(end_position),
            durable_position: end_position,
            requested_ticket: 0,
            confirmed_ticket: 0,
            next_request_id: 0,
            is_roll_requested: false,
            probe: MetadataProbe::Idle,
            full_disk_reported_at: None,
        }
    }

    pub fn next_position(&self) -> CommitSequence {
        self.buffer.end_position()
    }

    pub fn durable_position(&self) -> CommitSequence {
        self.durable_position
    }

    pub fn requested_ticket(&self) -> u64 {
        self.requested_ticket
    }

    pub fn confirmed_ticket(&self) -> u64 {
        self.confirmed_ticket
    }

    pub fn count_pending_bytes(&self) -> u64 {
        self.buffer.count_bytes_from(self.durable_position)
    }

    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open(_))
    }

    pub fn is_fenced(&self) -> bool {
        matches!(self.phase, Phase::Fenced)
    }

    /// A report expires, so that it cannot hide a later loss of the route to the storage nodes.
    pub fn has_seen_full_disk(&self, now: Instant) -> bool {
        (self.full_disk_reported_at).is_some_and(|time| now < time + APPEND_TIMEOUT)
    }

    pub fn set_view(&mut self, view: Arc<ClusterView>) {
        self.selector.set_view(view);
    }

    pub fn append(&mut self, record: Bytes) -> CommitSequence {
        let is_fenced = self.is_fenced();
        self.buffer
            .push(if is_fenced { Bytes::new() } else { record })
    }

    /// The ticket is confirmed once a quorum has accepted a request that was sent after this call.
    pub fn request_confirmation(&mut self) -> u64 {
        self.requested_ticket += 1;
        self.requested_ticket
    }

    pub fn request_roll(&mut self) {
        self.is_roll_requested = true;
    }

    pub fn fence(&mut self) {
        self.phase = Phase::Fenced;
    }

    /// Returns the requests to send. Call it after every event, and periodically.
    pub fn poll_actions(&mut self, now: Instant) -> Vec<Action> {
        if let Some(replicas) = self.plan_roll(now) {
            self.phase = Phase::Rolling;
            return vec![Action::Roll(StartLogSegment {
                database_id: self.database_id,
                epoch: self.epoch,
                previous_segment_id: self.last_segment_id,
                first_position: self.durable_position,
                replicas,
            })];
        }
        let Phase::Open(segment) = &mut self.phase else {
            return Vec::new();
        };
        let mut actions = Vec::new();
        if self.probe == MetadataProbe::Required {
            self.probe = MetadataProbe::Outstanding;
            actions.push(Action::ProbeMetadata);
        }
        for replica in &mut segment.replicas {
            while !replica.is_abandoned
                && now >= replica.retry_at
                && replica.outstanding.len() < MAX_OUTSTANDING_APPENDS
                && (replica.sent_position < self.buffer.end_position()
                    || replica.sent_ticket < self.requested_ticket)
            {
                let position = replica.sent_position;
                let batch_bytes = self.backoff.reduce_batch_bytes(MAX_BATCH_BYTES, now);
                let records = self.buffer.get_batch(position, batch_bytes);
                replica.sent_position.0 += records.len() as u64;
                replica.sent_ticket = self.requested_ticket;
                let transfer_time = get_transfer_time(
                    self.buffer.get_offset(replica.sent_position)
                        - self.buffer.get_offset(replica.durable_position),
                );
                let slow_delay = SLOW_REPLICA_DELAY + transfer_time;
                let extension = self.backoff.get_extension(slow_delay, now);
                self.next_request_id += 1;
                let append = OutstandingAppend {
                    confirmation_ticket: self.requested_ticket,
                    slow_at: now + slow_delay + extension,
                };
                replica.outstanding.insert(self.next_request_id, append);
                actions.push(Action::Append {
                    request_id: self.next_request_id,
                    node_id: replica.id.0,
                    request: AppendLog {
                        segment: segment.header,
                        boot_id: replica.id.1,
                        position,
                        records,
                    },
                    timeout: APPEND_TIMEOUT + 4 * transfer_time + extension,
                });
            }
        }
        actions
    }

    /// Returns the replicas of the next segment if it should start now.
    fn plan_roll(&mut self, now: Instant) -> Option<Vec<ReplicaId>> {
        let segment = match &self.phase {
            Phase::Closed(retry_at) if now >= *retry_at => {
                return self.selector.select_replicas(&[], now);
            }
            Phase::Open(segment) => segment,
            _ => return None,
        };
        let mut has_slow_replica = false;
        for replica in &segment.replicas {
            let mut appends = replica.outstanding.values();
            if appends.any(|append| now >= append.slow_at) {
                has_slow_replica = true;
                self.selector.report_failure(replica.id, now);
            }
        }
        let current: Vec<_> = segment.replicas.iter().map(|replica| replica.id).collect();
        let selected = self.selector.select_replicas(&current, now)?;
        let durable_bytes = self.buffer.get_offset(self.durable_position) - segment.first_offset;
        let has_abandoned_replica = segment.replicas.iter().any(|replica| replica.is_abandoned);
        self.is_roll_requested &= durable_bytes > 0;
        let should_roll = selected != current
            || durable_bytes >= MAX_SEGMENT_BYTES
            || self.is_roll_requested
            || (has_abandoned_replica && now >= segment.opened_at + REPEATED_ROLL_DELAY);
        if !should_roll || self.probe == MetadataProbe::Outstanding {
            return None;
        }
        if !matches!(self.probe, MetadataProbe::Answered(time) if now < time + PROBE_VALIDITY) {
            self.probe = MetadataProbe::Required;
            return None;
        }
        self.probe = MetadataProbe::Idle;
        if has_slow_replica {
            self.backoff.record_replacement(now);
        }
        Some(selected)
    }

    pub fn handle_probe_result(&mut self, now: Instant) {
        self.probe = MetadataProbe::Answered(now);
    }

    /// `None` means that Raft refused the chosen replicas.
    pub fn handle_roll_result(&mut self, segment: Option<LogSegment>, now: Instant) {
        if !matches!(self.phase, Phase::Rolling) {
            return;
        }
        let Some(segment) = segment else {
            self.phase = Phase::Closed(now + REPEATED_ROLL_DELAY);
            return;
        };
        self.buffer.discard_below(self.durable_position);
        self.last_segment_id = Some(segment.header.segment_id);
        self.is_roll_requested = false;
        let replicas = segment.replicas.iter().map(|id| Replica {
            id: *id,
            durable_position: self.durable_position,
            sent_position: self.durable_position,
            confirmed_ticket: self.confirmed_ticket,
            sent_ticket: self.confirmed_ticket,
            outstanding: BTreeMap::new(),
            retry_at: now,
            is_abandoned: false,
        });
        self.phase = Phase::Open(OpenSegment {
            header: segment.header,
            replicas: replicas.collect(),
            first_offset: self.buffer.get_offset(self.durable_position),
            opened_at: now,
        });
    }

    pub fn handle_append_result(&mut self, request_id: u64, result: AppendResult, now: Instant) {
        let Phase::Open(segment) = &mut self.phase else {
            return;
        };
        let Some((append, replica)) = (segment.replicas.iter_mut())
            .find_map(|replica| Some((replica.outstanding.remove(&request_id)?, replica)))
        else {
            return;
        };
        match result {
            Ok(Err(StorageError::Fenced { .. } | StorageError::Trimmed(_))) => return self.fence(),
            _ if replica.is_abandoned => return,
            Ok(Ok(end_position)) => {
                let end_position = end_position.min(self.buffer.end_position());
                replica.durable_position = replica.durable_position.max(end_position);
                replica.sent_position = replica.sent_position.max(end_position);
                replica.confirmed_ticket = replica.confirmed_ticket.max(append.confirmation_ticket);
            }
            Ok(Err(StorageError::Restarted(_))) => {
                replica.is_abandoned = true;
                self.selector.report_restart(replica.id, now);
            }
            Ok(Err(StorageError::Gap { expected_position }))
                if expected_position >= replica.durable_position =>
            {
                replica.sent_position = replica.sent_position.min(expected_position);
                replica.sent_ticket = replica.confirmed_ticket;
            }
            Ok(Err(StorageError::DiskFull)) | Err(_) => {
                if result.is_ok() {
                    self.full_disk_reported_at = Some(now);
                }
                replica.sent_position = replica.durable_position;
                replica.sent_ticket = replica.confirmed_ticket;
                replica.retry_at = now + RETRY_DELAY;
                self.selector.report_failure(replica.id, now);
            }
            Ok(Err(_)) => {
                replica.is_abandoned = true;
                self.selector.report_failure(replica.id, now);
            }
        }
        self.advance_quorum(now);
    }

    fn advance_quorum(&mut self, now: Instant) {
        let Phase::Open(segment) = &mut self.phase else {
            return;
        };
        let replicas = segment.replicas.iter();
        let ticket = get_quorum_value(replicas.clone().map(|replica| replica.confirmed_ticket));
        let position = get_quorum_value(replicas.map(|replica| replica.durable_position));
        self.confirmed_ticket = self.confirmed_ticket.max(ticket);
        if position > self.durable_position {
            self.durable_position = position;
            self.full_disk_reported_at = None;
        }
        let durable_offset = self.buffer.get_offset(self.durable_position);
        let mut needed_position = self.durable_position;
        for replica in &mut segment.replicas {
            if replica.is_abandoned {
                continue;
            }
            if self.buffer.get_offset(replica.durable_position) + MAX_LAG_BYTES < durable_offset {
                replica.is_abandoned = true;
                self.selector.report_failure(replica.id, now);
            } else {
                needed_position = needed_position.min(replica.durable_position);
            }
        }
        self.buffer.discard_below(needed_position);
    }
}

/// The highest value that two replicas have reached.
fn get_quorum_value<T: Copy + Default + Ord>(values: impl Iterator<Item = T>) -> T {
    let (mut highest, mut second) = (T::default(), T::default());
    for value in values {
        second = second.max(value.min(highest));
        highest = highest.max(value);
    }
    second
}
