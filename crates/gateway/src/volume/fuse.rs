//! Serves a [`Volume`] to the engine as a private FUSE directory.
//!
//! The gateway never opens a path below the mount point: a process that uses its own FUSE mount
//! can become unkillable.

use std::ffi::OsStr;
use std::io;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use fuser::{
    BackgroundSession, Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation,
    INodeNo, InitFlags, KernelConfig, LockOwner, Mode, MountOption, OpenAccMode, OpenFlags, Owner,
    RenameFlags, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry,
    ReplyOpen, ReplyStatx, ReplyWrite, ReplyXattr, Request, SecurityContext, SetAttr, StatxMask,
    WriteFlags,
};
use pagelayer_core::FileId;
use tokio::runtime::Handle;

use super::{FileError, Inode, Volume};

/// Every change goes through the kernel, so its cached names and sizes never go stale.
const CACHE_DURATION: Duration = Duration::from_secs(3600);
/// Large enough that the kernel never splits the write of a block, whatever its alignment.
const MAX_WRITE_BYTES: u32 = 1024 * 1024;
const THREAD_COUNT: usize = 8;
const OPEN_FLAGS: FopenFlags = FopenFlags::FOPEN_DIRECT_IO.union(FopenFlags::FOPEN_NOFLUSH);

/// Dropping it unmounts, and blocks until the engine has closed its files or 5 s have passed.
pub struct VolumeMount {
    _session: BackgroundSession,
}

impl VolumeMount {
    /// Blocks. Call it where a tokio runtime is current.
    pub fn mount(volume: Volume, database_name: &str, directory: &Path) -> io::Result<Self> {
        let mut config = fuser::Config::default();
        config.mount_options = vec![
            MountOption::FSName("pagelayer-volume".to_owned()),
            MountOption::NoAtime,
            MountOption::NoExec,
        ];
        config.n_threads = Some(THREAD_COUNT);
        let file_system = VolumeFileSystem {
            volume,
            database_name: database_name.to_owned(),
            runtime: Handle::current(),
        };
        let session = fuser::Session::new(file_system, directory, &config)?;
        Ok(Self {
            _session: session.spawn()?,
        })
    }
}

struct VolumeFileSystem {
    volume: Volume,
    database_name: String,
    runtime: Handle,
}

impl From<FileError> for Errno {
    fn from(error: FileError) -> Self {
        match error {
            FileError::NotFound => Self::ENOENT,
            FileError::NotPermitted => Self::EPERM,
            FileError::TermEnded(_) => Self::EIO,
        }
    }
}

fn to_inode(number: INodeNo) -> Inode {
    Inode(number.0 - INodeNo::ROOT.0)
}

fn to_number(inode: Inode) -> INodeNo {
    INodeNo(inode.0 + INodeNo::ROOT.0)
}

fn get_attributes(volume: &Volume, number: INodeNo) -> Result<FileAttr, FileError> {
    let (kind, perm, size) = match number {
        INodeNo::ROOT => (FileType::Directory, 0o700, 0),
        _ => (
            FileType::RegularFile,
            0o600,
            volume.get_file_size(to_inode(number))?,
        ),
    };
    Ok(FileAttr {
        ino: number,
        size,
        blocks: size.div_ceil(512),
        atime: UNIX_EPOCH,
        mtime: UNIX_EPOCH,
        ctime: UNIX_EPOCH,
        crtime: UNIX_EPOCH,
        kind,
        perm,
        nlink: 1,
        uid: rustix::process::geteuid().as_raw(),
        gid: rustix::process::getegid().as_raw(),
        rdev: 0,
        blksize: 4096,
        flags: 0,
    })
}

fn reply_attributes(reply: ReplyAttr, result: Result<FileAttr, FileError>) {
    match result {
        Ok(attributes) => reply.attr(&CACHE_DURATION, &attributes),
        Err(error) => reply.error(error.into()),
    }
}

fn reply_empty(reply: ReplyEmpty, result: Result<(), FileError>) {
    match result {
        Ok(()) => reply.ok(),
        Err(error) => reply.error(error.into()),
    }
}

impl VolumeFileSystem {
    /// Any name but those of the engine's files gives `error`.
    fn parse_name(&self, name: &OsStr, error: FileError) -> Result<FileId, FileError> {
        name.to_str()
            .and_then(|name| FileId::from_file_name(&self.database_name, name))
            .ok_or(error)
    }

    fn run_operation(&self, operation: impl Future<Output = ()> + Send + 'static) {
        pagelayer_core::task::poll_or_spawn(&self.runtime, operation);
    }
}

impl Filesystem for VolumeFileSystem {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        if !config.capabilities().contains(InitFlags::FUSE_MAX_PAGES) {
            return Err(io::Error::other(
                "the kernel lacks FUSE_MAX_PAGES (Linux 4.20), which atomic block writes need",
            ));
        }
        config
            .set_max_write(MAX_WRITE_BYTES)
            .map(drop)
            .map_err(|limit| {
                io::Error::other(format!(
                    "FUSE refused max_write {MAX_WRITE_BYTES}: the limit is {limit}"
                ))
            })
    }

    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let inode = match self.parse_name(name, FileError::NotFound) {
            Ok(name) => self.volume.find_file(name),
            Err(_) => {
                Volume::parse_snapshot_file_name(&self.database_name, &name.to_string_lossy())
            }
        };
        let result = (inode.ok_or(FileError::NotFound))
            .and_then(|inode| get_attributes(&self.volume, to_number(inode)));
        match result {
            Ok(attributes) => reply.entry(&CACHE_DURATION, &attributes, Generation(0)),
            Err(error) => reply.error(error.into()),
        }
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply_attributes(reply, get_attributes(&self.volume, number));
    }

    fn setattr(
        &self,
        _: &Request,
        number: INodeNo,
        changes: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let volume = self.volume.clone();
        self.run_operation(async move {
            let result = match changes.size {
                Some(size_bytes) => volume.set_file_size(to_inode(number), size_bytes).await,
                None => Ok(()),
            };
            reply_attributes(reply, result.and_then(|()| get_attributes(&volume, number)));
        });
    }

    fn create(
        &self,
        _: &Request,
        _: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let result = self
            .parse_name(name, FileError::NotPermitted)
            .and_then(|name| {
                let inode = self.volume.create_file(name);
                self.volume.open_file(inode)?;
                get_attributes(&self.volume, to_number(inode))
            });
        match result {
            Ok(attributes) => reply.created(
                &CACHE_DURATION,
                &attributes,
                Generation(0),
                FileHandle(0),
                OPEN_FLAGS,
            ),
            Err(error) => reply.error(error.into()),
        }
    }

    fn open(&self, _: &Request, number: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let inode = to_inode(number);
        // DuckDB replays a WAL in reads of 4 KiB, which the page cache merges. The kernel drops the
        // file's cached pages at each such open.
        let is_replay = flags.acc_mode() == OpenAccMode::O_RDONLY && self.volume.is_wal_file(inode);
        match self.volume.open_file(inode) {
            Ok(()) if is_replay => reply.opened(FileHandle(0), FopenFlags::FOPEN_NOFLUSH),
            Ok(()) => reply.opened(FileHandle(0), OPEN_FLAGS),
            Err(error) => reply.error(error.into()),
        }
    }

    fn release(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.volume.close_file(to_inode(number));
        reply.ok();
    }

    fn read(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let volume = self.volume.clone();
        self.run_operation(async move {
            match volume.read(to_inode(number), offset, size as usize).await {
                Ok(bytes) => reply.data(&bytes),
                Err(error) => reply.error(error.into()),
            }
        });
    }

    /// The kernel has already turned `O_APPEND` into an offset.
    fn write(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (volume, data) = (self.volume.clone(), Bytes::copy_from_slice(data));
        self.run_operation(async move {
            let length = data.len() as u32;
            match volume.write(to_inode(number), offset, data).await {
                Ok(()) => reply.written(length),
                Err(error) => reply.error(error.into()),
            }
        });
    }

    /// The sequencer makes a commit durable before anyone learns of it. `ENOSYS` tells the kernel
    /// to report success without sending further requests.
    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.error(Errno::ENOSYS);
    }

    /// The kernel asks before a write, and stops asking after `ENOSYS`.
    fn getxattr(&self, _: &Request, _: INodeNo, _: &OsStr, _: u32, reply: ReplyXattr) {
        reply.error(Errno::ENOSYS);
    }

    /// After `ENOSYS` the kernel uses `getattr`. The default implementation logs a warning.
    fn statx(
        &self,
        _: &Request,
        _: INodeNo,
        _: Option<FileHandle>,
        _: StatxMask,
        reply: ReplyStatx,
    ) {
        reply.error(Errno::ENOSYS);
    }

    fn unlink(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = self.parse_name(name, FileError::NotFound);
        reply_empty(reply, name.and_then(|name| self.volume.unlink_file(name)));
    }

    fn rename(
        &self,
        _: &Request,
        _: INodeNo,
        source: &OsStr,
        _: INodeNo,
        target: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        if !flags.is_empty() {
            return reply.error(Errno::EINVAL);
        }
        let result = self
            .parse_name(source, FileError::NotFound)
            .and_then(|source| {
                let target = self.parse_name(target, FileError::NotPermitted)?;
                self.volume.rename_file(source, target)
            });
        reply_empty(reply, result);
    }

    fn readdir(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        for name in FileId::ALL.into_iter().skip(offset as usize) {
            if let Some(inode) = self.volume.find_file(name) {
                let file_name = name.file_name(&self.database_name);
                if reply.add(
                    to_number(inode),
                    name as u64 + 1,
                    FileType::RegularFile,
                    file_name,
                ) {
                    break;
                }
            }
        }
        reply.ok();
    }
}
