//! Keeps the whole process near `--memory-cache-size`: cached pages give way to the index cache, the
//! column maps and the connections. See journal/mount-memory.md.

use std::time::Duration;

use pagelayer_client::PageCache;
use pagelayer_core::allocator::release_free_memory;
use tokio::sync::Notify;

/// The index cache takes at most `1 / INDEX_SHARE_DIVISOR` of the budget.
pub const INDEX_SHARE_DIVISOR: u64 = 4;
/// Everything but the pages may use `1 / ALLOWANCE_DIVISOR` of the budget before pages give way.
const ALLOWANCE_DIVISOR: u64 = 120;

const MIN_GROWTH_CHECK_INTERVAL: Duration = Duration::from_millis(5);
const GROWTH_DIVISOR: u64 = 64;

/// Returns once `misses` have made the process grow by `1 / GROWTH_DIVISOR` of `budget_bytes`, to a
/// size above that budget.
pub async fn wait_for_growth(budget_bytes: u64, misses: &Notify) {
    let initial_bytes = read_anonymous_resident_bytes().unwrap_or(0);
    let max_bytes = budget_bytes.max(initial_bytes + budget_bytes / GROWTH_DIVISOR);
    loop {
        misses.notified().await;
        tokio::time::sleep(MIN_GROWTH_CHECK_INTERVAL).await;
        if read_anonymous_resident_bytes() > Some(max_bytes) {
            return;
        }
    }
}

/// Blocks while it frees memory.
pub fn enforce_memory_budget(cache: &PageCache, budget_bytes: u64) {
    release_free_memory();
    if let Some(resident_bytes) = read_anonymous_resident_bytes() {
        let other_bytes = resident_bytes.saturating_sub(cache.used_bytes());
        cache.set_memory_budget(compute_page_budget(budget_bytes, other_bytes));
    }
}

/// Pages keep at least half of `budget_bytes`.
fn compute_page_budget(budget_bytes: u64, other_bytes: u64) -> u64 {
    let excess_bytes = other_bytes.saturating_sub(budget_bytes / ALLOWANCE_DIVISOR);
    budget_bytes - excess_bytes.min(budget_bytes / 2)
}

fn read_anonymous_resident_bytes() -> Option<u64> {
    let statistics = std::fs::read_to_string("/proc/self/statm").ok()?;
    let mut page_counts = statistics.split(' ').skip(1).map(str::parse::<u64>);
    let (resident_count, file_count) = (page_counts.next()?.ok()?, page_counts.next()?.ok()?);
    Some(resident_count.saturating_sub(file_count) * rustix::param::page_size() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_give_way_to_other_memory_down_to_half_of_the_budget() {
        let page_budgets = [0, 10, 210, 5000].map(|other| compute_page_budget(1200, other));
        assert_eq!(page_budgets, [1200, 1200, 1000, 600]);
    }
}
