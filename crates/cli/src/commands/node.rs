//! `pagelayer node`. Each command can be interrupted and run again.

use std::time::Duration;

use anyhow::bail;
use pagelayer_client::ClientError;
use pagelayer_rpc::Request;
use pagelayer_rpc::protocol::metadata::*;
use tokio::time::{Instant, sleep};

use crate::context::CommandContext;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// How long `add` waits for a storage node that is starting.
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a running node, and wait until it holds its share. Also cancels a drain.
    Add {
        /// The node's `--name`.
        name: String,
        /// The address of a metadata node. Without it, NAME is a storage node.
        #[arg(long, value_name = "HOST:PORT")]
        metadata_address: Option<String>,
    },
    /// Move a storage node's pages to the other nodes, and wait until it holds none.
    Drain {
        /// The node's name in `status`.
        name: String,
    },
    /// Remove a metadata node, or drain and remove a storage node. The node may be down.
    Remove {
        /// The node's name in `status`.
        name: String,
        /// Which node to remove, if a metadata node and a storage node have this name.
        #[arg(long)]
        role: Option<NodeRole>,
        /// Remove a metadata node although only one remains, whose disk then has the only copy of the metadata.
        #[arg(long)]
        allow_single_metadata_node: bool,
    },
    /// Stop reporting a mount, gateway or query service that is gone for good as down.
    Forget {
        /// The process's name in `status`.
        name: String,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum NodeRole {
    Metadata,
    Storage,
}

pub async fn run(context: &CommandContext, command: Command) -> anyhow::Result<()> {
    let (name, result) = match &command {
        Command::Add {
            name,
            metadata_address: Some(address),
        } => {
            let request = AddMetadataNode {
                name: name.clone(),
                address: address.clone(),
            };
            repeat_until_complete(context, request).await?;
            (name, "added")
        }
        Command::Add { name, .. } => {
            add_storage_node(context, name).await?;
            (name, "added")
        }
        Command::Forget { name } => {
            super::status::forget_process(context, name).await?;
            (name, "forgotten")
        }
        Command::Drain { name } => {
            drain_storage_node(context, name).await?;
            (name, "drained")
        }
        Command::Remove {
            name,
            role,
            allow_single_metadata_node,
        } => {
            remove_node(context, name, *role, *allow_single_metadata_node).await?;
            (name, "removed")
        }
    };
    let view = context.cluster.refresh_view().await?;
    let report = serde_json::json!({ "name": name, "result": result, "metadata_nodes": view.metadata_nodes });
    context.print_report(&report, || {
        let mut text = format!("Node {name} is {result}");
        if view.metadata_nodes != context.cluster.context().config.metadata_nodes {
            text += "\n\nSet the metadata nodes in every configuration file to:\n";
            for node in &view.metadata_nodes {
                text += &format!(
                    "\n[[metadata_nodes]]\nid = {}\nname = {:?}\naddress = {:?}\n",
                    node.id, node.name, node.address
                );
            }
        }
        text
    })
}

async fn add_storage_node(context: &CommandContext, name: &str) -> anyhow::Result<()> {
    let deadline = Instant::now() + REGISTRATION_TIMEOUT;
    let request = DrainStorageNode {
        name: name.to_owned(),
        is_draining: false,
    };
    loop {
        match context.cluster.call(request.clone()).await {
            Err(ClientError::Metadata(MetadataError::NotFound(_))) if Instant::now() < deadline => {
                sleep(POLL_INTERVAL).await
            }
            Err(ClientError::Metadata(MetadataError::NotFound(_))) => bail!(
                "no storage node {name:?} has registered: start it with `pagelayer storage --name {name}`, or pass --metadata-address for a metadata node"
            ),
            result => break result?,
        }
    }
    repeat_until_complete(
        context,
        CheckStorageNodeFilled {
            name: name.to_owned(),
        },
    )
    .await
}

async fn drain_storage_node(context: &CommandContext, name: &str) -> anyhow::Result<()> {
    let request = DrainStorageNode {
        name: name.to_owned(),
        is_draining: true,
    };
    context.cluster.call(request).await?;
    repeat_until_complete(
        context,
        CheckStorageNodeDrained {
            name: name.to_owned(),
        },
    )
    .await
}

async fn remove_node(
    context: &CommandContext,
    name: &str,
    role: Option<NodeRole>,
    allows_single_metadata_node: bool,
) -> anyhow::Result<()> {
    let view = context.cluster.refresh_view().await?;
    let is_metadata_node =
        role != Some(NodeRole::Storage) && view.metadata_nodes.iter().any(|node| node.name == name);
    let is_storage_node = role != Some(NodeRole::Metadata)
        && view.storage_nodes.values().any(|node| node.name == name);
    match (is_metadata_node, is_storage_node) {
        (false, false) => {
            let roles = match role {
                None => "metadata or storage",
                Some(NodeRole::Metadata) => "metadata",
                Some(NodeRole::Storage) => "storage",
            };
            bail!("no {roles} node is named {name:?}")
        }
        (true, true) => bail!(
            "a metadata node and a storage node are named {name:?}: pass --role metadata or --role storage"
        ),
        (true, false) => {
            let name = name.to_owned();
            match allows_single_metadata_node {
                true => repeat_until_complete(context, RemoveMetadataNode { name }).await,
                false => repeat_until_complete(context, RemoveRedundantMetadataNode { name }).await,
            }
        }
        (false, true) => {
            drain_storage_node(context, name).await?;
            repeat_until_complete(
                context,
                RemoveStorageNode {
                    name: name.to_owned(),
                },
            )
            .await
        }
    }
}

/// Repeats `request` while it fails with `Conflict`, and reports the reason on standard error.
pub(super) async fn repeat_until_complete<R, T>(
    context: &CommandContext,
    request: R,
) -> anyhow::Result<T>
where
    R: Request<Response = MetadataResult<T>> + Clone,
{
    let mut next_report_at = Instant::now() + PROGRESS_INTERVAL / 5;
    loop {
        let reason = match context.cluster.call(request.clone()).await {
            Err(ClientError::Metadata(MetadataError::Conflict(reason))) => reason,
            result => return Ok(result?),
        };
        if Instant::now() >= next_report_at {
            next_report_at = Instant::now() + PROGRESS_INTERVAL;
            eprintln!("waiting: {reason}");
        }
        sleep(POLL_INTERVAL).await;
    }
}
