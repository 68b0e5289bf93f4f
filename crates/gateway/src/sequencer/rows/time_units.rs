//! Gives a new table TIMESTAMPTZ instead of TIMESTAMPTZ_NS, unless a value needs the nanoseconds.
//!
//! pandas has nanoseconds by default, and stock DuckDB compares that type with a date in UTC.

use arrow::array::{Array, ArrayData, TimestampNanosecondArray};
use arrow::datatypes::{DataType, Field, TimeUnit};
use pagelayer_values::{get_child_fields, map_child_fields};

/// Whether `array` has, at any depth, a time with a zone and a part of a microsecond.
pub fn needs_zoned_nanoseconds(array: &dyn Array) -> bool {
    has_zoned_nanosecond_type(array.data_type()) && has_nanoseconds(&array.to_data())
}

fn has_zoned_nanosecond_type(data_type: &DataType) -> bool {
    match data_type {
        DataType::Timestamp(TimeUnit::Nanosecond, Some(_)) => true,
        DataType::Dictionary(_, value_type) => has_zoned_nanosecond_type(value_type),
        _ => (get_child_fields(data_type).iter())
            .any(|field| has_zoned_nanosecond_type(field.data_type())),
    }
}

fn has_nanoseconds(data: &ArrayData) -> bool {
    match data.data_type() {
        DataType::Timestamp(TimeUnit::Nanosecond, Some(_)) => {
            let array = TimestampNanosecondArray::from(data.clone());
            // DuckDB's infinities exist in both units.
            (array.iter().flatten())
                .any(|value| value % 1000 != 0 && value.unsigned_abs() != i64::MAX as u64)
        }
        _ => data.child_data().iter().any(has_nanoseconds),
    }
}

/// `field` with microseconds for each time with a zone and nanoseconds.
pub fn remove_zoned_nanoseconds(field: &Field) -> Field {
    field
        .clone()
        .with_data_type(convert_type(field.data_type()))
}

fn convert_type(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Timestamp(TimeUnit::Nanosecond, zone @ Some(_)) => {
            DataType::Timestamp(TimeUnit::Microsecond, zone.clone())
        }
        DataType::Dictionary(key_type, value_type) => {
            DataType::Dictionary(key_type.clone(), convert_type(value_type).into())
        }
        DataType::LargeList(item) => DataType::LargeList(remove_zoned_nanoseconds(item).into()),
        _ => map_child_fields(data_type, remove_zoned_nanoseconds),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_part_of_a_microsecond_needs_nanoseconds() {
        for (value, expected) in [(-1000, false), (i64::MAX, false), (-1001, true)] {
            let array = TimestampNanosecondArray::from(vec![None, Some(value)]);
            assert!(!needs_zoned_nanoseconds(&array));
            assert_eq!(
                needs_zoned_nanoseconds(&array.with_timezone("UTC")),
                expected
            );
        }
    }
}
