//! One connection to the engine process.

use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use pagelayer_engine_protocol::frame::{Frame, Rows, decode_frame};
use pagelayer_engine_protocol::messages::{ControlMessage, Reply, Request};
use pagelayer_engine_protocol::reader::ReaderRequest;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;

use super::control::ControlSocket;
use super::quarantine::{CallGuard, CallKind, StatementIdentity};
use super::*;

pub(super) struct ProcessConnection {
    socket: BufReader<UnixStream>,
    call_count: u64,
    calls: Arc<Calls>,
    pub(super) quarantine: Option<Arc<Quarantine>>,
    /// The client's statement that a fetch or a commit continues.
    last_statement: Option<Arc<StatementIdentity>>,
    /// The client's ingest that the next `append_each` runs.
    ingest: Option<Arc<StatementIdentity>>,
    /// The client's query from which generated ones derive. Their own texts change with the clock
    /// and the snapshot, so the quarantine would never recognize them.
    pub(super) rewritten_query: Option<Arc<StatementIdentity>>,
    /// Shared by the engine's connections.
    is_checkpoint_due: Arc<AtomicBool>,
}

struct Calls {
    connection_id: u64,
    control: Arc<ControlSocket>,
    runtime: tokio::runtime::Handle,
    /// The number of the newest call whose reply has not been read, or 0. An interrupt of it also
    /// reaches earlier calls.
    running_call: AtomicU64,
}

impl Calls {
    fn interrupt(&self) {
        let call_number = self.running_call.load(Ordering::Acquire);
        if call_number == 0 {
            return;
        }
        let message = ControlMessage::Interrupt {
            connection_id: self.connection_id,
            call_number,
        };
        let control = self.control.clone();
        // The send fails only if the engine has exited, which ends the call too.
        self.runtime
            .spawn(async move { control.send(&message, None).await });
    }
}

impl Drop for ProcessConnection {
    fn drop(&mut self) {
        self.calls.interrupt();
    }
}

impl ProcessConnection {
    pub(super) fn new(
        socket: UnixStream,
        connection_id: u64,
        control: Arc<ControlSocket>,
        quarantine: Option<Arc<Quarantine>>,
        is_checkpoint_due: Arc<AtomicBool>,
    ) -> Self {
        let runtime = tokio::runtime::Handle::current();
        let calls = Arc::new(Calls {
            connection_id,
            control,
            runtime,
            running_call: AtomicU64::new(0),
        });
        Self {
            is_checkpoint_due,
            socket: BufReader::new(socket),
            call_count: 0,
            calls,
            quarantine,
            last_statement: None,
            rewritten_query: None,
            ingest: None,
        }
    }

    /// Fails if `request` is a quarantined statement.
    fn report_call(
        &mut self,
        request: &Request,
        streams: &[Rows],
    ) -> EngineResult<Option<CallGuard>> {
        let Some(quarantine) = &self.quarantine else {
            return Ok(None);
        };
        let parameters = streams.first().and_then(|rows| rows.batches.first());
        let admit = |kind, sql| quarantine.admit_statement(kind, sql, parameters).map(Some);
        let identity = match request {
            Request::Split(sql) => admit(CallKind::Split, sql)?,
            Request::Analyze(sql)
            | Request::Reader(ReaderRequest::Classify { sql, .. } | ReaderRequest::Describe(sql)) => {
                admit(CallKind::Analyze, sql)?
            }
            Request::Reader(ReaderRequest::SerializePlan { sql, .. }) => {
                self.rewritten_query = admit(CallKind::Rewrite, sql)?;
                self.rewritten_query.clone()
            }
            Request::Reader(
                ReaderRequest::Run { .. }
                | ReaderRequest::SerializeMarkedPlan { .. }
                | ReaderRequest::RunPrepared { .. }
                | ReaderRequest::RunSharedScan(_),
            ) if self.rewritten_query.is_some() => {
                self.last_statement = self.rewritten_query.clone();
                self.last_statement.clone()
            }
            Request::Reader(ReaderRequest::AttachSlice { .. }) => self.rewritten_query.clone(),
            Request::Execute(sql) => {
                self.last_statement = admit(CallKind::Write, sql)?;
                self.last_statement.clone()
            }
            Request::Reader(ReaderRequest::Execute(sql) | ReaderRequest::Run { sql, .. }) => {
                self.last_statement = admit(CallKind::Execute, sql)?;
                self.last_statement.clone()
            }
            Request::FetchBatch
            | Request::Reader(ReaderRequest::Fetch | ReaderRequest::GetSettings) => {
                self.last_statement.clone()
            }
            Request::Commit | Request::Rollback => {
                self.ingest = None;
                self.last_statement.take()
            }
            _ => None,
        };
        Ok(identity.map(|identity| quarantine.start_call(identity)))
    }

    pub(super) async fn call(
        &mut self,
        request: Request,
        streams: &[Rows],
    ) -> EngineResult<(Reply, Vec<Rows>)> {
        self.check_idle()?;
        let frame = Frame::encode(&request, streams)?;
        let guard = self.report_call(&request, streams)?;
        let result = match self.send_request(frame).await {
            Ok(()) => self.receive_reply().await,
            Err(error) => Err(error),
        };
        self.calls.running_call.store(0, Ordering::Release);
        let result = result.map_err(convert_socket_error);
        let result = result.and_then(|(reply, streams)| Ok((reply?, streams)));
        self.report_result(guard, result.as_ref().err());
        result
    }

    fn report_result(&self, guard: Option<CallGuard>, error: Option<&EngineError>) {
        if let Some((quarantine, error)) = self.quarantine.as_ref().zip(error) {
            quarantine.record_error(error, guard.is_some());
        }
        if let Some(guard) = guard {
            guard.finish(error);
        }
    }

    fn check_idle(&self) -> EngineResult<()> {
        match self.calls.running_call.load(Ordering::Acquire) {
            0 => Ok(()),
            _ => Err(EngineError::new(
                EngineErrorKind::Interrupted,
                "an earlier call on this engine connection did not complete",
            )),
        }
    }

    async fn send_request(&mut self, frame: Frame) -> io::Result<()> {
        self.call_count += 1;
        (self.calls.running_call).store(self.call_count, Ordering::Release);
        let mut slices = &mut frame.as_slices()[..];
        while !slices.is_empty() {
            let length = self.socket.write_vectored(slices).await?;
            IoSlice::advance_slices(&mut slices, length);
        }
        Ok(())
    }

    async fn receive_reply(&mut self) -> io::Result<(EngineResult<Reply>, Vec<Rows>)> {
        let mut segments = Vec::new();
        loop {
            let mut segment = vec![0_u8; self.socket.read_u64_le().await? as usize];
            if segment.is_empty() {
                let (reply, streams): (EngineResult<Reply>, _) = decode_frame(segments)?;
                if let Err(EngineError {
                    cause: Some(ErrorCause::IndexMemory | ErrorCause::MarkedRows),
                    ..
                }) = reply
                {
                    self.is_checkpoint_due.store(true, Ordering::Relaxed);
                }
                return Ok((reply, streams));
            }
            self.socket.read_exact(&mut segment).await?;
            segments.push(segment.into());
        }
    }

    pub(super) async fn call_for_batches(
        &mut self,
        request: Request,
        batch: Option<RecordBatch>,
    ) -> EngineResult<Vec<RecordBatch>> {
        let (_, streams) = self.call(request, batch.map(Rows::from).as_slice()).await?;
        Ok(streams.into_iter().flat_map(|rows| rows.batches).collect())
    }

    async fn call_for_count(&mut self, request: Request, streams: &[Rows]) -> EngineResult<u64> {
        match self.call(request, streams).await?.0 {
            Reply::RowCount(count) => Ok(count),
            reply => Err(create_reply_error(reply)),
        }
    }

    async fn call_for_table(
        &mut self,
        request: Request,
        streams: &[Rows],
    ) -> EngineResult<Option<TableDescription>> {
        match self.call(request, streams).await? {
            (Reply::Table(definition), mut streams) => {
                Ok(definition
                    .zip(streams.pop())
                    .map(|(definition, rows)| TableDescription {
                        definition,
                        schema: rows.schema,
                    }))
            }
            (reply, _) => Err(create_reply_error(reply)),
        }
    }
}

fn convert_socket_error(error: io::Error) -> EngineError {
    EngineError::fatal(format!("the engine is unreachable: {error}"))
}

pub(super) fn create_reply_error(reply: Reply) -> EngineError {
    EngineError::fatal(format!("the engine sent an unexpected reply: {reply:?}"))
}

#[async_trait]
impl EngineConnection for ProcessConnection {
    async fn split(&mut self, sql: &str) -> EngineResult<Vec<ScriptStatement>> {
        match self.call(Request::Split(sql.to_owned()), &[]).await?.0 {
            Reply::Statements(statements) => Ok(statements),
            reply => Err(create_reply_error(reply)),
        }
    }

    async fn list_sequence_arguments(&mut self, statement: &str) -> EngineResult<Vec<String>> {
        let request = Request::ListSequenceArguments(statement.to_owned());
        match self.call(request, &[]).await?.0 {
            Reply::SequenceArguments(arguments) => Ok(arguments),
            reply => Err(create_reply_error(reply)),
        }
    }

    async fn analyze(&mut self, statement: &str) -> EngineResult<AnalyzedStatement> {
        let (reply, streams) = self
            .call(Request::Analyze(statement.to_owned()), &[])
            .await?;
        match (reply, &streams[..]) {
            (Reply::Analysis(analysis), [parameters, result]) => Ok(AnalyzedStatement {
                analysis,
                parameter_schema: parameters.schema.clone(),
                result_schema: result.schema.clone(),
            }),
            (reply, _) => Err(create_reply_error(reply)),
        }
    }

    async fn execute(
        &mut self,
        statement: &str,
        parameters: Option<RecordBatch>,
    ) -> EngineResult<Execution> {
        match self
            .call(
                Request::Execute(statement.to_owned()),
                parameters.map(Rows::from).as_slice(),
            )
            .await?
        {
            (Reply::RowCount(changed_row_count), mut streams) => Ok(Execution {
                changed_row_count,
                result_schema: streams.pop().map(|rows| rows.schema),
            }),
            (reply, _) => Err(create_reply_error(reply)),
        }
    }

    fn start_ingest(&mut self, table: &TableName, rows_hash: u64) -> EngineResult<()> {
        if let Some(quarantine) = &self.quarantine {
            let text = format!("INGEST {} {rows_hash}", table.to_sql());
            self.ingest = Some(quarantine.admit_statement(CallKind::Write, &text, None)?);
            self.last_statement = self.ingest.clone();
        }
        Ok(())
    }

    async fn suspend_spilling(&mut self) -> EngineResult<Option<u64>> {
        match self.call(Request::SuspendSpilling, &[]).await?.0 {
            Reply::SpillGeneration(generation) => Ok(generation),
            reply => Err(create_reply_error(reply)),
        }
    }

    async fn resume_spilling(&mut self) -> EngineResult<bool> {
        match self.call(Request::ResumeSpilling, &[]).await?.0 {
            Reply::SpillingResumed { has_failed_call } => Ok(has_failed_call),
            reply => Err(create_reply_error(reply)),
        }
    }

    async fn fetch_batch(&mut self) -> EngineResult<Option<RecordBatch>> {
        Ok(self
            .call_for_batches(Request::FetchBatch, None)
            .await?
            .pop())
    }

    async fn execute_trusted(
        &mut self,
        sql: &str,
        parameters: Option<RecordBatch>,
    ) -> EngineResult<Vec<RecordBatch>> {
        self.call_for_batches(Request::ExecuteTrusted(sql.to_owned()), parameters)
            .await
    }

    async fn store_query(&mut self, table_sql: &str, query: &str) -> EngineResult<()> {
        let request = Request::StoreQuery(table_sql.to_owned(), query.to_owned());
        self.call(request, &[]).await.map(drop)
    }

    async fn begin(&mut self) -> EngineResult<()> {
        self.call(Request::Begin, &[]).await.map(drop)
    }

    async fn commit(&mut self) -> EngineResult<()> {
        self.call(Request::Commit, &[]).await.map(drop)
    }

    async fn rollback(&mut self) -> EngineResult<()> {
        self.call(Request::Rollback, &[]).await.map(drop)
    }

    async fn describe_table(
        &mut self,
        table: &TableReference,
    ) -> EngineResult<Option<TableDescription>> {
        self.call_for_table(Request::DescribeTable(table.clone()), &[])
            .await
    }

    async fn append(&mut self, table: &TableName, batches: Vec<RecordBatch>) -> EngineResult<u64> {
        let Some(schema) = batches.first().map(RecordBatch::schema) else {
            return Ok(0);
        };
        self.call_for_count(Request::Append(table.clone()), &[Rows { schema, batches }])
            .await
    }

    async fn append_each(
        &mut self,
        table: &TableName,
        mut calls: BoxStream<'_, Vec<RecordBatch>>,
    ) -> EngineResult<()> {
        self.check_idle()?;
        let ingest = self.quarantine.as_ref().zip(self.ingest.take());
        let guard = ingest.map(|(quarantine, identity)| quarantine.start_call(identity));
        let (mut result, mut has_running_call) = (Ok(()), false);
        loop {
            let batches = match result {
                Ok(()) => calls.next().await,
                Err(_) => None,
            };
            let mut is_sent = false;
            // An engine that has exited may have left its error as the previous call's reply.
            let mut send_result = Ok(());
            if let Some(batches) = batches {
                let Some(schema) = batches.first().map(RecordBatch::schema) else {
                    continue;
                };
                let request = Request::Append(table.clone());
                send_result = match Frame::encode(&request, &[Rows { schema, batches }]) {
                    Ok(frame) => self.send_request(frame).await.map_err(convert_socket_error),
                    Err(error) => Err(error.into()),
                };
                is_sent = send_result.is_ok();
            }
            if has_running_call {
                let reply = self.receive_reply().await.map_err(convert_socket_error);
                let reply = reply.and_then(|(reply, _)| reply).map(drop);
                result = combine_results(result, reply);
            }
            result = combine_results(result, send_result);
            has_running_call = is_sent;
            if !has_running_call {
                self.calls.running_call.store(0, Ordering::Release);
                self.report_result(guard, result.as_ref().err());
                return result;
            }
        }
    }

    async fn count_uncommitted_rows(&mut self, table: &TableName) -> EngineResult<u64> {
        self.call_for_count(Request::CountUncommittedRows(table.clone()), &[])
            .await
    }

    async fn find_next_uncommitted_row_id(&mut self, table: &TableName) -> EngineResult<u64> {
        self.call_for_count(Request::FindNextUncommittedRowId(table.clone()), &[])
            .await
    }

    async fn delete_uncommitted_rows(
        &mut self,
        table: &TableName,
        row_ids: std::ops::Range<u64>,
    ) -> EngineResult<u64> {
        self.call_for_count(Request::DeleteUncommittedRows(table.clone(), row_ids), &[])
            .await
    }

    async fn rewrite_last_rows(&mut self, table: &TableName, row_count: u64) -> EngineResult<u64> {
        self.call_for_count(Request::RewriteLastRows(table.clone(), row_count), &[])
            .await
    }

    async fn create_table(
        &mut self,
        table: &TableReference,
        schema: SchemaRef,
        mode: CreateMode,
    ) -> EngineResult<()> {
        let request = Request::CreateTable(table.clone(), mode);
        self.call(request, &[Rows::empty(schema)]).await.map(drop)
    }

    async fn check_unique_indexes(&mut self, table: &TableName) -> EngineResult<()> {
        let request = Request::CheckUniqueIndexes(table.clone());
        self.call(request, &[]).await.map(drop)
    }

    async fn resolve_table(&mut self, table: &TableReference) -> EngineResult<TableName> {
        match self
            .call(Request::ResolveTable(table.clone()), &[])
            .await?
            .0
        {
            Reply::Name(name) => Ok(name),
            reply => Err(create_reply_error(reply)),
        }
    }

    async fn get_cast_settings(&mut self) -> EngineResult<Option<CastSettings>> {
        let sql = "SELECT system.main.current_setting('TimeZone'), system.main.current_setting('Calendar')";
        let connection: &mut dyn EngineConnection = self;
        let [time_zone, calendar] = connection.query_strings(sql).await?.remove(0);
        let is_default = time_zone == "UTC" && calendar == "gregorian";
        Ok((!is_default).then_some(CastSettings {
            time_zone,
            calendar,
        }))
    }

    async fn checkpoint(&mut self, vacuum_mode: VacuumMode) -> EngineResult<CheckpointOutcome> {
        match self.call(Request::Checkpoint(vacuum_mode), &[]).await?.0 {
            Reply::Checkpoint(outcome, has_reopened) => {
                self.is_checkpoint_due.store(false, Ordering::Relaxed);
                metrics::counter!("pagelayer_gateway_engine_reopens_total")
                    .increment(has_reopened.into());
                Ok(outcome)
            }
            reply => Err(create_reply_error(reply)),
        }
    }

    async fn check_file(&mut self) -> EngineResult<()> {
        self.call(Request::CheckFile, &[]).await.map(drop)
    }

    async fn roll_partitions(&mut self) -> EngineResult<u64> {
        self.call_for_count(Request::RollPartitions, &[]).await
    }

    async fn compact_partitions(
        &mut self,
        table: &TableName,
        max_partition_count: u64,
        row_count: u64,
    ) -> EngineResult<Option<u64>> {
        let request = Request::CompactPartitions {
            table: table.clone(),
            max_partition_count,
            row_count,
        };
        convert_optional_count(self.call(request, &[]).await?.0)
    }

    async fn run_staging_command(
        &mut self,
        command: StagingCommand,
        schema: Option<SchemaRef>,
    ) -> EngineResult<Option<u64>> {
        let streams = Vec::from_iter(schema.map(Rows::empty));
        convert_optional_count(self.call(Request::Staging(command), &streams).await?.0)
    }

    async fn list_tables(&mut self) -> EngineResult<Vec<pagelayer_core::TableSummary>> {
        match self.call(Request::ListTables, &[]).await?.0 {
            Reply::Tables(tables) => Ok(tables),
            reply => Err(create_reply_error(reply)),
        }
    }

    fn get_interrupter(&self) -> Interrupter {
        let calls = self.calls.clone();
        Arc::new(move || calls.interrupt())
    }
}

/// The first error, unless only the second is fatal.
fn combine_results(first: EngineResult<()>, second: EngineResult<()>) -> EngineResult<()> {
    match (&first, &second) {
        (Err(first), Err(error)) if error.is_fatal() && !first.is_fatal() => second,
        _ => first.and(second),
    }
}

fn convert_optional_count(reply: Reply) -> EngineResult<Option<u64>> {
    match reply {
        Reply::RowCount(row_count) => Ok(Some(row_count)),
        Reply::Done => Ok(None),
        reply => Err(create_reply_error(reply)),
    }
}
