//! Decides whether a merge is cheaper than a scan of its window, without I/O.
//!
//! - I23: a merge has at most `MAX_MERGED_ROW_COUNT` input rows and `MAX_SCAN_COUNT` scans.
//! - A merge is chosen only if some row of the window has a partial result.

use pagelayer_analysis::{Result, Unsupported};

/// The costs of merging one partial row and of planning one more scan, in scanned rows.
const PARTIAL_ROW_COST: u64 = 3;
const SCAN_COST: u64 = 50_000;
const MAX_SCAN_COUNT: usize = 128;
/// I23: this bounds the memory of a merge's input.
const MAX_MERGED_ROW_COUNT: u64 = 2_000_000;

/// The work of a merge, summed over the query's fact scans.
#[derive(Clone, Copy, Debug)]
pub struct MergeEstimate {
    /// The rows that a full execution scans.
    pub window_row_count: u64,
    /// The rows that the merge scans. A row group counts once for each of its time ranges.
    pub scanned_row_count: u64,
    /// The scanned rows that no partial result includes.
    pub missing_row_count: u64,
    /// The cached partial rows.
    pub merged_row_count: u64,
    pub scan_count: usize,
}

/// Refuses a window that is too small to be worth a template.
pub fn check_window_size(window_row_count: u64, min_row_count: u64) -> Result<()> {
    if window_row_count < min_row_count {
        return refuse_merge("the window has fewer rows than --reuse-min-rows");
    }
    Ok(())
}

/// Refuses a merge that exceeds a limit, or is not cheaper than a scan. With a `min_row_count` of 0,
/// no cost is considered. `inactivity_reason` says why a template is not being filled.
pub fn check_merge_cost(
    estimate: MergeEstimate,
    min_row_count: u64,
    inactivity_reason: Option<&str>,
) -> Result<()> {
    assert!(
        estimate.missing_row_count <= estimate.scanned_row_count,
        "a merge scans each missing row: {estimate:?}"
    );
    let cost = estimate.scanned_row_count
        + PARTIAL_ROW_COST * estimate.merged_row_count
        + SCAN_COST * estimate.scan_count as u64;
    if (cost < estimate.window_row_count || min_row_count == 0)
        && estimate.missing_row_count < estimate.window_row_count
        && estimate.scan_count <= MAX_SCAN_COUNT
        && estimate.merged_row_count <= MAX_MERGED_ROW_COUNT
    {
        return Ok(());
    }
    refuse_merge(
        inactivity_reason.unwrap_or(match estimate.missing_row_count {
            0 => {
                "merging and scanning the window's edges would cost as much as scanning the window"
            }
            _ => "its partial results are being computed",
        }),
    )
}

fn refuse_merge(reason: &str) -> Result<()> {
    Err(Unsupported(reason.to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIN_ROW_COUNT: u64 = 1_000;
    const COST_REASON: &str =
        "merging and scanning the window's edges would cost as much as scanning the window";
    const FILLING_REASON: &str = "its partial results are being computed";

    /// A large window whose partial results are complete.
    const CHEAP_MERGE: MergeEstimate = MergeEstimate {
        window_row_count: 1_000_000_000,
        scanned_row_count: 200_000,
        missing_row_count: 0,
        merged_row_count: 10_000,
        scan_count: 2,
    };

    fn get_refusal(estimate: MergeEstimate, min_row_count: u64) -> Option<String> {
        (check_merge_cost(estimate, min_row_count, None).err()).map(|Unsupported(reason)| reason)
    }

    #[test]
    fn window_below_min_row_count_is_refused() {
        assert_eq!(check_window_size(MIN_ROW_COUNT, MIN_ROW_COUNT), Ok(()));
        assert_eq!(check_window_size(0, 0), Ok(()));
        let error = check_window_size(MIN_ROW_COUNT - 1, MIN_ROW_COUNT).unwrap_err();
        assert!(error.0.contains("--reuse-min-rows"), "{error}");
    }

    #[test]
    fn merge_must_cost_less_than_a_scan_of_the_window() {
        let cost = 200_000 + 10_000 * PARTIAL_ROW_COST + 2 * SCAN_COST;
        for (window_row_count, expected) in [(cost + 1, None), (cost, Some(COST_REASON))] {
            let estimate = MergeEstimate {
                window_row_count,
                ..CHEAP_MERGE
            };
            assert_eq!(get_refusal(estimate, MIN_ROW_COUNT).as_deref(), expected);
            assert_eq!(get_refusal(estimate, 0), None);
        }
    }

    #[test]
    fn limits_apply_also_when_no_cost_is_considered() {
        let estimate = MergeEstimate {
            scan_count: MAX_SCAN_COUNT,
            merged_row_count: MAX_MERGED_ROW_COUNT,
            ..CHEAP_MERGE
        };
        let (mut excess_scans, mut excess_rows) = (estimate, estimate);
        excess_scans.scan_count += 1;
        excess_rows.merged_row_count += 1;
        for min_row_count in [0, MIN_ROW_COUNT] {
            assert_eq!(get_refusal(estimate, min_row_count), None);
            assert!(get_refusal(excess_scans, min_row_count).is_some());
            assert!(get_refusal(excess_rows, min_row_count).is_some());
        }
    }

    #[test]
    fn window_without_a_partial_result_is_not_merged() {
        for (window_row_count, expected) in [(501, None), (500, Some(FILLING_REASON))] {
            let estimate = MergeEstimate {
                window_row_count,
                scanned_row_count: 500,
                missing_row_count: 500,
                ..CHEAP_MERGE
            };
            assert_eq!(get_refusal(estimate, 0).as_deref(), expected);
        }
    }

    #[test]
    fn inactivity_explains_a_refusal_but_does_not_cause_one() {
        let check = |estimate| check_merge_cost(estimate, MIN_ROW_COUNT, Some("suspended"));
        assert_eq!(check(CHEAP_MERGE), Ok(()));
        let estimate = MergeEstimate {
            window_row_count: MIN_ROW_COUNT,
            ..CHEAP_MERGE
        };
        assert_eq!(check(estimate), refuse_merge("suspended"));
    }

    #[test]
    #[should_panic(expected = "a merge scans each missing row")]
    fn estimate_with_unscanned_missing_rows_is_a_bug() {
        let estimate = MergeEstimate {
            missing_row_count: CHEAP_MERGE.scanned_row_count + 1,
            ..CHEAP_MERGE
        };
        get_refusal(estimate, MIN_ROW_COUNT);
    }
}
