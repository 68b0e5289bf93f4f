//! Statements, prepared or not, and `GetFlightInfo`.

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use arrow::ipc::writer::StreamWriter;
use arrow_flight::sql::Command;
use arrow_flight::{FlightDescriptor, FlightInfo};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagelayer_core::encoding::StoredFormat;
use serde::{Deserialize, Serialize};
use tonic::{Response, Status};

use super::ipc::decode_stream;
use super::ticket::Ticket;
use super::transaction::decode_transaction_id;
use super::{
    Call, catalog, create_invalid_status, create_response, decode_command, encode_schema, jdbc,
    negotiation,
};
use crate::protocol::EXECUTION_HEADER;
use crate::session::flight_state::ResultId;
use crate::{Description, Outcome, Reply, RequestError, Rows, SNAPSHOT_HEADER, TransactionId};

const HANDLE_FORMAT: StoredFormat = StoredFormat {
    name: "the prepared statement handle",
    version: 1,
};

/// A statement with everything needed to run it. Its encoding is the prepared statement handle, so
/// handles hold no gateway memory and stay valid across failover.
#[derive(Serialize, Deserialize)]
pub(super) struct Statement {
    sql: String,
    transaction_id: Option<u64>,
    /// The bound parameters as an Arrow IPC stream.
    parameters: Option<Bytes>,
}

impl Statement {
    pub fn new(call: &Call, sql: String, transaction_id: Option<&[u8]>) -> Result<Self, Status> {
        let transaction_id = decode_transaction_id(transaction_id)?;
        call.observe_transaction(transaction_id);
        Ok(Self {
            sql,
            transaction_id: transaction_id.map(|id| id.0),
            parameters: None,
        })
    }

    pub fn from_handle(call: &Call, handle: &[u8]) -> Result<Self, Status> {
        let statement: Self = HANDLE_FORMAT
            .decode(handle)
            .map_err(create_invalid_status)?;
        let transaction_id = call
            .get_implicit_transaction()
            // Without an id in the handle either, `create_context` reports the error.
            .unwrap_or_default()
            .map(|id| id.0)
            .or(statement.transaction_id);
        Ok(Self {
            transaction_id,
            ..statement
        })
    }

    pub fn to_handle(&self) -> Bytes {
        HANDLE_FORMAT.encode(self).into()
    }

    pub fn bind_parameters(
        &mut self,
        schema: &Schema,
        batches: &[RecordBatch],
    ) -> Result<(), Status> {
        let mut writer =
            StreamWriter::try_new(Vec::new(), schema).map_err(create_invalid_status)?;
        batches
            .iter()
            .try_for_each(|batch| writer.write(batch))
            .map_err(create_invalid_status)?;
        self.parameters = Some(writer.into_inner().map_err(create_invalid_status)?.into());
        Ok(())
    }

    /// Describes a statement that the client prepares.
    pub async fn describe(&self, call: &Call) -> Result<Description, Status> {
        let description = self.analyze(call).await?;
        match call.java_client {
            Some(client) => client.adapt_description(description, self.transaction_id.is_some()),
            None => Ok(description),
        }
    }

    pub fn get_transaction_id(&self) -> Option<TransactionId> {
        self.transaction_id.map(TransactionId)
    }

    async fn analyze(&self, call: &Call) -> Result<Description, Status> {
        let context = call.create_context(self.get_transaction_id())?;
        let describe = async { Ok(call.backend.describe(&context, &self.sql).await?) };
        (call.run_in_transaction(context.transaction_id, describe)).await
    }

    /// Runs the statement once for each row of `parameters`, or else of the bound parameters.
    pub async fn execute(
        &self,
        call: &Call,
        parameters: Option<Vec<RecordBatch>>,
    ) -> Result<Reply, Status> {
        let context = call.create_context(self.get_transaction_id())?;
        let execute = async {
            let parameters = match (parameters, &self.parameters) {
                (Some(parameters), _) => parameters,
                (None, Some(stream)) => decode_stream(stream).map_err(create_invalid_status)?,
                (None, None) => Vec::new(),
            };
            let parameters = match call.java_client {
                Some(_) => jdbc::narrow_integers(parameters).map_err(create_invalid_status)?,
                None => parameters,
            };
            Ok((call.backend.execute(&context, &self.sql, parameters)).await?)
        };
        let mut reply = (call.run_in_transaction(context.transaction_id, execute)).await?;
        if call.java_client.is_some() {
            reply.outcome.rows = reply.outcome.rows.map(jdbc::adapt_rows);
        }
        Ok(reply)
    }
}

/// The statement of a query command; `None` for any other command.
fn get_query_statement(call: &Call, command: &Command) -> Result<Option<Statement>, Status> {
    match command {
        Command::CommandStatementQuery(query) => {
            Statement::new(call, query.query.clone(), query.transaction_id.as_deref()).map(Some)
        }
        Command::CommandPreparedStatementQuery(query) => {
            Statement::from_handle(call, &query.prepared_statement_handle).map(Some)
        }
        _ => Ok(None),
    }
}

/// Lost rows fail only their fetch, so the retry of a client that needs none succeeds (I21).
fn take_rows(outcome: Outcome) -> Option<Rows> {
    if outcome.are_rows_lost {
        let message = "an earlier request with this idempotency key has taken effect, but the rows that it returned are lost";
        let error = RequestError::ResultLost(message.to_owned());
        return Some(Rows {
            schema: Schema::empty().into(),
            batches: stream::iter([Err(error)]).boxed(),
        });
    }
    let (Rows { schema, batches }, commit_sequence) = (outcome.rows?, outcome.commit_sequence);
    let batches = batches
        .map_err(move |error| error.after_commit(commit_sequence))
        .boxed();
    Some(Rows { schema, batches })
}

pub(super) async fn get_flight_info(
    call: &Call,
    descriptor: &FlightDescriptor,
) -> Result<Response<FlightInfo>, Status> {
    let command = decode_command(&descriptor.cmd)?;
    if negotiation::is_negotiation(call, &command) {
        return Ok(Response::new(negotiation::create_flight_info(call).await?));
    }
    let result_id = ResultId(call.backend.generate_id());
    let (mut snapshot_id, mut execution) = (None, None);
    let (rows, ticket, row_count, commit_sequence) = match get_query_statement(call, &command)? {
        Some(statement) => {
            let outcome;
            Reply {
                outcome,
                snapshot_id,
                execution,
            } = statement.execute(call, None).await?;
            let epoch = call.backend.get_epoch();
            let ticket = Ticket::Statement { result_id, epoch };
            let (row_count, commit_sequence) = (outcome.row_count, outcome.commit_sequence);
            (take_rows(outcome), ticket, row_count, commit_sequence)
        }
        None => {
            let rows = catalog::run_catalog_command(call, command).await?;
            let command = descriptor.cmd.clone();
            (
                Some(rows),
                Ticket::Catalog { result_id, command },
                None,
                None,
            )
        }
    };
    let mut info = FlightInfo::new()
        .with_total_records(row_count.map_or(-1, |count| count as i64))
        .with_ordered(true);
    info.schema = encode_schema(
        &rows
            .as_ref()
            .map_or_else(|| Schema::empty().into(), |rows| rows.schema.clone()),
    )?;
    if let Some(rows) = rows {
        call.store_result(result_id, rows);
        info.endpoint.push(ticket.to_endpoint());
    }
    let mut response = create_response(info, commit_sequence);
    if let Some(snapshot_id) = snapshot_id {
        response.get_mut().app_metadata = serde_json::json!({ "snapshot_id": snapshot_id.0 })
            .to_string()
            .into();
        (response.metadata_mut()).insert(SNAPSHOT_HEADER, snapshot_id.0.into());
    }
    if let Some(value) = execution.and_then(|report| report.format_header().parse().ok()) {
        response.metadata_mut().insert(EXECUTION_HEADER, value);
    }
    Ok(response)
}

pub(super) async fn get_result_schema(call: &Call, command: Command) -> Result<SchemaRef, Status> {
    match get_query_statement(call, &command)? {
        Some(statement) => Ok(statement.analyze(call).await?.result_schema),
        None => Ok(catalog::run_catalog_command(call, command).await?.schema),
    }
}
