//! The functions that have an effect. The engine computes only their arguments, as a list of texts
//! in a result column. The session then runs each call, and its value replaces that list.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::DataType;
use futures::TryStreamExt;
use sqlparser::ast::Expr;

use super::scope::get_builtin_name;
use crate::Rows;
use crate::postgres::error::{Error, FEATURE_NOT_SUPPORTED, PROGRAM_LIMIT_EXCEEDED, Result};

/// The first item of each list of arguments. An earlier item of the select list can expand to any
/// number of columns, so a position alone does not identify the call's column.
pub const CALL_MARKER: &str = "pagelayer_action";
const MAX_ROW_COUNT: usize = 10_000;
const MAX_RESULT_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    SetConfig,
    CancelBackend,
    TerminateBackend,
}

impl Action {
    pub fn from_call(expression: &Expr) -> Option<Self> {
        let Expr::Function(function) = expression else {
            return None;
        };
        match &*get_builtin_name(&function.name)? {
            "set_config" => Some(Self::SetConfig),
            "pg_cancel_backend" => Some(Self::CancelBackend),
            "pg_terminate_backend" => Some(Self::TerminateBackend),
            _ => None,
        }
    }

    pub fn get_result_type(self) -> DataType {
        match self {
            Self::SetConfig => DataType::Utf8,
            Self::CancelBackend | Self::TerminateBackend => DataType::Boolean,
        }
    }
}

pub trait ActionRunner {
    /// Returns the function's value as text.
    async fn run_action(
        &mut self,
        action: Action,
        arguments: &[Option<&str>],
    ) -> Result<Option<String>>;
}

pub fn create_position_error() -> Error {
    Error::new(
        FEATURE_NOT_SUPPORTED,
        "a call of set_config, pg_cancel_backend or pg_terminate_backend must be a whole column of the outermost SELECT, before any * or COLUMNS",
    )
}

/// `None` unless each row is a list that starts with [`CALL_MARKER`].
fn list_calls(column: &ArrayRef) -> Option<Vec<ArrayRef>> {
    let lists = cast(column, &DataType::new_list(DataType::Utf8, true)).ok()?;
    let is_call =
        |texts: &ArrayRef| texts.as_string::<i32>().iter().next() == Some(Some(CALL_MARKER));
    (lists.as_list::<i32>().iter())
        .map(|texts| texts.filter(is_call))
        .collect()
}

/// Runs the calls in the columns that `actions` names, and returns all rows with their values.
pub async fn run_actions(
    runner: &mut impl ActionRunner,
    actions: &[(usize, Action)],
    rows: &mut Rows,
) -> Result<RecordBatch> {
    let (mut batches, mut row_count, mut size_bytes) = (Vec::new(), 0, 0);
    while let Some(batch) = rows.batches.try_next().await? {
        row_count += batch.num_rows();
        size_bytes += batch.get_array_memory_size();
        if row_count > MAX_ROW_COUNT || size_bytes > MAX_RESULT_BYTES {
            let message = format!(
                "a query that calls set_config, pg_cancel_backend or pg_terminate_backend can return {MAX_ROW_COUNT} rows and {MAX_RESULT_BYTES} bytes"
            );
            return Err(Error::new(PROGRAM_LIMIT_EXCEEDED, message));
        }
        batches.push(batch);
    }
    let mut columns = concat_batches(&rows.schema, &batches)?.columns().to_vec();
    let calls = (actions.iter()).map(|(index, _)| list_calls(columns.get(*index)?));
    let calls = Option::<Vec<_>>::from_iter(calls).ok_or_else(create_position_error)?;
    for (&(index, action), calls) in actions.iter().zip(calls) {
        let mut values = Vec::new();
        for arguments in calls {
            let arguments = Vec::from_iter(arguments.as_string::<i32>().iter().skip(1));
            values.push(runner.run_action(action, &arguments).await?);
        }
        let values: ArrayRef = Arc::new(StringArray::from(values));
        columns[index] = cast(&values, &action.get_result_type())?;
    }
    let names = rows.schema.fields().iter().map(|field| field.name());
    Ok(RecordBatch::try_from_iter(names.zip(columns))?)
}
