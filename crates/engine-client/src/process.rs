//! Starts and supervises `pagelayer-engine`.
//!
//! The child gets no environment variables, and no descriptor but its control socket and standard
//! error. It exits when the control socket closes, so it never outlives the gateway.

use std::io::{self};
use std::os::fd::AsFd;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use pagelayer_engine_protocol::messages::{ControlMessage, PROTOCOL_VERSION, Request};
use parking_lot::Mutex;
use rustix::net::{AddressFamily, SocketFlags, SocketType};
use rustix::process::{Pid, Resource};
use tokio::net::UnixDatagram;
use tokio::sync::{Semaphore, watch};
use tokio_util::sync::CancellationToken;

use super::connection::ProcessConnection;
use super::control::ControlSocket;
use super::exit::read_oom_kill_count;
use super::local_cast::cast_locally;
use super::*;

/// The default of 208 KiB wakes both processes for each such piece of a batch. The kernel limits the
/// value to `net.core.wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
pub(super) const BINARY_NAME: &str = "pagelayer-engine";
pub(super) const LIBRARY_NAME: &str = "libduckdb.so";
const LOWEST_PRIORITY: i32 = 19;
const MAX_CONCURRENT_CASTS: usize = 16;
const EXIT_TIMEOUT: std::time::Duration = std::time::Duration::from_millis(500);
/// How long a new connection waits for other threads to end, if the engine cannot start one.
const THREAD_START_TIMEOUT: Duration = Duration::from_secs(5);
const THREAD_START_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Dropping it kills the process.
pub struct EngineProcess {
    process_id: Option<Pid>,
    control: Arc<ControlSocket>,
    next_connection_id: AtomicU64,
    quarantine: std::sync::OnceLock<Arc<Quarantine>>,
    /// For casts and pings.
    idle_connections: Mutex<Vec<ProcessConnection>>,
    cast_permits: Semaphore,
    is_checkpoint_due: Arc<AtomicBool>,
    kill_request: CancellationToken,
    exit_cause: watch::Receiver<Option<EngineExit>>,
}

impl EngineProcess {
    pub(super) fn spawn(binary: &std::path::Path) -> io::Result<Self> {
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
                let oom_kill_count = read_oom_kill_count();
                let was_requested = kill_request
                    .run_until_cancelled(child.wait())
                    .await
                    .is_none();
                if was_requested {
                    // Fails only if the process has exited.
                    let _ = child.start_kill();
                }
                exit_sender.send_replace(Some(EngineExit {
                    status: child.wait().await.ok(),
                    has_had_enough_memory: oom_kill_count.is_some()
                        && oom_kill_count == read_oom_kill_count(),
                    was_requested,
                }));
            }
        });
        Ok(Self {
            process_id,
            control: Arc::new(ControlSocket(UnixDatagram::from_std(control.into())?)),
            next_connection_id: AtomicU64::new(0),
            quarantine: Default::default(),
            idle_connections: Mutex::default(),
            cast_permits: Semaphore::new(MAX_CONCURRENT_CASTS),
            is_checkpoint_due: Default::default(),
            kill_request,
            exit_cause,
        })
    }

    pub fn has_exited(&self) -> bool {
        self.exit_cause.borrow().is_some()
    }

    /// Also the id of its process group. `None` once the process has exited.
    pub fn get_id(&self) -> Option<Pid> {
        self.process_id.filter(|_| !self.has_exited())
    }

    /// The resident memory that no file backs.
    pub fn get_memory_bytes(&self) -> u64 {
        let read_page_count = || {
            let path = format!("/proc/{}/statm", self.get_id()?.as_raw_nonzero());
            let text = std::fs::read_to_string(path).ok()?;
            let mut counts = text.split(' ').skip(1).flat_map(str::parse::<u64>);
            counts.next()?.checked_sub(counts.next()?)
        };
        read_page_count().unwrap_or(0) * rustix::param::page_size() as u64
    }

    /// The CPU time of all its threads. `None` once the process has exited.
    pub fn get_cpu_time(&self) -> Option<Duration> {
        let text =
            std::fs::read_to_string(format!("/proc/{}/stat", self.get_id()?.as_raw_nonzero()))
                .ok()?;
        // The fields utime and stime. The process's name precedes them, and may have spaces.
        let fields = text.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
        let tick_count: u64 = fields.flat_map(str::parse::<u64>).sum();
        Some(Duration::from_millis(
            tick_count * 1000 / rustix::param::clock_ticks_per_second(),
        ))
    }

    /// While growth is not allowed, each of DuckDB's allocations that needs a new mapping fails. The
    /// engine allows growth again when its own code needs memory.
    pub fn set_growth_allowed(&self, is_allowed: bool) -> io::Result<()> {
        let process_id = self.get_id().ok_or(io::ErrorKind::NotFound)?;
        let mut limit = rustix::process::getrlimit(Resource::Data);
        if !is_allowed {
            // Linux ignores a soft limit of 0.
            limit.current = Some(1);
        }
        rustix::process::prlimit(Some(process_id), Resource::Data, limit)?;
        Ok(())
    }

    /// Call it before the first connection: only later threads inherit the priority.
    pub(super) fn lower_priority(&self) {
        if self.process_id.is_some()
            && let Err(error) =
                rustix::process::setpriority_process(self.process_id, LOWEST_PRIORITY)
        {
            tracing::warn!(%error, "cannot lower the priority of an engine");
        }
    }

    /// Returns once the connection has its thread in the engine.
    pub(super) async fn open_connection(&self) -> EngineResult<ProcessConnection> {
        let deadline = tokio::time::Instant::now() + THREAD_START_TIMEOUT;
        loop {
            let mut connection = self.send_connection().await?;
            match connection.call(Request::Ping, &[]).await {
                Err(error)
                    if error.kind == EngineErrorKind::ResourceExhausted
                        && tokio::time::Instant::now() < deadline =>
                {
                    tokio::time::sleep(THREAD_START_RETRY_DELAY).await;
                }
                result => return result.map(|_| connection),
            }
        }
    }

    async fn send_connection(&self) -> EngineResult<ProcessConnection> {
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
            self.is_checkpoint_due.clone(),
        ))
    }

    /// Returns once the process has answered. If it fails before that, its input is not the cause.
    pub(super) async fn open_first_connection(&self) -> EngineResult<ProcessConnection> {
        let error = match self.open_connection().await {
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
        let raise_limit = async {
            let mut connection = self.open_connection().await?;
            connection.call(Request::RaiseMemoryLimit, &[]).await?;
            EngineResult::Ok(RaisedMemoryLimit {
                _connection: connection,
            })
        };
        (raise_limit.await)
            .inspect_err(|error| tracing::warn!(%error, "cannot raise the engine's memory limit"))
            .ok()
    }

    fn is_checkpoint_due(&self) -> bool {
        self.is_checkpoint_due.load(Ordering::Relaxed)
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
