//! Reuses the buffer of an evicted page for the next page of the same length.
//!
//! If the allocator got it back, short-lived allocations would split it into ranges that no page
//! fits in, and the heap would outgrow the cache. See journal/mount-memory.md.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

/// Shorter pages are headers and pieces of a WAL, which are few.
const MIN_POOLED_BYTES: usize = 16 * 1024;
const MAX_FREE_BUFFER_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct BufferPool(Mutex<Vec<Vec<u8>>>);

struct PooledBuffer {
    contents: Vec<u8>,
    pool: Arc<BufferPool>,
}

impl BufferPool {
    /// Returns the same contents, in a buffer that returns to the pool with its last reference.
    pub fn copy_page(self: &Arc<Self>, plain: Bytes) -> Bytes {
        if plain.len() < MIN_POOLED_BYTES {
            return plain;
        }
        let free_buffer = self.0.lock().pop();
        let contents = match free_buffer.filter(|buffer| buffer.len() == plain.len()) {
            Some(mut buffer) => {
                buffer.copy_from_slice(&plain);
                buffer
            }
            None => plain.to_vec(),
        };
        let pool = self.clone();
        Bytes::from_owner(PooledBuffer { contents, pool })
    }
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.contents
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        let mut free_buffers = self.pool.0.lock();
        if free_buffers.len() < MAX_FREE_BUFFER_COUNT {
            free_buffers.push(std::mem::take(&mut self.contents));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffer_is_reused_only_after_its_last_reference_is_dropped() {
        let pool = Arc::new(BufferPool::default());
        let copy_page = |byte, length| pool.copy_page(vec![byte; length].into());
        let first = copy_page(1, MIN_POOLED_BYTES);
        let (address, slice) = (first.as_ptr(), first.slice(..10));
        drop(first);
        let second = copy_page(2, MIN_POOLED_BYTES);
        assert_eq!(slice, [1; 10][..]);
        drop(slice);
        let third = copy_page(3, MIN_POOLED_BYTES);
        assert_eq!((third.as_ptr(), third[0], second[0]), (address, 3, 2));
        drop(third);
        assert_eq!(copy_page(4, 20_000), vec![4; 20_000]);
    }
}
