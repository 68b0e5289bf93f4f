//! The Raft log and vote: held in memory, and persisted as an append-only file of changes.
//!
//! Invariants:
//! - Changes reach the file in the order in which they were made in memory.
//! - Each group commit starts a new block, so a torn write damages no synced record.
//! - Every prefix of the file is an earlier state. Loading stops at the first damaged record, which
//!   makes corruption a rolled-back disk, and the startup check handles those (I8).

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;

use anyhow::ensure;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use pagelayer_core::disk::Disk;
use pagelayer_core::{Environment, FormatLevel};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use super::record_file::{
    append_record, decode_record, is_padding, pad_to_blocks, read_file, replace_file, retry_write,
    take_record,
};
use super::{Entry, LogId, StoredMembership, Types, Vote};

const FILE_NAME: &str = "raft.log";
const MAX_PENDING_WRITE_COUNT: usize = 1024;

/// The owner of a data directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub cluster_id: String,
    pub node_id: u64,
}

#[derive(Serialize, Deserialize)]
enum Record {
    Identity(Identity),
    Vote(Vote),
    Entry(Entry),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
}

impl Record {
    fn append_to(&self, buffer: &mut Vec<u8>) {
        let level = match self {
            Self::Entry(entry) => super::get_required_level(entry),
            _ => FormatLevel::INITIAL,
        };
        append_record(buffer, level, self);
    }
}

#[derive(Default)]
struct Log {
    vote: Option<Vote>,
    last_purged_id: Option<LogId>,
    entries: BTreeMap<u64, Entry>,
}

impl Log {
    fn apply_record(&mut self, record: Record) {
        match record {
            Record::Identity(_) => {}
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Entry(entry) => drop(self.entries.insert(entry.log_id.index, entry)),
            Record::TruncateAfter(last_id) => {
                drop(
                    self.entries
                        .split_off(&last_id.map_or(0, |id| id.index + 1)),
                );
            }
            Record::Purge(last_id) => {
                self.entries = self.entries.split_off(&(last_id.index + 1));
                self.last_purged_id = Some(last_id);
            }
        }
    }

    fn encode_file(&self, identity: &Identity) -> Vec<u8> {
        let mut bytes = Vec::new();
        std::iter::once(Record::Identity(identity.clone()))
            .chain(self.vote.map(Record::Vote))
            .chain(self.last_purged_id.map(Record::Purge))
            .chain(self.entries.values().cloned().map(Record::Entry))
            .for_each(|record| record.append_to(&mut bytes));
        bytes
    }
}

struct PendingWrite {
    bytes: Vec<u8>,
    /// Whether `bytes` replace the file instead of extending it.
    is_whole_file: bool,
    on_durable: Box<dyn FnOnce() + Send>,
}

#[derive(Clone)]
pub struct LogStore {
    identity: Arc<Identity>,
    log: Arc<Mutex<Log>>,
    write_sender: mpsc::Sender<PendingWrite>,
}

/// Persists the changes of a [`LogStore`], with one `fsync` for all that are waiting.
pub struct LogWriter {
    disk: Arc<dyn Disk>,
    size_bytes: u64,
    write_receiver: mpsc::Receiver<PendingWrite>,
}

impl LogStore {
    /// Loads the log that continues the snapshot with `snapshot_id`. Blocks.
    pub fn open(
        disk: Arc<dyn Disk>,
        identity: Identity,
        snapshot_id: Option<LogId>,
    ) -> anyhow::Result<(Self, LogWriter)> {
        let bytes = read_file(&*disk, FILE_NAME)?;
        let (mut log, mut remaining) = (Log::default(), bytes.as_slice());
        while let Some(body) = take_record(&mut remaining) {
            if is_padding(body) {
                continue;
            }
            let (_, record) = decode_record("the Raft log", body)?;
            if let Record::Identity(found) = &record {
                ensure!(
                    *found == identity,
                    "it belongs to metadata node {} of cluster {}, not to node {} of cluster {}",
                    found.node_id,
                    found.cluster_id,
                    identity.node_id,
                    identity.cluster_id
                );
            }
            log.apply_record(record);
        }
        let lacks_snapshot = log.last_purged_id > snapshot_id;
        if lacks_snapshot || !remaining.is_empty() {
            tracing::warn!(
                lacks_snapshot,
                damaged_bytes = remaining.len(),
                "discarding the unusable part of {FILE_NAME}; {FILE_NAME}.damaged keeps a copy"
            );
            replace_file(&*disk, &format!("{FILE_NAME}.damaged"), &bytes)?;
        }
        if lacks_snapshot {
            log.entries.clear();
            log.last_purged_id = None;
        }
        // The rewrite also makes durable what an earlier process wrote without `fsync`.
        let bytes = pad_to_blocks(&log.encode_file(&identity));
        replace_file(&*disk, FILE_NAME, &bytes)?;
        let (write_sender, write_receiver) = mpsc::channel(MAX_PENDING_WRITE_COUNT);
        let store = Self {
            identity: Arc::new(identity),
            log: Arc::new(Mutex::new(log)),
            write_sender,
        };
        let writer = LogWriter {
            disk,
            size_bytes: bytes.len() as u64,
            write_receiver,
        };
        Ok((store, writer))
    }

    pub fn get_vote(&self) -> Option<Vote> {
        self.log.lock().vote
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        let log = self.log.lock();
        let last_entry = log.entries.values().next_back();
        last_entry.map(|entry| entry.log_id).or(log.last_purged_id)
    }

    pub fn find_last_membership(&self) -> Option<StoredMembership> {
        let log = self.log.lock();
        (log.entries.values().rev()).find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(StoredMembership::new(
                Some(entry.log_id),
                membership.clone(),
            )),
            _ => None,
        })
    }

    /// Calls `visit` with each entry after `log_id`, in order.
    pub fn visit_entries_after(&self, log_id: Option<LogId>, visit: impl FnMut(&Entry)) {
        let log = self.log.lock();
        let entries = log.entries.range(log_id.map_or(0, |id| id.index + 1)..);
        entries.map(|(_, entry)| entry).for_each(visit);
    }

    pub async fn append_durably(&self, entry: Entry) -> io::Result<()> {
        self.write_durably(Record::Entry(entry)).await
    }

    async fn write_durably(&self, record: Record) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.submit_records(vec![record], move || _ = sender.send(()))
            .await?;
        receiver.await.map_err(io::Error::other)
    }

    async fn submit_records(
        &self,
        records: Vec<Record>,
        on_durable: impl FnOnce() + Send + 'static,
    ) -> io::Result<()> {
        let permit = (self.write_sender.reserve().await).map_err(io::Error::other)?;
        let is_whole_file = matches!(records[..], [Record::Purge(_)]);
        let mut log = self.log.lock();
        let mut bytes = Vec::new();
        for record in records {
            record.append_to(&mut bytes);
            log.apply_record(record);
        }
        if is_whole_file {
            bytes = log.encode_file(&self.identity);
        }
        permit.send(PendingWrite {
            bytes,
            is_whole_file,
            on_durable: Box::new(on_durable),
        });
        Ok(())
    }
}

impl LogWriter {
    /// Runs until every [`LogStore`] is dropped.
    pub async fn run(mut self, environment: Environment) {
        let mut writes = Vec::new();
        while (self.write_receiver)
            .recv_many(&mut writes, MAX_PENDING_WRITE_COUNT)
            .await
            > 0
        {
            let mut bytes = Vec::new();
            for write in &mut writes {
                if write.is_whole_file {
                    bytes.clear();
                    self.size_bytes = 0;
                }
                bytes.append(&mut write.bytes);
            }
            let bytes = pad_to_blocks(&bytes);
            let (disk, offset) = (self.disk.clone(), self.size_bytes);
            self.size_bytes += bytes.len() as u64;
            retry_write(&environment, FILE_NAME, move || {
                if offset == 0 {
                    return replace_file(&*disk, FILE_NAME, &bytes);
                }
                let file = disk.open(FILE_NAME)?;
                file.write_all_at(&bytes, offset)?;
                file.sync()
            })
            .await;
            writes.drain(..).for_each(|write| (write.on_durable)());
        }
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64>>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let log = self.log.lock();
        let entries = (log.entries)
            .range((range.start_bound(), std::ops::Bound::Unbounded))
            .take_while(|(index, _)| range.contains(index));
        Ok(entries.map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_purged_log_id = self.log.lock().last_purged_id;
        Ok(LogState {
            last_purged_log_id,
            last_log_id: self.get_last_log_id(),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write_durably(Record::Vote(*vote)).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let records = entries.into_iter().map(Record::Entry).collect();
        self.submit_records(records, move || callback.io_completed(Ok(())))
            .await
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.write_durably(Record::TruncateAfter(last_log_id)).await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.submit_records(vec![Record::Purge(log_id)], || {})
            .await
    }
}
