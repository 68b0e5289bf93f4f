//! Finds the comments on a view's columns that DuckDB replays exactly (journal/dbt-threads.md).
//!
//! A query updates the columns of each view that it binds, and the WAL omits that. A replay fails
//! on a comment whose column is not among the logged ones. Those are known only for a view that
//! the same transaction has created: DuckDB logs the columns that it had at its first ALTER.

use std::collections::BTreeMap;

use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use crate::catalog::{create_table_name, get_items, get_path, list_columns};
use crate::duckdb::Connection;

/// A statement that creates a view, or alters a table or a view without changing its columns.
pub enum ViewChange {
    Create(TableName),
    Rename(TableName, TableName),
    /// With the column's name, or `None` for the view.
    Comment(TableName, Option<String>),
}

impl ViewChange {
    pub fn from_plan(plan: &Value) -> Option<Self> {
        let info = &plan["info"];
        let name = create_table_name(&get_path(info))?;
        match (plan["type"].as_str()?, info["type"].as_str()?) {
            // The catalog shows an alias in place of the name under which DuckDB stores a comment.
            ("LOGICAL_CREATE_VIEW", _) => (info["on_conflict"] != "IGNORE_ON_CONFLICT"
                && get_items(&info["aliases"]).is_empty()
                && !get_items(&info["names"]).is_empty())
            .then_some(Self::Create(name)),
            ("LOGICAL_ALTER", "SET_COMMENT") if info["entry_catalog_type"] == "VIEW_ENTRY" => {
                Some(Self::Comment(name, None))
            }
            // A replay would keep an entry for a NULL comment, which `guard::views` cannot see.
            ("LOGICAL_ALTER", "SET_COLUMN_COMMENT")
                if info["comment_value"]["is_null"] == false =>
            {
                let column = info["column_name"].as_str()?;
                Some(Self::Comment(name, Some(column.to_owned())))
            }
            ("LOGICAL_ALTER", _) => {
                let new_name =
                    (info["new_view_name"].as_str()).or(info["new_table_name"].as_str())?;
                let new_name = TableName::new(&name.catalog, &name.schema, new_name);
                Some(Self::Rename(name, new_name))
            }
            _ => None,
        }
    }
}

/// The views that the open transaction has created, each with its logged columns once it is altered.
#[derive(Default)]
pub struct NewViews(BTreeMap<TableName, Option<Vec<String>>>);

impl NewViews {
    /// Call it after each statement that has succeeded in the transaction.
    pub fn record_statement(
        &mut self,
        connection: &Connection,
        change: Option<&ViewChange>,
        analysis: &StatementAnalysis,
    ) -> EngineResult<()> {
        let altered_view = match change {
            Some(ViewChange::Rename(name, new_name)) => self.0.remove(name).zip(Some(new_name)),
            Some(ViewChange::Comment(name, _)) => self.0.remove(name).zip(Some(name)),
            _ => None,
        };
        (self.0).retain(|name, _| {
            !analysis.writes_unknown_tables && !analysis.written_tables.contains(name)
        });
        if let Some(ViewChange::Create(name)) = change {
            self.0.insert(name.clone(), None);
        } else if let Some((columns, name)) = altered_view {
            let columns = columns.map_or_else(|| list_columns(connection, name), Ok)?;
            self.0.insert(name.clone(), Some(columns));
        }
        Ok(())
    }

    /// Whether `change`, as the next statement, is a column comment that replays exactly.
    pub fn is_replayable_comment(&self, change: Option<&ViewChange>) -> bool {
        let Some(ViewChange::Comment(name, Some(column))) = change else {
            return false;
        };
        self.0.get(name).is_some_and(|columns| {
            (columns.as_ref())
                .is_none_or(|names| names.iter().any(|name| name.eq_ignore_ascii_case(column)))
        })
    }
}
