//! Settings of the C library's allocator. They affect only speed and memory use.

use std::sync::atomic::{AtomicUsize, Ordering};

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

/// Must be called before the process starts a thread.
///
/// [`release_free_memory`] does not release the top of an arena, which is up to 64 MiB, and the
/// default is 8 arenas for each core. See journal/gateway-memory.md.
pub fn limit_arena_count() {
    #[cfg(target_env = "gnu")]
    // SAFETY: `mallopt` takes two integers, and no other thread allocates yet.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 16)
    };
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

/// Returns the heap's free ranges to the kernel. Small allocations split the space of evicted pages
/// into ranges that no page fits in. Blocks other allocations meanwhile.
pub fn release_free_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: `malloc_trim` is thread-safe and affects only free memory.
    unsafe {
        libc::malloc_trim(HEAP_GROWTH_BYTES as usize)
    };
}
