//! Import and restore: one Raft entry replaces the database's files and ends the term.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use pagelayer_client::{ClientError, Cluster, SnapshotReader, write_difference_layer};
use pagelayer_core::{
    FileSizes, Geometry, Manifest, PageKey, PageRef, SnapshotId, SnapshotRecord, SnapshotSelector,
};
use pagelayer_rpc::protocol::gateway::{GatewayError, ReplacementSource};
use pagelayer_rpc::protocol::metadata::{CommitReplacement, NewSnapshot, ReplacementOrigin};

use super::active::ActiveTerm;
use crate::snapshots::{commit_layer, wait_until_published};
use crate::store::{Store, TermEnded};

const COMMIT_TIMEOUT: Duration = Duration::from_secs(120);

/// The files that replace the database's.
struct Replacement {
    origin: ReplacementOrigin,
    geometry: Geometry,
    file_sizes: FileSizes,
    pages: BoxStream<'static, Result<(PageKey, PageRef), ClientError>>,
}

impl ActiveTerm {
    pub(super) async fn replace_database(
        &self,
        cluster: &Cluster,
        source: ReplacementSource,
    ) -> Result<SnapshotRecord, GatewayError> {
        // Whatever can be refused without stopping the writes is checked first.
        let replacement = self
            .open_source(cluster, source)
            .await
            .map_err(convert_error)?;
        self.check_precondition(replacement.origin).await?;
        if self.is_replacing.swap(true, Ordering::Relaxed) {
            return Err(GatewayError::Rejected(
                "another import or restore is in progress".to_owned(),
            ));
        }
        let result = self.commit_replacement(cluster, replacement).await;
        // Also after a failure: only a new term accepts writes again.
        self.signal
            .end("an import or restore has stopped the writes");
        let record = result?;
        wait_until_published(cluster, self.database_id, record.id)
            .await
            .map_err(convert_error)?;
        Ok(record)
    }

    async fn open_source(
        &self,
        cluster: &Cluster,
        source: ReplacementSource,
    ) -> Result<Replacement, ClientError> {
        Ok(match source {
            ReplacementSource::Import {
                uploader_epoch,
                page_table,
                geometry,
                file_sizes,
            } => Replacement {
                origin: ReplacementOrigin::Uploader(uploader_epoch),
                geometry,
                file_sizes,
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
                let reader = SnapshotReader::open(
                    cluster,
                    self.database_id,
                    SnapshotSelector::Id(snapshot_id),
                )
                .await?;
                Replacement {
                    origin: ReplacementOrigin::Snapshot(snapshot_id),
                    geometry: reader.record().geometry,
                    file_sizes: reader.record().file_sizes,
                    pages: reader.stream_pages().boxed(),
                }
            }
        })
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

    async fn commit_replacement(
        &self,
        cluster: &Cluster,
        replacement: Replacement,
    ) -> Result<SnapshotRecord, GatewayError> {
        let environment = &cluster.context().environment;
        self.sequencer.quiesce().await;
        self.check_precondition(replacement.origin).await?;
        self.sequencer.seal().await?;

        let write_layer = async {
            let previous = self
                .store
                .stop_sealing()
                .await
                .expect("the seal above committed a snapshot");
            let snapshot_id = previous.record().id.next();
            let (layer, digest) = write_difference_layer(
                self.store.page_writer(),
                previous.stream_pages(),
                replacement.pages,
                snapshot_id,
            )
            .await?;
            let record = SnapshotRecord {
                id: snapshot_id,
                sealed_at: environment.wall_time(),
                commit_sequence: self.store.get_next_position(),
                geometry: replacement.geometry,
                file_sizes: replacement.file_sizes,
                digest,
            };
            Ok(NewSnapshot { record, layer })
        };
        let snapshot = self
            .signal
            .run(async { Ok::<_, TermEnded>(write_layer.await) })
            .await
            .map_err(|error| GatewayError::NotActive(error.to_string()))?
            .map_err(convert_error)?;

        // The commit ends the epoch, and with it the term, so it must not run under the signal.
        environment.crash_point("replacement.before_commit").await;
        let record = snapshot.record;
        let request = CommitReplacement {
            database_id: self.database_id,
            epoch: self.store.epoch(),
            origin: replacement.origin,
            snapshot,
        };
        tokio::time::timeout(
            COMMIT_TIMEOUT,
            commit_layer(cluster, self.database_id, request),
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
