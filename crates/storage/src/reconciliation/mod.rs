//! Level-triggered loops that make the node's contents match the state in Raft.

mod compaction;
mod ledger;
mod log;
mod log_relocation;
mod lost_pages;
mod pages;
mod peers;
mod transfer;

use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use pagelayer_client::Cluster;
use pagelayer_core::NodeId;
use pagelayer_rpc::protocol::metadata::{GetLiveRoots, LiveRoots};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

pub use self::log::inherit_open_segments;
use self::pages::PageReconciler;
use self::peers::Peers;
use crate::rate_limiter::RateLimiter;
use crate::service::Service;

const ROOTS_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The roots of ascending Raft indexes. It signals each poll, also when nothing has changed.
type RootsReceiver = watch::Receiver<Arc<LiveRoots>>;

pub async fn run_reconciliation(
    service: Arc<Service>,
    cluster: Cluster,
    node_id: NodeId,
    repair_rate: ByteSize,
) {
    let (sender, roots) = watch::channel(fetch_roots(&cluster).await);
    let peers = Peers::new(cluster.clone(), node_id);
    let limiter = Arc::new(RateLimiter::new(repair_rate));
    let lost_pages = Arc::default();
    let reconciler = PageReconciler::new(
        service.clone(),
        peers.clone(),
        limiter.clone(),
        Arc::clone(&lost_pages),
    );
    let _tasks = [
        tokio::spawn(reconciler.run(roots.clone())),
        tokio::spawn(lost_pages::run_probes(
            service.clone(),
            peers.clone(),
            lost_pages,
        )),
        tokio::spawn(log::run_trimming(service.clone(), roots.clone())),
        tokio::spawn(log_relocation::run_relocation(
            service.clone(),
            peers.clone(),
            limiter.clone(),
            roots.clone(),
        )),
        tokio::spawn(log::run_repair(service, peers, limiter, roots.clone())),
        tokio::spawn(compaction::run_compaction(cluster.clone(), node_id, roots)),
    ]
    .map(AbortOnDropHandle::new);
    loop {
        let roots = fetch_roots(&cluster).await;
        if roots.raft_index >= sender.borrow().raft_index {
            sender.send_replace(roots);
        }
        tokio::time::sleep(ROOTS_POLL_INTERVAL).await;
    }
}

async fn fetch_roots(cluster: &Cluster) -> Arc<LiveRoots> {
    loop {
        match cluster.call(GetLiveRoots).await {
            Ok(roots) => return Arc::new(roots),
            Err(error) => tracing::warn!(%error, "cannot read the live roots"),
        }
        tokio::time::sleep(ROOTS_POLL_INTERVAL).await;
    }
}

/// Waits for the next poll. Returns `None` when the node stops.
async fn wait_for_roots(roots: &mut RootsReceiver) -> Option<Arc<LiveRoots>> {
    roots.changed().await.ok()?;
    Some(roots.borrow_and_update().clone())
}
