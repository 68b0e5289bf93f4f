//! Merges DuckDB's small WAL writes, each of which would be a round trip to the gateway's FUSE
//! server. DuckDB has no file system hook, so this replaces functions of the C library. The
//! linker exports those that libduckdb imports, and binds a bundled DuckDB to them. Repeat the
//! review in journal/upserts.md for each new version of DuckDB.
//!
//! Invariants:
//! - Only the WAL files are opened with `O_APPEND`, and only writes to such files are deferred.
//! - Deferred bytes reach their file in order, before it is synced, truncated or closed. A crash
//!   loses only bytes that were not synced, as it would on a disk.
//! - `fstat` counts the deferred bytes. DuckDB calls it for each entry, and rolls back to that size.
//! - DuckDB reads or renames a WAL only while no writer has it open, and never duplicates the
//!   descriptor. Its `lseek` may see an old offset, which `O_APPEND` writes ignore.

use std::ffi::{c_int, c_void};
use std::io;
use std::sync::atomic::{AtomicI32, Ordering};

use libc::{off_t, syscall};
use parking_lot::{Mutex, MutexGuard};

/// The largest write request of the gateway's FUSE server.
const CAPACITY_BYTES: usize = 1 << 20;
const NO_DESCRIPTOR: c_int = -1;

static BUFFER: Mutex<Vec<u8>> = Mutex::new(Vec::new());
/// The file of `BUFFER`. It changes only under that lock, which calls on other files never take.
static DESCRIPTOR: AtomicI32 = AtomicI32::new(NO_DESCRIPTOR);

fn lock_buffer(descriptor: c_int) -> Option<MutexGuard<'static, Vec<u8>>> {
    let has_buffer = || descriptor >= 0 && DESCRIPTOR.load(Ordering::Acquire) == descriptor;
    has_buffer().then(|| BUFFER.lock()).filter(|_| has_buffer())
}

/// DuckDB was told that the bytes are written, so a failure ends the process.
fn write_buffer(buffer: &mut Vec<u8>) {
    let descriptor = DESCRIPTOR.load(Ordering::Acquire);
    let mut bytes = &buffer[..];
    while !bytes.is_empty() {
        // SAFETY: the pointer and the length describe `bytes`.
        let length = unsafe { syscall(libc::SYS_write, descriptor, bytes.as_ptr(), bytes.len()) };
        match usize::try_from(length).map_err(|_| io::Error::last_os_error()) {
            Ok(length) => bytes = &bytes[length..],
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => crate::exit_with_error(&format!("cannot write the WAL: {error}")),
        }
    }
    buffer.clear();
    DESCRIPTOR.store(NO_DESCRIPTOR, Ordering::Release);
}

fn flush_file(descriptor: c_int) {
    if let Some(mut buffer) = lock_buffer(descriptor) {
        write_buffer(&mut buffer);
    }
}

fn is_wal_file(descriptor: c_int) -> bool {
    // SAFETY: `F_GETFL` takes no argument.
    let flags = unsafe { libc::fcntl(descriptor, libc::F_GETFL) };
    descriptor > libc::STDERR_FILENO && flags >= 0 && flags & libc::O_APPEND != 0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(descriptor: c_int, data: *const c_void, length: usize) -> isize {
    if length > 0 && is_wal_file(descriptor) {
        let mut buffer = BUFFER.lock();
        if DESCRIPTOR.load(Ordering::Acquire) != descriptor
            || buffer.len() + length > CAPACITY_BYTES
        {
            write_buffer(&mut buffer);
        }
        if length < CAPACITY_BYTES {
            DESCRIPTOR.store(descriptor, Ordering::Release);
            // SAFETY: the caller passes `length` readable bytes.
            buffer.extend_from_slice(unsafe { std::slice::from_raw_parts(data.cast(), length) });
            return length as isize;
        }
    }
    // SAFETY: the caller's arguments, unchanged.
    unsafe { syscall(libc::SYS_write, descriptor, data, length) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fstat(descriptor: c_int, status: *mut libc::stat) -> c_int {
    let buffer = lock_buffer(descriptor);
    // SAFETY: the caller passes a `stat`, whose layout on 64-bit Linux is the kernel's.
    unsafe {
        let result = syscall(libc::SYS_fstat, descriptor, status) as c_int;
        if let (0, Some(buffer)) = (result, buffer) {
            (*status).st_size += buffer.len() as off_t;
        }
        result
    }
}

/// Defines the names under which other versions of glibc call `fstat`.
macro_rules! define_fstat_aliases {
    ($($name:ident($($version:ident)?)),*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(
            $($version: c_int,)?
            descriptor: c_int,
            status: *mut libc::stat,
        ) -> c_int {
            // SAFETY: the caller's arguments, unchanged.
            unsafe { fstat(descriptor, status) }
        }
    )*};
}

define_fstat_aliases!(fstat64(), __fxstat(_version), __fxstat64(_version));

/// Defines functions that write the file's deferred bytes, and then make their system call.
macro_rules! define_flushing_functions {
    ($($name:ident($($length:ident)?) => $number:ident),*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(descriptor: c_int $(, $length: off_t)?) -> c_int {
            flush_file(descriptor);
            // SAFETY: the caller's arguments, unchanged.
            unsafe { syscall(libc::$number, descriptor $(, $length)?) as c_int }
        }
    )*};
}

define_flushing_functions!(
    fsync() => SYS_fsync,
    fdatasync() => SYS_fdatasync,
    ftruncate(length) => SYS_ftruncate,
    ftruncate64(length) => SYS_ftruncate,
    close() => SYS_close
);

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::io::Write;
    use std::os::fd::AsRawFd;

    use proptest::prelude::*;

    use super::*;

    fn get_size(file: &File) -> usize {
        // SAFETY: zeros are a valid `stat`, and the file is open.
        unsafe {
            let mut status = std::mem::zeroed();
            assert_eq!(__fxstat(1, file.as_raw_fd(), &mut status), 0);
            status.st_size as usize
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 32,
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn two_files_match_their_models(
            steps in prop::collection::vec((0..2usize, 0..8u8, 0..5000usize), 1..60),
        ) {
            let directory = tempfile::tempdir().unwrap();
            let paths = ["wal", "wal.checkpoint"].map(|name| directory.path().join(name));
            let open_file = |path| File::options().create(true).append(true).open(path).unwrap();
            let mut files = paths.each_ref().map(open_file);
            let mut models = [Vec::new(), Vec::new()];
            for (index, operation, length) in steps {
                let (file, model) = (&mut files[index], &mut models[index]);
                match operation {
                    0 => file.sync_data().unwrap(),
                    1 => *file = open_file(&paths[index]),
                    2 => {
                        model.truncate(length);
                        file.set_len(model.len() as u64).unwrap();
                    }
                    _ => {
                        let data = vec![length as u8; if operation == 3 { length * 400 } else { length }];
                        file.write_all(&data).unwrap();
                        model.extend(data);
                    }
                }
                prop_assert_eq!(get_size(file), model.len());
                prop_assert!(operation > 2 || fs::read(&paths[index]).unwrap() == *model);
            }
        }
    }
}
