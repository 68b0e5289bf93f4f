use arrow::datatypes::Schema;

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

fn create_rows() -> Rows {
    Rows::empty(Arc::new(Schema::empty()))
}

fn create_query(sql: &str) -> GeneratedQuery {
    GeneratedQuery {
        sql: sql.to_owned(),
        inputs: Vec::new(),
        output: GeneratedOutput::Final {
            expected_types: None,
        },
    }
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

#[test]
fn cached_result_is_useful_and_is_not_stored_again() {
    let decision = Decision::from_cached_result(Arc::new(create_rows()));
    assert!(matches!(decision.strategy, Strategy::Cached(_)));
    assert!(decision.is_useful);
    assert_eq!((decision.reason, decision.result_key), (None, None));
}

#[test]
fn merge_is_preferred_to_a_full_query() {
    let key = Some(Fingerprint::compute(b"result"));
    let (merge, full_query) = (create_query("merge"), create_query("full"));
    let decision = Decision::from_candidates(Ok(merge), Some(full_query), key, false);
    assert!(matches!(decision.strategy, Strategy::Partial(query) if query.sql == "merge"));
    assert!(decision.is_useful);
    assert_eq!((decision.reason, decision.result_key), (None, key));
}

#[test]
fn full_execution_is_useful_only_with_a_generated_query_or_a_fill() {
    let key = Some(Fingerprint::compute(b"result"));
    for (full_sql, is_filling, is_useful) in [
        (None, false, false),
        (None, true, true),
        (Some("full"), false, true),
    ] {
        let merge = Err(Unsupported("reason".to_owned()));
        let decision =
            Decision::from_candidates(merge, full_sql.map(create_query), key, is_filling);
        let Strategy::Full(query) = decision.strategy else {
            panic!("a refused merge must lead to a full execution");
        };
        assert_eq!(query.map(|query| query.sql).as_deref(), full_sql);
        assert_eq!(decision.is_useful, is_useful);
        assert_eq!(decision.reason.as_deref(), Some("reason"));
        assert_eq!(decision.result_key, key);
    }
}

#[test]
fn failed_analysis_runs_the_sql_of_the_client_and_stores_nothing() {
    let decision = Decision::from(Unsupported("reason".to_owned()));
    assert!(matches!(decision.strategy, Strategy::Full(None)));
    assert!(!decision.is_useful);
    assert_eq!(decision.reason.as_deref(), Some("reason"));
    assert_eq!(decision.result_key, None);
}

#[test]
#[should_panic(expected = "a full execution reads no partial result")]
fn full_query_with_an_input_is_a_bug() {
    let mut query = create_query("full");
    query.inputs.push(create_rows());
    Decision::from_candidates(Err(Unsupported(String::new())), Some(query), None, false);
}
