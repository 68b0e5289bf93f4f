//! Files of checksummed records.
//!
//! A record is a little-endian `u32` length, the 16-byte checksum of the body, and the body: a
//! `u16` format version and postcard. The version is the format level that a node must support to
//! use the record (I34). A body with version 0 is padding.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::disk::Disk;
use pagelayer_core::encoding::{DecodeError, StoredFormat, encode_after};
use pagelayer_core::{Checksum, Environment, FormatLevel};
use serde::Serialize;
use serde::de::DeserializeOwned;

const HEADER_BYTES: usize = size_of::<u32>() + size_of::<Checksum>();
const BLOCK_BYTES: usize = 4096;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub fn append_record<T: Serialize>(buffer: &mut Vec<u8>, level: FormatLevel, value: &T) {
    append_body(buffer, &encode_after(level.0.to_le_bytes().to_vec(), value));
}

/// Returns the level and the value of a record's `body`. `name` names the file in an error.
pub fn decode_record<T: DeserializeOwned>(
    name: &'static str,
    body: &[u8],
) -> Result<(FormatLevel, T), DecodeError> {
    let level = (body.first_chunk().copied())
        .map(|version| FormatLevel(u16::from_le_bytes(version)))
        .filter(|level| level.is_supported())
        .unwrap_or(FormatLevel::NEWEST);
    let version = level.0;
    Ok((level, StoredFormat { name, version }.decode(body)?))
}

/// Returns a padding record and then `records`, which together fill whole blocks. A torn write of
/// the next records then cannot damage these.
pub fn pad_to_blocks(records: &[u8]) -> Vec<u8> {
    let min_bytes = HEADER_BYTES + size_of::<u16>() + records.len();
    let body_bytes = min_bytes.next_multiple_of(BLOCK_BYTES) - HEADER_BYTES - records.len();
    let mut bytes = Vec::new();
    append_body(&mut bytes, &vec![0; body_bytes]);
    bytes.extend(records);
    bytes
}

pub fn is_padding(body: &[u8]) -> bool {
    body.starts_with(&0u16.to_le_bytes())
}

fn append_body(buffer: &mut Vec<u8>, body: &[u8]) {
    buffer.extend((body.len() as u32).to_le_bytes());
    buffer.extend(Checksum::compute(body).0);
    buffer.extend(body);
}

/// Removes the first record from `bytes` and returns its body, unless it is torn or corrupt.
pub fn take_record<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    (Checksum::compute(body).0 == *checksum).then(|| {
        *bytes = rest;
        body
    })
}

/// A missing file reads as empty.
pub fn read_file(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    let file = disk.open(name)?;
    let mut bytes = vec![0; file.size()? as usize];
    file.read_exact_at(&mut bytes, 0)?;
    Ok(bytes)
}

/// Replaces the contents of `name` atomically and durably.
pub fn replace_file(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let temporary_name = format!("{name}.new");
    let file = disk.open(&temporary_name)?;
    file.set_size(0)?;
    file.write_all_at(bytes, 0)?;
    file.sync()?;
    disk.rename(&temporary_name, name)?;
    disk.sync_directory()
}

/// Repeats `write` until it succeeds, so that a full disk delays Raft instead of stopping it.
pub async fn retry_write(
    environment: &Environment,
    name: &str,
    write: impl Fn() -> io::Result<()> + Send + Sync + 'static,
) {
    let write = Arc::new(write);
    for attempt_count in 0u64.. {
        let write = write.clone();
        let Err(error) = environment.run_blocking(move || write()).await else {
            return;
        };
        if attempt_count % 50 == 0 {
            tracing::error!(file = name, %error, "cannot write Raft data; retrying");
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
