//! Settings of the kernel and the C library that affect only speed and memory use.

use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};

use pagelayer_core::Geometry;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, openat, statx};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};

/// Less than a FUSE thread's buffer of 16 MiB, which stays mostly untouched only if it is mapped
/// separately.
const HEAP_GROWTH_BYTES: i32 = 12 << 20;

/// Must be called before the process starts a thread.
///
/// Any thread allocates cached pages and any other frees them. With an arena for each thread, the
/// free space of one is of no use to the others, and the process exceeds its budget by up to 90%.
/// See journal/mount-memory.md.
pub fn configure_allocator() {
    #[cfg(target_env = "gnu")]
    for (parameter, value) in [
        (libc::M_ARENA_MAX, 1),
        (libc::M_MMAP_THRESHOLD, 1 << 20),
        (libc::M_TOP_PAD, HEAP_GROWTH_BYTES),
        (libc::M_TRIM_THRESHOLD, 2 * HEAP_GROWTH_BYTES),
    ] {
        // SAFETY: `mallopt` takes two integers, and no other thread allocates yet.
        unsafe { libc::mallopt(parameter, value) };
    }
}

/// Asks for huge pages where the heap has grown, which spares each cached page 64 page faults.
pub fn advise_heap_growth() {
    static ADVISED_END: AtomicUsize = AtomicUsize::new(0);
    // SAFETY: an increment of 0 only reads the heap's end.
    let end = unsafe { libc::sbrk(0) } as usize;
    let start = ADVISED_END.swap(end, Ordering::Relaxed);
    if 0 < start && start < end {
        let start = start - start % rustix::param::page_size();
        // SAFETY: this advice changes no contents, whatever the range holds by now.
        unsafe { libc::madvise(start as *mut _, end - start, libc::MADV_HUGEPAGE) };
    }
}

/// Stops the kernel from reading past a requested block, into one that usually belongs to another
/// column. Needs root. See journal/read-ahead.md.
///
/// The kernel skips speculative reads while it is congested, which a threshold of 0 makes permanent.
/// It then also splits a read that fits its window into 4 KiB requests, so the window is set just
/// below DuckDB's block size.
pub fn disable_kernel_read_ahead(mount_point: &Path) -> io::Result<()> {
    // Sends no FUSE request.
    let status = statx(
        CWD,
        mount_point,
        AtFlags::STATX_DONT_SYNC,
        StatxFlags::empty(),
    )?;
    let (major, minor) = (status.stx_dev_major, status.stx_dev_minor);
    let path = format!("{minor}/congestion_threshold");
    let flags = OFlags::WRONLY | OFlags::CLOEXEC;
    let threshold_file = openat(open_control_file_system()?, &path, flags, Mode::empty())?;
    let window_kib = (Geometry::default().block_bytes as usize - rustix::param::page_size()) / 1024;
    std::fs::write(
        format!("/sys/class/bdi/{major}:{minor}/read_ahead_kb"),
        window_kib.to_string(),
    )?;
    rustix::io::write(threshold_file, b"0")?;
    Ok(())
}

/// Not every host mounts it. This mount is attached to no directory.
fn open_control_file_system() -> rustix::io::Result<OwnedFd> {
    let context = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_create(&context)?;
    fsmount(
        &context,
        FsMountFlags::FSMOUNT_CLOEXEC,
        MountAttrFlags::empty(),
    )
}
