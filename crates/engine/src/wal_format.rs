//! The parts of DuckDB's WAL format that the engine reads and rewrites before a replay.

/// An entry starts with the length and the checksum of its payload.
pub const FRAME_BYTES: usize = 16;
/// Field 100 with the entry type `UPDATE_TUPLE`.
pub const UPDATE_PREFIX: [u8; 3] = [100, 0, 28];
/// Field 100 with the entry type `WAL_VERSION`, and field 101 with the unencrypted version.
const HEADER_PREFIX: [u8; 6] = [100, 0, 98, 101, 0, 2];
pub const OBJECT_END: [u8; 2] = [255, 255];

pub fn read_word(bytes: &[u8], index: usize) -> u64 {
    u64::from_le_bytes(bytes.as_chunks().0[index])
}

/// The XOR of a multiple of each 8-byte word, and of MurmurHash2 of the remainder.
pub fn compute_checksum(payload: &[u8]) -> u64 {
    const WORD_FACTOR: u64 = 0xbf58_476d_1ce4_e5b9;
    const MURMUR_FACTOR: u64 = 0xc6a4_a793_5bd1_e995;
    const MURMUR_SEED: u64 = 0xe17a_1465;
    let (words, remainder) = payload.as_chunks();
    let checksum = words.iter().fold(5381, |checksum, word| {
        checksum ^ u64::from_le_bytes(*word).wrapping_mul(WORD_FACTOR)
    });
    if remainder.is_empty() {
        return checksum;
    }
    let last_word = (remainder.iter()).rfold(0, |word, byte| word << 8 | u64::from(*byte));
    let hash = MURMUR_SEED ^ (remainder.len() as u64).wrapping_mul(MURMUR_FACTOR) ^ last_word;
    let mix = |hash: u64| {
        let hash = hash.wrapping_mul(MURMUR_FACTOR);
        hash ^ (hash >> 47)
    };
    checksum ^ mix(mix(hash))
}

pub fn parse_header_length(bytes: &[u8]) -> Option<usize> {
    let mut fields = Fields(bytes);
    fields.skip(&HEADER_PREFIX)?;
    // The database's identifier and checkpoint iteration, from storage version 1.3 on.
    if fields.skip(&[102, 0]).is_some() {
        fields.skip_numbers()?;
        fields.skip(&[103, 0])?.read_number()?;
    }
    Some(bytes.len() - fields.skip(&OBJECT_END)?.0.len())
}

/// The unread part of an object in DuckDB's binary serialization.
pub struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    pub fn skip(&mut self, prefix: &[u8]) -> Option<&mut Self> {
        self.0 = self.0.strip_prefix(prefix)?;
        Some(self)
    }

    /// Decodes LEB128.
    pub fn read_number(&mut self) -> Option<usize> {
        let length = self.0.iter().position(|byte| *byte < 0x80)? + 1;
        let bytes = self.0.split_off(..length)?.iter();
        Some(bytes.rfold(0, |number, byte| number << 7 | usize::from(byte & 0x7f)))
    }

    pub fn skip_numbers(&mut self) -> Option<()> {
        (0..self.read_number()?).try_for_each(|_| self.read_number().map(drop))
    }

    /// Reads a length, and that many bytes.
    pub fn read_bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.read_number()?;
        self.0.split_off(..length)
    }
}
