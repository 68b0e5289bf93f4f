//! The stages that serve one database, and their maintenance.

use std::sync::Arc;
use std::time::Duration;

use pagelayer_client::Cluster;
use pagelayer_core::DatabaseId;

use crate::execute::Executor;
use crate::options::Options;
use crate::plan::Planner;
use crate::sharing::{Dispatcher, Peers};
use crate::snapshot::SnapshotTable;
use crate::warming::Warmer;

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);

pub struct Database {
    pub id: DatabaseId,
    pub dispatcher: Arc<Dispatcher>,
    pub planner: Arc<Planner>,
    pub executor: Arc<Executor>,
    pub snapshots: Arc<SnapshotTable>,
    options: Arc<Options>,
}

impl Database {
    pub fn new(
        cluster: Cluster,
        id: DatabaseId,
        name: String,
        options: Arc<Options>,
        peers: Arc<Peers>,
    ) -> Self {
        let environment = cluster.context().environment.clone();
        let snapshots = Arc::new(SnapshotTable::new(
            cluster,
            id,
            name,
            options.mount_point.clone(),
            options.get_layout_bytes(),
        ));
        let executor = Arc::new(Executor::new(snapshots.clone(), options.clone()));
        let planner = Arc::new(Planner::new(executor.clone(), &options, environment));
        Self {
            id,
            dispatcher: Arc::new(Dispatcher::new(id, planner.clone(), peers, options.clone())),
            planner,
            executor,
            snapshots,
            options,
        }
    }

    /// Never returns.
    pub async fn run(self: Arc<Self>) {
        let follower = &self.snapshots.follower;
        let maintain = async {
            loop {
                tokio::time::sleep(MAINTENANCE_INTERVAL).await;
                self.executor.admission.advance_time();
                (self.executor.engines).enforce_limits(follower.get_known_latest());
                (self.executor.recent_snapshots).close_unused(follower.get_known_latest());
                for snapshot_id in self.snapshots.remove_closed() {
                    self.planner.cache.remove_snapshot(snapshot_id);
                }
                self.planner.cache.record_size();
                self.planner.remove_idle_slices();
            }
        };
        let warmer = Warmer::new(self.planner.clone(), self.options.warm_up_time);
        tokio::join!(
            follower.run(|snapshot_id| warmer.prepare_snapshot(snapshot_id)),
            warmer.maintain_spare_engine(),
            maintain,
            self.executor.use_idle_cores(),
            self.planner.cells.run_maintenance(),
            self.dispatcher.runner.run_replications(),
            self.snapshots.watch_mount()
        );
    }
}
