//! Finds the sequences that a statement may use, so that the gateway logs and locks only those.

use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use super::builtins::SEQUENCE_FUNCTIONS;
use super::references::{Reference, normalize_name};
use crate::catalog::get_items;
use crate::duckdb::Connection;

/// The references of the unbound expressions in `value`: their calls, and their sequences.
pub fn list_expression_references(value: &Value) -> Vec<Reference> {
    let fields = value.as_object().into_iter().flat_map(|map| map.values());
    let nested_values = fields.chain(get_items(value));
    let mut references = Vec::from_iter(nested_values.flat_map(list_expression_references));
    if let Some(name) = value["function_name"].as_str().map(normalize_name) {
        if SEQUENCE_FUNCTIONS.contains(&name.as_str()) {
            let literal = value["arguments"][0]["expression"]["literal"]["text"].as_str();
            references.push(Reference::Sequence(literal.unwrap_or_default().to_owned()));
        }
        references.push(Reference::Call(name));
    }
    references
}

/// Each sequence that one of `arguments` names under some search path. `None` if one names none, as
/// a computed argument does.
pub fn resolve_sequences(
    connection: &Connection,
    arguments: &[String],
) -> EngineResult<Option<Vec<TableName>>> {
    let sql =
        "SELECT database_name, schema_name, sequence_name FROM system.main.duckdb_sequences()";
    let rows = connection.query_strings::<3>(sql, &[])?;
    let mut sequences = Vec::new();
    for argument in arguments.iter().map(|argument| normalize_name(argument)) {
        let previous_count = sequences.len();
        for [catalog, schema, name] in &rows {
            let spellings = [
                name.clone(),
                format!("{schema}.{name}"),
                format!("{catalog}.{name}"),
                format!("{catalog}.{schema}.{name}"),
            ];
            if spellings
                .iter()
                .any(|text| normalize_name(text) == argument)
            {
                sequences.push(TableName::new(catalog, schema, name));
            }
        }
        if sequences.len() == previous_count {
            return Ok(None);
        }
    }
    Ok(Some(sequences).filter(|sequences| !sequences.is_empty()))
}

/// Refuses `sql` if the binder evaluates `nextval`, as in an argument of `range()`. The guard binds a
/// statement several times, so it would get other rows than in DuckDB. Needs an open transaction.
pub fn check_bound_calls(connection: &Connection, sql: &str) -> EngineResult<()> {
    const MARKER: &str = "the binder has called nextval";
    // It shadows the function, also in views and macros.
    connection.run(&format!(
        "CREATE TEMPORARY MACRO nextval(name) AS system.main.error('{MARKER}')::BIGINT"
    ))?;
    let query = "SELECT system.main.json_extract_string(system.main.json_serialize_plan(?::VARCHAR), '$.error_message')";
    let message = connection.query_value(query, &[sql]);
    let removal = connection.run("DROP MACRO temp.main.nextval");
    if !message?.is_some_and(|message| message.ends_with(MARKER)) {
        return removal.map(drop);
    }
    // A read-only database refuses every use of the sequence, so its error takes precedence.
    super::mark_transaction_as_writing(connection)?;
    Err(EngineError::invalid(
        "a table function's argument cannot call nextval(), because it would advance the sequence several times: fetch the value first, and pass it as a parameter",
    ))
}
