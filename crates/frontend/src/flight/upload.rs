//! `DoPut`: bulk ingest, updates and parameter binding.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow_flight::FlightData;
use arrow_flight::decode::{DecodedPayload, FlightDataDecoder, FlightRecordBatchStream};
use arrow_flight::error::FlightError;
use arrow_flight::sql::{
    Command, CommandStatementIngest, DoPutPreparedStatementResult, DoPutUpdateResult,
    TableExistsOption, TableNotExistOption,
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use prost::Message;
use tonic::{Response, Status, Streaming};

use super::ipc::prepare_message;
use super::statement::Statement;
use super::transaction::decode_transaction_id;
use super::{Call, MAX_MESSAGE_BYTES, create_response, decode_command};
use crate::{BatchStream, IngestMode, IngestTarget, Outcome, RequestContext, RequestError};

/// Parameters are held in memory, unlike ingested rows.
const MAX_PARAMETER_BYTES: usize = MAX_MESSAGE_BYTES;

/// Returns the `app_metadata` of the reply.
pub(super) async fn handle_upload(
    call: &Call,
    mut messages: Streaming<FlightData>,
) -> Result<Response<Bytes>, Status> {
    let mut first_message = messages.message().await?.ok_or_else(|| {
        Status::invalid_argument(
            "the upload has no message, so its table and mode are unknown and nothing was written. \
             ADBC sends none for data without a record batch: pass a RecordBatch with 0 rows",
        )
    })?;
    let descriptor = first_message
        .flight_descriptor
        .take()
        .ok_or_else(|| Status::invalid_argument("the first DoPut message has no descriptor"))?;
    let messages = stream::iter([Ok(first_message)]).chain(messages.map_err(FlightError::from));
    let messages = messages
        .and_then(|message| future::ready(prepare_message(message).map_err(FlightError::from)));
    // A message with only a descriptor or application metadata has no IPC header.
    let decoder = FlightDataDecoder::new(
        messages.try_filter(|message| future::ready(!message.data_header.is_empty())),
    );
    let outcome = match decode_command(&descriptor.cmd)? {
        Command::CommandStatementIngest(command) => {
            let transaction_id = decode_transaction_id(command.transaction_id.as_deref())?;
            let context = call.create_context(transaction_id)?;
            let ingest = ingest(call, &context, command, decoder);
            (call.run_in_transaction(context.transaction_id, ingest)).await?
        }
        Command::CommandStatementUpdate(command) => {
            Statement::new(call, command.query, command.transaction_id.as_deref())?
                .execute(call, None)
                .await?
                .outcome
        }
        Command::CommandPreparedStatementUpdate(command) => {
            let statement = Statement::from_handle(call, &command.prepared_statement_handle)?;
            match receive_parameters(call, &statement, decoder).await? {
                Some((_, batches)) if batches.iter().all(|batch| batch.num_rows() == 0) => {
                    Outcome {
                        row_count: Some(0),
                        ..Outcome::default()
                    }
                }
                parameters => {
                    statement
                        .execute(call, parameters.map(|(_, batches)| batches))
                        .await?
                        .outcome
                }
            }
        }
        Command::CommandPreparedStatementQuery(command) => {
            let mut statement = Statement::from_handle(call, &command.prepared_statement_handle)?;
            if let Some((schema, batches)) = receive_parameters(call, &statement, decoder).await? {
                statement.bind_parameters(&schema, &batches)?;
            }
            let result = DoPutPreparedStatementResult {
                prepared_statement_handle: Some(statement.to_handle()),
            };
            return Ok(Response::new(result.encode_to_vec().into()));
        }
        command => {
            return Err(Status::unimplemented(format!(
                "DoPut does not support {}",
                command.type_url()
            )));
        }
    };
    // After a count of -1, the JDBC driver runs the statement again to get its rows.
    let unknown_count = if call.java_client.is_some() { 0 } else { -1 };
    let result = DoPutUpdateResult {
        record_count: outcome
            .row_count
            .map_or(unknown_count, |count| count as i64),
    };
    Ok(create_response(
        result.encode_to_vec().into(),
        outcome.commit_sequence,
    ))
}

async fn ingest(
    call: &Call,
    context: &RequestContext,
    command: CommandStatementIngest,
    decoder: FlightDataDecoder,
) -> Result<Outcome, Status> {
    let options = command.table_definition_options.unwrap_or_default();
    let mode = match (options.if_not_exist(), options.if_exists()) {
        (TableNotExistOption::Create, TableExistsOption::Fail) => IngestMode::Create,
        (TableNotExistOption::Create, TableExistsOption::Append) => IngestMode::CreateAppend,
        (TableNotExistOption::Create, TableExistsOption::Replace) => IngestMode::Replace,
        (TableNotExistOption::Fail, TableExistsOption::Append) => IngestMode::Append,
        (if_not_exist, if_exists) => {
            return Err(Status::invalid_argument(format!(
                "unsupported ingest mode: if_not_exist = {if_not_exist:?}, if_exists = {if_exists:?}"
            )));
        }
    };
    if let Some(name) = command.options.keys().min() {
        return Err(Status::invalid_argument(format!(
            "unknown ingest option {name:?}"
        )));
    }
    let target = IngestTarget {
        catalog: command.catalog.filter(|name| !name.is_empty()),
        schema: command.schema.filter(|name| !name.is_empty()),
        table: command.table,
        is_temporary: command.temporary,
        mode,
    };
    let (schema, batches) = open_batch_stream(decoder)
        .await?
        .ok_or_else(|| Status::invalid_argument("the ingest stream has no schema"))?;
    Ok(call
        .backend
        .ingest(context, target, schema, batches)
        .await?)
}

/// Reads the schema; `None` if the stream has none.
async fn open_batch_stream(
    mut decoder: FlightDataDecoder,
) -> Result<Option<(SchemaRef, BatchStream)>, RequestError> {
    while let Some(message) = decoder.try_next().await.map_err(convert_stream_error)? {
        if let DecodedPayload::Schema(schema) = message.payload {
            return Ok(Some((
                schema,
                FlightRecordBatchStream::new(decoder)
                    .map_err(convert_stream_error)
                    .boxed(),
            )));
        }
    }
    Ok(None)
}

async fn receive_parameters(
    call: &Call,
    statement: &Statement,
    decoder: FlightDataDecoder,
) -> Result<Option<(SchemaRef, Vec<RecordBatch>)>, Status> {
    let collect = async { Ok(collect_parameters(decoder).await?) };
    (call.run_in_transaction(statement.get_transaction_id(), collect)).await
}

/// Returns `None` if the client sent no parameter columns.
async fn collect_parameters(
    decoder: FlightDataDecoder,
) -> Result<Option<(SchemaRef, Vec<RecordBatch>)>, RequestError> {
    let Some((schema, mut stream)) = open_batch_stream(decoder).await? else {
        return Ok(None);
    };
    let (mut batches, mut total_bytes) = (Vec::new(), 0);
    while let Some(batch) = stream.try_next().await? {
        total_bytes += batch
            .columns()
            .iter()
            .map(|column| {
                column.to_data().get_slice_memory_size().unwrap_or(0)
                    + size_of::<arrow::array::ArrayData>()
            })
            .sum::<usize>();
        if total_bytes > MAX_PARAMETER_BYTES {
            return Err(RequestError::Invalid(format!(
                "the parameters exceed the limit of {MAX_PARAMETER_BYTES} bytes; use bulk ingest"
            )));
        }
        batches.push(batch);
    }
    Ok((!schema.fields().is_empty()).then_some((schema, batches)))
}

fn convert_stream_error(error: FlightError) -> RequestError {
    match error {
        FlightError::Tonic(status) if status.code() == tonic::Code::OutOfRange => {
            RequestError::Invalid(format!(
                "a record batch exceeds the limit of {MAX_MESSAGE_BYTES} bytes; send smaller batches"
            ))
        }
        FlightError::Tonic(status) => RequestError::Cancelled(status.message().to_owned()),
        error => RequestError::Invalid(format!("invalid Arrow stream: {error}")),
    }
}
