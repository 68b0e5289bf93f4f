//! Import and restore: one Raft entry replaces the database's files and ends the term.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use pagelayer_client::{ClientError, Cluster, PageWriter, SnapshotReader, write_difference_layer};
use pagelayer_core::{
    CommitSequence, DatabaseId, Epoch, FileSizes, Geometry, Manifest, PageKey, PageRef, RaftIndex,
    SnapshotId, SnapshotRecord, SnapshotSelector,
};
use pagelayer_rpc::protocol::gateway::{GatewayError, ReplaceDatabase, ReplacementSource};
use pagelayer_rpc::protocol::metadata::{
    CommitReplacement, NewSnapshot, ReplacementOrigin, SnapshotView,
};

use super::active::ActiveTerm;
use super::halt::HaltedTerm;
use crate::sequencer::{SequencerError, get_next_generation_start};
use crate::snapshots::{commit_layer, wait_until_published};
use crate::term_signal::TermSignal;
use crate::volume::store::TermEnded;

const COMMIT_TIMEOUT: Duration = Duration::from_secs(120);
/// JSON clients read larger numbers inexactly.
const MAX_IMPORTED_SEQUENCE: u64 = 1 << 52;

/// The files that replace the database's.
struct Replacement {
    origin: ReplacementOrigin,
    geometry: Geometry,
    file_sizes: FileSizes,
    /// The highest commit sequence that the files name, if they are from another database.
    key_sequence: CommitSequence,
    pages: BoxStream<'static, Result<(PageKey, PageRef), ClientError>>,
}

/// The last state of a term whose writes have stopped.
struct ReplacedTerm<'a> {
    database_id: DatabaseId,
    signal: &'a TermSignal,
    page_writer: &'a PageWriter,
    snapshot: SnapshotReader,
    next_position: CommitSequence,
}

impl ActiveTerm {
    pub(super) async fn replace_database(
        &self,
        cluster: &Cluster,
        request: ReplaceDatabase,
    ) -> Result<SnapshotRecord, GatewayError> {
        // Whatever can be refused without stopping the writes is checked first.
        check_request(&request, self.store.get_lineage_id(), None)?;
        let replacement = Replacement::open(cluster, self.database_id, request.source.clone());
        let mut replacement = replacement.await.map_err(convert_error)?;
        self.check_precondition(replacement.origin).await?;
        replacement.key_sequence = self.read_key_sequence(request.source).await?;
        start_replacing(&self.is_replacing)?;
        let commit = async {
            self.sequencer.quiesce().await;
            self.check_precondition(replacement.origin).await?;
            self.sequencer.seal().await?;
            let snapshot = self
                .signal
                .run_or_end(self.store.stop_sealing().map(Ok::<_, TermEnded>));
            let term = ReplacedTerm {
                database_id: self.database_id,
                signal: &self.signal,
                page_writer: self.store.page_writer(),
                snapshot: (snapshot.await.map_err(SequencerError::from)?)
                    .expect("the seal above committed a snapshot"),
                next_position: self.store.get_next_position(),
            };
            replacement.commit(cluster, term, self.store.epoch()).await
        };
        finish_replacing(cluster, self.database_id, &self.signal, commit).await
    }

    /// The highest commit sequence among the keys of an import. Those of a restore are in this log.
    async fn read_key_sequence(
        &self,
        source: ReplacementSource,
    ) -> Result<CommitSequence, GatewayError> {
        let ReplacementSource::Import {
            page_table,
            geometry,
            file_sizes,
            ..
        } = source
        else {
            return Ok(CommitSequence(0));
        };
        let files = SnapshotView {
            raft_index: RaftIndex::default(),
            record: SnapshotRecord {
                id: SnapshotId(u64::MAX),
                sealed_at: Default::default(),
                commit_sequence: CommitSequence(0),
                geometry,
                file_sizes,
                digest: Default::default(),
            },
            manifest: Manifest {
                layers: vec![page_table],
            },
        };
        let result = self.sequencer.get_highest_key_sequence(files).await;
        self.signal.check().map_err(SequencerError::from)?;
        match result {
            Ok(sequence) if sequence.0 <= MAX_IMPORTED_SEQUENCE => Ok(sequence),
            Ok(sequence) => Err(GatewayError::Rejected(format!(
                "the file's key table has commit sequence {sequence}, expected at most {MAX_IMPORTED_SEQUENCE}"
            ))),
            Err(error) => Err(GatewayError::Rejected(format!(
                "the gateway cannot read the file, so the database is unchanged: {error}"
            ))),
        }
    }

    async fn check_precondition(&self, origin: ReplacementOrigin) -> Result<(), GatewayError> {
        match origin {
            ReplacementOrigin::Uploader(_) => self.check_empty().await,
            ReplacementOrigin::Snapshot(_) => Ok(()),
        }
    }

    pub(super) async fn check_empty(&self) -> Result<(), GatewayError> {
        if !self.sequencer.is_empty().await? {
            return Err(GatewayError::Rejected(
                "the database is not empty: import needs one without tables, views or other objects".to_owned(),
            ));
        }
        Ok(())
    }
}

impl HaltedTerm {
    /// Drops the unsealed writes, which the caller has saved.
    pub(super) async fn replace_database(
        &self,
        cluster: &Cluster,
        request: ReplaceDatabase,
    ) -> Result<SnapshotRecord, GatewayError> {
        let (database_id, grant) = (self.database_id, &self.grant);
        let (Some(record), Some(_)) = (grant.snapshot, request.halt_epoch) else {
            return Err(GatewayError::Rejected(self.describe_refusal()));
        };
        check_request(&request, grant.lineage, Some(grant.epoch))?;
        let replacement = Replacement::open(cluster, database_id, request.source);
        let replacement = replacement.await.map_err(convert_error)?;
        start_replacing(&self.is_resuming)?;
        let view = SnapshotView {
            raft_index: RaftIndex::default(),
            record,
            manifest: grant.manifest.clone(),
        };
        let term = ReplacedTerm {
            database_id,
            signal: &self.signal,
            page_writer: &PageWriter::new(cluster, grant.epoch),
            snapshot: SnapshotReader::new(cluster, database_id, view),
            next_position: get_next_generation_start(
                self.halt.end_position.max(record.commit_sequence),
            ),
        };
        let commit = replacement.commit(cluster, term, grant.epoch);
        finish_replacing(cluster, database_id, &self.signal, commit).await
    }
}

/// The commit is conditional on the term's epoch, so `lineage` is still current then.
fn check_request(
    request: &ReplaceDatabase,
    lineage: u64,
    halt_epoch: Option<Epoch>,
) -> Result<(), GatewayError> {
    let reason = if request.expected_lineage != lineage {
        "another import or restore has replaced the database since the command started"
    } else if request.halt_epoch != halt_epoch {
        "the gateway has started another term since the unsealed writes were saved: repeat the command"
    } else {
        return Ok(());
    };
    Err(GatewayError::Rejected(reason.to_owned()))
}

/// The request in progress may be an earlier attempt of this one, so the caller must ask again.
fn start_replacing(is_replacing: &AtomicBool) -> Result<(), GatewayError> {
    if is_replacing.swap(true, Ordering::Relaxed) {
        let reason = "another import or restore is in progress";
        return Err(GatewayError::NotActive(reason.to_owned()));
    }
    Ok(())
}

async fn finish_replacing(
    cluster: &Cluster,
    database_id: DatabaseId,
    signal: &TermSignal,
    commit: impl Future<Output = Result<SnapshotRecord, GatewayError>>,
) -> Result<SnapshotRecord, GatewayError> {
    let result = commit.await;
    // Also after a failure: only a new term accepts writes again.
    signal.end("an import or restore has stopped the writes");
    let record = result?;
    wait_until_published(cluster, database_id, record.id)
        .await
        .map_err(convert_error)?;
    Ok(record)
}

impl Replacement {
    async fn open(
        cluster: &Cluster,
        database_id: DatabaseId,
        source: ReplacementSource,
    ) -> Result<Self, ClientError> {
        Ok(match source {
            ReplacementSource::Import {
                uploader_epoch,
                page_table,
                geometry,
                file_sizes,
            } => Self {
                origin: ReplacementOrigin::Uploader(uploader_epoch),
                geometry,
                file_sizes,
                key_sequence: CommitSequence(0),
                pages: cluster
                    .stream_page_table(
                        Manifest {
                            layers: vec![page_table],
                        },
                        SnapshotId(u64::MAX),
                    )
                    .boxed(),
            },
            ReplacementSource::Restore(snapshot_id) => {
                let reader =
                    SnapshotReader::open(cluster, database_id, SnapshotSelector::Id(snapshot_id))
                        .await?;
                Self {
                    origin: ReplacementOrigin::Snapshot(snapshot_id),
                    geometry: reader.record().geometry,
                    file_sizes: reader.record().file_sizes,
                    key_sequence: CommitSequence(0),
                    pages: reader.stream_pages().boxed(),
                }
            }
        })
    }

    async fn commit(
        self,
        cluster: &Cluster,
        term: ReplacedTerm<'_>,
        epoch: Epoch,
    ) -> Result<SnapshotRecord, GatewayError> {
        let environment = &cluster.context().environment;
        let snapshot_id = term.snapshot.record().id.next();
        let old_pages = term.snapshot.stream_pages();
        let write_layer =
            write_difference_layer(term.page_writer, old_pages, self.pages, snapshot_id);
        let (layer, digest) = (term
            .signal
            .run_or_end(write_layer.map(Ok::<_, TermEnded>))
            .await)
            .map_err(SequencerError::from)?
            .map_err(convert_error)?;
        let record = SnapshotRecord {
            id: snapshot_id,
            sealed_at: environment.wall_time(),
            commit_sequence: term.next_position.max(self.key_sequence),
            geometry: self.geometry,
            file_sizes: self.file_sizes,
            digest,
        };

        // The commit ends the epoch, and with it the term, so it must not run under the signal.
        environment.crash_point("replacement.before_commit").await;
        let request = CommitReplacement {
            database_id: term.database_id,
            epoch,
            origin: self.origin,
            snapshot: NewSnapshot { record, layer },
        };
        tokio::time::timeout(
            COMMIT_TIMEOUT,
            commit_layer(cluster, term.database_id, request),
        )
        .await
        .map_err(|_| {
            GatewayError::NotActive(format!("Raft did not answer within {COMMIT_TIMEOUT:?}"))
        })?
        .map_err(convert_error)?;
        environment.crash_point("replacement.after_commit").await;
        Ok(record)
    }
}

fn convert_error(error: ClientError) -> GatewayError {
    if error.is_retryable() || matches!(error, ClientError::Fenced(_)) {
        GatewayError::NotActive(error.to_string())
    } else {
        GatewayError::Rejected(error.to_string())
    }
}
