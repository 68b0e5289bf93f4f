//! Chooses between a cached result, a merge of partial results, and a full execution, without I/O.
//!
//! - A decision has a reason if and only if it is a full execution, which has no cached input.

use std::sync::Arc;

use pagelayer_analysis::{Result, Unsupported};
use pagelayer_duckdb_format::Fingerprint;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::reader::GeneratedOutput;

pub enum Strategy {
    Cached(Arc<Rows>),
    Partial(GeneratedQuery),
    /// Without a generated query, the client's SQL runs.
    Full(Option<GeneratedQuery>),
}

pub struct GeneratedQuery {
    pub sql: String,
    pub inputs: Vec<Rows>,
    pub output: GeneratedOutput,
}

pub struct Decision {
    pub strategy: Strategy,
    /// Why it is not incremental.
    pub reason: Option<String>,
    /// Identifies the result across snapshots, for the time at which the query was analysed.
    pub result_key: Option<Fingerprint>,
    /// An analysis has saved time, or has started a fill.
    pub is_useful: bool,
}

impl From<Unsupported> for Decision {
    fn from(Unsupported(reason): Unsupported) -> Self {
        Self {
            strategy: Strategy::Full(None),
            reason: Some(reason),
            result_key: None,
            is_useful: false,
        }
    }
}

impl Decision {
    pub fn from_cached_result(rows: Arc<Rows>) -> Self {
        Self {
            strategy: Strategy::Cached(rows),
            reason: None,
            result_key: None,
            is_useful: true,
        }
    }

    /// Prefers `merge`, then `full_query`, then the client's SQL.
    pub fn from_candidates(
        merge: Result<GeneratedQuery>,
        full_query: Option<GeneratedQuery>,
        result_key: Option<Fingerprint>,
        is_filling: bool,
    ) -> Self {
        assert!(
            full_query.iter().all(|query| query.inputs.is_empty()),
            "a full execution reads no partial result"
        );
        let (strategy, reason) = match merge {
            Ok(query) => (Strategy::Partial(query), None),
            Err(Unsupported(reason)) => (Strategy::Full(full_query), Some(reason)),
        };
        Self {
            is_useful: is_filling || !matches!(strategy, Strategy::Full(None)),
            strategy,
            reason,
            result_key,
        }
    }
}

#[cfg(test)]
mod tests;
