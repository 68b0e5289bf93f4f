//! Moves a session's settings and variables between connections, as values and not as the
//! statements that computed them.

use pagelayer_engine_protocol::reader::{
    MISSING_SCHEMA_MESSAGE, SEARCH_PATH_PREFIX, SNAPSHOT_SETTING,
};
use pagelayer_engine_protocol::types::*;

use crate::duckdb::Connection;
use crate::sql::{TokenCursor, unquote};

/// The statements that give a new connection the state of `connection`.
pub fn capture_settings(connection: &Connection) -> EngineResult<Vec<String>> {
    let mut statements = Vec::new();
    for (name, default) in [
        ("TimeZone", "UTC"),
        ("Calendar", "gregorian"),
        ("search_path", ""),
    ] {
        let sql = format!("SELECT system.main.current_setting('{name}')");
        for [value] in connection.query_strings(&sql, &[])? {
            if value != default {
                statements.push(format!("SET {name} = {}", quote_string(&value)));
            }
        }
    }
    let sql = "SELECT name, type FROM system.main.duckdb_variables() ORDER BY name";
    for [name, duckdb_type] in connection.query_strings(sql, &[])? {
        let literal = format_variable(connection, &name, &duckdb_type).ok_or_else(|| {
            EngineError::invalid(format!(
                "the variable {name} of type {duckdb_type} cannot be kept, because its text does not convert back to the same value"
            ))
        })?;
        statements.push(format!(
            "SET VARIABLE {} = {literal}",
            quote_identifier(&name)
        ));
    }
    Ok(statements)
}

/// A constant expression that equals the variable.
fn format_variable(connection: &Connection, name: &str, duckdb_type: &str) -> Option<String> {
    let evaluate = |expression: &str| {
        let rows = connection.query_text(&format!("SELECT {expression}"), &[]);
        rows.ok()?.pop()?.pop()
    };
    let variable = format!("system.main.getvariable({})", quote_string(name));
    let text = evaluate(&format!("CAST({variable} AS VARCHAR)"))?;
    let literal = match text {
        None if duckdb_type == "\"NULL\"" => return Some("NULL".to_owned()),
        None => format!("CAST(NULL AS {duckdb_type})"),
        Some(text) => format!("CAST({} AS {duckdb_type})", quote_string(&text)),
    };
    // The memory of IS NOT DISTINCT FROM doubles with each level of nested lists.
    let keys = [&literal, &variable]
        .map(|value| format!("system.main.create_sort_key({value}, 'ASC NULLS LAST')"));
    let is_equal = evaluate(&keys.join(" = "))??;
    (is_equal == "true").then_some(literal)
}

pub fn restore_settings(connection: &Connection, statements: &[String]) -> EngineResult<()> {
    statements.iter().try_for_each(|sql| match connection.run(sql) {
        Err(error) if !error.is_fatal() && sql.starts_with(SEARCH_PATH_PREFIX) => {
            Err(EngineError::invalid(format!(
                "{MISSING_SCHEMA_MESSAGE} `{sql}`, so select another snapshot or schema: {error}"
            )))
        }
        result => result.map(drop),
    })
}

/// For `SET snapshot = VALUE` the value, and for `RESET snapshot` none. `None` for other statements.
pub fn parse_snapshot_setting(cursor: &TokenCursor) -> Option<EngineResult<Option<String>>> {
    let index = cursor.skip(1, &["session"]);
    if !cursor.is_any_at(0, &["set", "reset"]) || !cursor.is_at(index, &[SNAPSHOT_SETTING]) {
        return None;
    }
    Some(match &cursor[index + 1..] {
        [] => Ok(None),
        [_, value] => Ok((!value.is("default")).then(|| unquote(value))),
        _ => Err(EngineError::invalid(format!(
            "the setting {SNAPSHOT_SETTING} needs a literal: an id, a tag, a time or 'latest'"
        ))),
    })
}
