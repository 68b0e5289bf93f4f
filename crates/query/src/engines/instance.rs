//! One engine process, and its pooled connections.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pagelayer_engine_client::{
    Engine, EngineError, EngineErrorKind, EngineProcess, ReaderConnection, StartingEngine,
};
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::reader::{ReaderReply, ReaderRequest};
use pagelayer_frontend::{RequestError, Result};
use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};
use tokio::time::Instant;

use super::crashes::CrashRecorder;
use super::identity::EngineId;
use super::launch::LaunchedEngine;
use super::overrun::Overrun;
use super::priority::{BulkPolicy, EngineClass, set_priority};
use super::threads::read_cpu_time;
use super::watchdog::wait_for_hang;
use crate::snapshot::Snapshot;

/// The statements that restore a session's settings and variables.
pub type Settings = Arc<[String]>;

const MAX_RESTRICTION_WAIT: Duration = Duration::from_secs(3);
const MAX_IDLE_CONNECTION_COUNT: usize = 32;

pub struct Instance {
    id: EngineId,
    /// `None` for a worker.
    pub snapshot: Option<Arc<Snapshot>>,
    engine: Arc<EngineProcess>,
    spill_directory: PathBuf,
    open_result: SetOnce<Result<()>>,
    kill_reason: OnceLock<RequestError>,
    crash_recorder: CrashRecorder,
    /// The most recently used is last.
    idle_connections: Mutex<Vec<(Settings, ReaderConnection)>>,
    last_use: Mutex<Instant>,
    is_background: Mutex<bool>,
    overrun: Mutex<Option<Overrun>>,
    is_growth_allowed: watch::Sender<bool>,
    bulk_policy: Option<Mutex<BulkPolicy>>,
    /// Locked while the engine changes it.
    memory_limit_bytes: Arc<tokio::sync::Mutex<u64>>,
}

/// Dropping it cancels its statement and discards its state.
pub struct Connection {
    instance: Arc<Instance>,
    settings: Settings,
    inner: ReaderConnection,
}

/// Restores the normal priority when it is dropped.
struct BackgroundGuard<'a>(&'a Instance);

impl Drop for BackgroundGuard<'_> {
    fn drop(&mut self) {
        self.0.set_background(false);
    }
}

impl Instance {
    /// Opens the database in the background.
    pub(super) fn start(
        id: EngineId,
        snapshot: Option<Arc<Snapshot>>,
        launched: LaunchedEngine,
    ) -> Arc<Self> {
        let LaunchedEngine {
            mut engine,
            spill_directory,
            memory_limit_bytes,
        } = launched;
        if let Some(snapshot) = &snapshot {
            engine.set_database_file(snapshot.path.clone());
        }
        let instance = Arc::new(Self {
            id,
            snapshot,
            engine: engine.process.clone(),
            spill_directory,
            open_result: SetOnce::new(),
            kill_reason: OnceLock::new(),
            crash_recorder: CrashRecorder::new(engine.process.clone()),
            idle_connections: Mutex::default(),
            last_use: Mutex::new(Instant::now()),
            is_background: Mutex::default(),
            overrun: Mutex::default(),
            is_growth_allowed: watch::Sender::new(true),
            bulk_policy: (id.get_class() == EngineClass::Bulk)
                .then(|| BulkPolicy::new(Instant::now()).into()),
            memory_limit_bytes: Arc::new(memory_limit_bytes.into()),
        });
        let counter_name = match id {
            EngineId::Snapshot(..) => "pagelayer_query_engine_starts_total",
            EngineId::Worker(_) => "pagelayer_query_worker_starts_total",
        };
        metrics::counter!(counter_name).increment(1);
        tokio::spawn(instance.clone().open_database(engine));
        instance.apply_priority();
        instance.start_watchdog();
        instance
    }

    fn start_watchdog(self: &Arc<Self>) {
        let (instance, engine) = (Arc::downgrade(self), self.engine.clone());
        tokio::spawn(async move {
            let is_open = || {
                instance
                    .upgrade()
                    .is_some_and(|instance| instance.open_result.initialized())
            };
            let duration = tokio::select! {
                _ = engine.wait_for_exit() => return,
                duration = wait_for_hang(&engine, is_open) => duration,
            };
            if let Some(instance) = instance.upgrade() {
                instance.kill(RequestError::Unavailable(format!(
                    "{} did not respond for {duration:?}, so it was ended",
                    instance.id
                )));
            }
        });
    }

    async fn open_database(self: Arc<Self>, engine: StartingEngine) {
        let started_at = Instant::now();
        let result = match self.id {
            EngineId::Snapshot(..) => engine.open().await.map(drop),
            EngineId::Worker(_) => engine.open_worker().await.map(drop),
        };
        let result = self
            .convert_result(result.map_err(EngineError::fatal))
            .await;
        metrics::histogram!("pagelayer_query_open_seconds").record(started_at.elapsed());
        self.record_use();
        self.open_result
            .set(result)
            .expect("an instance opens once");
    }

    pub async fn connect(self: &Arc<Self>, settings: &Settings) -> Result<Connection> {
        self.open_result.wait().await.clone()?;
        if !*self.is_growth_allowed.borrow() {
            // A new query would fail. No measurement follows once the table has dropped this engine.
            let mut receiver = self.is_growth_allowed.subscribe();
            let _ = tokio::time::timeout(
                MAX_RESTRICTION_WAIT,
                receiver.wait_for(|is_allowed| *is_allowed),
            )
            .await;
        }
        let idle_connection = {
            let mut connections = self.idle_connections.lock();
            let index = connections.iter().rposition(|(other, _)| other == settings);
            index.map(|index| connections.remove(index).1)
        };
        let is_new = idle_connection.is_none();
        let mut connection = Connection {
            instance: self.clone(),
            settings: settings.clone(),
            inner: match idle_connection {
                Some(connection) => connection,
                None => {
                    self.convert_result(ReaderConnection::open(&self.engine).await)
                        .await?
                }
            },
        };
        if is_new && !settings.is_empty() {
            let request = ReaderRequest::RestoreSettings(settings.to_vec());
            connection.call(request, &[]).await?;
        }
        Ok(connection)
    }

    /// Lowers the engine's priority until `work` ends or is dropped.
    pub async fn run_in_background<T>(&self, work: impl Future<Output = T>) -> T {
        let _guard = BackgroundGuard(self);
        self.set_background(true);
        work.await
    }

    fn set_background(&self, is_background: bool) {
        *self.is_background.lock() = is_background;
        self.apply_priority();
    }

    /// Call it repeatedly, for a thread that started during a change.
    pub fn apply_priority(&self) {
        let is_background = self.is_background.lock();
        set_priority(&self.engine, self.id.get_class(), *is_background);
        if let Some(policy) = &self.bulk_policy {
            policy.lock().apply_policy(&self.engine);
        }
    }

    pub fn record_use(&self) {
        *self.last_use.lock() = Instant::now();
    }

    pub fn get_idle_time(&self) -> Duration {
        self.last_use.lock().elapsed()
    }

    pub fn is_alive(&self) -> bool {
        self.kill_reason.get().is_none() && !self.engine.has_exited()
    }

    pub fn get_process_id(&self) -> Option<rustix::process::Pid> {
        self.engine.get_id()
    }

    pub fn read_cpu_time(&self) -> Option<Duration> {
        read_cpu_time(&self.engine)
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.engine.get_memory_bytes()
    }

    /// Call it with each measurement above the budget. Returns false once an engine must be ended.
    pub fn restrict_growth(&self, size_bytes: u64) -> bool {
        let mut overrun = self.overrun.lock();
        let overrun = overrun.get_or_insert_with(Overrun::start);
        let is_growing = overrun.record_size(size_bytes);
        if !is_growing && let Ok(mut limit_bytes) = self.memory_limit_bytes.try_lock() {
            // `request_memory_limit` sets it again, which makes DuckDB return its free memory.
            *limit_bytes = 0;
        }
        self.set_growth_allowed(!is_growing) && !overrun.has_timed_out()
    }

    pub fn end_overrun(&self) {
        if self.overrun.lock().take().is_some() {
            self.set_growth_allowed(true);
        }
    }

    /// Returns whether the process has the new limit.
    fn set_growth_allowed(&self, is_allowed: bool) -> bool {
        let result = self.engine.set_growth_allowed(is_allowed);
        self.is_growth_allowed.send_replace(is_allowed);
        result.is_ok()
    }

    /// Makes the engine's end count toward the quarantine of the statements that it runs.
    pub fn suspect_running_statements(&self) {
        self.crash_recorder.record_memory_exhaustion();
    }

    /// Its running queries fail with the returned error: `reason`, or that of an earlier call.
    pub fn kill(&self, reason: RequestError) -> RequestError {
        let reason = self.kill_reason.get_or_init(|| {
            tracing::warn!(engine = %self.id, %reason, "an engine has ended");
            metrics::counter!("pagelayer_query_engine_failures_total").increment(1);
            reason
        });
        self.engine.kill();
        self.is_growth_allowed.send_replace(true);
        reason.clone()
    }

    /// DuckDB refuses a limit below what its queries hold, so call it repeatedly.
    pub fn request_memory_limit(self: &Arc<Self>, limit_bytes: u64) {
        let Ok(mut current_bytes) = self.memory_limit_bytes.clone().try_lock_owned() else {
            return;
        };
        if *current_bytes == limit_bytes {
            return;
        }
        let instance = self.clone();
        tokio::spawn(async move {
            let mut connection = instance.connect(&Settings::default()).await?;
            let request = ReaderRequest::SetMemoryLimit { limit_bytes };
            if connection.call(request, &[]).await.is_ok() {
                *current_bytes = limit_bytes;
            }
            connection.release();
            Result::<()>::Ok(())
        });
    }

    async fn convert_result<T>(&self, result: Result<T, EngineError>) -> Result<T> {
        let error = match result {
            Ok(value) => return Ok(value),
            Err(error) => error,
        };
        Err(match error.kind {
            EngineErrorKind::Fatal => {
                self.crash_recorder.record_failure(&error).await;
                let reason = match &self.snapshot {
                    Some(snapshot) => (snapshot.recheck_lease().await.err()).unwrap_or_else(|| {
                        RequestError::Unavailable(format!("{} failed: {error}", self.id))
                    }),
                    // I25: every client of a worker gets this, and `error` can have a slice's secret path.
                    None => {
                        tracing::warn!(engine = %self.id, %error, "a worker has failed");
                        RequestError::Unavailable(format!("{} failed", self.id))
                    }
                };
                self.kill(reason)
            }
            // No statement is to blame, and the message has the slice's secret name.
            EngineErrorKind::Invalid
                if self.id.is_worker() && error.message.starts_with("IO Error: ") =>
            {
                RequestError::Unavailable("the mount no longer serves a slice".to_owned())
            }
            _ => error.into(),
        })
    }
}

impl Drop for Instance {
    fn drop(&mut self) {
        // Freeing gigabytes takes the exiting process a few hundred milliseconds.
        self.set_background(true);
        self.engine.kill();
        let directory = std::mem::take(&mut self.spill_directory);
        // The next start removes whatever this leaves, also if no thread can start.
        let _ = std::thread::Builder::new().spawn(move || std::fs::remove_dir_all(directory));
    }
}

impl Connection {
    /// See [`ReaderConnection::start_background_query`].
    pub fn start_background_query(&mut self, name: &str) -> Result<()> {
        Ok(self.inner.start_background_query(name)?)
    }

    /// See [`ReaderConnection::start_rewritten_query`].
    pub fn start_rewritten_query(&mut self, client_sql: &str) -> Result<()> {
        Ok(self.inner.start_rewritten_query(client_sql)?)
    }

    /// Its engine, which has the slices and the prepared statements.
    pub fn get_instance(&self) -> &Arc<Instance> {
        &self.instance
    }

    pub async fn call(
        &mut self,
        request: ReaderRequest,
        streams: &[Rows],
    ) -> Result<(ReaderReply, Vec<Rows>)> {
        let result = self.inner.call(request, streams).await;
        self.instance.convert_result(result).await
    }

    /// Lets other sessions use it. It must have no open result, and no state but its first settings.
    pub fn release(mut self) {
        self.inner.end_query();
        let mut connections = self.instance.idle_connections.lock();
        if connections.len() >= MAX_IDLE_CONNECTION_COUNT {
            connections.remove(0);
        }
        connections.push((self.settings, self.inner));
    }
}
