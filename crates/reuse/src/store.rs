//! All templates of a query service, within a memory limit.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use pagelayer_analysis::PartialQuery;
use pagelayer_duckdb_format::Fingerprint;
use pagelayer_engine_protocol::types::TableName;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::cache::CellCache;
use crate::demand::Demand;
use crate::eviction::evict_entries;

const MAX_TEMPLATE_COUNT: usize = 32_768;
/// A dashboard that is opened once a day, or after a weekend, finds its older partial results.
const TEMPLATE_TIMEOUT: Duration = Duration::from_secs(4 * 24 * 3600);
const TEMPLATE_OVERHEAD_BYTES: u64 = 2048;
/// The templates' own text may take this fraction of the memory.
const TEMPLATE_SHARE_DIVISOR: u64 = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TemplateKey {
    /// For a partition, its partitioned table.
    pub table: TableName,
    pub query: Arc<PartialQuery>,
    /// The digest of each dimension that `query` joins.
    pub dimension_digests: Vec<Fingerprint>,
    /// The statements that set the session's time zone and calendar.
    pub settings: Arc<[String]>,
}

/// A partial aggregation without its window.
pub struct Template {
    pub key: Arc<TemplateKey>,
    /// Identifies the template among processes of one release.
    pub digest: Fingerprint,
    pub demand: Mutex<Demand>,
    pub cells: Arc<CellCache>,
}

impl Template {
    fn new(key: Arc<TemplateKey>, now: Instant) -> Self {
        let cells = CellCache::new(key.query.get_merge_functions(), key.query.has_time_column());
        Self {
            digest: Fingerprint::compute(format!("{key:?}").as_bytes()),
            key,
            demand: Mutex::new(Demand::new(now)),
            cells: Arc::new(cells),
        }
    }
}

pub struct PartialStore {
    pub capacity_bytes: u64,
    templates: Mutex<FxHashMap<Arc<TemplateKey>, Arc<Template>>>,
    /// Of the templates' keys, when they were last limited.
    key_bytes: AtomicU64,
    /// Held during an eviction, so that two do not free the same excess.
    eviction: Mutex<()>,
}

impl PartialStore {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            capacity_bytes,
            templates: Mutex::default(),
            key_bytes: AtomicU64::new(0),
            eviction: Mutex::default(),
        }
    }

    pub fn is_enabled(&self) -> bool {
        self.capacity_bytes > 0
    }

    pub fn get_template(&self, key: TemplateKey, now: Instant) -> Arc<Template> {
        let mut templates = self.templates.lock();
        let create_template = |key: &Arc<_>| Arc::new(Template::new(Arc::clone(key), now));
        templates
            .entry(Arc::new(key))
            .or_insert_with_key(create_template)
            .clone()
    }

    pub fn find_template(&self, digest: Fingerprint) -> Option<Arc<Template>> {
        let templates = self.templates.lock();
        templates
            .values()
            .find(|template| template.digest == digest)
            .cloned()
    }

    pub fn list_templates(&self) -> Vec<Arc<Template>> {
        self.templates.lock().values().cloned().collect()
    }

    /// Evicts to nine tenths of the capacity if the store exceeds it, together with `other_bytes`.
    /// Returns the bytes in use.
    pub fn enforce_capacity(&self, other_bytes: u64, now: Instant) -> u64 {
        let (_guard, templates) = (self.eviction.lock(), self.list_templates());
        let measure = |includes_pinned| {
            let get_bytes =
                |template: &Arc<Template>| template.cells.get_size_bytes(includes_pinned);
            other_bytes
                + self.key_bytes.load(Ordering::Relaxed)
                + templates.iter().map(get_bytes).sum::<u64>()
        };
        let size_bytes = measure(true);
        if size_bytes <= self.capacity_bytes {
            return size_bytes;
        }
        let get_rate = |template: &Template| template.demand.lock().get_rate(now);
        let candidates = Vec::from_iter(
            templates
                .iter()
                .map(|template| (&*template.cells, get_rate(template))),
        );
        let excess_bytes = measure(false).saturating_sub(self.capacity_bytes / 10 * 9);
        for index in evict_entries(&candidates, excess_bytes, now) {
            templates[index].demand.lock().record_eviction(now);
        }
        measure(true)
    }

    /// Removes the templates that are idle or too many, and returns the others.
    pub fn limit_templates(&self, now: Instant) -> Vec<Arc<Template>> {
        let mut templates = self.list_templates();
        // Templates without partial results go first.
        templates.sort_by_cached_key(|template| {
            let is_empty = !template.cells.has_partials();
            (is_empty, now - template.demand.lock().last_request_at)
        });
        let (mut template_count, mut size_bytes) = (0, 0);
        templates.retain(|template| {
            let key_bytes = TEMPLATE_OVERHEAD_BYTES + template.key.query.get_size_bytes() as u64;
            let is_kept = template_count < MAX_TEMPLATE_COUNT
                && size_bytes + key_bytes <= self.capacity_bytes / TEMPLATE_SHARE_DIVISOR
                && now - template.demand.lock().last_request_at < TEMPLATE_TIMEOUT;
            match is_kept {
                true => (template_count, size_bytes) = (template_count + 1, size_bytes + key_bytes),
                false => drop(self.templates.lock().remove(&template.key)),
            }
            is_kept
        });
        self.key_bytes.store(size_bytes, Ordering::Relaxed);
        templates
    }
}
