//! Turns a plain `INSERT ... VALUES` into a load, so that it can take the append path.
//!
//! Each value has the type that DuckDB would give it, and the append path casts it as an INSERT
//! would (I14). tests/test_row_inserts.py compares both with embedded DuckDB.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Decimal128Array, Int64Array, NullArray, RecordBatch, StringArray,
};
use futures::{StreamExt, stream};

use crate::engine::{Literal, RowValues};
use crate::sequencer::api::IngestMode;
use crate::sequencer::append::{Load, rename_columns};
use crate::sequencer::error::Result;
use crate::sequencer::rows::{Spool, SpoolSpace, prepare_rows};
use crate::sequencer::transaction::Statement;

/// Returns `None` unless the statement is a row insert, and has its parameters for at least one row.
pub async fn create_load(space: &Arc<SpoolSpace>, statement: &Statement) -> Result<Option<Load>> {
    let Some(insert) = &statement.row_insert else {
        return Ok(None);
    };
    let mut batches = match (&insert.values, &statement.parameters[..]) {
        (RowValues::Literals(literals), []) => {
            let arrays = literals
                .iter()
                .map(create_array)
                .collect::<Result<Vec<_>>>()?;
            vec![RecordBatch::try_from_iter(
                arrays.into_iter().map(|array| ("", array)),
            )?]
        }
        (RowValues::Parameters { count }, batches @ [first, ..])
            if first.num_columns() == *count && first.num_rows() > 0 =>
        {
            batches.to_vec()
        }
        _ => return Ok(None),
    };
    if !insert.columns.is_empty() {
        for batch in &mut batches {
            *batch = rename_columns(batch, insert.columns.iter())?;
        }
    }
    let mut spool = Spool::new(space, batches[0].schema());
    spool
        .extend(prepare_rows(stream::iter(batches).map(Ok).boxed()))
        .await?;
    Ok(Some(Load {
        table: insert.table.clone(),
        mode: IngestMode::Append,
        expected_schema: None,
        is_positional: insert.columns.is_empty(),
        rows: Arc::new(spool),
        grant: statement.grant.clone(),
    }))
}

fn create_array(literal: &Literal) -> Result<ArrayRef> {
    Ok(match *literal {
        Literal::Null => Arc::new(NullArray::new(1)),
        Literal::Boolean(value) => Arc::new(BooleanArray::from(vec![value])),
        Literal::Integer(value) => Arc::new(Int64Array::from(vec![value])),
        Literal::Decimal {
            value,
            precision,
            scale,
        } => Arc::new(
            Decimal128Array::from(vec![i128::from(value)])
                .with_precision_and_scale(precision, scale)?,
        ),
        Literal::Text(ref text) => Arc::new(StringArray::from(vec![text.as_str()])),
    })
}
