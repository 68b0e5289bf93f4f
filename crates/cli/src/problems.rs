//! The `problems` of `pagelayer status`: what an operator must act on, in every database.

use std::time::Duration;

use futures::{StreamExt, stream};
use pagelayer_client::{ClientError, Cluster, SegmentHealth, inspect_log};
use pagelayer_rpc::protocol::gateway::{GetHalt, Halt, HaltCause};
use pagelayer_rpc::protocol::metadata::{DatabaseLog, ListLogs};
use serde::Serialize;

/// `status` must answer while nodes are paused.
const NODE_TIMEOUT: Duration = Duration::from_secs(1);
const CONCURRENT_DATABASE_COUNT: usize = 64;

#[derive(Serialize)]
pub struct Problem {
    /// Stable, for scripts. docs/operations/runbook.md lists the codes.
    pub code: &'static str,
    pub message: String,
    pub remedy: String,
}

pub async fn collect_problems(cluster: &Cluster) -> anyhow::Result<Vec<Problem>> {
    let logs = match cluster.call(ListLogs).await {
        // During a rolling upgrade, the leader may not know the request yet.
        Err(ClientError::Rejected(_)) => Vec::new(),
        result => result?,
    };
    cluster.refresh_view().await?;
    let checks = stream::iter(logs).map(|log| check_database(cluster, log));
    Ok(checks.buffered(CONCURRENT_DATABASE_COUNT).concat().await)
}

pub fn format_problems(problems: &[Problem]) -> String {
    let format_problem = |problem: &Problem| {
        format!(
            "PROBLEM {}: {}\n  {}\n\n",
            problem.code, problem.message, problem.remedy
        )
    };
    problems.iter().map(format_problem).collect()
}

async fn check_database(cluster: &Cluster, log: DatabaseLog) -> Vec<Problem> {
    let get_halt = async {
        let address = &log.active_gateway.as_ref()?.rpc_address;
        let call = cluster.context().rpc.call(address, &GetHalt, NODE_TIMEOUT);
        call.await.ok()?.ok()?
    };
    let (halt, segments) =
        tokio::join!(get_halt, inspect_log(cluster, &log.segments, NODE_TIMEOUT));
    let name = &log.database_name;
    let problems = [
        halt.and_then(|halt| check_halt(name, halt)),
        check_log_loss(name, &segments),
        check_log_replicas(cluster, name, &segments),
    ];
    problems.into_iter().flatten().collect()
}

fn format_recover_command(database_name: &str) -> String {
    format!("`pagelayer --database {database_name} recover --output-dir DIR`")
}

fn check_halt(database_name: &str, halt: Halt) -> Option<Problem> {
    Some(Problem {
        code: match halt.cause {
            HaltCause::Replay => "replay_rejected",
            HaltCause::Apply(_) => "apply_rejected",
            HaltCause::LostLog => return None,
        },
        message: format!(
            "database {database_name} accepts no writes: {}",
            halt.message
        ),
        remedy: format!(
            "If the error names a limit such as memory, raise it and restart the gateways, which loses nothing. Otherwise run {}.",
            format_recover_command(database_name)
        ),
    })
}

fn check_log_loss(database_name: &str, segments: &[SegmentHealth]) -> Option<Problem> {
    let health = segments.iter().find(|health| health.is_lost)?;
    Some(Problem {
        code: "log_lost",
        message: format!(
            "database {database_name} may have lost acknowledged writes: more than one replica of log segment {} has lost records from position {} on",
            health.segment.header.segment_id, health.readable_end
        ),
        remedy: format!(
            "Start the storage nodes with their previous disks. If those are gone, start a gateway and run {}.",
            format_recover_command(database_name)
        ),
    })
}

fn check_log_replicas(
    cluster: &Cluster,
    database_name: &str,
    segments: &[SegmentHealth],
) -> Option<Problem> {
    let view = cluster.view();
    let nodes = view.storage_nodes.iter().filter(|(node_id, _)| {
        (segments.iter()).any(|health| !health.is_lost && health.incomplete_nodes.contains(node_id))
    });
    let names: Vec<_> = nodes.map(|(_, node)| node.name.as_str()).collect();
    (!names.is_empty()).then(|| Problem {
        code: "log_under_replicated",
        message: format!(
            "the log of database {database_name} lacks its copy on {}",
            names.join(", ")
        ),
        remedy: "Start or replace those nodes, which then copy the log. Replace no other disk until this problem is gone.".to_owned(),
    })
}
