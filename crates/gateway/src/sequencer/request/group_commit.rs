//! Short writes to one table share a transaction. DuckDB has no savepoints, so when one of them
//! fails, the others run again without it, and it runs alone: it fails only on committed state.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::autocommit::Autocommit;
use super::write_path::WritePath;
use crate::engine::StatementKind;
use crate::sequencer::activity;
use crate::sequencer::api::Outcome;
use crate::sequencer::cancellation::Cancellation;
use crate::sequencer::catalog::{Footprint, TableSet};
use crate::sequencer::commit::CommitLog;
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::runtime::Runtime;
use crate::sequencer::session::{ConnectionLease, Session, Sessions};
use crate::sequencer::transaction::{
    Admission, Operation, Owner, Plan, TransactionClass, Transactions, WriteRequest,
};

const MAX_GROUP_WRITES: usize = 64;
const MAX_QUEUED_WRITES: usize = 4096;
/// A larger load has a transaction of its own.
const MAX_GROUP_LOAD_BYTES: u64 = 16 << 20;

/// A table, and whether the writes take its exclusive lock.
type QueueKey = (TableSet, bool);

struct QueuedWrite {
    statement: Option<Arc<activity::Statement>>,
    request: WriteRequest,
    plan: Plan,
    reply: oneshot::Sender<Result<Outcome>>,
}

/// Why a shared transaction was rolled back.
enum GroupFailure {
    Write {
        index: usize,
    },
    /// One of its writes was cancelled before it began.
    Cancelled,
    Transaction,
}

impl From<SequencerError> for GroupFailure {
    fn from(_: SequencerError) -> Self {
        Self::Transaction
    }
}

pub struct GroupCommit {
    runtime: Arc<Runtime>,
    log: Arc<CommitLog>,
    sessions: Arc<Sessions>,
    admission: Arc<Admission>,
    transactions: Arc<Transactions>,
    autocommit: Arc<Autocommit>,
    /// A queue exists while its task runs.
    queues: Mutex<BTreeMap<QueueKey, VecDeque<QueuedWrite>>>,
}

impl GroupCommit {
    pub fn new(
        runtime: &Arc<Runtime>,
        log: &Arc<CommitLog>,
        sessions: &Arc<Sessions>,
        admission: &Arc<Admission>,
        transactions: &Arc<Transactions>,
        autocommit: &Arc<Autocommit>,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime: runtime.clone(),
            log: log.clone(),
            sessions: sessions.clone(),
            admission: admission.clone(),
            transactions: transactions.clone(),
            autocommit: autocommit.clone(),
            queues: Default::default(),
        })
    }

    pub fn clear(&self) {
        self.queues.lock().clear();
    }

    pub async fn enqueue_write(
        self: &Arc<Self>,
        request: WriteRequest,
        plan: Plan,
    ) -> Result<Outcome> {
        let queue_key = (
            plan.footprint.get_written(),
            !plan.footprint.exclusive.is_empty(),
        );
        let (reply, mut receiver) = oneshot::channel();
        let cancellation = request.cancellation.clone();
        {
            let mut queues = self.queues.lock();
            let queue = queues.entry(queue_key.clone()).or_insert_with(|| {
                drop(
                    self.runtime
                        .run_task(self.clone().run_queue(queue_key.clone())),
                );
                VecDeque::new()
            });
            if queue.len() >= MAX_QUEUED_WRITES {
                return Err(SequencerError::ResourceExhausted(format!(
                    "{MAX_QUEUED_WRITES} writes are waiting for {}, which is the limit",
                    queue_key.0
                )));
            }
            activity::record_queue(&queue_key.0);
            activity::record_waiting(true);
            queue.push_back(QueuedWrite {
                statement: activity::get_current_statement(),
                request,
                plan,
                reply,
            });
        }
        let reply = match cancellation.run(&mut receiver).await {
            Ok(reply) => reply,
            Err(_) => {
                if let Some(queue) = self.queues.lock().get_mut(&queue_key) {
                    *queue = remove_cancelled(std::mem::take(queue)).collect();
                }
                // A write that has left the queue may be committing.
                receiver.await
            }
        };
        activity::record_queue(&TableSet::default());
        reply.map_err(|_| SequencerError::OutcomeUnknown("the sequencer stopped".to_owned()))?
    }

    async fn run_queue(self: Arc<Self>, queue_key: QueueKey) -> Result<()> {
        loop {
            self.admission
                .wait_until_available(TransactionClass::Ordinary)
                .await;
            let writes = {
                let mut queues = self.queues.lock();
                match queues.get_mut(&queue_key).filter(|queue| !queue.is_empty()) {
                    Some(queue) => queue.drain(..queue.len().min(MAX_GROUP_WRITES)).collect(),
                    None => {
                        queues.remove(&queue_key);
                        return Ok(());
                    }
                }
            };
            // The groups that remain, last first.
            let mut groups: Vec<Vec<QueuedWrite>> = vec![writes];
            while let Some(group) = groups.pop() {
                let group = Vec::from_iter(remove_cancelled(group));
                if group.is_empty() {
                    continue;
                }
                for write in &group {
                    let end_wait = async { activity::record_waiting(false) };
                    activity::run_as(write.statement.clone(), end_wait).await;
                }
                let run = activity::run_as(group[0].statement.clone(), self.run_group(group));
                groups.extend(run.await.into_iter().rev());
            }
        }
    }

    /// Replies to the writes, or returns them as smaller groups to run in order.
    async fn run_group(self: &Arc<Self>, mut writes: Vec<QueuedWrite>) -> Vec<Vec<QueuedWrite>> {
        let session = Session::default();
        let mut lease = match self.sessions.lease_connection(&session).await {
            Ok(lease) => lease,
            Err(error) => {
                writes
                    .into_iter()
                    .for_each(|write| drop(write.reply.send(Err(error.clone()))));
                return Vec::new();
            }
        };
        let mut groups = Vec::new();
        if writes.len() == 1 {
            let QueuedWrite {
                request,
                plan,
                reply,
                ..
            } = writes.remove(0);
            let result = self
                .autocommit
                .run(&mut lease, &request, WritePath::Transaction, plan)
                .await;
            drop(reply.send(result));
        } else {
            match self.run_shared_transaction(&mut lease, &writes).await {
                Ok(outcomes) => {
                    metrics::counter!("pagelayer_gateway_merged_writes_total")
                        .increment(writes.len() as u64);
                    for (write, outcome) in writes.into_iter().zip(outcomes) {
                        drop(write.reply.send(Ok(outcome)));
                    }
                }
                Err(GroupFailure::Write { index }) => {
                    let later_writes = writes.split_off(index + 1);
                    let failed_write = writes.split_off(index);
                    groups = vec![writes, failed_write, later_writes];
                    groups.retain(|group| !group.is_empty());
                }
                Err(GroupFailure::Cancelled) => groups.push(writes),
                Err(GroupFailure::Transaction) => {
                    groups = writes.into_iter().map(|write| vec![write]).collect()
                }
            }
        }
        self.sessions.release_connection(lease);
        groups
    }

    async fn run_shared_transaction(
        self: &Arc<Self>,
        lease: &mut ConnectionLease,
        writes: &[QueuedWrite],
    ) -> Result<Vec<Outcome>, GroupFailure> {
        let uncancelled = Cancellation::default();
        let mut expected = Footprint::default();
        for write in writes {
            expected.extend(&write.plan.footprint);
        }
        let owner = Owner::new(&self.log);
        let any_cancellation = Cancellation::default();
        let link = async {
            let waits = (writes.iter()).map(|write| Box::pin(write.request.cancellation.wait()));
            any_cancellation.cancel(futures::future::select_all(waits).await.0);
            std::future::pending().await
        };
        let begin = (self.transactions).begin(&mut **lease, &owner, &expected, &any_cancellation);
        let result = tokio::select! {
            biased;
            result = begin => result,
            result = link => result,
        };
        let mut transaction = result.map_err(|_| match any_cancellation.check() {
            Ok(()) => GroupFailure::Transaction,
            Err(_) => GroupFailure::Cancelled,
        })?;
        transaction.set_retryable();
        let mut outcomes = Vec::new();
        let mut keys = Vec::new();
        for QueuedWrite { request, plan, .. } in writes {
            let operation = &request.operations[0];
            let plan = transaction.plan(lease, operation, Some(plan.clone())).await;
            let Some(plan) = plan
                .ok()
                .filter(|plan| can_share_transaction(request, plan))
            else {
                break;
            };
            let result = transaction
                .run(&mut **lease, operation, &plan, &request.cancellation)
                .await;
            let Ok(outcome) = result else { break };
            keys.extend(request.create_key_record(&outcome));
            outcomes.push(outcome);
        }
        let connection = &mut **lease;
        let failed_index = (outcomes.len() < writes.len()).then_some(outcomes.len());
        let is_cancelled = |write: &QueuedWrite| write.request.cancellation.check().is_err();
        if let Some(index) = failed_index.or_else(|| writes.iter().position(is_cancelled)) {
            transaction.rollback(connection).await?;
            return Err(GroupFailure::Write { index });
        }
        // After an unknown outcome the sequencer has failed, so nothing runs twice.
        let commit_sequence = transaction.commit(connection, keys, &uncancelled).await?;
        for outcome in &mut outcomes {
            outcome.commit_sequence = commit_sequence;
        }
        Ok(outcomes)
    }
}

/// Fails the cancelled `writes`, and yields the others.
fn remove_cancelled(
    writes: impl IntoIterator<Item = QueuedWrite>,
) -> impl Iterator<Item = QueuedWrite> {
    writes
        .into_iter()
        .filter_map(|write| match write.request.cancellation.check() {
            Ok(()) => Some(write),
            Err(error) => {
                drop(write.reply.send(Err(error)));
                None
            }
        })
}

/// Whether the request is one write to one table that delays no write but those it would anyway.
pub fn can_share_transaction(request: &WriteRequest, plan: &Plan) -> bool {
    let footprint = &plan.footprint;
    let written = footprint.get_written();
    let is_short = match request.operations.as_slice() {
        [Operation::Load(load)] => load.rows.size_bytes() <= MAX_GROUP_LOAD_BYTES,
        // An INSERT without parameters may generate any number of rows.
        [Operation::Statement(statement)] => {
            plan.get_kind() == Some(StatementKind::Modify) || !statement.parameters.is_empty()
        }
        _ => false,
    };
    is_short
        && request.claim.is_ok()
        && written.names.len() == 1
        && !written.is_all
        && footprint.read.is_subset(&written)
        && !footprint.changes_catalog
        && !footprint.changes_session
}
