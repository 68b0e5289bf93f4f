//! Evaluates the expressions of an UPDATE or DELETE in one query over all partitions, and stores the
//! row ids and new values. Two evaluations of a subquery or a source can choose different rows.

use std::ops::Range;

use pagelayer_engine_protocol::types::*;

use super::layout::get_column_names;
use super::registry::PartitionedTable;
use crate::catalog::get_plan;
use crate::duckdb::{Connection, Parameters};
use crate::sql::clauses::Modification;
use crate::sql::{TokenCursor, is_string, unquote};

const CHANGES_TABLE: &str = "temp.main.__pagelayer_changes";
const NUMBER_COLUMN: &str = "__pagelayer_number";
const ROW_ID_COLUMN: &str = "__pagelayer_row_id";

struct Assignment<'a> {
    column: &'a str,
    /// `None` for DEFAULT.
    expression: Option<&'a str>,
}

pub struct StoredChanges<'a> {
    connection: &'a Connection,
    table: &'a PartitionedTable,
    cursor: &'a TokenCursor<'a>,
    modification: &'a Modification,
    /// Empty for a DELETE.
    assignments: Vec<Assignment<'a>>,
}

impl<'a> StoredChanges<'a> {
    /// Returns `None`, without evaluating anything, if the statement in `cursor` has no such query.
    pub fn create(
        connection: &'a Connection,
        table: &'a PartitionedTable,
        cursor: &'a TokenCursor<'a>,
        modification: &'a Modification,
        parameters: &Parameters,
    ) -> EngineResult<Option<Self>> {
        let assignments = parse_assignments(cursor, modification.assignments.clone());
        let Some(assignments) = assignments.filter(|_| !expands_columns(cursor, modification))
        else {
            return Ok(None);
        };
        let changes = Self {
            connection,
            table,
            cursor,
            modification,
            assignments,
        };
        changes.store_rows(parameters)?;
        Ok(Some(changes))
    }

    fn store_rows(&self, parameters: &Parameters) -> EngineResult<()> {
        let Modification {
            with_clause, alias, ..
        } = self.modification;
        let (mut columns, mut values) = (String::new(), String::new());
        for (index, assignment) in self.assignments.iter().enumerate() {
            if let Some(expression) = assignment.expression {
                columns += &format!(", {} AS value_{index}", assignment.column);
                values += &format!(", ({expression})");
            }
        }
        // The INSERT then casts each value to its column's type, as the UPDATE would.
        self.connection.run(&format!(
            "CREATE TEMP TABLE {CHANGES_TABLE} AS SELECT 0::BIGINT AS {NUMBER_COLUMN},
                0::BIGINT AS {ROW_ID_COLUMN} {columns} FROM {} LIMIT 0",
            self.table.get_newest_reference().to_sql()
        ))?;
        let row_column = match self.needs_row_column()? {
            true => format!(", {alias} AS {alias}"),
            false => String::new(),
        };
        let branches = Vec::from_iter(self.table.numbers.iter().map(|number| {
            format!(
                "SELECT * {row_column}, {number} AS {NUMBER_COLUMN}, rowid AS {ROW_ID_COLUMN} FROM {} AS {alias}",
                self.table.get_partition_sql(number)
            )
        }));
        let source = match self.cursor.get_text(self.modification.source.clone()) {
            "" => String::new(),
            source => format!(", {source}"),
        };
        let statement = self.connection.parse_one(&format!(
            "INSERT INTO {CHANGES_TABLE} {with_clause} SELECT {NUMBER_COLUMN}, {ROW_ID_COLUMN} {values}
                FROM ({}) AS {alias} {source} {}",
            branches.join(" UNION ALL "),
            self.cursor.get_text(self.modification.condition.clone())
        ))?;
        let result = self.connection.start(&statement, parameters)?;
        result.drain().map(drop)
    }

    /// Whether the alias may stand for a whole row. That row must lack the number and the row id, so a
    /// column of the alias's name provides it, unless the statement already has such a column.
    fn needs_row_column(&self) -> EngineResult<bool> {
        let (cursor, modification) = (self.cursor, self.modification);
        let is_alias =
            |name: &str| quote_identifier(name).eq_ignore_ascii_case(&modification.alias);
        let is_whole_row = |index: usize| {
            is_alias(&unquote(&cursor[index]))
                && !is_string(&cursor[index])
                && (!cursor.is_at(index + 1, &["."]) || cursor.is_at(index + 3, &["("]))
        };
        if !modification.get_expression_range().any(is_whole_row)
            || (get_column_names(self.connection, self.table)?.iter()).any(|name| is_alias(name))
        {
            return Ok(false);
        }
        let probe = format!(
            "{} SELECT {} FROM {}",
            modification.with_clause,
            modification.alias,
            cursor.get_text(modification.source.clone())
        );
        Ok(modification.source.is_empty() || get_plan(self.connection, &probe)?.is_none())
    }

    /// The number of each partition that has a row to change, with the count of those rows.
    pub fn count_rows(&self) -> EngineResult<Vec<[u64; 2]>> {
        let sql = format!(
            "SELECT {NUMBER_COLUMN}, system.main.count(DISTINCT {ROW_ID_COLUMN})
                FROM {CHANGES_TABLE} GROUP BY 1 ORDER BY 1"
        );
        let rows = self.connection.query_strings(&sql, &[])?.into_iter();
        let parse_number = |text: String| text.parse().expect("the columns are unsigned integers");
        Ok(rows.map(|row| row.map(parse_number)).collect())
    }

    /// The statement that applies the changes to the partition `number`.
    pub fn get_sql(&self, number: u64) -> String {
        let alias = &self.modification.alias;
        let target = format!("{} AS {alias}", self.table.get_partition_sql(number));
        let returning = self.cursor.get_suffix(self.modification.condition.end);
        let rows = format!("FROM {CHANGES_TABLE} WHERE {NUMBER_COLUMN} = {number}");
        if self.assignments.is_empty() {
            return format!(
                "DELETE FROM {target} WHERE rowid IN (SELECT {ROW_ID_COLUMN} {rows}) {returning}"
            );
        }
        let assignments = (self.assignments.iter().enumerate()).map(|(index, assignment)| {
            match assignment.expression {
                Some(_) => format!("{} = {CHANGES_TABLE}.value_{index}", assignment.column),
                None => format!("{} = DEFAULT", assignment.column),
            }
        });
        format!(
            "UPDATE {target} SET {} {rows} AND {alias}.rowid = {ROW_ID_COLUMN} {returning}",
            Vec::from_iter(assignments).join(", ")
        )
    }

    pub fn drop_table(self) -> EngineResult<()> {
        (self.connection.run(&format!("DROP TABLE {CHANGES_TABLE}"))).map(drop)
    }
}

/// Whether `alias.*`, or `COLUMNS(...)` or `#1` outside a subquery, would also find the number and the row id.
fn expands_columns(cursor: &TokenCursor, modification: &Modification) -> bool {
    let range = modification.get_expression_range();
    let is_star = |index: usize| {
        cursor.is_at(index + 1, &[".", "*"])
            && quote_identifier(&unquote(&cursor[index])).eq_ignore_ascii_case(&modification.alias)
    };
    if range.clone().any(is_star) {
        return true;
    }
    let get_next = |&index: &usize| match cursor.starts_subquery(index) {
        true => Some(cursor.skip_group(index)),
        false => Some(index + 1),
    };
    std::iter::successors(Some(range.start), get_next)
        .take_while(|&index| index < range.end)
        .any(|index| cursor.is_at(index, &["columns", "("]) || cursor[index].text.starts_with('#'))
}

/// `None` if a list of columns gets something other than a list of as many expressions.
fn parse_assignments<'a>(
    cursor: &TokenCursor<'a>,
    range: Range<usize>,
) -> Option<Vec<Assignment<'a>>> {
    let mut assignments = Vec::new();
    for item in cursor.split_list(range) {
        let column_end = cursor.skip_group(item.start);
        let (column, value) = (item.start..column_end, column_end + 1..item.end);
        let list_start = cursor.skip(value.start, &["row"]);
        let is_group =
            cursor.is_at(list_start, &["("]) && cursor.skip_group(list_start) == item.end;
        let (columns, values) = match cursor[item.start].is("(") {
            false => (vec![column], vec![value]),
            true => (
                cursor.split_list(item.start + 1..column_end - 1),
                match is_group && !cursor.starts_subquery(list_start) {
                    true => cursor.split_list(list_start + 1..item.end - 1),
                    false => vec![value],
                },
            ),
        };
        if !cursor.is_at(column_end, &["="]) || columns.len() != values.len() {
            return None;
        }
        for (column, value) in columns.into_iter().zip(values) {
            let mut tokens =
                (cursor[value.clone()].iter()).filter(|token| !token.is_any(&["(", ")"]));
            let is_default =
                tokens.next().is_some_and(|token| token.is("default")) && tokens.next().is_none();
            assignments.push(Assignment {
                column: cursor.get_text(column),
                expression: (!is_default).then(|| cursor.get_text(value)),
            });
        }
    }
    Some(assignments)
}
