//! The tokens that a metadata node accepts before it has applied its log.
//!
//! The log is applied only once the members have elected a leader, and for that they must accept
//! each other's token, which may be newer than the Raft snapshot.

use openraft::EntryPayload;
use pagelayer_core::{Role, TokenRecord};
use pagelayer_rpc::ProcessContext;

use super::log_store::LogStore;
use super::state_machine::StateMachine;
use crate::state::Command;

/// Provisionally accepts the administrator tokens of the unapplied log, and the node's own token,
/// which an empty disk lacks. Provisionally refuses the other tokens that the log revokes.
pub fn accept_administrators(
    context: &ProcessContext,
    log_store: &LogStore,
    state_machine: &StateMachine,
) {
    let (applied_id, mut cluster) =
        state_machine.read(|applied| (applied.log_id, applied.state.cluster.clone()));
    log_store.visit_entries_after(applied_id, |entry| {
        let EntryPayload::Normal(proposal) = &entry.payload else {
            return;
        };
        // A command that fails here also fails when it is applied.
        match &proposal.command {
            Command::AddBootstrapTokens(records) => cluster.add_bootstrap_tokens(records.clone()),
            Command::CreateToken(request) => drop(cluster.create_token(request.record.clone())),
            Command::RevokeToken(request) => drop(cluster.revoke_token(&request.name)),
            _ => {}
        }
    });
    let own_record = TokenRecord::new("server", Role::Administrator, &context.config.token);
    let own_hash = own_record.hash.clone();
    cluster.add_bootstrap_tokens(vec![own_record]);
    let mut records = cluster.view.tokens;
    records.retain(|record| match record.is_revoked {
        true => record.hash != own_hash,
        false => record.role == Role::Administrator,
    });
    context.authenticator.set_provisional_tokens(records);
}
