//! The binary encoding of messages and stored records: postcard.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Checksum;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed encoding: {0}")]
    Malformed(String),
    #[error(
        "{format_name} has format version {found}, but this release supports version {supported}"
    )]
    UnsupportedVersion {
        format_name: &'static str,
        found: u16,
        supported: u16,
    },
}

/// Appends the encoding of `value` to `prefix`.
pub fn encode_after<T: Serialize>(mut prefix: Vec<u8>, value: &T) -> Vec<u8> {
    const REASON: &str = "postcard encodes every derived Serialize implementation";
    // Sizing first avoids reallocating and copying page payloads.
    let prefix_length = prefix.len();
    prefix.resize(
        prefix_length + postcard::serialized_size(value).expect(REASON),
        0,
    );
    postcard::to_slice(value, &mut prefix[prefix_length..]).expect(REASON);
    prefix
}

pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    encode_after(Vec::new(), value)
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(|error| DecodeError::Malformed(error.to_string()))
}

/// Decodes the value at the start of `bytes`, and returns it with the remaining bytes.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), DecodeError> {
    postcard::take_from_bytes(bytes).map_err(|error| DecodeError::Malformed(error.to_string()))
}

/// A stored format: a little-endian `u16` version, then postcard.
#[derive(Clone, Copy, Debug)]
pub struct StoredFormat {
    pub name: &'static str,
    pub version: u16,
}

impl StoredFormat {
    pub fn encode<T: Serialize>(self, value: &T) -> Vec<u8> {
        encode_after(self.version.to_le_bytes().to_vec(), value)
    }

    pub fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, DecodeError> {
        let (version, body) = bytes
            .split_first_chunk()
            .ok_or_else(|| DecodeError::Malformed(format!("{} has no version", self.name)))?;
        self.check_version(u16::from_le_bytes(*version))?;
        decode(body)
    }

    /// Like [`Self::encode`], followed by the checksum of those bytes.
    pub fn encode_checked<T: Serialize>(self, value: &T) -> Vec<u8> {
        let mut bytes = self.encode(value);
        bytes.extend(Checksum::compute(&bytes).0);
        bytes
    }

    pub fn decode_checked<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, DecodeError> {
        // Another version may store its checksum elsewhere.
        if let Some(version) = bytes.first_chunk() {
            self.check_version(u16::from_le_bytes(*version))?;
        }
        match bytes.split_last_chunk() {
            Some((body, checksum)) if Checksum::compute(body) == Checksum(*checksum) => {
                self.decode(body)
            }
            _ => Err(DecodeError::Malformed(format!(
                "the {} does not match its checksum",
                self.name
            ))),
        }
    }

    pub fn check_version(self, found: u16) -> Result<(), DecodeError> {
        if found == self.version {
            return Ok(());
        }
        Err(DecodeError::UnsupportedVersion {
            format_name: self.name,
            found,
            supported: self.version,
        })
    }
}
