//! Translates FUSE requests into [`Namespace`] operations, and sets what the kernel may cache.
//!
//! Each operation is polled once on the FUSE thread, and moves to the runtime only if it must wait.
//! A hit therefore costs no further thread switch.

use std::ffi::OsStr;
use std::io::{self, IoSlice};
use std::os::unix::ffi::OsStrExt;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use fuser::{
    Errno, FileAttr, FileHandle, FileType, FopenFlags, Generation, INodeNo, InitFlags, IoctlFlags,
    KernelConfig, LockOwner, LockType, OpenAccMode, OpenFlags, ReplyAttr, ReplyData,
    ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyLock, ReplyOpen, ReplyXattr, Request,
};
use pagelayer_client::slice_file::{COMMAND_NUMBER, COMMAND_TYPE, LEASE_COMMAND_NUMBER};
use pagelayer_core::task::poll_or_spawn;
use pagelayer_core::{SnapshotSelector, Timestamp};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::process::{getegid, geteuid};

use crate::inode::FileInode;
use crate::namespace::{Entry, Namespace};
use crate::nodes::{DatabaseNode, Node, NodeTable};
use crate::open_file::ReadMode;
use crate::options::KernelCacheMode;
use crate::slices::Slice;

const IMMUTABLE_TIMEOUT: Duration = Duration::from_secs(365 * 86_400);
/// How long a dropped database, a deleted snapshot or a removed tag may still be found by name.
const DELETABLE_TIMEOUT: Duration = Duration::from_secs(1);
/// Covers the many lookups of one ATTACH. The kernel frees an expired entry when its file is closed.
const SLICE_TIMEOUT: Duration = Duration::from_millis(10);
/// Covers the kernel's timer resolution and the time that the reply takes.
const LEASE_MARGIN: Duration = Duration::from_millis(40);
const MAX_REPLY_DELAY: Duration = Duration::from_millis(20);
/// Also sets the largest read request.
const MAX_REQUEST_BYTES: u32 = 1 << 20;
/// Every read that fills the kernel's cache is a background request.
const MAX_BACKGROUND_REQUEST_COUNT: u16 = 1024;
/// Set in the id of a request that the kernel sends again after a resume.
const RESENT_REQUEST_FLAG: u64 = 1 << 63;
/// Listings do not assign inode numbers; this is libfuse's placeholder.
const UNKNOWN_INODE_NUMBER: INodeNo = INodeNo(0xffff_ffff);

type Listing = Arc<[(String, FileType)]>;

pub struct RequestHandler {
    namespace: Arc<Namespace>,
    runtime: tokio::runtime::Handle,
    group_id: Option<u32>,
    user_and_group_ids: (u32, u32),
    started_at: Timestamp,
    nodes: Mutex<NodeTable>,
    listings: Mutex<FxHashMap<u64, Listing>>,
    /// The minor version and the capabilities from `FUSE_INIT`.
    pub kernel_offer: OnceLock<(u32, u64)>,
}

#[derive(Clone)]
pub struct Filesystem(pub Arc<RequestHandler>);

impl Filesystem {
    pub fn new(namespace: Arc<Namespace>, group_id: Option<u32>) -> Self {
        Self(Arc::new(RequestHandler {
            started_at: namespace.services.environment().wall_time(),
            namespace,
            runtime: tokio::runtime::Handle::current(),
            group_id,
            user_and_group_ids: (geteuid().as_raw(), group_id.unwrap_or(getegid().as_raw())),
            nodes: Mutex::default(),
            listings: Mutex::default(),
            kernel_offer: OnceLock::new(),
        }))
    }

    fn dispatch<F: Future<Output = ()> + Send + 'static>(
        &self,
        operation: impl FnOnce(Arc<RequestHandler>) -> F,
    ) {
        poll_or_spawn(&self.0.runtime, operation(self.0.clone()));
    }
}

/// A request's id is unique for the life of the mount and survives a resume, so it names a handle.
fn derive_handle(request: &Request) -> u64 {
    request.request_id().0 & !RESENT_REQUEST_FLAG
}

impl RequestHandler {
    fn get_node(&self, number: INodeNo) -> Result<Node, Errno> {
        self.nodes.lock().get_node(number).ok_or(Errno::ESTALE)
    }

    fn create_attributes(
        &self,
        number: INodeNo,
        kind: FileType,
        size: u64,
        modified_at: Timestamp,
    ) -> FileAttr {
        let time = UNIX_EPOCH + modified_at.duration_since(Timestamp(0));
        let owner_mode = if kind == FileType::RegularFile {
            0o400
        } else {
            0o500
        };
        let group_mode = if self.group_id.is_some() {
            owner_mode >> 3
        } else {
            0
        };
        FileAttr {
            ino: number,
            size,
            blocks: size.div_ceil(512),
            atime: time,
            mtime: time,
            ctime: time,
            crtime: time,
            kind,
            perm: if kind == FileType::Symlink {
                0o777
            } else {
                owner_mode | group_mode
            },
            nlink: 1,
            uid: self.user_and_group_ids.0,
            gid: self.user_and_group_ids.1,
            rdev: 0,
            blksize: 256 * 1024,
            flags: 0,
        }
    }

    fn get_node_attributes(&self, number: INodeNo, node: &Node) -> FileAttr {
        let modified_at = match node {
            Node::InDatabase(_, DatabaseNode::Snapshot { sealed_at, .. }) => *sealed_at,
            _ => self.started_at,
        };
        self.create_attributes(number, node.get_file_type(), 0, modified_at)
    }

    /// They need not expire with the lease, because every read of a slice reaches this process.
    fn get_slice_attributes(&self, slice: &Slice) -> FileAttr {
        self.create_attributes(
            slice.number,
            FileType::RegularFile,
            slice.overlay.size_bytes,
            self.started_at,
        )
    }

    /// Passes a file's attributes, and a timeout that ends before its lease does, to `reply` (I11).
    fn reply_with_file_attributes(
        &self,
        inode: &FileInode,
        reply: impl FnOnce(Result<(Duration, FileAttr), Errno>),
    ) {
        let services = &self.namespace.services;
        let started_at = services.get_boot_time();
        let Ok(remaining_time) = inode.lease.get_remaining_time() else {
            return reply(Err(Errno::ESTALE));
        };
        let size = inode.record.file_sizes[inode.file].unwrap_or(0);
        let mut attributes =
            self.create_attributes(inode.number, FileType::RegularFile, size, inode.modified_at);
        attributes.ctime = UNIX_EPOCH + inode.record.sealed_at.duration_since(Timestamp(0));
        reply(Ok((
            remaining_time.saturating_sub(LEASE_MARGIN),
            attributes,
        )));
        // The kernel starts the timeout when it receives the reply.
        if services.get_boot_time() > started_at + MAX_REPLY_DELAY
            || inode.lease.get_remaining_time().is_err()
        {
            services.invalidate_attributes(inode.number);
        }
    }

    async fn look_up(
        &self,
        parent: INodeNo,
        name: Option<String>,
        thread_id: u32,
        reply: ReplyEntry,
    ) {
        let entry = async {
            let name = name.ok_or(Errno::ENOENT)?;
            self.namespace
                .look_up(&self.get_node(parent)?, &name, thread_id)
                .await
        };
        match entry.await {
            Ok(Entry::Node(node)) => {
                let allocate_number = || self.namespace.services.allocate_inode_number();
                let number = self.nodes.lock().record_lookup(&node, allocate_number);
                // Only the name of a link is cached. The kernel asks for its target every time.
                let entry_timeout = match &node {
                    Node::InDatabase(_, DatabaseNode::Link(SnapshotSelector::Latest)) => {
                        IMMUTABLE_TIMEOUT
                    }
                    Node::InDatabase(
                        _,
                        DatabaseNode::Top | DatabaseNode::Link(_) | DatabaseNode::Snapshot { .. },
                    ) => DELETABLE_TIMEOUT,
                    _ => IMMUTABLE_TIMEOUT,
                };
                let attributes = self.get_node_attributes(number, &node);
                reply.entry_with_ttls(
                    &IMMUTABLE_TIMEOUT,
                    &entry_timeout,
                    &attributes,
                    Generation(0),
                );
            }
            Ok(Entry::File(inode)) => {
                self.reply_with_file_attributes(&inode, |result| match result {
                    Ok((timeout, attributes)) => {
                        reply.entry_with_ttls(
                            &timeout,
                            &DELETABLE_TIMEOUT,
                            &attributes,
                            Generation(0),
                        );
                    }
                    Err(errno) => reply.error(errno),
                })
            }
            Ok(Entry::Slice(slice)) => reply.entry(
                &SLICE_TIMEOUT,
                &self.get_slice_attributes(&slice),
                Generation(0),
            ),
            // Inode number 0 lets the kernel cache the absence.
            Ok(Entry::Absent) => {
                let attributes = self.get_node_attributes(INodeNo(0), &Node::Root);
                reply.entry(&IMMUTABLE_TIMEOUT, &attributes, Generation(0));
            }
            Err(errno) => reply.error(errno),
        }
    }

    /// Lists the directory at offset 0, and serves later offsets from that listing.
    async fn get_listing(
        &self,
        number: INodeNo,
        handle: u64,
        offset: u64,
    ) -> Result<Listing, Errno> {
        if offset > 0 {
            return self
                .listings
                .lock()
                .get(&handle)
                .cloned()
                .ok_or(Errno::ESTALE);
        }
        let entries = self
            .namespace
            .list_directory(&self.get_node(number)?)
            .await?;
        let dot_entries = [".", ".."].map(|name| (name.to_owned(), FileType::Directory));
        let listing: Listing = dot_entries.into_iter().chain(entries).collect();
        self.listings.lock().insert(handle, listing.clone());
        Ok(listing)
    }
}

impl fuser::Filesystem for Filesystem {
    fn init(&mut self, _request: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let capabilities = config.capabilities();
        config
            .add_capabilities(InitFlags::FUSE_AUTO_INVAL_DATA)
            .map_err(|_| {
                io::Error::other(
                    "the kernel's FUSE lacks AUTO_INVAL_DATA, which lease expiry needs",
                )
            })?;
        // The remaining settings affect only speed and metrics.
        let _ = config.add_capabilities(InitFlags::FUSE_POSIX_LOCKS);
        let _ = config.add_capabilities(InitFlags::FUSE_PARALLEL_DIROPS);
        let _ = config.set_max_write(MAX_REQUEST_BYTES);
        let _ = config.set_max_background(MAX_BACKGROUND_REQUEST_COUNT);
        self.0
            .kernel_offer
            .get_or_init(|| (config.kernel_abi().1, capabilities.bits()));
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (name, thread_id) = (name.to_str().map(str::to_owned), request.pid());
        self.dispatch(
            |handler| async move { handler.look_up(parent, name, thread_id, reply).await },
        );
    }

    fn forget(&self, _request: &Request, number: INodeNo, lookup_count: u64) {
        match self.0.namespace.find_inode(number) {
            Some((inode, pool)) => pool.forget_inode(&inode, lookup_count),
            None => self.0.nodes.lock().forget(number, lookup_count),
        }
    }

    fn getattr(
        &self,
        _request: &Request,
        number: INodeNo,
        _handle: Option<FileHandle>,
        reply: ReplyAttr,
    ) {
        let send_reply = |result: Result<(Duration, FileAttr), Errno>| match result {
            Ok((timeout, attributes)) => reply.attr(&timeout, &attributes),
            Err(errno) => reply.error(errno),
        };
        if let Some(slice) = self.0.namespace.slices.find_by_number(number) {
            return send_reply(Ok((IMMUTABLE_TIMEOUT, self.0.get_slice_attributes(&slice))));
        }
        let inode = self.0.namespace.inodes.read().get(&number).cloned();
        match inode {
            Some(inode) => self.0.reply_with_file_attributes(&inode, send_reply),
            None => send_reply(
                (self.0.get_node(number))
                    .map(|node| (IMMUTABLE_TIMEOUT, self.0.get_node_attributes(number, &node))),
            ),
        }
    }

    fn readlink(&self, request: &Request, number: INodeNo, reply: ReplyData) {
        let (thread_id, user_id) = (request.pid(), request.uid());
        self.dispatch(|handler| async move {
            let target = async {
                let user_id = user_id.ok_or(Errno::EACCES)?;
                handler
                    .namespace
                    .read_link(&handler.get_node(number)?, thread_id, user_id)
                    .await
            };
            match target.await {
                Ok(target) => reply.data(target.as_os_str().as_bytes()),
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn open(
        &self,
        request: &Request,
        number: INodeNo,
        flags: OpenFlags,
        _kill_suid_gid: bool,
        reply: ReplyOpen,
    ) {
        if flags.acc_mode() != OpenAccMode::O_RDONLY {
            return reply.error(Errno::EROFS);
        }
        let (handle, thread_id) = (derive_handle(request), request.pid());
        if self.0.namespace.slices.open_slice(number, handle) {
            let flags = FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_NOFLUSH;
            return reply.opened(FileHandle(handle), flags);
        }
        let cache_flag = match self.0.namespace.services.options.kernel_cache {
            KernelCacheMode::Off => FopenFlags::FOPEN_DIRECT_IO,
            KernelCacheMode::PerSnapshot => FopenFlags::FOPEN_KEEP_CACHE,
        };
        self.dispatch(|handler| async move {
            match handler.namespace.open_file(number, handle, thread_id).await {
                Ok(()) => reply.opened(FileHandle(handle), cache_flag | FopenFlags::FOPEN_NOFLUSH),
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn read(
        &self,
        _request: &Request,
        _number: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u32,
        flags: OpenFlags,
        _lock_owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let namespace = &self.0.namespace;
        let file = namespace.open_files.read().get(&handle.0).cloned();
        let (file, slice) = match file {
            Some(file) => (file, None),
            None => match namespace.slices.find_by_handle(handle.0) {
                Some(slice) => (slice.source.clone(), Some(slice)),
                None => return reply.error(Errno::ESTALE),
            },
        };
        self.dispatch(|handler| async move {
            let mode = match &slice {
                Some(slice) => ReadMode::Slice(&slice.overlay),
                None if flags.0 & libc::O_DIRECT != 0 => ReadMode::Direct,
                None => ReadMode::Buffered,
            };
            match file
                .read(&handler.namespace.services, offset, length, mode)
                .await
            {
                Ok(parts) => {
                    let slices: Vec<_> = parts.iter().map(|part| IoSlice::new(part)).collect();
                    reply.data_vectored(&slices);
                    let byte_count = parts.iter().map(|part| part.len() as u64).sum();
                    metrics::counter!("pagelayer_mount_read_bytes_total").increment(byte_count);
                }
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn release(
        &self,
        _request: &Request,
        _number: INodeNo,
        handle: FileHandle,
        _flags: OpenFlags,
        _lock_owner: Option<LockOwner>,
        _flush: bool,
        reply: ReplyEmpty,
    ) {
        self.0.namespace.close_file(handle.0);
        reply.ok();
    }

    fn ioctl(
        &self,
        _request: &Request,
        _number: INodeNo,
        handle: FileHandle,
        _flags: IoctlFlags,
        command: u32,
        argument: &[u8],
        _output_bytes: u32,
        reply: ReplyIoctl,
    ) {
        let namespace = &self.0.namespace;
        let file = namespace.open_files.read().get(&handle.0).cloned();
        let result = match (file, (command as u16).to_be_bytes()) {
            (Some(file), [COMMAND_TYPE, COMMAND_NUMBER]) => {
                (namespace.slices.add_chunk(handle.0, file, argument)).map(|()| 0)
            }
            (Some(file), [COMMAND_TYPE, LEASE_COMMAND_NUMBER]) => {
                let remaining_time = file
                    .target
                    .inode
                    .lease
                    .get_remaining_time()
                    .unwrap_or_default();
                let milliseconds = remaining_time.saturating_sub(LEASE_MARGIN).as_millis();
                Ok(milliseconds.try_into().unwrap_or(i32::MAX))
            }
            _ => Err(Errno::ENOTTY),
        };
        match result {
            Ok(value) => reply.ioctl(value, &[]),
            Err(errno) => reply.error(errno),
        }
    }

    /// A write lock needs a writable descriptor, so no lock conflicts with another.
    fn setlk(
        &self,
        _request: &Request,
        _number: INodeNo,
        handle: FileHandle,
        _lock_owner: LockOwner,
        _start: u64,
        _end: u64,
        _lock_type: LockType,
        _process_id: u32,
        _may_wait: bool,
        reply: ReplyEmpty,
    ) {
        let file = self.0.namespace.open_files.read().get(&handle.0).cloned();
        if let Some(reader) = file.as_ref().and_then(|file| file.reader.as_ref()) {
            reader.record_lock();
        }
        reply.ok();
    }

    fn getlk(
        &self,
        _request: &Request,
        _number: INodeNo,
        _handle: FileHandle,
        _lock_owner: LockOwner,
        start: u64,
        end: u64,
        _lock_type: LockType,
        reply: ReplyLock,
    ) {
        reply.locked(start, end, LockType::Unlock, 0);
    }

    fn opendir(&self, request: &Request, number: INodeNo, _flags: OpenFlags, reply: ReplyOpen) {
        match self.0.get_node(number) {
            Ok(_) => reply.opened(FileHandle(derive_handle(request)), FopenFlags::empty()),
            Err(errno) => reply.error(errno),
        }
    }

    fn readdir(
        &self,
        _request: &Request,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        self.dispatch(|handler| async move {
            let listing = match handler.get_listing(number, handle.0, offset).await {
                Ok(listing) => listing,
                Err(errno) => return reply.error(errno),
            };
            for (index, (name, kind)) in listing.iter().enumerate().skip(offset as usize) {
                if reply.add(UNKNOWN_INODE_NUMBER, index as u64 + 1, *kind, name) {
                    break;
                }
            }
            reply.ok();
        });
    }

    fn releasedir(
        &self,
        _request: &Request,
        _number: INodeNo,
        handle: FileHandle,
        _flags: OpenFlags,
        reply: ReplyEmpty,
    ) {
        self.0.listings.lock().remove(&handle.0);
        reply.ok();
    }

    fn getxattr(
        &self,
        _request: &Request,
        _number: INodeNo,
        _name: &OsStr,
        _size: u32,
        reply: ReplyXattr,
    ) {
        reply.error(Errno::ENOSYS);
    }
}
