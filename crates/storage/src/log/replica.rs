//! The replica of one log segment: group commit, fencing and reads.
//!
//! - An append is accepted before the fence or never, and the fence's reply covers every accepted
//!   append that can still be acknowledged (I6).
//! - A frame is written only after the previous one is durable, so only the last one can be torn.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagelayer_core::disk::DiskFile;
use pagelayer_core::{CommitSequence, Epoch, SegmentId};
use pagelayer_rpc::protocol::storage::StorageError;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::frame::{FrameEntry, read_frame, scan_frames, write_frame};
use super::state::SegmentState;
use crate::directory::{Directory, FileName, SpaceClass, convert_io_error};
use crate::envelope::Salt;

/// How long an append waits for its predecessors.
const REORDER_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AppendOrigin {
    Writer,
    Repair,
}

#[derive(Clone)]
struct LogFile {
    name: FileName,
    salt: Salt,
    file: Arc<dyn DiskFile>,
}

pub struct Replica {
    directory: Directory,
    segment_id: SegmentId,
    state: Mutex<SegmentState>,
    /// Created by the first write.
    file: Mutex<Option<LogFile>>,
    /// Held while the replica's files change. The holder writes for every waiting append.
    write_lock: tokio::sync::Mutex<()>,
    records_accepted: Notify,
}

impl Replica {
    pub fn new(
        directory: Directory,
        segment_id: SegmentId,
        first_position: CommitSequence,
    ) -> Self {
        Self {
            directory,
            segment_id,
            state: Mutex::new(SegmentState::new(first_position)),
            file: Mutex::default(),
            write_lock: tokio::sync::Mutex::default(),
            records_accepted: Notify::new(),
        }
    }

    /// Loads the file of an earlier run. Blocks.
    pub fn load_file(&self, name: FileName, salt: Salt) -> io::Result<()> {
        let file = self.directory.disk.open(&name.to_string())?;
        // After a process crash, the scan also finds a frame that is not durable yet.
        file.sync()?;
        let mut state = self.state.lock();
        let (frames, has_unreadable_blocks) = scan_frames(&*file, salt)?;
        frames.into_iter().for_each(|frame| state.add_frame(frame));
        if has_unreadable_blocks {
            state.has_unreadable_blocks = true;
            state.end_offset = file.size()?.next_multiple_of(crate::envelope::BLOCK_BYTES);
        }
        if state.is_damaged() {
            tracing::warn!(file = %name, position = %state.durable_end(), "log replica is damaged");
        }
        *self.file.lock() = Some(LogFile { name, salt, file });
        Ok(())
    }

    pub fn lock_state(&self) -> parking_lot::MutexGuard<'_, SegmentState> {
        self.state.lock()
    }

    pub async fn append(
        self: &Arc<Self>,
        position: CommitSequence,
        records: &[Bytes],
        origin: AppendOrigin,
    ) -> Result<CommitSequence, StorageError> {
        let deadline = Instant::now() + REORDER_TIMEOUT;
        let end_position = loop {
            let records_accepted = self.records_accepted.notified();
            let expected_position = {
                let mut state = self.state.lock();
                self.check_writable(&state, origin)?;
                if records.is_empty() {
                    return Ok(state.durable_end());
                }
                if state.accept_records(position, records) {
                    break state
                        .durable_end()
                        .max(CommitSequence(position.0 + records.len() as u64));
                }
                state.accepted_end()
            };
            if tokio::time::timeout_at(deadline, records_accepted)
                .await
                .is_err()
            {
                return Err(StorageError::Gap { expected_position });
            }
        };
        self.records_accepted.notify_waiters();
        let _write_guard = self.write_lock.lock().await;
        self.flush_until(end_position, origin).await?;
        self.directory
            .environment
            .crash_point("storage.after_log_write")
            .await;
        Ok(end_position)
    }

    fn check_writable(
        &self,
        state: &SegmentState,
        origin: AppendOrigin,
    ) -> Result<(), StorageError> {
        let segment_id = self.segment_id;
        match (origin, state.fencing_epoch) {
            (AppendOrigin::Writer, Some(epoch)) => Err(StorageError::Fenced { segment_id, epoch }),
            _ if state.is_trimmed => Err(StorageError::Trimmed(segment_id)),
            (AppendOrigin::Writer, None) if state.has_failed || state.is_damaged() => {
                Err(StorageError::Failed(format!(
                    "the replica of log segment {segment_id} is damaged"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Requires `write_lock`.
    async fn flush_until(
        self: &Arc<Self>,
        end_position: CommitSequence,
        origin: AppendOrigin,
    ) -> Result<(), StorageError> {
        loop {
            let (offset, first_position, records) = {
                let state = self.state.lock();
                if state.is_trimmed {
                    return Err(StorageError::Trimmed(self.segment_id));
                }
                if state.durable_end() >= end_position {
                    return Ok(());
                }
                if state.accepted_end() < end_position {
                    // A failure discarded the records. The retry reports its cause, if it persists.
                    return Err(StorageError::Gap {
                        expected_position: state.accepted_end(),
                    });
                }
                (
                    state.end_offset,
                    state.durable_end(),
                    state.get_next_frame(),
                )
            };
            self.directory.record_log_write();
            let (replica, started_at) = (self.clone(), Instant::now());
            let commit = move || replica.commit_frame(offset, first_position, &records, origin);
            self.directory.environment.run_blocking(commit).await?;
            metrics::histogram!("pagelayer_storage_log_commit_seconds")
                .record(started_at.elapsed());
        }
    }

    fn commit_frame(
        &self,
        offset: u64,
        first_position: CommitSequence,
        records: &[Bytes],
        origin: AppendOrigin,
    ) -> Result<(), StorageError> {
        let write = || {
            if origin == AppendOrigin::Writer {
                self.directory.check_space(SpaceClass::Log, 0)?;
            }
            let LogFile { file, salt, .. } = self.get_or_create_file()?;
            let frame = write_frame(&*file, salt, offset, first_position, records)?;
            if let Err(error) = file.sync() {
                self.state.lock().has_failed = true;
                // The kernel may now serve bytes that the disk lacks, also to the next process.
                let _ = file.set_size(offset);
                return Err(error);
            }
            Ok(frame)
        };
        let result: io::Result<FrameEntry> = write();
        let mut state = self.state.lock();
        match result {
            Ok(frame) => {
                metrics::counter!("pagelayer_storage_log_written_bytes_total")
                    .increment(frame.end_offset() - offset);
                state.add_frame(frame);
                Ok(())
            }
            Err(error) => {
                let error = convert_io_error(error);
                state.has_failed |= error != StorageError::DiskFull;
                state.discard_pending();
                Err(error)
            }
        }
    }

    fn get_or_create_file(&self) -> io::Result<LogFile> {
        let existing_file = self.file.lock().clone();
        let log_file = match existing_file {
            Some(log_file) => log_file,
            None => {
                let salt = Salt::generate(&self.directory.environment);
                let name = FileName::Log(self.segment_id, self.state.lock().first_position, salt);
                let file = self.directory.disk.open(&name.to_string())?;
                self.file
                    .lock()
                    .insert(LogFile { name, salt, file })
                    .clone()
            }
        };
        if self.state.lock().end_offset == 0 {
            self.directory.disk.sync_directory()?;
        }
        Ok(log_file)
    }

    /// Refuses later appends of the writer, and waits for those that were accepted.
    pub async fn fence(self: &Arc<Self>, epoch: Epoch) {
        let (is_first_fence, accepted_end) = {
            let mut state = self.state.lock();
            let is_first_fence = state.fencing_epoch.is_none();
            state.fencing_epoch.get_or_insert(epoch);
            (is_first_fence, state.accepted_end())
        };
        self.records_accepted.notify_waiters();
        let _write_guard = self.write_lock.lock().await;
        // A failure discards the records, so none of them is acknowledged.
        let _ = self.flush_until(accepted_end, AppendOrigin::Repair).await;
        if is_first_fence && !self.state.lock().is_trimmed {
            let (disk, name) = (
                self.directory.disk.clone(),
                FileName::Fence(self.segment_id, epoch),
            );
            let persist = move || {
                disk.open(&name.to_string())
                    .and_then(|_| disk.sync_directory())
            };
            if let Err(error) = self.directory.environment.run_blocking(persist).await {
                // The fence holds without the file: after a restart, the boot id refuses appends.
                tracing::warn!(file = %name, %error, "cannot record the fence");
            }
        }
    }

    /// Returns verified records from `position`: one, and then up to `max_bytes`. Blocks.
    pub fn read_records(
        &self,
        mut position: CommitSequence,
        max_bytes: usize,
        max_count: u64,
    ) -> Vec<Bytes> {
        let (mut records, mut total_bytes) = (Vec::new(), 0);
        let Some(LogFile { name, salt, file }) = self.file.lock().clone() else {
            return records;
        };
        loop {
            let Some(frame) = self.state.lock().find_frame(position) else {
                return records;
            };
            let result = read_frame(&*file, salt, frame);
            if self.state.lock().set_readable(frame, result.is_ok())
                && let Err(error) = &result
            {
                metrics::counter!("pagelayer_storage_damaged_log_frames_total").increment(1);
                tracing::warn!(file = %name, frame.offset, %error, "log replica is damaged");
            }
            let Ok(frame_records) = result else {
                return records;
            };
            for record in frame_records
                .into_iter()
                .skip((position.0 - frame.first_position.0) as usize)
            {
                total_bytes += record.len();
                if total_bytes > max_bytes && !records.is_empty() {
                    return records;
                }
                records.push(record);
                if records.len() as u64 >= max_count {
                    return records;
                }
            }
            position = frame.end_position();
        }
    }

    pub async fn delete_files(&self) -> io::Result<()> {
        self.state.lock().is_trimmed = true;
        let _write_guard = self.write_lock.lock().await;
        let fencing_epoch = self.state.lock().fencing_epoch;
        let fence_name = fencing_epoch.map(|epoch| FileName::Fence(self.segment_id, epoch));
        let (directory, log_file) = (self.directory.clone(), self.file.lock().take());
        let delete = move || {
            let mut names = log_file
                .iter()
                .map(|log_file| log_file.name)
                .chain(fence_name);
            names.try_for_each(|name| directory.remove_if_present(name))
        };
        self.directory.environment.run_blocking(delete).await
    }
}
