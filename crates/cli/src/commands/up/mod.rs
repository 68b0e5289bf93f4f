//! `pagelayer up`: a whole cluster of separate processes on this machine.

mod children;
mod layout;
mod ports;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, bail};
use pagelayer_client::Cluster;
use pagelayer_core::Config;
use pagelayer_core::disk::{LocalDisk, create_private_directory};
use pagelayer_rpc::ProcessContext;
use pagelayer_rpc::protocol::gateway::Seal;
use pagelayer_rpc::protocol::metadata::GetStatus;
use pagelayer_storage::NotMemberError;
use tokio_util::sync::CancellationToken;

use self::children::Children;
use self::layout::{ClusterLayout, prepare_layout};
use self::ports::PortReservations;
use super::seal::SEAL_TIMEOUT;
use crate::GlobalOptions;
use crate::bundle::{SettingsOptions, write_private_file};
use crate::output::print_report;
use crate::roles::cancel_on_signal;

const START_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

#[derive(clap::Args)]
pub struct Options {
    /// Directory for the cluster's data, configuration, logs and mount points. Its data and settings are reused.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Number of storage nodes [default: 3, or as many as DIR has].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(3..=100))]
    storage_nodes: Option<u16>,
    /// Number of mounts.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(0..=1000))]
    mounts: u16,
    /// Number of query services [default: 1, or 0 without a mount].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(0..=1000))]
    query_services: Option<u16>,
    #[command(flatten)]
    settings: SettingsOptions,
    /// Pass an argument to each storage node. Repeatable.
    #[arg(long, value_name = "ARGUMENT", allow_hyphen_values = true)]
    storage_arg: Vec<String>,
    /// Pass an argument to each gateway. Repeatable.
    #[arg(long, value_name = "ARGUMENT", allow_hyphen_values = true)]
    gateway_arg: Vec<String>,
    /// Pass an argument to each mount. Repeatable.
    #[arg(long, value_name = "ARGUMENT", allow_hyphen_values = true)]
    mount_arg: Vec<String>,
    /// Pass an argument to each query service. Repeatable.
    #[arg(long, value_name = "ARGUMENT", allow_hyphen_values = true)]
    query_arg: Vec<String>,
}

pub async fn run(global: &GlobalOptions, options: Options) -> anyhow::Result<()> {
    let shutdown = CancellationToken::new();
    cancel_on_signal(shutdown.clone())?;
    let _directory_lock = LocalDisk::open_directory(&options.data_dir)?;
    let directory = options.data_dir.canonicalize()?;
    let layout_path = directory.join("cluster.json");
    remove_layout_file(&layout_path)?;
    let mut ports = PortReservations::load(&directory);
    let mut layout = prepare_layout(&directory, global.database.as_deref(), &options, &mut ports)?;
    create_private_directory(&directory.join("logs"))?;

    let mut children = Children::new(directory.join("logs"));
    let result = shutdown
        .run_until_cancelled(supervise(global, &mut layout, &layout_path, &mut children))
        .await;
    children.stop().await;
    // A process that was killed has left its mount behind.
    for mount_point in &layout.mounts {
        pagelayer_mount::unmount(mount_point)?;
    }
    pagelayer_core::mount_table::unmount_all_below(&directory)?;
    remove_layout_file(&layout_path)?;
    result.unwrap_or(Ok(()))
}

/// Starts the cluster and then reports exits. Returns only on an error.
async fn supervise(
    global: &GlobalOptions,
    layout: &mut ClusterLayout,
    layout_path: &Path,
    children: &mut Children,
) -> anyhow::Result<()> {
    layout
        .processes
        .iter_mut()
        .try_for_each(|process| children.spawn(process))?;
    let storage_nodes = layout
        .processes
        .iter()
        .filter(|process| process.role == "storage");
    let storage_count = AtomicUsize::new(storage_nodes.count());
    let mut removed_names = Vec::new();
    let wait_for_failure = async {
        loop {
            let (name, status) = children.wait_for_exit().await?;
            if status.code() != Some(NotMemberError::EXIT_STATUS.into()) {
                return anyhow::Ok((name, status));
            }
            eprintln!("{name} is no longer a member of the cluster, so it does not run");
            removed_names.push(name);
            storage_count.fetch_sub(1, Ordering::Relaxed);
        }
    };
    tokio::select! {
        ready = tokio::time::timeout(START_TIMEOUT, wait_until_ready(layout, &storage_count)) => {
            ready.with_context(|| format!("the cluster is not ready after {START_TIMEOUT:?}; see {}", children.get_log_path("*").display()))??;
        }
        exit = wait_for_failure => {
            let (name, status) = exit?;
            let log_path = children.get_log_path(&name);
            let log = std::fs::read_to_string(&log_path).unwrap_or_default();
            let last_lines: Vec<_> = log.lines().skip(log.lines().count().saturating_sub(6)).collect();
            bail!("{name} exited during start-up ({status}); {} ends with:\n{}", log_path.display(), last_lines.join("\n"));
        }
    }
    (layout.processes).retain(|process| !removed_names.contains(&process.name));
    write_private_file(layout_path, &serde_json::to_string_pretty(layout)?)?;
    print_report(
        global.json,
        &serde_json::json!({ "cluster_file": layout_path }),
        || format_instructions(layout, layout_path),
    )?;
    loop {
        let (name, status) = children.wait_for_exit().await?;
        eprintln!(
            "{name} exited ({status}); see {}",
            children.get_log_path(&name).display()
        );
    }
}

/// Waits until every process has joined and each mount shows every acknowledged write.
async fn wait_until_ready(
    layout: &ClusterLayout,
    storage_count: &AtomicUsize,
) -> anyhow::Result<()> {
    let cluster = Cluster::connect(&ProcessContext::from_config(Config::load(&layout.config)?)?);
    loop {
        match cluster.call(GetStatus).await {
            Ok(status) => {
                let database = status
                    .databases
                    .iter()
                    .find(|database| database.name == layout.database);
                let has_gateways = database.is_some_and(|database| {
                    database.active_gateway.is_some()
                        && database.gateways.len() >= layout.gateways.len()
                });
                if has_gateways
                    && status.unreachable_metadata_nodes.is_empty()
                    && status.storage_reports.len() >= storage_count.load(Ordering::Relaxed)
                {
                    break;
                }
            }
            Err(error) if error.is_retryable() => {}
            Err(error) => return Err(error.into()),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    let database_id = cluster.find_database(&layout.database).await?;
    match cluster.call_gateway(database_id, Seal, SEAL_TIMEOUT).await {
        // The gateway is halted. Readers and `recover` need the cluster to stay up.
        Err(pagelayer_client::ClientError::Rejected(reason)) => eprintln!("warning: {reason}"),
        result => drop(result?),
    }
    for mount_point in &layout.mounts {
        while tokio::fs::read_link(mount_point.join(&layout.database).join("latest"))
            .await
            .is_err()
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    for service in &layout.query_services {
        let address = service.http_uri.trim_start_matches("http://");
        while tokio::net::TcpStream::connect(address).await.is_err() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

fn format_instructions(layout: &ClusterLayout, layout_path: &Path) -> String {
    let database = &layout.database;
    let mut text = format!(
        "The cluster is ready. Stop it with Ctrl-C.\n\n  export PAGELAYER_CONFIG={:?}\n",
        layout.config
    );
    text += "  pagelayer sql \"CREATE TABLE events AS SELECT 42 AS answer\" && pagelayer seal\n";
    if let Some(mount_point) = layout.mounts.first() {
        text += &format!(
            "  duckdb.connect({:?}, read_only=True)\n",
            mount_point.join(format!("{database}/latest/{database}.duckdb"))
        );
    }
    text + &format!(
        "\nFlight SQL: {}\nStatus page: {}\nThe writer token and all addresses are in {}.",
        layout.gateways[0].flight_uri,
        layout.processes[0].metrics_uri.trim_end_matches("metrics"),
        layout_path.display()
    )
}

fn remove_layout_file(path: &Path) -> anyhow::Result<()> {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
            Err(error).with_context(|| format!("cannot remove {}", path.display()))
        }
        _ => Ok(()),
    }
}
