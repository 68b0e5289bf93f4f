//! Runs a statement on the partitions, in the caller's transaction.

use std::collections::BTreeSet;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use pagelayer_engine_protocol::types::*;

use super::changes::StoredChanges;
use super::layout::*;
use super::registry::{PartitionedTable, find_partitioned_table};
use super::sizes::TableSizes;
use super::sources::StoredSource;
use super::statement::{Action, PartitionStatement, Rewrite};
use crate::catalog::query_number;
use crate::duckdb::{Connection, Parameters};
use crate::output::Output;
use crate::sql::TokenCursor;
use crate::sql::clauses::Modification;

pub fn execute(
    connection: &Connection,
    statement: &PartitionStatement,
    parameter_rows: &[Parameters],
    output: &mut Output,
) -> EngineResult<()> {
    let rewrite = match statement {
        PartitionStatement::Configure {
            table,
            max_row_count,
        } => return configure_table(connection, table, *max_row_count),
        PartitionStatement::Rewrite(rewrite) => rewrite,
    };
    let table = &rewrite.table;
    let mut run_on = |name: String| {
        let statement = connection.parse_one(&rewrite.get_sql(name))?;
        parameter_rows
            .iter()
            .try_for_each(|parameters| output.run(&statement, parameters).map(drop))
    };
    match &rewrite.action {
        Action::Insert => run_on(table.get_newest_reference().name),
        Action::ApplyToEach => {
            let newest = table.get_newest_reference().to_sql();
            let had_nested_collation = has_nested_collation(connection, &newest)?;
            table
                .numbers
                .iter()
                .try_for_each(|number| run_on(table.get_partition_name(number)))?;
            if !had_nested_collation && has_nested_collation(connection, &newest)? {
                return Err(EngineError::invalid(format!(
                    "table {} is partitioned, and its new definition {NESTED_COLLATION_REASON}",
                    table.name
                )));
            }
            store_layout(connection, table)
        }
        Action::Rename(name) => {
            connection.run(&format!(
                "ALTER VIEW {} RENAME TO {}",
                table.get_view_sql(),
                quote_identifier(name)
            ))?;
            table.delete_row(connection)?;
            PartitionedTable {
                name: name.clone(),
                ..table.clone()
            }
            .insert_row(connection)
        }
        Action::Drop => drop_table(connection, table),
        Action::Replace if rewrite.reads_table => {
            let replacement = table.get_partition_sql("replacement");
            run_on(table.get_partition_name("replacement"))?;
            drop_table(connection, table)?;
            connection
                .run(&format!(
                    "ALTER TABLE {replacement} RENAME TO {}",
                    quote_identifier(&table.name)
                ))
                .map(drop)
        }
        Action::Replace => drop_table(connection, table).and_then(|()| run_on(table.name.clone())),
        Action::Modify(_) => {
            let sql = rewrite.get_sql(table.get_partition_name("staging"));
            let cursor = &TokenCursor::new(connection, &sql)?;
            let target = cursor.find_target(cursor.find_verb(0));
            let modification = &Modification::parse(cursor, &target.expect("it has a target"));
            let mut changed_numbers = BTreeSet::new();
            let mut emptied_numbers = BTreeSet::new();
            for parameters in parameter_rows {
                let bound = BoundModification {
                    connection,
                    rewrite,
                    cursor,
                    modification,
                    parameters,
                    may_drop_partitions: modification.only_deletes && parameter_rows.len() == 1,
                };
                changed_numbers.extend(bound.modify_rows(output, &mut emptied_numbers)?);
            }
            emptied_numbers.extend(list_empty_partitions(connection, table, changed_numbers)?);
            drop_partitions(connection, table, &emptied_numbers)
        }
    }
}

fn configure_table(
    connection: &Connection,
    reference: &TableReference,
    max_row_count: Option<u64>,
) -> EngineResult<()> {
    let mut table = match (connection.find_table(reference)?, max_row_count) {
        (Some(path), Some(max_row_count)) => convert_table(connection, &path, max_row_count)?,
        (Some(_), None) => return Ok(()),
        (None, _) => find_partitioned_table(connection, reference)?.ok_or_else(|| {
            EngineError::new(
                EngineErrorKind::NotFound,
                format!("table {} does not exist", reference.to_sql()),
            )
        })?,
    };
    let Some(max_row_count) = max_row_count else {
        return revert_table(connection, &table);
    };
    table.max_row_count = max_row_count;
    if TableSizes::read(connection)?.is_newest_full(&table) {
        return roll_table(connection, table);
    }
    store_layout(connection, &table)
}

/// An UPDATE, DELETE or MERGE with one row of parameters.
struct BoundModification<'a> {
    connection: &'a Connection,
    rewrite: &'a Rewrite,
    /// The statement on the staging table. The ranges of `modification` refer to it.
    cursor: &'a TokenCursor<'a>,
    modification: &'a Modification,
    parameters: &'a Parameters,
    /// Whether an old partition that it empties is dropped without marking its rows.
    may_drop_partitions: bool,
}

impl BoundModification<'_> {
    /// Runs the statement on the partition with this name suffix, and returns its row count.
    fn run_on(&self, suffix: impl std::fmt::Display, output: &mut Output) -> EngineResult<u64> {
        let sql = self
            .rewrite
            .get_sql(self.rewrite.table.get_partition_name(suffix));
        output.run(&self.connection.parse_one(&sql)?, self.parameters)
    }

    /// Runs a DELETE on all partitions but the old ones that it would empty.
    fn delete_rows(
        &self,
        output: &mut Output,
        emptied_numbers: &mut BTreeSet<u64>,
    ) -> EngineResult<()> {
        let connection = self.connection;
        let Modification {
            with_clause,
            alias,
            row_filter,
            ..
        } = self.modification;
        let table = &self.rewrite.table;
        for &number in &table.numbers {
            let partition = table.get_partition_sql(number);
            if number != table.get_newest_number() {
                let count_rows = |row_filter: &str| {
                    let sql = format!(
                        "{with_clause} SELECT count(*) FROM {partition} AS {alias} {row_filter}"
                    );
                    let rows = connection
                        .start(&connection.parse_one(&sql)?, self.parameters)?
                        .collect_rows()?;
                    EngineResult::Ok(
                        rows.batches[0]
                            .column(0)
                            .as_primitive::<Int64Type>()
                            .value(0) as u64,
                    )
                };
                let match_count = count_rows(row_filter)?;
                if match_count == 0 {
                    continue;
                }
                if match_count == count_rows("")? {
                    output.row_count += match_count;
                    emptied_numbers.insert(number);
                    continue;
                }
            }
            self.run_on(number, output)?;
        }
        Ok(())
    }

    /// Returns the partitions that changed. The caller must drop those in `emptied_numbers`.
    fn modify_rows(
        &self,
        output: &mut Output,
        emptied_numbers: &mut BTreeSet<u64>,
    ) -> EngineResult<Vec<u64>> {
        let (rewrite, modification) = (self.rewrite, self.modification);
        let table = &rewrite.table;
        // A MERGE must see all rows at once. A second partition must not see the changes to the first,
        // or other rows of a source or a subquery.
        let is_dependent = rewrite.reads_table
            || !modification.source.is_empty()
            || rewrite.has_subquery(self.cursor, 0..self.cursor.len());
        if is_dependent && table.numbers.len() > 1 {
            if rewrite.has_volatile_filter && (modification.has_source || rewrite.reads_table) {
                return Err(EngineError::invalid(format!(
                    "table {} is partitioned, so a volatile function or a sample cannot choose its rows; store the source rows in a temporary table first",
                    table.name
                )));
            }
            if !modification.is_merge
                && let Some(changes) = StoredChanges::create(
                    self.connection,
                    table,
                    self.cursor,
                    modification,
                    self.parameters,
                )?
            {
                return self.apply_changes(changes, output, emptied_numbers);
            }
            return self.modify_staged_rows(output);
        }
        if self.may_drop_partitions && !is_dependent && !rewrite.is_volatile {
            self.delete_rows(output, emptied_numbers)?;
            return Ok(Vec::new());
        }
        // Only a MERGE has one, so the table has one partition here.
        if let Some(update) = &rewrite.interval_update {
            update.mark_rows(self.connection, self.parameters, true)?;
        }
        let mut changed_numbers = Vec::new();
        for &number in &table.numbers {
            if self.run_on(number, output)? > 0 {
                changed_numbers.push(number);
            }
        }
        Ok(changed_numbers)
    }

    fn apply_changes(
        &self,
        changes: StoredChanges,
        output: &mut Output,
        emptied_numbers: &mut BTreeSet<u64>,
    ) -> EngineResult<Vec<u64>> {
        let (connection, table) = (self.connection, &self.rewrite.table);
        let (mut row_counts, mut changed_numbers) = (changes.count_rows()?, Vec::new());
        // A result without rows needs its schema too.
        if row_counts.is_empty() {
            row_counts.push([table.get_newest_number(), 0]);
        }
        for [number, row_count] in row_counts {
            let partition = table.get_partition_sql(number);
            let count_sql = format!("SELECT system.main.count(*) FROM {partition}");
            if self.may_drop_partitions
                && number != table.get_newest_number()
                && row_count == query_number(connection, &count_sql)?
            {
                output.row_count += row_count;
                emptied_numbers.insert(number);
            } else {
                let statement = connection.parse_one(&changes.get_sql(number))?;
                output.run(&statement, self.parameters)?;
                changed_numbers.push(number);
            }
        }
        changes.drop_table()?;
        Ok(changed_numbers)
    }

    /// Copies the rows that the statement may change to a staging table, runs it once on that table
    /// while the partitions are unchanged, and then replaces those rows by the staging table's.
    fn modify_staged_rows(&self, output: &mut Output) -> EngineResult<Vec<u64>> {
        let connection = self.connection;
        let table = &self.rewrite.table;
        let source = StoredSource::create(
            connection,
            self.rewrite,
            self.cursor,
            self.modification,
            self.parameters,
        )?;
        let row_query = (self.rewrite).format_row_query(self.modification, &source.row_filter);
        let (row_ids, staging) = (
            table.get_partition_sql("row_ids"),
            table.get_partition_sql("staging"),
        );
        let statement = connection.parse_one(&format!(
            "CREATE TABLE {row_ids} AS SELECT DISTINCT number, id FROM ({row_query})"
        ))?;
        connection.start(&statement, self.parameters)?.drain()?;
        let sql = format!("SELECT DISTINCT number FROM {row_ids} ORDER BY number");
        let rows = connection.query_strings(&sql, &[])?;
        let numbers = Vec::from_iter(rows.iter().flat_map(|[number]| number.parse::<u64>()));
        let select_rows = |number: &u64| {
            format!(
                "FROM {} WHERE rowid IN (SELECT id FROM {row_ids} WHERE number = {number})",
                table.get_partition_sql(number)
            )
        };

        let columns = get_column_list(connection, table)?;
        // The newest partition checks the rows that remain.
        create_unchecked_copy(connection, table, &staging)?;
        for number in &numbers {
            connection.run(&format!(
                "INSERT INTO {staging} ({columns}) SELECT {columns} {}",
                select_rows(number)
            ))?;
        }
        if let Some(update) = &self.rewrite.interval_update {
            update.mark_copied_rows(connection, &staging)?;
        }
        output.run(&connection.parse_one(&source.sql)?, self.parameters)?;
        for number in &numbers {
            connection.run(&format!("DELETE {}", select_rows(number)))?;
        }
        let newest = table.get_newest_reference().to_sql();
        connection.run(&format!(
            "INSERT INTO {newest} ({columns}) SELECT {columns} FROM {staging}"
        ))?;
        for name in source.tables.iter().chain([&staging, &row_ids]) {
            connection.run(&format!("DROP TABLE {name}"))?;
        }
        Ok(numbers)
    }
}
