//! `POST /v1/load`.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, header};
use axum::{Extension, Json};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use pagelayer_core::{Checksum, CommitSequence};
use pagelayer_frontend::RequestContext;
use pagelayer_frontend::http::HttpError;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::backend::convert_context;
use crate::engine::*;
use crate::sequencer::{IngestMode, IngestTarget, IngestedFiles, Sequencer, SequencerError};

/// An upload that sends nothing for this long is abandoned, which frees its disk space.
const UPLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// Says that the table's types come from an earlier file of the same command. It is a header,
/// because older gateways refuse an unknown parameter.
pub const INFERRED_TABLE_HEADER: &str = "pagelayer-inferred-table";
/// Replaces the idempotency key if a write has been committed with it.
pub const ALTERNATE_KEY_HEADER: &str = "pagelayer-alternate-key";
/// The most that is buffered of the text before a form's first part.
const MAX_PREAMBLE_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum LoadMode {
    /// Append, and create the table if it is missing.
    #[default]
    CreateAppend,
    /// Fail if the table is missing.
    Append,
    /// Fail if the table exists.
    Create,
    /// Replace the table, and infer its columns anew.
    Replace,
}

/// The query string. The fields of [`TextOptions`] follow it there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoadParameters {
    /// `NAME`, `SCHEMA.NAME` or `DATABASE.SCHEMA.NAME`. Double quotes escape, as in SQL.
    pub table: String,
    pub schema: Option<String>,
    #[serde(default)]
    pub mode: LoadMode,
    pub format: Option<FileFormat>,
    /// Where the client read the file. The parts of a form have their own.
    pub path: Option<String>,
}

const PARAMETER_NAMES: [&str; 11] = [
    "table",
    "schema",
    "mode",
    "format",
    "path",
    "quote",
    "encoding",
    "delimiter",
    "header_line",
    "decimal",
    "date_order",
];

#[derive(Debug, Serialize, Deserialize)]
pub struct LoadReply {
    pub row_count: Option<u64>,
    pub commit_sequence: Option<CommitSequence>,
    pub is_duplicate: bool,
    pub header_line: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
    /// Whether the table did not exist, so that its types come from this request's files.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_new_table: bool,
}

pub(super) async fn load_file(
    State(file_readers): State<Arc<FileReaders>>,
    Extension(sequencer): Extension<Sequencer>,
    pairs: Result<Query<Vec<(String, String)>>, QueryRejection>,
    parameters: Result<Query<LoadParameters>, QueryRejection>,
    options: Result<Query<TextOptions>, QueryRejection>,
    (context, headers): (RequestContext, HeaderMap),
    body: Body,
) -> Result<Json<LoadReply>, HttpError> {
    pagelayer_frontend::http::check_write_is_repeatable(&headers)?;
    let mut context = convert_context(&context)?;
    if let Some((name, _)) = pairs?
        .iter()
        .find(|(name, _)| !PARAMETER_NAMES.contains(&name.as_str()))
    {
        return Err(HttpError::invalid(format!(
            "unknown parameter {name:?}: expected {}",
            PARAMETER_NAMES.join(", ")
        )));
    }
    let (
        Query(LoadParameters {
            table,
            schema,
            mode,
            format,
            path,
        }),
        Query(options),
    ) = (parameters?, options?);
    let reference = TableReference::parse(&table, schema)?;
    let content_type = headers
        .get(header::CONTENT_TYPE)
        .and_then(|value| value.to_str().ok())
        .unwrap_or_default();
    let boundary = (content_type.to_ascii_lowercase().starts_with("multipart/"))
        .then(|| multer::parse_boundary(content_type))
        .transpose()
        .map_err(HttpError::invalid)?;
    let content_type = content_type.to_ascii_lowercase();
    let format = format.or(content_type
        .starts_with("text/csv")
        .then_some(FileFormat::Csv));

    let started_at = Instant::now();
    let chunks = read_chunks(body);
    let mut uploads = match boundary {
        Some(boundary) => store_parts(&file_readers, chunks, boundary).await?,
        None => {
            let mut upload = file_readers
                .store_upload(path.unwrap_or_default(), chunks)
                .await?;
            upload.file.charset = find_charset(&content_type);
            vec![upload]
        }
    };
    for upload in &mut uploads {
        upload.file.has_inferred_table = headers.contains_key(INFERRED_TABLE_HEADER);
    }
    let uploaded_after = started_at.elapsed();
    let description = match mode {
        LoadMode::CreateAppend | LoadMode::Append => sequencer.describe_table(&reference).await?,
        LoadMode::Create | LoadMode::Replace => None,
    };
    let definition = (description.as_ref()).map(|description| description.definition.clone());
    (sequencer.get_grant(&context)).check_tables(definition.iter().map(|table| &table.name))?;
    if let Some(key) = (headers.get(ALTERNATE_KEY_HEADER)).and_then(|key| key.to_str().ok())
        && sequencer.has_key(key)
    {
        context.idempotency_key = Some(key.to_owned());
    }
    let files_text = describe_uploads(&reference, mode, &uploads);
    let compute_hash = |options: &TextOptions, is_new_table: bool| {
        let text = format!("{files_text}\0{format:?} {options:?} {is_new_table}");
        u128::from_le_bytes(Checksum::compute(text.as_bytes()).0) as u64
    };
    let mode = match mode {
        LoadMode::CreateAppend => IngestMode::CreateAppend,
        LoadMode::Append => IngestMode::Append,
        LoadMode::Create => IngestMode::Create,
        LoadMode::Replace => IngestMode::Replace,
    };
    let target = IngestTarget {
        catalog: reference.catalog,
        schema: reference.schema,
        table: reference.name,
        is_temporary: false,
        mode,
    };
    // The file may not parse for the table that it has created, or that has changed since.
    for is_new_table in [false, true] {
        let hash = compute_hash(&options, is_new_table);
        if let Some(outcome) = sequencer.find_loaded_files(&context, &target, hash).await? {
            return Ok(Json(LoadReply {
                row_count: outcome.row_count,
                commit_sequence: outcome.commit_sequence,
                is_duplicate: true,
                header_line: None,
                warning: None,
                is_new_table,
            }));
        }
    }
    let hash = compute_hash(&options, description.is_none());
    let directories = (uploads.first()).map_or_else(Vec::new, |upload| {
        list_partition_directories(&upload.file.client_path)
    });
    let directory_count = directories.len();
    let is_header_detected = definition.is_none() && options.header_line.is_none();
    let rows = file_readers
        .read_uploads(uploads, format, options, definition)
        .await?;
    // The last columns may come from directories.
    let fields = rows.schema.fields();
    let fields = &fields[..fields
        .len()
        .saturating_sub(directory_count)
        .max(1)
        .min(fields.len())];
    let is_all_text =
        (fields.iter()).all(|field| *field.data_type() == arrow::datatypes::DataType::Utf8);
    let warning = (rows.header_line.filter(|_| is_header_detected && is_all_text)).map(|line| {
        let names = Vec::from_iter(fields.iter().map(|field| field.name().as_str())).join(", ");
        format!("all columns are text, so line {line} was taken as the header: {names:.200}; if it is data, replace the table with the option `header_line` set to 0")
    });
    let opened_after = started_at.elapsed();
    let mut is_new_table = description.is_none();
    let files = IngestedFiles {
        hash,
        table_schema: description.map_or_else(|| rows.schema.clone(), |table| table.schema.clone()),
    };
    let outcome = sequencer
        .ingest_files(
            &context,
            target.clone(),
            rows.schema,
            rows.batches.map_err(SequencerError::from).boxed(),
            Some(files),
        )
        .await?;
    // A repeated command may add an option for a later file.
    if outcome.is_duplicate && !is_new_table {
        let hash = compute_hash(&TextOptions::default(), true);
        is_new_table = (sequencer.find_loaded_files(&context, &target, hash).await?).is_some();
    }
    tracing::debug!(?uploaded_after, ?opened_after, committed_after = ?started_at.elapsed(), "loaded a file");
    Ok(Json(LoadReply {
        row_count: outcome.row_count,
        commit_sequence: outcome.commit_sequence,
        is_duplicate: outcome.is_duplicate,
        header_line: rows.header_line,
        warning,
        is_new_table,
    }))
}

fn list_partition_directories(client_path: &str) -> Vec<&str> {
    let directories = client_path.rsplit('/').skip(1);
    directories.filter(|name| name.contains('=')).collect()
}

/// Returns a text that identifies `uploads` and their destination.
fn describe_uploads(table: &TableReference, mode: LoadMode, uploads: &[Upload]) -> String {
    let mut text = format!("{} {}", mode == LoadMode::Replace, table.to_sql());
    for upload in uploads {
        let directories = list_partition_directories(&upload.file.client_path).join("/");
        let charset = upload.file.charset.as_deref().unwrap_or_default();
        text.push_str(&format!("\0{} {charset} {directories}", upload.hash));
    }
    text
}

fn find_charset(content_type: &str) -> Option<String> {
    let content_type = content_type.to_ascii_lowercase();
    let mut parameters = content_type.split(';');
    let charset = parameters.find_map(|parameter| parameter.trim().strip_prefix("charset="))?;
    Some(charset.trim_matches('"').to_owned())
}

async fn store_parts(
    file_readers: &FileReaders,
    chunks: impl Stream<Item = EngineResult<Bytes>> + Send,
    boundary: String,
) -> Result<Vec<Upload>, HttpError> {
    // multer 3.1 may fail if the first boundary is not in the first chunk.
    let (mut chunks, mut head) = (chunks.fuse().boxed(), Vec::new());
    let delimiter = format!("--{boundary}").into_bytes();
    while head.len() < MAX_PREAMBLE_BYTES
        && let Some(chunk) = chunks.try_next().await?
    {
        let start = head.len().saturating_sub(delimiter.len());
        head.extend_from_slice(&chunk);
        if head[start..]
            .windows(delimiter.len())
            .any(|window| window == delimiter)
        {
            break;
        }
    }
    let chunks = futures::stream::iter([Ok(Bytes::from(head))]).chain(chunks);
    let mut form = multer::Multipart::new(chunks, boundary);
    let mut uploads = Vec::new();
    while let Some(part) = form.next_field().await.map_err(HttpError::invalid)? {
        let path = part.file_name().map(str::to_owned).ok_or_else(|| {
            HttpError::invalid(
                "each part of a form must be a file: put the options in the query string",
            )
        })?;
        let charset =
            (part.content_type()).and_then(|content_type| find_charset(content_type.as_ref()));
        let mut upload = file_readers
            .store_upload(path, part.map_err(EngineError::invalid))
            .await?;
        upload.file.charset = charset;
        uploads.push(upload);
    }
    Ok(uploads)
}

fn read_chunks(body: Body) -> impl Stream<Item = EngineResult<Bytes>> {
    futures::stream::try_unfold(body.into_data_stream(), async |mut chunks| {
        let chunk = tokio::time::timeout(UPLOAD_IDLE_TIMEOUT, chunks.try_next()).await;
        let chunk = chunk.map_err(|_| {
            EngineError::invalid(format!(
                "the upload sent nothing for {UPLOAD_IDLE_TIMEOUT:?}"
            ))
        })?;
        Ok(chunk
            .map_err(EngineError::invalid)?
            .map(|chunk| (chunk, chunks)))
    })
}
