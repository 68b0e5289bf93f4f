//! Serializes the bound plan of an approved query, with the values of its parameters.

use std::collections::BTreeSet;

use arrow::array::RecordBatch;
use pagelayer_engine_protocol::reader::SerializedPlan;
use pagelayer_engine_protocol::types::*;

use crate::duckdb::{Connection, Signature};
use crate::guard::ApprovedStatement;
use crate::parameters::{BoundQuery, format_constants};

/// A longer query is mostly literals, and serializing it would take longer than reuse can save.
const MAX_SQL_BYTES: usize = 64 << 10;

/// Also returns the query that it has bound, if that has values for parameters.
pub fn serialize_plan(
    connection: &Connection,
    sql: &str,
    approved: &ApprovedStatement,
    parameters: Option<RecordBatch>,
    is_optimized: bool,
) -> EngineResult<(SerializedPlan, Option<BoundQuery>)> {
    check_size(sql.len())?;
    let names = approved.statement.get_parameter_names()?;
    let list_names = |signature: &Signature| {
        Vec::from_iter(signature.columns.iter().map(|column| column.name.clone()))
    };
    // DuckDB gives this name to the result of a query that it cannot bind without the values.
    let bound_names =
        (approved.signature.as_ref().map(list_names)).filter(|names| names != &["unknown"]);
    let bound_query = match parameters.filter(|batch| batch.num_columns() > 0) {
        None if names.is_empty() => None,
        Some(batch) if batch.num_rows() == 1 && batch.num_columns() == names.len() => {
            let constants = format_constants(connection, batch)?;
            // A parameter can keep the type of its context, where the literal NULL loses it.
            if constants.iter().any(|constant| constant == "NULL") {
                return Err(EngineError::invalid("a parameter is NULL, and has no type"));
            }
            // `SELECT a + ? ... GROUP BY a + ?` is an error, but not with two equal constants.
            if bound_names.is_none() && BTreeSet::from_iter(&constants).len() < constants.len() {
                return Err(EngineError::invalid(
                    "two parameters have equal values, and one parameter needs a cast",
                ));
            }
            check_size(constants.iter().map(String::len).sum())?;
            let query = BoundQuery::new(connection, sql, &names, &constants)?;
            if !query.is_exact() {
                return Err(EngineError::invalid(
                    "DuckDB cannot print the query exactly with the values of its parameters",
                ));
            }
            Some(query)
        }
        _ => {
            return Err(EngineError::invalid(
                "the query has no single row of parameters",
            ));
        }
    };
    let sql = bound_query.as_ref().map_or(sql, |query| &query.sql);
    check_size(sql.len())?;
    let rebound_signature;
    let signature = match &approved.signature {
        Some(signature) if names.is_empty() => signature,
        _ => {
            rebound_signature = connection.bind(&connection.parse_one(sql)?)?;
            (rebound_signature.as_ref())
                .ok_or_else(|| EngineError::invalid("the query has no result types"))?
        }
    };
    let column_names = match bound_names {
        Some(names) => names,
        // A name that shows a parameter's value would differ from the client's.
        None => Some(list_names(signature))
            .filter(|names| {
                !names
                    .iter()
                    .any(|name| name.contains('\'') || name.contains("NULL"))
            })
            .ok_or_else(|| EngineError::invalid("a result column with a parameter has no alias"))?,
    };
    let query = format!(
        "SELECT system.main.json_serialize_plan({}, optimize := {is_optimized}), system.main.epoch_us(system.main.now())",
        quote_string(sql)
    );
    let [json, now] = connection
        .query_strings(&query, &[])?
        .pop()
        .unwrap_or_default();
    crate::guard::planner_faults::check_plan_is_printable(approved, &json)?;
    let plan = SerializedPlan {
        now_microseconds: (now.parse())
            .map_err(|_| EngineError::invalid(format!("now() has the value {now:?}")))?,
        json,
        column_names,
        column_types: list_column_types(signature),
        reads_clock: false,
        may_use_present_offset: false,
        marked_query: None,
    };
    Ok((plan, bound_query))
}

pub fn list_column_types(signature: &Signature) -> Vec<String> {
    Vec::from_iter((signature.columns.iter()).map(|column| column.duckdb_type.clone()))
}

fn check_size(size_bytes: usize) -> EngineResult<()> {
    if size_bytes > MAX_SQL_BYTES {
        return Err(EngineError::invalid(format!(
            "the query exceeds {MAX_SQL_BYTES} bytes"
        )));
    }
    Ok(())
}
