//! `POST /v1/sql`.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int64Array, NullArray, RecordBatch, StringArray};
use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use arrow::json::writer::{JsonArray, WriterBuilder};
use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::StringRejection;
use axum::http::{HeaderMap, HeaderName, HeaderValue, header};
use axum::response::Response;
use futures::{StreamExt, TryStreamExt, stream};
use pagelayer_rpc::http::COMMIT_SEQUENCE_HEADER;
use serde::Deserialize;
use serde_json::{Value, json};

use super::HttpError;
use crate::sequencer::{Outcome, RequestContext, Rows, Sequencer, SequencerError};

const ARROW_STREAM_TYPE: &str = "application/vnd.apache.arrow.stream";
const JSON_TYPE: &str = "application/json";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonRequest {
    sql: String,
    /// Raw, so that numbers keep every digit.
    #[serde(default)]
    parameters: Vec<Box<serde_json::value::RawValue>>,
}

pub(super) async fn execute_sql(
    Extension(sequencer): Extension<Sequencer>,
    context: RequestContext,
    headers: HeaderMap,
    body: Result<String, StringRejection>,
) -> Result<Response, HttpError> {
    let body = body.map_err(|rejection| HttpError(rejection.status(), rejection.body_text()))?;
    let names_type = |name: HeaderName, media_type| {
        headers
            .get(name)
            .and_then(|value| value.to_str().ok())
            .is_some_and(|value| value.contains(media_type))
    };
    let (sql, parameters) = if names_type(header::CONTENT_TYPE, JSON_TYPE) {
        parse_json_request(&body)?
    } else {
        (body, Vec::new())
    };
    let mut outcome = sequencer.execute(&context, &sql, parameters).await?;
    let commit_sequence = outcome.commit_sequence;
    let (content_type, body) = match outcome
        .rows
        .take_if(|_| names_type(header::ACCEPT, ARROW_STREAM_TYPE))
    {
        Some(rows) => (
            ARROW_STREAM_TYPE,
            encode_arrow(rows).map_err(HttpError::invalid)?,
        ),
        None => (JSON_TYPE, encode_json(outcome).await?),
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
    Ok(response)
}

fn parse_json_request(body: &str) -> Result<(String, Vec<RecordBatch>), HttpError> {
    let request: JsonRequest = serde_json::from_str(body).map_err(|error| {
        HttpError::invalid(format!(
            r#"expected {{"sql": "...", "parameters": [...]}}: {error}"#
        ))
    })?;
    if request.parameters.is_empty() {
        return Ok((request.sql, Vec::new()));
    }
    let columns = request
        .parameters
        .iter()
        .enumerate()
        .map(|(index, raw_value)| {
            let column: ArrayRef = match serde_json::from_str(raw_value.get()) {
                Ok(Value::Null) => Arc::new(NullArray::new(1)),
                Ok(Value::Bool(value)) => Arc::new(BooleanArray::from(vec![value])),
                Ok(Value::Number(number)) if let Some(value) = number.as_i64() => {
                    Arc::new(Int64Array::from(vec![value]))
                }
                Ok(Value::String(text)) => Arc::new(StringArray::from(vec![text])),
                // DuckDB casts the text to the parameter's type.
                _ => Arc::new(StringArray::from(vec![raw_value.get()])),
            };
            (index.to_string(), column)
        });
    Ok((
        request.sql,
        vec![RecordBatch::try_from_iter(columns).map_err(HttpError::invalid)?],
    ))
}

fn encode_arrow(rows: Rows) -> Result<Body, ArrowError> {
    let writer = StreamWriter::try_new(Vec::new(), &rows.schema)?;
    Ok(Body::from_stream(stream::try_unfold(
        Some((writer, rows.batches)),
        async |state| {
            let Some((mut writer, mut batches)) = state else {
                return Ok::<_, SequencerError>(None);
            };
            let Some(batch) = batches.try_next().await? else {
                return Ok(Some((writer.into_inner()?, None)));
            };
            writer.write(&batch)?;
            Ok(Some((
                std::mem::take(writer.get_mut()),
                Some((writer, batches)),
            )))
        },
    )))
}

/// The objects of `batch`, separated by commas.
fn encode_objects(batch: &RecordBatch) -> Result<Vec<u8>, ArrowError> {
    let mut writer = WriterBuilder::new()
        .with_explicit_nulls(true)
        .build::<_, JsonArray>(Vec::new());
    writer.write(batch)?;
    writer.finish()?;
    let array = writer.into_inner();
    Ok(array[1..array.len() - 1].to_vec())
}

async fn encode_json(outcome: Outcome) -> Result<Body, HttpError> {
    let Outcome {
        rows,
        row_count,
        commit_sequence,
        is_duplicate,
    } = outcome;
    let mut head = json!({ "row_count": row_count, "commit_sequence": commit_sequence, "is_duplicate": is_duplicate, "rows": [] }).to_string().into_bytes();
    let Some(rows) = rows else {
        return Ok(head.into());
    };
    let tail = head.split_off(head.len() - "]}".len());
    let mut chunks = rows
        .batches
        .try_filter(|batch| std::future::ready(batch.num_rows() > 0))
        .map(|batch| Ok::<_, SequencerError>(encode_objects(&batch?)?));
    // A type that has no JSON form fails here, while the status can still say so.
    let first_chunk = chunks
        .try_next()
        .await
        .map_err(|error| match commit_sequence {
            Some(sequence) => SequencerError::Invalid(format!(
                "the write committed at sequence {sequence}, but its rows cannot be sent: {error}"
            )),
            None => error,
        })?;
    head.extend(first_chunk.unwrap_or_default());
    let later_chunks = chunks.map_ok(|chunk| [b",", &chunk[..]].concat());
    Ok(Body::from_stream(
        stream::iter([Ok(head)])
            .chain(later_chunks)
            .chain(stream::iter([Ok(tail)])),
    ))
}
