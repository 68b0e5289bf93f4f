//! Mounts the file system, or takes over the FUSE connection of a killed process.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use fuser::{InitFlags, MountOption, Session, SessionACL};
use pagelayer_core::mount_table::{list_fuse_mounts, unmount_all_below};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};

use crate::filesystem::Filesystem;
use crate::resume_table::{MountHeader, ResumeTable, StoredRecords};
use crate::supervisor::{Attachment, Supervisor, is_connected};

/// A killed process can take this long to close its descriptors.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(3);
const TAKEOVER_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_FUSE_THREAD_COUNT: usize = 16;
const MAX_SYMLINK_COUNT: usize = 40;

/// Returns the canonical path without sending a request to a file system that is mounted on it.
pub fn resolve_mount_point(path: &Path) -> io::Result<PathBuf> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..MAX_SYMLINK_COUNT {
        let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else {
            return Err(io::Error::other(
                "expected a path that ends in a directory name",
            ));
        };
        let parent = parent.canonicalize()?;
        let resolved = parent.join(name);
        match resolved.read_link() {
            Ok(target) => path = parent.join(target),
            Err(_) => return Ok(resolved),
        }
    }
    Err(Errno::LOOP.into())
}

/// What a killed process left with its supervisor.
pub struct ResumeState {
    pub supervisor: Supervisor,
    pub fuse_device: OwnedFd,
    pub table: ResumeTable,
    pub header: MountHeader,
    pub records: StoredRecords,
}

/// Returns the state of a killed mount with the same settings. Otherwise leaves `mount_point` an
/// empty directory on which nothing is mounted.
pub fn claim_mount_point(
    mount_point: &Path,
    cluster_id: &str,
    group_id: Option<u32>,
) -> anyhow::Result<Option<ResumeState>> {
    let mut attachment = Supervisor::attach(mount_point)?;
    for _ in 0..TAKEOVER_TIMEOUT.div_duration_f64(TAKEOVER_RETRY_DELAY) as u32 {
        if matches!(attachment, Attachment::Busy) {
            std::thread::sleep(TAKEOVER_RETRY_DELAY);
            attachment = Supervisor::attach(mount_point)?;
        }
    }
    let is_mounted = list_fuse_mounts(mount_point)?
        .iter()
        .any(|path| path == mount_point);
    match attachment {
        Attachment::Busy => bail!("another `pagelayer mount` process serves it"),
        Attachment::Attached(supervisor, descriptors) => {
            let fuse_device = descriptors.fuse_device;
            match ResumeTable::open(descriptors.resume_table) {
                Ok((table, header, records))
                    if is_mounted
                        && is_connected(&fuse_device)
                        && can_resume(header.kernel_capabilities)
                        && (header.cluster_id.as_str(), header.group_id)
                            == (cluster_id, group_id) =>
                {
                    return Ok(Some(ResumeState {
                        supervisor,
                        fuse_device,
                        table,
                        header,
                        records,
                    }));
                }
                Ok(_) => {
                    tracing::warn!("replacing a mount that was unmounted or has other settings")
                }
                Err(error) => tracing::warn!(%error, "replacing a mount that cannot be resumed"),
            }
            drop(fuse_device);
            supervisor.stop();
        }
        Attachment::NoSupervisor => {}
    }
    if is_mounted {
        let error = rustix::fs::statvfs(mount_point).err();
        ensure!(
            matches!(error, Some(Errno::NOTCONN | Errno::CONNABORTED)),
            "another file system is mounted on it"
        );
        unmount_all_below(mount_point)?;
    }
    std::fs::create_dir_all(mount_point)?;
    let is_empty = std::fs::read_dir(mount_point)?.next().is_none();
    ensure!(
        is_empty,
        "the directory is not empty, and a mount would hide its files"
    );
    Ok(None)
}

/// Linux 6.9 and later can send again the requests that a killed process had received.
pub fn can_resume(kernel_capabilities: u64) -> bool {
    InitFlags::from_bits_retain(kernel_capabilities).contains(InitFlags::FUSE_HAS_RESEND)
}

fn create_config(group_id: Option<u32>) -> fuser::Config {
    let mut config = fuser::Config::default();
    config.mount_options = vec![
        MountOption::FSName("pagelayer".to_owned()),
        MountOption::RO,
        MountOption::NoAtime,
        MountOption::NoExec,
        MountOption::DefaultPermissions,
    ];
    config.acl = if group_id.is_some() {
        SessionACL::All
    } else {
        SessionACL::Owner
    };
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    config.n_threads = Some(core_count.clamp(2, MAX_FUSE_THREAD_COUNT));
    config
}

pub fn mount_session(
    filesystem: Filesystem,
    mount_point: &Path,
    group_id: Option<u32>,
) -> anyhow::Result<Session<Filesystem>> {
    Session::new(filesystem, mount_point, &create_config(group_id)).context(
        "FUSE mount failed; it needs /dev/fuse and, for users other than root, fusermount3 (package fuse3), and with --group also `user_allow_other` in /etc/fuse.conf",
    )
}

/// fuser expects `FUSE_INIT` on a new descriptor, and the kernel sends it only once. So it is
/// replayed over a socket, which is then replaced by the device.
pub fn resume_session(
    filesystem: Filesystem,
    fuse_device: &OwnedFd,
    header: &MountHeader,
) -> anyhow::Result<Session<Filesystem>> {
    let (sender, receiver) = socketpair(
        AddressFamily::UNIX,
        SocketType::SEQPACKET,
        SocketFlags::CLOEXEC,
        None,
    )?;
    rustix::io::write(&sender, &encode_init_request(header))?;
    let config = create_config(header.group_id);
    let session = Session::from_fd(filesystem, receiver, config.acl, config)?;
    // SAFETY: both descriptors are open, and the session still owns its number afterwards.
    if unsafe {
        libc::dup3(
            fuse_device.as_raw_fd(),
            session.as_fd().as_raw_fd(),
            libc::O_CLOEXEC,
        )
    } < 0
    {
        return Err(io::Error::last_os_error().into());
    }
    session
        .notifier()
        .resend()
        .context("cannot request the unanswered FUSE requests")?;
    Ok(session)
}

/// `fuse_in_header` and `fuse_init_in` of linux/fuse.h, as 32-bit words.
fn encode_init_request(header: &MountHeader) -> Vec<u8> {
    const OPCODE_INIT: u32 = 26;
    const MAJOR_VERSION: u32 = 7;
    const MAX_READAHEAD_BYTES: u32 = 128 * 1024;
    let flags = header.kernel_capabilities | InitFlags::FUSE_INIT_EXT.bits();
    let mut words = [0; 26];
    words[..3].copy_from_slice(&[26 * 4, OPCODE_INIT, 2]);
    words[10..15].copy_from_slice(&[
        MAJOR_VERSION,
        header.kernel_minor_version,
        MAX_READAHEAD_BYTES,
        flags as u32,
        (flags >> 32) as u32,
    ]);
    words.into_iter().flat_map(u32::to_ne_bytes).collect()
}
