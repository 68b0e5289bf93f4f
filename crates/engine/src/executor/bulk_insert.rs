//! Runs `INSERT ... VALUES (?, ...)` for many parameter rows as one `INSERT ... SELECT`, with the
//! result that running it row by row would have. Any other statement runs row by row.
//!
//! With a conflict clause, rows with equal keys go into successive statements, in their order. Rows
//! with new keys go into a plain INSERT, because DuckDB's upsert passes its rows through a hash join.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, UInt64Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use pagelayer_engine_protocol::constraints::CONSTRAINTS_SQL;
use pagelayer_engine_protocol::types::*;

use crate::cast::Caster;
use crate::catalog::{CATALOG_FILTER, read_definition};
use crate::duckdb::map_extensions::{has_map, restore_map_extensions};
use crate::duckdb::{Connection, Input, Parameters, Token};
use crate::guard::{ApprovedStatement, Guard};
use crate::sql::{TokenCursor, unquote};
use crate::writer::equal_intervals::IntervalUpdate;

/// For fewer rows, reading the table's definition takes longer than inserting them one by one.
const MIN_ROW_COUNT: usize = 16;

pub struct BulkInsert {
    /// The statement before and after its VALUES clause.
    prefix: String,
    suffix: String,
    select_list: String,
    /// Set if the statement has a conflict clause.
    conflict_key: Option<ConflictKey>,
    interval_update: Option<IntervalUpdate>,
}

struct ConflictKey {
    table: TableName,
    /// The name of each column, and its value as an expression of the parameters.
    columns: Vec<(String, String)>,
    /// The statement's prefix without OR REPLACE and OR IGNORE.
    insert_prefix: String,
}

impl BulkInsert {
    pub fn prepare(
        connection: &Connection,
        guard: &Guard,
        approved: &ApprovedStatement,
        parameters: &RecordBatch,
    ) -> EngineResult<Option<Self>> {
        let analysis = &approved.analysis;
        let [table] = &analysis.written_tables[..] else {
            return Ok(None);
        };
        if parameters.num_rows() < MIN_ROW_COUNT
            || analysis.returns_rows
            || analysis.writes_unknown_tables
            || approved.partition_statement.is_some()
        {
            return Ok(None);
        }
        let sql = approved.statement.get_text()?;
        let tokens = TokenCursor::new(connection, &sql)?;
        let Some((head, tail)) = split_at_values(&tokens, parameters.num_columns()) else {
            return Ok(None);
        };
        let Some(path) = connection.find_table(&table.to_reference())? else {
            return Ok(None);
        };
        let definition = read_definition(connection, &path)?;
        let Some(keys) = read_keys(connection, &path)?.filter(|_| !definition.has_triggers) else {
            return Ok(None);
        };
        let insert = Self {
            prefix: sql[..tokens[head.len()].range.start].to_owned(),
            suffix: tail
                .first()
                .map_or("", |token| &sql[token.range.start..])
                .to_owned(),
            select_list: "*".to_owned(),
            conflict_key: None,
            interval_update: approved.interval_update.clone(),
        };
        if analysis.kind == StatementKind::Insert {
            return Ok(Some(insert));
        }
        let is_first_key = |(number, _): &(String, String)| *number == keys[0].0;
        if keys.is_empty()
            || !keys.iter().all(is_first_key)
            || definition.has_indexes
            || analysis.uses_sequences
            || guard.may_macros_read(connection, &tokens, table)?
        {
            return Ok(None);
        }
        let column_names: Vec<String> = match head.iter().position(|token| token.is("(")) {
            Some(index) => head[index + 1..].iter().step_by(2).map(unquote).collect(),
            None => Vec::from_iter(definition.columns.iter().map(|column| column.name.clone())),
        };
        if !resolves_types(connection, &definition) {
            return Ok(None);
        }
        // In a SELECT, `excluded` would otherwise have the parameters' types.
        let create_cast = |name: &String| {
            let is_equal = |other: &String| other.eq_ignore_ascii_case(name);
            let index = column_names.iter().position(is_equal)?;
            let column = definition
                .columns
                .iter()
                .find(|column| is_equal(&column.name))?;
            Some(format!("CAST(c{index} AS {})", column.duckdb_type))
        };
        let casts: Option<Vec<_>> = column_names.iter().map(create_cast).collect();
        let key_columns: Option<Vec<_>> = (keys.iter())
            .map(|(_, name)| {
                let cast = create_cast(name).filter(|_| !may_assign(tail, name))?;
                Some((name.clone(), cast))
            })
            .collect();
        let Some(into) = head.iter().find(|token| token.is("into")) else {
            return Ok(None);
        };
        let insert_prefix = format!("INSERT {}", &insert.prefix[into.range.start..]);
        Ok(casts.zip(key_columns).map(|(casts, columns)| Self {
            select_list: casts.join(", "),
            conflict_key: Some(ConflictKey {
                table: table.clone(),
                columns,
                insert_prefix,
            }),
            ..insert
        }))
    }

    /// Returns the changed row count. Call it in a transaction.
    pub fn run(&self, connection: &Connection, parameters: &RecordBatch) -> EngineResult<u64> {
        let insert = |prefix: &str, batch: RecordBatch, suffix: &str| {
            let input = Input::register(batch.into())?;
            let (select_list, source) = (&self.select_list, input.to_sql());
            connection.run(&format!(
                "{prefix} SELECT {select_list} FROM {source} {suffix}"
            ))
        };
        let Some(key) = &self.conflict_key else {
            return insert(&self.prefix, parameters.clone(), &self.suffix);
        };
        let (mut changed_row_count, mut is_first_update) = (0, true);
        for (index, row_indexes) in key
            .group_rows(connection, parameters)?
            .into_iter()
            .enumerate()
        {
            if row_indexes.is_empty() {
                continue;
            }
            let batch = take_record_batch(parameters, &UInt64Array::from(row_indexes))?;
            if let Some(update) = self.interval_update.as_ref().filter(|_| index > 0) {
                let is_first = std::mem::take(&mut is_first_update);
                update.mark_rows(connection, &Parameters::default(), is_first)?;
            }
            changed_row_count += match index {
                0 => insert(&key.insert_prefix, batch, ""),
                _ => insert(&self.prefix, batch, &self.suffix),
            }?;
        }
        Ok(changed_row_count)
    }
}

impl ConflictKey {
    /// Group 0 has the indexes of the rows without a conflict, and group `n` those of the `n`th row of
    /// each key that has one. A key with a NULL has no conflict.
    fn group_rows(
        &self,
        connection: &Connection,
        parameters: &RecordBatch,
    ) -> EngineResult<Vec<Vec<u64>>> {
        let mut fields = parameters.schema_ref().fields().to_vec();
        fields.push(Field::new("row_index", DataType::UInt64, false).into());
        let mut columns = parameters.columns().to_vec();
        columns.push(Arc::new(UInt64Array::from_iter_values(
            0..parameters.num_rows() as u64,
        )));
        let input =
            Input::register(RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?.into())?;
        let join = |separator, format: fn(usize, &(String, String)) -> String| {
            let parts = self.columns.iter().enumerate();
            Vec::from_iter(parts.map(|(index, column)| format(index, column))).join(separator)
        };
        let values = join(", ", |index, (_, value)| format!("{value} AS k{index}"));
        let key = join(", ", |index, _| format!("k{index}"));
        let has_null = join(" OR ", |index, _| format!("k{index} IS NULL"));
        let is_equal = join(" AND ", |index, (name, _)| {
            format!("source.k{index} = stored.{}", quote_identifier(name))
        });
        let numbers = connection.query(&format!(
            "WITH source AS MATERIALIZED (SELECT {values}, c{} AS row_index FROM {}),
            ranked AS (SELECT *, row_number() OVER (PARTITION BY {key} ORDER BY row_index) AS rank FROM source)
            SELECT CASE WHEN {has_null} THEN 0 WHEN rank > 1 OR row_index IN (
                SELECT source.row_index FROM source SEMI JOIN {} AS stored ON {is_equal}
            ) THEN rank ELSE 0 END FROM ranked ORDER BY row_index",
            parameters.num_columns(),
            input.to_sql(),
            self.table.to_sql()
        ))?;
        let numbers = (numbers.batches.iter())
            .flat_map(|batch| batch.column(0).as_primitive::<Int64Type>().values());
        let mut groups: Vec<Vec<u64>> = Vec::new();
        for (row_index, &number) in (0..).zip(numbers) {
            groups.resize_with(groups.len().max(number as usize + 1), Vec::new);
            groups[number as usize].push(row_index);
        }
        Ok(groups)
    }
}

/// Gives the maps among `parameters` the extension types that the statement expects.
pub fn restore_parameter_types(
    caster: &Caster,
    approved: &ApprovedStatement,
    parameters: RecordBatch,
) -> EngineResult<RecordBatch> {
    let (Some(signature), true) = (&approved.signature, has_map(parameters.schema_ref())) else {
        return Ok(parameters);
    };
    let names = approved.statement.get_parameter_names()?;
    let find_target = |name: &String| {
        let parameter = (signature.parameters.iter()).find(|parameter| parameter.name == *name)?;
        let sql = format!("SELECT CAST(NULL AS {})", parameter.duckdb_type);
        caster.0.query(&sql).ok()?.schema.fields().first().cloned()
    };
    let targets = Vec::from_iter(names.iter().map(find_target));
    Ok(restore_map_extensions(parameters.into(), &targets)?
        .batches
        .remove(0))
}

/// Whether each column's type, as SQL, names that type here. A user type can hide a built-in one.
fn resolves_types(connection: &Connection, table: &TableDefinition) -> bool {
    let types = || table.columns.iter().map(|column| &column.duckdb_type);
    let casts = Vec::from_iter(types().map(|name| format!("CAST(NULL AS {name})")));
    let signature = connection
        .parse_one(&format!("SELECT {}", casts.join(", ")))
        .and_then(|statement| connection.bind(&statement));
    (signature.ok().flatten()).is_some_and(|signature| {
        types().eq(signature.columns.iter().map(|column| &column.duckdb_type))
    })
}

/// The tokens around `VALUES (?, ...)`, if that lists each parameter in order and nothing else in
/// the statement uses a parameter or reads a table.
fn split_at_values<'a>(
    tokens: &'a TokenCursor<'a>,
    parameter_count: usize,
) -> Option<(&'a [Token<'a>], &'a [Token<'a>])> {
    let start = tokens.find_clause(0, &["values", "("])?;
    let end = tokens.skip_group(start + 1) - 1;
    let (head, tail) = (&tokens[..start], &tokens[end + 1..]);
    let is_simple = |token: &Token| {
        !token.text.starts_with(['?', '$']) && !token.is_any(&["select", "from", "by"])
    };
    (tokens.count_row_parameters(start + 1) == Some(parameter_count)
        && head.first()?.is("insert")
        && tail
            .first()
            .is_none_or(|token| token.is_any(&["on", ";"]) || token.text.is_empty())
        && head.iter().chain(tail).all(is_simple))
    .then_some((head, tail))
}

/// Whether the conflict clause may give `column` another value than the inserted row's.
fn may_assign(clause: &[Token], column: &str) -> bool {
    let is_column = |token: &Token| unquote(token).eq_ignore_ascii_case(column);
    let mut assignments = clause
        .iter()
        .enumerate()
        .skip_while(|(_, token)| !token.is("set"));
    assignments.any(|(index, token)| {
        token.is_any(&["set", ","])
            && match &clause[index + 1..] {
                [name, equals, row, _, source, rest @ ..]
                    if equals.is("=")
                        && row.is("excluded")
                        && is_column(name)
                        && is_column(source) =>
                {
                    rest.first()
                        .is_some_and(|next| !next.is_any(&[",", "where", ";", ""]))
                }
                [first, ..] => first.is("(") || is_column(first),
                [] => false,
            }
    })
}

/// The constraint number and the name of each key column. `None` if rows can depend on each other
/// in another way: through a foreign key, or a collation.
fn read_keys(
    connection: &Connection,
    path: &[String],
) -> EngineResult<Option<Vec<(String, String)>>> {
    let sql = format!(
        "SELECT constraint_type, constraint_index, unnest(constraint_column_names) FROM {CONSTRAINTS_SQL} {CATALOG_FILTER}
         UNION ALL SELECT 'COLLATE', 0, NULL FROM system.main.duckdb_tables() {CATALOG_FILTER} AND sql ILIKE '%collate%'"
    );
    let mut keys = Vec::new();
    let parameters = Vec::from_iter(path.iter().map(String::as_str));
    for [kind, number, name] in connection.query_strings(&sql, &parameters)? {
        match kind.as_str() {
            "NOT NULL" | "CHECK" => {}
            "PRIMARY KEY" | "UNIQUE" => keys.push((number, name)),
            _ => return Ok(None),
        }
    }
    Ok(Some(keys))
}
