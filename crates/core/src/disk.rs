//! A flat directory of files. Calls block, so async code uses `Environment::run_blocking`.
//!
//! Written bytes are durable after [`DiskFile::sync`]; created, renamed and removed names are
//! durable after [`Disk::sync_directory`]. A crash may lose or tear anything else.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::FallocateFlags;
use rustix::io::{Errno, ReadWriteFlags};

pub trait Disk: Send + Sync + 'static {
    /// Opens `name` for reading and writing, and creates it if it is missing.
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Returns the file names in ascending order.
    fn list(&self) -> io::Result<Vec<String>>;
    fn rename(&self, source_name: &str, target_name: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;
    fn available_bytes(&self) -> io::Result<u64>;
}

pub trait DiskFile: Send + Sync + 'static {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Returns the bytes if they can be read without waiting for the device. Never blocks.
    fn try_read_cached(&self, _offset: u64, _length: usize) -> Option<Vec<u8>> {
        None
    }
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn size(&self) -> io::Result<u64>;
    fn set_size(&self, size_bytes: u64) -> io::Result<()>;
    /// The space that the file occupies, without its holes.
    fn allocated_bytes(&self) -> io::Result<u64>;
    /// Frees a range, which then reads as zeros.
    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
}

/// A directory of the local file system, locked against other processes.
pub struct LocalDisk {
    path: PathBuf,
    directory: File,
}

impl LocalDisk {
    /// Creates `path` with mode 0700 if it is missing.
    pub fn open_directory(path: &Path) -> io::Result<Self> {
        let add_path = |error: io::Error| {
            io::Error::new(
                error.kind(),
                format!("directory {}: {error}", path.display()),
            )
        };
        create_private_directory(path).map_err(add_path)?;
        let directory = File::open(path).map_err(add_path)?;
        directory.try_lock().map_err(|error| match error {
            fs::TryLockError::WouldBlock => add_path(io::Error::new(
                io::ErrorKind::ResourceBusy,
                "in use by another process",
            )),
            fs::TryLockError::Error(error) => add_path(error),
        })?;
        Ok(Self {
            path: path.to_owned(),
            directory,
        })
    }
}

/// A device reports a bad sector as `EIO`, and a file system its own damage as one of the others.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN)
    )
}

/// Durably creates `path` and its missing ancestors with mode 0700.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_count = path
        .ancestors()
        .take_while(|ancestor| !ancestor.exists())
        .count();
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&path)?;
    path.ancestors()
        .skip(1)
        .take(missing_count)
        .try_for_each(|parent| File::open(parent)?.sync_all())
}

impl Disk for LocalDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(self.path.join(name))?;
        Ok(Arc::new(LocalFile(file)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort();
        Ok(names)
    }

    fn rename(&self, source_name: &str, target_name: &str) -> io::Result<()> {
        fs::rename(self.path.join(source_name), self.path.join(target_name))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn available_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        Ok(statistics.f_bavail * statistics.f_frsize)
    }
}

struct LocalFile(File);

impl DiskFile for LocalFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn try_read_cached(&self, offset: u64, length: usize) -> Option<Vec<u8>> {
        let read = |buffer: &mut [u8], offset| {
            let buffers = &mut [io::IoSliceMut::new(buffer)];
            rustix::io::preadv2(&self.0, buffers, offset, ReadWriteFlags::NOWAIT).ok()
        };
        // The probe avoids allocating for a miss, or on a file system without `RWF_NOWAIT`.
        read(&mut [0], offset)?;
        let mut buffer = vec![0; length];
        (read(&mut buffer, offset)? == length).then_some(buffer)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn set_size(&self, size_bytes: u64) -> io::Result<()> {
        self.0.set_len(size_bytes)
    }

    fn allocated_bytes(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.blocks() * 512)
    }

    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        Ok(rustix::fs::fallocate(
            &self.0,
            FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            offset,
            length,
        )?)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}
