//! Turns a client's SQL into transactions.
//!
//! The statements between BEGIN and COMMIT or ROLLBACK form one transaction, and so does each run
//! of statements outside them. A transaction must end in the request that began it: gRPC
//! reconnects silently, and the rest of it would then commit statement by statement.

use arrow::array::RecordBatch;

use crate::engine::{ScriptStatement, StatementKind};
use crate::sequencer::catalog::Grant;
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::transaction::{Operation, Statement};

/// One transaction of a script.
#[derive(Default)]
pub struct Block {
    pub operations: Vec<Operation>,
    pub is_explicit: bool,
    pub ends_with_rollback: bool,
}

/// `statements` are those of `sql`.
pub fn create_blocks(
    grant: &Grant,
    sql: &str,
    statements: Vec<ScriptStatement>,
    parameters: Vec<RecordBatch>,
) -> Result<Vec<Block>> {
    if statements.is_empty() || (statements.len() > 1 && !parameters.is_empty()) {
        return Err(SequencerError::Invalid(format!(
            "the SQL has {} statements: expected at least one, and exactly one with parameters",
            statements.len()
        )));
    }
    let mut is_read_only = false;
    let operations = statements.into_iter().map(|statement| {
        if statement.control_kind.is_some() {
            is_read_only = statement.begins_read_only;
        }
        // With parameters, `sql` is one statement.
        let is_numbered =
            !parameters.is_empty() && statement.sql.matches('$').count() > sql.matches('$').count();
        let operation = Operation::Statement(Statement {
            keyed_sql: is_numbered.then(|| sql.to_owned()),
            row_insert: statement.row_insert.filter(|_| !is_read_only),
            is_read_only,
            parameters: parameters.clone(),
            ..Statement::new(statement.sql, grant.clone())
        });
        (statement.control_kind, operation)
    });
    divide_into_blocks(operations.collect())
}

/// Returns at least one block if there is a statement.
fn divide_into_blocks(statements: Vec<(Option<StatementKind>, Operation)>) -> Result<Vec<Block>> {
    let create_error = || {
        SequencerError::Invalid(
            "BEGIN and its COMMIT or ROLLBACK must be in the same request: send the transaction as one script, or turn autocommit off and use the driver's commit and rollback".to_owned(),
        )
    };
    let mut blocks = Vec::new();
    let mut current: Option<Block> = None;
    for (kind, operation) in statements {
        let is_explicit = current.as_ref().is_some_and(|block| block.is_explicit);
        match kind {
            Some(StatementKind::Begin) if !is_explicit => {
                blocks.extend(current.replace(Block {
                    is_explicit: true,
                    ..Block::default()
                }));
            }
            Some(StatementKind::Commit | StatementKind::Rollback) if is_explicit => {
                let ends_with_rollback = kind == Some(StatementKind::Rollback);
                blocks.extend(current.take().map(|block| Block {
                    ends_with_rollback,
                    ..block
                }));
            }
            Some(StatementKind::Begin | StatementKind::Commit | StatementKind::Rollback) => {
                return Err(create_error());
            }
            _ => current.get_or_insert_default().operations.push(operation),
        }
    }
    if current.as_ref().is_some_and(|block| block.is_explicit) {
        return Err(create_error());
    }
    blocks.extend(current);
    Ok(blocks)
}
