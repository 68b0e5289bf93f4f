//! DuckDB's own checksum. It detects damage, but is no identity: swapping two words keeps it.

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

/// Makes [`has_valid_checksum`] hold.
pub(crate) fn write_checksum(block: &mut [u8]) {
    let (checksum, payload) = block.split_at_mut(size_of::<u64>());
    checksum.copy_from_slice(&compute_checksum(payload).to_le_bytes());
}

/// A header or block starts with the checksum of its other bytes.
pub fn has_valid_checksum(block: &[u8]) -> bool {
    (block.split_first_chunk()).is_some_and(|(checksum, payload)| {
        u64::from_le_bytes(*checksum) == compute_checksum(payload)
    })
}
