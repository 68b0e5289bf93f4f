//! What a new process needs to take over the mount: its settings, leases and open files.
//!
//! The table is a memory file that the supervisor keeps open. After a header it holds fixed-size
//! records, each replaced by one write inside one memory page, so a kill never tears one.
//! A record is written before the kernel can depend on it and cleared after it no longer can.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use pagelayer_client::LeaseCredentials;
use pagelayer_core::encoding::{self, StoredFormat};
use pagelayer_core::{DatabaseId, FileId, LeaseId, SnapshotId, Timestamp};
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};

const FORMAT: StoredFormat = StoredFormat {
    name: "the state of the running mount",
    version: 1,
};
const HEADER_BYTES: usize = 4096;
const RECORD_BYTES: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub struct MountHeader {
    pub cluster_id: String,
    pub group_id: Option<u32>,
    pub spill_secret: u64,
    /// What the kernel offered in `FUSE_INIT`, which it does not send again.
    pub kernel_minor_version: u32,
    pub kernel_capabilities: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct HandleRecord {
    pub handle: u64,
    pub inode_number: u64,
    pub modified_at: Timestamp,
    pub lease_id: LeaseId,
    pub snapshot_id: SnapshotId,
    pub file: FileId,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Record {
    /// Written by releases up to 0.3.0.
    LeaseWithoutDuration(DatabaseId, LeaseCredentials),
    Handle(HandleRecord),
    /// The highest snapshot that `latest` has named.
    Latest(DatabaseId, SnapshotId),
    Lease(DatabaseId, LeaseCredentials, Duration),
    /// The lease has ended with a file of the snapshot open.
    StaleSnapshot(SnapshotId, LeaseId),
}

pub type StoredRecords = Vec<(Record, RecordSlot)>;

struct TableFile {
    file: File,
    slots: Mutex<SlotAllocator>,
}

#[derive(Default)]
struct SlotAllocator {
    slot_count: usize,
    free_indexes: Vec<usize>,
}

#[derive(Clone)]
pub struct ResumeTable(Arc<TableFile>);

/// Clears its record when it is dropped.
pub struct RecordSlot {
    table: ResumeTable,
    index: usize,
}

/// Prefixes `bytes` with their length and pads them to `total_bytes`. Length 0 marks a free slot.
fn pad(bytes: &[u8], total_bytes: usize) -> Vec<u8> {
    let mut padded = [&(bytes.len() as u16).to_le_bytes(), bytes].concat();
    assert!(padded.len() <= total_bytes, "a record exceeds its slot");
    padded.resize(total_bytes, 0);
    padded
}

fn remove_padding(padded: &[u8]) -> &[u8] {
    let content = padded.split_first_chunk();
    (content.and_then(|(length, rest)| rest.get(..usize::from(u16::from_le_bytes(*length)))))
        .unwrap_or_default()
}

fn read_table(file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (file.metadata()?.len() as usize).max(HEADER_BYTES)];
    file.read_exact_at(&mut bytes, 0)?;
    Ok(bytes)
}

/// Returns the longest duration of the leases in the table `file`, and leaves it unchanged.
pub fn read_max_lease_duration(file: &File) -> Option<Duration> {
    let bytes = read_table(file).ok()?;
    let slots = bytes[HEADER_BYTES..].chunks(RECORD_BYTES);
    let durations = slots.filter_map(|slot| match encoding::decode(remove_padding(slot)) {
        Ok(Record::Lease(.., duration)) => Some(duration),
        _ => None,
    });
    durations.max()
}

impl ResumeTable {
    pub fn create() -> io::Result<Self> {
        let file = memfd_create("pagelayer-mount", MemfdFlags::CLOEXEC)?.into();
        let slots = Mutex::default();
        Ok(Self(Arc::new(TableFile { file, slots })))
    }

    pub fn open(file: File) -> anyhow::Result<(Self, MountHeader, StoredRecords)> {
        let bytes = read_table(&file)?;
        let (header, slots) = bytes.split_at(HEADER_BYTES);
        let header = FORMAT.decode(remove_padding(header))?;
        let mut allocator = SlotAllocator::default();
        let mut records = Vec::new();
        for (index, slot) in slots.chunks(RECORD_BYTES).enumerate() {
            allocator.slot_count += 1;
            match remove_padding(slot) {
                [] => allocator.free_indexes.push(index),
                content => records.push((encoding::decode(content)?, index)),
            }
        }
        let slots = Mutex::new(allocator);
        let table = Self(Arc::new(TableFile { file, slots }));
        let records = records.into_iter().map(|(record, index)| {
            let table = table.clone();
            (record, RecordSlot { table, index })
        });
        let records = records.collect();
        Ok((table, header, records))
    }

    pub fn file(&self) -> &File {
        &self.0.file
    }

    pub fn write_header(&self, header: &MountHeader) -> io::Result<()> {
        let padded = pad(&FORMAT.encode(header), HEADER_BYTES);
        self.0.file.write_all_at(&padded, 0)
    }

    pub fn add_record(&self, record: Record) -> RecordSlot {
        let mut allocator = self.0.slots.lock();
        let index = allocator.free_indexes.pop().unwrap_or(allocator.slot_count);
        allocator.slot_count = allocator.slot_count.max(index + 1);
        drop(allocator);
        let table = self.clone();
        let slot = RecordSlot { table, index };
        slot.write(&encoding::encode(&record));
        slot
    }
}

impl RecordSlot {
    fn write(&self, content: &[u8]) {
        let offset = (HEADER_BYTES + self.index * RECORD_BYTES) as u64;
        let padded = pad(content, RECORD_BYTES);
        // Without its record, an open file fails with ESTALE after a resume.
        if let Err(error) = self.table.0.file.write_all_at(&padded, offset) {
            tracing::warn!(%error, "cannot record state for a resume");
        }
    }
}

impl Drop for RecordSlot {
    fn drop(&mut self) {
        self.write(&[]);
        self.table.0.slots.lock().free_indexes.push(self.index);
    }
}
