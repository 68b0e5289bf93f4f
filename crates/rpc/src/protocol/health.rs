//! What a gateway tells an operator about its term and its clients' statements.

use std::time::Duration;

use pagelayer_core::{Checksum, Epoch};
use serde::{Deserialize, Serialize};

use super::gateway::{GatewayError, Halt};
use crate::define_request;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StatementState {
    Running,
    /// It waits for a table that another statement has locked.
    Blocked,
    /// An open transaction that waits for its client's next request.
    Idle,
    Committing,
    Cancelling,
    /// On a query service, it waits for an execution slot or for an engine.
    Queued,
    /// On a query service, it has rows that its client has not read.
    Unread,
}

/// A statement, a load, or an explicit transaction with all its requests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatementInfo {
    /// The gateway's epoch and a number, so no id is used twice.
    pub id: String,
    /// The start of the text. For a transaction, that of its latest statement.
    pub sql: String,
    /// The token's name. `None` for a statement of the gateway itself.
    pub token: Option<String>,
    pub started_at: String,
    pub age_seconds: f64,
    /// The time since its latest request started or ended.
    pub state_seconds: f64,
    pub state: StatementState,
    pub is_transaction: bool,
    /// The tables that it reads or writes.
    pub tables: Vec<String>,
    /// The tables that no other statement can write meanwhile. `*` stands for every table.
    pub locked_tables: Vec<String>,
    /// The ids of the statements whose locks it waits for.
    pub blocked_by: Vec<String>,
}

/// Only an administrator may read another token's SQL, whose literals need not be in any table.
pub fn redact_statements(statements: &mut [StatementInfo], viewer: &crate::Principal) {
    for statement in statements {
        if viewer.role != pagelayer_core::Role::Administrator
            && statement.token.as_ref() != Some(&viewer.token_name)
        {
            statement.sql = REDACTED_SQL.to_owned();
        }
    }
}

const REDACTED_SQL: &str = "(needs an administrator token)";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TermHealth {
    pub serving_duration: Duration,
    /// The age of the oldest acknowledged write that no published snapshot holds, or zero.
    pub data_age: Duration,
    pub seal_interval: Duration,
    /// Always false. Release 0.3.1 decodes the field.
    pub are_seals_suspended: bool,
    /// The age of the oldest unfinished apply, commit or checkpoint in the engine.
    pub stall_duration: Duration,
    pub is_disk_full: bool,
    /// Oldest first.
    pub statements: Vec<StatementInfo>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GatewayHealth {
    /// It stands by, or recovers.
    Inactive,
    Serving(TermHealth),
    Halted(Halt),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetHealth;
define_request!(GetHealth => GatewayHealth, "gateway.get_health", Reader, Control);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListStatements;
define_request!(ListStatements => Result<Vec<StatementInfo>, GatewayError>, "gateway.list_statements", Reader, Control);

/// An index that prevented every checkpoint, because its type was missing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DroppedIndex {
    pub schema: String,
    pub name: String,
    /// The view in `schema` that has its CREATE statement.
    pub view_name: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDroppedIndexes;
define_request!(ListDroppedIndexes => Result<Vec<DroppedIndex>, GatewayError>, "gateway.list_dropped_indexes", Reader, Control);

/// Interrupts a statement, and rolls its transaction back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CancelStatement {
    pub id: String,
}
define_request!(CancelStatement => Result<(), GatewayError>, "gateway.cancel_statement", Administrator, Control);

/// A statement that was in progress when an engine crashed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CrashRecord {
    pub epoch: Epoch,
    pub statement_hash: Checksum,
    pub parameters_hash: Checksum,
    /// Whether it is the only likely cause.
    pub is_conclusive: bool,
    pub cause: String,
    /// The time until the record expires.
    pub remaining: Duration,
}

/// Waits a few seconds for the records of later epochs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchCrashes {
    pub after_epoch: Epoch,
}
define_request!(WatchCrashes => Vec<CrashRecord>, "gateway.watch_crashes", Administrator, Control);
