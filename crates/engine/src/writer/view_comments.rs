//! Before storage version 1.5, a checkpoint crashes if a query has bound a view after the view lost a
//! column with a comment. The catalog hides that comment, and only a new view is without it.
//!
//! An engine records the comments that exist at its first statement, and each that a commit adds
//! (journal/dbt-threads.md).

use std::collections::BTreeSet;

use pagelayer_engine_protocol::types::*;
use parking_lot::Mutex;

use crate::catalog::entries::restore_view_statements;
use crate::duckdb::{Connection, Instance};

/// Schema, view, column and comment.
pub const COMMENTS_SQL: &str = "SELECT schema_name, table_name, column_name, comment FROM system.main.duckdb_columns()
    WHERE comment IS NOT NULL AND table_oid IN (SELECT view_oid FROM system.main.duckdb_views() WHERE NOT internal)";

/// Schema, view and column.
pub type CommentedColumns = BTreeSet<[String; 3]>;

#[derive(Default)]
pub struct ViewComments {
    /// `None` until they are recorded.
    columns: Mutex<Option<CommentedColumns>>,
}

impl ViewComments {
    /// Call it before a client's statement is bound.
    pub fn record_once(&self, instance: &Instance) -> EngineResult<()> {
        let mut slot = self.columns.lock();
        if slot.is_none() {
            let connection = instance.connect()?;
            connection.deny_file_references()?;
            *slot = Some(list_commented_columns(&connection)?);
        }
        Ok(())
    }

    /// Call it after the commit of their comments.
    pub fn record_columns(&self, columns: CommentedColumns) {
        self.columns.lock().get_or_insert_default().extend(columns);
    }

    /// Replaces each view that has lost a recorded column. Call it before each checkpoint.
    pub fn remove_orphaned(&self, instance: &Instance) -> EngineResult<()> {
        let mut slot = self.columns.lock();
        let Some(recorded) = slot.as_mut().filter(|columns| !columns.is_empty()) else {
            return Ok(());
        };
        let connection = instance.connect()?;
        connection.deny_file_references()?;
        let comments = connection.query_strings(COMMENTS_SQL, &[])?;
        let current = collect_columns(&comments);
        let views = (recorded.difference(&current)).map(|[schema, view, _]| (schema, view));
        for (schema, view) in BTreeSet::from_iter(views) {
            match replace_view(&instance.connect()?, schema, view, &comments) {
                Err(error) if error.is_fatal() || error.kind == EngineErrorKind::Conflict => {
                    return Err(error);
                }
                Err(error) => crate::print_error(&format!(
                    "cannot remove the comment of a column that view {schema}.{view} has lost: {error}"
                )),
                Ok(()) => {}
            }
        }
        *recorded = current;
        Ok(())
    }
}

pub fn stores_comments_by_position(connection: &Connection) -> EngineResult<bool> {
    let sql = "SELECT 1 FROM system.main.duckdb_databases()
        WHERE database_name = $1 AND tags['storage_version'] < 'v1.5'";
    connection.has_rows(sql, &[connection.get_catalog()])
}

/// Empty if the storage version needs no repair.
pub fn list_commented_columns(connection: &Connection) -> EngineResult<CommentedColumns> {
    Ok(match stores_comments_by_position(connection)? {
        true => collect_columns(&connection.query_strings(COMMENTS_SQL, &[])?),
        false => BTreeSet::new(),
    })
}

fn collect_columns(comments: &[[String; 4]]) -> CommentedColumns {
    let columns = comments.iter().cloned();
    columns.map(|[column @ .., _]| column).collect()
}

/// Keeps the view's own comment, and its rows of `comments`. Has no effect if the view was dropped.
fn replace_view(
    connection: &Connection,
    schema: &str,
    view: &str,
    comments: &[[String; 4]],
) -> EngineResult<()> {
    connection.deny_file_references()?;
    connection.run("BEGIN")?;
    let path = [connection.get_catalog(), schema, view];
    let sql = "SELECT sql, comment FROM system.main.duckdb_views()
        WHERE database_name = $1 AND schema_name = $2 AND view_name = $3";
    for [mut statement, comment] in connection.query_strings(sql, &path)? {
        if statement.is_empty() {
            statement = restore_view_statements(connection)?
                .remove(&[schema, view].map(str::to_owned))
                .ok_or_else(|| EngineError::invalid("its query has no SQL spelling"))?;
        }
        connection.run(&statement.replacen("CREATE ", "CREATE OR REPLACE ", 1))?;
        let name = path.map(quote_identifier).join(".");
        let column_comments = (comments.iter())
            .filter(|row| row[0] == schema && row[1] == view)
            .map(|[.., column, text]| {
                (format!("COLUMN {name}.{}", quote_identifier(column)), text)
            });
        let view_comment = (!comment.is_empty()).then(|| (format!("VIEW {name}"), &comment));
        for (target, text) in column_comments.chain(view_comment) {
            connection.run(&format!("COMMENT ON {target} IS {}", quote_string(text)))?;
        }
    }
    connection.run("COMMIT").map(drop)
}
