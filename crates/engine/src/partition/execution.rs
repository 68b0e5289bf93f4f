//! Runs a statement on the partitions, in the caller's transaction.

use std::collections::BTreeSet;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use pagelayer_engine_protocol::types::*;

use super::clauses::Modification;
use super::layout::*;
use super::registry::{PartitionedTable, find_partitioned_table};
use super::sizes::TableSizes;
use super::statement::{Action, PartitionStatement, Rewrite};
use crate::duckdb::{Connection, Parameters};
use crate::output::Output;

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
    let bind = |modification, parameters| BoundModification {
        connection,
        rewrite,
        modification,
        parameters,
    };
    match &rewrite.action {
        Action::Insert => run_on(table.get_newest_reference().name),
        Action::ApplyToEach => {
            table
                .numbers
                .iter()
                .try_for_each(|number| run_on(table.get_partition_name(number)))?;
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
        Action::Modify(modification)
            if let [parameters] = parameter_rows
                && modification.only_deletes
                && !modification.has_join()
                && !(rewrite.reads_table || rewrite.is_volatile) =>
        {
            bind(modification, parameters).delete_rows(output)
        }
        Action::Modify(modification) => {
            let mut changed_numbers = BTreeSet::new();
            for parameters in parameter_rows {
                changed_numbers.extend(bind(modification, parameters).modify_rows(output)?);
            }
            drop_empty_partitions(connection, table, changed_numbers)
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
    modification: &'a Modification,
    parameters: &'a Parameters,
}

impl BoundModification<'_> {
    /// Runs the statement on the partition with this name suffix, and returns its row count.
    fn run_on(&self, suffix: impl std::fmt::Display, output: &mut Output) -> EngineResult<u64> {
        let sql = self
            .rewrite
            .get_sql(self.rewrite.table.get_partition_name(suffix));
        output.run(&self.connection.parse_one(&sql)?, self.parameters)
    }

    /// Runs a DELETE without marking the rows of the old partitions that it empties: it drops those.
    fn delete_rows(&self, output: &mut Output) -> EngineResult<()> {
        let connection = self.connection;
        let Modification {
            with_clause,
            alias,
            row_filter,
            ..
        } = self.modification;
        let (table, mut emptied_numbers) = (&self.rewrite.table, BTreeSet::new());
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
        drop_partitions(connection, table, &emptied_numbers)
    }

    /// Returns the partitions that changed.
    fn modify_rows(&self, output: &mut Output) -> EngineResult<Vec<u64>> {
        let table = &self.rewrite.table;
        // A MERGE must see all rows at once. A second partition must not see the changes to the first,
        // or other values of a volatile source.
        let is_dependent = self.modification.is_merge
            || self.rewrite.reads_table
            || (self.rewrite.is_volatile && self.modification.has_source);
        if is_dependent && table.numbers.len() > 1 {
            return self.modify_staged_rows(output);
        }
        let mut changed_numbers = Vec::new();
        for &number in &table.numbers {
            if self.run_on(number, output)? > 0 {
                changed_numbers.push(number);
            }
        }
        Ok(changed_numbers)
    }

    /// Copies the rows that the statement may change to a staging table, runs it once on that table
    /// while the partitions are unchanged, and then replaces those rows by the staging table's.
    fn modify_staged_rows(&self, output: &mut Output) -> EngineResult<Vec<u64>> {
        let connection = self.connection;
        let table = &self.rewrite.table;
        let row_query = self
            .rewrite
            .get_row_query()
            .expect("the action is a modification");
        if self.rewrite.has_volatile_filter {
            return Err(EngineError::invalid(format!(
                "table {} is partitioned, so the choice of rows would evaluate a volatile function or a sample more than once; store the source rows in a temporary table first",
                table.name
            )));
        }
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

        if self.modification.only_deletes {
            for number in &numbers {
                output.run(
                    &connection.parse_one(&format!("DELETE {}", select_rows(number)))?,
                    &Parameters::default(),
                )?;
            }
        } else {
            let columns = get_column_list(connection, table)?;
            create_empty_copy(connection, table, &staging)?;
            for number in &numbers {
                connection.run(&format!(
                    "INSERT INTO {staging} ({columns}) SELECT {columns} {}",
                    select_rows(number)
                ))?;
            }
            self.run_on("staging", output)?;
            for number in &numbers {
                connection.run(&format!("DELETE {}", select_rows(number)))?;
            }
            let newest = table.get_newest_reference().to_sql();
            connection.run(&format!(
            "INSERT INTO {newest} ({columns}) SELECT {columns} FROM {staging}; DROP TABLE {staging}"
        ))?;
        }
        connection.run(&format!("DROP TABLE {row_ids}"))?;
        Ok(numbers)
    }
}
