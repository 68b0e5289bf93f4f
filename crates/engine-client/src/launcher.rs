//! Starts an engine process in one of its roles.

use std::io;
use std::path::Path;

use pagelayer_engine_protocol::messages::{
    InstanceSettings, OpenOptions, Request, SEAL_MEMORY_FACTOR, WriterOptions,
};

use super::process::{BINARY_NAME, LIBRARY_NAME};
use super::*;

const DEFAULT_VACUUM_PERCENT: u8 = 2;
const DEFAULT_REOPEN_ROWS: u64 = 2_000_000_000;
const MIN_REDUCED_MEMORY_BYTES: u64 = 512 << 20;
/// For DuckDB's metadata, plans and vectors, and for the rows of the calls in progress.
const UNTRACKED_MEMORY_BYTES: u64 = 2 << 30;
/// DuckDB's own bound of its default.
const MAX_ASYNC_THREAD_COUNT: usize = 256;
const SERVICE_SETTINGS: [(&str, &str); 3] = [
    ("async_threads", "0"),
    // The worker threads alternate between queries, so a short one does not wait for a scan.
    ("scheduler_process_partial", "true"),
    // Nothing is stored, so one query's internal error cannot harm another.
    ("disable_database_invalidation", "true"),
];

/// The files of one engine.
#[derive(Clone, Debug)]
pub struct EngineFiles {
    /// `<directory>/<database>.duckdb`. A writer creates it if it is missing.
    pub database_file: PathBuf,
    /// A directory on local disk for this engine alone. It is created and emptied at start.
    pub spill_directory: PathBuf,
}

#[derive(Clone, Debug)]
pub enum EngineRole {
    /// The gateway's main engine.
    Writer(EngineFiles),
    /// Is discarded after one checkpoint, so it does not vacuum, and merges the WAL's updates.
    Fork {
        files: EngineFiles,
        /// The size of the row groups that it writes. `None` for DuckDB's default.
        row_group_rows: Option<u64>,
    },
    /// Runs a gateway's long query on a snapshot, at the lowest CPU priority.
    LongQuery {
        files: EngineFiles,
        /// It gets this fraction of the memory limit.
        memory_fraction: Option<f64>,
    },
    /// Runs a query service's queries on a snapshot, through [`ReaderConnection`]s.
    Service {
        files: EngineFiles,
        uses_direct_io: bool,
        memory_ceiling_bytes: u64,
    },
    /// Parses uploaded files, and has no database.
    FileReader,
}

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

    /// Starts the process. [`StartingEngine::open`] makes it usable.
    pub fn launch_engine(&self, role: EngineRole) -> EngineResult<StartingEngine> {
        let binary = self.find_binary()?;
        let process = EngineProcess::spawn(&binary).map_err(|error| {
            EngineError::fatal(format!("cannot start {}: {error}", binary.display()))
        })?;
        if let EngineRole::LongQuery { .. } = role {
            process.lower_priority();
        }
        Ok(StartingEngine {
            process: Arc::new(process),
            launcher: self.clone(),
            role,
        })
    }

    pub(super) fn create_settings(&self, spill_directory: &Path) -> EngineResult<InstanceSettings> {
        let memory_limit = self.options.engine_memory_limit;
        // DuckDB's own defaults count every core of the host, whatever the CPU affinity.
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let async_thread_count = (4 * core_count).min(MAX_ASYNC_THREAD_COUNT);
        Ok(InstanceSettings {
            spill_directory: std::path::absolute(spill_directory).map_err(EngineError::fatal)?,
            memory_limit_bytes: memory_limit
                .map_or_else(|| get_memory_bytes() / 4, |limit| limit.as_u64()),
            thread_count: Some(self.options.engine_threads.unwrap_or(core_count)),
            uses_direct_io: false,
            options: vec![("async_threads".into(), async_thread_count.to_string())],
        })
    }

    /// `None` if `role` has no database.
    fn create_open_options(&self, role: &EngineRole) -> EngineResult<Option<OpenOptions>> {
        let create_options = |files: &EngineFiles, writer| {
            EngineResult::Ok(OpenOptions {
                database_file: std::path::absolute(&files.database_file)
                    .map_err(EngineError::fatal)?,
                writer,
                memory_ceiling_bytes: None,
                settings: self.create_settings(&files.spill_directory)?,
            })
        };
        let vacuum_percent = self
            .options
            .vacuum_percent
            .unwrap_or(DEFAULT_VACUUM_PERCENT);
        let writer = WriterOptions {
            storage_version: self.options.storage_version.clone(),
            row_group_rows: None,
            vacuum_share: f64::from(vacuum_percent) / 100.0,
            is_fork: false,
            reopen_row_count: self
                .options
                .engine_reopen_rows
                .unwrap_or(DEFAULT_REOPEN_ROWS),
        };
        Ok(Some(match role {
            EngineRole::Writer(files) => add_memory_ceiling(create_options(files, Some(writer))?),
            EngineRole::Fork {
                files,
                row_group_rows,
            } => {
                let writer = WriterOptions {
                    row_group_rows: *row_group_rows,
                    vacuum_share: 0.0,
                    is_fork: true,
                    ..writer
                };
                create_options(files, Some(writer))?
            }
            EngineRole::LongQuery {
                files,
                memory_fraction,
            } => {
                let mut options = create_options(files, None)?;
                if let Some(fraction) = memory_fraction {
                    let limit_bytes = options.settings.memory_limit_bytes;
                    options.settings.memory_limit_bytes = ((limit_bytes as f64 * fraction) as u64)
                        .max(MIN_REDUCED_MEMORY_BYTES.min(limit_bytes));
                }
                add_memory_ceiling(options)
            }
            EngineRole::Service {
                files,
                uses_direct_io,
                memory_ceiling_bytes,
            } => {
                let mut options = create_options(files, None)?;
                options.memory_ceiling_bytes = Some(*memory_ceiling_bytes);
                options.settings.uses_direct_io = *uses_direct_io;
                options.settings.options = SERVICE_SETTINGS
                    .map(|(name, value)| (name.into(), value.into()))
                    .into();
                options
            }
            EngineRole::FileReader => return Ok(None),
        }))
    }
}

/// For an engine of the gateway, whose limit a seal can raise.
fn add_memory_ceiling(mut options: OpenOptions) -> OpenOptions {
    let raised_bytes = (options.settings.memory_limit_bytes).saturating_mul(SEAL_MEMORY_FACTOR);
    options.memory_ceiling_bytes = Some(raised_bytes.saturating_add(UNTRACKED_MEMORY_BYTES));
    options
}

/// A process that has not opened its database yet.
pub struct StartingEngine {
    pub process: Arc<EngineProcess>,
    launcher: ProcessLauncher,
    role: EngineRole,
}

impl StartingEngine {
    /// Does the part of [`Self::open`] that does not depend on the database file.
    pub async fn initialize(&self) -> EngineResult<()> {
        let mut connection = self.process.open_first_connection().await?;
        if let Some(options) = self.launcher.create_open_options(&self.role)? {
            connection
                .call(Request::Initialize(options.settings), &[])
                .await?;
        }
        Ok(())
    }

    /// Replaces the file that a service's engine will open.
    pub fn set_database_file(&mut self, path: PathBuf) {
        let EngineRole::Service { files, .. } = &mut self.role else {
            panic!("the role {:?} has a fixed database file", self.role);
        };
        files.database_file = path;
    }

    /// Returns once the process answers, its database is open and the WAL is replayed.
    pub async fn open(self) -> EngineResult<Arc<EngineProcess>> {
        self.send_open_request(Request::Open).await
    }

    /// Like [`Self::open`] of a service's engine, but with an empty database. Its database file is
    /// the directory of the slices that it may attach.
    pub async fn open_worker(self) -> EngineResult<Arc<EngineProcess>> {
        let create_request = |options: OpenOptions| Request::OpenWorker {
            settings: options.settings,
            memory_ceiling_bytes: options.memory_ceiling_bytes.unwrap_or(u64::MAX),
            slice_directory: options.database_file,
        };
        self.send_open_request(create_request).await
    }

    async fn send_open_request(
        self,
        create_request: impl FnOnce(OpenOptions) -> Request,
    ) -> EngineResult<Arc<EngineProcess>> {
        let Self {
            process,
            launcher,
            role,
        } = self;
        let Some(options) = launcher.create_open_options(&role)? else {
            return process.open_first_connection().await.map(|_| process);
        };
        let is_service = matches!(role, EngineRole::Service { .. });
        match create_empty_directory(&options.settings.spill_directory).await {
            Err(error) if is_service => tracing::warn!(%error, "queries that spill may fail"),
            result => result?,
        }
        let is_writer = options.writer.is_some();
        let mut connection = process.open_first_connection().await?;
        if let Err(error) = connection.call(create_request(options), &[]).await {
            return Err(convert_open_error(&*process, error, is_writer).await);
        }
        Ok(process)
    }
}

pub(super) async fn create_empty_directory(path: &Path) -> EngineResult<()> {
    let result = match tokio::fs::remove_dir_all(path).await {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => {
            tokio::fs::DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(path)
                .await
        }
    };
    result
        .map_err(|error| EngineError::fatal(format!("cannot prepare {}: {error}", path.display())))
}

/// The host's memory, or the lowest limit of this process's control group and its ancestors.
pub fn get_memory_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    let membership = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    // Each line is `ID:CONTROLLERS:PATH`. Version 2 names no controllers.
    let list_files = |controller: &str, root: &str, file_name: &str| {
        let group = membership.lines().find_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
            (controllers.split(',').any(|name| name == controller)).then_some(path)
        });
        let groups = Path::new(group.unwrap_or_default()).ancestors();
        Vec::from_iter(groups.map(|group| Path::new(root).join(group).join(file_name)))
    };
    let limits = (list_files("", "/sys/fs/cgroup", "memory.max").into_iter())
        .chain(list_files(
            "memory",
            "/sys/fs/cgroup/memory",
            "memory.limit_in_bytes",
        ))
        .filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok());
    limits.fold(system.totalram * u64::from(system.mem_unit), u64::min)
}
