//! The results of deterministic queries. Equal concurrent queries wait for the first.

use std::sync::Arc;

use arrow::array::Array;
use pagelayer_core::{Environment, SnapshotId};
use pagelayer_duckdb_format::Fingerprint;
use pagelayer_engine_protocol::frame::Rows;
use quick_cache::sync::{Cache, DefaultLifecycle, PlaceholderGuard};
use quick_cache::{DefaultHashBuilder, Weighter};

use crate::engines::Settings;

const MAX_RESULT_BYTES: u64 = 4 << 20;
const QUARTER_HOUR_MICROSECONDS: i64 = 900_000_000;
const ENTRY_OVERHEAD_BYTES: usize = 1024;
const COLUMN_OVERHEAD_BYTES: usize = 512;

/// All that determines the result of a deterministic query on one snapshot, and who may have it.
#[derive(PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct QueryKey {
    pub sql: String,
    pub settings: Settings,
    /// An Arrow IPC stream.
    pub parameters: Vec<u8>,
    pub allowed_tables: Option<Vec<String>>,
}

impl QueryKey {
    pub fn get_size_bytes(&self) -> usize {
        self.sql.len()
            + self.parameters.len()
            + self.settings.iter().map(String::len).sum::<usize>()
    }
}

/// The number is the present quarter hour. A conversion to TIMETZ uses the zone's present offset,
/// which changes only between quarter hours.
type Key = (SnapshotId, i64, Arc<QueryKey>);

#[derive(Clone)]
pub struct CachedResult {
    /// `None` if the result cannot be cached, so that equal queries do not wait for each other.
    pub rows: Option<Arc<Rows>>,
}

#[derive(Clone)]
pub struct SizeWeighter;

impl Weighter<Key, CachedResult> for SizeWeighter {
    fn weight(&self, (_, _, query): &Key, result: &CachedResult) -> u64 {
        (ENTRY_OVERHEAD_BYTES + query.get_size_bytes()) as u64
            + result.rows.as_deref().map_or(0, measure_rows)
    }
}

impl Weighter<Fingerprint, Arc<Rows>> for SizeWeighter {
    fn weight(&self, _: &Fingerprint, rows: &Arc<Rows>) -> u64 {
        ENTRY_OVERHEAD_BYTES as u64 + measure_rows(rows)
    }
}

/// Its holder runs the query. Dropping it lets the next equal query run.
pub type Reservation<'a> = PlaceholderGuard<
    'a,
    Key,
    CachedResult,
    SizeWeighter,
    DefaultHashBuilder,
    DefaultLifecycle<Key, CachedResult>,
>;

pub struct ResultCache {
    environment: Environment,
    results: Cache<Key, CachedResult, SizeWeighter>,
    /// Keyed by all that the query reads, so an entry outlives its snapshot.
    results_by_content: Cache<Fingerprint, Arc<Rows>, SizeWeighter>,
}

/// The columns of a reply share one allocation, so the buffers' capacities would count it repeatedly.
pub fn measure_rows(rows: &Rows) -> u64 {
    fn measure_array(data: &arrow::array::ArrayData) -> usize {
        let buffer_bytes: usize = data.buffers().iter().map(|buffer| buffer.len()).sum();
        let child_bytes: usize = data.child_data().iter().map(measure_array).sum();
        COLUMN_OVERHEAD_BYTES + data.len() / 8 + buffer_bytes + child_bytes
    }
    let columns = rows.batches.iter().flat_map(|batch| batch.columns());
    let array_bytes: usize = columns.map(|column| measure_array(&column.to_data())).sum();
    (array_bytes + rows.schema.fields().size()) as u64
}

pub fn is_small_enough(rows: &Rows) -> bool {
    measure_rows(rows) <= MAX_RESULT_BYTES
}

impl ResultCache {
    pub fn new(capacity_bytes: u64, environment: Environment) -> Self {
        let entry_count = capacity_bytes as usize / (16 * ENTRY_OVERHEAD_BYTES);
        Self {
            environment,
            results: Cache::with_weighter(entry_count.max(1), capacity_bytes / 4 * 3, SizeWeighter),
            results_by_content: Cache::with_weighter(
                entry_count / 4 + 1,
                capacity_bytes / 4,
                SizeWeighter,
            ),
        }
    }

    fn create_key(&self, snapshot_id: SnapshotId, query: &Arc<QueryKey>) -> Key {
        let quarter_hour = self.environment.wall_time().0 / QUARTER_HOUR_MICROSECONDS;
        (snapshot_id, quarter_hour, query.clone())
    }

    pub fn get_by_content(&self, key: &Fingerprint) -> Option<Arc<Rows>> {
        self.results_by_content.get(key)
    }

    pub fn insert_by_content(&self, key: Fingerprint, rows: Arc<Rows>) {
        self.results_by_content.insert(key, rows);
    }

    pub fn is_enabled(&self) -> bool {
        self.results.capacity() > 0
    }

    pub async fn get_or_reserve(
        &self,
        snapshot_id: SnapshotId,
        query: &Arc<QueryKey>,
    ) -> Result<CachedResult, Reservation<'_>> {
        self.results
            .get_value_or_guard_async(&self.create_key(snapshot_id, query))
            .await
    }

    pub fn remove_snapshot(&self, snapshot_id: SnapshotId) {
        self.results.retain(|(id, ..), _| *id != snapshot_id);
    }

    pub fn record_size(&self) {
        metrics::gauge!("pagelayer_query_cache_bytes")
            .set((self.results.weight() + self.results_by_content.weight()) as f64);
    }
}
