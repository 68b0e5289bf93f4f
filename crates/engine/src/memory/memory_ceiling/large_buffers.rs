//! Makes DuckDB's large buffers resident when they are allocated, so that the ceiling counts them.
//!
//! A query can allocate many buffers before it fills one, and jemalloc reuses address space without a
//! call to the C library. So this program also defines DuckDB's allocation function, which the dynamic
//! linker prefers to the library's, and calls the library's from it.

use std::ffi::{CStr, c_void};
use std::ptr::null_mut;
use std::sync::LazyLock;
use std::time::Duration;

use super::*;

const MAX_PAUSE_MILLISECONDS: u64 = 1000;

type Allocate = unsafe extern "C" fn(*mut c_void, usize) -> *mut u8;
type Free = unsafe extern "C" fn(*mut c_void, *mut u8, usize);

/// `duckdb::Allocator::DefaultAllocate` and `DefaultFree`.
static LIBRARY_FUNCTIONS: LazyLock<(Allocate, Free)> = LazyLock::new(|| {
    let allocate =
        find_symbol(c"_ZN6duckdb9Allocator15DefaultAllocateEPNS_20PrivateAllocatorDataEm");
    let free = find_symbol(c"_ZN6duckdb9Allocator11DefaultFreeEPNS_20PrivateAllocatorDataEPhm");
    // SAFETY: the names encode these parameters. With jemalloc, neither function throws.
    unsafe {
        (
            std::mem::transmute::<*mut c_void, Allocate>(allocate),
            std::mem::transmute::<*mut c_void, Free>(free),
        )
    }
});

fn find_symbol(name: &CStr) -> *mut c_void {
    // SAFETY: `name` ends with NUL.
    let address = unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) };
    assert!(!address.is_null(), "libduckdb.so lacks the symbol {name:?}");
    address
}

fn wait_for_pause() {
    while PAUSE_COUNT.load(Relaxed) > 0
        && PAUSED_MILLISECONDS.fetch_add(1, Relaxed) < MAX_PAUSE_MILLISECONDS
    {
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// DuckDB turns a null result into an out-of-memory error.
#[unsafe(export_name = "_ZN6duckdb9Allocator15DefaultAllocateEPNS_20PrivateAllocatorDataEm")]
unsafe extern "C" fn allocate_buffer(private_data: *mut c_void, size_bytes: usize) -> *mut u8 {
    let (allocate, free) = *LIBRARY_FUNCTIONS;
    if size_bytes >= LARGE_ALLOCATION_BYTES && ACTIVITY.get() != Activity::Exempt {
        wait_for_pause();
    }
    // SAFETY: the caller's arguments are passed unchanged.
    let pointer = unsafe { allocate(private_data, size_bytes) };
    if size_bytes < LARGE_ALLOCATION_BYTES || pointer.is_null() || !is_checked(size_bytes) {
        return pointer;
    }
    let Some(ceiling) = CEILING.get() else {
        return pointer;
    };
    // Reused memory may be resident already, so only the growth shows what the buffer costs.
    for start in (0..size_bytes).step_by(LARGE_ALLOCATION_BYTES) {
        if ceiling.is_exceeded_by(LARGE_ALLOCATION_BYTES) {
            // SAFETY: no caller has seen this allocation.
            unsafe { free(private_data, pointer, size_bytes) };
            record_refusal();
            return null_mut();
        }
        let end = size_bytes.min(start + LARGE_ALLOCATION_BYTES);
        for offset in (start..end).step_by(ceiling.page_bytes as usize) {
            // SAFETY: the offset is in the allocation, whose contents are undefined.
            unsafe { pointer.add(offset).write_volatile(0) };
        }
    }
    pointer
}
