//! An uploader epoch, which keeps its pages from being collected until it ends (I7).

use std::time::Duration;

use pagelayer_core::Epoch;
use pagelayer_rpc::protocol::metadata::{BeginUpload, EndUpload, RenewUpload};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::{ClientError, Cluster, PageWriter, Result};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);

/// Renews its epoch in the background. If it is dropped, the epoch expires.
pub struct Upload {
    cluster: Cluster,
    writer: PageWriter,
    has_ended: CancellationToken,
    _renewal: AbortOnDropHandle<()>,
}

impl Upload {
    pub async fn begin(cluster: &Cluster, description: impl Into<String>) -> Result<Self> {
        Self::begin_with_timeout(cluster, description, DEFAULT_TIMEOUT).await
    }

    /// The epoch ends `timeout` after its last renewal.
    pub async fn begin_with_timeout(
        cluster: &Cluster,
        description: impl Into<String>,
        timeout: Duration,
    ) -> Result<Self> {
        let request = BeginUpload {
            description: description.into(),
            timeout,
        };
        let epoch = cluster.call(request).await?;
        Ok(Self::start_renewal(cluster, epoch))
    }

    /// Continues the epoch of an earlier process, and fails with `Fenced` if it has ended.
    pub async fn resume(cluster: &Cluster, epoch: Epoch) -> Result<Self> {
        cluster.call(RenewUpload { epoch }).await?;
        // Raft assigns each epoch number once, so a new one selects sequence numbers that no other
        // process has used or will use under `epoch` (I1).
        let reservation = Self::begin(cluster, format!("resumption of epoch {epoch}")).await?;
        let range_index = u32::try_from(reservation.epoch().0 - epoch.0);
        reservation.end().await;
        let range_index = range_index.map_err(|_| ClientError::Fenced(epoch))?;
        let upload = Self::start_renewal(cluster, epoch);
        upload.writer.skip_to_sequence(u64::from(range_index) << 32);
        Ok(upload)
    }

    fn start_renewal(cluster: &Cluster, epoch: Epoch) -> Self {
        let has_ended = CancellationToken::new();
        let renewal = renew_until_ended(cluster.clone(), epoch, has_ended.clone());
        Self {
            cluster: cluster.clone(),
            writer: PageWriter::new(cluster, epoch),
            has_ended,
            _renewal: AbortOnDropHandle::new(tokio::spawn(renewal)),
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.writer.epoch()
    }

    pub fn writer(&self) -> &PageWriter {
        &self.writer
    }

    /// Runs `work`, and fails early if the epoch ends or the storage nodes refuse its pages.
    pub async fn run<T, E: From<ClientError>>(
        &self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        tokio::select! {
            biased;
            result = work => result,
            () = self.has_ended.cancelled() => Err(ClientError::Fenced(self.epoch()).into()),
            error = self.writer.wait_blocked() => Err(error.into()),
        }
    }

    /// Settles the epoch, so that its unreferenced pages are freed without waiting for its expiry.
    pub async fn end(self) {
        let epoch = self.epoch();
        let request = EndUpload { epoch };
        if let Err(error) = self
            .cluster
            .call_with_timeout(request, RENEWAL_INTERVAL)
            .await
        {
            tracing::debug!(%epoch, %error, "the uploader epoch is left to expire");
        }
    }
}

async fn renew_until_ended(cluster: Cluster, epoch: Epoch, has_ended: CancellationToken) {
    loop {
        sleep(RENEWAL_INTERVAL).await;
        match cluster.call(RenewUpload { epoch }).await {
            Ok(()) => {}
            Err(ClientError::Fenced(_)) => return has_ended.cancel(),
            Err(error) => tracing::warn!(%epoch, %error, "renewing the uploader epoch failed"),
        }
    }
}
