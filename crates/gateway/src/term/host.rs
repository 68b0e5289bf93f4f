//! Connects a term's volume to an engine.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Context;
use async_trait::async_trait;
use pagelayer_core::disk::{LocalDisk, create_private_directory};
use pagelayer_core::mount_table::unmount_all_below;
use pagelayer_core::{Environment, FileId};
use parking_lot::Mutex;

use super::active::run_teardown_step;
use super::fork_launcher::ProcessForkLauncher;
use super::query_runner::SnapshotQueryRunner;
use crate::engine::{Engine, EngineFiles, EngineProcess, EngineRole, ProcessLauncher};
use crate::sequencer::{ForkLauncher, QueryRunner};
use crate::volume::{Volume, VolumeMount};

/// The simulation implements this with a model engine that calls the volume directly.
#[async_trait]
pub trait EngineHost: Send + Sync + 'static {
    /// The future may be dropped. [`Self::stop_engine`] follows every call, whatever its outcome.
    async fn start_engine(&self, volume: Volume) -> anyhow::Result<Arc<dyn Engine>>;

    /// The CPU time of the newest engine, also while it starts.
    fn get_engine_cpu_time(&self) -> Option<Duration> {
        None
    }

    fn get_fork_launcher(&self) -> Arc<dyn ForkLauncher>;

    /// Without one, long queries stay in the main engine.
    fn create_query_runner(&self, _volume: Volume) -> Option<Arc<dyn QueryRunner>> {
        None
    }

    /// Called after the term has ended. Returns within a bounded time.
    async fn stop_engine(&self);
}

/// Runs the engine as a child process on a FUSE mount below the data directory.
pub struct LocalHost {
    environment: Environment,
    launcher: Arc<ProcessLauncher>,
    fork_launcher: Arc<ProcessForkLauncher>,
    database_name: String,
    mount_directory: PathBuf,
    spill_directory: PathBuf,
    /// Locked for the whole of mounting, which goes on when `start_engine` is dropped.
    mount: Arc<tokio::sync::Mutex<Option<VolumeMount>>>,
    engine: Mutex<Option<Arc<dyn Engine>>>,
    /// Set before `engine` is.
    process: Mutex<Weak<EngineProcess>>,
}

impl LocalHost {
    /// `_directory_lock` is that of `data_directory`, so any mount in it is a dead predecessor's.
    pub fn new(
        environment: Environment,
        launcher: Arc<ProcessLauncher>,
        data_directory: &Path,
        _directory_lock: &LocalDisk,
        database_name: &str,
    ) -> io::Result<Self> {
        let data_directory = data_directory.canonicalize()?;
        let mount_directory = data_directory.join("volume");
        unmount_all_below(&mount_directory)?;
        create_private_directory(&mount_directory)?;
        Ok(Self {
            fork_launcher: Arc::new(ProcessForkLauncher::new(
                environment.clone(),
                launcher.clone(),
                &data_directory.join("forks"),
                database_name,
            )?),
            environment,
            launcher,
            database_name: database_name.to_owned(),
            mount_directory,
            spill_directory: data_directory.join("spill"),
            mount: Arc::default(),
            engine: Mutex::default(),
            process: Mutex::default(),
        })
    }
}

#[async_trait]
impl EngineHost for LocalHost {
    async fn start_engine(&self, volume: Volume) -> anyhow::Result<Arc<dyn Engine>> {
        let mut mount = self.mount.clone().lock_owned().await;
        let (database_name, directory) = (self.database_name.clone(), self.mount_directory.clone());
        let mount_volume = move || -> io::Result<()> {
            *mount = Some(VolumeMount::mount(volume, &database_name, &directory)?);
            Ok(())
        };
        self.environment
            .run_blocking(mount_volume)
            .await
            .with_context(|| {
                format!(
                    "cannot mount {}; it needs /dev/fuse, and root or fusermount3",
                    self.mount_directory.display()
                )
            })?;
        let files = EngineFiles {
            database_file: self
                .mount_directory
                .join(FileId::Database.file_name(&self.database_name)),
            spill_directory: self.spill_directory.clone(),
        };
        let engine = self.launcher.launch_engine(EngineRole::Writer(files))?;
        *self.process.lock() = Arc::downgrade(&engine.process);
        let engine: Arc<dyn Engine> = engine.open().await?;
        *self.engine.lock() = Some(engine.clone());
        Ok(engine)
    }

    fn get_engine_cpu_time(&self) -> Option<Duration> {
        self.process.lock().upgrade()?.get_cpu_time()
    }

    fn get_fork_launcher(&self) -> Arc<dyn ForkLauncher> {
        self.fork_launcher.clone()
    }

    fn create_query_runner(&self, volume: Volume) -> Option<Arc<dyn QueryRunner>> {
        Some(Arc::new(SnapshotQueryRunner::new(
            self.launcher.clone(),
            volume,
            &self.database_name,
            &self.mount_directory,
            // The engine takes each change of its own directory for a spill.
            &self.spill_directory.join("queries"),
        )))
    }

    async fn stop_engine(&self) {
        let engine = self.engine.lock().take();
        if let Some(engine) = engine {
            engine.kill();
            run_teardown_step("wait for the engine's exit", engine.wait_for_exit()).await;
        }
        let mut mount = self.mount.clone().lock_owned().await;
        let unmount = self.environment.run_blocking(move || drop(mount.take()));
        run_teardown_step("unmount the volume", unmount).await;
    }
}
