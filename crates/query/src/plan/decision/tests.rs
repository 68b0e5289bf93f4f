use arrow::datatypes::Schema;

use super::*;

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
