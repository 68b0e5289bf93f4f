//! The programs of the simulated hosts.

mod gateway;
mod operator;
mod readers;
mod writers;

use std::sync::Arc;

use futures::future::try_join_all;
use pagelayer_client::Cluster;
use pagelayer_core::DatabaseId;
use pagelayer_rpc::ProcessContext;
use pagelayer_storage::NodeOptions;
use parking_lot::Mutex;

pub use self::gateway::run_gateway;
pub use self::readers::run_reader;
use crate::history::History;
use crate::scenario::Scenario;
use crate::world::{Boot, Clock, Random};

/// The first gateway creates it.
const DATABASE_ID: DatabaseId = DatabaseId(1);
const WRITER_COUNT: u64 = 4;

/// What the code of a client host works with.
#[derive(Clone)]
pub struct Client {
    context: ProcessContext,
    clock: Clock,
    random: Random,
    history: History,
    scenario: Arc<Scenario>,
    /// What the run is waiting for.
    stage: Arc<Mutex<&'static str>>,
}

impl Client {
    pub fn new(
        boot: Boot,
        history: History,
        scenario: Arc<Scenario>,
        stage: Arc<Mutex<&'static str>>,
    ) -> Self {
        Self {
            context: boot.context,
            clock: boot.clock,
            random: boot.random,
            history,
            scenario,
            stage,
        }
    }

    fn is_finishing(&self) -> bool {
        self.clock.get_time_ms() >= self.scenario.fault_duration_ms
    }

    fn set_stage(&self, stage: &'static str) {
        *self.stage.lock() = stage;
    }
}

pub async fn run_metadata_node(boot: Boot) -> anyhow::Result<()> {
    let server =
        pagelayer_metadata::start(boot.context.clone(), &boot.name, Arc::new(boot.disk)).await?;
    boot.router.get_or_init(|| server.router());
    // A run is too short to reach the threshold at which Raft writes a snapshot by itself.
    let compact_log = async {
        loop {
            let interval = std::time::Duration::from_millis(boot.random.draw_in(1..15_000));
            tokio::time::sleep(interval).await;
            let _ = server.compact_log().await;
        }
    };
    boot.context.shutdown.run_until_cancelled(compact_log).await;
    server.stop().await;
    Ok(())
}

pub async fn run_storage_node(boot: Boot) -> anyhow::Result<()> {
    let options = NodeOptions {
        // Small enough that a run closes, indexes, rewrites and deletes segments.
        segment_bytes: 32 * 1024,
        ..NodeOptions::new(&boot.name, &boot.name)
    };
    let mut node =
        pagelayer_storage::start(boot.context.clone(), Arc::new(boot.disk), options).await?;
    boot.router.get_or_init(|| node.router());
    let failure = boot
        .context
        .shutdown
        .run_until_cancelled(node.wait_for_failure())
        .await;
    failure.map_or(Ok(()), Err)
}

/// The writers and the operator. No fault stops this host, and its return ends the run.
pub async fn run_clients(client: Client) -> anyhow::Result<()> {
    let cluster = Cluster::connect(&client.context);
    client.set_stage("the acknowledgment of every write");
    let writers =
        try_join_all((0..WRITER_COUNT).map(|index| writers::run_writer(client.clone(), index)));
    let operator = async {
        Ok(futures::join!(
            operator::run_operator(&client, &cluster),
            operator::replace_storage_nodes(&client, &cluster)
        ))
    };
    let (_, (kept_snapshots, ())) = futures::try_join!(writers, operator)?;
    operator::audit_cluster(&client, &cluster, kept_snapshots).await
}
