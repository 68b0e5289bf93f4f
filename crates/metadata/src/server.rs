//! Starts and stops one metadata node.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use openraft::RaftMetrics;
use pagelayer_core::config::MetadataNode;
use pagelayer_core::disk::{Disk, LocalDisk};
use pagelayer_rpc::listener::Listener;
use pagelayer_rpc::{ProcessContext, Router};
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::raft::election::run_election_timer;
use crate::raft::log_store::{Identity, LogStore};
use crate::raft::startup_check::StartupCheck;
use crate::raft::state_machine::StateMachine;
use crate::raft::{routes, startup_tokens};
use crate::service::{self, Service};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The node's name in `metadata_nodes` of the configuration.
    #[arg(long)]
    pub name: String,
    /// Directory of the Raft log and snapshot.
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// Address to listen on [default: the node's address in the configuration].
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: Option<String>,
    /// Start without the peers' confirmation that the data directory is current. This restores a
    /// quorum after another node is lost for good. If the directory was restored, replaced or
    /// damaged, it can lose acknowledged writes.
    // Off by default because of that risk; see journal/raft-startup-check.md.
    #[arg(long)]
    pub trust_disk: bool,
}

/// Runs a metadata node until `context.shutdown` is cancelled.
pub async fn run(context: ProcessContext, options: Options) -> anyhow::Result<()> {
    let address = match &options.listen {
        Some(address) => address,
        None => &find_node(&context, &options.name)?.address,
    };
    let disk = Arc::new(LocalDisk::open_directory(&options.data_dir)?);
    let listener = Listener::bind(address, &context.tls, &[]).await?;
    let mut server = start_node(context.clone(), &options.name, disk, options.trust_disk)
        .await
        .with_context(|| format!("data directory {}", options.data_dir.display()))?;
    let _serving = context.serve(listener, server.router());
    (&mut server.task).await?
}

/// A running metadata node. Dropping it stops the node.
pub struct MetadataServer {
    router: Router,
    startup_check: Arc<StartupCheck>,
    task: JoinHandle<anyhow::Result<()>>,
    stop_guard: DropGuard,
}

impl MetadataServer {
    /// The handlers to serve at the node's address.
    pub fn router(&self) -> Router {
        self.router.clone()
    }

    pub fn is_leader(&self) -> bool {
        self.startup_check
            .get_raft()
            .is_ok_and(|raft| raft.is_leader())
    }

    /// Writes a Raft snapshot and purges the log that it covers, without waiting for the threshold.
    pub async fn compact_log(&self) -> anyhow::Result<()> {
        let trigger = self
            .startup_check
            .get_raft()
            .map_err(anyhow::Error::msg)?
            .trigger();
        trigger.snapshot().await?;
        Ok(trigger.purge_log(u64::MAX - 1).await?)
    }

    /// Returns once the node has stopped.
    pub async fn stop(self) {
        drop(self.stop_guard);
        let _ = self.task.await;
    }
}

/// Starts the node `name` of `context.config.metadata_nodes`. It joins Raft in the background, once
/// its peers can reach [`MetadataServer::router`] and it can reach theirs.
pub async fn start(
    context: ProcessContext,
    name: &str,
    disk: Arc<dyn Disk>,
) -> anyhow::Result<MetadataServer> {
    start_node(context, name, disk, false).await
}

pub(crate) async fn start_node(
    context: ProcessContext,
    name: &str,
    disk: Arc<dyn Disk>,
    trusts_disk: bool,
) -> anyhow::Result<MetadataServer> {
    let node_id = find_node(&context, name)?.id;
    let identity = Identity {
        cluster_id: context.config.cluster_id.clone(),
        node_id,
    };
    let (environment, authenticator) = (context.environment.clone(), context.authenticator.clone());
    let open_storage = move || {
        let state_machine = StateMachine::open(disk.clone(), environment, authenticator)?;
        let snapshot_id = state_machine.read(|applied| applied.log_id);
        anyhow::Ok((LogStore::open(disk, identity, snapshot_id)?, state_machine))
    };
    let ((log_store, log_writer), state_machine) =
        context.environment.run_blocking(open_storage).await?;
    startup_tokens::accept_administrators(&context, &log_store, &state_machine);
    let startup_check =
        StartupCheck::new(node_id, context.clone(), log_store, state_machine.clone());
    let startup_check = Arc::new(startup_check);
    let (service, read_receiver) =
        Service::new(context.clone(), startup_check.clone(), state_machine);
    let service = Arc::new(service);
    let mut router = Router::new(context.authenticator.clone());
    routes::add_routes(&mut router, &startup_check);
    service::add_routes(&mut router, &service);

    let stop: CancellationToken = context.shutdown.child_token();
    let stop_guard = stop.clone().drop_guard();
    let task = tokio::spawn({
        let startup_check = startup_check.clone();
        async move {
            let environment = context.environment.clone();
            let serve_requests = async {
                let raft = startup_check.start_raft(trusts_disk).await?;
                let min_log_id = startup_check.get_min_log_id();
                let join_cluster = async {
                    let has_applied = |metrics: &RaftMetrics<_>| metrics.last_applied >= min_log_id;
                    if (raft.wait(None).metrics(has_applied, "catch up").await).is_ok() {
                        // The state machine has inserted the tokens.
                        context.authenticator.update_tokens(&[]);
                        service.copy_peer_reports().await;
                        context.mark_joined();
                    }
                    std::future::pending().await
                };
                let run_elections = async {
                    startup_check.wait_until_caught_up().await;
                    run_election_timer(raft, &environment).await;
                };
                tokio::select! {
                    biased;
                    () = join_cluster => {}
                    () = service.run(raft, read_receiver) => {}
                    () = run_elections => {}
                }
                let cause = raft.is_initialized().await.err();
                Err(anyhow!("Raft has stopped: {cause:?}"))
            };
            let run_node = async {
                let result = stop.run_until_cancelled(serve_requests).await;
                service.stop();
                if let Ok(raft) = startup_check.get_raft() {
                    // With a full disk, Raft waits for the log writer indefinitely.
                    let _ =
                        tokio::time::timeout(crate::raft::ELECTION_TIMEOUT, raft.shutdown()).await;
                }
                result.unwrap_or(Ok(()))
            };
            tokio::select! {
                biased;
                result = run_node => result,
                () = log_writer.run(environment.clone()) => unreachable!("the startup check holds a log store"),
            }
        }
    });
    Ok(MetadataServer {
        router,
        startup_check,
        task,
        stop_guard,
    })
}

fn find_node<'a>(context: &'a ProcessContext, name: &str) -> anyhow::Result<&'a MetadataNode> {
    let nodes = &context.config.metadata_nodes;
    nodes.iter().find(|node| node.name == name).ok_or_else(|| {
        let names: Vec<_> = nodes.iter().map(|node| &node.name).collect();
        anyhow!("the configuration has no metadata node {name:?}: expected one of {names:?}")
    })
}
