//! Gets the unoptimized plan of a statement, with constants for its parameters.

use std::ops::Range;

use arrow::array::{Array, RecordBatch, new_null_array};
use arrow::datatypes::{DataType, Field, Schema};
use pagelayer_engine_protocol::types::EngineResult;
use serde_json::Value;

use crate::catalog::get_plan;
use crate::duckdb::Connection;
use crate::guard::mark_transaction_as_writing;
use crate::parameters::format_constants;

const MAX_SUBSTITUTED_BYTES: usize = 16 << 20;

pub struct BoundPlan {
    pub root: Value,
    /// False if the statement also runs with other rows of parameters.
    pub has_final_constants: bool,
    /// False if it is the plan of a similar statement, in which a name may bind to another column.
    pub has_exact_names: bool,
    planned: SubstitutedSql,
}

struct SubstitutedSql {
    /// It is only inspected, and never runs.
    sql: String,
    /// The bytes of each constant in `sql`, and of its parameter in the statement.
    substitutions: Vec<(Range<usize>, Range<usize>)>,
}

impl BoundPlan {
    /// The bytes of the expression `node` in the statement.
    pub fn get_location(&self, node: &Value) -> Option<Range<usize>> {
        let get_number = |field: &str| usize::try_from(node[field].as_u64()?).ok();
        let start = get_number("query_location")?;
        let end = start.checked_add(get_number("query_location_length")?)?;
        let substitutions = &self.planned.substitutions;
        let convert_offset = |offset: usize, is_end: bool| {
            let count = substitutions.partition_point(|(constant, _)| constant.start < offset);
            match substitutions[..count].last() {
                None => offset,
                Some((constant, parameter)) if offset < constant.end && !is_end => parameter.start,
                Some((constant, parameter)) => parameter.end + offset.saturating_sub(constant.end),
            }
        };
        Some(convert_offset(start, false)..convert_offset(end, true))
    }
}

pub struct Planner<'a> {
    pub connection: &'a Connection,
    pub parameters: Option<&'a RecordBatch>,
    pub names_sequence_function: bool,
    pub is_in_transaction: bool,
}

impl Planner<'_> {
    /// Has constants in place of the first row of parameters, if DuckDB can plan that.
    pub fn plan_statement(&self, sql: &str) -> EngineResult<Option<BoundPlan>> {
        let batch =
            (self.parameters).filter(|batch| batch.num_columns() > 0 && batch.num_rows() > 0);
        let constants =
            batch.and_then(|batch| format_constants(self.connection, get_first_row(batch)?).ok());
        let substituted = match constants {
            Some(constants) => substitute_parameters(self.connection, sql, &constants)?,
            None => None,
        };
        let original = SubstitutedSql {
            sql: sql.to_owned(),
            substitutions: Vec::new(),
        };
        for planned in substituted.into_iter().chain([original]) {
            if let Some(root) = self.run_binding(|| get_plan(self.connection, &planned.sql))? {
                return Ok(Some(BoundPlan {
                    root,
                    has_final_constants: batch.is_none_or(|batch| batch.num_rows() == 1),
                    has_exact_names: true,
                    planned,
                }));
            }
        }
        Ok(None)
    }

    /// The plan lacks the names that DuckDB derives from the text of expressions.
    pub fn list_column_names(&self, plan: &BoundPlan) -> EngineResult<Vec<String>> {
        let statement = self.connection.parse_one(&plan.planned.sql)?;
        let signature = self.run_binding(|| self.connection.bind(&statement))?;
        let columns = signature
            .into_iter()
            .flat_map(|signature| signature.columns);
        Ok(Vec::from_iter(columns.map(|column| column.name)))
    }

    /// Binding can advance a sequence, which a read-only transaction must not commit.
    fn run_binding<T>(&self, bind: impl FnOnce() -> EngineResult<T>) -> EngineResult<T> {
        if !self.names_sequence_function {
            return bind();
        }
        if self.is_in_transaction {
            mark_transaction_as_writing(self.connection)?;
            return bind();
        }
        self.connection.run("BEGIN")?;
        let result = bind();
        self.connection.run("ROLLBACK")?;
        result
    }
}

/// A NULL text has no exact constant, so it loses its type.
fn get_first_row(batch: &RecordBatch) -> Option<RecordBatch> {
    let columns = batch.columns().iter().map(|column| {
        let is_text = matches!(
            column.data_type(),
            DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View
        );
        match is_text && column.is_null(0) {
            true => new_null_array(&DataType::Null, 1),
            false => column.slice(0, 1),
        }
    });
    let columns = Vec::from_iter(columns);
    let fields = (batch.schema_ref().fields().iter().zip(&columns)).map(|(field, column)| {
        match column.data_type() {
            DataType::Null => Field::new(field.name(), DataType::Null, true),
            _ => Field::clone(field),
        }
    });
    RecordBatch::try_new(Schema::new(Vec::from_iter(fields)).into(), columns).ok()
}

/// Unlike `BoundQuery`, it accepts writes.
fn substitute_parameters(
    connection: &Connection,
    sql: &str,
    constants: &[String],
) -> EngineResult<Option<SubstitutedSql>> {
    let names = connection.parse_one(sql)?.get_parameter_names()?;
    let mut tokens = connection.tokenize(sql)?.into_iter();
    let (mut output, mut offset, mut anonymous_count) = (String::new(), 0, 0);
    let mut substitutions = Vec::new();
    while let Some(token) = tokens.next() {
        let (name, end) = match token.text {
            "?" => {
                anonymous_count += 1;
                (anonymous_count.to_string(), token.range.end)
            }
            "$" => match tokens.next() {
                Some(name) => (name.text.to_owned(), name.range.end),
                None => return Ok(None),
            },
            _ => continue,
        };
        let index = (names.iter()).position(|other| other.eq_ignore_ascii_case(&name));
        let Some(constant) = index.and_then(|index| constants.get(index)) else {
            return Ok(None);
        };
        output += &sql[offset..token.range.start];
        let start = output.len();
        output.extend([" ", constant, " "]);
        substitutions.push((start..output.len(), token.range.start..end));
        offset = end;
        if output.len() > MAX_SUBSTITUTED_BYTES {
            return Ok(None);
        }
    }
    Ok(Some(SubstitutedSql {
        sql: output + &sql[offset..],
        substitutions,
    }))
}
