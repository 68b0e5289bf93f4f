//! `pagelayer up`: a whole cluster of separate processes on this machine.

mod children;
mod layout;
mod ports;
mod readiness;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use pagelayer_core::disk::{LocalDisk, create_private_directory};
use pagelayer_storage::NotMemberError;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use self::children::Children;
use self::layout::{ClusterLayout, prepare_layout};
use self::ports::PortReservations;
use self::readiness::wait_until_ready;
use crate::GlobalOptions;
use crate::bundle::{SettingsOptions, write_private_file};
use crate::output::print_report;
use crate::roles::cancel_on_signal;

const START_TIMEOUT: Duration = Duration::from_secs(600);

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
    let removed_names = Mutex::new(Vec::new());
    let wait_for_failure = async {
        loop {
            let (name, status) = children.wait_for_exit().await?;
            if status.code() != Some(NotMemberError::EXIT_STATUS.into()) {
                return anyhow::Ok((name, status));
            }
            eprintln!("{name} is no longer a member of the cluster, so it does not run");
            removed_names.lock().push(name);
        }
    };
    tokio::select! {
        ready = tokio::time::timeout(START_TIMEOUT, wait_until_ready(layout, &removed_names)) => {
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
    (layout.processes).retain(|process| !removed_names.lock().contains(&process.name));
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

fn format_instructions(layout: &ClusterLayout, layout_path: &Path) -> String {
    let database = &layout.database;
    let mut text = format!(
        "The cluster is ready. Stop it with Ctrl-C.\n\n  export PAGELAYER_CONFIG={:?}\n",
        layout.config
    );
    text += "  pagelayer sql \"CREATE TABLE events AS SELECT 42 AS answer\" && pagelayer seal\n";
    if let Some(mount_point) = layout.mounts.first() {
        text += &format!(
            "  duckdb.connect({:?}, read_only=True, config={{\"disabled_optimizers\": \"row_group_pruner,partial_aggregate_pushdown\"}})\n",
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
