//! The third stage: commits captures as snapshots and recovery points, one at a time.
//!
//! Invariants:
//! - Raft learns of a seal only after its pages, its layers and the log below L are durable (I5).
//! - A snapshot is the database file alone (I18). The recovery point's overlay holds every page in
//!   which the engine's files differ from it.
//! - The work is proportional to the pages written since the previous seal.
//! - The difference compares page ids, not checksums: the volume may reuse the id of any captured
//!   version, so the snapshot must name exactly that id (I7).

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, future, stream};
use pagelayer_client::{ClientError, LogWriter, SnapshotReader, write_layer};
use pagelayer_core::{
    CommitSequence, FileId, FileSizes, LayerRef, PageKey, PageRef, RecoveryPoint, SnapshotId,
    SnapshotRecord, SnapshotSelector, Timestamp,
};
use pagelayer_index::IndexEntry;
use pagelayer_rpc::protocol::metadata::{CommitSeal, GetSnapshot, NewSnapshot};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::Volume;
use super::files::{FileImage, PageRefs};
use crate::snapshots::commit_layer;

use crate::term_signal::retry_operation;

const LOOKUP_CONCURRENCY: usize = 32;

#[derive(Clone, Copy, Debug)]
pub struct SealRequest {
    pub sealed_at: Timestamp,
    /// The cut. It must be below the log's next position.
    pub commit_sequence: CommitSequence,
    /// R: recovery returns the sequencer records from this position on.
    pub append_position: CommitSequence,
}

pub(super) struct SealJob {
    pub request: SealRequest,
    pub image: FileImage,
    /// The files that the snapshot shows instead of `image`.
    pub fork_image: Option<FileImage>,
    /// The snapshot below `image`.
    pub base_snapshot_id: Option<SnapshotId>,
    pub captured_at: Instant,
    /// The position of the newest sequencer record at the capture.
    pub last_record_position: CommitSequence,
    /// Set by the upload stage.
    pub watermark: u64,
    /// L. Set by the log stage.
    pub file_position: CommitSequence,
    pub reply: oneshot::Sender<SnapshotRecord>,
}

impl SealJob {
    fn get_snapshot_image(&self) -> &FileImage {
        self.fork_image.as_ref().unwrap_or(&self.image)
    }
}

impl Volume {
    pub(super) async fn run_seal_stage(
        self,
        log: LogWriter,
        mut seals: mpsc::Receiver<Box<SealJob>>,
    ) -> Result<(), ClientError> {
        let mut previous_commit = None;
        let mut fork_snapshot_id = None;
        while let Some(seal) = seals.recv().await {
            assert!(
                seal.base_snapshot_id >= fork_snapshot_id,
                "a seal overlaps that of a fork"
            );
            let is_sealing = self.0.is_sealing.lock().await;
            let record = match self.get_snapshot() {
                Some(snapshot) if !*is_sealing => *snapshot.record(),
                _ => self.commit_seal(&log, &seal, &mut previous_commit).await?,
            };
            if seal.fork_image.is_some() {
                fork_snapshot_id = Some(record.id);
            }
            // The caller may have left.
            let _ = seal.reply.send(record);
        }
        Ok(())
    }

    /// `previous_commit` holds L, R and the watermark that this term last gave to Raft.
    async fn commit_seal(
        &self,
        log: &LogWriter,
        seal: &SealJob,
        previous_commit: &mut Option<(CommitSequence, CommitSequence, u64)>,
    ) -> Result<SnapshotRecord, ClientError> {
        let cluster = &self.0.cluster;
        let environment = &cluster.context().environment;
        environment.crash_point("seal.before_layer").await;
        let previous = self.get_snapshot().map(|snapshot| *snapshot.record());
        let (record, entries) = self.compute_snapshot(seal, previous).await?;
        let is_new = previous != Some(record);
        let commit = (
            seal.file_position,
            seal.request.append_position,
            seal.watermark,
        );
        if !is_new && *previous_commit == Some(commit) {
            log.confirm_epoch().await?;
            return Ok(record);
        }

        let differing_pages = self.list_differing_pages(seal).await?;
        let write_snapshot = async {
            if !is_new {
                return Ok(None);
            }
            let layer = write_layer(&self.0.page_writer, record.id, record.id, entries).await?;
            Ok(Some(NewSnapshot { record, layer }))
        };
        let (snapshot, overlay) = futures::try_join!(
            write_snapshot,
            self.write_overlay(seal, &differing_pages, record.id)
        )?;
        self.0.page_writer.wait_durable(seal.watermark).await?;
        if seal.file_position.0 > 1 {
            log.wait_durable(CommitSequence(seal.file_position.0 - 1))
                .await?;
        }
        environment.crash_point("seal.before_commit").await;
        let request = CommitSeal {
            database_id: self.0.database_id,
            epoch: self.0.epoch,
            snapshot,
            recovery_point: RecoveryPoint {
                overlay,
                file_sizes: seal.image.sizes,
                file_position: seal.file_position,
                append_position: seal.request.append_position,
            },
            watermark: seal.watermark,
        };
        commit_layer(cluster, self.0.database_id, request).await?;
        environment.crash_point("seal.after_commit").await;
        *previous_commit = Some(commit);

        let reader = if is_new {
            Some(self.open_snapshot(record.id).await?)
        } else {
            None
        };
        let mut state = self.0.state.lock();
        if reader.is_some() {
            state.snapshot = reader;
        }
        state.files.rebase(&seal.image, &differing_pages);
        drop(state);
        if is_new {
            log.roll_segment();
            metrics::counter!("pagelayer_gateway_snapshots_total").increment(1);
            metrics::histogram!("pagelayer_gateway_seal_commit_seconds")
                .record(seal.captured_at.elapsed());
        }
        Ok(record)
    }

    /// Returns the record of `seal` and its layer's entries, or `previous` if nothing has changed.
    async fn compute_snapshot(
        &self,
        seal: &SealJob,
        previous: Option<SnapshotRecord>,
    ) -> Result<(SnapshotRecord, Vec<IndexEntry>), ClientError> {
        let geometry = self.0.geometry;
        let image = seal.get_snapshot_image();
        let file_sizes = FileSizes([image.sizes[FileId::Database], None, None, None]);
        let mut candidates: Vec<(PageKey, Option<PageRef>)> = (image
            .iterate_pages(FileId::Database))
        .map(|(key, version)| (key, version.get_page_ref()))
        .collect();
        // An imported or restored snapshot may have a WAL.
        for &file in &FileId::ALL[1..] {
            let previous_bytes = previous.and_then(|record| record.file_sizes[file]);
            let page_count = geometry.page_count(file, previous_bytes.unwrap_or(0));
            candidates
                .extend((0..page_count).map(|page_number| (PageKey { file, page_number }, None)));
        }

        let snapshot_id = previous.map_or(SnapshotId(1), |record| record.id.next());
        let mut digest = previous.map(|record| record.digest).unwrap_or_default();
        let mut entries = Vec::new();
        let mut lookups = stream::iter(candidates)
            .map(|(key, page)| async move {
                Ok::<_, ClientError>((key, self.lookup_in_snapshot(key).await?, page))
            })
            .buffered(LOOKUP_CONCURRENCY);
        while let Some((key, old_page, page)) = lookups.try_next().await? {
            if old_page == page {
                continue;
            }
            if let Some(old_page) = old_page {
                digest.remove(key, old_page.checksum);
            }
            if let Some(page) = page {
                digest.add(key, page.checksum);
            }
            entries.push(IndexEntry {
                key,
                snapshot_id,
                page,
            });
        }

        let mut record = SnapshotRecord {
            id: snapshot_id,
            sealed_at: seal.request.sealed_at,
            commit_sequence: seal.request.commit_sequence,
            geometry,
            file_sizes,
            digest,
        };
        if let Some(previous) = previous {
            let has_new_write =
                seal.last_record_position.min(record.commit_sequence) > previous.commit_sequence;
            if entries.is_empty() && file_sizes == previous.file_sizes && !has_new_write {
                return Ok((previous, entries));
            }
            record.commit_sequence = record.commit_sequence.max(previous.commit_sequence);
        }
        Ok((record, entries))
    }

    /// Returns the engine's version of each database page that the snapshot has another version of.
    async fn list_differing_pages(&self, seal: &SealJob) -> Result<PageRefs, ClientError> {
        let Some(fork_image) = &seal.fork_image else {
            return Ok(PageRefs::new());
        };
        let file = FileId::Database;
        let page_maps = [&seal.image, fork_image].map(|image| &image.pages[file as usize]);
        let page_numbers =
            BTreeSet::from_iter(page_maps[0].keys().chain(page_maps[1].keys()).copied());
        let compare = |page_number| async move {
            let old_page = self
                .lookup_in_snapshot(PageKey { file, page_number })
                .await?;
            let [page, fork_page] = page_maps.map(|pages| {
                (pages.get(&page_number)).map_or(old_page, |version| version.get_page_ref())
            });
            Ok((page != fork_page).then_some((page_number, page)))
        };
        let comparisons = stream::iter(page_numbers)
            .map(compare)
            .buffered(LOOKUP_CONCURRENCY);
        comparisons.try_filter_map(future::ok).try_collect().await
    }

    /// Writes the pages of the engine's files that the snapshot does not show.
    async fn write_overlay(
        &self,
        seal: &SealJob,
        differing_pages: &PageRefs,
        snapshot_id: SnapshotId,
    ) -> Result<Option<LayerRef>, ClientError> {
        let file = FileId::Database;
        let wal_pages = (FileId::ALL[1..].iter()).flat_map(|file| seal.image.iterate_pages(*file));
        let entries: Vec<_> = (differing_pages.iter())
            .map(|(&page_number, &page)| (PageKey { file, page_number }, page))
            .chain(wal_pages.map(|(key, version)| (key, version.get_page_ref())))
            .map(|(key, page)| IndexEntry {
                key,
                snapshot_id,
                page,
            })
            .collect();
        if entries.is_empty() {
            return Ok(None);
        }
        write_layer(&self.0.page_writer, snapshot_id, snapshot_id, entries)
            .await
            .map(Some)
    }

    async fn open_snapshot(&self, snapshot_id: SnapshotId) -> Result<SnapshotReader, ClientError> {
        let (cluster, database_id) = (&self.0.cluster, self.0.database_id);
        let view = retry_operation("read the new snapshot", || {
            cluster.call(GetSnapshot {
                database_id,
                selector: SnapshotSelector::Id(snapshot_id),
                allow_staged: true,
            })
        })
        .await?;
        Ok(SnapshotReader::new(cluster, database_id, view))
    }
}
