//! Repairs an index that [`crate::writer::indexes`] cannot bind as it was created. With replayed writes such
//! an index prevents every checkpoint (journal/named-types.md), or every start.
//!
//! The transaction that drops an index also creates a view that records it. `status` reports that
//! view, and [`crate::writer::index_records`] refuses the writes that a UNIQUE index would have checked.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use pagelayer_duckdb_format::Header;
use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use crate::catalog::entries::{QueryFormatter, list_entries};
use crate::catalog::{get_items, get_path, get_plan};
use crate::duckdb::{Connection, Instance};
use crate::statement_cache::CatalogChange;
use crate::writer::index_records::{list_records, start_record_creation};
use crate::writer::indexes::keys::{
    find_connection_function, find_unstable_conversion, find_version_dependent_type,
    list_column_names,
};
use crate::writer::indexes::{bind_indexes, connect_to_table, retain_connection};

/// One row for each expression. DuckDB puts all but a column in parentheses.
const EXPRESSIONS_SQL: &str =
    "SELECT schema_name, table_name, index_name, sql, comment, unnest(expressions::VARCHAR[])
    FROM system.main.duckdb_indexes() WHERE system.main.contains(expressions, '(')";

struct Index {
    schema: String,
    table: String,
    name: String,
    statement: String,
    comment: String,
    /// Binds all its expressions.
    query: String,
}

/// Drops the unbindable indexes of the table that `checkpoint_error` names, and rebuilds those whose
/// types it finds. Returns whether it dropped one.
pub fn repair_indexes(instance: &Instance, checkpoint_error: &EngineError) -> EngineResult<bool> {
    let mut dropped_indexes = Vec::new();
    for index in list_indexes(&instance.connect()?)? {
        if !(checkpoint_error.message).contains(&format!("on table \"{}\" has", index.table)) {
            continue;
        }
        let (connection, _) = connect_to_table(instance, &index.schema, &index.table)?;
        if let Err(error) = index.bind_expressions(&connection)
            && error.has_cause(ErrorCause::MissingType)
        {
            index.replace_with_record(&connection, &error, false)?;
            dropped_indexes.push((index, error));
        }
    }
    bind_indexes(instance)?;
    for (index, error) in &dropped_indexes {
        let name = index.format_name(&index.name);
        crate::print_error(&match index.rebuild(instance) {
            Ok(()) => format!("rebuilt index {name}, which prevented every checkpoint: {error}"),
            Err(error) if error.is_fatal() => return Err(error),
            Err(rebuild_error) => format!(
                "dropped index {name}, which prevented every checkpoint: {error}. It was `{}`, and cannot be rebuilt: {rebuild_error}",
                index.statement
            ),
        });
    }
    Ok(!dropped_indexes.is_empty())
}

/// Repairs the unstable indexes, and repeats each rebuild that failed or was interrupted at an earlier
/// start. Call it before the indexes are bound.
pub fn repair_unstable_indexes(instance: &Instance, database_file: &Path) -> EngineResult<()> {
    let records = list_records(&instance.connect()?)?;
    let mut rebuilt_indexes = drop_unstable_indexes(instance, database_file)?;
    for record in records {
        let Some(comment) = record.rebuild_comment else {
            continue;
        };
        let (connection, _) = connect_to_table(instance, &record.schema, &record.table)?;
        let index = Index {
            schema: record.schema,
            table: record.table,
            name: record.index_name,
            statement: record.statement,
            comment,
            query: String::new(),
        };
        rebuilt_indexes.push((index, connection));
    }
    if !rebuilt_indexes.is_empty() {
        // CREATE INDEX may bind the table's other indexes.
        bind_indexes(instance)?;
    }
    for (index, connection) in rebuilt_indexes {
        let name = index.format_name(&index.name);
        match index.create(&connection) {
            Ok(()) => {
                retain_connection(connection);
                crate::print_error(&format!("rebuilt index {name}"));
            }
            Err(error) if error.is_fatal() => return Err(error),
            Err(error) => crate::print_error(&format!(
                "cannot rebuild index {name}; if it is UNIQUE, its table accepts only deletes: {error}"
            )),
        }
    }
    Ok(())
}

/// Drops each index whose stored keys may differ from those that it would compute now: binding it
/// fails fatally at a replayed delete. An imported file can have one, as can a database of release 0.3.0.
/// Returns the indexes to build again, each with a connection that can build it.
fn drop_unstable_indexes(
    instance: &Instance,
    database_file: &Path,
) -> EngineResult<Vec<(Index, Connection)>> {
    let connection = instance.connect()?;
    // A field access is listed as a plain column if its struct has the table's name.
    let sql = "SELECT 1 FROM system.main.duckdb_indexes() AS indexes
        JOIN system.main.duckdb_tables() AS tables USING (table_oid)
        WHERE system.main.contains(expressions, '(') OR system.main.len(system.main.string_split(
            system.main.lower(system.main.replace(tables.sql, '\"', '')),
            system.main.lower(system.main.replace(tables.table_name, '\"', '')))) > 2";
    // The join formats every table's definition, which a failover would wait for.
    let has_indexes =
        connection.has_rows("FROM system.main.duckdb_indexes() SELECT 1 LIMIT 1", &[])?;
    if !has_indexes || !connection.has_rows(sql, &[])? {
        return Ok(Vec::new());
    }
    let entries = list_entries(&connection, &["TABLE_ENTRY", "INDEX_ENTRY"])?;
    let formatter = QueryFormatter::new()?;
    // A gateway creates this schema with its first write.
    let sql =
        "SELECT 1 FROM system.main.duckdb_schemas() WHERE database_name = $1 AND schema_name = $2";
    let is_imported = !connection.has_rows(sql, &[connection.get_catalog(), PROTECTED_SCHEMA])?;
    let may_have_old_keys = is_imported && !is_created_as_version_2(database_file);
    let mut rebuilt_indexes = Vec::new();
    for entry in entries
        .iter()
        .filter(|entry| entry["type"] == "INDEX_ENTRY")
    {
        let Some(index) = Index::from_entry(&connection, &formatter, entry) else {
            continue;
        };
        let (connection, _) = connect_to_table(instance, &index.schema, &index.table)?;
        let added_column = find_added_column(&entries, entry, connection.get_catalog());
        let keys = get_plan(&connection, &index.query)?
            .map_or(Value::Null, |mut plan| plan["expressions"].take());
        let function = find_connection_function(&keys);
        let (cause, is_rebuilt) = if let Some(column) = added_column {
            let cause =
                format!("its expression now names the column {column}, which was added later");
            (cause, false)
        } else if let Some(function) = function {
            let cause = format!("it calls {function}(), which DuckDB cannot compute in a commit");
            (cause, false)
        } else if let Some(conversion) = find_unstable_conversion(&keys) {
            let cause =
                format!("it uses {conversion}, so its keys can depend on a session's time zone");
            (cause, entry["constraint_type"] == "UNIQUE")
        } else if may_have_old_keys && let Some(key_type) = find_version_dependent_type(&keys) {
            let cause = format!(
                "it computes a {key_type}, for which the imported file may hold the keys of an older DuckDB"
            );
            (cause, true)
        } else {
            continue;
        };
        index.replace_with_record(&connection, &EngineError::invalid(&cause), is_rebuilt)?;
        let name = index.format_name(&index.name);
        crate::print_error(&format!("dropped index {name}, because {cause}"));
        if is_rebuilt {
            rebuilt_indexes.push((index, connection));
        }
    }
    Ok(rebuilt_indexes)
}

/// No older DuckDB can have written such a file. An upgrade to storage version 2.0 keeps the old keys.
fn is_created_as_version_2(database_file: &Path) -> bool {
    let mut headers = [0; 3 * 4096];
    let result = File::open(database_file).and_then(|mut file| file.read_exact(&mut headers));
    result.is_ok() && Header::parse(&headers).is_ok_and(|header| header.has_version_marker)
}

/// A column that `index` names, although it follows all columns that the index was created on.
fn find_added_column<'a>(entries: &[Value], index: &'a Value, catalog: &str) -> Option<&'a str> {
    let table = entries.iter().find(|entry| {
        entry["type"] == "TABLE_ENTRY"
            && entry["table"] == index["table"]
            && get_path(entry).get(1) == get_path(index).get(1)
    })?;
    let column_ids = get_items(&index["column_ids"]).iter();
    let last_column_id = column_ids.filter_map(Value::as_u64).max()?;
    let later_columns = (get_items(&table["columns"]["columns"]).iter())
        .filter(|column| column["category"] != "GENERATED")
        .skip(last_column_id as usize + 1);
    let later_names = Vec::from_iter(later_columns.filter_map(|column| column["name"].as_str()));
    (list_column_names(index, catalog).into_iter()).find(|name| {
        later_names
            .iter()
            .any(|other| other.eq_ignore_ascii_case(name))
    })
}

fn list_indexes(connection: &Connection) -> EngineResult<Vec<Index>> {
    let mut expressions = BTreeMap::<_, Vec<_>>::new();
    for [key @ .., expression] in connection.query_strings::<6>(EXPRESSIONS_SQL, &[])? {
        expressions.entry(key).or_default().push(expression);
    }
    let create_index = |(key, expressions): ([String; 5], Vec<String>)| {
        let [schema, table, name, statement, comment] = key;
        let path = [connection.get_catalog(), &schema, &table].map(quote_identifier);
        let query = format!("SELECT {} FROM {}", expressions.join(", "), path.join("."));
        Index {
            schema,
            table,
            name,
            statement,
            comment,
            query,
        }
    };
    Ok(expressions.into_iter().map(create_index).collect())
}

impl Index {
    fn from_entry(
        connection: &Connection,
        formatter: &QueryFormatter,
        entry: &Value,
    ) -> Option<Self> {
        let (&[_, schema, name], Some(table)) = (&get_path(entry)[..], entry["table"].as_str())
        else {
            return None;
        };
        let format_expression =
            |tree| Some(format!("({})", formatter.format_expression(tree).ok()?));
        let trees = get_items(&entry["parsed_expressions"]).iter();
        let expressions = Option::<Vec<_>>::from_iter(trees.map(format_expression))?.join(", ");
        let path = [connection.get_catalog(), schema, table].map(quote_identifier);
        let modifier = if entry["constraint_type"] == "UNIQUE" {
            "UNIQUE "
        } else {
            ""
        };
        Some(Self {
            schema: schema.to_owned(),
            table: table.to_owned(),
            name: name.to_owned(),
            statement: format!(
                "CREATE {modifier}INDEX {} ON {} ({expressions})",
                quote_identifier(name),
                path[1..].join(".")
            ),
            comment: entry["comment"]["value"]
                .as_str()
                .unwrap_or_default()
                .to_owned(),
            query: format!("SELECT {expressions} FROM {}", path.join(".")),
        })
    }

    fn format_name(&self, name: &str) -> String {
        [&self.schema, name].map(quote_identifier).join(".")
    }

    fn format_path(&self, connection: &Connection, name: &str) -> String {
        let catalog = quote_identifier(connection.get_catalog());
        format!("{catalog}.{}", self.format_name(name))
    }

    fn format_record_path(&self, connection: &Connection) -> String {
        self.format_path(connection, &format!("{DROPPED_INDEX_PREFIX}{}", self.name))
    }

    fn bind_expressions(&self, connection: &Connection) -> EngineResult<()> {
        connection
            .bind(&connection.parse_one(&self.query)?)
            .map(drop)
    }

    fn replace_with_record(
        &self,
        connection: &Connection,
        error: &EngineError,
        is_rebuilt_at_start: bool,
    ) -> EngineResult<()> {
        let mut columns = vec![("statement", &self.statement), ("cause", &error.message)];
        if self.statement.starts_with("CREATE UNIQUE ") {
            columns.push(("table_name", &self.table));
        }
        if is_rebuilt_at_start {
            columns.push(("rebuild_comment", &self.comment));
        }
        let format_column =
            |(name, text): (&str, &String)| format!("{} AS {name}", quote_string(text));
        let _change = start_record_creation();
        let sql = format!(
            "BEGIN; DROP INDEX {};
            CREATE OR REPLACE VIEW {} AS SELECT {}; COMMIT",
            self.format_path(connection, &self.name),
            self.format_record_path(connection),
            Vec::from_iter(columns.into_iter().map(format_column)).join(", "),
        );
        connection.run(&sql).map(drop)
    }

    /// Creates it again if exactly one more schema on the search path resolves its types. Binding
    /// the stored index instead would trust keys that another type of that name may have encoded.
    fn rebuild(&self, instance: &Instance) -> EngineResult<()> {
        let connection = instance.connect()?;
        let catalog = connection.get_catalog();
        let sql = "SELECT DISTINCT schema_name FROM system.main.duckdb_types()
            WHERE database_name = $1 AND NOT internal";
        let mut settings = Vec::new();
        for [schema] in connection.query_strings(sql, &[catalog])? {
            let entries = [&self.schema, "main", &schema]
                .map(|schema| [catalog, schema].map(quote_identifier).join("."));
            let setting = format!("SET search_path = {}", quote_string(&entries.join(",")));
            connection.run(&setting)?;
            if self.bind_expressions(&connection).is_ok() {
                settings.push(setting);
            }
        }
        let [setting] = &settings[..] else {
            return Err(EngineError::invalid(format!(
                "{} schemas have its types, expected 1",
                settings.len()
            )));
        };
        connection.run(setting)?;
        self.create(&connection)
    }

    /// Replaces its record.
    fn create(&self, connection: &Connection) -> EngineResult<()> {
        let record_path = self.format_record_path(connection);
        connection.parse_one(&self.statement)?;
        let _change = CatalogChange::start();
        connection.run(&format!("BEGIN; DROP VIEW {record_path}"))?;
        connection.run(&self.statement)?;
        connection.run("COMMIT")?;
        if !self.comment.is_empty() {
            let path = self.format_path(connection, &self.name);
            connection.run(&format!(
                "COMMENT ON INDEX {path} IS {}",
                quote_string(&self.comment)
            ))?;
        }
        Ok(())
    }
}
