//! The data directory: its file names, its identity and its reserved space.
//!
//! Whatever a node needs to interpret a file is in the file's name, so no damaged byte can prevent
//! a start.

use std::fmt;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{bail, ensure};
use pagelayer_core::disk::Disk;
use pagelayer_core::{BootId, CommitSequence, Environment, Epoch, SegmentId};
use pagelayer_rpc::protocol::metadata::{RESERVE_STEP_BYTES, RESERVED_BYTES_PER_PAGE};
use pagelayer_rpc::protocol::storage::StorageError;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::envelope::Salt;

const DIRECTORY_FORMAT_VERSION: &str = "1";
const IDENTITY_PREFIX: &str = "identity+";
const LOG_IDLE_TIME: Duration = Duration::from_secs(1);

/// A page segment of this node. Never reused while the node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentNumber(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileName {
    Pages(SegmentNumber, Salt),
    Index(SegmentNumber),
    Log(SegmentId, CommitSequence, Salt),
    Fence(SegmentId, Epoch),
    /// The directory was created empty, and does not have its `Inherited` files yet.
    New,
    /// The directory was created empty, and no node has registered with it yet.
    Unregistered,
    /// The boot id that the directory has last registered, or is about to register. Release 0.3.0
    /// wrote none.
    Member(BootId),
    /// The log segment was open when the directory was created, and has not been copied yet.
    Inherited(SegmentId),
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Pages(number, salt) => {
                write!(formatter, "pages-{:010}-{:016x}", number.0, salt.0)
            }
            Self::Index(number) => write!(formatter, "index-{:010}", number.0),
            Self::Log(id, position, salt) => {
                write!(formatter, "log-{id}-{position}-{:016x}", salt.0)
            }
            Self::Fence(id, epoch) => write!(formatter, "fence-{id}-{epoch}"),
            Self::New => write!(formatter, "new"),
            Self::Unregistered => write!(formatter, "unregistered"),
            Self::Member(id) => write!(formatter, "member-{}", id.0),
            Self::Inherited(id) => write!(formatter, "inherited-{id}"),
        }
    }
}

impl FileName {
    pub fn parse(name: &str) -> Option<Self> {
        let parse_salt = |text| u64::from_str_radix(text, 16).ok().map(Salt);
        let parse_number = |text: &str| text.parse().ok().map(SegmentNumber);
        let parsed = match name.split('-').collect::<Vec<_>>()[..] {
            ["pages", number, salt] => Self::Pages(parse_number(number)?, parse_salt(salt)?),
            ["index", number] => Self::Index(parse_number(number)?),
            ["log", id, position, salt] => {
                Self::Log(id.parse().ok()?, position.parse().ok()?, parse_salt(salt)?)
            }
            ["fence", id, epoch] => Self::Fence(id.parse().ok()?, epoch.parse().ok()?),
            ["new"] => Self::New,
            ["unregistered"] => Self::Unregistered,
            ["member", id] => Self::Member(BootId(id.parse().ok()?)),
            ["inherited", id] => Self::Inherited(id.parse().ok()?),
            _ => return None,
        };
        (parsed.to_string() == name).then_some(parsed)
    }
}

/// On a filling disk, pages are refused first and then log appends. The rest is reserved for what
/// frees space or recovers a log.
#[derive(Clone, Copy, Debug)]
pub enum SpaceClass {
    Pages,
    Log,
}

#[derive(Clone)]
pub struct Directory {
    pub disk: Arc<dyn Disk>,
    pub environment: Environment,
    compaction_bytes: Arc<AtomicU64>,
    last_log_write: Arc<Mutex<Option<Instant>>>,
    /// The start of the group commit of pages that is in progress.
    pub page_write_started_at: Arc<Mutex<Option<Instant>>>,
}

impl Directory {
    pub fn new(disk: Arc<dyn Disk>, environment: Environment) -> Self {
        Self {
            disk,
            environment,
            compaction_bytes: Arc::default(),
            last_log_write: Arc::default(),
            page_write_started_at: Arc::default(),
        }
    }

    /// Checks the directory's identity, or records it in a new one. Returns the data files.
    pub fn claim(&self, cluster_id: &str, node_name: &str) -> anyhow::Result<Vec<FileName>> {
        let cluster_id = cluster_id.replace(['/', '+'], "_");
        let names = self.disk.list()?;
        let mut files: Vec<_> = names
            .iter()
            .filter_map(|name| FileName::parse(name))
            .collect();
        let identity = names
            .iter()
            .find_map(|name| name.strip_prefix(IDENTITY_PREFIX));
        match identity
            .map(|identity| identity.split('+').collect::<Vec<_>>())
            .as_deref()
        {
            Some([DIRECTORY_FORMAT_VERSION, found_cluster_id, found_name]) => ensure!(
                (*found_cluster_id, *found_name) == (&cluster_id, node_name),
                "the data directory belongs to storage node {found_name} of cluster {found_cluster_id}, not to {node_name} of cluster {cluster_id}"
            ),
            Some(fields) => bail!(
                "the data directory has format version {}, but this release supports version {DIRECTORY_FORMAT_VERSION}",
                fields[0]
            ),
            None => {
                ensure!(
                    (files.iter())
                        .all(|file| matches!(file, FileName::New | FileName::Unregistered)),
                    "the data directory has data files but no `{IDENTITY_PREFIX}...` file: restore that file or empty the directory"
                );
                files = vec![FileName::New, FileName::Unregistered];
                for file in &files {
                    self.disk.open(&file.to_string())?;
                }
                self.disk.sync_directory()?;
                self.disk.open(&format!(
                    "{IDENTITY_PREFIX}{DIRECTORY_FORMAT_VERSION}+{cluster_id}+{node_name}"
                ))?;
            }
        }
        // After a process crash, the listed names may not be durable yet.
        self.disk.sync_directory()?;
        Ok(files)
    }

    /// Scales the reserve to what a merge of every layer may write to this node.
    pub fn update_reserve(&self, page_count: u64) {
        self.compaction_bytes
            .store(page_count * RESERVED_BYTES_PER_PAGE, Ordering::Relaxed);
    }

    /// Fails as a full disk does if `write_bytes` more would use space that `class` must leave.
    pub fn check_space(&self, class: SpaceClass, write_bytes: u64) -> io::Result<()> {
        let reserved_bytes = self.compaction_bytes.load(Ordering::Relaxed)
            + match class {
                SpaceClass::Log => RESERVE_STEP_BYTES,
                SpaceClass::Pages => 2 * RESERVE_STEP_BYTES,
            };
        if self.disk.available_bytes()? < reserved_bytes + write_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    pub fn record_log_write(&self) {
        *self.last_log_write.lock() = Some(Instant::now());
    }

    /// Whether a log `fsync` is likely to need the disk soon.
    pub fn is_log_active(&self) -> bool {
        self.last_log_write
            .lock()
            .is_some_and(|time| time.elapsed() < LOG_IDLE_TIME)
    }

    pub fn remove_if_present(&self, name: FileName) -> io::Result<()> {
        match self.disk.remove(&name.to_string()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }
}

pub fn convert_io_error(error: io::Error) -> StorageError {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            metrics::counter!("pagelayer_storage_disk_full_errors_total").increment(1);
            StorageError::DiskFull
        }
        _ => {
            metrics::counter!("pagelayer_storage_disk_errors_total").increment(1);
            tracing::warn!(%error, "disk operation failed");
            StorageError::Failed(error.to_string())
        }
    }
}
