//! Turns a client's SQL into transactions.
//!
//! The statements between BEGIN and COMMIT or ROLLBACK form one transaction, and so does each run
//! of statements outside them. A transaction must end in the request that began it: gRPC
//! reconnects silently, and the rest of it would then commit statement by statement.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;

use super::autocommit::WriteRequest;
use crate::engine::{ScriptStatement, StatementKind};
use crate::sequencer::api::{Description, Outcome, RequestContext};
use crate::sequencer::cancellation::Cancellation;
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::rows::{hash_parameters, prepare_parameters};
use crate::sequencer::session::ConnectionLease;
use crate::sequencer::state::{KeyCheck, State};
use crate::sequencer::transaction::{Operation, Statement};

/// One transaction of a script.
#[derive(Default)]
struct Block {
    operations: Vec<Operation>,
    is_explicit: bool,
    ends_with_rollback: bool,
}

impl State {
    pub async fn describe(&self, context: &RequestContext, sql: String) -> Result<Description> {
        let grant = self.get_grant(context);
        grant.check_text(&sql)?;
        let analyze = async move |lease: &mut ConnectionLease| {
            let [statement] = &lease.split(&sql).await?[..] else {
                return Ok(None);
            };
            let statement = lease.analyze(&statement.sql).await?;
            grant.check_analysis(&statement.analysis)?;
            Ok(Some(statement))
        };
        let result = self
            .use_connection(context.transaction_id, &context.session, analyze)
            .await;
        let key = context.idempotency_key.as_deref();
        let statement = match result {
            // The first attempt may have dropped or created what the statement names.
            Err(SequencerError::Invalid(_))
                if key.is_some_and(|key| self.keys.is_committed(key)) =>
            {
                None
            }
            result => result?,
        };
        let empty_schema = Arc::new(Schema::empty());
        Ok(match statement {
            Some(statement) => Description {
                parameter_schema: statement.parameter_schema,
                result_schema: statement.result_schema,
                may_write: statement.analysis.writes_unknown_tables
                    || !statement.analysis.written_tables.is_empty()
                    || statement.analysis.kind == StatementKind::Definition,
                returns_rows: statement.analysis.returns_rows,
                is_query: statement.analysis.kind == StatementKind::Query
                    && !statement.analysis.writes_database,
            },
            None => Description {
                parameter_schema: empty_schema.clone(),
                result_schema: empty_schema,
                is_query: false,
                may_write: true,
                returns_rows: false,
            },
        })
    }

    /// Runs `statements`, which are those of `sql`. The outcome is not yet confirmed.
    pub async fn execute(
        self: &Arc<Self>,
        context: &RequestContext,
        sql: &str,
        statements: Vec<ScriptStatement>,
        parameters: Vec<RecordBatch>,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        let parameters = prepare_parameters(parameters)?;
        let is_keyed = context.idempotency_key.is_some() && context.transaction_id.is_none();
        let values_hash = is_keyed.then(|| hash_parameters(&parameters)).transpose()?;
        let parameter_row_count: usize = parameters.iter().map(RecordBatch::num_rows).sum();
        let key_request = format!("execute {parameter_row_count} {sql}");
        let mut blocks = self.create_blocks(context, statements, parameters)?;
        let session = &context.session;
        if let Some(id) = context.transaction_id {
            if blocks.iter().any(|block| block.is_explicit) {
                return Err(SequencerError::Invalid(
                    "BEGIN needs autocommit on: with autocommit off, use the driver's commit and rollback".to_owned(),
                ));
            }
            return self
                .run_in_transaction(id, session, blocks.remove(0).operations, cancellation)
                .await;
        }
        blocks.retain(|block| !block.operations.is_empty());
        let key = context.idempotency_key.as_deref();
        if key.is_some() && blocks.len() > 1 {
            return Err(SequencerError::Invalid(format!(
                "the script has {} transactions, but an idempotency key covers only one",
                blocks.len()
            )));
        }
        let mut total = Outcome::default();
        for Block {
            operations,
            ends_with_rollback,
            ..
        } in blocks
        {
            if ends_with_rollback {
                let id = self.begin_transaction()?;
                let result = self
                    .run_in_transaction(id, session, operations, cancellation)
                    .await;
                self.rollback_transaction(id).await;
                total.rows = result?.rows;
                continue;
            }
            let claim = match cancellation
                .run(self.check_key(key, &key_request, values_hash))
                .await?
            {
                Ok(KeyCheck::Duplicate(outcome)) => return Ok(outcome),
                Ok(KeyCheck::New(claim)) => Ok(claim),
                Err(error) => Err(error),
            };
            let request = WriteRequest {
                operations,
                claim,
                cancellation: cancellation.clone(),
            };
            total.append(self.run_autocommit(session, request).await?);
        }
        Ok(total)
    }

    fn create_blocks(
        &self,
        context: &RequestContext,
        statements: Vec<ScriptStatement>,
        parameters: Vec<RecordBatch>,
    ) -> Result<Vec<Block>> {
        if statements.is_empty() || (statements.len() > 1 && !parameters.is_empty()) {
            return Err(SequencerError::Invalid(format!(
                "the SQL has {} statements: expected at least one, and exactly one with parameters",
                statements.len()
            )));
        }
        let grant = self.get_grant(context);
        let operations = statements.into_iter().map(|statement| {
            let operation = Operation::Statement(Statement {
                sql: statement.sql,
                parameters: parameters.clone(),
                grant: grant.clone(),
            });
            (statement.control_kind, operation)
        });
        divide_into_blocks(operations.collect())
    }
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
