//! The statements, open results and transactions of all clients.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Deref;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pagelayer_core::SnapshotId;
use pagelayer_frontend::{ClientOrigin, ExecutionReport, RequestContext, RequestError, Result};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::statistics::{Call, Statistics};
use crate::template::hash_template;

/// The rest of a longer text is not kept.
const MAX_SQL_BYTES: usize = 8 << 10;
/// A client that has selected a snapshot is listed for this long after its last statement.
const SNAPSHOT_CLIENT_LIFETIME: Duration = Duration::from_secs(10);
const MAX_SNAPSHOT_CLIENT_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ActivityId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActivityKind {
    /// Lasts until its result is delivered, so it is also a cursor.
    Statement,
    /// Binds a statement without running it.
    Description,
    Transaction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ActivityState {
    /// Waits for an execution slot or for an engine.
    Queued,
    Running,
    /// Has rows that its client has not read.
    WaitingForClient,
    /// The state of every transaction. Its statements are activities of their own.
    InTransaction,
}

#[derive(Clone, Copy)]
pub struct Progress {
    pub state: ActivityState,
    pub changed_at: Instant,
    /// The time until `changed_at` that it was queued or running.
    busy_duration: Duration,
}

impl Progress {
    fn get_busy_duration(&self, now: Instant) -> Duration {
        match self.state {
            ActivityState::Queued | ActivityState::Running => {
                self.busy_duration + (now - self.changed_at)
            }
            ActivityState::WaitingForClient | ActivityState::InTransaction => self.busy_duration,
        }
    }
}

/// What the statistics get when an activity ends.
#[derive(Default)]
pub enum ActivityOutcome {
    /// Nothing: it is a transaction, a successful description, or another service's query.
    #[default]
    Unrecorded,
    /// It ends in this state if its client cancels it or disconnects.
    Pending,
    Answered(Option<ExecutionReport>),
    Failed(RequestError),
}

pub struct Activity {
    pub id: ActivityId,
    pub kind: ActivityKind,
    /// Empty for a front end's own catalog query.
    pub token_name: Arc<str>,
    pub origin: ClientOrigin,
    /// Empty for a transaction. [`crate::template::format_template`] gives its template.
    pub sql: String,
    pub started_at: Instant,
    /// Of the whole text, if the request has computed it.
    pub template_hash: OnceLock<u64>,
    progress: Mutex<Progress>,
    outcome: Mutex<ActivityOutcome>,
    /// The snapshot that it pins.
    pub snapshot_id: Mutex<Option<SnapshotId>>,
    /// The snapshot that its client has selected instead of `latest`.
    pub selected_snapshot_id: OnceLock<SnapshotId>,
    /// Ends a statement and frees its result. A transaction fails once none of its statements runs.
    pub cancellation: CancellationToken,
    /// Asks a query that has returned no rows to start again, in a bulk engine.
    pub restart_request: Notify,
    pub has_restarted: AtomicBool,
}

impl Activity {
    pub fn set_state(&self, state: ActivityState) {
        let (mut progress, now) = (self.progress.lock(), Instant::now());
        if progress.state != state {
            *progress = Progress {
                state,
                changed_at: now,
                busy_duration: progress.get_busy_duration(now),
            };
        }
    }

    pub fn get_progress(&self) -> Progress {
        *self.progress.lock()
    }

    pub fn set_outcome(&self, outcome: ActivityOutcome) {
        *self.outcome.lock() = outcome;
    }

    pub fn record_error(&self, error: &RequestError) {
        self.set_outcome(ActivityOutcome::Failed(error.clone()));
    }
}

/// A client that keeps a snapshot open between its statements.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct SnapshotClient {
    pub token_name: Arc<str>,
    pub address: Option<SocketAddr>,
    pub snapshot_id: SnapshotId,
}

/// The id and start of a client's first statement, and the end of its last.
pub type SnapshotUse = (ActivityId, Instant, Instant);

#[derive(Default)]
struct Entries {
    snapshot_clients: BTreeMap<SnapshotClient, SnapshotUse>,
    activities: BTreeMap<ActivityId, Arc<Activity>>,
    /// By token, without the transactions. No count is 0.
    statement_counts: BTreeMap<Arc<str>, usize>,
    next_id: u64,
}

pub struct Registry {
    entries: Mutex<Entries>,
    max_statements_per_token: usize,
    pub statistics: Statistics,
}

/// Keeps its activity in the registry.
pub struct Registration {
    registry: Arc<Registry>,
    activity: Arc<Activity>,
}

impl Deref for Registration {
    type Target = Arc<Activity>;

    fn deref(&self) -> &Arc<Activity> {
        &self.activity
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut entries = self.registry.entries.lock();
        entries.activities.remove(&self.id);
        if let Some(&snapshot_id) = self.selected_snapshot_id.get() {
            let client = SnapshotClient {
                token_name: self.token_name.clone(),
                address: self.origin.address,
                snapshot_id,
            };
            let (clients, now) = (&mut entries.snapshot_clients, Instant::now());
            if clients.len() < MAX_SNAPSHOT_CLIENT_COUNT || clients.contains_key(&client) {
                (clients
                    .entry(client)
                    .or_insert((self.id, self.started_at, now)))
                .2 = now;
            }
        }
        if self.kind != ActivityKind::Transaction {
            let count = entries.statement_counts.get_mut(&self.token_name);
            match count.expect("each statement is counted") {
                1 => drop(entries.statement_counts.remove(&self.token_name)),
                count => *count -= 1,
            }
        }
        drop(entries);
        let outcome = match std::mem::take(&mut *self.outcome.lock()) {
            _ if self.token_name.is_empty() => return,
            ActivityOutcome::Unrecorded => return,
            ActivityOutcome::Pending => Err(RequestError::Cancelled(
                "the client cancelled the query or disconnected".to_owned(),
            )),
            ActivityOutcome::Answered(report) => Ok(report),
            ActivityOutcome::Failed(error) => Err(error),
        };
        let snapshot_id = *self.snapshot_id.lock();
        self.registry.statistics.record_call(&Call {
            token_name: &self.token_name,
            origin: self.origin,
            sql: &self.sql,
            template_hash: *self.template_hash.get_or_init(|| hash_template(&self.sql)),
            snapshot_id,
            duration: self.get_progress().get_busy_duration(Instant::now()),
            outcome,
        });
    }
}

impl Registry {
    /// The ids start at a value that derives from `random_number`, so those of two services differ.
    /// They fit in the 53 bits of a JSON number.
    pub fn new(
        random_number: u64,
        max_statements_per_token: usize,
        statistics: Statistics,
    ) -> Arc<Self> {
        Arc::new(Self {
            entries: Mutex::new(Entries {
                next_id: random_number >> 12,
                ..Entries::default()
            }),
            max_statements_per_token,
            statistics,
        })
    }

    pub fn register_activity(
        self: &Arc<Self>,
        kind: ActivityKind,
        context: &RequestContext,
        sql: &str,
    ) -> Result<Registration> {
        let token_name: Arc<str> = (context.principal.as_ref())
            .map_or("", |principal| &principal.token_name)
            .into();
        let sql_prefix = sql[..sql.floor_char_boundary(MAX_SQL_BYTES)].to_owned();
        let mut entries = self.entries.lock();
        let mut state = ActivityState::InTransaction;
        if kind != ActivityKind::Transaction {
            let count = entries
                .statement_counts
                .entry(token_name.clone())
                .or_default();
            if *count >= self.max_statements_per_token {
                metrics::counter!("pagelayer_query_refusals_total").increment(1);
                let error = RequestError::ResourceExhausted(format!(
                    "token {token_name:?} has {count} queries or unread results, which is --max-queries-per-token"
                ));
                drop(entries);
                self.statistics.record_call(&Call {
                    token_name: &token_name,
                    origin: context.origin,
                    sql,
                    template_hash: hash_template(sql),
                    snapshot_id: None,
                    duration: Duration::ZERO,
                    outcome: Err(error.clone()),
                });
                return Err(error);
            }
            *count += 1;
            state = ActivityState::Running;
        }
        entries.next_id += 1;
        let started_at = Instant::now();
        let activity = Arc::new(Activity {
            id: ActivityId(entries.next_id),
            kind,
            token_name,
            origin: context.origin,
            sql: sql_prefix,
            started_at,
            template_hash: OnceLock::new(),
            progress: Mutex::new(Progress {
                state,
                changed_at: started_at,
                busy_duration: Duration::ZERO,
            }),
            outcome: Mutex::default(),
            snapshot_id: Mutex::default(),
            selected_snapshot_id: OnceLock::new(),
            cancellation: CancellationToken::new(),
            restart_request: Notify::new(),
            has_restarted: AtomicBool::new(false),
        });
        entries.activities.insert(activity.id, activity.clone());
        Ok(Registration {
            registry: self.clone(),
            activity,
        })
    }

    /// The oldest first. It omits a cancelled transaction that only waits for its ROLLBACK.
    pub fn list_activities(&self) -> Vec<Arc<Activity>> {
        let mut activities = Vec::from_iter(self.entries.lock().activities.values().cloned());
        activities.retain(|activity| {
            !activity.cancellation.is_cancelled() || activity.snapshot_id.lock().is_some()
        });
        activities
    }

    pub fn list_snapshot_clients(&self) -> BTreeMap<SnapshotClient, SnapshotUse> {
        let clients = &mut self.entries.lock().snapshot_clients;
        clients.retain(|_, (.., ended_at)| ended_at.elapsed() < SNAPSHOT_CLIENT_LIFETIME);
        clients.clone()
    }

    pub fn cancel_activity(&self, id: ActivityId) {
        let activity = self.entries.lock().activities.get(&id).cloned();
        if let Some(activity) = activity.filter(|activity| !activity.cancellation.is_cancelled()) {
            let token = &*activity.token_name;
            tracing::warn!(id = id.0, token, "cancelling a statement on request");
            activity.cancellation.cancel();
        }
    }
}
