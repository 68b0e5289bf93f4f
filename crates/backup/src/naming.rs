//! Chooses a backup's name, which is its position in the order of the backups.

use std::collections::BTreeSet;
use std::time::Duration;

use pagelayer_client::SnapshotReader;
use pagelayer_core::{SnapshotSelector, Timestamp};

use super::format::{format_backup_name, parse_backup_name};

/// Leaves room for the names of a backup's further attempts, which are 1 µs apart.
const MIN_DISTANCE_MICROSECONDS: i64 = 10;

/// By this host's clock.
#[derive(Clone, Copy)]
pub struct StartTimes {
    /// Before the snapshot was selected.
    pub started_at: Timestamp,
    pub pinned_at: Timestamp,
}

/// Returns a name that sorts after `other_names`, except those of the backups that have started
/// since `times.started_at` with a later snapshot. It holds `times.pinned_at` if that order allows.
pub async fn choose_backup_name(
    reader: &SnapshotReader,
    times: StartTimes,
    other_names: BTreeSet<&str>,
) -> anyhow::Result<String> {
    let (cluster, own_id) = (reader.cluster(), reader.record().id);
    // A backup with a higher id is of a previous cluster.
    let latest = SnapshotReader::open(cluster, reader.database_id(), SnapshotSelector::Latest);
    let latest_id = latest.await?.record().id;
    let (successors, predecessors): (Vec<_>, Vec<_>) = (other_names.into_iter())
        .filter_map(parse_backup_name)
        .partition(|(time, id)| *time >= times.started_at && own_id < *id && *id <= latest_id);

    // The distances are random so that concurrent backups get different names.
    let random = cluster.context().environment.random_u64();
    let mut created_at = match predecessors.last() {
        Some((time, _)) if *time >= times.pinned_at => {
            time.saturating_add(Duration::from_micros(1 + random % 1_000_000))
        }
        _ => times.pinned_at,
    };
    if let Some((time, _)) = successors.first() {
        let distance = MIN_DISTANCE_MICROSECONDS + (random % 1000) as i64;
        created_at = created_at.min(Timestamp(time.0 - distance));
    }
    Ok(format_backup_name(created_at, own_id))
}
