//! Reads DuckDB's catalog and plans. It knows nothing of partitioned tables.

pub mod entries;
pub mod plain_tables;

use pagelayer_engine_protocol::constraints::CONSTRAINTS_SQL;
use pagelayer_engine_protocol::types::*;
use serde::Deserialize;
use serde_json::Value;

use crate::duckdb::Connection;
use crate::memory::memory_ceiling::create_allocation_error;

/// Selects one table in a catalog function. The parameters are the parts of its path.
pub const CATALOG_FILTER: &str =
    "WHERE database_name = $1 AND schema_name = $2 AND table_name = $3";

/// A subquery for the tables that have an index of CREATE INDEX. It never omits one. It also lists a
/// table whose index has an uncommitted CREATE or DROP, because `index_count` is not transactional.
///
/// `index_count` counts bound and unbound indexes, including one for each key in the table's `sql`.
pub const INDEXED_TABLES_SQL: &str = "(
    SELECT database_name, schema_name, table_name FROM system.main.duckdb_tables()
    WHERE CASE WHEN index_count > 0 THEN index_count > system.main.len(system.main.list_filter(
        system.main.json_extract_string(system.main.pagelayer_constraints(sql), '$[*].constraint_type'),
        lambda constraint_type: constraint_type <> 'CHECK'
    )) END
)";

pub fn resolve_new_table(
    connection: &Connection,
    table: &TableReference,
) -> EngineResult<TableName> {
    if let Some(catalog) = &table.catalog {
        let schema = table.schema.as_deref().unwrap_or("main");
        return Ok(TableName::new(catalog, schema, &table.name));
    }
    let sql = "SELECT system.main.current_database(), system.main.current_schema()";
    let [default_catalog, default_schema] = &connection.query_strings(sql, &[])?[0];
    let (catalog, schema) = match table.schema.as_deref() {
        // As in SQL, a single qualifier may name a catalog.
        Some(name)
            if name.eq_ignore_ascii_case("temp") || name.eq_ignore_ascii_case(default_catalog) =>
        {
            (name, "main")
        }
        schema => (default_catalog.as_str(), schema.unwrap_or(default_schema)),
    };
    Ok(TableName::new(catalog, schema, &table.name))
}

/// All but `has_non_constant_defaults`, `inserts_need_checkpoint` and `max_append_row_bytes`. It has no
/// columns if the table was dropped meanwhile.
pub fn read_definition(connection: &Connection, path: &[String]) -> EngineResult<TableDefinition> {
    let name = TableName::new(&path[0], &path[1], &path[2]);
    // One statement, so that all parts come from one version of the catalog.
    let sql = format!(
        "SELECT 'COLUMN', column_name, data_type, is_nullable, column_default, is_generated, column_index
             FROM system.main.duckdb_columns() {CATALOG_FILTER}
         UNION ALL SELECT constraint_type, NULL, NULL, NULL, NULL, NULL, 0 FROM {CONSTRAINTS_SQL} {CATALOG_FILTER}
         UNION ALL SELECT 'INDEX', NULL, NULL, NULL, NULL, NULL, 0 FROM {INDEXED_TABLES_SQL} {CATALOG_FILTER}
         UNION ALL SELECT 'TRIGGER', NULL, NULL, NULL, NULL, NULL, 0 FROM system.main.duckdb_triggers() {CATALOG_FILTER}
         ORDER BY 7"
    );
    let mut definition = TableDefinition::new(name, Vec::new());
    for row in query_catalog(connection, &sql, path)? {
        let get_text = |index: usize| row[index].as_deref().unwrap_or_default();
        match get_text(0) {
            "COLUMN" if get_text(5) == "true" => definition.has_generated_columns = true,
            "COLUMN" => definition.columns.push(ColumnDescription {
                name: get_text(1).to_owned(),
                duckdb_type: get_text(2).to_owned(),
                is_nullable: get_text(3) == "true",
                default_expression: row[4].clone(),
            }),
            "NOT NULL" => {}
            "CHECK" => definition.has_checks = true,
            "INDEX" => definition.has_indexes = true,
            "TRIGGER" => definition.has_triggers = true,
            _ => definition.has_keys = true,
        }
    }
    Ok(definition)
}

/// The column names of a table or a view, or none if it is missing. Binds no generated column, and
/// does not bind a view again.
pub fn list_columns(connection: &Connection, table: &TableName) -> EngineResult<Vec<String>> {
    let sql = "SELECT database_name, schema_name, table_name, column_name
        FROM system.main.duckdb_columns() WHERE system.main.lower(table_name) = system.main.lower($1)";
    let rows = connection.query_strings(sql, &[&table.name])?.into_iter();
    Ok(Vec::from_iter(rows.filter_map(
        |[catalog, schema, name, column]| {
            (TableName::new(&catalog, &schema, &name) == *table).then_some(column)
        },
    )))
}

/// 0 if the query has no row.
pub fn query_number(connection: &Connection, sql: &str) -> EngineResult<u64> {
    let text = connection.query_value(sql, &[])?;
    text.map_or(Ok(0), |text| {
        text.parse().map_err(|error| {
            EngineError::invalid(format!(
                "`{sql}` returned {text:?}, which is no count: {error}"
            ))
        })
    })
}

/// Runs a query that has `CATALOG_FILTER`.
pub fn query_catalog(
    connection: &Connection,
    sql: &str,
    path: &[String],
) -> EngineResult<Vec<Vec<Option<String>>>> {
    connection.query_text(sql, &Vec::from_iter(path.iter().map(String::as_str)))
}

/// The table's CREATE statement from its first parenthesis on: columns, defaults and constraints.
pub fn read_column_definitions(connection: &Connection, path: &[String]) -> EngineResult<String> {
    let sql = format!("SELECT sql FROM system.main.duckdb_tables() {CATALOG_FILTER}");
    let statement = query_catalog(connection, &sql, path)?.concat().pop();
    let statement = statement.flatten().unwrap_or_default();
    let tokens = connection.tokenize(&statement)?;
    let parenthesis = tokens.iter().find(|token| token.is("("));
    Ok(statement[parenthesis.map_or(0, |token| token.range.start)..].to_owned())
}

/// Copies the comments of the table at `path` to another table or a view.
pub fn copy_comments(
    connection: &Connection,
    path: &[String],
    object_type: &str,
    name_sql: &str,
) -> EngineResult<()> {
    let sql = format!(
        "SELECT NULL, comment FROM system.main.duckdb_tables() {CATALOG_FILTER} AND comment IS NOT NULL
         UNION ALL SELECT column_name, comment FROM system.main.duckdb_columns() {CATALOG_FILTER} AND comment IS NOT NULL"
    );
    for row in query_catalog(connection, &sql, path)? {
        let target = match &row[0] {
            Some(column) => format!("COLUMN {name_sql}.{}", quote_identifier(column)),
            None => format!("{object_type} {name_sql}"),
        };
        connection.run(&format!(
            "COMMENT ON {target} IS {}",
            quote_string(row[1].as_deref().unwrap_or_default())
        ))?;
    }
    Ok(())
}

/// `None` if DuckDB cannot bind or serialize the statement as one plan.
pub fn get_plan(connection: &Connection, sql: &str) -> EngineResult<Option<Value>> {
    let query = "SELECT system.main.json_serialize_plan(?::VARCHAR, skip_null := true, skip_empty := true, skip_default := true)";
    let reply = query_json(connection, query, sql)?;
    Ok(reply.and_then(|mut reply| reply.pointer_mut("/plans/0").map(Value::take)))
}

/// The syntax tree of a query that selects `expression`.
pub fn serialize_expression(connection: &Connection, expression: &str) -> EngineResult<Value> {
    serialize_query(connection, &format!("SELECT {expression}"))?
        .ok_or_else(|| EngineError::invalid(format!("DuckDB cannot parse `{expression}`")))
}

/// The syntax tree of `sql`. `None` unless DuckDB parses it as a SELECT.
pub fn serialize_query(connection: &Connection, sql: &str) -> EngineResult<Option<Value>> {
    let query = "SELECT system.main.json_serialize_sql(?::VARCHAR)";
    let sql = connection.number_parameters(sql);
    Ok(query_json(connection, query, &sql)?.filter(|reply| reply["error"] == false))
}

/// `None` if the result of `query` for the parameter `sql` is not JSON.
fn query_json(connection: &Connection, query: &str, sql: &str) -> EngineResult<Option<Value>> {
    let text = connection.query_value(query, &[sql])?.unwrap_or_default();
    match parse_json(&text) {
        // DuckDB's serializing functions return every error as their value.
        Some(reply)
            if (reply["error_type"].as_str()).is_some_and(|name| name == "out of memory") =>
        {
            Err(create_allocation_error())
        }
        reply => Ok(reply),
    }
}

pub fn parse_json(text: &str) -> Option<Value> {
    let mut deserializer = serde_json::Deserializer::from_str(text);
    // DuckDB bounds the depth, and connection threads have a large stack.
    deserializer.disable_recursion_limit();
    let reply = match Value::deserialize(&mut deserializer) {
        Ok(reply) => Ok(reply),
        // DuckDB writes non-finite constants as bare words.
        Err(_) => serde_json::from_str(&replace_non_finite_numbers(text)),
    };
    reply.ok()
}

fn replace_non_finite_numbers(text: &str) -> String {
    [":NaN", ":-Infinity", ":Infinity"]
        .iter()
        .fold(text.to_owned(), |text, word| {
            text.replace(&format!("\"value\"{word}"), "\"value\":0")
        })
}

/// The name of the view that `view` resolves to, without binding the view's query.
pub fn resolve_view(
    connection: &Connection,
    view: &TableReference,
) -> EngineResult<Option<TableName>> {
    let plan = get_plan(
        connection,
        &format!("DROP VIEW IF EXISTS {}", view.to_sql()),
    )?;
    Ok(plan.and_then(|plan| create_table_name(&get_path(&plan["info"]))))
}

pub fn get_path(info: &Value) -> Vec<&str> {
    let parts = info["qualified_name"]["path"].as_array();
    parts
        .into_iter()
        .flatten()
        .filter_map(Value::as_str)
        .filter(|part| !part.is_empty())
        .collect()
}

pub fn create_table_name<S: AsRef<str>>(path: &[S]) -> Option<TableName> {
    match path {
        [catalog, schema, name] => Some(TableName::new(
            catalog.as_ref(),
            schema.as_ref(),
            name.as_ref(),
        )),
        _ => None,
    }
}

pub fn get_items(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

/// Visits each JSON object in `node`.
pub fn visit_nodes<'a>(node: &'a Value, visit: &mut impl FnMut(&'a Value)) {
    if let Some(fields) = node.as_object() {
        visit(node);
        fields.values().for_each(|child| visit_nodes(child, visit));
    }
    (get_items(node).iter()).for_each(|child| visit_nodes(child, visit));
}

/// The type of an expression in a plan.
pub fn get_type(expression: &Value) -> &Value {
    (expression.get("return_type")).unwrap_or(&expression["value"]["type"])
}

/// The indexes of the stored columns that this write operator updates in place.
pub fn list_updated_columns(node: &Value) -> impl Iterator<Item = &Value> {
    let actions = (get_items(&node["actions"]).iter()).flat_map(|entry| get_items(&entry["value"]));
    (actions.chain([node]))
        .filter(|update| update["update_is_del_and_insert"] != true)
        .flat_map(|update| get_items(&update["columns"]))
}

/// The columns that this operator updates in place, with their indexes among all columns.
pub fn list_updated_definitions(node: &Value) -> Vec<(usize, &Value)> {
    let stored_columns: Vec<_> = (get_items(&node["table_info"]["columns"]["columns"])
        .iter()
        .enumerate())
    .filter(|(_, column)| column["category"] != "GENERATED")
    .collect();
    list_updated_columns(node)
        .filter_map(|index| stored_columns.get(index.as_u64()? as usize).copied())
        .collect()
}

/// The row id of the first row that a transaction inserts into a table, until it commits.
pub const FIRST_UNCOMMITTED_ROW_ID: u64 = 36_028_797_018_960_000;
