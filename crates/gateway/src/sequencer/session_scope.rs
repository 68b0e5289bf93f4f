//! The two cases in which SQL that succeeds would not leave its state to the next request.

use std::sync::Arc;

use arrow::array::RecordBatch;

use super::cancellation::Cancellation;
use super::session::ConnectionLease;
use super::state::State;
use super::{Outcome, RequestContext, Result, SequencerError};
use crate::engine::ScriptStatement;

/// Each statement that creates session state has one of these words.
const STATE_KEYWORDS: [&str; 4] = ["use", "set", "temp", "temporary"];

impl State {
    pub async fn execute_in_session(
        self: &Arc<Self>,
        context: &RequestContext,
        sql: &str,
        parameters: Vec<RecordBatch>,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        let session = &context.session;
        if !session.is_persistent() {
            let statements = self.split_stateful_script(context, sql).await?;
            if let Some(last) = statements
                .into_iter()
                .last()
                .filter(|statement| statement.creates_session_state)
            {
                // A session would not help a statement that writers may not run.
                return Err(match self.describe(context, last.sql).await {
                    Err(error @ SequencerError::Denied(_)) => error,
                    _ => create_missing_session_error(),
                });
            }
        }
        let outcome = self.execute(context, sql, parameters, cancellation).await?;
        // A duplicate does not run. Its first attempt ran in another session, or before a failover.
        if outcome.is_duplicate && session.is_persistent() && !session.has_state() {
            let statements = self.split_stateful_script(context, sql).await?;
            if statements
                .iter()
                .any(|statement| statement.creates_session_state)
            {
                session.close();
            }
        }
        Ok(outcome)
    }

    /// Returns no statement if none can create state.
    async fn split_stateful_script(
        &self,
        context: &RequestContext,
        sql: &str,
    ) -> Result<Vec<ScriptStatement>> {
        if !split_words(sql).any(|word| is_keyword(word, &STATE_KEYWORDS)) {
            return Ok(Vec::new());
        }
        let sql = sql.to_owned();
        let split = async move |lease: &mut ConnectionLease| Ok(lease.split(&sql).await?);
        self.use_connection(context.transaction_id, &context.session, split)
            .await
    }
}

pub fn create_missing_session_error() -> SequencerError {
    SequencerError::Invalid(
        "the request has no session id, so its settings and temporary objects would end with it, and it had no effect: send them in one script with the statements that use them, or open a session (HTTP: the header `pagelayer-session: new`; Flight SQL: enable cookies and call Handshake)".to_owned(),
    )
}

fn split_words(sql: &str) -> impl Iterator<Item = &str> {
    sql.split(|character: char| !character.is_alphanumeric() && character != '_')
        .filter(|word| !word.is_empty())
}

fn is_keyword(word: &str, keywords: &[&str]) -> bool {
    (keywords.iter()).any(|keyword| word.eq_ignore_ascii_case(keyword))
}
