//! Runs the host's frequent queries on a snapshot before its publication (journal/query-service.md).
//!
//! Queries that differ only in literals share a template. One query of each template loads its
//! tables' metadata and blocks. A query that recurs with the same literals also gets its result cached.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use pagelayer_core::SnapshotId;
use pagelayer_frontend::{RequestError, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::cache::QueryKey;
use crate::database::Database;
use crate::execution::Query;

const MAX_TEMPLATE_COUNT: usize = 2048;
const MAX_VARIANT_COUNT: usize = 8;
const MAX_QUERY_BYTES: usize = 8 << 10;
/// A use counts half after this long.
const HALF_LIFE: Duration = Duration::from_secs(60);
/// A single use falls below this score after five half-lives.
const MIN_SCORE: f64 = 1.0 / 32.0;
/// A template whose fastest run took longer would use the time of many others.
const MAX_WARM_DURATION: Duration = Duration::from_secs(1);
/// The first query of a large table loads its row group list for seconds.
const WARM_UP_TIMEOUT: Duration = Duration::from_secs(9);
/// The other cores serve the current snapshot.
const CORES_PER_CONCURRENT_QUERY: usize = 4;

/// A count of uses that decays exponentially.
#[derive(Clone, Copy)]
struct Score(f64, Instant);

impl Score {
    fn get_value(self, now: Instant) -> f64 {
        self.0 * (-(now - self.1).div_duration_f64(HALF_LIFE)).exp2()
    }

    fn increment(&mut self, now: Instant) {
        *self = Self(self.get_value(now) + 1.0, now);
    }
}

struct Template {
    score: Score,
    min_duration: Option<Duration>,
    newest_query: Query,
    /// The queries whose results are cached.
    variants: BTreeMap<Arc<QueryKey>, (Score, Query)>,
}

#[derive(Default)]
pub struct FrequentQueries(Mutex<BTreeMap<u64, Template>>);

/// Removes the entry with the lowest score if `entries` has more than `max_count`.
fn limit_entries<K: Ord + Clone, V>(
    entries: &mut BTreeMap<K, V>,
    max_count: usize,
    get_score: impl Fn(&V) -> f64,
) {
    if entries.len() > max_count {
        let scores = entries.iter().map(|(key, value)| (get_score(value), key));
        let lowest = scores.min_by(|left, right| left.0.total_cmp(&right.0));
        let key = lowest.expect("it has entries").1.clone();
        entries.remove(&key);
    }
}

impl FrequentQueries {
    pub fn record_use(&self, query: &Query, template_hash: u64, is_cached: bool) {
        if query.key.get_size_bytes() > MAX_QUERY_BYTES {
            return;
        }
        let (mut templates, now) = (self.0.lock(), Instant::now());
        let template = templates.entry(template_hash).or_insert_with(|| Template {
            score: Score(0.0, now),
            min_duration: None,
            newest_query: query.clone(),
            variants: BTreeMap::new(),
        });
        template.score.increment(now);
        template.newest_query = query.clone();
        if is_cached {
            let variants = &mut template.variants;
            let variant = variants.entry(query.key.clone());
            (variant
                .or_insert_with(|| (Score(0.0, now), query.clone()))
                .0)
                .increment(now);
            limit_entries(variants, MAX_VARIANT_COUNT, |variant| {
                variant.0.get_value(now)
            });
        }
        limit_entries(&mut templates, MAX_TEMPLATE_COUNT, |template| {
            template.score.get_value(now)
        });
    }

    pub fn record_duration(&self, template_hash: u64, duration: Duration) {
        if let Some(template) = self.0.lock().get_mut(&template_hash) {
            template.min_duration = Some(duration.min(template.min_duration.unwrap_or(duration)));
        }
    }

    /// The most frequent first.
    fn list_queries(&self) -> Vec<Query> {
        let (mut templates, now) = (self.0.lock(), Instant::now());
        templates.retain(|_, template| template.score.get_value(now) >= MIN_SCORE);
        let mut queries = Vec::new();
        for template in templates.values() {
            if template.min_duration > Some(MAX_WARM_DURATION) {
                continue;
            }
            queries.push((template.score.get_value(now), template.newest_query.clone()));
            let variants = template.variants.values();
            let variants = variants.map(|(score, query)| (score.get_value(now), query.clone()));
            queries.extend(variants.filter(|(score, _)| *score > 1.0));
        }
        drop(templates);
        queries.sort_by(|left, right| right.0.total_cmp(&left.0));
        Vec::from_iter(queries.into_iter().map(|(_, query)| query))
    }
}

/// No client gets anything from the snapshot, because requests resolve only published ids (I12).
pub async fn warm_snapshot(database: &Database, snapshot_id: SnapshotId) -> Result<()> {
    let started_at = Instant::now();
    let snapshot = (database.open_snapshot(snapshot_id).await)
        .map_err(|error| RequestError::Unavailable(error.to_string()))?;
    // The first statement makes the guard load the views and macros.
    let first_query = Query::new("SELECT 1".into(), Arc::default(), None, Default::default())?;
    first_query.try_answer(database, &snapshot, false).await?;

    let deadline = Instant::now() + database.options.warm_up_time;
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let snapshot = &snapshot;
    let run_queries = futures::stream::iter(database.frequent_queries.list_queries())
        .take_while(|_| std::future::ready(Instant::now() < deadline))
        .for_each_concurrent(
            core_count.div_ceil(CORES_PER_CONCURRENT_QUERY),
            |query| async move {
                // A client that sends the query gets its error.
                drop(query.try_answer(database, snapshot, false).await);
                metrics::counter!("pagelayer_query_warm_up_queries_total").increment(1);
            },
        );
    let _ = timeout(WARM_UP_TIMEOUT, run_queries).await;
    metrics::histogram!("pagelayer_query_warm_up_seconds").record(started_at.elapsed());
    Ok(())
}
