//! Runs the statements of one request in its session and its transaction.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::RecordBatch;
use pagelayer_core::SnapshotSelector;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::reader::{
    MISSING_SCHEMA_MESSAGE, ReaderStatementKind as Kind, SEARCH_PATH_PREFIX,
};
use pagelayer_frontend::Grant;
use pagelayer_frontend::{
    Description, ExecutionKind, RequestContext, RequestError, Result, ReuseCommand, Session,
    SessionScope, TransactionId,
};
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;

use super::reuse_command::{describe_command, run_command};
use super::state::{QuerySession, Transaction};
use crate::cache::measure_rows;
use crate::database::Database;
use crate::engines::Settings;
use crate::execute::{Classification, Execution, Output, Query, Requester};
use crate::plan::Attempt;
use crate::registry::{Activity, ActivityKind, Registry};
use crate::snapshot::Snapshot;
use crate::stages::{Stage, enter_stage};

const MAX_SETTINGS_BYTES: usize = 1 << 20;
/// The next statement needs the transaction's connection, so its results cannot stream.
const MAX_BUFFERED_BYTES: u64 = 64 << 20;

/// One request of a session. All statements of a script read one snapshot, unless it selects another.
pub struct Request<'a> {
    database: &'a Database,
    session: &'a QuerySession,
    context: &'a RequestContext,
    registry: &'a Arc<Registry>,
    activity: &'a Arc<Activity>,
    grant: Grant,
    requester: Requester,
    input_tables: &'a [RecordBatch],
    selector: Option<SnapshotSelector>,
    transaction_id: Option<TransactionId>,
    transaction: Option<OwnedMutexGuard<Transaction>>,
    pub snapshot: Option<Arc<Snapshot>>,
}

impl Drop for Request<'_> {
    fn drop(&mut self) {
        if let Some(transaction) = &mut self.transaction {
            transaction.last_use = Some(Instant::now());
        }
    }
}

fn parse_selector(text: Option<&str>) -> Result<Option<SnapshotSelector>> {
    text.map(str::parse)
        .transpose()
        .map_err(RequestError::Invalid)
}

impl<'a> Request<'a> {
    pub async fn start(
        database: &'a Database,
        context: &'a RequestContext,
        grant: Grant,
        registry: &'a Arc<Registry>,
        activity: &'a Arc<Activity>,
    ) -> Result<Self> {
        let session = context.get_session::<QuerySession>();
        session.check_usable()?;
        session.record_use();
        let mut request = Self {
            database,
            session,
            grant,
            context,
            registry,
            activity,
            requester: Requester::Client(activity.clone()),
            input_tables: &context.input_tables,
            selector: parse_selector(context.snapshot.as_deref())?,
            transaction_id: context.transaction_id,
            transaction: None,
            snapshot: None,
        };
        request.lock_transaction().await?;
        Ok(request)
    }

    async fn lock_transaction(&mut self) -> Result<()> {
        let transaction = self
            .session
            .state
            .lock()
            .transactions
            .get(&self.transaction_id)
            .cloned();
        match transaction {
            Some(transaction) => self
                .transaction
                .insert(transaction.lock_owned().await)
                .apply_cancellation(),
            None if self.transaction_id.is_none() => {}
            None => {
                return Err(RequestError::Conflict(
                    "the transaction has ended".to_owned(),
                ));
            }
        }
        Ok(())
    }

    /// Fails if the transaction has lost its snapshot or its temporary objects.
    async fn check_transaction(&self) -> Result<()> {
        let Some(transaction) = &self.transaction else {
            return Ok(());
        };
        let reason = if let Some(reason) = transaction.failure {
            reason
        } else if transaction.has_temporary_objects && transaction.connection.is_none() {
            "a cancellation or an engine failure removed its temporary objects"
        } else {
            return match &transaction.snapshot {
                Some(snapshot) => snapshot.check_lease().await,
                None => Ok(()),
            };
        };
        Err(RequestError::Conflict(format!(
            "roll the transaction back, because {reason}"
        )))
    }

    async fn get_snapshot(&mut self) -> Result<Arc<Snapshot>> {
        let _stage = enter_stage(Stage::Snapshot);
        let held = (self.transaction.as_ref()).and_then(|transaction| transaction.snapshot.clone());
        let snapshot = match (held.or(self.snapshot.clone()), &self.selector) {
            (Some(snapshot), Some(selector))
                if self.snapshot.is_none() && *selector != SnapshotSelector::Latest =>
            {
                if self.database.snapshots.resolve_snapshot(selector).await?.id != snapshot.id {
                    return Err(create_selector_error(&snapshot));
                }
                snapshot
            }
            (Some(snapshot), _) => snapshot,
            (None, selector) => {
                let selector = selector
                    .clone()
                    .or_else(|| self.session.state.lock().selector.clone())
                    .unwrap_or(SnapshotSelector::Latest);
                let snapshot = self.database.snapshots.resolve_snapshot(&selector).await?;
                if selector != SnapshotSelector::Latest {
                    (self.activity.selected_snapshot_id).get_or_init(|| snapshot.id);
                }
                snapshot
            }
        };
        *self.activity.snapshot_id.lock() = Some(snapshot.id);
        Ok(self.snapshot.insert(snapshot).clone())
    }

    /// The snapshot that a query of this request would read. Its transaction keeps it.
    pub async fn pin_snapshot(&mut self) -> Result<Arc<Snapshot>> {
        self.check_transaction().await?;
        let snapshot = self.get_snapshot().await?;
        self.hold_snapshot();
        Ok(snapshot)
    }

    fn hold_snapshot(&mut self) {
        if let Some(transaction) = &mut self.transaction {
            transaction.snapshot.clone_from(&self.snapshot);
            *transaction.activity.snapshot_id.lock() =
                self.snapshot.as_ref().map(|snapshot| snapshot.id);
        }
    }

    fn create_query(&self, sql: String, parameters: Option<RecordBatch>) -> Result<Query> {
        let (settings, is_reuse_off) = {
            let state = self.session.state.lock();
            (state.settings.clone(), state.is_reuse_off)
        };
        let query = Query::new(sql, settings, parameters, self.grant.clone())?;
        // The first query of a request has its whole text.
        (self.activity.template_hash).get_or_init(|| query.template_hash);
        Ok(Query {
            input_tables: self.input_tables.to_vec(),
            may_reuse: self.context.may_reuse && !is_reuse_off,
            ..query
        })
    }

    /// Continues on the connection that has the transaction's temporary objects, if there are any.
    async fn resume_execution(&mut self, query: &Query) -> Result<Option<Execution>> {
        let Some(transaction) = &mut self.transaction else {
            return Ok(None);
        };
        (self.database.executor)
            .resume_execution(&mut transaction.connection, query, &self.requester)
            .await
    }

    /// Keeps the connection if it has the transaction's temporary objects and its engine lives.
    fn finish_execution<T>(&mut self, execution: Execution, result: &Result<T>) {
        match &mut self.transaction {
            _ if matches!(result, Err(RequestError::Unavailable(_))) => {}
            Some(transaction) if transaction.has_temporary_objects => {
                transaction.connection = Some(execution.into_connection());
            }
            _ => execution.release(),
        }
    }

    /// Classifies `query` without the session's search path, because the session's snapshot is
    /// unavailable or lacks a schema of that path. Without `snapshot`, it uses the latest one.
    /// Returns `None` unless `query` reads neither, so that it can lead the session out of that state.
    async fn classify_control_statement(
        &self,
        query: &Query,
        snapshot: Option<&Arc<Snapshot>>,
    ) -> Option<(Classification, Execution)> {
        let Database {
            snapshots,
            executor,
            ..
        } = self.database;
        let may_set_path = snapshot.is_some() && sets_search_path(&query.key.sql);
        let snapshot = match snapshot {
            Some(snapshot) => snapshot.clone(),
            None => (snapshots.resolve_snapshot(&SnapshotSelector::Latest).await).ok()?,
        };
        let settings =
            (query.key.settings.iter()).filter(|sql| !sql.starts_with(SEARCH_PATH_PREFIX));
        let query = Query::new(
            query.key.sql.clone(),
            settings.cloned().collect(),
            None,
            self.grant.clone(),
        )
        .ok()?;
        let result = executor
            .start_execution(&snapshot, &query, &self.requester)
            .await;
        result
            .ok()
            .filter(|(classification, _)| match classification {
                Classification::Script(_)
                | Classification::Statement(Kind::Begin | Kind::End | Kind::SelectSnapshot(_)) => {
                    true
                }
                Classification::Statement(Kind::Setting {
                    reads_tables: false,
                }) => may_set_path,
                Classification::Statement(_) => false,
            })
    }

    pub async fn describe(&mut self, sql: &str) -> Result<Description> {
        if let Some(command) = ReuseCommand::parse(sql)? {
            return Ok(describe_command(command));
        }
        if self.check_transaction().await.is_err() {
            // Its ROLLBACK must be describable. Any other statement fails when it runs.
            self.transaction = None;
        }
        let query = self.create_query(sql.to_owned(), None)?;
        if let Some(mut execution) = self.resume_execution(&query).await? {
            let describe = async {
                let classification = execution.classify(&query).await?;
                execution.describe(&query, &classification).await
            };
            let result = describe.await;
            self.finish_execution(execution, &result);
            return result;
        }
        let (error, snapshot) = match self.get_snapshot().await {
            Ok(snapshot) => match (self.database.planner)
                .describe(&snapshot, &query, &self.requester)
                .await
            {
                Err(error) if lacks_schema(&error) => (error, Some(snapshot)),
                result => return result,
            },
            Err(error) => (error, None),
        };
        let (classification, mut execution) = (self
            .classify_control_statement(&query, snapshot.as_ref())
            .await)
            .ok_or(error)?;
        execution.describe(&query, &classification).await
    }

    /// Returns the output of the last statement.
    pub async fn execute(&mut self, sql: &str, parameters: Option<RecordBatch>) -> Result<Output> {
        if let Some(command) = ReuseCommand::parse(sql)? {
            return run_command(command, self.session);
        }
        let mut statements = VecDeque::from([sql.to_owned()]);
        let mut output = Output::default();
        while let Some(sql) = statements.pop_front() {
            if let Some(mut execution) = output.remainder {
                // A later row can still fail the script.
                while execution.has_open_result() {
                    execution.fetch_batches().await?;
                }
                execution.release();
            }
            let query = self.create_query(sql, parameters.clone())?;
            output = self.execute_statement(&query, &mut statements).await?;
            if let Some(report) = &output.report {
                self.session.state.lock().last_execution = Some(report.clone());
            }
        }
        Ok(output)
    }

    async fn execute_statement(
        &mut self,
        query: &Query,
        pending: &mut VecDeque<String>,
    ) -> Result<Output> {
        if let Err(error) = self.check_transaction().await {
            return match self.classify_control_statement(query, None).await {
                Some((
                    end @ (Classification::Script(_) | Classification::Statement(Kind::End)),
                    _,
                )) => {
                    self.apply_control(query, &end, pending).await?;
                    Ok(Output::default())
                }
                _ => Err(error),
            };
        }
        let snapshot = self.get_snapshot().await;
        let (resumed_execution, plans) = (
            self.resume_execution(query).await?,
            &self.database.planner.plans,
        );
        if let (None, Ok(snapshot)) = (&resumed_execution, &snapshot)
            && let Some((classification, settings)) = plans.find_control(snapshot, query).await
        {
            self.apply_control(query, &classification, pending).await?;
            if let Some(settings) = settings {
                self.keep_settings(Ok(settings))?;
            }
            return Ok(Output::default());
        }
        // The snapshot whose engine has classified the statement under the session's own settings.
        let mut classifying_snapshot = None;
        let (classification, mut execution) = match (resumed_execution, snapshot) {
            (Some(mut execution), Ok(_)) => (execution.classify(query).await, execution),
            (Some(execution), Err(error)) => (Err(error), execution),
            (None, Ok(snapshot)) => match (self.database.dispatcher)
                .try_answer(&snapshot, query, self.activity)
                .await
            {
                Err(error) if lacks_schema(&error) => {
                    let (classification, execution) = (self
                        .classify_control_statement(query, Some(&snapshot))
                        .await)
                        .ok_or(error)?;
                    (Ok(classification), execution)
                }
                Err(error) => return Err(error),
                Ok(Attempt::Answered(output)) => {
                    self.hold_snapshot();
                    return Ok(output);
                }
                Ok(Attempt::Classified(
                    Classification::Statement(Kind::ExpandedQuery),
                    mut execution,
                )) => {
                    self.hold_snapshot();
                    let rows = execution.run_statement(query, |_| false).await?;
                    let reason = "DuckDB expands the query into several statements";
                    return Ok((execution.into_output(rows))
                        .with_report(ExecutionKind::Full, Some(reason.into())));
                }
                Ok(Attempt::Classified(classification, execution)) => {
                    classifying_snapshot = Some(snapshot);
                    (Ok(classification), execution)
                }
            },
            (None, Err(error)) if self.selector.is_none() && self.session.has_selector() => {
                let (classification, execution) = self
                    .classify_control_statement(query, None)
                    .await
                    .ok_or(error)?;
                (Ok(classification), execution)
            }
            (None, Err(error)) => return Err(error),
        };
        let apply = async {
            let classification = classification?;
            let (output, settings) =
                match self.apply_control(query, &classification, pending).await? {
                    Some(kind) => self.run_buffered(query, kind, &mut execution).await?,
                    None => Default::default(),
                };
            if let Some(snapshot) = classifying_snapshot.filter(|_| output.rows.is_none()) {
                (plans.record_control(&snapshot, query, &classification, settings.as_ref())).await;
            }
            Ok(output)
        };
        let result = apply.await;
        self.finish_execution(execution, &result);
        result
    }

    /// Returns the kind of the statement if an engine must run it.
    async fn apply_control(
        &mut self,
        query: &Query,
        classification: &Classification,
        pending: &mut VecDeque<String>,
    ) -> Result<Option<Kind>> {
        let invalid = |message: &str| Err(RequestError::Invalid(message.to_owned()));
        let kind = match classification {
            Classification::Script(_) if !query.key.parameters.is_empty() => {
                return invalid("parameters need a single statement");
            }
            Classification::Script(statements) => {
                *pending = statements
                    .iter()
                    .cloned()
                    .chain(pending.drain(..))
                    .collect();
                return Ok(None);
            }
            Classification::Statement(kind) => kind,
        };
        let is_last_of_session = pending.is_empty()
            && self.session.scope != SessionScope::Persistent
            && self.transaction_id.is_none();
        match kind {
            Kind::Begin | Kind::Setting { .. } | Kind::SelectSnapshot(_) if is_last_of_session => {
                return invalid(
                    "the request has no session, so this statement would have no effect: open a session, or send it in one script with its queries",
                );
            }
            Kind::Begin | Kind::End if self.transaction_id.is_some() => {
                return invalid(
                    "the driver has opened this transaction: end it through the driver",
                );
            }
            Kind::Begin => {
                let activity = (self.registry).register_activity(
                    ActivityKind::Transaction,
                    self.context,
                    "",
                )?;
                self.session.begin_transaction(None, activity)?;
                self.lock_transaction().await?;
            }
            Kind::End => {
                self.session.end_transaction(None);
                self.transaction = None;
                self.snapshot.take_if(|_| !pending.is_empty());
            }
            Kind::SelectSnapshot(text) => {
                if let Some(snapshot) = self
                    .transaction
                    .as_ref()
                    .and_then(|held| held.snapshot.as_ref())
                {
                    return Err(create_selector_error(snapshot));
                }
                let selector = parse_selector(text.as_deref())?.unwrap_or(SnapshotSelector::Latest);
                self.snapshot = Some(self.database.snapshots.resolve_snapshot(&selector).await?);
                self.selector = None;
                self.session.state.lock().selector =
                    Some(selector).filter(|selector| *selector != SnapshotSelector::Latest);
            }
            Kind::Temporary if self.transaction.is_none() => {
                return invalid(
                    "temporary objects and setseed() need a transaction, and end with it: run BEGIN first",
                );
            }
            kind => return Ok(Some(kind.clone())),
        }
        Ok(None)
    }

    fn keep_settings(&mut self, captured: Result<Settings>) -> Result<Settings> {
        let result = captured.and_then(|settings| {
            (self.session).replace_settings(&self.activity.token_name, settings.clone())?;
            Ok(settings)
        });
        if let (Err(_), Some(transaction)) = (&result, &mut self.transaction) {
            transaction.fail("one of its variables could not be kept");
        }
        result
    }

    /// Also returns the session's new settings, if the statement changes them.
    async fn run_buffered(
        &mut self,
        query: &Query,
        kind: Kind,
        execution: &mut Execution,
    ) -> Result<(Output, Option<Settings>)> {
        if kind
            != (Kind::Setting {
                reads_tables: false,
            })
        {
            self.hold_snapshot();
        }
        if let Some(transaction) = &mut self.transaction {
            transaction.has_temporary_objects |= kind == Kind::Temporary;
        }
        let can_buffer = |rows: &Rows| measure_rows(rows) <= MAX_BUFFERED_BYTES;
        let rows = execution.run_statement(query, can_buffer).await?;
        if execution.has_open_result() {
            return Err(RequestError::Invalid(format!(
                "the result exceeds {MAX_BUFFERED_BYTES} bytes, the limit in a transaction with temporary objects"
            )));
        }
        let output = Output::from_rows(rows);
        Ok(match kind {
            Kind::Setting { .. } => (
                output,
                Some(self.keep_settings(capture_settings(execution).await)?),
            ),
            Kind::Query { .. } | Kind::ExpandedQuery => {
                let reason = "the transaction has temporary objects";
                (
                    output.with_report(ExecutionKind::Full, Some(reason.into())),
                    None,
                )
            }
            _ => (output, None),
        })
    }
}

fn lacks_schema(error: &RequestError) -> bool {
    matches!(error, RequestError::Invalid(message) if message.contains(MISSING_SCHEMA_MESSAGE))
}

/// `sql` is one statement.
fn sets_search_path(sql: &str) -> bool {
    let sql = sql.to_ascii_lowercase();
    let mut words = (sql.split(|symbol: char| symbol.is_whitespace() || "=\"';".contains(symbol)))
        .filter(|word| !["", "set", "reset", "session"].contains(word));
    matches!(words.next(), Some("use" | "schema" | "search_path"))
}

fn create_selector_error(snapshot: &Snapshot) -> RequestError {
    RequestError::Invalid(format!(
        "the transaction reads snapshot {}: end it before selecting another",
        snapshot.id
    ))
}

async fn capture_settings(execution: &mut Execution) -> Result<Settings> {
    let settings = execution.capture_settings().await?;
    if settings.iter().map(String::len).sum::<usize>() > MAX_SETTINGS_BYTES {
        return Err(RequestError::Invalid(format!(
            "the session's variables exceed the limit of {MAX_SETTINGS_BYTES} bytes"
        )));
    }
    Ok(settings.into())
}
