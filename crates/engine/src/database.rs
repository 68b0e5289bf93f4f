//! Opens the database with the settings that the gateway's invariants depend on.
//!
//! - DuckDB never checkpoints by itself, at a WAL size or at shutdown.
//! - DuckDB opens only the database's files and the spill directory, and no setting but a
//!   connection's time zone and search path, and the engine's own memory, thread and vacuum
//!   settings, can change.

pub mod memory_limit;
mod prepared_queries;
mod reader_state;
pub mod spill_limit;
mod worker;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use pagelayer_engine_protocol::messages::{InstanceSettings, OpenOptions, WriterOptions};
use pagelayer_engine_protocol::types::{
    CATALOG_NAME_SEPARATOR, EngineError, EngineResult, ErrorCause, PROTECTED_SCHEMA, VacuumMode,
    quote_identifier, quote_string,
};

use self::memory_limit::{MemoryLimit, ReserveKind};
pub use self::prepared_queries::{PooledQuery, PreparedQueries};
pub use self::reader_state::ReaderState;
use crate::database::spill_limit::{SPILL_LIMIT_SETTING, SpillLimit};
use crate::duckdb::{Connection, Instance, STREAMING_SETTING, convert_path};
use crate::guard::planner_faults::{RuleSwitch, WORKAROUND_SETTINGS};
use crate::guard::{Guard, SESSION_SETTINGS};
use crate::writer::checkpoint_threads::{CheckpointThreads, THREADS_SETTING};
use crate::writer::index_repair::{repair_indexes, repair_unstable_indexes};
use crate::writer::indexes::bind_indexes;
use crate::writer::reopen::Reopener;
use crate::writer::vacuum::{VACUUM_SETTING, Vacuum};
use crate::writer::view_comments::ViewComments;

/// In DuckDB 2.0.1 the first takes a row group's statistics for values that exist, so `ORDER BY` with
/// `LIMIT` returns wrong rows after a DELETE. The second can lose the scale of a decimal sum.
const FAULTY_OPTIMIZERS: &str = "row_group_pruner,partial_aggregate_pushdown";
/// Writes are paused meanwhile. Later checkpoints bind the remaining views.
const MAX_VIEW_BINDING_DURATION: Duration = Duration::from_secs(1);

pub struct Database {
    pub instance: Instance,
    /// Has no database file, so casts on it never wait for a checkpoint or for storage.
    pub cast_instance: Instance,
    pub guard: Guard,
    pub rule_switch: RuleSwitch,
    pub spill_limit: SpillLimit,
    pub memory_limit_bytes: u64,
    /// `None` if the database is read-only.
    pub writer: Option<WriterState>,
    pub reader: ReaderState,
}

pub struct WriterState {
    pub vacuum: Vacuum,
    pub checkpoint_threads: CheckpointThreads,
    pub reopener: Reopener,
    pub memory_limit: MemoryLimit,
    pub file_check: FileCheck,
    pub view_comments: ViewComments,
    pub plain_tables: crate::catalog::plain_tables::PlainTables,
}

/// Opens the database file in a second instance, as a reader or the next gateway would. DuckDB can
/// checkpoint a catalog that it cannot load.
pub struct FileCheck {
    database_file: PathBuf,
    settings: InstanceSettings,
    instance: Mutex<Option<Instance>>,
}

impl FileCheck {
    /// Nothing may write to the file meanwhile.
    pub fn run(&self) -> EngineResult<()> {
        let mut slot = self.instance.lock();
        let instance = match &mut *slot {
            Some(instance) => instance,
            None => {
                let options = [
                    ("async_threads", "0"),
                    ("enable_external_file_cache", "false"),
                ];
                let mut instance = create_instance(&self.settings, &options)?;
                instance.attach(PROTECTED_SCHEMA, ":memory:", &[])?;
                slot.insert(instance)
            }
        };
        let path = quote_string(convert_path(&self.database_file)?);
        let name = quote_identifier(get_catalog_name(&self.database_file)?);
        let sql = format!("ATTACH {path} AS {name} (READ_ONLY); DETACH {name}");
        instance.connect()?.run(&sql).map(drop)
    }
}

/// The parts of a [`Database`] that do not depend on its file.
pub struct EmptyInstances {
    settings: InstanceSettings,
    instance: Instance,
    cast_parts: (Guard, Instance),
}

impl EmptyInstances {
    pub fn create(settings: InstanceSettings) -> EngineResult<Self> {
        Ok(Self {
            instance: create_instance(&settings, &[])?,
            cast_parts: create_cast_instance(&settings)?,
            settings,
        })
    }
}

fn create_cast_instance(settings: &InstanceSettings) -> EngineResult<(Guard, Instance)> {
    let instance = create_memory_instance(&InstanceSettings {
        thread_count: Some(1),
        ..settings.clone()
    })?;
    Ok((Guard::new(&instance.connect()?)?, instance))
}

impl Database {
    pub fn open(options: &OpenOptions, instances: Option<EmptyInstances>) -> EngineResult<Self> {
        let OpenOptions {
            database_file,
            settings,
            ..
        } = options;
        let (instance, cast_parts) = (instances
            .filter(|instances| instances.settings == *settings))
        .map(|instances| (instances.instance, instances.cast_parts))
        .unzip();
        // Both take tens of milliseconds, which a failover waits for.
        std::thread::scope(|scope| {
            let cast_thread =
                scope.spawn(|| cast_parts.map_or_else(|| create_cast_instance(settings), Ok));
            let instance = instance.map_or_else(|| create_instance(settings, &[]), Ok)?;
            let memory_limit = MemoryLimit::new(&instance, settings.memory_limit_bytes);
            let reserve =
                (options.writer.is_some()).then(|| memory_limit.reserve(ReserveKind::Checkpoint));
            let instance = open_file(instance, options)?;
            drop(reserve);
            let (guard, cast_instance) = cast_thread
                .join()
                .expect("opening an instance does not panic")?;
            let create_writer = |options: &WriterOptions| {
                EngineResult::Ok(WriterState {
                    checkpoint_threads: CheckpointThreads::new(&instance.connect()?)?,
                    reopener: Reopener::new(convert_path(database_file)?, options.reopen_row_count),
                    memory_limit,
                    file_check: FileCheck {
                        database_file: database_file.to_owned(),
                        settings: InstanceSettings {
                            thread_count: Some(1),
                            spill_directory: settings.spill_directory.join("file-check"),
                            ..settings.clone()
                        },
                        instance: Mutex::default(),
                    },
                    vacuum: Vacuum::new(
                        options.vacuum_share,
                        settings.thread_count,
                        settings.memory_limit_bytes,
                    ),
                    view_comments: ViewComments::default(),
                    plain_tables: Default::default(),
                })
            };
            Ok(Self {
                writer: options.writer.as_ref().map(create_writer).transpose()?,
                reader: ReaderState::default(),
                rule_switch: RuleSwitch::new(&instance),
                instance,
                cast_instance,
                guard,
                spill_limit: SpillLimit::new(settings.spill_directory.clone()),
                memory_limit_bytes: settings.memory_limit_bytes,
            })
        })
    }

    /// Setting any instance's limit makes both of DuckDB's allocators return their free memory.
    pub fn release_free_memory(&self) -> EngineResult<()> {
        let sql = format!(
            "SET GLOBAL memory_limit = '{} bytes'",
            self.memory_limit_bytes
        );
        self.cast_instance.connect()?.run(&sql).map(drop)
    }

    pub fn get_writer(&self) -> EngineResult<&WriterState> {
        (self.writer.as_ref()).ok_or_else(|| EngineError::invalid("the database is read-only"))
    }

    #[expect(clippy::disallowed_methods, reason = "the engine is not simulated")]
    pub fn run_checkpoint(
        &self,
        connection: &Connection,
        vacuum_mode: VacuumMode,
    ) -> EngineResult<()> {
        let writer = self.get_writer()?;
        let deadline = Instant::now() + MAX_VIEW_BINDING_DURATION;
        (self.guard).bind_views_once(&self.instance, || Instant::now() >= deadline)?;
        writer.view_comments.remove_orphaned(&self.instance)?;
        let checkpoint = || loop {
            match (writer.vacuum).run_checkpoint(&self.instance, connection, vacuum_mode) {
                Err(error)
                    if error.has_cause(ErrorCause::UnboundIndex)
                        && repair_indexes(&self.instance, &error)? => {}
                result => return result,
            }
        };
        writer
            .checkpoint_threads
            .run_checkpoint(connection, checkpoint)
    }
}

fn get_catalog_name(database_file: &Path) -> EngineResult<&str> {
    let name = convert_path(Path::new(database_file.file_stem().unwrap_or_default()))?;
    Ok(name.rsplit(CATALOG_NAME_SEPARATOR).next().unwrap_or(name))
}

fn open_file(mut instance: Instance, options: &OpenOptions) -> EngineResult<Instance> {
    let OpenOptions {
        database_file,
        settings,
        ..
    } = options;
    let writer = options.writer.as_ref();
    let row_group_rows = writer.and_then(|writer| Some(writer.row_group_rows?.to_string()));
    let mut attach_options = Vec::from_iter(
        row_group_rows
            .as_deref()
            .map(|count| ("row_group_size", count)),
    );
    let replay = writer.map_or(Ok(false), |writer| prepare_replay(database_file, writer));
    let has_removed_comments = replay.map_err(|error| {
        EngineError::fatal(format!("IO Error: cannot prepare the WAL: {error}"))
    })?;
    if writer.is_none() {
        attach_options.push(("read_only", "true"));
    }
    if settings.uses_direct_io {
        attach_options.push(("io_mode", "DIRECT_IO"));
    }
    // On an existing file this option would upgrade the format.
    if let Some(version) = writer
        .and_then(|writer| writer.storage_version.as_deref())
        .filter(|_| !database_file.exists())
    {
        attach_options.push(("storage_version", version));
    }
    let name = get_catalog_name(database_file)?;
    instance.attach(name, convert_path(database_file)?, &attach_options)?;
    instance.enable_result_conversion()?;
    // BEGIN takes the snapshot, at a moment that the gateway chooses (I15).
    (instance.connect()?).run("SET GLOBAL immediate_transaction_mode = true")?;
    // A query service divides its memory among its engines, and a seal raises the gateway's limit.
    lock_instance(
        &instance,
        &[
            &SESSION_SETTINGS[..],
            &WORKAROUND_SETTINGS,
            &["memory_limit", SPILL_LIMIT_SETTING],
        ]
        .concat(),
    )?;
    // A fork replays the repair of the engine that it copies.
    if writer.is_some_and(|writer| !writer.is_fork) {
        repair_unstable_indexes(&instance, database_file)?;
    }
    crate::writer::index_records::detect_records(&instance.connect()?)?;
    bind_indexes(&instance)?;
    if has_removed_comments {
        crate::writer::partition_comments::restore_column_comments(&instance)?;
    }
    Ok(instance)
}

/// Returns whether the replay will lack comments of partitions.
fn prepare_replay(database_file: &Path, options: &WriterOptions) -> std::io::Result<bool> {
    if options.is_fork {
        crate::writer::wal_rewrite::merge_updates(database_file)?;
    }
    crate::writer::wal_rewrite::preserve_zero_signs(database_file)?;
    crate::writer::wal_rewrite::remove_partition_comments(database_file)
}

/// An instance without a database file, which exports Arrow without loss.
pub fn create_memory_instance(settings: &InstanceSettings) -> EngineResult<Instance> {
    // It stores nothing, so an internal error of one query cannot harm the next.
    let mut instance = create_instance(settings, &[("disable_database_invalidation", "true")])?;
    instance.attach("memory", ":memory:", &[])?;
    instance.connect()?.run("SET GLOBAL arrow_lossless_conversion = true; SET GLOBAL enable_external_file_cache = false")?;
    lock_instance(
        &instance,
        &[STREAMING_SETTING, "timezone", "calendar", "memory_limit"],
    )?;
    Ok(instance)
}

fn create_instance(
    settings: &InstanceSettings,
    extra_options: &[(&str, &str)],
) -> EngineResult<Instance> {
    let mut options = vec![
        (
            "memory_limit",
            format!("{} bytes", settings.memory_limit_bytes),
        ),
        (
            "temp_directory",
            convert_path(&settings.spill_directory)?.to_owned(),
        ),
        ("checkpoint_threshold", "1000TB".to_owned()),
        // Shredding makes a column of each distinct key, so a checkpoint of valid rows could exceed
        // any memory limit. It would make scans of one key faster (journal/append-types.md).
        ("variant_minimum_shredding_size", "-1".to_owned()),
        ("disabled_optimizers", FAULTY_OPTIMIZERS.to_owned()),
        ("autoinstall_known_extensions", "false".to_owned()),
        ("autoload_known_extensions", "false".to_owned()),
        ("allow_persistent_secrets", "false".to_owned()),
    ];
    options.extend(
        settings
            .thread_count
            .map(|count| ("threads", count.to_string())),
    );
    options.extend((settings.options.iter()).map(|(name, value)| (&**name, value.clone())));
    options.extend((extra_options.iter()).map(|(name, value)| (*name, (*value).to_owned())));
    let instance = Instance::create(&options)?;
    // Casts must not depend on the host that runs the gateway.
    instance.connect()?.run(
        "PRAGMA disable_checkpoint_on_shutdown; SET GLOBAL TimeZone = 'UTC'; SET GLOBAL Calendar = 'gregorian'",
    )?;
    Ok(instance)
}

fn lock_instance(instance: &Instance, allowed_settings: &[&str]) -> EngineResult<()> {
    let allowed_settings =
        Vec::from_iter(allowed_settings.iter().copied().map(quote_string)).join(", ");
    instance.connect()?.run(&format!(
        "SET allowed_configs = system.main.list_value({allowed_settings}, '{VACUUM_SETTING}', '{THREADS_SETTING}'); SET enable_external_access = false; SET lock_configuration = true"
    ))?;
    Ok(())
}
