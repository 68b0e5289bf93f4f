//! A copy-on-write fork of the engine's files, on which a second engine checkpoints (I18).
//!
//! Invariants:
//! - Nothing that is written to a fork enters the log or changes the volume's own files.
//! - No seal commits between a fork's creation and its own seal. So the snapshot below it stays the
//!   newest, and the watermark stays below the pages that it uploads (I7).

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::files::{FileImage, Files};
use super::upload::Job;
use super::{SharedVolume, Volume, VolumeState};
use crate::term_signal::TermEnded;

/// Dropping it fails every further operation on its files.
pub struct VolumeFork(Volume);

impl VolumeFork {
    pub fn volume(&self) -> &Volume {
        &self.0
    }

    /// Returns once the pages that were written to it are durable.
    pub async fn wait_for_uploads(&self) -> Result<(), TermEnded> {
        let (shared, (reply, receiver)) = (&self.0.0, oneshot::channel());
        // After the end of the term the job is dropped.
        let _ = shared.jobs.send(Job::Log(None, reply));
        let wait = async {
            receiver.await?;
            let writer = &shared.page_writer;
            anyhow::Ok(writer.wait_durable(writer.next_sequence()).await?)
        };
        shared.signal.run_or_end(wait).await
    }

    pub(super) fn into_image(self) -> FileImage {
        self.0.0.state.lock().files.get_image()
    }
}

impl Drop for VolumeFork {
    fn drop(&mut self) {
        self.0.0.signal.end("the fork was dropped");
    }
}

impl Volume {
    /// Copies only page references. No seal may be in progress.
    pub fn fork(&self) -> VolumeFork {
        let (shared, state) = (&self.0, self.0.state.lock());
        VolumeFork(Self(Arc::new(SharedVolume {
            cluster: shared.cluster.clone(),
            database_id: shared.database_id,
            epoch: shared.epoch,
            geometry: shared.geometry,
            signal: shared.signal.create_child(),
            page_writer: shared.page_writer.clone(),
            state: Mutex::new(VolumeState {
                files: Files::from_image(state.files.get_image()),
                snapshot: state.snapshot.clone(),
            }),
            write_locks: Default::default(),
            jobs: shared.jobs.clone(),
            upload_permits: shared.upload_permits.clone(),
            is_sealing: Default::default(),
            space: shared.space.clone(),
            cache: shared.cache.clone(),
            mounted_snapshots: Default::default(),
        })))
    }
}
