//! Orders the rows of a table that has a foreign key to itself. DuckDB looks a parent up only among the
//! rows of earlier statements, so each depth of the hierarchy needs an INSERT of its own.

use std::collections::BTreeMap;

use crate::engine::{
    CONSTRAINTS_SQL, EngineConnection, EngineError, EngineResult, quote_identifier,
};

/// The column that [`RowOrder::query`] adds.
pub const DEPTH_COLUMN: &str = "pagelayer_restore_depth";
/// Each depth costs a statement, and a join in the second engine.
const MAX_DEPTH: u64 = 1000;

pub struct RowOrder {
    /// Returns the table's rows, each with the length of its longest chain of parents.
    pub query: String,
    pub max_depth: u64,
}

impl RowOrder {
    /// `None` if the table has no foreign key to itself. `filter` is the WHERE clause that selects its
    /// constraints, and `rows_sql` the query of its stored columns.
    pub async fn read(
        connection: &mut dyn EngineConnection,
        filter: &str,
        rows_sql: &str,
    ) -> EngineResult<Option<Self>> {
        let sql = format!(
            "SELECT constraint_index, unnest(constraint_column_names), unnest(referenced_column_names)
             FROM {CONSTRAINTS_SQL} {filter} AND system.main.lower(referenced_table) = system.main.lower(table_name)"
        );
        let mut conditions = BTreeMap::<_, Vec<_>>::new();
        for [index, column, parent_column] in connection.query_strings(&sql).await? {
            let [column, parent_column] =
                [column, parent_column].map(|name| quote_identifier(&name));
            (conditions.entry(index).or_default())
                .push(format!("child.{column} = parent.{parent_column}"));
        }
        if conditions.is_empty() {
            return Ok(None);
        }
        let edges = Vec::from_iter(conditions.values().map(|conditions| {
            format!(
                "SELECT child.pagelayer_row AS child_row, parent.pagelayer_row AS parent_row
             FROM pagelayer_rows AS child JOIN pagelayer_rows AS parent ON {}",
                conditions.join(" AND ")
            )
        }));
        let query = format!(
            "WITH RECURSIVE
                pagelayer_rows AS MATERIALIZED (SELECT *, row_number() OVER () AS pagelayer_row FROM ({rows_sql})),
                edges AS MATERIALIZED ({}),
                chains (pagelayer_row, depth) AS (
                    SELECT child_row, 1 FROM edges WHERE parent_row NOT IN (SELECT child_row FROM edges)
                    UNION SELECT child_row, depth + 1 FROM chains JOIN edges ON parent_row = pagelayer_row WHERE depth <= {MAX_DEPTH}),
                depths AS (SELECT pagelayer_row, system.main.max(depth) AS {DEPTH_COLUMN} FROM chains GROUP BY ALL)
            SELECT * EXCLUDE (pagelayer_row) REPLACE (coalesce({DEPTH_COLUMN}, 0) AS {DEPTH_COLUMN})
            FROM pagelayer_rows LEFT JOIN depths USING (pagelayer_row) ORDER BY {DEPTH_COLUMN}, pagelayer_row",
            edges.join(" UNION ALL ")
        );
        let sql = format!("SELECT system.main.max({DEPTH_COLUMN}) FROM ({query})");
        // The maximum of an empty table is NULL.
        let max_depth = (connection
            .query_strings::<1>(&sql)
            .await?
            .concat()
            .concat()
            .parse())
        .unwrap_or(0);
        if max_depth > MAX_DEPTH {
            return Err(EngineError::invalid(format!(
                "its foreign key to itself has a chain of more than {MAX_DEPTH} parents: clone the snapshot instead"
            )));
        }
        Ok(Some(Self { query, max_depth }))
    }
}
