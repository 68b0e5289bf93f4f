//! Reads the segments of a frame. Large ones reuse the buffers of earlier frames, because faulting
//! new memory in takes longer than receiving the bytes. See journal/file-loading.md.
//!
//! Invariant: a buffer is overwritten only when the pool holds its only reference.

#![expect(clippy::disallowed_methods, reason = "the engine is not simulated")]

use std::io::{self, Read};
use std::time::{Duration, Instant};

use arrow::buffer::Buffer;
use parking_lot::Mutex;

/// The allocator reuses the memory of smaller segments itself.
const MIN_POOLED_BYTES: usize = 16 << 20;
/// A buffer fits later segments of about the same length. Its untouched part takes no memory.
const CAPACITY_STEP_BYTES: usize = 64 << 20;
/// The first frame after this time frees a buffer. The gateway's watchdog sends several a second.
const RETENTION: Duration = Duration::from_secs(2);

pub struct SegmentPool {
    /// With the time at which each was filled.
    buffers: Mutex<Vec<(Buffer, Instant)>>,
}

impl SegmentPool {
    pub const fn new() -> Self {
        Self {
            buffers: Mutex::new(Vec::new()),
        }
    }

    pub fn read_segments(&self, reader: &mut impl Read) -> io::Result<Vec<Buffer>> {
        let mut segments = Vec::new();
        loop {
            let mut length = [0; 8];
            reader.read_exact(&mut length)?;
            match u64::from_le_bytes(length) as usize {
                0 => break,
                length => segments.push(self.read_segment(reader, length)?),
            }
        }
        self.free_expired_buffers(Instant::now());
        Ok(segments)
    }

    fn read_segment(&self, reader: &mut impl Read, length: usize) -> io::Result<Buffer> {
        let is_pooled = length >= MIN_POOLED_BYTES;
        let mut bytes = match is_pooled {
            true => self.take_buffer(length),
            false => vec![0; length],
        };
        reader.read_exact(&mut bytes[..length])?;
        let buffer = Buffer::from_vec(bytes);
        if is_pooled {
            self.buffers.lock().push((buffer.clone(), Instant::now()));
        }
        Ok(buffer.slice_with_length(0, length))
    }

    /// Frees an unused buffer below `length`, so the pool grows only while all buffers are in use.
    fn take_buffer(&self, length: usize) -> Vec<u8> {
        let is_unused = |(buffer, _): &mut (Buffer, Instant)| buffer.strong_count() == 1;
        let entry = self.buffers.lock().extract_if(.., is_unused).next();
        entry
            .and_then(|(buffer, _)| buffer.into_vec().ok())
            .filter(|bytes| bytes.len() >= length)
            .unwrap_or_else(|| vec![0; length.next_multiple_of(CAPACITY_STEP_BYTES)])
    }

    fn free_expired_buffers(&self, now: Instant) {
        let is_expired = |(_, filled_at): &mut (Buffer, Instant)| now > *filled_at + RETENTION;
        // The lock is released before the memory is unmapped.
        let expired_buffers = Vec::from_iter(self.buffers.lock().extract_if(.., is_expired));
        drop(expired_buffers);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_filled_segment(pool: &SegmentPool, value: u8, length: usize) -> Buffer {
        let bytes = vec![value; length];
        let segment = pool.read_segment(&mut &bytes[..], length).unwrap();
        assert!(segment.as_slice() == bytes);
        segment
    }

    #[test]
    fn a_buffer_is_reused_only_after_its_last_slice_is_dropped() {
        let pool = SegmentPool::new();
        let live_slice = read_filled_segment(&pool, 1, MIN_POOLED_BYTES).slice_with_length(8, 2);
        read_filled_segment(&pool, 2, MIN_POOLED_BYTES + 1);
        read_filled_segment(&pool, 3, MIN_POOLED_BYTES);
        assert_eq!(live_slice.as_slice(), [1, 1]);
        let buffers = pool.buffers.lock();
        assert_eq!(buffers.len(), 2);
        // A new buffer would hold 0 after the third segment.
        assert_eq!(buffers[1].0[MIN_POOLED_BYTES - 1..][..2], [3, 2]);
    }

    #[test]
    fn small_and_expired_buffers_are_freed() {
        let pool = SegmentPool::new();
        read_filled_segment(&pool, 1, MIN_POOLED_BYTES);
        let segment = read_filled_segment(&pool, 2, CAPACITY_STEP_BYTES + 1);
        assert_eq!(pool.buffers.lock().len(), 1);
        pool.free_expired_buffers(Instant::now() + 2 * RETENTION);
        assert_eq!(segment.strong_count(), 1);
    }
}
