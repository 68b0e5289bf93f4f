//! A small child process that keeps the FUSE connection and the resume table while the mount
//! process is dead. Requests wait in the kernel until the same command is run again.
//!
//! The supervisor serves nothing and renews nothing. It exits when the mount process tells it to,
//! when the file system is unmounted, or when no process has taken over within the timeout or the
//! duration of the mount's leases, whichever is longer; then it
//! unmounts. It listens on an abstract socket named after the user and the mount point, so a
//! takeover does not depend on the data directory.
//!
//! Messages are one byte. [`ATTACH`] carries the two descriptors, to the supervisor on its standard
//! input and from it to each later mount process.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use pagelayer_core::mount_table::unmount_all_below;
use pagelayer_core::{Checksum, Environment};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg, sockopt,
};
use rustix::process::geteuid;

use crate::resume_table::read_max_lease_duration;

/// The hidden subcommand of `pagelayer` that calls [`run_supervisor`].
pub const SUPERVISOR_SUBCOMMAND: &str = "mount-supervisor";
/// Version 1 of the handover.
const ATTACH: u8 = 1;
const BUSY: u8 = b'B';
const QUIT: u8 = b'Q';
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, clap::Args)]
pub struct SupervisorOptions {
    mount_point: PathBuf,
    timeout_seconds: u64,
}

pub struct Descriptors {
    pub fuse_device: OwnedFd,
    pub resume_table: File,
}

/// The mount process's end of the connection. Closing it starts the supervisor's timeout.
pub struct Supervisor(UnixStream);

pub enum Attachment {
    NoSupervisor,
    /// Another mount process is attached.
    Busy,
    Attached(Supervisor, Descriptors),
}

/// Identifies one user's mount on one path.
pub fn get_mount_key(mount_point: &Path) -> String {
    let hash = Checksum::compute(mount_point.as_os_str().as_bytes());
    format!("pagelayer-mount-{}-{hash}", geteuid().as_raw())
}

fn is_same_user(stream: &UnixStream) -> bool {
    sockopt::socket_peercred(stream).is_ok_and(|peer| peer.uid == geteuid())
}

fn send_descriptors(stream: &UnixStream, descriptors: [BorrowedFd<'_>; 2]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&descriptors));
    sendmsg(
        stream,
        &[IoSlice::new(&[ATTACH])],
        &mut control,
        SendFlags::NOSIGNAL,
    )?;
    Ok(())
}

fn receive_attachment(stream: UnixStream) -> io::Result<Attachment> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let mut message = [0];
    let buffers = &mut [IoSliceMut::new(&mut message)];
    match recvmsg(&stream, buffers, &mut control, RecvFlags::CMSG_CLOEXEC) {
        Ok(_) | Err(rustix::io::Errno::CONNRESET) => {}
        Err(error) => return Err(error.into()),
    }
    let descriptors = control.drain().next().and_then(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => Some(Descriptors {
            fuse_device: descriptors.next()?,
            resume_table: descriptors.next()?.into(),
        }),
        _ => None,
    });
    match (message[0], descriptors) {
        (0, _) => Ok(Attachment::NoSupervisor),
        (BUSY, _) => Ok(Attachment::Busy),
        (ATTACH, Some(descriptors)) => Ok(Attachment::Attached(Supervisor(stream), descriptors)),
        (version, _) => Err(io::Error::other(format!(
            "the mount's supervisor uses protocol version {version}, but this release supports version {ATTACH}"
        ))),
    }
}

impl Supervisor {
    pub fn attach(mount_point: &Path) -> io::Result<Attachment> {
        let address = SocketAddr::from_abstract_name(get_mount_key(mount_point))?;
        match UnixStream::connect_addr(&address) {
            Ok(stream) if is_same_user(&stream) => {
                stream.set_read_timeout(Some(REPLY_TIMEOUT))?;
                receive_attachment(stream)
            }
            _ => Ok(Attachment::NoSupervisor),
        }
    }

    pub fn spawn(
        mount_point: &Path,
        timeout: Duration,
        descriptors: [BorrowedFd<'_>; 2],
    ) -> io::Result<Self> {
        let (stream, child_stream) = UnixStream::pair()?;
        send_descriptors(&stream, descriptors)?;
        let mut child = Command::new("/proc/self/exe")
            .arg0("pagelayer")
            .arg(SUPERVISOR_SUBCOMMAND)
            .arg(mount_point)
            .arg(timeout.as_secs().to_string())
            .current_dir("/")
            .stdin(OwnedFd::from(child_stream))
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()?;
        std::thread::spawn(move || child.wait());
        Ok(Self(stream))
    }

    pub fn has_exited(&self) -> bool {
        let mut descriptors = [PollFd::new(&self.0, PollFlags::IN)];
        poll(&mut descriptors, Some(&Timespec::default())).is_ok_and(|count| count > 0)
    }

    /// Returns once the supervisor has closed its descriptors, or after a timeout.
    pub fn stop(mut self) {
        // Each step fails only if the supervisor has already exited.
        let _ = self.0.set_read_timeout(Some(REPLY_TIMEOUT));
        let _ = self.0.write_all(&[QUIT]);
        let _ = self.0.read(&mut [0]);
    }
}

/// Whether the file system is still mounted, or still has open files after a lazy unmount.
pub fn is_connected(fuse_device: impl AsFd) -> bool {
    let mut descriptors = [PollFd::new(&fuse_device, PollFlags::empty())];
    poll(&mut descriptors, Some(&Timespec::default())) == Ok(0)
}

/// The supervisor's main function.
pub fn run_supervisor(options: &SupervisorOptions) -> anyhow::Result<()> {
    let stream = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let Attachment::Attached(Supervisor(stream), descriptors) = receive_attachment(stream)? else {
        anyhow::bail!("{SUPERVISOR_SUBCOMMAND} is started by `pagelayer mount`");
    };
    // Declared first, so that the mount process sees it close after everything else.
    let mut attached = Some(stream);
    let Descriptors {
        fuse_device,
        resume_table,
    } = descriptors;
    let address = SocketAddr::from_abstract_name(get_mount_key(&options.mount_point))?;
    let listener = UnixListener::bind_addr(&address)?;
    let environment = Environment::system();
    let mut deadline = Duration::MAX;
    loop {
        // Polling the device while requests are served would wake this process for each of them.
        let (watched, timeout) = match &attached {
            Some(stream) => (PollFd::new(stream, PollFlags::IN), None),
            None => {
                let timeout = deadline
                    .saturating_sub(environment.boot_time())
                    .try_into()?;
                (PollFd::new(&fuse_device, PollFlags::empty()), Some(timeout))
            }
        };
        let mut polled = [watched, PollFd::new(&listener, PollFlags::IN)];
        rustix::io::retry_on_intr(|| poll(&mut polled, timeout.as_ref()))?;
        let [is_watched_ready, has_connection] = polled.map(|entry| !entry.revents().is_empty());
        match &mut attached {
            Some(stream) if is_watched_ready => {
                if stream.read(&mut [0]).is_ok_and(|byte_count| byte_count > 0) {
                    return Ok(());
                }
                attached = None;
                let lease_duration = read_max_lease_duration(&resume_table).unwrap_or_default();
                let timeout = lease_duration.max(Duration::from_secs(options.timeout_seconds));
                deadline = environment.boot_time() + timeout;
            }
            None if is_watched_ready => return Ok(()),
            _ if has_connection => {
                let (mut stream, _) = listener.accept()?;
                if attached.is_some() || !is_same_user(&stream) {
                    // The caller may already have given up.
                    let _ = stream.write_all(&[BUSY]);
                } else if send_descriptors(&stream, [fuse_device.as_fd(), resume_table.as_fd()])
                    .is_ok()
                {
                    attached = Some(stream);
                }
            }
            _ => return Ok(unmount_all_below(&options.mount_point)?),
        }
    }
}
