//! Makes the metadata calls of many mounts with active readers, without FUSE or pages.
//!
//! It prints `ready` once every client has a lease. When standard input closes, it prints the
//! delays from each later seal until each client resolved that snapshot as the latest.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use pagelayer_client::{Cluster, Lease, LeaseOptions};
use pagelayer_core::{Config, DatabaseId};
use pagelayer_mount::LatestTracker;
use pagelayer_rpc::ProcessContext;
use pagelayer_rpc::protocol::metadata::{
    ACTIVITY_REPORT_INTERVAL, ListPeers, ReportMount, WatchDatabase,
};
use tokio::io::AsyncReadExt;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

// The intervals of a mount among 1,000.
const WATCH_TIMEOUT: Duration = Duration::from_secs(10);
const MEMBERSHIP_INTERVAL: Duration = Duration::from_secs(20);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
const FLOOR_DELAY: Duration = Duration::from_secs(2);
/// A reader holds its snapshot for this long, which is past the floor.
const PIN_DURATION: Duration = Duration::from_secs(4);

#[derive(Parser)]
struct Arguments {
    #[arg(long)]
    config: PathBuf,
    #[arg(long)]
    database: String,
    #[arg(long)]
    client_count: usize,
}

struct Client {
    cluster: Cluster,
    database_id: DatabaseId,
    lease: Lease,
    latest: LatestTracker,
}

impl Client {
    async fn connect(config: Config, database_name: &str, index: usize) -> anyhow::Result<Self> {
        let cluster = Cluster::connect(&ProcessContext::from_config(config)?);
        let database_id = cluster.find_database(database_name).await?;
        let options = LeaseOptions {
            holder: format!("query-host-{index}"),
            peer_address: Some(format!("query-host-{index}.invalid:7400")),
            with_floor: true,
        };
        Ok(Self {
            lease: Lease::acquire(&cluster, database_id, options).await?,
            latest: LatestTracker::new(cluster.clone(), database_id),
            cluster,
            database_id,
        })
    }

    async fn watch_database(&self, delays: mpsc::UnboundedSender<f64>) -> anyhow::Result<()> {
        let mut known_version = None;
        let mut seen_id = self.latest.resolve().await?;
        loop {
            let request = WatchDatabase {
                database_id: self.database_id,
                known_version,
                max_wait: WATCH_TIMEOUT,
            };
            let view = self.cluster.call_long_poll(request, WATCH_TIMEOUT).await?;
            known_version = Some(view.version);
            if let Some(record) = view.latest.filter(|record| Some(record.id) > seen_id) {
                self.latest.record_published(record.id);
                seen_id = self.latest.resolve().await?;
                let now = self.cluster.context().environment.wall_time();
                delays.send(now.duration_since(record.sealed_at).as_secs_f64())?;
            }
        }
    }

    async fn watch_peers(&self) -> anyhow::Result<()> {
        let (database_id, mut known_version) = (self.database_id, None);
        loop {
            let list = self
                .cluster
                .call(ListPeers {
                    database_id,
                    known_version,
                })
                .await?;
            known_version = list.map(|list| list.version).or(known_version);
            sleep(MEMBERSHIP_INTERVAL).await;
        }
    }

    /// A mount's monitoring has a cluster client of its own.
    async fn report_activity(&self) -> anyhow::Result<()> {
        let cluster = Cluster::connect(self.cluster.context());
        let report = ReportMount {
            name: format!("mount-{}", self.lease.id()),
            activity: Some(Default::default()),
            values: Default::default(),
        };
        loop {
            let context = cluster.context();
            for node in &context.config.metadata_nodes {
                let timeout = ACTIVITY_REPORT_INTERVAL;
                // As in a mount, the next report replaces a lost one.
                drop(context.rpc.call(&node.address, &report, timeout).await);
            }
            sleep(ACTIVITY_REPORT_INTERVAL).await;
        }
    }

    async fn open_snapshots(&self) -> anyhow::Result<()> {
        let (mut observations, mut pins) = (VecDeque::new(), VecDeque::new());
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            let Some(latest_id) = self.latest.resolve().await? else {
                continue;
            };
            observations.push_back((Instant::now(), latest_id));
            pins.push_back((Instant::now(), self.lease.pin(latest_id).await?));
            pins.retain(|(time, _)| time.elapsed() < PIN_DURATION);
            while let Some((_, id)) =
                observations.pop_front_if(|(time, _)| time.elapsed() >= FLOOR_DELAY)
            {
                self.lease.raise_floor(id);
            }
        }
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let config = Config::load(&arguments.config)?;
    let (delay_sender, mut delay_receiver) = mpsc::unbounded_channel();
    let mut tasks = JoinSet::new();
    for index in 0..arguments.client_count {
        let client = Arc::new(Client::connect(config.clone(), &arguments.database, index).await?);
        let delay_sender = delay_sender.clone();
        tasks.spawn(async move {
            tokio::select! {
                result = client.watch_database(delay_sender) => result,
                result = client.watch_peers() => result,
                result = client.report_activity() => result,
                result = client.open_snapshots() => result,
                () = client.latest.renew_while_used() => Ok(()),
            }
        });
    }
    println!("ready");
    let (mut stdin, mut input) = (tokio::io::stdin(), Vec::new());
    tokio::select! {
        _ = stdin.read_to_end(&mut input) => {}
        Some(result) = tasks.join_next() => {
            eprintln!("a client has stopped: {result:?}");
            // The runtime would wait for the read of standard input.
            std::process::exit(1);
        }
    }
    let delays: Vec<_> = std::iter::from_fn(|| delay_receiver.try_recv().ok()).collect();
    println!("{}", serde_json::json!({ "delays_seconds": delays }));
    Ok(())
}
