//! A versioned record followed by its checksum.

use pagelayer_core::Checksum;
use pagelayer_core::encoding::{DecodeError, StoredFormat};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn encode_checked(format: StoredFormat, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = format.encode(value);
    bytes.extend(Checksum::compute(&bytes).0);
    bytes
}

pub fn decode_checked<T: DeserializeOwned>(
    format: StoredFormat,
    bytes: &[u8],
) -> Result<T, DecodeError> {
    // Another version may place its checksum elsewhere.
    if let Some(version) = bytes.first_chunk() {
        format.check_version(u16::from_le_bytes(*version))?;
    }
    match bytes.split_last_chunk() {
        Some((body, checksum)) if Checksum::compute(body) == Checksum(*checksum) => {
            format.decode(body)
        }
        _ => Err(DecodeError::Malformed(format!(
            "the {} does not match its checksum",
            format.name
        ))),
    }
}
