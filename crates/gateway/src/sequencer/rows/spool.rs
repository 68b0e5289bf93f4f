//! Holds a client's input or a query's result outside the engine: in memory while it is small,
//! and in an unlinked file otherwise.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use futures::stream::{self, BoxStream, FuturesOrdered};
use futures::{StreamExt, TryStreamExt};
use pagelayer_core::Environment;
use pagelayer_core::disk::{Disk, DiskFile};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::decoded_size::get_expanded_bytes;
use super::fingerprint::RowHasher;
use super::ipc::{decode_batches, encode_batches};
use super::time_units::{needs_zoned_nanoseconds, remove_zoned_nanoseconds};
use crate::sequencer::error::{Result, SequencerError};
use pagelayer_frontend::{BatchStream, Rows};

/// The most that one spool keeps in memory, and so the usual size of a chunk in its file.
pub(super) const CHUNK_BYTES: usize = 16 << 20;
/// How many chunks of one spool are compressed or decompressed at once. They fill one engine call.
const MAX_CONCURRENT_CHUNKS: usize = 10;
/// The most that all spools together keep in memory.
const MEMORY_BYTES: usize = 512 << 20;
/// Spools leave this much of the disk to the engine's spill files.
const RESERVED_DISK_BYTES: u64 = 256 << 20;
/// The memory of a column of a batch beyond its values.
const COLUMN_OVERHEAD_BYTES: usize = 256;

pub struct SpoolSpace {
    environment: Environment,
    disk: Arc<dyn Disk>,
    memory: Arc<Semaphore>,
    next_file_number: AtomicU64,
}

impl SpoolSpace {
    pub fn new(environment: Environment, disk: Arc<dyn Disk>) -> Arc<Self> {
        Arc::new(Self {
            environment,
            disk,
            memory: Arc::new(Semaphore::new(MEMORY_BYTES)),
            next_file_number: AtomicU64::new(0),
        })
    }

    fn create_file(&self) -> io::Result<Arc<dyn DiskFile>> {
        let file_number = self.next_file_number.fetch_add(1, Ordering::Relaxed);
        let name = format!("spool-{file_number}");
        let file = self.disk.open(&name)?;
        self.disk.remove(&name)?;
        Ok(file)
    }
}

/// It is created for the first chunk.
#[derive(Default)]
struct SpoolFile {
    file: Option<Arc<dyn DiskFile>>,
    size_bytes: u64,
}

impl SpoolFile {
    fn append(&mut self, space: &SpoolSpace, chunk: &[u8]) -> Result<Range<u64>> {
        let (offset, length) = (self.size_bytes, chunk.len() as u64);
        let available_bytes = space.disk.available_bytes().map_err(convert_disk_error)?;
        if available_bytes < RESERVED_DISK_BYTES + length {
            return Err(SequencerError::ResourceExhausted(format!(
                "the gateway's data directory has {available_bytes} bytes free after spooling {offset} bytes of this request, and keeps {RESERVED_DISK_BYTES} in reserve"
            )));
        }
        let file = match &mut self.file {
            Some(file) => file,
            file => file.insert(space.create_file().map_err(convert_disk_error)?),
        };
        file.write_all_at(chunk, offset)
            .map_err(convert_disk_error)?;
        metrics::counter!("pagelayer_gateway_spooled_bytes_total").increment(length);
        self.size_bytes += length;
        Ok(offset..self.size_bytes)
    }
}

pub struct Spool {
    space: Arc<SpoolSpace>,
    schema: SchemaRef,
    file: Arc<Mutex<SpoolFile>>,
    /// Each is an LZ4-compressed Arrow IPC stream in `file`.
    chunks: Vec<Range<u64>>,
    /// The batches that follow the chunks.
    tail: Vec<RecordBatch>,
    tail_permits: Vec<OwnedSemaphorePermit>,
    tail_bytes: usize,
    row_count: u64,
    /// Once decoded.
    size_bytes: u64,
    hasher: Option<RowHasher>,
    /// The indexes of the columns in which a time with a zone has a part of a microsecond.
    nanosecond_columns: BTreeSet<usize>,
}

impl Spool {
    pub fn new(space: &Arc<SpoolSpace>, schema: SchemaRef) -> Self {
        Self {
            space: space.clone(),
            schema,
            file: Arc::default(),
            chunks: Vec::new(),
            tail: Vec::new(),
            tail_permits: Vec::new(),
            tail_bytes: 0,
            row_count: 0,
            size_bytes: 0,
            hasher: None,
            nanosecond_columns: BTreeSet::new(),
        }
    }

    /// A spool without rows that creates the same table.
    pub fn create_empty_copy(&self) -> Self {
        let mut copy = Self::new(&self.space, self.schema.clone());
        copy.nanosecond_columns = self.nanosecond_columns.clone();
        copy
    }

    /// The schema of a new table for the rows.
    pub fn get_table_schema(&self) -> SchemaRef {
        let fields = (self.schema.fields().iter().enumerate()).map(|(index, field)| {
            match self.nanosecond_columns.contains(&index) {
                true => field.clone(),
                false => remove_zoned_nanoseconds(field).into(),
            }
        });
        let metadata = self.schema.metadata().clone();
        Arc::new(Schema::new_with_metadata(Vec::from_iter(fields), metadata))
    }

    /// Makes `get_hash` cover the rows that are added from now on.
    pub fn start_hashing(&mut self) {
        self.hasher = Some(RowHasher::default());
    }

    pub fn get_hash(&self) -> u64 {
        self.hasher.as_ref().map_or(0, RowHasher::finish)
    }

    /// As [`Self::get_hash`], but it reads the rows if they were not hashed when they were added.
    pub async fn compute_hash(self: &Arc<Self>) -> Result<u64> {
        if let Some(hasher) = &self.hasher {
            return Ok(hasher.finish());
        }
        let (mut hasher, mut chunks) = (RowHasher::default(), self.read_chunks());
        while let Some(batches) = chunks.try_next().await? {
            batches.iter().try_for_each(|batch| hasher.update(batch))?;
        }
        Ok(hasher.finish())
    }

    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    pub fn row_count(&self) -> u64 {
        self.row_count
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub async fn push(&mut self, batch: RecordBatch) -> Result<()> {
        self.extend(stream::iter([Ok(batch)]).boxed()).await
    }

    /// Compresses several chunks while it receives the next. After an error, drop the spool.
    pub async fn extend(&mut self, mut batches: BatchStream) -> Result<()> {
        let mut writes = FuturesOrdered::new();
        let mut max_write_count = MAX_CONCURRENT_CHUNKS;
        loop {
            tokio::select! {
                biased;
                Some(range) = writes.next() => self.chunks.push(range?),
                batch = batches.try_next(), if writes.len() < max_write_count => {
                    let Some(batch) = batch? else { break };
                    let has_permit = self.add_to_tail(batch)?;
                    if !has_permit || self.tail_bytes > CHUNK_BYTES {
                        writes.push_back(self.write_tail());
                    }
                    // A batch beyond `MEMORY_BYTES` is written before the next one is received.
                    max_write_count = if has_permit { MAX_CONCURRENT_CHUNKS } else { 1 };
                }
            }
        }
        self.chunks.extend(writes.try_collect::<Vec<_>>().await?);
        Ok(())
    }

    /// Returns whether `batch` fits in `MEMORY_BYTES`.
    fn add_to_tail(&mut self, batch: RecordBatch) -> Result<bool> {
        if batch.num_rows() == 0 {
            return Ok(true);
        }
        if batch.schema_ref().fields() != self.schema.fields() {
            return Err(SequencerError::Invalid(format!(
                "a batch has schema [{}], but its stream has schema [{}]",
                batch.schema(),
                self.schema
            )));
        }
        if let Some(hasher) = &mut self.hasher {
            hasher.update(&batch)?;
        }
        self.nanosecond_columns.extend(
            (0..batch.num_columns()).filter(|&index| needs_zoned_nanoseconds(batch.column(index))),
        );
        let batch_bytes = get_expanded_bytes(&batch) + batch.num_columns() * COLUMN_OVERHEAD_BYTES;
        self.row_count += batch.num_rows() as u64;
        self.size_bytes += batch_bytes as u64;
        self.tail_bytes += batch_bytes;
        self.tail.push(batch);
        let permit_count = u32::try_from(batch_bytes).unwrap_or(u32::MAX);
        let permit = self
            .space
            .memory
            .clone()
            .try_acquire_many_owned(permit_count);
        Ok(permit.map(|permit| self.tail_permits.push(permit)).is_ok())
    }

    /// Empties the tail at once. The future returns the range of its chunk.
    fn write_tail(&mut self) -> impl Future<Output = Result<Range<u64>>> + use<> {
        let (space, schema, file) = (self.space.clone(), self.schema.clone(), self.file.clone());
        let batches = std::mem::take(&mut self.tail);
        let permits = std::mem::take(&mut self.tail_permits);
        self.tail_bytes = 0;
        let write_chunk = move || {
            let _permits = permits;
            let stream = encode_batches(Vec::new(), &schema, &batches)?;
            let chunk = lz4_flex::block::compress_prepend_size(&stream);
            file.lock().append(&space, &chunk)
        };
        let environment = self.space.environment.clone();
        async move { environment.run_blocking(write_chunk).await }
    }

    /// Streams the batches in groups of bounded size, and reads a few groups ahead.
    pub fn read_chunks(self: &Arc<Self>) -> BoxStream<'static, Result<Vec<RecordBatch>>> {
        let spool = self.clone();
        let tail = (!self.tail.is_empty()).then(|| Ok(self.tail.clone()));
        let reads = stream::iter(self.chunks.clone()).map(move |range| {
            let spool = spool.clone();
            let environment = spool.space.environment.clone();
            async move {
                environment
                    .run_blocking(move || spool.read_chunk(range))
                    .await
            }
        });
        reads
            .buffered(MAX_CONCURRENT_CHUNKS)
            .chain(stream::iter(tail))
            .boxed()
    }

    pub async fn read_all(self: &Arc<Self>) -> Result<Vec<RecordBatch>> {
        self.read_chunks().try_concat().await
    }

    pub fn into_rows(self) -> Rows {
        let schema = self.schema.clone();
        let chunks = Arc::new(self).read_chunks();
        let batches = chunks.map_ok(|batches| stream::iter(batches).map(Ok));
        Rows {
            schema,
            batches: batches.try_flatten().boxed(),
        }
    }

    fn read_chunk(&self, range: Range<u64>) -> Result<Vec<RecordBatch>> {
        let file = self
            .file
            .lock()
            .file
            .clone()
            .expect("a spool with chunks has a file");
        let mut chunk = vec![0; (range.end - range.start) as usize];
        file.read_exact_at(&mut chunk, range.start)
            .map_err(convert_disk_error)?;
        let stream = lz4_flex::block::decompress_size_prepended(&chunk)
            .map_err(|error| convert_disk_error(io::Error::other(error)))?;
        Ok(decode_batches(stream.into())?)
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        // Closing an unlinked file frees its blocks, which takes about 0.3 s for each gigabyte.
        if let Some(file) = self.file.lock().file.take()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let environment = self.space.environment.clone();
            runtime.spawn(async move { environment.run_blocking(move || drop(file)).await });
        }
    }
}

fn convert_disk_error(error: io::Error) -> SequencerError {
    SequencerError::ResourceExhausted(format!(
        "spool file in the gateway's data directory: {error}"
    ))
}
