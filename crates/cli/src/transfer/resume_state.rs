//! The local file from which an interrupted import continues.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use pagelayer_core::encoding::{DecodeError, StoredFormat};
use pagelayer_core::{Checksum, Epoch, LayerRef, PageKey, SnapshotId};
use serde::{Deserialize, Serialize};

const STATE_FORMAT: StoredFormat = StoredFormat {
    name: "import state",
    version: 1,
};

#[derive(Serialize, Deserialize)]
pub struct ResumeState {
    /// Differs once the source has changed.
    pub source_fingerprint: String,
    pub epoch: Epoch,
    /// The latest snapshot when the import first started.
    pub base_snapshot_id: SnapshotId,
    /// Durable layers that together list the pages up to `last_key`, in key order.
    pub parts: Vec<LayerRef>,
    pub last_key: Option<PageKey>,
    pub uploaded_bytes: u64,
}

pub struct StateFile(PathBuf);

impl StateFile {
    /// `import_name` identifies the cluster, the database and the source.
    pub fn locate(directory: Option<&Path>, import_name: &str) -> Self {
        let directory = directory.map(Path::to_owned).unwrap_or_else(|| {
            let state_home = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from);
            let state_home =
                state_home.or(std::env::home_dir().map(|home| home.join(".local/state")));
            state_home.unwrap_or_default().join("pagelayer")
        });
        let name_hash = Checksum::compute(import_name.as_bytes());
        Self(directory.join(format!("import-{name_hash}")))
    }

    /// Returns `None` for an absent or damaged file: the import then starts from the beginning.
    pub fn load(&self) -> anyhow::Result<Option<ResumeState>> {
        let bytes = std::fs::read(&self.0).unwrap_or_default();
        match STATE_FORMAT.decode_checked(&bytes) {
            Err(DecodeError::Malformed(_)) => Ok(None),
            result => Ok(Some(result.with_context(|| self.0.display().to_string())?)),
        }
    }

    pub fn save(&self, state: &ResumeState) -> anyhow::Result<()> {
        let write_file = || -> io::Result<()> {
            let directory = self.0.parent().expect("the path has a file name");
            std::fs::create_dir_all(directory)?;
            let mut file = tempfile::NamedTempFile::new_in(directory)?;
            file.write_all(&STATE_FORMAT.encode_checked(state))?;
            file.as_file().sync_data()?;
            file.persist(&self.0)?;
            Ok(())
        };
        write_file().with_context(|| format!("cannot write {}", self.0.display()))
    }

    pub fn remove(&self) {
        // A leftover file names an epoch that has ended, and is ignored.
        let _ = std::fs::remove_file(&self.0);
    }
}
