//! Learns which templates gain nothing from an owner, and so run where they arrive, and which can
//! move to another owner cheaply.

use std::time::Duration;

use pagelayer_frontend::ExecutionKind;
use quick_cache::sync::Cache;
use tokio::time::Instant;

use super::protocol::ExecutionSummary;
use crate::options::SharingMode;

const MAX_TEMPLATE_COUNT: usize = 32_768;
/// A slower query that reuses nothing is spread best by the load balancer.
const MIN_SCAN_DURATION: Duration = Duration::from_millis(250);
const MIN_LOCAL_SCORE: u8 = 3;
/// Other literals or a redefined view can make a template shareable again.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(600);

pub struct Locality {
    mode: SharingMode,
    scores: Cache<u64, u8>,
    refusal_times: Cache<u64, Instant>,
    /// The templates whose last execution on this service lacked no partial results.
    warm_templates: Cache<u64, ()>,
}

impl Locality {
    pub fn new(mode: SharingMode) -> Self {
        Self {
            mode,
            scores: Cache::new(MAX_TEMPLATE_COUNT),
            refusal_times: Cache::new(MAX_TEMPLATE_COUNT),
            warm_templates: Cache::new(MAX_TEMPLATE_COUNT),
        }
    }

    pub fn is_local(&self, template_hash: u64) -> bool {
        self.scores.get(&template_hash) >= Some(MIN_LOCAL_SCORE)
            || !self.is_shareable(template_hash)
    }

    pub fn is_shareable(&self, template_hash: u64) -> bool {
        (self.refusal_times.get(&template_hash))
            .is_none_or(|time| time.elapsed() > REFUSAL_LIFETIME)
    }

    pub fn mark_not_shareable(&self, template_hash: u64) {
        self.refusal_times.insert(template_hash, Instant::now());
    }

    pub fn is_warm(&self, template_hash: u64) -> bool {
        self.warm_templates.get(&template_hash).is_some()
    }

    pub fn record_own_execution(&self, template_hash: u64, summary: ExecutionSummary) {
        match summary.kind {
            ExecutionKind::Cached => {}
            ExecutionKind::Full if summary.has_template => {
                self.warm_templates.remove(&template_hash);
            }
            _ => self.warm_templates.insert(template_hash, ()),
        }
    }

    pub fn record_execution(&self, template_hash: u64, summary: ExecutionSummary) {
        let score = self.scores.get(&template_hash).unwrap_or(0);
        let is_filling = summary.kind == ExecutionKind::Full && summary.has_template;
        let new_score = match summary.kind {
            _ if is_filling => 0,
            _ if self.mode == SharingMode::Fetch => MIN_LOCAL_SCORE,
            ExecutionKind::Incremental => 0,
            ExecutionKind::Full if summary.duration > MIN_SCAN_DURATION => {
                (score + 1).min(MIN_LOCAL_SCORE)
            }
            ExecutionKind::Cached => 0,
            ExecutionKind::Full => score.saturating_sub(1),
        };
        if new_score != score {
            self.scores.insert(template_hash, new_score);
        }
    }
}

#[cfg(test)]
mod tests {
    use ExecutionKind::{Cached, Full, Incremental};

    use super::*;

    #[test]
    fn only_long_scans_without_reuse_become_local() {
        let (lookup, scan, first_view) = ((Full, 1, false), (Full, 900, false), (Full, 900, true));
        let (hit, refresh) = ((Cached, 0, false), (Incremental, 1, true));
        for (executions, expected) in [
            (&[][..], false),
            (&[lookup, hit, (Full, 30, false)], false),
            (&[scan; 3], true),
            (&[scan, scan, scan, hit], false),
            (&[first_view; 9], false),
            (&[lookup, refresh, hit], false),
        ] {
            let locality = Locality::new(SharingMode::Forward);
            for &(kind, milliseconds, has_template) in executions {
                let duration = Duration::from_millis(milliseconds);
                locality.record_execution(
                    1,
                    ExecutionSummary {
                        kind,
                        duration,
                        has_template,
                        max_clock_time: None,
                    },
                );
            }
            assert_eq!(locality.is_local(1), expected, "{executions:?}");
        }
    }
}
