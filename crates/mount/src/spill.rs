//! The local directories behind the `<database>.duckdb.tmp` links, where queries spill.
//!
//! DuckDB 1.5 instances that share a spill directory return wrong results, so each process gets its
//! own for each snapshot directory. Its name is `<pid>-<start time>-<hash>`, which is the same
//! after a resume.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use pagelayer_core::Checksum;
use pagelayer_core::disk::create_private_directory;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, XattrFlags, setxattr, utimensat};
use rustix::process::geteuid;

use crate::process::ProcessId;

/// An empty directory is removed after this long without use; the next `readlink` recreates it.
const EMPTY_DIRECTORY_TIMEOUT: Duration = Duration::from_secs(60);
/// The exit of a caller outside the PID namespace is invisible, so its files go after this long.
const UNKNOWN_PROCESS_TIMEOUT: Duration = Duration::from_secs(86_400);

pub struct SpillDirectories {
    root_path: PathBuf,
    /// The canonical `root_path`, once it exists. A full disk delays that until the first spill.
    root: OnceLock<PathBuf>,
    group_id: Option<u32>,
    /// Keeps other members of the group from guessing a directory's name.
    secret: u64,
    /// Orders the creation and the removal of empty directories.
    lock: Mutex<()>,
    /// Each directory's modification time, and the boot time at which that was first seen. The wall
    /// clock may jump, so a modification time shows only that a directory was used, and not when.
    modifications: Mutex<BTreeMap<PathBuf, (SystemTime, Duration)>>,
}

impl SpillDirectories {
    /// `root` is used by this mount alone.
    pub fn open(root: &Path, group_id: Option<u32>, secret: u64) -> anyhow::Result<Self> {
        let directories = Self {
            root_path: std::path::absolute(root)?,
            root: OnceLock::new(),
            group_id,
            secret,
            lock: Mutex::default(),
            modifications: Mutex::default(),
        };
        if let Err(error) = directories.get_or_create_root() {
            let kind = error.downcast_ref().map(io::Error::kind);
            if !matches!(
                kind,
                Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
            ) {
                return Err(error);
            }
            tracing::warn!("{error:#}: queries cannot spill until the disk has free space");
        }
        Ok(directories)
    }

    fn get_or_create_root(&self) -> anyhow::Result<&Path> {
        if let Some(root) = self.root.get() {
            return Ok(root);
        }
        let (root, group_id) = (self.root_path.as_path(), self.group_id);
        let prepare_root = || {
            if let (Some(parent), Some(_)) = (root.parent(), group_id) {
                // Members of the group must pass through any directory that is created here.
                fs::DirBuilder::new()
                    .recursive(true)
                    .mode(0o711)
                    .create(parent)?;
            }
            create_private_directory(root)?;
            let metadata = fs::symlink_metadata(root)?;
            ensure!(
                metadata.is_dir() && metadata.uid() == geteuid().as_raw(),
                "expected a directory owned by user {}",
                geteuid().as_raw()
            );
            match group_id {
                Some(group_id) => grant_group_access(root, group_id, 0o1).with_context(|| {
                    format!("cannot grant access to group {group_id}: add the mount's user to that group, or set --spill-dir on a file system with POSIX ACLs")
                })?,
                None => fs::set_permissions(root, fs::Permissions::from_mode(0o700))?,
            }
            Ok(root.canonicalize()?)
        };
        let root = prepare_root().with_context(|| format!("spill directory {}", root.display()))?;
        Ok(self.root.get_or_init(|| root))
    }

    /// Returns the directory of one caller for `link_path`, and creates it if it is missing.
    pub fn create_directory(
        &self,
        process: Option<ProcessId>,
        user_id: u32,
        link_path: &str,
    ) -> io::Result<PathBuf> {
        let (pid, start_ticks) = process.map_or((0, 0), |id| (id.pid, id.start_ticks));
        let key = format!("{} {pid} {start_ticks} {user_id} {link_path}", self.secret);
        let hash = Checksum::compute(key.as_bytes());
        let root = (self.get_or_create_root())
            .map_err(|error| error.downcast().unwrap_or_else(io::Error::other))?;
        let path = root.join(format!("{pid}-{start_ticks}-{hash}"));
        let _guard = self.lock.lock();
        match fs::DirBuilder::new().mode(0o700).create(&path) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        if geteuid().is_root() {
            chown(&path, Some(user_id), None)?;
        } else if geteuid().as_raw() != user_id
            && let Some(group_id) = self.group_id
        {
            // Only root can give a directory away.
            grant_group_access(&path, group_id, 0o7)?;
        }
        let now = Timespec {
            tv_sec: 0,
            tv_nsec: UTIME_NOW,
        };
        let times = Timestamps {
            last_access: now,
            last_modification: now,
        };
        utimensat(CWD, &path, &times, AtFlags::empty())?;
        Ok(path)
    }

    /// Removes the directories of exited processes, and empty ones that are no longer used.
    pub fn remove_unused(&self, boot_time: Duration) -> io::Result<()> {
        let Some(root) = self.root.get() else {
            return Ok(());
        };
        let mut modifications = self.modifications.lock();
        modifications.retain(|path, _| path.exists());
        for entry in fs::read_dir(root)? {
            let entry = entry?;
            let Some(process) = entry.file_name().to_str().and_then(parse_process_id) else {
                continue;
            };
            let path = entry.path();
            let guard = self.lock.lock();
            let modified_at = fs::symlink_metadata(&path)?.modified()?;
            let modification =
                (modifications.entry(path.clone())).or_insert((modified_at, boot_time));
            if modification.0 != modified_at {
                *modification = (modified_at, boot_time);
            }
            let idle_time = boot_time.saturating_sub(modification.1);
            if idle_time > EMPTY_DIRECTORY_TIMEOUT && fs::remove_dir(&path).is_ok() {
                continue;
            }
            drop(guard);
            let is_abandoned = match process.pid {
                0 => idle_time > UNKNOWN_PROCESS_TIMEOUT,
                _ => !process.is_running(),
            };
            if is_abandoned && let Err(error) = fs::remove_dir_all(&path) {
                tracing::warn!(%error, path = %path.display(), "cannot remove a spill directory");
            }
        }
        Ok(())
    }

    /// Removes every directory, at unmount.
    pub fn remove_all(&self) -> io::Result<()> {
        self.root.get().map_or(Ok(()), fs::remove_dir_all)
    }
}

/// Gives the owner of `directory` all permissions, `group_id` the `permission_bits`, and others none.
/// Only root or a member can assign a group to a file, so any other user sets an ACL.
fn grant_group_access(directory: &Path, group_id: u32, permission_bits: u16) -> io::Result<()> {
    // From linux/posix_acl.h and linux/posix_acl_xattr.h.
    const ACL_VERSION: u32 = 2;
    const ACL_USER_OBJ: u16 = 0x01;
    const ACL_GROUP_OBJ: u16 = 0x04;
    const ACL_GROUP: u16 = 0x08;
    const ACL_MASK: u16 = 0x10;
    const ACL_OTHER: u16 = 0x20;
    const ACL_UNDEFINED_ID: u32 = u32::MAX;
    if chown(directory, None, Some(group_id)).is_ok() {
        let mode = 0o700 | u32::from(permission_bits) << 3;
        return fs::set_permissions(directory, fs::Permissions::from_mode(mode));
    }
    let mut acl = ACL_VERSION.to_le_bytes().to_vec();
    for (tag, bits, id) in [
        (ACL_USER_OBJ, 0o7, ACL_UNDEFINED_ID),
        (ACL_GROUP_OBJ, 0, ACL_UNDEFINED_ID),
        (ACL_GROUP, permission_bits, group_id),
        (ACL_MASK, permission_bits, ACL_UNDEFINED_ID),
        (ACL_OTHER, 0, ACL_UNDEFINED_ID),
    ] {
        acl.extend([tag.to_le_bytes(), bits.to_le_bytes()].as_flattened());
        acl.extend(id.to_le_bytes());
    }
    Ok(setxattr(
        directory,
        "system.posix_acl_access",
        &acl,
        XattrFlags::empty(),
    )?)
}

fn parse_process_id(directory_name: &str) -> Option<ProcessId> {
    let mut fields = directory_name.split('-');
    Some(ProcessId {
        pid: fields.next()?.parse().ok()?,
        start_ticks: fields.next()?.parse().ok()?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directories_expire_by_boot_time_regardless_of_the_wall_clock() {
        let root = tempfile::tempdir().unwrap();
        let spill = SpillDirectories::open(root.path(), None, 0).unwrap();
        let create_directory =
            |link_path| (spill.create_directory(None, geteuid().as_raw(), link_path)).unwrap();
        let paths = ["empty", "idle", "used"].map(create_directory);
        for path in &paths[1..] {
            fs::write(path.join("block"), "rows").unwrap();
        }
        // As after a forward jump of the wall clock.
        for path in &paths {
            let directory = fs::File::open(path).unwrap();
            directory.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        }
        let list_survivors = |elapsed_time| {
            let start_time = 2 * UNKNOWN_PROCESS_TIMEOUT;
            spill.remove_unused(start_time + elapsed_time).unwrap();
            paths.each_ref().map(|path| path.exists())
        };
        assert_eq!(list_survivors(Duration::ZERO), [true; 3]);
        assert_eq!(
            list_survivors(2 * EMPTY_DIRECTORY_TIMEOUT),
            [false, true, true]
        );
        create_directory("used");
        assert_eq!(
            list_survivors(2 * UNKNOWN_PROCESS_TIMEOUT),
            [false, false, true]
        );
    }
}
