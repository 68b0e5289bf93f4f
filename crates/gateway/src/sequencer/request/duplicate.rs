//! What a script would have done, had it not been skipped as a duplicate.

use crate::engine::{ScriptStatement, StatementKind, TableName};
use crate::sequencer::catalog::{Grant, TableSet};
use crate::sequencer::commit::RestoredTable;
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::session::ConnectionLease;
use crate::sequencer::transaction::{Operation, Statement};

/// An upper bound, because a statement may no longer bind.
#[derive(Default)]
pub struct SkippedEffects {
    /// The statements in lower case, without the quotes of identifiers.
    text: String,
    written_tables: TableSet,
    /// Both names of each rename that no longer binds.
    renamed_tables: Vec<String>,
    /// Whether one of its queries calls `setseed()`, also through a macro or a view.
    pub sets_seed: bool,
}

impl SkippedEffects {
    pub fn may_write(&self, restored: &RestoredTable) -> bool {
        let is_match = |table: &TableName| {
            // The first attempt's session may have resolved an unqualified name to another schema.
            let qualified_name = format!("{}.{}", table.schema, table.name);
            let is_qualified = self.text.matches(&table.name).count()
                == self.text.matches(&qualified_name).count();
            restored.may_be(is_qualified.then_some(&table.schema), &table.name)
        };
        self.written_tables.is_all
            || self.written_tables.names.iter().any(is_match)
            || (self.renamed_tables.iter()).any(|name| restored.may_be(None, name))
    }
}

/// The names in `ALTER TABLE old RENAME TO new`, if both are plain identifiers. It fires no trigger.
fn parse_rename(sql: &str) -> Option<[String; 2]> {
    let sql = sql.trim_end().trim_end_matches(';').to_ascii_lowercase();
    let is_plain = |name: &str| {
        name.bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
    };
    match Vec::from_iter(sql.split_ascii_whitespace().take(7))[..] {
        ["alter", "table", old, "rename", "to", new] if is_plain(old) && is_plain(new) => {
            Some([old.to_owned(), new.to_owned()])
        }
        _ => None,
    }
}

pub async fn find_skipped_effects(
    lease: &mut ConnectionLease,
    grant: &Grant,
    statements: &[ScriptStatement],
) -> Result<SkippedEffects> {
    let mut effects = SkippedEffects::default();
    for statement in statements {
        if statement.control_kind.is_some() {
            continue;
        }
        effects.text += &(statement.sql.to_ascii_lowercase().replace('"', "") + ";");
        let operation = Operation::Statement(Statement::new(statement.sql.clone(), grant.clone()));
        match operation.plan_with_cache(lease, None).await {
            Ok(plan) => {
                effects.written_tables.extend(&plan.footprint.get_written());
                effects.sets_seed |=
                    statement.may_return_rows && plan.get_kind() == Some(StatementKind::Session);
            }
            Err(SequencerError::Invalid(_) | SequencerError::Denied(_)) => {
                match parse_rename(&statement.sql) {
                    Some(names) => effects.renamed_tables.extend(names),
                    None => effects.written_tables.is_all = true,
                }
                // A statement that writes cannot call it.
                effects.sets_seed |= statement.may_return_rows && statements.len() > 1;
            }
            Err(error) => return Err(error),
        }
    }
    Ok(effects)
}
