//! A frame is a sequence of segments: a postcard header, any number of Arrow IPC streams, and an
//! empty segment. Each segment starts with its length as a little-endian `u64`.

use std::io::{self, IoSlice};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamEncoder;
use pagelayer_core::encoding;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Batches with one schema.
#[derive(Clone, Debug)]
pub struct Rows {
    pub schema: SchemaRef,
    pub batches: Vec<RecordBatch>,
}

impl Rows {
    pub fn empty(schema: SchemaRef) -> Self {
        Self {
            schema,
            batches: Vec::new(),
        }
    }
}

impl From<RecordBatch> for Rows {
    fn from(batch: RecordBatch) -> Self {
        Self {
            schema: batch.schema(),
            batches: vec![batch],
        }
    }
}

/// An encoded frame, which shares the buffers of its batches.
pub struct Frame(Vec<Buffer>);

impl Frame {
    pub fn encode(header: &impl Serialize, streams: &[Rows]) -> Result<Self, ArrowError> {
        let mut frame = Self(Vec::new());
        frame.push_segment(vec![Buffer::from_vec(encoding::encode(header))]);
        for rows in streams {
            let mut encoder = StreamEncoder::try_new(&rows.schema)?;
            let mut buffers = Vec::new();
            for batch in &rows.batches {
                // The encoder would write the buffers of other types without complaint.
                let get_types = |schema: &SchemaRef| {
                    Vec::from_iter(
                        schema
                            .fields()
                            .iter()
                            .map(|field| field.data_type().clone()),
                    )
                };
                if !Arc::ptr_eq(batch.schema_ref(), &rows.schema)
                    && get_types(batch.schema_ref()) != get_types(&rows.schema)
                {
                    return Err(ArrowError::SchemaError(format!(
                        "a batch has schema {}, expected {}",
                        batch.schema(),
                        rows.schema
                    )));
                }
                buffers.extend(encoder.encode(batch)?);
            }
            buffers.extend(encoder.finish()?);
            frame.push_segment(buffers);
        }
        frame.push_segment(Vec::new());
        Ok(frame)
    }

    fn push_segment(&mut self, buffers: Vec<Buffer>) {
        let length: usize = buffers.iter().map(Buffer::len).sum();
        self.0
            .push(Buffer::from_vec((length as u64).to_le_bytes().to_vec()));
        self.0
            .extend(buffers.into_iter().filter(|buffer| !buffer.is_empty()));
    }

    pub fn as_slices(&self) -> Vec<IoSlice<'_>> {
        self.0.iter().map(|buffer| IoSlice::new(buffer)).collect()
    }
}

/// Decodes the segments before the empty one. The batches share the segments' memory.
///
/// Array contents are not validated again: only [`Frame::encode`] writes to the private socket.
pub fn decode_frame<H: DeserializeOwned>(segments: Vec<Buffer>) -> io::Result<(H, Vec<Rows>)> {
    let mut segments = segments.into_iter();
    let header =
        encoding::decode(&segments.next().unwrap_or_default()).map_err(io::Error::other)?;
    let streams: Result<_, _> = segments.map(decode_stream).collect();
    Ok((header, streams.map_err(io::Error::other)?))
}

fn decode_stream(mut buffer: Buffer) -> Result<Rows, ArrowError> {
    // SAFETY: the peer encoded these bytes from valid arrays.
    let mut decoder = unsafe { StreamDecoder::new().with_skip_validation(true) };
    let mut batches = Vec::new();
    while !buffer.is_empty() {
        batches.extend(decoder.decode(&mut buffer)?);
    }
    decoder.finish()?;
    let schema = decoder
        .schema()
        .ok_or_else(|| ArrowError::IpcError("a stream has no schema".to_owned()))?;
    Ok(Rows { schema, batches })
}
