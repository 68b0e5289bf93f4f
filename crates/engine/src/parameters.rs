//! Replaces the parameters of a query by constants, because `json_serialize_plan` takes none.
//!
//! The replacement is made in DuckDB's syntax tree. In the text it would change the parse of
//! `x IN ?`, and would have to imitate DuckDB's numbering of `?`.

use arrow::array::RecordBatch;
use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use crate::catalog::{get_items, serialize_query};
use crate::duckdb::{Connection, Input};

/// Bounds the copies of a long value whose parameter has many uses.
const MAX_CONSTANT_BYTES: usize = 16 << 20;

/// For each value, a constant that binds as that parameter does: text as an untyped literal.
pub fn format_constants(connection: &Connection, batch: RecordBatch) -> EngineResult<Vec<String>> {
    let items = Vec::from_iter((0..batch.num_columns()).map(|index| {
        if batch.column(index).data_type().is_null() {
            return "'\"NULL\"', NULL::VARCHAR, true".to_owned();
        }
        let text = format!("CAST(c{index} AS VARCHAR)");
        format!("system.main.typeof(c{index}), {text}, system.main.cast_to_type({text}, c{index}) IS NOT DISTINCT FROM c{index}")
    }));
    let input = Input::register(batch.into())?;
    let row = (connection.query_text(
        &format!("SELECT {} FROM {}", items.join(", "), input.to_sql()),
        &[],
    )?)
    .concat();
    let format_constant = |fields: &[Option<String>]| match fields {
        [Some(data_type), text, Some(is_exact)] if is_exact == "true" => Ok(match text {
            Some(text) if data_type == "VARCHAR" => quote_string(text),
            Some(text) => format!("CAST({} AS {data_type})", quote_string(text)),
            None if data_type == "\"NULL\"" => "NULL".to_owned(),
            // DuckDB binds it as a string literal, which in SQL cannot be NULL.
            None if data_type == "VARCHAR" => {
                return Err(EngineError::invalid("a text parameter is NULL"));
            }
            None => format!("CAST(NULL AS {data_type})"),
        }),
        _ => Err(EngineError::invalid(
            "a parameter's text does not convert back to its value",
        )),
    };
    row.chunks(3).map(format_constant).collect()
}

pub struct BoundQuery {
    pub sql: String,
    /// The syntax tree of `sql`, with the positions of its nodes.
    pub syntax: Value,
    /// The syntax tree that `sql` was printed from.
    expected_syntax: Value,
}

impl BoundQuery {
    /// `constants` has one item for each of `names`.
    pub fn new(
        connection: &Connection,
        sql: &str,
        names: &[String],
        constants: &[String],
    ) -> EngineResult<Self> {
        let parse = |sql: &str| parse_query(connection, sql);
        let mut expected_syntax = parse(sql)?;
        let constant_query = parse(&format!("SELECT {}", constants.join(", ")))?;
        let nodes = get_items(&constant_query["statements"][0]["node"]["select_list"]);
        let mut constant_bytes = 0;
        replace_parameters(&mut expected_syntax, &mut |name| {
            let index = (names.iter()).position(|other| other.eq_ignore_ascii_case(name))?;
            constant_bytes += constants.get(index)?.len();
            (nodes.get(index).cloned()).filter(|_| constant_bytes <= MAX_CONSTANT_BYTES)
        })
        .ok_or_else(|| {
            EngineError::invalid(format!(
                "the parameters, counted once for each use, exceed {MAX_CONSTANT_BYTES} bytes"
            ))
        })?;
        expected_syntax["statements"][0]["named_param_map"] = Value::Array(Vec::new());
        Self::from_syntax(connection, expected_syntax)
    }

    pub fn from_syntax(connection: &Connection, expected_syntax: Value) -> EngineResult<Self> {
        let sql = print_query(connection, &expected_syntax)?;
        Ok(Self {
            syntax: parse_query(connection, &sql)?,
            sql,
            expected_syntax,
        })
    }

    /// Whether DuckDB parses its own print as the tree that it printed.
    pub fn is_exact(&self) -> bool {
        is_same_syntax(&self.expected_syntax, &self.syntax)
    }
}

pub fn print_query(connection: &Connection, syntax: &Value) -> EngineResult<String> {
    let sql = "SELECT system.main.json_deserialize_sql(?::VARCHAR)";
    Ok((connection.query_value(sql, &[&syntax.to_string()])?).unwrap_or_default())
}

pub fn parse_query(connection: &Connection, sql: &str) -> EngineResult<Value> {
    serialize_query(connection, sql)?
        .ok_or_else(|| EngineError::invalid("DuckDB cannot serialize the query's syntax"))
}

/// `None` if `get_constant` returns it.
fn replace_parameters(
    node: &mut Value,
    get_constant: &mut impl FnMut(&str) -> Option<Value>,
) -> Option<()> {
    match node {
        Value::Object(fields) if fields.get("class").is_some_and(|name| name == "PARAMETER") => {
            let mut constant = get_constant(fields.get("identifier")?.as_str()?)?;
            constant["alias"] = fields.get_mut("alias")?.take();
            *node = constant;
            Some(())
        }
        Value::Object(fields) => {
            (fields.values_mut()).try_for_each(|child| replace_parameters(child, get_constant))
        }
        Value::Array(items) => {
            (items.iter_mut()).try_for_each(|child| replace_parameters(child, get_constant))
        }
        _ => Some(()),
    }
}

/// Ignores the positions in the text.
fn is_same_syntax(left: &Value, right: &Value) -> bool {
    match (left, right) {
        (Value::Object(left), Value::Object(right)) => {
            left.len() == right.len()
                && left.iter().all(|(key, value)| {
                    key.starts_with("query_location")
                        || (right.get(key)).is_some_and(|other| is_same_syntax(value, other))
                })
        }
        (Value::Array(left), Value::Array(right)) => {
            left.len() == right.len()
                && (left.iter().zip(right)).all(|(left, right)| is_same_syntax(left, right))
        }
        _ => left == right,
    }
}
