//! References to pages, and the form that pages have on the wire and on disk.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Checksum, PageId};

/// The largest plain size of a page or layer chunk.
pub const MAX_PAGE_BYTES: usize = 4 * 1024 * 1024;

/// Names a page version, with the checksum and length of its plain bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageRef {
    pub id: PageId,
    pub checksum: Checksum,
    pub length: u32,
}

impl PageRef {
    pub fn new(id: PageId, plain: &[u8]) -> Self {
        Self {
            id,
            checksum: Checksum::compute(plain),
            length: plain.len() as u32,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("page {0} does not match its checksum")]
pub struct CorruptPage(pub PageId);

/// A page's bytes: an LZ4 block if shorter than [`PageRef::length`], otherwise the plain bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedPage(pub Bytes);

impl EncodedPage {
    /// Compresses `plain` if that saves at least an eighth, which pays for the decompression.
    pub fn encode(plain: &Bytes) -> Self {
        let compressed = lz4_flex::block::compress(plain);
        if compressed.len() < plain.len() - plain.len() / 8 {
            Self(compressed.into_boxed_slice().into())
        } else {
            Self(plain.clone())
        }
    }

    /// Returns the plain bytes after verifying them against `page` (I2).
    pub fn decode(&self, page: &PageRef) -> Result<Bytes, CorruptPage> {
        let length = page.length as usize;
        let plain = if self.0.len() < length && length <= MAX_PAGE_BYTES {
            let mut buffer = vec![0; length];
            let decoded_length = lz4_flex::block::decompress_into(&self.0, &mut buffer)
                .map_err(|_| CorruptPage(page.id))?;
            buffer.truncate(decoded_length);
            Bytes::from(buffer)
        } else {
            self.0.clone()
        };
        if plain.len() == length && Checksum::compute(&plain) == page.checksum {
            Ok(plain)
        } else {
            Err(CorruptPage(page.id))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_returns_the_plain_bytes_and_rejects_a_flipped_bit() {
        let incompressible: Vec<u8> = (0..64u8)
            .flat_map(|index| Checksum::compute(&[index]).0)
            .collect();
        for plain in [Bytes::from(vec![7; 4096]), Bytes::from(incompressible)] {
            let page = PageRef::new(PageId::default(), &plain);
            let encoded = EncodedPage::encode(&plain);
            assert_eq!(encoded.decode(&page), Ok(plain));
            let mut damaged = encoded.0.to_vec();
            damaged[1] ^= 1;
            assert_eq!(
                EncodedPage(damaged.into()).decode(&page),
                Err(CorruptPage(page.id))
            );
        }
    }
}
