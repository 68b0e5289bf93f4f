//! The body of a page record.

use bytes::{Buf, BufMut};
use pagelayer_core::{Checksum, Epoch, PageId, PageRef};

use crate::envelope;

/// The offset of a page's stored bytes in its record.
pub const PAYLOAD_OFFSET: usize = envelope::HEADER_BYTES + 36;
pub const RECORD_ALIGNMENT_BYTES: u64 = 8;

/// Appends an unsalted record and its padding, and returns the record's length.
pub fn append_page(buffer: &mut Vec<u8>, page: &PageRef, payload: &[u8]) -> u32 {
    let length = envelope::append_record(buffer, |body| {
        body.put_u64_le(page.id.epoch.0);
        body.put_u64_le(page.id.sequence);
        body.put_slice(&page.checksum.0);
        body.put_u32_le(page.length);
        body.put_slice(payload);
    });
    buffer.resize(
        buffer
            .len()
            .next_multiple_of(RECORD_ALIGNMENT_BYTES as usize),
        0,
    );
    length as u32
}

pub fn parse_page(mut body: &[u8]) -> Option<PageRef> {
    Some(PageRef {
        id: PageId {
            epoch: Epoch(body.try_get_u64_le().ok()?),
            sequence: body.try_get_u64_le().ok()?,
        },
        checksum: Checksum(body.try_get_u128_le().ok()?.to_le_bytes()),
        length: body.try_get_u32_le().ok()?,
    })
}
