//! Spools uploaded files to local disk, and has them parsed by engine processes without a database.

use std::fs::File;
use std::hash::Hasher;
use std::io::{self, Write};

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt};
use pagelayer_engine_protocol::messages::{InstanceSettings, ReadFile, Reply, Request};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;
use twox_hash::XxHash3_64;

use super::connection::{ProcessConnection, create_reply_error};
use super::get_batch_bytes;
use super::launcher::create_empty_directory;
use super::*;

/// Further loads wait, after their upload.
const MAX_PROCESS_COUNT: usize = 8;
const PROCESS_MEMORY_LIMIT_BYTES: u64 = 2 << 30;
const MAX_PROCESS_THREAD_COUNT: usize = 8;
/// The size of the batches that are fetched while the caller processes earlier ones.
const READ_AHEAD_BYTES: usize = 32 << 20;
/// The most chunks of an upload that one blocking task writes.
const MAX_WRITE_CHUNK_COUNT: usize = 16;
const EXIT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);
/// Of `EIO` and `EROFS`. DuckDB and Arrow report the operating system's errors only as text.
const DISK_ERROR_TEXTS: [&str; 2] = [": Input/output error", ": Read-only file system"];
const FILE_NAME: &str = "upload";

pub struct FileReaders {
    launcher: ProcessLauncher,
    settings: InstanceSettings,
    idle_processes: Mutex<Vec<Arc<EngineProcess>>>,
    permits: Arc<Semaphore>,
}

/// A file that is deleted on drop.
pub struct Upload {
    pub file: UploadedFile,
    /// The hash of its bytes.
    pub hash: u64,
    directory: Option<TempDir>,
}

impl Drop for Upload {
    /// Deleting takes up to 0.3 s for each GB, which must not block an async worker or the load.
    fn drop(&mut self) {
        let directory = self.directory.take();
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn_blocking(move || drop(directory));
        }
    }
}

pub struct FileRows {
    pub schema: SchemaRef,
    /// For CSV, the line on which the column names were found.
    pub header_line: Option<u64>,
    pub batches: Batches,
}

type Batches = BoxStream<'static, EngineResult<RecordBatch>>;

struct Reading {
    readers: Arc<FileReaders>,
    connection: ProcessConnection,
    /// Killed on drop, unless the file was read to its end.
    process: Arc<EngineProcess>,
    _uploads: Vec<Upload>,
    _permit: OwnedSemaphorePermit,
}

impl FileReaders {
    /// Empties `directory`, and keeps uploads there.
    pub async fn new(launcher: ProcessLauncher, directory: PathBuf) -> EngineResult<Arc<Self>> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let settings = InstanceSettings {
            memory_limit_bytes: PROCESS_MEMORY_LIMIT_BYTES,
            thread_count: Some(core_count.min(MAX_PROCESS_THREAD_COUNT)),
            ..launcher.create_settings(&directory)?
        };
        create_empty_directory(&settings.spill_directory).await?;
        let permits = Arc::new(Semaphore::new(MAX_PROCESS_COUNT));
        Ok(Arc::new(Self {
            launcher,
            settings,
            idle_processes: Mutex::default(),
            permits,
        }))
    }

    pub async fn store_upload(
        &self,
        client_path: String,
        chunks: impl Stream<Item = EngineResult<Bytes>>,
    ) -> EngineResult<Upload> {
        let create_error = |error: io::Error| {
            EngineError::new(
                EngineErrorKind::ResourceExhausted,
                format!("the gateway cannot store the upload: {error}"),
            )
        };
        let directory = TempDir::new_in(&self.settings.spill_directory).map_err(create_error)?;
        let mut upload = Upload {
            file: UploadedFile {
                path: directory.path().join(FILE_NAME),
                client_path,
                charset: None,
                has_inferred_table: false,
            },
            hash: 0,
            directory: Some(directory),
        };
        let mut file = File::create(&upload.file.path).map_err(create_error)?;
        let mut groups = std::pin::pin!(chunks.ready_chunks(MAX_WRITE_CHUNK_COUNT));
        let (mut size_bytes, mut hasher) = (0, XxHash3_64::new());
        while let Some(group) = groups.next().await {
            let chunks = group.into_iter().collect::<EngineResult<Vec<_>>>()?;
            size_bytes += chunks.iter().map(Bytes::len).sum::<usize>() as u64;
            if size_bytes > MAX_FILE_BYTES {
                return Err(EngineError::invalid(format!(
                    "the upload exceeds the limit of {MAX_FILE_BYTES} bytes"
                )));
            }
            // Tokio's own files would copy each chunk first.
            let write = spawn_blocking(move || {
                chunks.iter().try_for_each(|chunk| file.write_all(chunk))?;
                chunks.iter().for_each(|chunk| hasher.write(chunk));
                Ok((file, hasher))
            });
            let result = write.await.map_err(io::Error::other).flatten();
            (file, hasher) = result.map_err(create_error)?;
        }
        upload.hash = hasher.finish();
        Ok(upload)
    }

    /// Converts text to the types of `table`, or infers types without one.
    pub async fn read_uploads(
        self: &Arc<Self>,
        uploads: Vec<Upload>,
        format: Option<FileFormat>,
        options: TextOptions,
        table: Option<TableDefinition>,
    ) -> EngineResult<FileRows> {
        let permit = self
            .permits
            .clone()
            .acquire_owned()
            .await
            .map_err(EngineError::fatal)?;
        let (process, connection) = self.take_process().await?;
        let request = ReadFile {
            settings: self.settings.clone(),
            files: uploads.iter().map(|upload| upload.file.clone()).collect(),
            format,
            options,
            table,
        };
        let mut reading = Reading {
            readers: self.clone(),
            connection,
            process,
            _uploads: uploads,
            _permit: permit,
        };
        let request = Request::ReadFile(Box::new(request));
        let result = reading.connection.call(request, &[]).await;
        let (reply, streams) = convert_crash(&reading.process, result).await?;
        let (Reply::FileOpened { header_line }, [rows]) = (&reply, &streams[..]) else {
            return Err(create_reply_error(reply));
        };
        let replies = futures::stream::try_unfold(reading, |mut reading| async move {
            let connection = &mut reading.connection;
            let result = connection.call_for_batches(Request::FetchBatch, None).await;
            let batches = convert_crash(&reading.process, result).await?;
            if batches.is_empty() {
                reading.readers.idle_processes.lock().push(reading.process);
                return Ok(None);
            }
            EngineResult::Ok(Some((futures::stream::iter(batches).map(Ok), reading)))
        });
        Ok(FileRows {
            schema: rows.schema.clone(),
            header_line: *header_line,
            batches: read_ahead(replies.try_flatten().boxed()),
        })
    }

    async fn take_process(&self) -> EngineResult<(Arc<EngineProcess>, ProcessConnection)> {
        let idle_process = self.idle_processes.lock().pop();
        // An idle process may have been killed meanwhile.
        if let Some(process) = idle_process
            && let Ok(connection) = process.open_first_connection().await
        {
            return Ok((process, connection));
        }
        let engine = self.launcher.launch_engine(EngineRole::FileReader)?;
        let process = engine.open().await.map_err(|_| create_host_error())?;
        let connection = process.open_first_connection().await;
        Ok((process, connection.map_err(|_| create_host_error())?))
    }
}

fn create_host_error() -> EngineError {
    EngineError::new(
        EngineErrorKind::ResourceExhausted,
        "the file's reader cannot start, possibly for lack of threads or memory; the load had no effect",
    )
}

/// Polls `batches` in a task that ends when the result is dropped.
fn read_ahead(mut batches: Batches) -> Batches {
    let (sender, receiver) = futures::channel::mpsc::unbounded();
    let memory = Arc::new(Semaphore::new(READ_AHEAD_BYTES));
    let task = AbortOnDropHandle::new(tokio::spawn(async move {
        while let Some(batch) = batches.next().await {
            let size_bytes = batch
                .as_ref()
                .map_or(0, get_batch_bytes)
                .clamp(1, READ_AHEAD_BYTES);
            let permit = memory.clone().acquire_many_owned(size_bytes as u32).await;
            drop(sender.unbounded_send((batch, permit)));
        }
    }));
    // A task that did not finish must not look like the end of the file.
    let task_error = futures::stream::once(task)
        .filter_map(async |result| Some(Err(EngineError::invalid(result.err()?))));
    receiver
        .map(|(batch, _permit)| batch)
        .chain(task_error)
        .boxed()
}

/// The crash of a reader says nothing about the database's engine.
async fn convert_crash<T>(process: &EngineProcess, result: EngineResult<T>) -> EngineResult<T> {
    let error = match result {
        Err(error) if (DISK_ERROR_TEXTS.iter()).any(|text| error.message.contains(text)) => {
            return Err(EngineError::new(
                EngineErrorKind::ResourceExhausted,
                format!("the gateway's disk has failed, and the load had no effect: {error}"),
            ));
        }
        Err(error) if error.is_fatal() => error,
        result => return result,
    };
    let exit = tokio::time::timeout(EXIT_TIMEOUT, process.wait_for_exit())
        .await
        .unwrap_or_default();
    if exit.is_host_failure() {
        return Err(create_host_error());
    }
    if exit.is_kill() {
        return Err(EngineError::new(
            EngineErrorKind::ResourceExhausted,
            "the file's reader was killed, possibly for lack of memory; the load had no effect",
        ));
    }
    Err(EngineError::invalid(format!(
        "the file is malformed or too large, and its reader stopped: {error}"
    )))
}
