//! Query hosts: they follow the latest snapshot under a lease, keep some old pins, and read with
//! cold caches and pauses, so that compaction and collection run in the middle of a read.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::TryStreamExt;
use futures::future::try_join_all;
use pagelayer_client::{
    ClientError, Cluster, DatabaseFollower, Lease, LeaseOptions, ReaderKind, SnapshotPin,
    SnapshotReader,
};
use pagelayer_core::{
    Checksum, DatabaseId, FileId, PageKey, SnapshotId, SnapshotSelector, TableDigest, encoding,
};
use pagelayer_gateway::engine::STAGING_PREFIX;
use pagelayer_rpc::protocol::metadata::GetLatest;
use pagelayer_rpc::protocol::storage::ReadPriority;
use tokio::time::sleep;

use super::{Client, DATABASE_ID};
use crate::engine::files::{Files, Pages};
use crate::engine::rows::read_ids;
use crate::history::{LatestAnswer, MissingData, SnapshotRead};

const MAX_PAUSE_MS: u64 = 4096;
const MAX_HELD_PIN_COUNT: usize = 3;

pub async fn run_reader(client: Client) -> anyhow::Result<()> {
    let cluster = Cluster::connect(&client.context);
    let kind = client.random.choose(&ReaderKind::ALL);
    let follower = DatabaseFollower::new(cluster.clone(), DATABASE_ID, kind);
    let max_preparation_ms = client.random.choose(&[1, 64, 512, 512, 16_384]);
    tokio::select! {
        biased;
        result = read_snapshots(&client, &cluster) => result,
        () = follower.run(|_| client.random.sleep_up_to(max_preparation_ms)) => Ok(()),
        () = record_latest_answers(&client, &follower) => Ok(()),
    }
}

/// Resolves `latest` as a mount or a query service does, mostly from a promise.
async fn record_latest_answers(client: &Client, follower: &DatabaseFollower) {
    loop {
        sleep(Duration::from_millis(client.random.draw_in(1..100))).await;
        follower.record_use();
        let started_ms = client.clock.get_time_ms();
        if let Ok(snapshot_id) = follower.resolve_latest().await {
            client.history.lock().latest_answers.push(LatestAnswer {
                started_ms,
                finished_ms: client.clock.get_time_ms(),
                valid_until_ms: started_ms,
                snapshot_id,
            });
        }
    }
}

async fn read_snapshots(client: &Client, cluster: &Cluster) -> anyhow::Result<()> {
    while !client.is_finishing() {
        let options = LeaseOptions {
            holder: "reader".to_owned(),
            peer_address: None,
            pins_latest: true,
        };
        match Lease::acquire(cluster, DATABASE_ID, options).await {
            Ok(lease) => read_under_lease(client, cluster, lease).await?,
            Err(_) => sleep(Duration::from_millis(200)).await,
        }
    }
    Ok(())
}

async fn read_under_lease(client: &Client, cluster: &Cluster, lease: Lease) -> anyhow::Result<()> {
    let random = &client.random;
    let mut held_pins: Vec<SnapshotPin> = Vec::new();
    while !client.is_finishing() && lease.get_remaining_time().is_ok() {
        sleep(Duration::from_millis(random.draw_in(0..1000))).await;
        let Some(latest_id) = get_latest(client, cluster).await else {
            continue;
        };
        let older_id = SnapshotId(latest_id.0.saturating_sub(random.draw_in(1..5)).max(1));
        let held_id = held_pins
            .first()
            .map_or(latest_id, SnapshotPin::snapshot_id);
        let snapshot_id = random.choose(&[latest_id, latest_id, older_id, held_id]);
        // A read without a pin may fail, but never with wrong bytes.
        let pin = if random.draw_bool(0.8) {
            lease.pin(snapshot_id).await.ok()
        } else {
            None
        };
        lease.raise_min_pinned_id(latest_id);

        let max_pause_ms = random.choose(&[1, MAX_PAUSE_MS]);
        match read_snapshot(client, DATABASE_ID, snapshot_id, max_pause_ms).await? {
            Err(error @ (ClientError::SnapshotGone(_) | ClientError::PageNotFound(_))) => {
                client.history.lock().missing_data.push(MissingData {
                    snapshot_id,
                    was_pinned: pin.as_ref().is_some_and(|pin| pin.check().is_ok()),
                    error: error.to_string(),
                });
            }
            Err(error) if !error.is_retryable() => bail!("P2: snapshot {snapshot_id}: {error}"),
            _ => {}
        }
        held_pins.extend(pin.filter(|_| random.draw_bool(0.3)));
        if held_pins.len() > MAX_HELD_PIN_COUNT {
            held_pins.remove(random.draw_in(0..MAX_HELD_PIN_COUNT as u64) as usize);
        }
    }
    Ok(())
}

async fn get_latest(client: &Client, cluster: &Cluster) -> Option<SnapshotId> {
    let started_ms = client.clock.get_time_ms();
    let latest = cluster
        .call(GetLatest {
            database_id: DATABASE_ID,
        })
        .await
        .ok()?;
    client.history.lock().latest_answers.push(LatestAnswer {
        started_ms,
        finished_ms: client.clock.get_time_ms(),
        valid_until_ms: started_ms + latest.valid_for.as_millis() as u64,
        snapshot_id: latest.snapshot_id,
    });
    latest.snapshot_id
}

/// Reads a whole snapshot with a cold cache and records it. The outer error is a violation.
pub async fn read_snapshot(
    client: &Client,
    database_id: DatabaseId,
    snapshot_id: SnapshotId,
    max_pause_ms: u64,
) -> anyhow::Result<Result<(), ClientError>> {
    let read = async {
        let cluster = Cluster::connect(&client.context);
        let selector = SnapshotSelector::Id(snapshot_id);
        let reader = SnapshotReader::open(&cluster, database_id, selector).await?;
        let pages = read_pages(client, &reader, max_pause_ms).await?;
        Ok((*reader.record(), pages))
    };
    let (record, pages) = match read.await {
        Ok(result) => result,
        Err(error) => return Ok(Err(error)),
    };
    let mut digest = TableDigest::default();
    (pages.iter()).for_each(|(key, bytes)| digest.add(*key, Checksum::compute(bytes)));
    ensure!(
        digest == record.digest,
        "P2: the pages of snapshot {snapshot_id} do not match its digest"
    );
    let files = Files::parse(&pages).with_context(|| format!("P2: snapshot {snapshot_id}"))?;
    // The other tables are the sequencer's, like the staging tables.
    let tables = files
        .tables
        .iter()
        .filter(|(name, _)| !name.starts_with(STAGING_PREFIX))
        .filter(|(_, rows)| rows.first().is_some_and(|row| row.len() == 1));
    let contents = tables.map(|(name, rows)| (name.clone(), read_ids(rows)));
    client.history.lock().snapshot_reads.push(SnapshotRead {
        record,
        checksum: Checksum::compute(&encoding::encode(&pages)),
        contents: contents.collect(),
    });
    Ok(Ok(()))
}

async fn read_pages(
    client: &Client,
    reader: &SnapshotReader,
    max_pause_ms: u64,
) -> Result<Pages, ClientError> {
    let record = reader.record();
    client.random.sleep_up_to(max_pause_ms).await;
    // A mount looks pages up; export, backup and verify scan the page table.
    let page_table: Vec<_> = if client.random.draw_bool(0.5) {
        reader.stream_pages().try_collect().await?
    } else {
        let keys = FileId::ALL.into_iter().flat_map(|file| {
            let page_count = record
                .geometry
                .page_count(file, record.file_sizes[file].unwrap_or(0));
            (0..page_count).map(move |page_number| PageKey { file, page_number })
        });
        let lookups = keys.map(async |key| reader.lookup(key).await.map(|page| Some((key, page?))));
        try_join_all(lookups).await?.into_iter().flatten().collect()
    };
    tracing::debug!(?record, ?page_table, manifest = ?reader.manifest(), "looked up");
    client.random.sleep_up_to(max_pause_ms).await;
    let fetches = page_table.into_iter().map(async |(key, page)| {
        (reader.fetch_page(page, ReadPriority::Demand).await).map(|bytes| (key, bytes))
    });
    Ok(try_join_all(fetches).await?.into_iter().collect())
}
