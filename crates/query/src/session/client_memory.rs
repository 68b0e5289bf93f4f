//! The budget for sessions' variables, and for the tokens of long PostgreSQL messages (I23).

use std::sync::Arc;

use pagelayer_frontend::{RequestError, Result};

use super::results::budget::{Budget, Charge};
use crate::options::Options;

/// Of what the other tokens leave.
const MAX_SHARE: f64 = 0.75;

#[derive(Clone)]
pub struct ClientMemory(Arc<Budget>);

impl ClientMemory {
    pub fn new(options: &Options) -> Self {
        let limit_bytes = options.get_result_bytes() / 2;
        Self(Budget::new(limit_bytes, metrics::Gauge::noop()))
    }

    pub fn force_charge(&self, token_name: &str, size_bytes: u64) -> Charge {
        self.0.force_charge(&token_name.into(), size_bytes)
    }

    pub fn charge(&self, token_name: &str, size_bytes: u64) -> Result<Charge> {
        (self.0.try_charge(&token_name.into(), size_bytes, MAX_SHARE)).ok_or_else(|| {
            RequestError::ResourceExhausted(format!(
                "the statement needs {size_bytes} bytes for its text or variables, and token {token_name:?} would exceed its share of --memory-limit: shorten it, or close sessions that have variables"
            ))
        })
    }
}
