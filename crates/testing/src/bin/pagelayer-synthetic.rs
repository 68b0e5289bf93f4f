//! Writes and reads a database of generated pages on a running cluster, for the benchmarks.
//!
//! It takes one command on each line of standard input, and answers with one line of JSON.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use futures::TryStreamExt;
use pagelayer_client::{Cluster, merge_all_layers};
use pagelayer_core::{Config, PageRef};
use pagelayer_rpc::ProcessContext;
use pagelayer_rpc::protocol::storage::ReadPriority;
use pagelayer_testing::SyntheticDatabase;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::task::JoinSet;
use tokio::time::Instant;

#[derive(Parser)]
struct Arguments {
    /// A configuration with administrator rights.
    #[arg(long)]
    config: PathBuf,
    /// The database to create.
    #[arg(long)]
    database: String,
    /// The stored size of each block of 256 KiB.
    #[arg(long)]
    page_bytes: usize,
}

#[derive(Parser)]
#[command(no_binary_name = true)]
enum Command {
    /// Adds pages, and seals.
    Append { page_count: u64 },
    /// Replaces random pages, and seals.
    Overwrite { page_count: usize },
    /// Puts a DuckDB file in front of the generated pages, and seals.
    Install { path: PathBuf },
    /// Merges the whole chain of layers.
    Merge,
    /// Compares random pages of the latest snapshot with what was written.
    Verify { page_count: usize },
    /// Reads and verifies random pages, without a cache, in a closed loop.
    Read {
        client_count: u64,
        task_count: u64,
        seconds: u64,
    },
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let config = Config::load(&arguments.config)?;
    let client = connect(&config).await?;
    let mut database =
        SyntheticDatabase::create(&client, &arguments.database, arguments.page_bytes).await?;
    database.geometry.block_bytes = 256 * 1024;
    let mut random = SmallRng::seed_from_u64(0);
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let block_count = database.latest.block_versions.len() as u64;
        let mut select_blocks = |count| -> BTreeSet<_> {
            (0..count)
                .map(|_| random.random_range(0..block_count))
                .collect()
        };
        let started_at = Instant::now();
        let mut reply = json!({});
        match Command::try_parse_from(line.split_whitespace())? {
            Command::Append { page_count } => {
                database.seal(block_count..block_count + page_count).await?;
            }
            Command::Overwrite { page_count } => {
                database.seal(select_blocks(page_count)).await?;
            }
            Command::Install { path } => {
                database.seal_file(std::fs::read(path)?.into()).await?;
            }
            Command::Merge => {
                let result = merge_all_layers(&client, database.latest.database_id).await;
                reply["error"] = result.err().map(|error| error.to_string()).into();
            }
            Command::Verify { page_count } => {
                let reader = database
                    .latest
                    .open_reader(&connect(&config).await?)
                    .await?;
                database
                    .latest
                    .verify_blocks(&reader, select_blocks(page_count).into_iter())
                    .await?;
            }
            Command::Read {
                client_count,
                task_count,
                seconds,
            } => {
                let entries = database.latest.open_reader(&client).await?.stream_pages();
                let pages: Vec<_> = entries.map_ok(|(_, page)| page).try_collect().await?;
                reply = read_pages(
                    &config,
                    pages,
                    client_count,
                    task_count,
                    Duration::from_secs(seconds),
                )
                .await?;
            }
        }
        reply["seconds"] = started_at.elapsed().as_secs_f64().into();
        println!("{reply}");
    }
    Ok(())
}

async fn connect(config: &Config) -> anyhow::Result<Cluster> {
    let client = Cluster::connect(&ProcessContext::from_config(config.clone())?);
    client.refresh_view().await?;
    Ok(client)
}

/// Each client has its own connections, as a mount does.
async fn read_pages(
    config: &Config,
    pages: Vec<PageRef>,
    client_count: u64,
    task_count: u64,
    duration: Duration,
) -> anyhow::Result<Value> {
    let pages = std::sync::Arc::new(pages);
    let deadline = Instant::now() + duration;
    let mut tasks = JoinSet::new();
    for client_index in 0..client_count {
        let client = connect(config).await?;
        for task_index in 0..task_count {
            let (client, pages) = (client.clone(), pages.clone());
            let mut random = SmallRng::seed_from_u64(client_index * task_count + task_index);
            tasks.spawn(async move {
                let mut latencies_seconds = Vec::new();
                while Instant::now() < deadline {
                    let (page, started_at) =
                        (pages[random.random_range(0..pages.len())], Instant::now());
                    client.read_page(page, ReadPriority::Demand).await?;
                    latencies_seconds.push(started_at.elapsed().as_secs_f64());
                }
                anyhow::Ok(latencies_seconds)
            });
        }
    }
    let latencies_seconds = tasks
        .join_all()
        .await
        .into_iter()
        .collect::<anyhow::Result<Vec<_>>>()?;
    Ok(json!({ "latencies_seconds": latencies_seconds.concat() }))
}
