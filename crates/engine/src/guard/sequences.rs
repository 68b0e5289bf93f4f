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
