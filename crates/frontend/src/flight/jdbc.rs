//! What the Flight SQL JDBC driver needs to give right answers. See journal/result-values.md.
//!
//! The driver does not name itself, so these rules apply to every client that uses gRPC for Java.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{CastOptions, cast, cast_with_options, concat_batches};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use arrow::error::ArrowError;
use futures::StreamExt;
use pagelayer_values::{map_child_arrays, map_child_fields};
use tonic::Status;
use tonic::metadata::MetadataMap;

use crate::{Description, Rows};

/// The driver sends each URL property that it does not know as a header.
const AUTOCOMMIT_HEADER: &str = "autocommit";

#[derive(Clone, Copy)]
pub(super) struct JavaClient {
    accepts_autocommit: bool,
}

impl JavaClient {
    pub fn from_metadata(metadata: &MetadataMap) -> Option<Self> {
        let user_agent = metadata.get("user-agent")?.to_str().ok()?;
        user_agent.contains("grpc-java").then(|| Self {
            accepts_autocommit: (metadata.get(AUTOCOMMIT_HEADER))
                .is_some_and(|value| value == "true"),
        })
    }

    /// Checks a statement that the client prepares, as the driver does with each, and adapts its
    /// schemas.
    pub fn adapt_description(
        self,
        description: Description,
        has_transaction_id: bool,
    ) -> Result<Description, Status> {
        // The driver's `setAutoCommit`, `commit` and `rollback` send nothing and never fail.
        if description.may_write && !has_transaction_id && !self.accepts_autocommit {
            return Err(Status::failed_precondition(format!(
                "the Flight SQL JDBC driver ignores setAutoCommit(false) and rollback(), so this write would commit at once; it had no effect. Add {AUTOCOMMIT_HEADER}=true to the JDBC URL to accept that, and send a transaction as one script"
            )));
        }
        let mut result_schema = map_fields(&description.result_schema, convert_result_field);
        // The driver runs a statement without result columns as an update. It replaces these
        // columns with those of the result.
        if description.returns_rows && result_schema.fields().is_empty() {
            let placeholder = Field::new("unknown", DataType::Null, true);
            result_schema = Arc::new(Schema::new(vec![placeholder]));
        }
        Ok(Description {
            parameter_schema: map_fields(&description.parameter_schema, convert_parameter_field),
            is_query: !result_schema.fields().is_empty(),
            result_schema,
            ..description
        })
    }
}

/// Undoes the widening of integer parameters wherever the values allow it, because functions such
/// as `round` take no BIGINT.
pub(super) fn narrow_integers(batches: Vec<RecordBatch>) -> Result<Vec<RecordBatch>, ArrowError> {
    let Some(first_batch) = batches.first() else {
        return Ok(batches);
    };
    let batch = concat_batches(first_batch.schema_ref(), &batches)?;
    let options = CastOptions {
        safe: false,
        ..CastOptions::default()
    };
    let (fields, columns): (Vec<_>, Vec<_>) =
        (batch.schema_ref().fields().iter().zip(batch.columns()))
            .map(|(field, column)| {
                let column = (*column.data_type() == DataType::Int64)
                    .then(|| cast_with_options(column, &DataType::Int32, &options).ok())
                    .flatten()
                    .unwrap_or_else(|| column.clone());
                (
                    field
                        .as_ref()
                        .clone()
                        .with_data_type(column.data_type().clone()),
                    column,
                )
            })
            .unzip();
    Ok(vec![RecordBatch::try_new(
        Arc::new(Schema::new(fields)),
        columns,
    )?])
}

/// The driver shows the indexes of a dictionary, and so of an ENUM, instead of its values, and
/// reads unsigned integers as signed.
pub(super) fn adapt_rows(rows: Rows) -> Rows {
    let schema = map_fields(&rows.schema, convert_result_field);
    if schema.fields() == rows.schema.fields() {
        return rows;
    }
    let target = schema.clone();
    let batches = rows.batches.map(move |batch| {
        let columns = (batch?.columns().iter().zip(target.fields()))
            .map(|(column, field)| convert_result_array(column, field, field.data_type()))
            .collect::<Result<_, _>>()?;
        Ok(RecordBatch::try_new(target.clone(), columns)?)
    });
    Rows {
        schema,
        batches: batches.boxed(),
    }
}

fn map_fields(schema: &Schema, convert: fn(&Field) -> Field) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| convert(field));
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

fn convert_result_field(field: &Field) -> Field {
    field.clone().with_data_type(match field.data_type() {
        DataType::Dictionary(_, value_type) => value_type.as_ref().clone(),
        DataType::UInt8 | DataType::UInt16 => DataType::Int32,
        DataType::UInt32 => DataType::Int64,
        DataType::UInt64 => DataType::Decimal128(20, 0),
        other => map_child_fields(other, convert_result_field),
    })
}

/// The driver copies a Java value into the declared type without a conversion or a range check.
fn convert_parameter_field(field: &Field) -> Field {
    field.clone().with_data_type(match field.data_type() {
        DataType::Timestamp(_, zone) => DataType::Timestamp(TimeUnit::Millisecond, zone.clone()),
        DataType::Time64(_) => DataType::Time32(TimeUnit::Millisecond),
        DataType::Dictionary(_, value_type) => value_type.as_ref().clone(),
        integer if integer.is_integer() => DataType::Int64,
        other => map_child_fields(other, convert_parameter_field),
    })
}

fn convert_result_array(
    array: &ArrayRef,
    _: &Field,
    target: &DataType,
) -> Result<ArrayRef, ArrowError> {
    match target.is_nested() {
        false => cast(array, target),
        true => map_child_arrays(array, target, convert_result_array),
    }
}
