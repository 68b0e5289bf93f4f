//! Rebuilds the engine's files from the snapshot, the recovery point and the log.

use std::convert::Infallible;

use anyhow::Context;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagelayer_client::{LogTail, RecoveredLog};
use pagelayer_core::{CommitSequence, FileId, PageKey, PageRef, RecoveryPoint};

use super::page::PageVersion;
use super::record::{FileRecord, FragmentAssembler, LogRecord, SequencerRecord};
use super::start_pages::load_start_pages;
use super::{FileError, Inode, Volume};
use crate::term_signal::retry_operation;

/// Sequencer records beyond this many bytes are read from the log a second time.
const MAX_RETAINED_RECORD_BYTES: usize = if cfg!(test) { 1 << 10 } else { 1 << 30 };

/// How much of a WAL file is fetched ahead of the engine. It must fit in the cache.
const MAX_WAL_PREFETCH_BYTES: u64 = 256 << 20;
const WAL_PREFETCH_CONCURRENCY: usize = 16;

/// The sequencer records from R on.
#[derive(Default)]
pub(super) struct RecoveredRecords {
    pub retained: Vec<(CommitSequence, SequencerRecord)>,
    /// The position of the first record that is not in `retained`.
    pub overflow_position: Option<CommitSequence>,
    pub last_position: CommitSequence,
}

impl Volume {
    pub(super) async fn recover_files(
        &self,
        point: &RecoveryPoint,
        log: &RecoveredLog,
        log_tail: LogTail,
    ) -> anyhow::Result<RecoveredRecords> {
        self.load_recovery_point(point).await?;
        let mut recovered = RecoveredRecords::default();
        let mut retained_bytes = 0;
        let mut assembler = FragmentAssembler::default();
        let mut records = log.stream_records_with_tail(point.replay_position(), log_tail);
        while let Some((position, record)) = records.try_next().await? {
            let describe_record = || format!("log position {position}");
            match LogRecord::parse(record).with_context(describe_record)? {
                LogRecord::Sequencer(record) if position >= point.append_position => {
                    recovered.last_position = position;
                    retained_bytes += record.encoded_bytes();
                    if retained_bytes <= MAX_RETAINED_RECORD_BYTES {
                        recovered.retained.push((position, record));
                    } else {
                        recovered.overflow_position.get_or_insert(position);
                    }
                }
                LogRecord::FileFragment(fragment) if position >= point.file_position => {
                    if let Some(record) = assembler.push(fragment).with_context(describe_record)? {
                        self.apply_file_record(record).await?;
                    }
                }
                _ => {}
            }
        }
        // The log already holds these changes.
        self.0.state.lock().files.take_changes();
        self.0.signal.spawn(self.clone().prefetch_wal_files());
        self.0.signal.spawn(self.clone().prefetch_start_pages());
        Ok(recovered)
    }

    /// A standby has cached most of them, unless the log holds a checkpoint. The engine may not
    /// need a page that fails here.
    async fn prefetch_start_pages(self) -> Result<(), Infallible> {
        if let Some(inode) = self.find_file(FileId::Database) {
            let load_page = |key: PageKey| {
                let load = self.try_load_page(inode, key.page_number);
                load.map(|result| result.ok()?.ok())
            };
            load_start_pages(&self.0.cache, self.0.geometry, load_page).await;
        }
        Ok(())
    }

    /// The engine would fetch one page at a time.
    async fn prefetch_wal_files(self) -> Result<(), Infallible> {
        for &file in &FileId::ALL[1..] {
            let (Some(inode), Some(size_bytes)) =
                (self.find_file(file), self.get_file_sizes()[file])
            else {
                continue;
            };
            let size_bytes = size_bytes.min(MAX_WAL_PREFETCH_BYTES);
            // A checkpoint may remove the file meanwhile.
            stream::iter(0..self.0.geometry.page_count(file, size_bytes))
                .for_each_concurrent(WAL_PREFETCH_CONCURRENCY, |page_number| {
                    self.load_page(inode, page_number).map(drop)
                })
                .await;
        }
        Ok(())
    }

    async fn load_recovery_point(&self, point: &RecoveryPoint) -> anyhow::Result<()> {
        let geometry = self.0.geometry;
        for file in FileId::ALL {
            let Some(size_bytes) = point.file_sizes[file] else {
                continue;
            };
            let inode = self.create_file(file);
            self.with_file(inode, |file| file.set_size(geometry, size_bytes))?;
            if file == FileId::Database {
                continue;
            }
            for page_number in 0..geometry.page_count(file, size_bytes) {
                if let Some(page) = self
                    .lookup_in_snapshot(PageKey { file, page_number })
                    .await?
                {
                    self.install_page(inode, page_number, Some(page))?;
                }
            }
        }
        if let Some(overlay) = point.overlay {
            let read_overlay = || self.0.cluster.stream_layer(overlay).try_collect::<Vec<_>>();
            for entry in retry_operation("read the recovery point", read_overlay).await? {
                let inode = self.find_file(entry.key.file).with_context(|| {
                    format!(
                        "the recovery point has pages of {:?}, but no size",
                        entry.key.file
                    )
                })?;
                self.install_page(inode, entry.key.page_number, entry.page)?;
            }
        }
        Ok(())
    }

    async fn apply_file_record(&self, record: FileRecord) -> Result<(), FileError> {
        let mut sources = [None; 4];
        for file in &record.0 {
            sources[file.name as usize] = file.source;
        }
        self.0.state.lock().files.replace_names(sources);
        for file in record.0 {
            let inode = self.create_file(file.name);
            self.set_file_size(inode, file.retained_bytes).await?;
            self.set_file_size(inode, file.size_bytes).await?;
            for (page_number, page) in file.pages {
                self.install_page(inode, page_number, Some(page))?;
            }
            for (offset, patch) in file.patches {
                self.write(inode, offset, patch).await?;
            }
        }
        Ok(())
    }

    fn install_page(
        &self,
        inode: Inode,
        page_number: u64,
        page: Option<PageRef>,
    ) -> Result<(), FileError> {
        self.with_file(inode, |file| {
            file.set_page(page_number, PageVersion::from_page_ref(page))
        })
    }
}
