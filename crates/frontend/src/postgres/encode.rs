//! Writes record batches as `DataRow` or `CopyData` messages, in text or binary format.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::cast;
use arrow::datatypes::*;
use bytes::BufMut;
use pagelayer_values::text::{check_expansion, get_ticks_per_second};

use super::datetime::*;
use super::error::{DATA_EXCEPTION, Error, Result};
use super::numeric::{convert_to_binary, write_decimal_text};
use super::types::{Formats, Scalar, Type};
use super::zone::parse_zone;

pub const DATA_ROW: u8 = b'D';
/// A row of a binary COPY has the layout of a `DataRow`.
pub const COPY_DATA: u8 = b'd';

/// Appends the value at an index. `None` if the format cannot hold it exactly.
type WriteValue = Box<dyn Fn(&mut Vec<u8>, usize) -> Option<()>>;

struct Encoder {
    nulls: Option<NullBuffer>,
    write_value: WriteValue,
}

/// Leaves only whole messages in `output`, also on an error.
pub fn write_rows(
    output: &mut Vec<u8>,
    message_type: u8,
    schema: &Schema,
    batch: &RecordBatch,
    formats: &Formats,
) -> Result<()> {
    check_expansion(batch)?;
    let encoders = (schema.fields().iter().zip(batch.columns()).enumerate())
        .map(|(index, (field, column))| {
            Encoder::new(Type::from_field(field), column, formats.is_binary(index))
        })
        .collect::<Result<Vec<_>>>()?;
    for row_index in 0..batch.num_rows() {
        let start = output.len();
        output.extend_from_slice(&[message_type, 0, 0, 0, 0]);
        output.put_i16(encoders.len() as i16);
        for (encoder, field) in encoders.iter().zip(schema.fields()) {
            if encoder.write_field(output, row_index).is_none() {
                output.truncate(start);
                let message = format!(
                    "result column {:?}: a value exceeds the range or precision of PostgreSQL's binary format; cast the column to VARCHAR",
                    field.name()
                );
                return Err(Error::new(DATA_EXCEPTION, message));
            }
        }
        let length = (output.len() - start - 1) as i32;
        output[start + 1..start + 5].copy_from_slice(&length.to_be_bytes());
    }
    Ok(())
}

impl Encoder {
    fn new(column_type: Type, array: &ArrayRef, is_binary: bool) -> Result<Self> {
        let write_value = match column_type {
            Type::Scalar(scalar) => create_scalar_writer(scalar, array, is_binary)?,
            Type::Array(scalar) => create_array_writer(scalar, array, is_binary)?,
        };
        Ok(Self {
            nulls: array.logical_nulls(),
            write_value,
        })
    }

    fn is_null(&self, index: usize) -> bool {
        self.nulls
            .as_ref()
            .is_some_and(|nulls| nulls.is_null(index))
    }

    /// Appends the value after its length.
    fn write_field(&self, output: &mut Vec<u8>, index: usize) -> Option<()> {
        output.extend_from_slice(&(-1_i32).to_be_bytes());
        if !self.is_null(index) {
            let start = output.len();
            (self.write_value)(output, index)?;
            let length = i32::try_from(output.len() - start).ok()?;
            output[start - 4..start].copy_from_slice(&length.to_be_bytes());
        }
        Some(())
    }
}

fn wrap_infallible(write: impl Fn(&mut Vec<u8>, usize) + 'static) -> WriteValue {
    Box::new(move |output, index| {
        write(output, index);
        Some(())
    })
}

fn cast_values<T: ArrowPrimitiveType>(array: &ArrayRef) -> Result<ScalarBuffer<T::Native>> {
    Ok(cast(array, &T::DATA_TYPE)?
        .as_primitive::<T>()
        .values()
        .clone())
}

fn create_scalar_writer(scalar: Scalar, array: &ArrayRef, is_binary: bool) -> Result<WriteValue> {
    macro_rules! create_number_writer {
        ($arrow_type:ty, $write_text:ident) => {{
            let values = cast_values::<$arrow_type>(array)?;
            wrap_infallible(move |output, index| match is_binary {
                true => output.extend_from_slice(&values[index].to_be_bytes()),
                false => $write_text(output, values[index]),
            })
        }};
    }
    Ok(match (scalar, array.data_type()) {
        (Scalar::Bool, _) => {
            let (values, bytes) = (
                array.as_boolean().clone(),
                if is_binary { [0, 1] } else { *b"ft" },
            );
            wrap_infallible(move |output, index| {
                output.push(bytes[usize::from(values.value(index))])
            })
        }
        (Scalar::Int2, _) => create_number_writer!(Int16Type, write_integer),
        (Scalar::Int4, _) => create_number_writer!(Int32Type, write_integer),
        (Scalar::Int8, _) => create_number_writer!(Int64Type, write_integer),
        (Scalar::Oid, _) => create_number_writer!(UInt32Type, write_integer),
        (Scalar::Float4, _) => create_number_writer!(Float32Type, write_float),
        (Scalar::Float8, _) => create_number_writer!(Float64Type, write_float),
        (_, &DataType::Decimal128(_, scale)) => {
            let values = array.as_primitive::<Decimal128Type>().values().clone();
            Box::new(move |output, index| {
                let start = output.len();
                write_decimal_text(output, values[index], scale as usize);
                if is_binary {
                    convert_to_binary(output, start)
                } else {
                    Some(())
                }
            })
        }
        (Scalar::Bytea, _) => {
            let values = array.as_binary::<i32>().clone();
            wrap_infallible(move |output, index| match is_binary {
                true => output.extend_from_slice(values.value(index)),
                false => {
                    output.extend_from_slice(b"\\x");
                    output.extend_from_slice(hex::encode(values.value(index)).as_bytes());
                }
            })
        }
        (_, data_type) if data_type.is_temporal() => create_temporal_writer(array, is_binary)?,
        (_, data_type) if data_type.is_nested() => {
            let array = array.clone();
            Box::new(move |output, index| {
                let mut text = String::new();
                pagelayer_values::json::write_value(&mut text, &array, index).ok()?;
                output.extend_from_slice(text.as_bytes());
                Some(())
            })
        }
        _ => {
            let values = cast(array, &DataType::Utf8)?.as_string::<i32>().clone();
            let scalar = if is_binary { scalar } else { Scalar::Text };
            Box::new(move |output, index| write_text_as_binary(output, scalar, values.value(index)))
        }
    })
}

fn write_integer(output: &mut Vec<u8>, value: impl itoa::Integer) {
    output.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
}

fn write_float(output: &mut Vec<u8>, value: impl ryu::Float) {
    let mut buffer = ryu::Buffer::new();
    let text = match buffer.format(value) {
        "inf" => "Infinity",
        "-inf" => "-Infinity",
        text => text.strip_suffix(".0").unwrap_or(text),
    };
    output.extend_from_slice(text.as_bytes());
}

fn write_text_as_binary(output: &mut Vec<u8>, scalar: Scalar, text: &str) -> Option<()> {
    match scalar {
        Scalar::Uuid => output.extend_from_slice(uuid::Uuid::try_parse(text).ok()?.as_bytes()),
        Scalar::Numeric => {
            let start = output.len();
            output.extend_from_slice(text.as_bytes());
            convert_to_binary(output, start)?;
        }
        Scalar::Char => output.push(text.bytes().next().unwrap_or(0)),
        Scalar::Int2Vector => write_vector(output, Scalar::Int2, text)?,
        Scalar::OidVector => write_vector(output, Scalar::Oid, text)?,
        Scalar::Varbit => {
            output.put_i32(text.len() as i32);
            output.extend(text.as_bytes().chunks(8).map(|digits| {
                (digits.iter().enumerate())
                    .fold(0, |byte, (index, digit)| byte | (digit & 1) << (7 - index))
            }));
        }
        Scalar::TimeTz => {
            let parse_seconds = |text: &str| -> Option<f64> {
                let parts = text.split(':').zip([3600.0, 60.0, 1.0]);
                parts
                    .map(|(part, unit)| Some(part.parse::<f64>().ok()? * unit))
                    .sum()
            };
            let (time, offset) = text.split_once(['+', '-'])?;
            output.put_i64((parse_seconds(time)? * 1e6).round() as i64);
            // The binary offset is positive to the west.
            output.put_i32(parse_seconds(offset)? as i32 * if text.contains('+') { -1 } else { 1 });
        }
        _ => output.extend_from_slice(text.as_bytes()),
    }
    Some(())
}

/// A one-dimensional array without NULLs whose subscripts start at 0.
fn write_vector(output: &mut Vec<u8>, item_type: Scalar, text: &str) -> Option<()> {
    let (definition, items) = (item_type.get_definition(), text.split_whitespace());
    for word in [1, 0, definition.oid, items.clone().count() as u32, 0] {
        output.put_u32(word);
    }
    for item in items {
        output.put_i32(definition.size_bytes.into());
        output.put_int(item.parse().ok()?, definition.size_bytes as usize);
    }
    Some(())
}

fn convert_to_microseconds(ticks: i64, ticks_per_second: i64) -> Option<i64> {
    match ticks_per_second > MICROSECONDS_PER_SECOND {
        true => (ticks % 1000 == 0).then_some(ticks / 1000),
        false => ticks.checked_mul(MICROSECONDS_PER_SECOND / ticks_per_second),
    }
}

/// DuckDB's infinities are the largest integer and its negative.
fn create_temporal_writer(array: &ArrayRef, is_binary: bool) -> Result<WriteValue> {
    Ok(match array.data_type() {
        DataType::Date32 => {
            let values = cast_values::<Int32Type>(array)?;
            Box::new(move |output, index| {
                let days = values[index];
                match (is_binary, days.unsigned_abs() == i32::MAX as u32) {
                    (true, true) => output.put_i32(if days < 0 { i32::MIN } else { i32::MAX }),
                    (true, false) => output.put_i32(days.checked_sub(EPOCH_DAYS + 1)? + 1),
                    (false, true) => output.extend(format_infinity(days < 0).bytes()),
                    (false, false) => write_date(output, days.into(), |_| {}),
                }
                Some(())
            })
        }
        DataType::Time64(unit) => {
            let (values, ticks_per_second) = (
                cast_values::<Int64Type>(array)?,
                get_ticks_per_second(*unit),
            );
            Box::new(move |output, index| {
                match is_binary {
                    true => {
                        output.put_i64(convert_to_microseconds(values[index], ticks_per_second)?)
                    }
                    false => write_time(output, values[index], ticks_per_second),
                }
                Some(())
            })
        }
        DataType::Timestamp(unit, zone) => {
            let (values, ticks_per_second) = (
                cast_values::<Int64Type>(array)?,
                get_ticks_per_second(*unit),
            );
            let zone = zone.as_deref().map(parse_zone);
            Box::new(move |output, index| {
                let ticks = values[index];
                match (is_binary, ticks.unsigned_abs() == i64::MAX as u64) {
                    (true, true) => output.put_i64(if ticks < 0 { i64::MIN } else { i64::MAX }),
                    (true, false) => {
                        let microseconds = convert_to_microseconds(ticks, ticks_per_second)?;
                        output.put_i64(microseconds.checked_sub(EPOCH_MICROSECONDS + 1)? + 1);
                    }
                    (false, true) => output.extend(format_infinity(ticks < 0).bytes()),
                    (false, false) => write_timestamp(output, ticks, ticks_per_second, zone),
                }
                Some(())
            })
        }
        _ => {
            let values = cast_values::<IntervalMonthDayNanoType>(array)?;
            wrap_infallible(move |output, index| match is_binary {
                true => {
                    output.put_i64(values[index].nanoseconds / 1000);
                    output.put_i32(values[index].days);
                    output.put_i32(values[index].months);
                }
                false => write_interval(output, values[index]),
            })
        }
    })
}

fn create_array_writer(scalar: Scalar, array: &ArrayRef, is_binary: bool) -> Result<WriteValue> {
    let lists = match array.data_type() {
        DataType::FixedSizeList(item, _) => cast(array, &DataType::List(item.clone()))?,
        _ => array.clone(),
    };
    let lists = lists.as_list::<i32>();
    let (items, offsets) = (
        Encoder::new(Type::Scalar(scalar), lists.values(), is_binary)?,
        lists.offsets().clone(),
    );
    Ok(Box::new(move |output, index| {
        let mut range = offsets[index] as usize..offsets[index + 1] as usize;
        if is_binary {
            output.put_i32((!range.is_empty()).into());
            output.put_i32(range.clone().any(|index| items.is_null(index)).into());
            output.put_u32(scalar.get_definition().oid);
            if !range.is_empty() {
                output.put_i32(range.len() as i32);
                output.put_i32(1);
            }
            return range.try_for_each(|index| items.write_field(output, index));
        }
        output.push(b'{');
        for index in range.clone() {
            if index > range.start {
                output.push(b',');
            }
            let start = output.len();
            if items.is_null(index) {
                output.extend_from_slice(b"NULL");
            } else {
                (items.write_value)(output, index)?;
                quote_array_item(output, start);
            }
        }
        output.push(b'}');
        Some(())
    }))
}

fn quote_array_item(output: &mut Vec<u8>, start: usize) {
    let item = &output[start..];
    let is_special = |byte: &u8| *byte <= b' ' || b"{},\"\\".contains(byte);
    if item.is_empty() || item.eq_ignore_ascii_case(b"null") || item.iter().any(is_special) {
        let item = output.split_off(start);
        output.push(b'"');
        for byte in item {
            if matches!(byte, b'"' | b'\\') {
                output.push(b'\\');
            }
            output.push(byte);
        }
        output.push(b'"');
    }
}
