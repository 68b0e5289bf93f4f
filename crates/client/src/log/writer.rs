//! Drives a [`LogMachine`]: sends its requests and publishes its progress.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pagelayer_core::{CommitSequence, Epoch};
use pagelayer_rpc::protocol::metadata::{LogSegment, MetadataError, StartLogSegment};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::machine::{Action, AppendResult, LogMachine};
use crate::{ClientError, Cluster, Result};

/// [`LogWriter::wait_for_capacity`] waits while this many bytes are not durable.
const MAX_PENDING_BYTES: u64 = 64 * 1024 * 1024;
const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A full disk is reported once it has stopped the quorum for this long.
const DISK_FULL_DELAY: Duration = Duration::from_millis(200);

/// Clones share all state. The writer stops when the last clone is dropped.
#[derive(Clone)]
pub struct LogWriter {
    shared: Arc<LogReplicator>,
    _driver: Arc<AbortOnDropHandle<()>>,
}

struct LogReplicator {
    epoch: Epoch,
    machine: Mutex<LogMachine>,
    has_input: Notify,
    status: watch::Sender<Status>,
    durable_position: watch::Sender<CommitSequence>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Status {
    durable_position: CommitSequence,
    confirmed_ticket: u64,
    has_opened: bool,
    is_disk_full: bool,
    is_fenced: bool,
}

enum Completion {
    Append(u64, AppendResult),
    Roll(Result<LogSegment>),
    ProbeMetadata,
}

impl LogWriter {
    pub const MAX_RECORD_BYTES: usize = 128 * 1024 * 1024;

    /// Returns once Raft has recorded the machine's first segment.
    pub(super) async fn start(
        cluster: &Cluster,
        epoch: Epoch,
        machine: LogMachine,
    ) -> Result<Self> {
        let shared = Arc::new(LogReplicator {
            epoch,
            durable_position: watch::Sender::new(machine.durable_position()),
            machine: Mutex::new(machine),
            has_input: Notify::new(),
            status: watch::Sender::default(),
        });
        let driver = tokio::spawn(drive_machine(cluster.clone(), shared.clone()));
        let writer = Self {
            shared,
            _driver: Arc::new(AbortOnDropHandle::new(driver)),
        };
        writer.wait_until(|status| status.has_opened).await?;
        Ok(writer)
    }

    /// Assigns `record` the next position and starts sending it. Works on any thread. The caller
    /// bounds the pending bytes, for example with [`Self::wait_for_capacity`].
    pub fn append(&self, record: Bytes) -> CommitSequence {
        let position = self.append_deferred(record);
        self.shared.has_input.notify_one();
        position
    }

    /// Like [`Self::append`], but the record may wait up to `TICK_INTERVAL` for the next record or
    /// confirmation. Both then share one request, and one sync on each replica.
    pub fn append_deferred(&self, record: Bytes) -> CommitSequence {
        assert!(
            record.len() <= Self::MAX_RECORD_BYTES,
            "a log record of {} bytes exceeds MAX_RECORD_BYTES",
            record.len()
        );
        self.shared.machine.lock().append(record)
    }

    /// Waits until few enough bytes are pending, or the writer is fenced.
    pub async fn wait_for_capacity(&self) {
        let mut receiver = self.shared.status.subscribe();
        while !receiver.borrow_and_update().is_fenced
            && self.shared.machine.lock().count_pending_bytes() >= MAX_PENDING_BYTES
        {
            receiver.changed().await.expect("self holds the sender");
        }
    }

    pub fn next_position(&self) -> CommitSequence {
        self.shared.machine.lock().next_position()
    }

    /// Every record below this position is fsynced on two nodes.
    pub fn durable_position(&self) -> CommitSequence {
        self.shared.status.borrow().durable_position
    }

    /// Waits until every record up to and including `position` is durable. Fails only with `Fenced`.
    pub async fn wait_durable(&self, position: CommitSequence) -> Result<()> {
        self.wait_until(|status| status.durable_position > position)
            .await
    }

    /// Proves that no later epoch had recovered the log when the call started.
    pub async fn confirm_epoch(&self) -> Result<()> {
        let ticket = self.update_machine(LogMachine::request_confirmation);
        self.wait_until(|status| status.confirmed_ticket >= ticket)
            .await
    }

    /// The newest confirmed and the newest requested ticket of [`Self::confirm_epoch`].
    pub fn get_tickets(&self) -> (u64, u64) {
        let machine = self.shared.machine.lock();
        (machine.confirmed_ticket(), machine.requested_ticket())
    }

    /// Ends the open segment at the durable position, unless it is empty, so that a later seal can
    /// drop it. Acknowledgments pause for one Raft commit.
    pub fn roll_segment(&self) {
        self.update_machine(LogMachine::request_roll);
    }

    /// Returns once a later epoch has taken over, or [`Self::close`] was called.
    pub async fn wait_fenced(&self) {
        // `wait_until` fails once the writer is fenced.
        let _ = self.wait_until(|_| false).await;
    }

    /// Whether full disks keep records from becoming durable.
    pub fn is_disk_full(&self) -> bool {
        self.shared.status.borrow().is_disk_full
    }

    /// Stops the writer as if it were fenced. Pending records may or may not be recovered.
    pub fn close(&self) {
        self.update_machine(LogMachine::fence);
    }

    fn update_machine<T>(&self, update: impl FnOnce(&mut LogMachine) -> T) -> T {
        let result = update(&mut self.shared.machine.lock());
        self.shared.has_input.notify_one();
        result
    }

    async fn wait_until(&self, is_reached: impl Fn(&Status) -> bool) -> Result<()> {
        let mut receiver = self.shared.status.subscribe();
        let status = receiver.wait_for(|status| is_reached(status) || status.is_fenced);
        if is_reached(&status.await.expect("self holds the sender")) {
            Ok(())
        } else {
            Err(ClientError::Fenced(self.shared.epoch))
        }
    }
}

async fn drive_machine(cluster: Cluster, shared: Arc<LogReplicator>) {
    let mut requests = FuturesUnordered::new();
    let mut ticks = interval(TICK_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut completion = None;
    let mut status = Status::default();
    let mut disk_full_since = None;
    loop {
        let (view, now) = (cluster.view(), Instant::now());
        let actions = {
            let mut machine = shared.machine.lock();
            machine.set_view(view);
            if let Some(completion) = completion.take() {
                apply_completion(&mut machine, completion, now);
            }
            status.has_opened |= machine.is_open();
            let actions = machine.poll_actions(now);
            disk_full_since = machine
                .has_seen_full_disk(now)
                .then(|| disk_full_since.unwrap_or(now));
            status.is_disk_full = disk_full_since.is_some_and(|time| now >= time + DISK_FULL_DELAY)
                && machine.count_pending_bytes() > 0;
            status.durable_position = machine.durable_position();
            status.confirmed_ticket = machine.confirmed_ticket();
            status.is_fenced = machine.is_fenced();
            actions
        };
        publish_value(&shared.status, status);
        publish_value(&shared.durable_position, status.durable_position);
        if status.is_fenced {
            return;
        }
        for action in actions {
            requests.push(perform_action(&cluster, action));
        }
        tokio::select! {
            biased;
            Some(result) = requests.next() => completion = Some(result),
            () = shared.has_input.notified() => {}
            _ = ticks.tick() => {}
        }
    }
}

fn publish_value<T: Copy + PartialEq>(sender: &watch::Sender<T>, value: T) {
    sender.send_if_modified(|current| std::mem::replace(current, value) != value);
}

fn apply_completion(machine: &mut LogMachine, completion: Completion, now: Instant) {
    match completion {
        Completion::Append(request_id, result) => {
            machine.handle_append_result(request_id, result, now);
        }
        Completion::ProbeMetadata => machine.handle_probe_result(now),
        Completion::Roll(Ok(segment)) => machine.handle_roll_result(Some(segment), now),
        // A chosen node has been removed from the cluster.
        Completion::Roll(Err(ClientError::Metadata(MetadataError::Invalid(reason)))) => {
            tracing::warn!(reason, "the next log segment was refused");
            machine.handle_roll_result(None, now);
        }
        Completion::Roll(Err(error)) => {
            tracing::warn!(%error, "the log writer stops");
            machine.fence();
        }
    }
}

async fn perform_action(cluster: &Cluster, action: Action) -> Completion {
    match action {
        Action::Append {
            request_id,
            node_id,
            request,
            timeout,
        } => {
            let result = cluster.call_node(node_id, &request, timeout).await;
            if !matches!(result, Ok(Ok(_))) {
                tracing::debug!(%node_id, ?result, "log append failed");
            }
            Completion::Append(request_id, result)
        }
        Action::ProbeMetadata => {
            while (cluster.refresh_view().await).is_err_and(|error| error.is_retryable()) {
                sleep(TICK_INTERVAL).await;
            }
            Completion::ProbeMetadata
        }
        Action::Roll(request) => Completion::Roll(start_segment(cluster, request).await),
    }
}

async fn start_segment(cluster: &Cluster, request: StartLogSegment) -> Result<LogSegment> {
    let environment = &cluster.context().environment;
    environment.crash_point("log.before_roll").await;
    let segment = loop {
        match cluster.call(request.clone()).await {
            Err(error) if error.is_retryable() => sleep(TICK_INTERVAL).await,
            result => break result?,
        }
    };
    environment.crash_point("log.after_roll").await;
    metrics::counter!("pagelayer_log_segments_total").increment(1);
    metrics::gauge!("pagelayer_log_replicas").set(segment.replicas.len() as f64);
    tracing::debug!(?segment, "log segment started");
    Ok(segment)
}
