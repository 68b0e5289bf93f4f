//! Exempts this program's own allocations from `RLIMIT_DATA` and from the memory ceiling
//! (journal/untracked-memory.md).
//!
//! A query service lowers that soft limit to stop an engine from growing. DuckDB reports a failed
//! allocation as the error of one query, but Rust would abort the process.

use std::alloc::{GlobalAlloc, Layout, System};

use rustix::process::{Resource, getrlimit, setrlimit};

use crate::memory::memory_ceiling::{Activity, run_activity};

#[global_allocator]
static ALLOCATOR: RetryingAllocator = RetryingAllocator;

/// Raises the soft limit to the hard limit, and returns whether it was lower. Does not allocate.
/// Call it before each thread starts: its stacks count as data, and Rust aborts without its signal stack.
pub fn raise_data_limit() -> bool {
    let mut limit = getrlimit(Resource::Data);
    std::mem::replace(&mut limit.current, limit.maximum) != limit.maximum
        && setrlimit(Resource::Data, limit).is_ok()
}

fn allocate_with_retries(allocate: impl Fn() -> *mut u8) -> *mut u8 {
    let allocate = || run_activity(Activity::Exempt, &allocate);
    // The service or another thread may change the limit between any two steps.
    const MAX_ATTEMPT_COUNT: usize = 4;
    for _ in 1..MAX_ATTEMPT_COUNT {
        let pointer = allocate();
        if !pointer.is_null() {
            return pointer;
        }
        raise_data_limit();
    }
    allocate()
}

struct RetryingAllocator;

// SAFETY: each method passes its caller's arguments to `System`, and repeats only a call that has
// failed, which has no effect.
unsafe impl GlobalAlloc for RetryingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: see the implementation's comment.
        allocate_with_retries(|| unsafe { System.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: see the implementation's comment.
        allocate_with_retries(|| unsafe { System.alloc_zeroed(layout) })
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        // SAFETY: see the implementation's comment.
        allocate_with_retries(|| unsafe { System.realloc(pointer, layout, size_bytes) })
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: see the implementation's comment.
        unsafe { System.dealloc(pointer, layout) }
    }
}
