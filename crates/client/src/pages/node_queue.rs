//! Batches the uploads to one storage node.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pagelayer_core::{EncodedPage, NodeId, PageRef};
use pagelayer_rpc::protocol::storage::{PutPages, StorageError};
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

use crate::{ClientError, Cluster, Result};

const MAX_QUEUED_PAGES: usize = 4096;
const MAX_BATCH_BYTES: usize = 2 * 1024 * 1024;
const MAX_OUTSTANDING_BATCHES: usize = 8;
const PUT_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) type StoredPage = (PageRef, EncodedPage);

struct QueuedPage {
    /// Weak, so that an abandoned upload frees its bytes while the node is unresponsive.
    page: Weak<StoredPage>,
    reply: oneshot::Sender<Result<()>>,
}

pub(super) struct NodeQueue {
    sender: mpsc::Sender<QueuedPage>,
    _task: AbortOnDropHandle<()>,
}

impl NodeQueue {
    pub fn start(cluster: Cluster, node_id: NodeId, may_use_reserve: bool) -> Self {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_PAGES);
        let task = tokio::spawn(send_batches(cluster, node_id, may_use_reserve, receiver));
        Self {
            sender,
            _task: AbortOnDropHandle::new(task),
        }
    }

    /// Returns once the node has fsynced `page`.
    pub async fn put_page(&self, page: &Arc<StoredPage>) -> Result<()> {
        let (reply, reply_receiver) = oneshot::channel();
        let page = Arc::downgrade(page);
        // A failed send drops `reply`.
        let _ = self.sender.send(QueuedPage { page, reply }).await;
        let stopped = |_| ClientError::Unavailable("the page writer has stopped".to_owned());
        reply_receiver.await.map_err(stopped)?
    }
}

async fn send_batches(
    cluster: Cluster,
    node_id: NodeId,
    may_use_reserve: bool,
    mut queue: mpsc::Receiver<QueuedPage>,
) {
    let mut outstanding = FuturesUnordered::new();
    loop {
        let mut next_page = tokio::select! {
            biased;
            Some(()) = outstanding.next() => continue,
            page = queue.recv(), if outstanding.len() < MAX_OUTSTANDING_BATCHES => page,
        };
        if next_page.is_none() {
            return;
        }
        let (mut pages, mut replies, mut batch_bytes) = (Vec::new(), Vec::new(), 0);
        while let Some(queued) = next_page.take() {
            if let Some(page) = queued.page.upgrade() {
                batch_bytes += page.1.0.len();
                pages.push(StoredPage::clone(&page));
                replies.push(queued.reply);
            }
            if batch_bytes < MAX_BATCH_BYTES {
                next_page = queue.try_recv().ok();
            }
        }
        if !pages.is_empty() {
            let request = PutPages {
                pages,
                may_use_reserve,
            };
            outstanding.push(send_batch(&cluster, node_id, request, replies));
        }
    }
}

async fn send_batch(
    cluster: &Cluster,
    node_id: NodeId,
    request: PutPages,
    replies: Vec<oneshot::Sender<Result<()>>>,
) {
    let result = match cluster.call_node(node_id, &request, PUT_TIMEOUT).await {
        Ok(Ok(())) => {
            let batch_bytes = request.pages.iter().map(|(_, page)| page.0.len() as u64);
            metrics::counter!("pagelayer_client_written_bytes_total").increment(batch_bytes.sum());
            Ok(())
        }
        Ok(Err(StorageError::DiskFull)) => Err(ClientError::DiskFull),
        Ok(Err(error @ StorageError::Invalid(_))) => Err(ClientError::Rejected(error.to_string())),
        Ok(Err(error)) => Err(ClientError::Unavailable(error.to_string())),
        Err(error) => Err(error.into()),
    };
    if let Err(error) = &result {
        tracing::debug!(%node_id, %error, "page upload failed");
    }
    for reply in replies {
        // The upload may have been abandoned.
        let _ = reply.send(result.clone());
    }
}
