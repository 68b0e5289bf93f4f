//! The conditions on data and time under which a cached plan stays the one that DuckDB would bind (I28).

use std::sync::atomic::{AtomicU64, Ordering};

use pagelayer_analysis::Plan;
use pagelayer_core::{SnapshotId, Timestamp};
use pagelayer_duckdb_format::Fingerprint;
use pagelayer_engine_protocol::types::TableName;

use crate::cells::wait_for_read;
use crate::snapshot::Snapshot;

/// A zone's offset changes only between quarter hours.
const QUARTER_HOUR_MICROSECONDS: i64 = 900_000_000;

#[derive(Default)]
pub struct Validity {
    /// The plan may have a constant that depends on the zone's offset in this quarter hour.
    quarter_hour: Option<i64>,
    snapshot_id: Option<SnapshotId>,
    null_flags: Option<NullFlags>,
}

/// DuckDB's optimizer chooses an average's formula by which columns may have NULLs.
struct NullFlags {
    tables: Vec<TableName>,
    digest: Fingerprint,
    /// The last snapshot that had this digest.
    checked_snapshot_id: AtomicU64,
}

async fn compute_flag_digest(snapshot: &Snapshot, tables: &[TableName]) -> Option<Fingerprint> {
    let (catalog, mut flags) = (snapshot.get_catalog().await.ok()?, Vec::new());
    for name in tables {
        let table = catalog.find_table(&name.schema, &name.name)?;
        let summary = wait_for_read(name, snapshot.get_table_summary(table.clone()))
            .await
            .ok()?;
        flags.extend(
            summary
                .null_flags
                .as_flattened()
                .iter()
                .map(|flag| u8::from(*flag)),
        );
    }
    Some(Fingerprint::compute(&flags))
}

impl Validity {
    pub fn limit_to_quarter_hour(&mut self, time: Timestamp) {
        self.quarter_hour = Some(time.0 / QUARTER_HOUR_MICROSECONDS);
    }

    pub fn limit_to_snapshot(&mut self, snapshot: &Snapshot) {
        self.snapshot_id = Some(snapshot.id);
    }

    pub async fn limit_to_null_flags(&mut self, snapshot: &Snapshot, plan: &Plan) {
        let tables = Vec::from_iter(plan.list_reads().into_keys());
        match compute_flag_digest(snapshot, &tables).await {
            Some(digest) => {
                let checked_snapshot_id = snapshot.id.0.into();
                self.null_flags = Some(NullFlags {
                    tables,
                    digest,
                    checked_snapshot_id,
                });
            }
            None => self.limit_to_snapshot(snapshot),
        }
    }

    pub async fn holds(&self, snapshot: &Snapshot, time: Timestamp) -> bool {
        if self
            .quarter_hour
            .is_some_and(|number| number != time.0 / QUARTER_HOUR_MICROSECONDS)
            || self.snapshot_id.is_some_and(|id| id != snapshot.id)
        {
            return false;
        }
        if let Some(flags) = &self.null_flags
            && flags.checked_snapshot_id.load(Ordering::Relaxed) != snapshot.id.0
        {
            if compute_flag_digest(snapshot, &flags.tables).await != Some(flags.digest) {
                return false;
            }
            (flags.checked_snapshot_id).store(snapshot.id.0, Ordering::Relaxed);
        }
        true
    }
}
