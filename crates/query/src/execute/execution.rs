//! The engine calls of one query.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::reader::*;
use pagelayer_frontend::{Description, ExecutionKind, ExecutionReport, RequestError, Result};

use super::query::Query;
use crate::admission::Slot;
use crate::engines::{Connection, Instance};

/// Any number of engine calls under one execution slot. Dropping it cancels its statement and
/// discards its connection.
pub struct Execution {
    connection: Connection,
    /// `None` if its creator bounds the concurrency.
    slot: Option<Slot>,
    has_open_result: bool,
    /// The connection has no state but its first settings.
    is_reusable: bool,
}

/// The first rows of a result.
#[derive(Default)]
pub struct Output {
    pub rows: Option<Rows>,
    /// Has the remaining rows.
    pub remainder: Option<Execution>,
    /// `None` unless the statement is a query.
    pub report: Option<ExecutionReport>,
    /// It is a short scan whose next window or key is prepared for each snapshot, without a warm-up.
    pub is_prepared: bool,
}

impl Output {
    /// A whole result.
    pub fn from_rows(rows: Option<Rows>) -> Self {
        Self {
            rows,
            ..Self::default()
        }
    }

    pub fn with_report(self, kind: ExecutionKind, reason: Option<Cow<'static, str>>) -> Self {
        let report = Some(ExecutionReport { kind, reason });
        Self { report, ..self }
    }
}

/// What the engine says of a text.
pub enum Classification {
    Statement(ReaderStatementKind),
    Script(Vec<String>),
}

fn create_reply_error(reply: ReaderReply) -> RequestError {
    RequestError::Unavailable(format!("the engine sent an unexpected reply: {reply:?}"))
}

impl Execution {
    pub(super) fn new(connection: Connection, slot: Slot, is_reusable: bool) -> Self {
        Self {
            connection,
            slot: Some(slot),
            has_open_result: false,
            is_reusable,
        }
    }

    pub(super) fn without_slot(connection: Connection) -> Self {
        Self {
            connection,
            slot: None,
            has_open_result: false,
            is_reusable: true,
        }
    }

    /// The engine that runs its calls.
    pub fn get_instance(&self) -> &Arc<Instance> {
        self.connection.get_instance()
    }

    pub async fn call(
        &mut self,
        request: ReaderRequest,
        streams: &[Rows],
    ) -> Result<(ReaderReply, Vec<Rows>)> {
        if let Some(slot) = &mut self.slot {
            slot.resume().await?;
        }
        let result = self.connection.call(request, streams).await;
        self.has_open_result = matches!(result, Ok((ReaderReply::Rows { is_complete: false }, _)));
        result
    }

    /// Applies the guard and the token's limits.
    pub async fn classify(&mut self, query: &Query) -> Result<Classification> {
        use ReaderStatementKind::{ExpandedQuery, Setting, Temporary};
        let request = ReaderRequest::Classify {
            sql: query.key.sql.clone(),
            needs_analysis: query.key.allowed_tables.is_some(),
        };
        let input_tables = Vec::from_iter(query.input_tables.iter().cloned().map(Rows::from));
        match self.call(request, &input_tables).await?.0 {
            ReaderReply::Statement(statement) => {
                self.is_reusable &=
                    !matches!(statement.kind, ExpandedQuery | Setting { .. } | Temporary);
                if let Some(analysis) = &statement.analysis {
                    query.grant.check_analysis(analysis)?;
                }
                Ok(Classification::Statement(statement.kind))
            }
            ReaderReply::Script(statements) => Ok(Classification::Script(statements)),
            reply => Err(create_reply_error(reply)),
        }
    }

    pub async fn describe(
        &mut self,
        query: &Query,
        classification: &Classification,
    ) -> Result<Description> {
        let mut description = Description {
            parameter_schema: Arc::new(Schema::empty()),
            result_schema: Arc::new(Schema::empty()),
            is_query: false,
            may_write: false,
            returns_rows: false,
        };
        if let Classification::Statement(_) = classification
            && let (ReaderReply::Statement(statement), schemas) = self
                .call(ReaderRequest::Describe(query.key.sql.clone()), &[])
                .await?
            && let (Some(analysis), [parameters, result]) = (statement.analysis, &schemas[..])
        {
            description.parameter_schema = parameters.schema.clone();
            description.result_schema = result.schema.clone();
            description.is_query = !analysis.writes_or_changes_state();
            description.returns_rows = analysis.returns_rows;
        }
        Ok(description)
    }

    /// Runs a classified statement, and fetches its rows while `can_buffer` holds for them.
    pub async fn run_statement(
        &mut self,
        query: &Query,
        can_buffer: impl Fn(&Rows) -> bool,
    ) -> Result<Option<Rows>> {
        let request = ReaderRequest::Execute(query.key.sql.clone());
        let parameters = query.parameters.clone().map(Rows::from);
        self.buffer_rows(request, parameters.as_slice(), can_buffer)
            .await
    }

    /// Like `run_statement`, for a SELECT that the service has derived from an authorized query.
    /// See [`ReaderRequest::Run`] and [`format_input_table`].
    pub async fn run_generated_query(
        &mut self,
        sql: String,
        inputs: Vec<Rows>,
        output: GeneratedOutput,
        can_buffer: impl Fn(&Rows) -> bool,
    ) -> Result<Option<Rows>> {
        let request = ReaderRequest::Run {
            sql,
            input_count: inputs.len(),
            output,
        };
        self.buffer_rows(request, &inputs, can_buffer).await
    }

    /// Like `run_generated_query`, in a worker, for a SELECT that reads only its inputs and recurs.
    pub async fn run_prepared_query(
        &mut self,
        sql: String,
        inputs: &[Rows],
        output: GeneratedOutput,
        can_buffer: impl Fn(&Rows) -> bool,
    ) -> Result<Option<Rows>> {
        let request = ReaderRequest::RunPrepared { sql, output };
        self.buffer_rows(request, inputs, can_buffer).await
    }

    pub async fn serialize_marked_plan(
        &mut self,
        query: &MarkedQuery,
        is_optimized: bool,
    ) -> Result<String> {
        let request = ReaderRequest::SerializeMarkedPlan {
            query: query.clone(),
            is_optimized,
        };
        match self.call(request, &[]).await?.0 {
            ReaderReply::MarkedPlan(json) => Ok(json),
            reply => Err(create_reply_error(reply)),
        }
    }

    pub async fn serialize_plan(
        &mut self,
        query: &Query,
        is_optimized: bool,
        candidates: Option<Vec<HoleCandidate>>,
    ) -> Result<SerializedPlan> {
        let request = ReaderRequest::SerializePlan {
            sql: query.key.sql.clone(),
            is_optimized,
            candidates,
        };
        let parameters = query.parameters.clone().map(Rows::from);
        match self.call(request, parameters.as_slice()).await?.0 {
            ReaderReply::Plan(plan) => Ok(plan),
            reply => Err(create_reply_error(reply)),
        }
    }

    /// Later generated statements derive from `client_sql`. See [`super::CrashSuspect::Rewrite`].
    pub fn start_rewritten_query(&mut self, client_sql: &str) -> Result<()> {
        self.connection.start_rewritten_query(client_sql)
    }

    /// Its later calls run in `slot`.
    pub fn set_slot(&mut self, slot: Option<Slot>) {
        self.slot = slot;
    }

    /// Like [`Self::release`], but the caller keeps the slot.
    pub fn into_slot(mut self) -> Option<Slot> {
        let slot = self.slot.take();
        self.release();
        slot
    }

    async fn buffer_rows(
        &mut self,
        request: ReaderRequest,
        streams: &[Rows],
        can_buffer: impl Fn(&Rows) -> bool,
    ) -> Result<Option<Rows>> {
        let mut rows = self.request_rows(request, streams).await?;
        while self.has_open_result
            && let Some(rows) = rows.as_mut().filter(|rows| can_buffer(rows))
        {
            rows.batches.extend(self.fetch_batches().await?);
        }
        Ok(rows)
    }

    async fn request_rows(
        &mut self,
        request: ReaderRequest,
        streams: &[Rows],
    ) -> Result<Option<Rows>> {
        match self.call(request, streams).await? {
            (ReaderReply::Rows { .. }, mut streams) => Ok(streams.pop()),
            (reply, _) => Err(create_reply_error(reply)),
        }
    }

    /// Frees the slot until the next call.
    pub fn suspend_slot(&mut self) {
        self.slot.iter_mut().for_each(Slot::suspend);
    }

    /// Whether the last statement has rows that were not fetched.
    pub fn has_open_result(&self) -> bool {
        self.has_open_result
    }

    pub async fn fetch_batches(&mut self) -> Result<Vec<RecordBatch>> {
        assert!(self.has_open_result, "a fetch needs an open result");
        let rows = self.request_rows(ReaderRequest::Fetch, &[]).await?;
        Ok(rows.map_or(Vec::new(), |rows| rows.batches))
    }

    /// The statements that restore the connection's settings and variables.
    pub async fn capture_settings(&mut self) -> Result<Vec<String>> {
        match self.call(ReaderRequest::GetSettings, &[]).await?.0 {
            ReaderReply::Settings(settings) => Ok(settings),
            reply => Err(create_reply_error(reply)),
        }
    }

    /// `rows` are the last statement's rows so far.
    pub fn into_output(self, rows: Option<Rows>) -> Output {
        let mut output = Output::from_rows(rows);
        match self.has_open_result {
            true => output.remainder = Some(self),
            false => self.release(),
        }
        output
    }

    /// Frees the slot, and keeps the connection with its state.
    pub fn into_connection(self) -> Connection {
        self.connection
    }

    /// Frees the slot, and lets other sessions use the connection if it has no state.
    pub fn release(self) {
        if self.is_reusable && !self.has_open_result {
            self.connection.release();
        }
    }
}
