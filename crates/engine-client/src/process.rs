//! Starts and supervises `pagelayer-engine`.
//!
//! The child gets no environment variables, and no descriptor but its control socket and standard
//! error. It exits when the control socket closes, so it never outlives the gateway.

use std::io::{self};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::RecordBatch;
use async_trait::async_trait;
use pagelayer_engine_protocol::messages::{
    ControlMessage, InstanceSettings, OpenOptions, PROTOCOL_VERSION, Request,
};
use parking_lot::Mutex;
use rustix::net::{AddressFamily, SocketFlags, SocketType};
use rustix::process::Pid;
use tokio::net::UnixDatagram;
use tokio::sync::{Semaphore, watch};
use tokio_util::sync::CancellationToken;

use super::connection::ProcessConnection;
use super::control::ControlSocket;
use super::local_cast::cast_locally;
use super::memory_reserve::MemoryReserve;
use super::*;

/// The default of 208 KiB wakes both processes for each such piece of a batch. The kernel limits the
/// value to `net.core.wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const BINARY_NAME: &str = "pagelayer-engine";
const LIBRARY_NAME: &str = "libduckdb.so";
const DEFAULT_VACUUM_PERCENT: u8 = 2;
const LOWEST_PRIORITY: i32 = 19;
const DEFAULT_REOPEN_ROWS: u64 = 2_000_000_000;
const MIN_REDUCED_MEMORY_BYTES: u64 = 512 << 20;
const MAX_CONCURRENT_CASTS: usize = 16;
const EXIT_TIMEOUT: std::time::Duration = std::time::Duration::from_millis(500);

#[derive(Clone, Debug)]
pub struct ProcessLauncher {
    options: EngineOptions,
    binary: Option<PathBuf>,
}

impl ProcessLauncher {
    /// Runs the `pagelayer-engine` that is beside the current executable.
    pub fn new(options: EngineOptions) -> Self {
        Self {
            options,
            binary: None,
        }
    }

    pub fn with_binary(self, binary: PathBuf) -> Self {
        Self {
            binary: Some(binary),
            ..self
        }
    }

    /// Fails with the reason if the binary is missing.
    pub fn find_binary(&self) -> EngineResult<PathBuf> {
        let binary = match &self.binary {
            Some(binary) => binary.clone(),
            None => std::env::current_exe()
                .map_err(EngineError::fatal)?
                .with_file_name(BINARY_NAME),
        };
        if !binary.is_file() {
            return Err(EngineError::fatal(format!(
                "{} is missing: install {BINARY_NAME} and {LIBRARY_NAME} beside pagelayer",
                binary.display()
            )));
        }
        Ok(binary)
    }

    /// Reads the engine's code into the kernel's page cache in the background, so that a standby's
    /// first engine does not wait for the disk.
    pub fn preload_code(&self) {
        let Ok(binary) = self.find_binary() else {
            return;
        };
        let read_files = move || {
            // A static build has no library.
            let paths = [binary.with_file_name(LIBRARY_NAME), binary];
            for mut file in paths.iter().flat_map(std::fs::File::open) {
                let _ = io::copy(&mut file, &mut io::sink());
            }
        };
        // A failure costs only time.
        let _ = std::thread::Builder::new().spawn(read_files);
    }

    /// Starts a process that has no database yet.
    pub(super) fn spawn(&self) -> EngineResult<EngineProcess> {
        let binary = self.find_binary()?;
        EngineProcess::spawn(&binary).map_err(|error| {
            EngineError::fatal(format!("cannot start {}: {error}", binary.display()))
        })
    }

    pub(super) async fn prepare_instance(
        &self,
        spill_directory: PathBuf,
    ) -> EngineResult<InstanceSettings> {
        let spill_directory = std::path::absolute(spill_directory).map_err(EngineError::fatal)?;
        let create_error = |error| {
            EngineError::fatal(format!(
                "cannot prepare {}: {error}",
                spill_directory.display()
            ))
        };
        match tokio::fs::remove_dir_all(&spill_directory).await {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                return Err(create_error(error));
            }
            _ => tokio::fs::DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(&spill_directory)
                .await
                .map_err(create_error)?,
        }
        let memory_limit_bytes = self
            .options
            .engine_memory_limit
            .map_or_else(|| get_memory_bytes() / 4, |limit| limit.as_u64());
        Ok(InstanceSettings {
            spill_directory,
            memory_limit_bytes,
            thread_count: self.options.engine_threads,
            uses_direct_io: false,
            options: Vec::new(),
        })
    }
}

/// The host's memory, or the limit of this control group if that is lower.
pub fn get_memory_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    let limits = [
        "/sys/fs/cgroup/memory.max",
        "/sys/fs/cgroup/memory/memory.limit_in_bytes",
    ]
    .into_iter()
    .filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok());
    limits.fold(system.totalram * u64::from(system.mem_unit), u64::min)
}

impl ProcessLauncher {
    /// Returns once the database is open and its WAL is replayed.
    pub async fn launch(
        &self,
        files: EngineFiles,
        tuning: EngineTuning,
    ) -> EngineResult<Arc<dyn Engine>> {
        let mut settings = self.prepare_instance(files.spill_directory).await?;
        if let Some(fraction) = tuning.memory_fraction {
            let limit_bytes = settings.memory_limit_bytes;
            settings.memory_limit_bytes = ((limit_bytes as f64 * fraction) as u64)
                .max(MIN_REDUCED_MEMORY_BYTES.min(limit_bytes));
        }
        let vacuum_percent = match tuning.is_fork {
            true => 0,
            false => self
                .options
                .vacuum_percent
                .unwrap_or(DEFAULT_VACUUM_PERCENT),
        };
        let limit_bytes = settings.memory_limit_bytes;
        let request = Request::Open(OpenOptions {
            database_file: std::path::absolute(files.database_file).map_err(EngineError::fatal)?,
            is_read_only: files.is_read_only,
            storage_version: self.options.storage_version.clone(),
            vacuum_share: f64::from(vacuum_percent) / 100.0,
            is_fork: tuning.is_fork,
            row_group_rows: tuning.row_group_rows,
            reopen_row_count: self
                .options
                .engine_reopen_rows
                .unwrap_or(DEFAULT_REOPEN_ROWS),
            settings,
        });
        let mut process = self.spawn()?;
        if files.is_read_only {
            process.lower_priority();
        }
        let mut connection = process.open_first_connection().await?;
        if let Err(error) = connection.call(request, &[]).await {
            // A read-only engine runs one long query, whose runner makes a fatal error retryable.
            let is_fatal =
                error.is_fatal() && (files.is_read_only || !has_reported_failure(&process).await);
            let kind = match is_fatal {
                true => EngineErrorKind::Fatal,
                false => EngineErrorKind::Invalid,
            };
            return Err(EngineError {
                kind,
                cause: Some(ErrorCause::Open),
                message: format!("the engine cannot open the database: {error}"),
            });
        }
        process.memory_reserve = Some(MemoryReserve::new(process.connect().await?, limit_bytes));
        Ok(Arc::new(process))
    }
}

pub(super) struct EngineProcess {
    process_id: Option<Pid>,
    control: Arc<ControlSocket>,
    next_connection_id: AtomicU64,
    quarantine: std::sync::OnceLock<Arc<Quarantine>>,
    /// For casts and pings.
    idle_connections: Mutex<Vec<ProcessConnection>>,
    cast_permits: Semaphore,
    memory_reserve: Option<MemoryReserve>,
    kill_request: CancellationToken,
    exit_cause: watch::Receiver<Option<EngineExit>>,
}

impl EngineProcess {
    fn spawn(binary: &std::path::Path) -> io::Result<Self> {
        let (control, child_control) = rustix::net::socketpair(
            AddressFamily::UNIX,
            SocketType::SEQPACKET,
            SocketFlags::CLOEXEC,
            None,
        )?;
        rustix::io::ioctl_fionbio(&control, true)?;
        // Its own process group, so that Ctrl-C reaches only the gateway, which hands over first.
        let mut child = tokio::process::Command::new(binary)
            .arg(PROTOCOL_VERSION.to_string())
            .env_clear()
            .current_dir("/")
            .process_group(0)
            .stdin(child_control)
            .stdout(Stdio::null())
            .kill_on_drop(true)
            .spawn()?;
        let kill_request = CancellationToken::new();
        let (exit_sender, exit_cause) = watch::channel(None);
        tracing::debug!(process_id = child.id(), "started an engine");
        let process_id = child.id().and_then(|id| Pid::from_raw(id as i32));
        tokio::spawn({
            let kill_request = kill_request.clone();
            async move {
                if kill_request
                    .run_until_cancelled(child.wait())
                    .await
                    .is_none()
                {
                    // Fails only if the process has exited.
                    let _ = child.start_kill();
                }
                exit_sender.send_replace(Some(EngineExit(child.wait().await.ok())));
            }
        });
        Ok(Self {
            process_id,
            control: Arc::new(ControlSocket(UnixDatagram::from_std(control.into())?)),
            next_connection_id: AtomicU64::new(0),
            quarantine: Default::default(),
            idle_connections: Mutex::default(),
            cast_permits: Semaphore::new(MAX_CONCURRENT_CASTS),
            memory_reserve: None,
            kill_request,
            exit_cause,
        })
    }

    pub(super) fn has_exited(&self) -> bool {
        self.exit_cause.borrow().is_some()
    }

    /// `None` once the process has exited.
    pub(super) fn get_id(&self) -> Option<Pid> {
        self.process_id.filter(|_| !self.has_exited())
    }

    /// Call it before the first connection: only later threads inherit the priority.
    fn lower_priority(&self) {
        if self.process_id.is_some()
            && let Err(error) =
                rustix::process::setpriority_process(self.process_id, LOWEST_PRIORITY)
        {
            tracing::warn!(%error, "cannot lower the priority of an engine");
        }
    }

    pub(super) async fn open_connection(&self) -> EngineResult<ProcessConnection> {
        let connection_id = self.next_connection_id.fetch_add(1, Ordering::Relaxed);
        let (socket, child_socket) = std::os::unix::net::UnixStream::pair().map_err(|error| {
            EngineError::new(
                EngineErrorKind::ResourceExhausted,
                format!("cannot open an engine connection: {error}"),
            )
        })?;
        let connect = async {
            for end in [&socket, &child_socket] {
                rustix::net::sockopt::set_socket_send_buffer_size(end, SOCKET_BUFFER_BYTES)?;
            }
            self.control
                .send(
                    &ControlMessage::Connect { connection_id },
                    Some(child_socket.as_fd()),
                )
                .await?;
            socket.set_nonblocking(true)?;
            tokio::net::UnixStream::from_std(socket)
        };
        let socket = connect
            .await
            .map_err(|error| EngineError::fatal(format!("the engine is unreachable: {error}")))?;
        Ok(ProcessConnection::new(
            socket,
            connection_id,
            self.control.clone(),
            self.quarantine.get().cloned(),
        ))
    }

    /// Returns once the process has answered. If it fails before that, its input is not the cause.
    pub(super) async fn open_first_connection(&self) -> EngineResult<ProcessConnection> {
        let open = async {
            let mut connection = self.open_connection().await?;
            connection.call(Request::Ping, &[]).await?;
            Ok(connection)
        };
        let error = match open.await {
            Ok(connection) => return Ok(connection),
            Err(error) => error,
        };
        let exit = tokio::time::timeout(EXIT_TIMEOUT, self.wait_for_exit()).await;
        Err(EngineError::fatal(format!(
            "{BINARY_NAME} cannot start on this host: {}; its own error precedes this one in the log. It needs {LIBRARY_NAME}, and both must be of the release of the running pagelayer",
            exit.map_or(error, EngineError::fatal)
        )))
    }

    async fn call_on_idle_connection(
        &self,
        request: Request,
        batch: Option<RecordBatch>,
    ) -> EngineResult<Option<RecordBatch>> {
        let idle_connection = self.idle_connections.lock().pop();
        let mut connection = match idle_connection {
            Some(connection) => connection,
            None => self.open_connection().await?,
        };
        let result = connection.call_for_batches(request, batch).await;
        self.idle_connections.lock().push(connection);
        Ok(result?.pop())
    }
}

impl Drop for EngineProcess {
    fn drop(&mut self) {
        self.kill();
    }
}

#[async_trait]
impl Engine for EngineProcess {
    async fn connect(&self) -> EngineResult<Box<dyn EngineConnection>> {
        Ok(Box::new(self.open_connection().await?))
    }

    async fn cast_batch(
        &self,
        table: &TableDescription,
        settings: Option<&CastSettings>,
        batch: RecordBatch,
    ) -> EngineResult<RecordBatch> {
        if let Some(batch) = cast_locally(table, &batch)? {
            return Ok(batch);
        }
        metrics::counter!("pagelayer_gateway_engine_casts_total").increment(1);
        let _permit = self.cast_permits.acquire().await;
        let output = self
            .call_on_idle_connection(
                Request::CastBatch(table.definition.clone(), settings.cloned()),
                Some(batch),
            )
            .await?;
        let output = output
            .ok_or_else(|| EngineError::fatal("the engine answered a cast without a batch"))?;
        Ok(RecordBatch::try_new(
            table.schema.clone(),
            output.columns().to_vec(),
        )?)
    }

    fn set_quarantine(&self, quarantine: Arc<Quarantine>) {
        self.quarantine.get_or_init(|| quarantine);
    }

    async fn raise_memory_limit(&self) -> Option<RaisedMemoryLimit> {
        Some(self.memory_reserve.as_ref()?.raise_limit().await)
    }

    async fn ping(&self) -> EngineResult<()> {
        self.call_on_idle_connection(Request::Ping, None)
            .await
            .map(drop)
    }

    async fn wait_for_exit(&self) -> EngineExit {
        let mut receiver = self.exit_cause.clone();
        // The sender is dropped when the runtime shuts down.
        let exit = receiver.wait_for(Option::is_some).await;
        exit.ok().and_then(|exit| *exit).unwrap_or_default()
    }

    fn kill(&self) {
        self.kill_request.cancel();
    }
}
