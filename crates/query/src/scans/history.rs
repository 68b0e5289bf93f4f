//! Remembers the templates that must not delay or fail the others. Forgetting one costs only time.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use pagelayer_analysis::get_partitioned_name;
use quick_cache::sync::Cache;
use tokio::time::Instant;

use super::task::{ScanOutput, ScanTask};

const MAX_TEMPLATE_COUNT: usize = 16_384;
/// Then a template is shared again: the rows that it has failed for can be rare.
const SHARED_FAILURE_TIMEOUT: Duration = Duration::from_secs(1800);
/// A shared scan of a hundred templates takes less for each row.
const COSTLY_ROW_DURATION: Duration = Duration::from_micros(1);
/// A statement takes a few milliseconds with any number of rows.
const MIN_COSTLY_DURATION: Duration = Duration::from_millis(100);

/// Equal for the scans of one template in all snapshots and partitions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TemplateId(u64);

impl TemplateId {
    pub fn new(task: &ScanTask, output: &ScanOutput) -> Self {
        let table = get_partitioned_name(&task.table);
        Self(compute_hash((table, &output.query, &task.settings)))
    }
}

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// The name by which the crash quarantine knows a statement of these templates (I22).
pub fn format_scan_name(mut ids: Vec<TemplateId>) -> String {
    ids.sort_unstable();
    ids.dedup();
    format!("scan_{:016x}", compute_hash(ids))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TemplateRecord {
    /// When it failed a shared scan, for example by an error in a row that it omits.
    pub shared_failure_at: Option<Instant>,
    /// Its last statement was running when the engine crashed.
    pub is_crash_suspect: bool,
    /// Its own SQL was slow.
    pub is_costly: bool,
}

impl TemplateRecord {
    pub fn needs_own_sql(&self) -> bool {
        (self.shared_failure_at).is_some_and(|instant| instant.elapsed() < SHARED_FAILURE_TIMEOUT)
    }

    pub fn record_duration(&mut self, duration: Duration, row_count: u64) {
        let is_slow = duration.as_nanos() > COSTLY_ROW_DURATION.as_nanos() * u128::from(row_count);
        self.is_costly = is_slow && (self.is_costly || duration > MIN_COSTLY_DURATION);
    }
}

pub struct ScanHistory(Cache<TemplateId, TemplateRecord>);

impl ScanHistory {
    pub fn new() -> Self {
        Self(Cache::new(MAX_TEMPLATE_COUNT))
    }

    pub fn get_record(&self, id: TemplateId) -> TemplateRecord {
        self.0.get(&id).unwrap_or_default()
    }

    pub fn update_record(&self, id: TemplateId, update: impl FnOnce(&mut TemplateRecord)) {
        let previous = self.get_record(id);
        let mut record = previous;
        update(&mut record);
        if record != previous {
            self.0.insert(id, record);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_statement_with_few_rows_does_not_change_the_cost() {
        let mut record = TemplateRecord::default();
        for (milliseconds, row_count, is_costly) in [
            (5, 10, false),
            (500, 100_000, true),
            (5, 10, true),
            (5, 100_000, false),
        ] {
            record.record_duration(Duration::from_millis(milliseconds), row_count);
            assert_eq!(record.is_costly, is_costly);
        }
    }
}
