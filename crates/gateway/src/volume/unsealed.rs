//! Saves the writes above a snapshot as local files, from the log alone: no engine or volume runs.

use std::fs::File;
use std::io::{BufReader, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures::TryStreamExt;
use pagelayer_client::{Cluster, SnapshotReader, inspect_log, stream_log_records};
use pagelayer_core::{CommitSequence, DatabaseId, FileId, Geometry, PageKey, PageRef};
use pagelayer_duckdb_format::wal::visit_sequence_counters;
use pagelayer_rpc::protocol::gateway::{CounterRange, Halt, HaltCause, InheritDroppedLog};
use pagelayer_rpc::protocol::metadata::RecoveryState;
use pagelayer_rpc::protocol::storage::ReadPriority;
use serde::Serialize;
use tempfile::NamedTempFile;

use super::record::{FileRecord, FragmentAssembler, LogRecord};
use crate::volume::sequencer_record::RecordHeader;

const INSPECTION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize)]
pub struct SavedAppend {
    pub commit_sequence: CommitSequence,
    pub schema: String,
    pub table: String,
    pub row_count: u64,
    /// An Arrow IPC stream.
    pub file: String,
}

#[derive(Default, Serialize)]
pub struct UnsealedWrites {
    /// In commit order.
    pub appends: Vec<SavedAppend>,
    /// The log holds the changes that a statement made to the files, but not its text or its rows.
    pub statement_commit_sequences: Vec<CommitSequence>,
    /// DuckDB's WAL files at the end of the log.
    pub wal_files: Vec<String>,
    /// A description of each part of the log that cannot be read.
    pub unreadable_records: Vec<String>,
    /// The caller sets its `lineage` and `snapshot_id`.
    #[serde(skip)]
    pub inheritance: InheritDroppedLog,
}

impl UnsealedWrites {
    fn add_counters(&mut self, wal_file: &NamedTempFile) -> std::io::Result<()> {
        let (file, ranges) = (wal_file.reopen()?, &mut self.inheritance.counter_ranges);
        let size_bytes = file.metadata()?.len();
        visit_sequence_counters(
            &mut BufReader::new(file),
            size_bytes,
            |schema, name, usage_count, counter| {
                let entry = ranges.entry((schema.to_owned(), name.to_owned()));
                let range = entry.or_insert(CounterRange {
                    lowest: counter,
                    highest: counter,
                    newest: (usage_count, counter),
                });
                range.lowest = range.lowest.min(counter);
                range.highest = range.highest.max(counter);
                range.newest = range.newest.max((usage_count, counter));
            },
        )
    }
}

pub struct UnsealedWriteSaver<'a> {
    pub cluster: &'a Cluster,
    pub database_id: DatabaseId,
    pub database_name: &'a str,
    pub state: &'a RecoveryState,
    pub halt: &'a Halt,
    pub output_directory: &'a Path,
}

/// Indexed by [`FileId`]. The database file is not rebuilt.
type WalFiles = [Option<NamedTempFile>; 4];

impl UnsealedWriteSaver<'_> {
    /// Saves every unsealed write, or only the rejected appends. The files are durable on return.
    pub async fn save_writes(&self, is_only_rejected: bool) -> anyhow::Result<UnsealedWrites> {
        let (point, segments) = (self.state.recovery_point, &self.state.segments);
        let rejected_ranges = match &self.halt.cause {
            HaltCause::Apply(ranges) if is_only_rejected => Some(ranges),
            _ => None,
        };
        // The snapshot of a fork holds records from R on.
        let first_position = match (rejected_ranges, &self.state.snapshot) {
            (None, Some(view)) => point
                .append_position
                .max(view.record.commit_sequence.next()),
            _ => point.append_position,
        };
        let mut writes = UnsealedWrites::default();
        let mut wal_files = match rejected_ranges {
            None => Some(self.load_wal_files().await?),
            Some(_) => None,
        };
        let mut assembler = FragmentAssembler::default();
        for health in inspect_log(self.cluster, segments, INSPECTION_TIMEOUT).await {
            let header = health.segment.header;
            let end_position = match health.segment.end_position {
                _ if health.is_lost => health.readable_end,
                end_position => end_position.unwrap_or(self.halt.end_position),
            };
            let range = header.first_position.max(point.replay_position())..end_position;
            let mut records = stream_log_records(self.cluster, segments.clone(), range);
            while let Some((position, record)) = records.try_next().await? {
                let result = match LogRecord::parse(record) {
                    Ok(LogRecord::Sequencer(record)) if position >= first_position => {
                        match record
                            .decode()
                            .and_then(|record| RecordHeader::decode(&record))
                        {
                            Ok((
                                RecordHeader::Append {
                                    table, row_count, ..
                                },
                                body,
                            )) => {
                                if rejected_ranges.is_none_or(|ranges| {
                                    (ranges.iter()).any(|range| {
                                        range.contains(&table.schema, &table.name, position)
                                    })
                                }) {
                                    writes.appends.push(SavedAppend {
                                        commit_sequence: position,
                                        file: self.save_append(position, &table.name, &body)?,
                                        schema: table.schema,
                                        table: table.name,
                                        row_count,
                                    });
                                }
                                Ok(())
                            }
                            Ok(_) if rejected_ranges.is_some() => Ok(()),
                            Ok((header, _)) => {
                                writes.statement_commit_sequences.push(position);
                                if let RecordHeader::Commit { keys } = header {
                                    let keys = keys.iter().filter(|key| key.row_count == 0);
                                    (writes.inheritance.keys)
                                        .extend(keys.map(|key| (key.hash, key.fingerprint)));
                                }
                                Ok(())
                            }
                            Err(error) => Err(error),
                        }
                    }
                    Ok(LogRecord::FileFragment(fragment)) if position >= point.file_position => {
                        match (&mut wal_files, assembler.push(fragment)) {
                            (Some(files), Ok(Some(record))) => {
                                Ok(self.apply_record(files, record, &mut writes).await?)
                            }
                            (Some(_), result) => result.map(drop),
                            (None, _) => Ok(()),
                        }
                    }
                    result => result.map(drop),
                };
                if let Err(error) = result {
                    (writes.unreadable_records).push(format!("log position {position}: {error}"));
                }
            }
            if health.is_lost {
                let first_position = health.readable_end;
                writes
                    .unreadable_records
                    .push(match health.segment.end_position {
                        Some(end) => format!("log positions {first_position} to {}", end.0 - 1),
                        None => format!("any log position from {first_position} on"),
                    });
                // A later file record describes a change to files that are unknown.
                self.save_wal_files(wal_files.take(), &mut writes)?;
            }
        }
        self.save_wal_files(wal_files, &mut writes)?;
        File::open(self.output_directory)?.sync_all()?;
        Ok(writes)
    }

    fn save_append(
        &self,
        position: CommitSequence,
        table: &str,
        body: &Bytes,
    ) -> anyhow::Result<String> {
        let table: String = (table.chars().take(64))
            .map(|letter| {
                if letter.is_ascii_alphanumeric() {
                    letter
                } else {
                    '_'
                }
            })
            .collect();
        let name = format!("{}-{:012}-{table}.arrows", self.database_name, position.0);
        let mut file = NamedTempFile::new_in(self.output_directory)?;
        file.write_all(body)?;
        self.persist_file(file, &name)?;
        Ok(name)
    }

    fn save_wal_files(
        &self,
        files: Option<WalFiles>,
        writes: &mut UnsealedWrites,
    ) -> anyhow::Result<()> {
        let prefix = format!("{}-epoch-{}", self.database_name, self.halt.epoch);
        for (file_id, file) in FileId::ALL.into_iter().zip(files.unwrap_or_default()) {
            if let Some(file) = file {
                writes.add_counters(&file)?;
                let name = file_id.file_name(&prefix);
                self.persist_file(file, &name)?;
                writes.wal_files.push(name);
            }
        }
        Ok(())
    }

    fn persist_file(&self, file: NamedTempFile, name: &str) -> anyhow::Result<()> {
        let path = self.output_directory.join(name);
        file.as_file().sync_all()?;
        (file.persist(&path).map(drop)).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Returns the WAL files of the recovery point.
    async fn load_wal_files(&self) -> anyhow::Result<WalFiles> {
        let point = self.state.recovery_point;
        let snapshot = (self.state.snapshot.clone())
            .map(|view| SnapshotReader::new(self.cluster, self.database_id, view));
        let overlay: Vec<_> = match point.overlay {
            Some(layer) => self.cluster.stream_layer(layer).try_collect().await?,
            None => Vec::new(),
        };
        let mut files = WalFiles::default();
        for &file_id in &FileId::ALL[1..] {
            let Some(size_bytes) = point.file_sizes[file_id] else {
                continue;
            };
            let file = NamedTempFile::new_in(self.output_directory)?;
            for page_number in 0..size_bytes.div_ceil(Geometry::WAL_PAGE_BYTES) {
                let key = PageKey {
                    file: file_id,
                    page_number,
                };
                let page = match (
                    overlay.binary_search_by_key(&key, |entry| entry.key),
                    &snapshot,
                ) {
                    (Ok(index), _) => overlay[index].page,
                    (Err(_), Some(snapshot)) => snapshot.lookup(key).await?,
                    (Err(_), None) => None,
                };
                if let Some(page) = page {
                    self.copy_page(page, page_number, file.as_file()).await?;
                }
            }
            file.as_file().set_len(size_bytes)?;
            files[file_id as usize] = Some(file);
        }
        Ok(files)
    }

    async fn apply_record(
        &self,
        files: &mut WalFiles,
        record: FileRecord,
        writes: &mut UnsealedWrites,
    ) -> anyhow::Result<()> {
        let mut previous_files = std::mem::take(files);
        for logged in (record.0.into_iter()).filter(|file| file.name != FileId::Database) {
            let file = match logged
                .source
                .and_then(|id| previous_files[id as usize].take())
            {
                Some(file) => file,
                None => NamedTempFile::new_in(self.output_directory)?,
            };
            // A checkpoint truncates or removes the WAL.
            if logged.retained_bytes == 0 {
                writes.add_counters(&file)?;
            }
            file.as_file().set_len(logged.retained_bytes)?;
            for (page_number, page) in logged.pages {
                self.copy_page(page, page_number, file.as_file()).await?;
            }
            for (offset, patch) in logged.patches {
                file.as_file().write_all_at(&patch, offset)?;
            }
            file.as_file().set_len(logged.size_bytes)?;
            files[logged.name as usize] = Some(file);
        }
        for file in previous_files.iter().flatten() {
            writes.add_counters(file)?;
        }
        Ok(())
    }

    async fn copy_page(&self, page: PageRef, page_number: u64, file: &File) -> anyhow::Result<()> {
        let bytes = self.cluster.read_page(page, ReadPriority::Demand).await?;
        Ok(file.write_all_at(&bytes, page_number * Geometry::WAL_PAGE_BYTES)?)
    }
}
