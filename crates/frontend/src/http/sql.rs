//! `POST /v1/sql`.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, BooleanArray, NullArray, RecordBatch, StringArray};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, Schema};
use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use axum::Extension;
use axum::body::Body;
use axum::extract::Query;
use axum::extract::rejection::{QueryRejection, StringRejection};
use axum::http::{HeaderMap, HeaderName, HeaderValue, header};
use axum::response::Response;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagelayer_core::SnapshotId;
use pagelayer_core::panics::contain_panic;
use pagelayer_rpc::http::COMMIT_SEQUENCE_HEADER;
use pagelayer_values::json::{check_schema, format_rows, split_batch};
use serde::Deserialize;
use serde_json::{Value, json};

use super::column_types::apply_column_types;
use super::keyed_request::{convert_key_value, needs_expected_type};
use super::markers::is_nested;
use super::numbers::{
    MAX_EXACT_DIGIT_COUNT, convert_long_number, convert_number, is_long_number, is_number,
    remove_quoted_numbers,
};
use super::row_parameters::unify_row_fields;
use super::{HttpError, check_write_is_repeatable};
use crate::protocol::EXECUTION_HEADER;
use crate::{
    Backend, Description, ExecutionReport, Outcome, Reply, RequestContext, RequestError, Rows,
    SNAPSHOT_HEADER,
};

const ARROW_STREAM_TYPE: &str = "application/vnd.apache.arrow.stream";
const JSON_TYPE: &str = "application/json";
/// Larger batches are formatted on up to `JSON_THREAD_COUNT` threads, so they delay no other request.
const MAX_INLINE_JSON_ROWS: usize = 1000;
const JSON_THREAD_COUNT: usize = 3;
/// A client that does not read holds several chunks, which no budget counts.
const JSON_CHUNK_BYTES: usize = 1 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonRequest {
    sql: String,
    /// Raw, so that numbers keep every digit.
    #[serde(default)]
    parameters: Vec<Box<serde_json::value::RawValue>>,
}

#[derive(Deserialize)]
pub(super) struct SqlParameters {
    snapshot: Option<String>,
}

pub(super) async fn execute_sql(
    Extension(backend): Extension<Arc<dyn Backend>>,
    mut context: RequestContext,
    query: Result<Query<SqlParameters>, QueryRejection>,
    headers: HeaderMap,
    body: Result<String, StringRejection>,
) -> Result<Response, HttpError> {
    context.snapshot = query?.0.snapshot.or(context.snapshot);
    let body = body.map_err(|rejection| {
        HttpError::invalid(rejection.body_text()).with_status(rejection.status())
    })?;
    let names_type = |name: HeaderName, media_type| {
        headers
            .get(name)
            .and_then(|value| value.to_str().ok())
            .is_some_and(|value| value.contains(media_type))
    };
    // `parse_json_request` relies on a committed key, which must not expire before the execution.
    let _key_pin = (context.idempotency_key.as_ref())
        .map(|key| backend.pin_key(key, Duration::ZERO))
        .transpose()?;
    let (sql, parameters) = if names_type(header::CONTENT_TYPE, JSON_TYPE) {
        parse_json_request(&*backend, &mut context, &body).await?
    } else {
        (body, Vec::new())
    };
    if let Err(error) = check_write_is_repeatable(&headers)
        && !backend.is_read_only()
        && backend.describe(&context, &sql).await?.may_write
    {
        return Err(error);
    }
    let Reply {
        mut outcome,
        snapshot_id,
        execution,
    } = backend.execute(&context, &sql, parameters).await?;
    let commit_sequence = outcome.commit_sequence;
    let execution_header =
        (execution.as_ref()).and_then(|report| report.format_header().parse().ok());
    let (content_type, body) = match outcome
        .rows
        .take_if(|_| names_type(header::ACCEPT, ARROW_STREAM_TYPE))
    {
        Some(rows) => (
            ARROW_STREAM_TYPE,
            encode_arrow(rows).map_err(HttpError::invalid)?,
        ),
        None => (
            JSON_TYPE,
            encode_json(outcome, snapshot_id, execution).await?,
        ),
    };
    let mut response = Response::new(body);
    response
        .headers_mut()
        .insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    if let Some(commit_sequence) = commit_sequence {
        response
            .headers_mut()
            .insert(COMMIT_SEQUENCE_HEADER, commit_sequence.0.into());
    }
    if let Some(snapshot_id) = snapshot_id {
        (response.headers_mut()).insert(SNAPSHOT_HEADER, snapshot_id.0.into());
    }
    if let Some(value) = execution_header {
        response.headers_mut().insert(EXECUTION_HEADER, value);
    }
    Ok(response)
}

/// Also sets `context.keyed_request`.
async fn parse_json_request(
    backend: &dyn Backend,
    context: &mut RequestContext,
    body: &str,
) -> Result<(String, Vec<RecordBatch>), HttpError> {
    let mut request: JsonRequest = serde_json::from_str(body).map_err(|error| {
        HttpError::invalid(format!(
            r#"expected {{"sql": "...", "parameters": [...]}}: {error}"#
        ))
    })?;
    if request.parameters.is_empty() {
        return Ok((request.sql, Vec::new()));
    }
    let values = Vec::from_iter(request.parameters.iter().map(|raw_value| raw_value.get()));
    let keyed_sql = (context.idempotency_key.is_some()).then(|| request.sql.clone());
    let mut bound_values = Vec::from_iter(values.iter().map(|text| Cow::Borrowed(*text)));
    // A duplicate does not run, and an earlier release may have accepted its parameters.
    if !(context.idempotency_key.as_ref()).is_some_and(|key| backend.has_key(key)) {
        request.sql = apply_column_types(backend, context, request.sql, &mut bound_values).await?;
        request.sql = unify_row_fields(request.sql, &values).map_err(HttpError::invalid)?;
    }
    let (mut expected_types, mut unquoted_sql) = (Vec::new(), None);
    if values.iter().any(|text| is_long_number(text)) {
        unquoted_sql = remove_quoted_numbers(&request.sql);
        let sql = unquoted_sql.as_ref().unwrap_or(&request.sql);
        let description = match backend.describe(context, sql).await {
            Err(RequestError::Invalid(_)) if unquoted_sql.take().is_some() => {
                backend.describe(context, &request.sql).await?
            }
            result => result?,
        };
        expected_types = list_parameter_types(&description);
    }
    let has_quoted_numbers = unquoted_sql.is_some();
    let (fields, columns): (Vec<_>, Vec<_>) = (bound_values.iter().enumerate())
        .map(|(index, text)| {
            convert_parameter(index, text, expected_types.get(index), has_quoted_numbers)
        })
        .collect::<Result<_, _>>()?;
    let batch = RecordBatch::try_new(Arc::new(Schema::new(fields)), columns);
    let batch = batch.map_err(HttpError::invalid)?;
    if let Some(sql) = keyed_sql {
        let is_described = !expected_types.is_empty() && !has_quoted_numbers && sql == request.sql;
        if !is_described && values.iter().any(|text| needs_expected_type(text)) {
            expected_types = match backend.describe(context, &sql).await {
                Err(RequestError::Invalid(_)) => Vec::new(),
                result => list_parameter_types(&result?),
            };
        }
        let columns = (values.iter().enumerate()).map(|(index, text)| {
            let column = convert_key_value(text, expected_types.get(index));
            (
                index.to_string(),
                column.unwrap_or_else(|| batch.column(index).clone()),
                true,
            )
        });
        let keyed_batch = RecordBatch::try_from_iter_with_nullable(columns);
        context.keyed_request = Some(Arc::new((sql, keyed_batch.map_err(HttpError::invalid)?)));
    }
    Ok((request.sql, vec![batch]))
}

fn list_parameter_types(description: &Description) -> Vec<DataType> {
    let fields = description.parameter_schema.fields();
    Vec::from_iter(fields.iter().map(|field| field.data_type().clone()))
}

fn convert_parameter(
    index: usize,
    json_text: &str,
    expected_type: Option<&DataType>,
    has_quoted_numbers: bool,
) -> Result<(Field, ArrayRef), HttpError> {
    let value = serde_json::from_str(json_text)
        .map_err(|error| HttpError::invalid(format!("parameter {}: {error}", index + 1)));
    let is_nested = is_nested(json_text);
    let column: ArrayRef = match value {
        _ if is_nested => Arc::new(StringArray::from(vec![json_text])),
        _ if is_number(json_text) => convert_number(json_text, MAX_EXACT_DIGIT_COUNT)
            .or_else(|| convert_long_number(json_text, expected_type, has_quoted_numbers))
            .ok_or_else(|| {
                HttpError::invalid(format!(
                    "parameter {}: no DECIMAL or DOUBLE holds the number: round it to {DECIMAL128_MAX_PRECISION} digits, or cast the parameter to DOUBLE",
                    index + 1
                ))
            })?,
        Ok(Value::Bool(value)) => Arc::new(BooleanArray::from(vec![value])),
        Ok(Value::String(text)) => Arc::new(StringArray::from(vec![text])),
        Ok(_) => Arc::new(NullArray::new(1)),
        Err(error) => return Err(error),
    };
    let mut field = Field::new(index.to_string(), column.data_type().clone(), true);
    // DuckDB's cast from VARCHAR to a nested type would not decode JSON's escapes.
    if is_nested {
        let metadata = field.metadata_mut();
        metadata.insert("ARROW:extension:name".to_owned(), "arrow.json".to_owned());
    }
    Ok((field, column))
}

/// A reader takes a stream that ends between two messages for complete. So each chunk ends with the
/// marker that starts the next message, and a body that fails after any chunk is invalid.
fn encode_arrow(rows: Rows) -> Result<Body, ArrowError> {
    const CONTINUATION_MARKER: [u8; 4] = [0xff; 4];
    let writer = StreamWriter::try_new(Vec::new(), &rows.schema)?;
    Ok(Body::from_stream(stream::try_unfold(
        Some((writer, rows.batches, 0)),
        async |state| {
            let Some((mut writer, mut batches, sent_bytes)) = state else {
                return Ok::<_, RequestError>(None);
            };
            let Some(batch) = batches.try_next().await? else {
                return Ok(Some((
                    Bytes::from(writer.into_inner()?).slice(sent_bytes..),
                    None,
                )));
            };
            writer.write(&batch)?;
            let mut chunk = std::mem::take(writer.get_mut());
            chunk.extend(CONTINUATION_MARKER);
            Ok(Some((
                Bytes::from(chunk).slice(sent_bytes..),
                Some((writer, batches, CONTINUATION_MARKER.len())),
            )))
        },
    )))
}

async fn format_json_chunk(batch: RecordBatch) -> Result<Vec<u8>, RequestError> {
    let is_inline = batch.num_rows() <= MAX_INLINE_JSON_ROWS;
    let format_batch = move || contain_panic(|| format_rows(&batch));
    let text = match is_inline {
        true => format_batch(),
        false => (tokio::task::spawn_blocking(format_batch).await)
            .map_err(|error| RequestError::Cancelled(error.to_string()))?,
    };
    let text = text.map_err(|panic| RequestError::Invalid(panic.to_string()))?;
    Ok(text?.into_bytes())
}

async fn encode_json(
    outcome: Outcome,
    snapshot_id: Option<SnapshotId>,
    execution: Option<ExecutionReport>,
) -> Result<Body, HttpError> {
    let Outcome {
        rows,
        row_count,
        commit_sequence,
        is_duplicate,
        are_rows_lost,
    } = outcome;
    let mut head = json!({ "row_count": row_count, "commit_sequence": commit_sequence, "is_duplicate": is_duplicate });
    if let Some(snapshot_id) = snapshot_id {
        head["snapshot_id"] = snapshot_id.0.into();
    }
    if let Some(report) = execution {
        head["execution"] = report.to_string().into();
    }
    head["rows"] = if are_rows_lost {
        Value::Null
    } else {
        json!([])
    };
    let mut head = head.to_string().into_bytes();
    let Some(rows) = rows else {
        return Ok(head.into());
    };
    let tail = head.split_off(head.len() - "]}".len());
    let mut chunks = rows
        .batches
        .map_ok(|batch| stream::iter(split_batch(batch, JSON_CHUNK_BYTES).map(Ok)))
        .try_flatten()
        .map_ok(format_json_chunk)
        .try_buffered(JSON_THREAD_COUNT);
    // A type that has no JSON form fails here, while the status can still say so.
    let first_chunk = async {
        check_schema(&rows.schema)?;
        chunks.try_next().await
    };
    let first_chunk = (first_chunk.await).map_err(|error| error.after_commit(commit_sequence))?;
    head.extend(first_chunk.unwrap_or_default());
    let later_chunks = chunks.map_ok(|chunk| [b",", &chunk[..]].concat());
    Ok(Body::from_stream(
        stream::iter([Ok(head)])
            .chain(later_chunks)
            .chain(stream::iter([Ok(tail)])),
    ))
}
