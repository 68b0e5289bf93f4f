//! The tree of names, and the files that are open in it.
//!
//! ```text
//! <database>/latest -> snapshots/<id>
//! <database>/snapshots/<id>/<database>.duckdb       also its WAL files and the spill link
//! <database>/tags/<name> -> ../snapshots/<id>
//! <database>/at/<RFC 3339 time> -> ../snapshots/<id>
//! <database>/slices/<random name>                   for query services; never listed
//! ```
//!
//! Each operation completes without waiting if its answer is known locally.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileType, INodeNo};
use pagelayer_client::slice_file::SLICE_DIRECTORY;
use pagelayer_core::{DatabaseId, FileId, SnapshotId, SnapshotSelector};
use pagelayer_rpc::protocol::metadata::ListSnapshots;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;

use crate::aliases::DirectoryName;
use crate::database::Database;
use crate::inode::FileInode;
use crate::nodes::{DatabaseNode, Node};
use crate::open_file::OpenFile;
use crate::pool::{InodeDirectory, InodePool};
use crate::process::{ProcessId, is_thread_running};
use crate::resume_table::{HandleRecord, Record};
use crate::services::{Services, report_path_error};
use crate::slices::{Slice, SliceDirectory};
use crate::spill::SpillDirectories;

const SPILL_SUFFIX: &str = ".duckdb.tmp";
/// Longer than the gaps between the three opens of a `connect()`.
const MISKEYED_INSTANCE_TIMEOUT: Duration = Duration::from_secs(60);

pub enum Entry {
    Node(Node),
    File(Arc<FileInode>),
    Slice(Arc<Slice>),
    /// The name will never exist.
    Absent,
}

pub struct Namespace {
    pub services: Arc<Services>,
    pub inodes: InodeDirectory,
    pub open_files: RwLock<FxHashMap<u64, Arc<OpenFile>>>,
    pub slices: SliceDirectory,
    pub spill: SpillDirectories,
    databases: RwLock<BTreeMap<DatabaseId, Arc<Database>>>,
    /// The processes whose DuckDB has cached a snapshot under an alias of the next one, with the
    /// boot time at which it did. Such a process can open a second instance on the same path.
    miskeyed_instances: Mutex<FxHashMap<(DatabaseId, SnapshotId, ProcessId), Duration>>,
}

impl Namespace {
    pub fn new(services: Arc<Services>, spill: SpillDirectories) -> Self {
        Self {
            slices: SliceDirectory::new(services.options.memory_cache_size.as_u64()),
            services,
            inodes: InodeDirectory::default(),
            open_files: RwLock::default(),
            spill,
            databases: RwLock::default(),
            miskeyed_instances: Mutex::default(),
        }
    }

    pub fn list_started_databases(&self) -> Vec<Arc<Database>> {
        self.databases.read().values().cloned().collect()
    }

    pub fn get_database(&self, database_id: DatabaseId) -> Result<Arc<Database>, Errno> {
        if let Some(database) = self.databases.read().get(&database_id) {
            return Ok(database.clone());
        }
        let view = self.services.cluster.view();
        let mut entries = view.databases.iter();
        let (name, _) = entries
            .find(|(_, id)| **id == database_id)
            .ok_or(Errno::ENOENT)?;
        let mut databases = self.databases.write();
        let database = databases.entry(database_id).or_insert_with(|| {
            Database::new(
                self.services.clone(),
                self.inodes.clone(),
                database_id,
                name.clone(),
            )
        });
        Ok(database.clone())
    }

    pub async fn look_up(&self, parent: &Node, name: &str, thread_id: u32) -> Result<Entry, Errno> {
        let Node::InDatabase(database_id, parent) = parent else {
            pagelayer_core::validate_database_name(name).map_err(|_| Errno::ENOENT)?;
            let database_id = self.services.cluster.find_database(name).await;
            let node = Node::InDatabase(database_id.map_err(report_path_error)?, DatabaseNode::Top);
            return Ok(Entry::Node(node));
        };
        let database = self.get_database(*database_id)?;
        let node = match (parent, name) {
            (DatabaseNode::Top, "snapshots") => DatabaseNode::Snapshots,
            (DatabaseNode::Top, "tags") => DatabaseNode::Tags,
            (DatabaseNode::Top, "at") => DatabaseNode::Times,
            (DatabaseNode::Top, SLICE_DIRECTORY) => DatabaseNode::Slices,
            (DatabaseNode::Slices, _) => {
                let slice = self.slices.find_by_name(*database_id, name);
                return slice.map(Entry::Slice).ok_or(Errno::ENOENT);
            }
            (DatabaseNode::Top, "latest") => {
                if database.follower.get_known_latest().is_none() {
                    self.resolve_link(&database, &SnapshotSelector::Latest, thread_id)
                        .await?;
                }
                DatabaseNode::Link(SnapshotSelector::Latest)
            }
            (DatabaseNode::Tags | DatabaseNode::Times, _) => {
                let link = match (parent, name.parse()) {
                    (DatabaseNode::Tags, _) => SnapshotSelector::Tag(name.to_owned()),
                    (_, Ok(link @ SnapshotSelector::At(_))) => link,
                    _ => {
                        tracing::info!("at/{name:?} is not an RFC 3339 time with an offset");
                        return Err(Errno::ENOENT);
                    }
                };
                self.resolve_link(&database, &link, thread_id).await?;
                DatabaseNode::Link(link)
            }
            (DatabaseNode::Snapshots, _) => {
                let name = DirectoryName::parse(name).ok_or(Errno::ENOENT)?;
                let record = database.find_snapshot(name).await;
                let record = record.map_err(report_path_error)?;
                DatabaseNode::Snapshot {
                    name,
                    sealed_at: record.sealed_at,
                    has_file: record.file_sizes.0.map(|size| size.is_some()),
                }
            }
            (
                DatabaseNode::Snapshot {
                    name: directory,
                    has_file,
                    ..
                },
                _,
            ) => match FileId::from_file_name(&database.name, name) {
                Some(file) if has_file[file as usize] => {
                    let pool = database.get_pool().await.map_err(report_path_error)?;
                    let inode = pool.look_up_inode(directory.snapshot_id, file);
                    return inode.await.map(Entry::File).map_err(report_path_error);
                }
                _ if name.strip_prefix(&database.name) == Some(SPILL_SUFFIX) => {
                    DatabaseNode::SpillLink(*directory)
                }
                _ => return Ok(Entry::Absent),
            },
            _ => return Ok(Entry::Absent),
        };
        Ok(Entry::Node(Node::InDatabase(*database_id, node)))
    }

    async fn resolve_link(
        &self,
        database: &Arc<Database>,
        link: &SnapshotSelector,
        thread_id: u32,
    ) -> Result<SnapshotId, Errno> {
        if database
            .aliases
            .lock()
            .is_failing(thread_id, self.services.get_boot_time())
        {
            return Err(Errno::ETIMEDOUT);
        }
        let result = database.resolve_link(link).await.map_err(report_path_error);
        if result == Err(Errno::ETIMEDOUT) {
            database
                .aliases
                .lock()
                .record_failure(thread_id, self.services.get_boot_time());
        }
        result
    }

    pub async fn read_link(
        &self,
        node: &Node,
        thread_id: u32,
        user_id: u32,
    ) -> Result<PathBuf, Errno> {
        match node {
            Node::InDatabase(database_id, DatabaseNode::Link(link)) => {
                let database = self.get_database(*database_id)?;
                let snapshot_id = self.resolve_link(&database, link, thread_id).await?;
                let directory = database.choose_directory(link, snapshot_id, thread_id);
                let prefix = if *link == SnapshotSelector::Latest {
                    ""
                } else {
                    "../"
                };
                Ok(format!("{prefix}snapshots/{directory}").into())
            }
            Node::InDatabase(database_id, DatabaseNode::SpillLink(directory)) => {
                self.read_spill_link(*database_id, *directory, thread_id, user_id)
                    .await
            }
            _ => Err(Errno::EINVAL),
        }
    }

    /// Refuses wherever two DuckDB instances could end up in one directory.
    async fn read_spill_link(
        &self,
        database_id: DatabaseId,
        directory: DirectoryName,
        thread_id: u32,
        user_id: u32,
    ) -> Result<PathBuf, Errno> {
        let process = ProcessId::from_thread_id(thread_id);
        let is_shared = directory.is_shared()
            && process.is_none_or(|process| {
                let key = (database_id, directory.snapshot_id, process);
                let open_files = self.open_files.read();
                open_files
                    .values()
                    .filter(|file| file.is_open_by(key))
                    .count()
                    > 1
            });
        if is_shared
            || self
                .may_have_two_old_instances(database_id, directory.snapshot_id, process)
                .await?
        {
            tracing::warn!(
                thread_id,
                "refusing a spill directory for snapshots/{directory} that two DuckDB instances could share; give each instance its own temp_directory"
            );
            return Err(Errno::EBUSY);
        }
        let link_path = format!("{database_id}/{directory}");
        self.spill
            .create_directory(process, user_id, &link_path)
            .map_err(|error| {
                tracing::error!(%error, "cannot create a spill directory");
                error.into()
            })
    }

    /// Instances of DuckDB 1.5 use the same names for their spill files, unlike those of 2.0.
    /// FUSE shows neither the path of an open file nor the instance behind a request, so this counts
    /// the open files of `process`. All callers outside the PID namespace count as one process.
    async fn may_have_two_old_instances(
        &self,
        database_id: DatabaseId,
        snapshot_id: SnapshotId,
        process: Option<ProcessId>,
    ) -> Result<bool, Errno> {
        let files: Vec<_> = (self.open_files.read().values())
            .filter(|file| (file.database.id, file.pin.snapshot_id()) == (database_id, snapshot_id))
            .filter(|file| (file.reader.as_ref()).is_some_and(|reader| reader.process == process))
            .cloned()
            .collect();
        if files.len() < 2 {
            return Ok(false);
        }
        // A file whose lease has ended counts, but its header cannot be read.
        let live_file =
            (files.iter().find(|file| file.pin.check().is_ok())).ok_or(Errno::ESTALE)?;
        live_file.allows_old_readers(&self.services).await
    }

    pub async fn list_directory(&self, node: &Node) -> Result<Vec<(String, FileType)>, Errno> {
        let cluster = &self.services.cluster;
        let Node::InDatabase(database_id, node) = node else {
            let view = cluster.refresh_view().await.map_err(report_path_error)?;
            return Ok(view
                .databases
                .keys()
                .map(|name| (name.clone(), FileType::Directory))
                .collect());
        };
        let database = self.get_database(*database_id)?;
        let mut entries = Vec::new();
        match node {
            DatabaseNode::Top => {
                let directories = ["at", "snapshots", "tags"];
                entries.extend(directories.map(|name| (name.to_owned(), FileType::Directory)));
                if database.follower.get_known_latest().is_some()
                    || database
                        .follower
                        .resolve_latest()
                        .await
                        .map_err(report_path_error)?
                        .is_some()
                {
                    entries.push(("latest".to_owned(), FileType::Symlink));
                }
            }
            DatabaseNode::Snapshots | DatabaseNode::Tags => {
                let request = ListSnapshots {
                    database_id: database.id,
                };
                let listing = cluster.call(request).await.map_err(report_path_error)?;
                if *node == DatabaseNode::Tags {
                    entries.extend(
                        listing
                            .tags
                            .into_iter()
                            .map(|(name, _)| (name, FileType::Symlink)),
                    );
                } else {
                    let names = listing.snapshots.iter().map(|record| record.id.to_string());
                    entries.extend(names.map(|name| (name, FileType::Directory)));
                }
            }
            DatabaseNode::Snapshot { has_file, .. } => {
                let files = FileId::ALL
                    .into_iter()
                    .filter(|file| has_file[*file as usize]);
                entries.extend(
                    files.map(|file| (file.file_name(&database.name), FileType::RegularFile)),
                );
            }
            _ => {}
        }
        Ok(entries)
    }

    /// Returns a file's inode and its pool, unless its lease has ended.
    pub fn find_inode(&self, number: INodeNo) -> Option<(Arc<FileInode>, Arc<InodePool>)> {
        let inode = self.inodes.read().get(&number).cloned()?;
        let pool = self
            .get_database(inode.database_id)
            .ok()?
            .get_current_pool()?;
        (pool.lease.id() == inode.lease.id()).then_some((inode, pool))
    }

    /// Pins the file's snapshot under `handle`. Repeating an open with the same handle has no effect.
    pub async fn open_file(
        &self,
        number: INodeNo,
        handle: u64,
        thread_id: u32,
    ) -> Result<(), Errno> {
        if self.open_files.read().contains_key(&handle) {
            return Ok(());
        }
        let (inode, pool) = self.find_inode(number).ok_or(Errno::ESTALE)?;
        let (database_id, snapshot_id) = (inode.database_id, inode.record.id);
        let pin = inode
            .lease
            .pin(snapshot_id)
            .await
            .map_err(report_path_error)?;
        let reader = pool.get_reader(snapshot_id).await;
        let target = inode
            .clone()
            .start_use(reader.map_err(report_path_error)?)
            .await;
        let database = self.get_database(database_id)?;
        let is_preloading = database.preloader.claim_open(thread_id);
        let is_miskeyed = !is_preloading && database.record_open(thread_id, snapshot_id);
        let mut instances = self.miskeyed_instances.lock();
        let is_tracked = inode.file == FileId::Database
            && (is_miskeyed
                || instances
                    .keys()
                    .any(|key| (key.0, key.1) == (database_id, snapshot_id)));
        let process = is_tracked
            .then(|| ProcessId::from_thread_id(thread_id))
            .flatten();
        if is_miskeyed && let Some(process) = process {
            instances.insert(
                (database_id, snapshot_id, process),
                self.services.get_boot_time(),
            );
        }
        let process = process.filter(|id| instances.contains_key(&(database_id, snapshot_id, *id)));
        drop(instances);
        let record = self
            .services
            .resume_table
            .add_record(Record::Handle(HandleRecord {
                handle,
                inode_number: number.0,
                modified_at: inode.modified_at,
                lease_id: inode.lease.id(),
                snapshot_id,
                file: inode.file,
            }));
        self.insert_open_file(
            handle,
            OpenFile {
                record: Some(record).into(),
                is_preloading,
                reader: (inode.file == FileId::Database && !is_preloading)
                    .then(|| crate::readers::ReaderRegistration::new(&pin, thread_id)),
                database: database.clone(),
                target,
                pin,
                process,
                read_ahead: database.read_ahead.open_file(),
            },
        );
        Ok(())
    }

    pub fn insert_open_file(&self, handle: u64, file: OpenFile) {
        self.open_files.write().insert(handle, Arc::new(file));
        metrics::gauge!("pagelayer_mount_open_files").increment(1);
    }

    pub fn close_file(&self, handle: u64) {
        self.slices.close_handle(handle);
        let file = self.open_files.write().remove(&handle);
        if let Some(file) = file {
            file.record.lock().take();
            metrics::gauge!("pagelayer_mount_open_files").decrement(1);
        }
    }

    /// Removes what exited threads and processes have left. Blocks on the local disk.
    pub fn remove_abandoned_state(&self) {
        for database in self.list_started_databases() {
            let thread_ids = database.aliases.lock().list_threads();
            for thread_id in thread_ids.into_iter().filter(|id| !is_thread_running(*id)) {
                database.aliases.lock().remove_thread(thread_id);
            }
        }
        let now = self.services.get_boot_time();
        self.miskeyed_instances.lock().retain(|key, since| {
            now < *since + MISKEYED_INSTANCE_TIMEOUT
                || self
                    .open_files
                    .read()
                    .values()
                    .any(|file| file.is_open_by(*key))
        });
        if let Err(error) = self.spill.remove_unused(now) {
            tracing::warn!(%error, "cannot remove unused spill directories");
        }
    }
}
