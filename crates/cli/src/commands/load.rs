//! `pagelayer load`.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, anyhow, ensure};
use axum::body::{Body, Bytes};
use axum::http::{Request, header};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use pagelayer_core::{Checksum, CommitSequence};
use pagelayer_gateway::engine::{FileFormat, TextOptions};
use pagelayer_gateway::http::{
    ALTERNATE_KEY_HEADER, INFERRED_TABLE_HEADER, LoadMode, LoadParameters, LoadReply, SnapshotReply,
};
use pagelayer_rpc::http::IDEMPOTENCY_KEY_HEADER;
use serde::Serialize;
use tempfile::NamedTempFile;
use tokio_util::io::ReaderStream;

use crate::context::CommandContext;
use crate::file_patterns::expand_pattern;
use crate::gateway_connection::{
    AttemptError, GatewayConnection, generate_idempotency_key, run_with_retries,
};
use crate::output::print_line;
use crate::transfer::Progress;

const UPLOAD_CHUNK_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
pub struct Options {
    /// NAME or SCHEMA.NAME. As in SQL, a name that contains a dot needs double quotes.
    table: String,
    /// Paths, glob patterns, or `-` for standard input. The files load in this order.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The table's schema [default: main].
    #[arg(long, value_name = "NAME")]
    schema: Option<String>,
    /// What the first file does to the table. The other files append; with `replace`, in the same commit.
    #[arg(long, value_enum, default_value_t)]
    mode: LoadMode,
    /// File format [default: from the file's contents].
    #[arg(long)]
    format: Option<FileFormat>,
    /// Return only once a published snapshot holds the rows.
    #[arg(long)]
    wait: bool,
    /// Load each path only once for this key, however often the command runs within the gateway's
    /// --idempotency-key-retention.
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    #[command(flatten)]
    text: TextOptions,
}

/// A file that can be read again for each retry.
struct Input {
    path: PathBuf,
    /// The contents of standard input or of a pipe.
    copy: Option<NamedTempFile>,
    size_bytes: u64,
}

impl Input {
    fn get_readable_path(&self) -> &Path {
        self.copy.as_ref().map_or(&self.path, NamedTempFile::path)
    }
}

/// What changes when a file is written or replaced.
#[derive(Clone, Copy, PartialEq)]
struct FileVersion {
    inode: u64,
    size_bytes: u64,
    modified_at: (i64, i64),
}

impl FileVersion {
    fn from_metadata(metadata: &std::fs::Metadata) -> Self {
        Self {
            inode: metadata.ino(),
            size_bytes: metadata.len(),
            modified_at: (metadata.mtime(), metadata.mtime_nsec()),
        }
    }

    fn check_unchanged(self, path: &Path, metadata: &std::fs::Metadata) -> io::Result<()> {
        if self == Self::from_metadata(metadata) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "{} changed during its upload: write it under another name, and rename it when it is complete",
            path.display()
        )))
    }
}

#[derive(Serialize)]
struct FileReport {
    path: String,
    #[serde(flatten)]
    reply: LoadReply,
}

#[derive(Default, Serialize)]
struct Report {
    row_count: u64,
    commit_sequence: Option<CommitSequence>,
    snapshot_id: Option<u64>,
    files: Vec<FileReport>,
}

pub async fn run(context: &CommandContext, options: Options) -> anyhow::Result<()> {
    let inputs = tokio::task::block_in_place(|| {
        let paths = expand_patterns(&options.files, options.idempotency_key.is_some())?;
        paths
            .into_iter()
            .map(open_input)
            .collect::<anyhow::Result<Vec<_>>>()
    })?;
    tokio::task::block_in_place(|| check_has_no_aliases(&inputs))?;
    let command_key = (options.idempotency_key.clone()).unwrap_or_else(generate_idempotency_key);
    let mut report = load_inputs(context, &options, &inputs, &command_key).await?;
    if let Some(commit_sequence) = report.commit_sequence.filter(|_| options.wait) {
        report.snapshot_id = Some(wait_for_snapshot(context, commit_sequence, &command_key).await?);
    }
    context
        .print_report(&report, || {
            let mut text = format!("loaded {} rows into {}", report.row_count, options.table);
            text.extend(
                report
                    .commit_sequence
                    .map(|sequence| format!(" at commit sequence {sequence}")),
            );
            text.extend(
                report
                    .snapshot_id
                    .map(|id| format!(", visible in snapshot {id}")),
            );
            text
        })
        .with_context(|| describe_output_failure(inputs.len(), &command_key))
}

fn describe_output_failure(file_count: usize, command_key: &str) -> String {
    format!(
        "{file_count} file(s) are loaded, and a repetition with --idempotency-key {command_key} skips them, but the report cannot be printed"
    )
}

fn expand_patterns(patterns: &[PathBuf], has_key: bool) -> anyhow::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for pattern in patterns {
        if pattern == Path::new("-") || pattern.exists() {
            paths.push(pattern.clone());
            continue;
        }
        let matches = expand_pattern(pattern, has_key)?;
        ensure!(!matches.is_empty(), "no file matches {}", pattern.display());
        paths.extend(matches);
    }
    Ok(paths)
}

fn normalize_path(path: &Path) -> PathBuf {
    (path.components())
        .filter(|component| *component != Component::CurDir)
        .collect()
}

/// A link such as `latest` may be an alias, or stand for other rows with the same contents.
fn check_has_no_aliases(inputs: &[Input]) -> anyhow::Result<()> {
    let mut paths = BTreeMap::new();
    for Input { path, .. } in inputs.iter().filter(|input| input.copy.is_none()) {
        // A deleted file has no real path, but `/dev/fd` can name it.
        let Ok(real_path) = path.canonicalize() else {
            continue;
        };
        let first_path = *paths.entry(real_path).or_insert(path);
        ensure!(
            normalize_path(first_path) == normalize_path(path),
            "{} and {} are the same file: use paths or patterns that match only one of them, or a separate command to load it twice",
            first_path.display(),
            path.display()
        );
    }
    Ok(())
}

fn open_input(path: PathBuf) -> anyhow::Result<Input> {
    let copy_stream = |stream: &mut dyn io::Read| {
        let mut copy = NamedTempFile::new()?;
        let size_bytes = io::copy(stream, &mut copy)?;
        io::Result::Ok((Some(copy), size_bytes))
    };
    let open = || {
        if path == Path::new("-") {
            return copy_stream(&mut io::stdin().lock());
        }
        let mut file = std::fs::File::open(&path)?;
        match file.metadata()? {
            metadata if metadata.is_file() => Ok((None, metadata.len())),
            _ => copy_stream(&mut file),
        }
    };
    let (copy, size_bytes) = open().with_context(|| format!("cannot read {}", path.display()))?;
    Ok(Input {
        path,
        copy,
        size_bytes,
    })
}

async fn load_inputs(
    context: &CommandContext,
    options: &Options,
    inputs: &[Input],
    command_key: &str,
) -> anyhow::Result<Report> {
    let progress = Arc::new(Progress::start(
        "loading",
        inputs.iter().map(|input| input.size_bytes).sum(),
    ));
    let mut report = Report::default();
    let (mut occurrence_counts, mut literal_counts) = (BTreeMap::new(), BTreeMap::new());
    let mut loaded_bytes = 0;
    // The old rows must stay if any file fails, so a replacement is one request.
    let group_size = if options.mode == LoadMode::Replace {
        inputs.len()
    } else {
        1
    };
    for (index, group) in inputs.chunks(group_size).enumerate() {
        let input = &group[0];
        let parameters = LoadParameters {
            table: options.table.clone(),
            schema: options.schema.clone(),
            mode: if index == 0 {
                options.mode
            } else {
                LoadMode::Append
            },
            format: options.format,
            path: Some(input.path.display().to_string()),
        };
        let uri = format!(
            "/v1/load?{}&{}",
            serde_urlencoded::to_string(&parameters)?,
            serde_urlencoded::to_string(&options.text)?
        );
        // The key depends on the path, not on `index`: a pattern may match more files next time.
        let key_path = normalize_path(&input.path);
        let has_other_spelling = key_path.as_os_str() != input.path.as_os_str();
        let file_key = create_file_key(command_key, key_path, &mut occurrence_counts);
        // Committed keys of release 0.3.0 hash the path as it is written.
        let alternate_key = create_file_key(command_key, input.path.clone(), &mut literal_counts);
        let has_inferred_table = (report.files.iter()).any(|file| file.reply.is_new_table);
        // Each attempt must send the same contents.
        let versions = OnceLock::new();
        let attempt = async |connection: GatewayConnection| {
            progress.set_bytes(loaded_bytes);
            let mut request = Request::post(&uri).header(IDEMPOTENCY_KEY_HEADER, &file_key);
            if has_other_spelling {
                request = request.header(ALTERNATE_KEY_HEADER, &alternate_key);
            }
            if has_inferred_table {
                request = request.header(INFERRED_TABLE_HEADER, "true");
            }
            let request = create_request(request, group, &versions, progress.clone());
            connection
                .call_json(request.map_err(AttemptError::Final)?)
                .await
        };
        let path = match group.len() - 1 {
            0 => input.path.display().to_string(),
            count => format!("{} and {count} more", input.path.display()),
        };
        let reply: LoadReply = run_with_retries(context, |gateway| &gateway.http_uri, Some(command_key), attempt)
            .await
            .map_err(|error| match index {
                0 if group.len() > 1 => error,
                0 => error.context(path.clone()),
                _ => anyhow!(
                    "{path}: {error:#}\nThe {index} file(s) before it are loaded. To skip them, repeat the command with --idempotency-key {command_key}"
                ),
            })?;
        loaded_bytes += input.size_bytes;
        report.row_count += reply.row_count.unwrap_or(0);
        report.commit_sequence = report.commit_sequence.max(reply.commit_sequence);
        let file_report = FileReport { path, reply };
        if !context.is_json {
            (progress.suspend(|| print_line(&format_file_report(&file_report)))).with_context(
                || describe_output_failure(index * group_size + group.len(), command_key),
            )?;
        }
        report.files.push(file_report);
    }
    Ok(report)
}

/// Counts `path` in `occurrence_counts`, so that a path that a command repeats is loaded again.
fn create_file_key(
    command_key: &str,
    path: PathBuf,
    occurrence_counts: &mut BTreeMap<PathBuf, u64>,
) -> String {
    let path_checksum = Checksum::compute(path.as_os_str().as_bytes());
    let occurrence_count = occurrence_counts.entry(path).or_default();
    *occurrence_count += 1;
    format!("{command_key}:{path_checksum}:{occurrence_count}")
}

/// Returns the file's contents, and then an error unless they are those of `version`.
fn read_chunks(
    path: PathBuf,
    version: FileVersion,
    progress: Arc<Progress>,
) -> impl Stream<Item = io::Result<Bytes>> {
    let open = async move {
        let file = tokio::fs::File::open(&path).await?;
        let same_file = file.try_clone().await?;
        let check = async move {
            version.check_unchanged(&path, &same_file.metadata().await?)?;
            Ok(Bytes::new())
        };
        let chunks = ReaderStream::with_capacity(file, UPLOAD_CHUNK_BYTES)
            .inspect_ok(move |chunk| progress.add_bytes(chunk.len() as u64));
        io::Result::Ok(chunks.chain(stream::once(check)))
    };
    stream::once(open).try_flatten()
}

/// The body is the only file of `inputs`, or a form with all of them. The first call sets `versions`.
fn create_request(
    request: axum::http::request::Builder,
    inputs: &[Input],
    versions: &OnceLock<Vec<FileVersion>>,
    progress: Arc<Progress>,
) -> anyhow::Result<Request<Body>> {
    let metadata = inputs
        .iter()
        .map(|input| std::fs::File::open(input.get_readable_path())?.metadata());
    let metadata = metadata.collect::<io::Result<Vec<_>>>()?;
    let versions =
        versions.get_or_init(|| metadata.iter().map(FileVersion::from_metadata).collect());
    let mut contents = Vec::new();
    for ((input, version), metadata) in inputs.iter().zip(versions).zip(&metadata) {
        version.check_unchanged(&input.path, metadata)?;
        contents.push(read_chunks(
            input.get_readable_path().to_owned(),
            *version,
            progress.clone(),
        ));
    }
    if contents.len() == 1 {
        return Ok(request.body(Body::from_stream(contents.remove(0)))?);
    }
    let boundary = generate_idempotency_key();
    let create_text = |text: String| stream::iter([io::Result::Ok(Bytes::from(text))]);
    let parts = inputs.iter().zip(contents).map(|(input, contents)| {
        let name = input.path.display().to_string().replace('"', "%22").replace('\\', "%5C").replace(char::is_control, "?");
        let head = format!("--{boundary}\r\nContent-Disposition: form-data; name=\"file\"; filename=\"{name}\"\r\n\r\n");
        create_text(head).chain(contents).chain(create_text("\r\n".to_owned()))
    });
    let chunks = stream::iter(Vec::from_iter(parts))
        .flatten()
        .chain(create_text(format!("--{boundary}--\r\n")));
    Ok(request
        .header(
            header::CONTENT_TYPE,
            format!("multipart/form-data; boundary={boundary}"),
        )
        .body(Body::from_stream(chunks))?)
}

fn format_file_report(FileReport { path, reply }: &FileReport) -> String {
    let row_count = reply.row_count.unwrap_or(0);
    match reply.header_line {
        _ if reply.is_duplicate => format!("{path}: already loaded, {row_count} rows"),
        _ if let Some(warning) = &reply.warning => {
            format!("{path}: {row_count} rows\nwarning: {warning}")
        }
        Some(line) if line > 1 => {
            format!("{path}: {row_count} rows, after the header on line {line}")
        }
        _ => format!("{path}: {row_count} rows"),
    }
}

async fn wait_for_snapshot(
    context: &CommandContext,
    commit_sequence: CommitSequence,
    command_key: &str,
) -> anyhow::Result<u64> {
    let uri = format!("/v1/snapshot?commit_sequence={commit_sequence}&timeout=1day");
    let attempt = async |connection: GatewayConnection| {
        let request = Request::get(&uri).body(Body::empty());
        connection
            .call_json(request.map_err(|error| AttemptError::Final(error.into()))?)
            .await
    };
    let reply: SnapshotReply = run_with_retries(
        context,
        |gateway| &gateway.http_uri,
        Some(command_key),
        attempt,
    )
    .await
    .context("the rows are loaded, but no snapshot holds them yet")?;
    Ok(reply.snapshot_id)
}
