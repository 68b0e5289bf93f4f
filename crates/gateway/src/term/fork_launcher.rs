//! Runs an engine process on a fork of the volume, through a FUSE mount of its own.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use pagelayer_core::disk::create_private_directory;
use pagelayer_core::mount_table::unmount_all_below;
use pagelayer_core::{Environment, FileId};

use crate::engine::{
    EngineError, EngineFiles, EngineResult, EngineRole, ProcessLauncher, SecondEngine,
};
use crate::sequencer::ForkLauncher;
use crate::volume::{Volume, VolumeMount};

pub(super) struct ProcessForkLauncher {
    environment: Environment,
    launcher: Arc<ProcessLauncher>,
    database_name: String,
    directory: PathBuf,
    launch_count: AtomicU64,
}

impl ProcessForkLauncher {
    /// Removes what a dead predecessor has left in `directory`.
    pub fn new(
        environment: Environment,
        launcher: Arc<ProcessLauncher>,
        directory: &Path,
        database_name: &str,
    ) -> io::Result<Self> {
        unmount_all_below(directory)?;
        match std::fs::remove_dir_all(directory) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => create_private_directory(directory)?,
        }
        Ok(Self {
            environment,
            launcher,
            database_name: database_name.to_owned(),
            directory: directory.to_owned(),
            launch_count: AtomicU64::new(0),
        })
    }
}

struct ForkMount {
    mount: Option<VolumeMount>,
    mount_directory: PathBuf,
    spill_directory: PathBuf,
}

impl Drop for ForkMount {
    fn drop(&mut self) {
        let mount = self.mount.take();
        let mount_directory = std::mem::take(&mut self.mount_directory);
        let spill_directory = std::mem::take(&mut self.spill_directory);
        // The next start of the gateway removes whatever this leaves, also if no thread can start.
        let _ = std::thread::Builder::new().spawn(move || {
            drop(mount);
            let _ = std::fs::remove_dir(mount_directory);
            let _ = std::fs::remove_dir_all(spill_directory);
        });
    }
}

#[async_trait]
impl ForkLauncher for ProcessForkLauncher {
    async fn launch_engine(
        &self,
        volume: &Volume,
        row_group_rows: Option<u64>,
    ) -> EngineResult<SecondEngine> {
        let number = self.launch_count.fetch_add(1, Ordering::Relaxed);
        let mut mount = ForkMount {
            mount: None,
            mount_directory: self.directory.join(format!("volume-{number}")),
            spill_directory: self.directory.join(format!("spill-{number}")),
        };
        let (volume, database_name) = (volume.clone(), self.database_name.clone());
        let files = EngineFiles {
            database_file: (mount.mount_directory).join(FileId::Database.file_name(&database_name)),
            spill_directory: mount.spill_directory.clone(),
        };
        let mount_fork = move || {
            create_private_directory(&mount.mount_directory)?;
            mount.mount = Some(VolumeMount::mount(
                volume,
                &database_name,
                &mount.mount_directory,
            )?);
            io::Result::Ok(mount)
        };
        let mount =
            (self.environment.run_blocking(mount_fork).await).map_err(EngineError::fatal)?;
        let role = EngineRole::Fork {
            files,
            row_group_rows,
        };
        Ok(SecondEngine {
            engine: self.launcher.launch_engine(role)?.open().await?,
            resources: Box::new(mount),
        })
    }
}
