//! Spares the analysis for quick queries whose texts keep missing the plan cache without a gain.
//!
//! An analysis takes a few milliseconds, so a wrong decision costs little (journal/final-statements.md).

use std::time::Duration;

use quick_cache::sync::Cache;

const MAX_HISTORY_COUNT: usize = 32_768;
/// An analysis adds at most a tenth to a query that takes this long.
const MIN_ANALYSED_DURATION: Duration = Duration::from_millis(50);
/// After this many useless analyses in a row, each further one waits for twice as many queries.
const MAX_MISS_COUNT: u32 = 4;
const MAX_SKIP_COUNT: u32 = 64;

#[derive(Clone, Copy, Default)]
struct History {
    miss_count: u32,
    skip_count: u32,
}

/// By the hash of a text without its literals.
pub struct Gate(Cache<u64, History>);

impl Default for Gate {
    fn default() -> Self {
        Self(Cache::new(MAX_HISTORY_COUNT))
    }
}

impl Gate {
    pub fn should_analyse(&self, template_hash: u64) -> bool {
        (self.0.get(&template_hash)).is_none_or(|history| history.skip_count == 0)
    }

    /// A query has found its plan in the cache, or has reused earlier work.
    pub fn record_gain(&self, template_hash: u64) {
        if self.0.contains_key(&template_hash) {
            self.0.remove(&template_hash);
        }
    }

    /// A query has missed the plan cache, and has then scanned its rows in `duration`.
    pub fn record_miss(&self, template_hash: u64, duration: Duration) {
        if duration >= MIN_ANALYSED_DURATION {
            return self.record_gain(template_hash);
        }
        let mut history = self.0.get(&template_hash).unwrap_or_default();
        if history.skip_count > 0 {
            history.skip_count -= 1;
        } else {
            history.miss_count = history.miss_count.saturating_add(1);
            history.skip_count = (history.miss_count.checked_sub(MAX_MISS_COUNT))
                .map_or(0, |excess| 2u32.saturating_pow(excess).min(MAX_SKIP_COUNT));
        }
        self.0.insert(template_hash, history);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_analyses(gate: &Gate, milliseconds: u64) -> usize {
        let run_query = |_: &usize| {
            let is_analysed = gate.should_analyse(7);
            gate.record_miss(7, Duration::from_millis(milliseconds));
            is_analysed
        };
        (0..1000).filter(run_query).count()
    }

    #[test]
    fn only_quick_queries_without_a_gain_skip_the_analysis() {
        let gate = Gate::default();
        assert!((15..30).contains(&count_analyses(&gate, 3)));
        assert!(count_analyses(&gate, 500) >= 999);
        count_analyses(&gate, 3);
        assert!(!gate.should_analyse(7) && gate.should_analyse(8));
        gate.record_gain(7);
        assert!(gate.should_analyse(7));
    }
}
