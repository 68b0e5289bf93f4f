//! The wire format. A frame is a little-endian `u32` header length, a `u32` body length, a
//! postcard header and the body. The client starts with [`Hello`], which the server answers with a
//! `Result<(), RpcError>`; then requests and replies flow in any order.

use std::io;

use bytes::{Bytes, BytesMut};
use pagelayer_core::{Token, encoding};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::mpsc;

use crate::RpcError;

pub const PROTOCOL_VERSION: u32 = 1;

/// The largest request or reply body.
pub const MAX_MESSAGE_BYTES: usize = 256 * 1024 * 1024;
const MAX_HEADER_BYTES: usize = 16 * 1024;

/// The header of the first frame, whose body is [`Credentials`]. Every version starts with it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub protocol_version: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Credentials {
    pub cluster_id: String,
    pub token: Token,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RequestHeader {
    pub call_id: u64,
    pub method: String,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReplyHeader {
    pub call_id: u64,
    pub error: Option<RpcError>,
}

pub(crate) struct Frame {
    prefix: Vec<u8>,
    body: Bytes,
}

impl Frame {
    pub fn new(header: &impl Serialize, body: Bytes) -> Self {
        let mut prefix = encoding::encode_after(vec![0; 8], header);
        let header_length = prefix.len() as u32 - 8;
        prefix[..4].copy_from_slice(&header_length.to_le_bytes());
        prefix[4..8].copy_from_slice(&(body.len() as u32).to_le_bytes());
        Self { prefix, body }
    }

    pub async fn write_to(&self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        writer
            .write_all_buf(&mut bytes::Buf::chain(&self.prefix[..], &self.body[..]))
            .await
    }
}

pub(crate) fn check_body_size(method: &str, body: &Bytes) -> Result<(), RpcError> {
    if body.len() <= MAX_MESSAGE_BYTES {
        return Ok(());
    }
    Err(RpcError::Protocol(format!(
        "a {method} message of {} bytes exceeds the limit of {MAX_MESSAGE_BYTES}",
        body.len()
    )))
}

/// Reads a frame's header, and returns it with the length of the body that follows.
pub(crate) async fn read_header<H: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
    max_body_bytes: usize,
) -> io::Result<(H, usize)> {
    let header_length = reader.read_u32_le().await? as usize;
    let body_length = reader.read_u32_le().await? as usize;
    if header_length > MAX_HEADER_BYTES || body_length > max_body_bytes {
        let message = format!(
            "a frame with {header_length} header and {body_length} body bytes exceeds the limits of {MAX_HEADER_BYTES} and {max_body_bytes}"
        );
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let header = encoding::decode(&read_body(reader, header_length).await?);
    Ok((
        header.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?,
        body_length,
    ))
}

pub(crate) async fn read_body(
    reader: &mut (impl AsyncRead + Unpin),
    length: usize,
) -> io::Result<Bytes> {
    let mut body = BytesMut::with_capacity(length);
    let mut remainder = reader.take(length as u64);
    while body.len() < length {
        if remainder.read_buf(&mut body).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(body.freeze())
}

/// Writes frames until `frames` closes. Frames that are queued together share one flush.
pub(crate) async fn write_frames(
    writer: impl AsyncWrite + Unpin,
    mut frames: mpsc::Receiver<Frame>,
) -> io::Result<()> {
    let mut writer = BufWriter::with_capacity(32 * 1024, writer);
    while let Some(frame) = frames.recv().await {
        frame.write_to(&mut writer).await?;
        if frames.is_empty() {
            writer.flush().await?;
        }
    }
    Ok(())
}
