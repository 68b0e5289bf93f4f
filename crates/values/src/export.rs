//! Converts DuckDB's lossless Arrow export to the standard Arrow types that clients get.
//!
//! The result equals DuckDB's default export, except where that is wrong or unreadable: UHUGEINT is
//! a decimal of 39 digits, and TIMETZ, BIT and BIGNUM are DuckDB's text.

use std::sync::Arc;

use arrow::array::*;
use arrow::compute::cast;
use arrow::datatypes::*;
use arrow::error::ArrowError;
use num_bigint::{BigInt, Sign};

use crate::text::format_time;
use crate::{create_column_error, map_child_arrays, map_child_fields};

/// TIMETZ stores this number minus its UTC offset.
const MAX_OFFSET_SECONDS: i64 = 16 * 3600 - 1;

/// The field metadata from which the Python package restores a converted type.
pub const TYPE_KEY: &str = "pagelayer:duckdb_type";

/// The DuckDB types that the lossless export marks as extension types.
#[derive(Clone, Copy)]
pub enum Extension {
    Boolean,
    Json,
    Uuid,
    HugeInt,
    UnsignedHugeInt,
    TimeTz,
    Bit,
    BigNum,
}

impl Extension {
    pub fn from_field(field: &Field) -> Option<Self> {
        Some(match field.extension_type_name()? {
            "arrow.bool8" => Self::Boolean,
            "arrow.json" => Self::Json,
            "arrow.uuid" => Self::Uuid,
            "arrow.opaque" => {
                let metadata: serde_json::Value =
                    serde_json::from_str(field.extension_type_metadata()?).ok()?;
                match metadata["type_name"].as_str()? {
                    "hugeint" => Self::HugeInt,
                    "uhugeint" => Self::UnsignedHugeInt,
                    "time_tz" => Self::TimeTz,
                    "bit" => Self::Bit,
                    "bignum" => Self::BigNum,
                    _ => return None,
                }
            }
            _ => return None,
        })
    }

    /// The DuckDB type, if the target type does not imply it.
    fn get_hidden_type_name(self) -> Option<&'static str> {
        Some(match self {
            Self::Boolean => return None,
            Self::Json => "JSON",
            Self::Uuid => "UUID",
            Self::HugeInt => "HUGEINT",
            Self::UnsignedHugeInt => "UHUGEINT",
            Self::TimeTz => "TIMETZ",
            Self::Bit => "BIT",
            Self::BigNum => "BIGNUM",
        })
    }

    fn get_target_type(self) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            // The type of every integer sum. Many clients lack 256-bit decimals.
            Self::HugeInt => DataType::Decimal128(38, 0),
            Self::UnsignedHugeInt => DataType::Decimal256(39, 0),
            Self::Json | Self::Uuid | Self::TimeTz | Self::Bit | Self::BigNum => DataType::Utf8,
        }
    }

    fn convert_array(self, array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
        let target = self.get_target_type();
        Ok(match self {
            Self::Boolean | Self::Json => cast(array, &target)?,
            Self::HugeInt => Arc::new(
                Decimal128Array::from_iter(map_values(array, i128::from_le_bytes))
                    .with_data_type(target),
            ),
            Self::UnsignedHugeInt => {
                let convert = |bytes| i256::from_parts(u128::from_le_bytes(bytes), 0);
                Arc::new(
                    Decimal256Array::from_iter(map_values(array, convert)).with_data_type(target),
                )
            }
            Self::Uuid => {
                let convert = |bytes| uuid::Uuid::from_bytes(bytes).to_string();
                Arc::new(StringArray::from_iter(map_values(array, convert)))
            }
            Self::TimeTz => Arc::new(StringArray::from_iter(map_values(array, format_time_tz))),
            Self::Bit => format_binary_values(array, 8.0, format_bits)?,
            Self::BigNum => format_binary_values(array, 2.41, format_bignum)?,
        })
    }
}

pub fn convert_schema(schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| convert_field(field));
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

/// `target` is the result of [`convert_schema`] for the schema of `batch`.
pub fn convert_batch(batch: &RecordBatch, target: SchemaRef) -> Result<RecordBatch, ArrowError> {
    let columns = (batch.columns().iter().zip(batch.schema_ref().fields()))
        .zip(target.fields())
        .map(|((column, field), target)| {
            convert_array(column, field, target.data_type())
                .map_err(|error| create_column_error(field, error))
        })
        .collect::<Result<_, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(target, columns, &options)
}

fn convert_field(field: &Field) -> Field {
    match Extension::from_field(field) {
        Some(extension) => {
            let data_type = extension.get_target_type();
            let mut target = Field::new(field.name(), data_type, field.is_nullable());
            if let Some(name) = extension.get_hidden_type_name() {
                (target.metadata_mut()).insert(TYPE_KEY.to_owned(), name.to_owned());
            }
            target
        }
        None => (field.clone()).with_data_type(map_child_fields(field.data_type(), convert_field)),
    }
}

fn convert_array(
    array: &ArrayRef,
    field: &Field,
    target: &DataType,
) -> Result<ArrayRef, ArrowError> {
    if let Some(extension) = Extension::from_field(field) {
        return extension.convert_array(array);
    }
    // DuckDB multiplies the microseconds by 1,000 without an overflow check.
    if let Some(intervals) = array.as_primitive_opt::<IntervalMonthDayNanoType>()
        && (intervals.iter().flatten()).any(|interval| interval.nanoseconds % 1000 != 0)
    {
        return Err(ArrowError::CastError(
            "the time part of an INTERVAL exceeds Arrow's limit of 2562047 hours; cast the column to VARCHAR".to_owned(),
        ));
    }
    map_child_arrays(array, target, convert_array)
}

fn map_values<const WIDTH: usize, T>(
    array: &ArrayRef,
    convert: impl Fn([u8; WIDTH]) -> T,
) -> impl Iterator<Item = Option<T>> {
    array.as_fixed_size_binary().iter().map(move |bytes| {
        Some(convert(
            (bytes?.try_into()).expect("an extension type has one width"),
        ))
    })
}

/// `max_digits_per_byte` bounds the length of the text that `format_value` returns.
fn format_binary_values(
    array: &ArrayRef,
    max_digits_per_byte: f64,
    format_value: fn(&[u8]) -> String,
) -> Result<ArrayRef, ArrowError> {
    let values = array.as_binary::<i32>();
    let size_bytes: usize = values.iter().flatten().map(<[u8]>::len).sum();
    if size_bytes as f64 * max_digits_per_byte > f64::from(i32::MAX) {
        return Err(ArrowError::CastError(format!(
            "the text of a batch of {} values exceeds Arrow's limit of 2 GiB; select fewer rows, or cast the column to BLOB",
            values.len()
        )));
    }
    Ok(Arc::new(StringArray::from_iter(
        values.iter().map(|bytes| bytes.map(format_value)),
    )))
}

/// The upper 40 bits hold the microseconds, and the lower 24 the offset.
fn format_time_tz(bytes: [u8; 8]) -> String {
    let bits = u64::from_le_bytes(bytes);
    let offset_seconds = MAX_OFFSET_SECONDS - (bits & 0xff_ffff) as i64;
    let sign = if offset_seconds < 0 { '-' } else { '+' };
    let offset = format_time(offset_seconds.abs(), TimeUnit::Second);
    let time = format_time((bits >> 24) as i64, TimeUnit::Microsecond);
    format!("{time}{sign}{}", offset.trim_end_matches(":00"))
}

/// The first byte counts the padding bits at the start of the second.
fn format_bits(bytes: &[u8]) -> String {
    let Some((&padding_count, data)) = bytes.split_first() else {
        return String::new();
    };
    let digits = data.iter().flat_map(|byte| {
        (0..8)
            .rev()
            .map(move |shift| char::from(b'0' + (byte >> shift & 1)))
    });
    digits.skip(padding_count.into()).collect()
}

/// A header of 3 bytes precedes the magnitude. A negative number has all its bits inverted, and so
/// starts with a zero bit.
fn format_bignum(bytes: &[u8]) -> String {
    let (sign, mask) = match bytes.first() {
        Some(0..0x80) => (Sign::Minus, 0xff),
        _ => (Sign::Plus, 0),
    };
    let magnitude = Vec::from_iter(bytes.iter().skip(3).map(|byte| byte ^ mask));
    BigInt::from_bytes_be(sign, &magnitude).to_string()
}
