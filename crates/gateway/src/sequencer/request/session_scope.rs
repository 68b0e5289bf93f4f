//! Finds SQL that would succeed without leaving its state to the next request.

use crate::engine::ScriptStatement;
use crate::sequencer::error::SequencerError;
use crate::sequencer::session::SessionScope;

/// A statement whose state the client may expect in its next request, which will not have it.
pub fn find_unkept_state(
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
