//! Fails a statement's allocation that would take the process above its memory ceiling (I22,
//! journal/untracked-memory.md).
//!
//! DuckDB's limit omits its parser, its plans and its vectors, but it reports a failed allocation as
//! the error of one statement. So this program defines the C library's allocation functions.
//!
//! - A large allocation fails in DuckDB's worker threads, and in the calls of clients' statements.
//! - A small one fails only in a thread that plans a statement, and has allocated much for it.
//! - Nothing fails in the engine's other calls, or in the worker threads during a checkpoint.
//! - Appends and commits use the worker threads too, so meanwhile only a huge allocation fails there.
//! - The functions that decide allocate nothing.

#[cfg(all(target_env = "gnu", not(feature = "bundled")))]
mod large_buffers;

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pagelayer_engine_protocol::types::{EngineError, EngineErrorKind, EngineResult};

/// The resident size is read for each allocation of this size, and while a statement is planned,
/// after smaller ones of this total size.
const LARGE_ALLOCATION_BYTES: usize = 4 << 20;
/// Planning that has allocated less than this is not the cause of a shortage.
const MIN_PLANNING_BYTES: usize = 64 << 20;
/// Twice the largest row that a client can send.
const HUGE_ALLOCATION_BYTES: usize = 512 << 20;

struct Ceiling {
    size_bytes: u64,
    statm_file: File,
    page_bytes: u64,
}

static CEILING: OnceLock<Ceiling> = OnceLock::new();
static REFUSAL_COUNT: AtomicU64 = AtomicU64::new(0);
static CHECKPOINT_COUNT: AtomicU64 = AtomicU64::new(0);
static WRITE_COUNT: AtomicU64 = AtomicU64::new(0);
static PAUSE_COUNT: AtomicU64 = AtomicU64::new(0);
static PAUSED_MILLISECONDS: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, PartialEq)]
pub enum Activity {
    /// A thread that DuckDB has started.
    Worker,
    Exempt,
    Statement,
    Planning,
}

/// The allocations that have failed, by a refusal or by `RLIMIT_DATA`.
static FAILURE_COUNT: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static ACTIVITY: Cell<Activity> = const { Cell::new(Activity::Worker) };
    /// Includes the bytes that were freed again.
    static PLANNING_BYTES: Cell<usize> = const { Cell::new(0) };
    static IS_PLANNING_REFUSED: Cell<bool> = const { Cell::new(false) };
}

impl Ceiling {
    /// Compares the resident memory that no file backs.
    fn is_exceeded_by(&self, size_bytes: usize) -> bool {
        let read_page_count = || {
            let mut buffer = [0; 128];
            let length = self.statm_file.read_at(&mut buffer, 0).ok()?;
            let fields = str::from_utf8(&buffer[..length]).ok()?.split(' ');
            let mut counts = fields.skip(1).flat_map(str::parse::<u64>);
            counts.next()?.checked_sub(counts.next()?)
        };
        let resident_bytes = read_page_count().unwrap_or(0) * self.page_bytes;
        resident_bytes.saturating_add(size_bytes as u64) > self.size_bytes
    }
}

pub fn set_ceiling(size_bytes: u64) -> std::io::Result<()> {
    let statm_file = File::open("/proc/self/statm")?;
    CEILING.get_or_init(|| Ceiling {
        size_bytes,
        statm_file,
        page_bytes: rustix::param::page_size() as u64,
    });
    Ok(())
}

pub fn get_refusal_count() -> u64 {
    REFUSAL_COUNT.load(Relaxed)
}

/// Detects a failed allocation that DuckDB may have caught, and turned into a value.
#[derive(Clone, Copy)]
pub struct AllocationCheck(u64);

impl AllocationCheck {
    pub fn start() -> Self {
        Self(FAILURE_COUNT.load(Relaxed))
    }

    /// Fails if an allocation of any thread has failed since the start.
    pub fn verify(self) -> EngineResult<()> {
        match FAILURE_COUNT.load(Relaxed) == self.0 {
            true => Ok(()),
            false => Err(create_allocation_error()),
        }
    }
}

/// While one exists, other threads' large buffers wait, so that a growing query leaves the memory to a
/// commit. A worker thread may work for that commit, so they wait for at most `MAX_PAUSE_MILLISECONDS` in all.
pub struct AllocationPause(());

impl AllocationPause {
    pub fn start() -> Self {
        PAUSED_MILLISECONDS.store(0, Relaxed);
        PAUSE_COUNT.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for AllocationPause {
    fn drop(&mut self) {
        PAUSE_COUNT.fetch_sub(1, Relaxed);
    }
}

pub fn create_allocation_error() -> EngineError {
    EngineError::new(
        EngineErrorKind::ResourceExhausted,
        "Out of Memory Error: an allocation failed in the engine while the statement serialized SQL or a plan: repeat it",
    )
}

/// Returns `pointer`.
fn count_failure<T>(pointer: *mut T, failure: *mut T) -> *mut T {
    if pointer == failure {
        FAILURE_COUNT.fetch_add(1, Relaxed);
    }
    pointer
}

pub fn run_activity<T>(activity: Activity, work: impl FnOnce() -> T) -> T {
    let previous_activity = ACTIVITY.replace(activity);
    let result = work();
    ACTIVITY.set(previous_activity);
    result
}

/// Exempts the worker threads during `work`, because a failed checkpoint invalidates the database.
pub fn run_checkpoint<T>(work: impl FnOnce() -> T) -> T {
    run_counted(&CHECKPOINT_COUNT, work)
}

/// Runs an append or a commit, whose rows may be acknowledged already.
pub fn run_write<T>(work: impl FnOnce() -> T) -> T {
    run_counted(&WRITE_COUNT, work)
}

fn run_counted<T>(count: &AtomicU64, work: impl FnOnce() -> T) -> T {
    count.fetch_add(1, Relaxed);
    let result = run_activity(Activity::Exempt, work);
    count.fetch_sub(1, Relaxed);
    result
}

fn is_checked_in_worker(size_bytes: usize) -> bool {
    CHECKPOINT_COUNT.load(Relaxed) == 0
        && (WRITE_COUNT.load(Relaxed) == 0 || size_bytes > HUGE_ALLOCATION_BYTES)
}

/// Runs `work`, which parses, binds or optimizes a statement, and changes no data. It fails after a
/// refused small allocation even if DuckDB has ignored that.
pub fn run_planning<T>(work: impl FnOnce() -> EngineResult<T>) -> EngineResult<T> {
    let (Activity::Statement, Some(ceiling)) = (ACTIVITY.get(), CEILING.get()) else {
        return work();
    };
    PLANNING_BYTES.set(0);
    let result = run_activity(Activity::Planning, work);
    if IS_PLANNING_REFUSED.take() && !result.as_ref().is_err_and(EngineError::is_fatal) {
        return Err(EngineError::new(
            EngineErrorKind::ResourceExhausted,
            format!(
                "planning the statement took the engine above its memory ceiling of {} bytes: simplify or split it",
                ceiling.size_bytes
            ),
        ));
    }
    result
}

#[inline]
fn is_refused(size_bytes: usize) -> bool {
    (size_bytes >= LARGE_ALLOCATION_BYTES || ACTIVITY.get() == Activity::Planning)
        && check_allocation(size_bytes)
}

/// Returns whether the allocation must fail, and then sets `errno`.
#[inline(never)]
fn check_allocation(size_bytes: usize) -> bool {
    if !is_checked(size_bytes)
        || !(CEILING.get()).is_some_and(|ceiling| ceiling.is_exceeded_by(size_bytes))
    {
        return false;
    }
    if size_bytes < LARGE_ALLOCATION_BYTES {
        IS_PLANNING_REFUSED.set(true);
    }
    record_refusal();
    true
}

/// Whether this thread's allocation may fail. It counts a small one toward the planning's total.
fn is_checked(size_bytes: usize) -> bool {
    match ACTIVITY.get() {
        Activity::Exempt => false,
        Activity::Worker => is_checked_in_worker(size_bytes),
        Activity::Planning if size_bytes < LARGE_ALLOCATION_BYTES => {
            // Only one allocation of each interval fails, so DuckDB can unwind and report it.
            let total_bytes = PLANNING_BYTES.get() + size_bytes;
            let previous_bytes = PLANNING_BYTES.replace(total_bytes);
            total_bytes / LARGE_ALLOCATION_BYTES != previous_bytes / LARGE_ALLOCATION_BYTES
                && total_bytes >= MIN_PLANNING_BYTES
        }
        Activity::Statement | Activity::Planning => true,
    }
}

fn record_refusal() {
    REFUSAL_COUNT.fetch_add(1, Relaxed);
    FAILURE_COUNT.fetch_add(1, Relaxed);
    // SAFETY: the location belongs to this thread.
    unsafe { *libc::__errno_location() = libc::ENOMEM };
}

/// The dynamic linker prefers these to glibc's. `operator new` calls `malloc`, and DuckDB's jemalloc
/// calls `mmap`, and `sbrk` if that fails.
#[cfg(target_env = "gnu")]
mod interposition {
    use std::ffi::{c_int, c_long, c_void};
    use std::ptr::null_mut;

    use super::{count_failure, is_refused};

    unsafe extern "C" {
        safe fn __libc_malloc(size_bytes: usize) -> *mut c_void;
        fn __libc_realloc(pointer: *mut c_void, size_bytes: usize) -> *mut c_void;
        fn __sbrk(increment_bytes: isize) -> *mut c_void;
    }

    #[unsafe(no_mangle)]
    extern "C" fn malloc(size_bytes: usize) -> *mut c_void {
        if is_refused(size_bytes) {
            return null_mut();
        }
        count_failure(__libc_malloc(size_bytes), null_mut())
    }

    #[unsafe(no_mangle)]
    unsafe extern "C" fn realloc(pointer: *mut c_void, size_bytes: usize) -> *mut c_void {
        // SAFETY: `pointer` is null or a live allocation, and the arguments are passed unchanged.
        unsafe {
            if is_refused(size_bytes.saturating_sub(libc::malloc_usable_size(pointer))) {
                return null_mut();
            }
            match size_bytes {
                // It frees `pointer`, and returns null.
                0 => __libc_realloc(pointer, 0),
                _ => count_failure(__libc_realloc(pointer, size_bytes), null_mut()),
            }
        }
    }

    #[unsafe(no_mangle)]
    unsafe extern "C" fn sbrk(increment_bytes: isize) -> *mut c_void {
        if usize::try_from(increment_bytes).is_ok_and(is_refused) {
            // Both functions return -1.
            return libc::MAP_FAILED;
        }
        // SAFETY: the caller's argument is passed unchanged.
        unsafe { __sbrk(increment_bytes) }
    }

    #[unsafe(no_mangle)]
    unsafe extern "C" fn mmap(
        address: *mut c_void,
        size_bytes: usize,
        protection: c_int,
        flags: c_int,
        descriptor: c_int,
        offset: libc::off_t,
    ) -> *mut c_void {
        let is_memory = flags & libc::MAP_ANONYMOUS != 0 && protection & libc::PROT_WRITE != 0;
        if is_memory && is_refused(size_bytes) {
            return libc::MAP_FAILED;
        }
        let [protection, flags, descriptor] = [protection, flags, descriptor].map(c_long::from);
        // SAFETY: the caller's arguments are passed unchanged, and a failure returns `MAP_FAILED`.
        let result = unsafe {
            libc::syscall(
                libc::SYS_mmap,
                address,
                size_bytes,
                protection,
                flags,
                descriptor,
                offset,
            )
        };
        match is_memory {
            true => count_failure(result as *mut c_void, libc::MAP_FAILED),
            false => result as *mut c_void,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_can_allocate_a_row_during_a_write_and_anything_during_a_checkpoint() {
        let check_sizes = || [256 << 20, 1 << 30].map(is_checked_in_worker);
        assert_eq!(run_write(check_sizes), [false, true]);
        assert_eq!(run_checkpoint(check_sizes), [false, false]);
        assert_eq!(check_sizes(), [true, true]);
    }
}
