//! The running statements, loads and open transactions, for `statement list` and `statement cancel`.
//!
//! - A request runs with its [`Statement`] in a task-local variable, so that the plans and table
//!   locks below it are attributed to it without a parameter.
//! - A cancellation takes effect only where the request has had none. A commit that the client has
//!   requested is never cancelled.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::{Environment, Epoch, Timestamp};
use pagelayer_rpc::Principal;
use pagelayer_rpc::protocol::health::{StatementInfo, StatementState};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::api::{Outcome, RequestContext, TransactionId};
use super::cancellation::Cancellation;
use super::catalog::TableSet;
use super::error::{Result, SequencerError};
use super::runtime::Runtime;

const MAX_SQL_BYTES: usize = 2000;
const MAX_LOGGED_SQL_BYTES: usize = 200;
const SLOW_STATEMENT_DURATION: Duration = Duration::from_secs(10);
/// A driver prepares each statement first, and that entry would have another id than its execution.
const BINDING_LISTING_DELAY: Duration = Duration::from_secs(1);
const MAX_LISTED_STATEMENT_COUNT: usize = 1000;
const MAX_LISTED_TABLE_COUNT: usize = 32;

tokio::task_local! {
    static CURRENT_STATEMENT: Option<Arc<Statement>>;
}

pub struct Statement {
    number: u64,
    id: String,
    /// `None` for the gateway's own requests.
    principal: Option<Principal>,
    transaction_id: Option<TransactionId>,
    started_at: (Instant, Timestamp),
    cancellation: Cancellation,
    progress: Mutex<Progress>,
}

impl Statement {
    fn get_token_name(&self) -> Option<&str> {
        Some(&self.principal.as_ref()?.token_name)
    }

    /// For an error of the current statement. Its client gets the SQL only if it may inspect the token.
    pub fn describe_for_caller(&self) -> String {
        let caller = get_current_statement().and_then(|caller| caller.principal.clone());
        let (id, token_name) = (&self.id, self.get_token_name().unwrap_or_default());
        if !caller.is_some_and(|caller| caller.may_inspect_token(token_name)) {
            return format!("its id in `pagelayer statement list` is {id}");
        }
        let sql = &self.progress.lock().sql;
        let sql = sql[..sql.floor_char_boundary(MAX_LOGGED_SQL_BYTES)].trim();
        format!("its id is {id}, and its latest statement is: {sql}")
    }
}

struct Progress {
    sql: String,
    tables: TableSet,
    /// The tables of the group commit queue that it is in.
    queued_tables: TableSet,
    request_count: usize,
    /// When its latest request started or ended.
    changed_at: Instant,
    is_committing: bool,
    /// It waits for admission, a lock or an apply, and has no call in the engine.
    is_waiting: bool,
    /// Whether its latest request creates, alters or drops a stored object.
    is_definition: bool,
    uncommitted_row_count: u64,
}

/// The number of a client's statement, and the tables that it holds or waits for.
pub type TableClaim = (u64, TableSet);

pub struct Activity {
    environment: Environment,
    epoch: Epoch,
    registry: Mutex<Registry>,
}

#[derive(Default)]
struct Registry {
    last_number: u64,
    /// Oldest first.
    statements: BTreeMap<u64, Arc<Statement>>,
    transactions: BTreeMap<TransactionId, Arc<Statement>>,
}

/// Ends a request, also if its future is dropped.
struct RequestGuard<'a>(&'a Activity, Arc<Statement>);

impl Drop for RequestGuard<'_> {
    fn drop(&mut self) {
        let Self(activity, statement) = self;
        if statement.transaction_id.is_none() {
            activity
                .registry
                .lock()
                .statements
                .remove(&statement.number);
        }
        let mut progress = statement.progress.lock();
        progress.request_count -= 1;
        progress.changed_at = Instant::now();
    }
}

/// Logs a slow, cancelled or DDL request at its end, also if its future is dropped.
struct LogEntry<'a> {
    request: &'a RequestGuard<'a>,
    started_at: Instant,
    outcome: &'static str,
}

impl Drop for LogEntry<'_> {
    fn drop(&mut self) {
        let RequestGuard(_, statement) = self.request;
        let (duration, mut progress) = (self.started_at.elapsed(), statement.progress.lock());
        let is_ddl = std::mem::take(&mut progress.is_definition);
        if is_ddl || duration >= SLOW_STATEMENT_DURATION || self.outcome == "cancelled" {
            tracing::info!(
                id = statement.id,
                token = statement.get_token_name(),
                outcome = self.outcome,
                is_ddl,
                ?duration,
                sql = &progress.sql[..progress.sql.floor_char_boundary(MAX_LOGGED_SQL_BYTES)],
                "statement ended"
            );
        }
    }
}

pub fn get_current_statement() -> Option<Arc<Statement>> {
    CURRENT_STATEMENT.try_with(Clone::clone).ok().flatten()
}

pub fn get_current_number() -> Option<u64> {
    get_current_statement().map(|statement| statement.number)
}

/// Runs `future` on behalf of `statement`, in any task.
pub fn run_as<F: Future>(
    statement: Option<Arc<Statement>>,
    future: F,
) -> impl Future<Output = F::Output> {
    CURRENT_STATEMENT.scope(statement, future)
}

fn update_progress(change: impl FnOnce(&mut Progress)) {
    if let Some(statement) = get_current_statement() {
        change(&mut statement.progress.lock());
    }
}

pub fn record_tables(tables: &TableSet) {
    update_progress(|progress| progress.tables.extend(tables));
}

pub fn record_definition() {
    update_progress(|progress| progress.is_definition = true);
}

/// A term that ends during `wait` was not ended by the current statement.
pub async fn track_wait<T>(wait: impl Future<Output = Result<T>>) -> Result<T> {
    record_waiting(true);
    let result = wait.await;
    let has_term_ended = matches!(result, Err(SequencerError::OutcomeUnknown(_)));
    record_waiting(has_term_ended);
    result
}

pub fn record_waiting(is_waiting: bool) {
    update_progress(|progress| progress.is_waiting = is_waiting);
}

pub fn record_queue(tables: &TableSet) {
    update_progress(|progress| progress.queued_tables = tables.clone());
}

/// Returns what an operator's cancellation of the current statement sets.
pub fn get_cancellation() -> Cancellation {
    let statement = get_current_statement();
    let statement = statement.filter(|statement| !statement.progress.lock().is_committing);
    statement.map_or_else(Cancellation::default, |statement| {
        statement.cancellation.clone()
    })
}

/// Adds `row_count` to the current statement's rows. With `is_committed`, counts them all as written.
pub fn record_rows(row_count: u64, is_committed: bool) {
    update_progress(|progress| {
        progress.uncommitted_row_count += row_count;
        if is_committed {
            metrics::counter!("pagelayer_gateway_written_rows_total")
                .increment(std::mem::take(&mut progress.uncommitted_row_count));
        }
    });
}

impl Activity {
    pub fn new(environment: Environment, epoch: Epoch) -> Self {
        Self {
            environment,
            epoch,
            registry: Mutex::default(),
        }
    }

    /// Lists `request` while it runs, and afterwards while its transaction holds resources.
    pub async fn track_request(
        &self,
        context: &RequestContext,
        sql: &str,
        request: impl Future<Output = Result<Outcome>>,
    ) -> Result<Outcome> {
        let guard = self.start_request(context, sql);
        let mut entry = LogEntry {
            request: &guard,
            started_at: Instant::now(),
            outcome: "cancelled",
        };
        let result = run_as(Some(guard.1.clone()), request).await;
        let timeout =
            (context.principal.as_ref()).and_then(|principal| principal.statement_timeout);
        entry.outcome = match &result {
            Ok(_) => "succeeded",
            Err(SequencerError::Cancelled(_) | SequencerError::ResourceExhausted(_)) => "cancelled",
            Err(_) if timeout.is_some_and(|timeout| entry.started_at.elapsed() >= timeout) => {
                "cancelled"
            }
            Err(_) => "failed",
        };
        result.map_err(|error| match error {
            // Clients limit the retries of a request that may have caused the failovers.
            SequencerError::OutcomeUnknown(_) if guard.1.progress.lock().is_waiting => {
                SequencerError::Unavailable(error.to_string()).with_unknown_outcome()
            }
            error => error,
        })
    }

    /// Lists `binding` once it is slow. Its entry is not that of its transaction.
    pub async fn track_binding<T>(
        &self,
        context: &RequestContext,
        sql: &str,
        binding: impl Future<Output = T>,
    ) -> T {
        let statement = self.create_statement(context, None, &mut self.registry.lock());
        let mut binding = std::pin::pin!(run_as(Some(statement.clone()), binding));
        if let Ok(value) = tokio::time::timeout(BINDING_LISTING_DELAY, &mut binding).await {
            return value;
        }
        let _guard = self.register_request(statement, sql, &mut self.registry.lock());
        binding.await
    }

    fn start_request(&self, context: &RequestContext, sql: &str) -> RequestGuard<'_> {
        let mut registry = self.registry.lock();
        let known = (context.transaction_id).and_then(|id| registry.transactions.get(&id));
        let statement = (known.cloned()).unwrap_or_else(|| {
            self.create_statement(context, context.transaction_id, &mut registry)
        });
        self.register_request(statement, sql, &mut registry)
    }

    fn register_request(
        &self,
        statement: Arc<Statement>,
        sql: &str,
        registry: &mut Registry,
    ) -> RequestGuard<'_> {
        (registry.statements).insert(statement.number, statement.clone());
        (registry.transactions).extend(statement.transaction_id.zip(Some(statement.clone())));
        let mut progress = statement.progress.lock();
        progress.sql = sql[..sql.floor_char_boundary(MAX_SQL_BYTES)].to_owned();
        progress.request_count += 1;
        progress.changed_at = Instant::now();
        drop(progress);
        RequestGuard(self, statement)
    }

    fn create_statement(
        &self,
        context: &RequestContext,
        transaction_id: Option<TransactionId>,
        registry: &mut Registry,
    ) -> Arc<Statement> {
        registry.last_number += 1;
        let number = registry.last_number;
        Arc::new(Statement {
            number,
            id: self.format_statement_id(number),
            principal: context.principal.clone(),
            transaction_id,
            started_at: (Instant::now(), self.environment.wall_time()),
            cancellation: Cancellation::default(),
            progress: Mutex::new(Progress {
                sql: String::new(),
                tables: TableSet::default(),
                queued_tables: TableSet::default(),
                request_count: 0,
                changed_at: Instant::now(),
                is_committing: false,
                is_waiting: false,
                is_definition: false,
                uncommitted_row_count: 0,
            }),
        })
    }

    /// Runs `commit` with the error of the cancellation that came before it, if any.
    pub async fn track_commit(
        &self,
        id: TransactionId,
        commit: impl AsyncFnOnce(Result<()>) -> Result<Outcome>,
    ) -> Result<Outcome> {
        let known = self.registry.lock().transactions.get(&id).cloned();
        let Some(statement) = known else {
            return commit(Ok(())).await;
        };
        let cancellation = {
            let mut progress = statement.progress.lock();
            progress.is_committing = true;
            progress.request_count += 1;
            progress.changed_at = Instant::now();
            statement.cancellation.check()
        };
        let _guard = RequestGuard(self, statement.clone());
        run_as(Some(statement), commit(cancellation)).await
    }

    pub fn remove_ended_transactions(&self, holds_resources: impl Fn(TransactionId) -> bool) {
        let registry = &mut *self.registry.lock();
        registry.transactions.retain(|id, statement| {
            let is_open = statement.progress.lock().request_count > 0 || holds_resources(*id);
            if !is_open {
                registry.statements.remove(&statement.number);
            }
            is_open
        });
    }

    fn format_statement_id(&self, number: u64) -> String {
        format!("{}-{number}", self.epoch)
    }

    /// Returns the oldest statements first.
    pub fn list_statements(
        &self,
        exclusive_locks: &[TableClaim],
        waits: &[TableClaim],
    ) -> Vec<StatementInfo> {
        let registry = self.registry.lock();
        let statements = registry.statements.values();
        let statements = Vec::from_iter(statements.take(MAX_LISTED_STATEMENT_COUNT).cloned());
        drop(registry);
        let describe =
            |statement: &Arc<Statement>| self.describe_statement(statement, exclusive_locks, waits);
        statements.iter().map(describe).collect()
    }

    fn describe_statement(
        &self,
        statement: &Statement,
        exclusive_locks: &[TableClaim],
        waits: &[TableClaim],
    ) -> StatementInfo {
        let progress = statement.progress.lock();
        let collect_own_tables = |claims: &[TableClaim]| {
            let mut tables = TableSet::default();
            let own_claims = claims
                .iter()
                .filter(|(number, _)| *number == statement.number);
            own_claims.for_each(|(_, claimed)| tables.extend(claimed));
            tables
        };
        let mut awaited_tables = collect_own_tables(waits);
        awaited_tables.extend(&progress.queued_tables);
        let blockers = exclusive_locks.iter().filter(|(number, tables)| {
            *number != statement.number && tables.intersects(&awaited_tables)
        });
        let blockers = BTreeSet::from_iter(blockers.map(|(number, _)| *number));
        StatementInfo {
            id: statement.id.clone(),
            sql: progress.sql.clone(),
            token: statement.get_token_name().map(str::to_owned),
            started_at: statement.started_at.1.to_string(),
            age_seconds: statement.started_at.0.elapsed().as_secs_f64(),
            state_seconds: progress.changed_at.elapsed().as_secs_f64(),
            state: match () {
                () if statement.cancellation.check().is_err() => StatementState::Cancelling,
                () if !blockers.is_empty() => StatementState::Blocked,
                () if progress.is_committing => StatementState::Committing,
                () if progress.request_count == 0 => StatementState::Idle,
                () => StatementState::Running,
            },
            is_transaction: statement.transaction_id.is_some(),
            tables: list_table_names(&progress.tables),
            locked_tables: list_table_names(&collect_own_tables(exclusive_locks)),
            blocked_by: Vec::from_iter(
                (blockers.into_iter()).map(|number| self.format_statement_id(number)),
            ),
        }
    }

    /// Returns the statement's transaction, which the caller rolls back with the error.
    pub fn cancel_statement(&self, id: &str) -> Result<(Option<TransactionId>, SequencerError)> {
        let number = id.rsplit('-').next().and_then(|text| text.parse().ok());
        let number = number.filter(|number| self.format_statement_id(*number) == id);
        let statement =
            number.and_then(|number| self.registry.lock().statements.get(&number).cloned());
        let statement = statement.ok_or_else(|| {
            SequencerError::Invalid(format!(
                "no running statement has the id {id:?}: see `pagelayer statement list`"
            ))
        })?;
        let progress = statement.progress.lock();
        if progress.is_committing {
            return Err(SequencerError::Invalid(format!(
                "transaction {id} is committing, and cannot be cancelled: if it waits, cancel the statement that blocks it"
            )));
        }
        let error = SequencerError::Cancelled(format!("an administrator cancelled statement {id}"));
        statement.cancellation.cancel(error.clone());
        tracing::warn!(
            id,
            token = statement.get_token_name(),
            "cancelling a statement on request"
        );
        Ok((statement.transaction_id, error))
    }
}

fn list_table_names(tables: &TableSet) -> Vec<String> {
    if tables.is_all {
        return vec!["*".to_owned()];
    }
    // The lock that stands for all staging tables has no schema.
    let names = tables.names.iter().filter(|name| !name.schema.is_empty());
    Vec::from_iter((names.take(MAX_LISTED_TABLE_COUNT)).map(ToString::to_string))
}

impl Runtime {
    /// Runs a client's request in a task, so that dropping the call cancels it only at safe points.
    pub async fn run_request<T, F>(
        &self,
        create_future: impl FnOnce(Cancellation) -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let cancellation = Cancellation::default();
        let _guard = cancellation.cancel_on_drop();
        let request = Box::pin(create_future(cancellation.clone()));
        let request = async move {
            let source = get_cancellation();
            cancellation.run_linked(&source, request).await
        };
        let statement = get_current_statement();
        self.run_task(run_as(statement, request)).await
    }
}
