//! Decides whether a template's first request fills it.
//!
//! A fill costs more than a selective scan. It is wasted on a text that has a new template at each
//! request, for example because it filters by another id.

use pagelayer_analysis::{Result, Unsupported};
use quick_cache::sync::Cache;

const MAX_TEXT_COUNT: usize = 32_768;
/// A text may have this many more templates with one request than with several.
const MAX_SCORE: u8 = 4;

/// A score for each hash of a text without its literals.
pub struct FirstViews(Cache<u64, u8>);

impl Default for FirstViews {
    fn default() -> Self {
        Self(Cache::new(MAX_TEXT_COUNT))
    }
}

impl FirstViews {
    /// Call it for a template without an earlier request. Fails if the template must recur first.
    pub fn admit_fill(&self, text_hash: u64) -> Result<()> {
        let score = self.0.get(&text_hash).unwrap_or(0);
        self.0.insert(text_hash, MAX_SCORE.min(score + 1));
        match score < MAX_SCORE {
            true => Ok(()),
            false => Err(Unsupported(
                "the query has not recurred, apart from its time bounds".to_owned(),
            )),
        }
    }

    /// Call it at a template's second request.
    pub fn record_recurrence(&self, text_hash: u64) {
        if let Some(score) = self.0.get(&text_hash) {
            self.0.insert(text_hash, score.saturating_sub(1));
        }
    }

    /// I22: a first fill has failed, and may have crashed the engine under a name that will not recur.
    pub fn record_failure(&self, text_hash: u64) {
        self.0.insert(text_hash, MAX_SCORE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_text_whose_templates_recur_keeps_its_first_fills() {
        let views = FirstViews::default();
        let count_fills = |text_hash, does_recur: bool| {
            let send_requests = |_: &u32| {
                let is_admitted = views.admit_fill(text_hash).is_ok();
                does_recur.then(|| views.record_recurrence(text_hash));
                is_admitted
            };
            (0..20).filter(send_requests).count()
        };
        assert_eq!(
            [
                count_fills(1, true),
                count_fills(2, false),
                count_fills(2, true)
            ],
            [20, 4, 19]
        );
        views.record_failure(1);
        assert_eq!(count_fills(1, false), 0);
    }
}
