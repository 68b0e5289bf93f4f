//! The two cases in which SQL that succeeds would not leave its state to the next request.

use std::sync::Arc;

use arrow::array::RecordBatch;

use crate::engine::ScriptStatement;
use crate::sequencer::api::{Outcome, RequestContext};
use crate::sequencer::cancellation::Cancellation;
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::session::{ConnectionLease, SessionScope};
use crate::sequencer::state::State;

impl State {
    pub async fn execute_in_session(
        self: &Arc<Self>,
        context: &RequestContext,
        sql: &str,
        parameters: Vec<RecordBatch>,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        let (session, script) = (&context.session, sql.to_owned());
        let split = async move |lease: &mut ConnectionLease| Ok(lease.split(&script).await?);
        let statements = self
            .use_connection(context.transaction_id, session, split)
            .await?;
        if let Some(statement) = find_unkept_state(session.get_scope(), &statements) {
            // A session would not help a statement that writers may not run.
            return Err(match self.describe(context, statement.sql.clone()).await {
                Err(error @ SequencerError::Denied(_)) => error,
                _ => create_missing_session_error(),
            });
        }
        let changes_state = (statements.iter()).any(|statement| statement.creates_session_state);
        let execution = self.execute(context, sql, statements, parameters, cancellation);
        if !changes_state || session.get_scope() != SessionScope::Persistent {
            return execution.await;
        }
        let key = (context.idempotency_key.clone()).filter(|_| context.transaction_id.is_none());
        let previous_key = session.replace_state_key(key.clone());
        let result = execution.await;
        match &result {
            // A duplicate does not run, so the session has its state only from an earlier attempt.
            Ok(outcome) if outcome.is_duplicate && previous_key != key => session.close(),
            Ok(_) => {}
            Err(_) => drop(session.replace_state_key(None)),
        }
        result
    }
}

/// A statement whose state the client may expect in its next request, which will not have it.
fn find_unkept_state(
    scope: SessionScope,
    statements: &[ScriptStatement],
) -> Option<&ScriptStatement> {
    let mut statements = (statements.iter()).filter(|statement| statement.control_kind.is_none());
    let creates_state = |statement: &&ScriptStatement| statement.creates_session_state;
    match scope {
        SessionScope::Persistent => None,
        SessionScope::Request => statements.next_back().filter(creates_state),
        SessionScope::Unknown => statements.find(creates_state),
    }
}

pub fn create_missing_session_error() -> SequencerError {
    SequencerError::Invalid(
        "the request has no session id, so its settings and temporary objects would end with it, and it had no effect: open a session (HTTP: the header `pagelayer-session: new`; Flight SQL: enable cookies and call Handshake), or send them in one script with the statements that use them (Flight SQL: with the header `pagelayer-session: none`)".to_owned(),
    )
}
