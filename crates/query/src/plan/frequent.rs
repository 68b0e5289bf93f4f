//! Finds the host's frequent queries, which are warmed on each snapshot (journal/query-service.md).
//!
//! Queries that differ only in literals share a template. One query of each template loads its
//! tables' metadata and blocks. A query that recurs with the same literals also gets its result cached.
//! A table's first query costs the most, so one query of each table precedes all others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::SnapshotId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::cache::QueryKey;
use crate::execute::Query;
use crate::template::guess_table_name;

const MAX_TEMPLATE_COUNT: usize = 2048;
const MAX_VARIANT_COUNT: usize = 8;
const MAX_QUERY_BYTES: usize = 8 << 10;
/// A use counts half after this long.
const HALF_LIFE: Duration = Duration::from_secs(60);
/// A single use falls below this score after five half-lives.
const MIN_SCORE: f64 = 1.0 / 32.0;
/// A template whose last execution took longer is not warmed. Maintenance covers those that recur.
const MAX_DURATION: Duration = Duration::from_secs(1);
/// A query no longer recurs once it has been unused for this many of its mean intervals.
const MAX_MISSED_USE_COUNT: u32 = 4;
/// Uses can come in bursts.
const MIN_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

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

/// One query of a template.
struct Variant {
    query: Query,
    score: Score,
    first_use: (SnapshotId, Instant),
    last_use: (SnapshotId, Instant),
    repeat_count: u32,
}

impl Variant {
    /// A time window's literals are replaced for good, however often they were used until then.
    fn get_score(&self, now: Instant) -> f64 {
        let mean_interval = (self.last_use.1 - self.first_use.1).checked_div(self.repeat_count);
        let max_idle_time =
            mean_interval.map_or(HALF_LIFE, |interval| interval * MAX_MISSED_USE_COUNT);
        match now - self.last_use.1 <= max_idle_time.max(MIN_IDLE_TIMEOUT) {
            true => self.score.get_value(now),
            false => 0.0,
        }
    }

    /// Literals that derive from a snapshot's data are of no use to the next.
    fn spans_snapshots(&self) -> bool {
        self.first_use.0 != self.last_use.0
    }
}

struct Template {
    score: Score,
    last_duration: Duration,
    is_prepared: bool,
    table_name: Arc<str>,
    newest_query: Query,
    /// The queries whose results are cached.
    variants: BTreeMap<Arc<QueryKey>, Variant>,
}

impl Template {
    /// A prepared short scan is warmed only for its result, so only if its text recurs.
    fn should_warm_newest(&self) -> bool {
        let is_repeated = |variant: &Variant| variant.repeat_count > 0 || self.variants.len() == 1;
        !self.is_prepared || (self.variants.get(&self.newest_query.key)).is_some_and(is_repeated)
    }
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
    pub fn record_use(&self, snapshot_id: SnapshotId, query: &Query, is_cached: bool) {
        if query.key.get_size_bytes() > MAX_QUERY_BYTES {
            return;
        }
        let query = &Query {
            shared_work: None,
            ..query.clone()
        };
        let (mut templates, now) = (self.0.lock(), Instant::now());
        let template = templates
            .entry(query.template_hash)
            .or_insert_with(|| Template {
                score: Score(0.0, now),
                last_duration: Duration::ZERO,
                is_prepared: false,
                table_name: guess_table_name(&query.key.sql).into(),
                newest_query: query.clone(),
                variants: BTreeMap::new(),
            });
        template.score.increment(now);
        template.newest_query = query.clone();
        if is_cached {
            let variants = &mut template.variants;
            let variant = (variants.entry(query.key.clone()))
                .and_modify(|variant| variant.repeat_count = variant.repeat_count.saturating_add(1))
                .or_insert_with(|| Variant {
                    query: query.clone(),
                    score: Score(0.0, now),
                    first_use: (snapshot_id, now),
                    last_use: (snapshot_id, now),
                    repeat_count: 0,
                });
            variant.score.increment(now);
            variant.last_use = (snapshot_id, now);
            limit_entries(variants, MAX_VARIANT_COUNT, |variant| {
                variant.get_score(now)
            });
        }
        limit_entries(&mut templates, MAX_TEMPLATE_COUNT, |template| {
            template.score.get_value(now)
        });
    }

    pub fn has_template(&self, template_hash: u64) -> bool {
        self.0.lock().contains_key(&template_hash)
    }

    pub fn remove_template(&self, template_hash: u64) {
        self.0.lock().remove(&template_hash);
    }

    pub fn record_execution(&self, template_hash: u64, duration: Duration, is_prepared: bool) {
        if let Some(template) = self.0.lock().get_mut(&template_hash) {
            (template.last_duration, template.is_prepared) = (duration, is_prepared);
        }
    }

    /// The most frequent query of each table, and then the others. Both parts are sorted by frequency.
    pub fn list_queries(&self) -> Vec<Query> {
        let (mut templates, now) = (self.0.lock(), Instant::now());
        templates.retain(|_, template| template.score.get_value(now) >= MIN_SCORE);
        let mut queries = Vec::new();
        for template in
            (templates.values()).filter(|template| template.last_duration <= MAX_DURATION)
        {
            let variants = (template.variants.values())
                .filter(|variant| {
                    variant.spans_snapshots() && variant.query.key != template.newest_query.key
                })
                .map(|variant| (variant.get_score(now), &variant.query))
                .filter(|(score, _)| *score > MIN_SCORE);
            let newest = (template.score.get_value(now), &template.newest_query);
            for (score, query) in variants.chain(template.should_warm_newest().then_some(newest)) {
                queries.push((score, template.table_name.clone(), query.clone()));
            }
        }
        drop(templates);
        queries.sort_by(|left, right| right.0.total_cmp(&left.0));
        let mut table_names = BTreeSet::new();
        let (first_queries, others): (Vec<_>, Vec<_>) =
            (queries.into_iter()).partition(|(_, name, _)| table_names.insert(name.clone()));
        Vec::from_iter(
            first_queries
                .into_iter()
                .chain(others)
                .map(|(_, _, query)| query),
        )
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// All queries share one template.
    fn create_query(sql: &str) -> Query {
        let query = Query::new(sql.into(), Arc::default(), None, Default::default()).unwrap();
        Query {
            template_hash: 0,
            ..query
        }
    }

    /// Uses `sql` once a second for ten seconds.
    async fn use_query(queries: &FrequentQueries, snapshot_number: u64, sql: &str) {
        let query = create_query(sql);
        for _ in 0..10 {
            queries.record_use(SnapshotId(snapshot_number), &query, true);
            advance(SECOND).await;
        }
    }

    fn list_texts(queries: &FrequentQueries) -> Vec<String> {
        let texts = queries
            .list_queries()
            .into_iter()
            .map(|query| query.key.sql.clone());
        Vec::from_iter(BTreeSet::from_iter(texts))
    }

    #[tokio::test(start_paused = true)]
    async fn variant_is_warmed_only_while_it_recurs_across_snapshots() {
        let queries = FrequentQueries::default();
        use_query(&queries, 1, "old").await;
        use_query(&queries, 2, "old").await;
        let newest = create_query("new");
        queries.record_use(SnapshotId(2), &newest, true);
        assert_eq!(list_texts(&queries), ["new", "old"]);
        use_query(&queries, 3, "first window").await;
        use_query(&queries, 4, "second window").await;
        assert_eq!(list_texts(&queries), ["second window"]);
    }

    #[tokio::test(start_paused = true)]
    async fn template_is_not_warmed_while_its_last_execution_was_slow() {
        let queries = FrequentQueries::default();
        use_query(&queries, 1, "query").await;
        for (duration, expected_count) in [(SECOND / 100, 1), (4 * SECOND, 0), (SECOND / 100, 1)] {
            use_query(&queries, 2, "query").await;
            queries.record_execution(0, duration, false);
            assert_eq!(queries.list_queries().len(), expected_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_table_gets_one_query_before_any_gets_two() {
        let queries = FrequentQueries::default();
        let expected = [
            ("SELECT a FROM busy", 9),
            ("SELECT a FROM rare", 1),
            ("SELECT b FROM busy", 8),
        ];
        for (sql, use_count) in expected {
            let query = Query::new(sql.into(), Arc::default(), None, Default::default()).unwrap();
            (0..use_count).for_each(|_| queries.record_use(SnapshotId(1), &query, true));
        }
        let texts = Vec::from_iter(
            queries
                .list_queries()
                .iter()
                .map(|query| query.key.sql.clone()),
        );
        assert_eq!(texts, expected.map(|(sql, _)| sql));
    }
}
