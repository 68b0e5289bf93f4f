//! Errors, grouped by what the caller should do.

pub use pagelayer_frontend::{RequestError as SequencerError, Result};

use crate::term_signal::TermEnded;

impl From<TermEnded> for SequencerError {
    fn from(error: TermEnded) -> Self {
        Self::OutcomeUnknown(error.to_string())
    }
}
