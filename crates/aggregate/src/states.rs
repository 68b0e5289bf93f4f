//! Adds and compares aggregate states. A NULL state stands for no value, and changes no result.
//!
//! Integers, decimals and times are merged by their stored values: in 64 bits where those suffice,
//! and otherwise in 128.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, ArrowPrimitiveType, AsArray, PrimitiveArray, UInt32Array,
    make_array,
};
use arrow::buffer::{Buffer, NullBuffer, ScalarBuffer};
use arrow::compute::{cast, take};
use arrow::datatypes::{ArrowNativeType, DataType, Decimal128Type, Float64Type, Int64Type};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::arrays::get_values;
use crate::error::{AggregateError, Result};

/// A count merges as a sum, `bool_and` as a minimum, and `bool_or` as a maximum.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MergeFunction {
    Sum,
    Min(TextOrder),
    Max(TextOrder),
}

/// The order of states that are texts. Some of DuckDB's types pass through Arrow as those.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TextOrder {
    Bytes,
    /// By the value of a decimal integer of 128 bits.
    Integer,
    /// By the index in this list.
    Enum(Arc<[String]>),
}

/// Calls `update` with the accumulator of each row's group and its value, unless that is NULL.
#[inline(always)]
fn fold_values<V: Copy, A: Clone>(
    values: &[V],
    nulls: Option<&NullBuffer>,
    ids: &[u32],
    mut accumulators: Vec<A>,
    mut update: impl FnMut(&mut A, V),
) -> (Vec<A>, Option<NullBuffer>) {
    match nulls {
        None => {
            for (&id, &value) in ids.iter().zip(values) {
                update(&mut accumulators[id as usize], value);
            }
            (accumulators, None)
        }
        Some(nulls) => {
            let mut has_value = vec![false; accumulators.len()];
            for row in nulls.valid_indices() {
                let id = ids[row] as usize;
                has_value[id] = true;
                update(&mut accumulators[id], values[row]);
            }
            (accumulators, Some(has_value.into()))
        }
    }
}

fn create_array<T: ArrowPrimitiveType>(
    (values, nulls): (Vec<T::Native>, Option<NullBuffer>),
) -> ArrayRef {
    Arc::new(PrimitiveArray::<T>::new(values.into(), nulls))
}

/// The arguments of [`merge_states`].
struct Merge<'a> {
    function: &'a MergeFunction,
    nulls: Option<&'a NullBuffer>,
    ids: &'a [u32],
    group_count: usize,
}

impl Merge<'_> {
    #[inline(always)]
    fn fold<V: Copy, A: Clone>(
        &self,
        values: &[V],
        initial: A,
        update: impl FnMut(&mut A, V),
    ) -> (Vec<A>, Option<NullBuffer>) {
        let accumulators = vec![initial; self.group_count];
        fold_values(values, self.nulls, self.ids, accumulators, update)
    }

    fn merge_narrow<V: ArrowNativeType + Into<i64> + Into<i128>>(
        &self,
        states: &dyn Array,
    ) -> Result<ArrayRef> {
        let (values, mut has_overflow) = (get_values::<V>(states), false);
        let merged = match self.function {
            MergeFunction::Sum => self.fold(&values, 0i64, |sum, value| {
                let (result, is_overflow) = sum.overflowing_add(value.into());
                *sum = result;
                has_overflow |= is_overflow;
            }),
            MergeFunction::Min(_) => self.fold(&values, i64::MAX, |min, value| {
                *min = (*min).min(value.into());
            }),
            MergeFunction::Max(_) => self.fold(&values, i64::MIN, |max, value| {
                *max = (*max).max(value.into());
            }),
        };
        match has_overflow {
            true => self.merge_wide::<V>(states),
            false => Ok(create_array::<Int64Type>(merged)),
        }
    }

    fn merge_wide<V: ArrowNativeType + Into<i128>>(&self, states: &dyn Array) -> Result<ArrayRef> {
        let (values, mut has_overflow) = (get_values::<V>(states), false);
        let (merged, nulls) = match self.function {
            MergeFunction::Sum => self.fold(&values, 0i128, |sum, value| {
                let (result, is_overflow) = sum.overflowing_add(value.into());
                *sum = result;
                has_overflow |= is_overflow;
            }),
            MergeFunction::Min(_) => self.fold(&values, i128::MAX, |min, value| {
                *min = (*min).min(value.into());
            }),
            MergeFunction::Max(_) => self.fold(&values, i128::MIN, |max, value| {
                *max = (*max).max(value.into());
            }),
        };
        if has_overflow {
            return Err(AggregateError::Overflow);
        }
        Ok(match narrow_values::<_, i64>(&merged, nulls.as_ref()) {
            Ok(narrow) => create_array::<Int64Type>((narrow, nulls)),
            Err(_) => create_array::<Decimal128Type>((merged, nulls)),
        })
    }

    /// NaN is greater than any other value.
    fn merge_floats<V: ArrowNativeType + Into<f64>>(&self, states: &dyn Array) -> ArrayRef {
        let values = get_values::<V>(states);
        create_array::<Float64Type>(match self.function {
            MergeFunction::Sum => self.fold(&values, 0.0, |sum, value| *sum += value.into()),
            MergeFunction::Min(_) => self.fold(&values, f64::NAN, |min, value| {
                let value = value.into();
                *min = if value < *min || min.is_nan() {
                    value
                } else {
                    *min
                };
            }),
            MergeFunction::Max(_) => self.fold(&values, f64::NEG_INFINITY, |max, value| {
                let value: f64 = value.into();
                *max = if value > *max || value.is_nan() {
                    value
                } else {
                    *max
                };
            }),
        })
    }

    fn merge_texts(&self, states: &ArrayRef, order: &TextOrder) -> Result<ArrayRef> {
        let texts = states.as_string::<i32>().iter();
        let rows = match order {
            TextOrder::Bytes => self.find_extreme_rows(texts, Some),
            TextOrder::Integer => self.find_extreme_rows(texts, |text| text.parse::<i128>().ok()),
            TextOrder::Enum(values) => {
                let indexes = FxHashMap::from_iter(values.iter().map(|value| &**value).zip(0..));
                self.find_extreme_rows(texts, |text| -> Option<u32> { indexes.get(text).copied() })
            }
        };
        Ok(take(states, &rows?, None)?)
    }

    fn find_extreme_rows<'a, R: Ord + Copy>(
        &self,
        texts: impl Iterator<Item = Option<&'a str>>,
        get_rank: impl Fn(&'a str) -> Option<R>,
    ) -> Result<UInt32Array> {
        let is_min = matches!(self.function, MergeFunction::Min(_));
        let mut extremes = vec![None::<(R, u32)>; self.group_count];
        for ((text, &id), row) in texts.zip(self.ids).zip(0..) {
            let Some(text) = text else { continue };
            let rank = get_rank(text).ok_or(AggregateError::InvalidText)?;
            let extreme = &mut extremes[id as usize];
            if extreme.is_none_or(|(other, _)| if is_min { rank < other } else { rank > other }) {
                *extreme = Some((rank, row));
            }
        }
        Ok(UInt32Array::from_iter(
            extremes.iter().map(|extreme| extreme.map(|(_, row)| row)),
        ))
    }
}

/// Returns a state for each group. `ids` has the group of each of `states`, and each group has a row.
///
/// The result is Int64, Decimal128 without a scale, Float64 or Utf8. It can be merged again, and
/// [`convert_states`] gives it its type.
pub fn merge_states(
    function: &MergeFunction,
    states: &ArrayRef,
    ids: &[u32],
    group_count: usize,
) -> Result<ArrayRef> {
    use DataType::*;
    assert_eq!(states.len(), ids.len(), "each state needs a group");
    let merge = Merge {
        function,
        nulls: states.nulls().filter(|nulls| nulls.null_count() > 0),
        ids,
        group_count,
    };
    match (states.data_type(), function) {
        (Boolean, _) => merge.merge_narrow::<i8>(&cast(states, &Int8)?),
        (Int8, _) => merge.merge_narrow::<i8>(states),
        (Int16, _) => merge.merge_narrow::<i16>(states),
        (Int32 | Date32 | Decimal32(..), _) => merge.merge_narrow::<i32>(states),
        (Int64 | Timestamp(..) | Decimal64(..), _) => merge.merge_narrow::<i64>(states),
        (UInt8, _) => merge.merge_narrow::<u8>(states),
        (UInt16, _) => merge.merge_narrow::<u16>(states),
        (UInt32, _) => merge.merge_narrow::<u32>(states),
        (UInt64, _) => merge.merge_wide::<u64>(states),
        (Decimal128(..), _) => merge.merge_wide::<i128>(states),
        (Float32, _) => Ok(merge.merge_floats::<f32>(states)),
        (Float64, _) => Ok(merge.merge_floats::<f64>(states)),
        (Utf8, MergeFunction::Min(order) | MergeFunction::Max(order)) => {
            merge.merge_texts(states, order)
        }
        (other, _) => Err(AggregateError::UnsupportedType(other.clone())),
    }
}

/// A NULL becomes 0.
fn narrow_values<V: Copy, T: TryFrom<V> + Default>(
    values: &[V],
    nulls: Option<&NullBuffer>,
) -> Result<Vec<T>> {
    let mut has_overflow = false;
    let values = Vec::from_iter(values.iter().enumerate().map(|(row, &value)| {
        T::try_from(value).unwrap_or_else(|_| {
            has_overflow |= nulls.is_none_or(|nulls| nulls.is_valid(row));
            T::default()
        })
    }));
    (!has_overflow)
        .then_some(values)
        .ok_or(AggregateError::Overflow)
}

fn convert_integers<T>(states: &ArrayRef) -> Result<Buffer>
where
    T: ArrowNativeType + TryFrom<i64> + TryFrom<i128>,
{
    let values: Vec<T> = match states.data_type() {
        DataType::Int64 => narrow_values(&get_values::<i64>(states), states.nulls())?,
        DataType::Decimal128(..) => narrow_values(&get_values::<i128>(states), states.nulls())?,
        other => return Err(AggregateError::UnsupportedType(other.clone())),
    };
    Ok(ScalarBuffer::from(values).into_inner())
}

/// Gives a result of [`merge_states`] the type `target`, without a change of its stored values.
pub fn convert_states(states: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
    use DataType::*;
    let values = match (states.data_type(), target) {
        (Int64, Int64) | (Float64, Float64) | (Utf8, Utf8) => return Ok(states.clone()),
        (Float64, Float32) | (Int64, Boolean) => return Ok(cast(states, target)?),
        (_, Int8) => convert_integers::<i8>(states)?,
        (_, Int16) => convert_integers::<i16>(states)?,
        (_, Int32 | Date32 | Decimal32(..)) => convert_integers::<i32>(states)?,
        (_, Int64 | Timestamp(..) | Decimal64(..)) => convert_integers::<i64>(states)?,
        (_, UInt8) => convert_integers::<u8>(states)?,
        (_, UInt16) => convert_integers::<u16>(states)?,
        (_, UInt32) => convert_integers::<u32>(states)?,
        (_, UInt64) => convert_integers::<u64>(states)?,
        (_, Decimal128(..)) => convert_integers::<i128>(states)?,
        _ => return Err(AggregateError::UnsupportedType(target.clone())),
    };
    // Only a sum can exceed its precision, and DuckDB gives each sum of decimals 38 digits.
    if let (Some(wide), Decimal128(precision, _)) =
        (states.as_primitive_opt::<Decimal128Type>(), target)
        && wide.validate_decimal_precision(*precision).is_err()
    {
        return Err(AggregateError::Overflow);
    }
    let data = ArrayData::builder(target.clone())
        .len(states.len())
        .add_buffer(values)
        .nulls(states.nulls().cloned());
    Ok(make_array(data.build()?))
}

#[cfg(test)]
mod tests {
    use arrow::array::{Decimal128Array, Float32Array, Int64Array, StringArray, UInt64Array};

    use super::MergeFunction::*;
    use super::*;

    fn merge_all(function: MergeFunction, states: impl Array + 'static) -> Result<ArrayRef> {
        let states: ArrayRef = Arc::new(states);
        let merged = merge_states(&function, &states, &vec![0; states.len()], 1)?;
        convert_states(&merged, states.data_type())
    }

    #[test]
    fn sum_fails_only_beyond_its_type() {
        let sum = merge_all(Sum, Int64Array::from(vec![i64::MAX, 1, -2])).unwrap();
        assert_eq!(get_values::<i64>(&sum), [i64::MAX - 1]);
        let sum = merge_all(Sum, Int64Array::from(vec![i64::MAX, 1]));
        assert!(matches!(sum, Err(AggregateError::Overflow)));
        let largest = 10i128.pow(38) - 1;
        let sum = merge_all(Sum, Decimal128Array::from(vec![largest - 1, 1])).unwrap();
        assert_eq!(get_values::<i128>(&sum), [largest]);
        for states in [vec![largest, 1], vec![-largest; 2], vec![largest; 4]] {
            let sum = merge_all(Sum, Decimal128Array::from(states));
            assert!(matches!(sum, Err(AggregateError::Overflow)));
        }
    }

    #[test]
    fn extremes_keep_their_types_and_ignore_nulls() {
        let states = UInt64Array::from(vec![Some(u64::MAX), None, Some(1)]);
        let max = merge_all(Max(TextOrder::Bytes), states).unwrap();
        assert_eq!(get_values::<u64>(&max), [u64::MAX]);
        let min = merge_all(Min(TextOrder::Bytes), Decimal128Array::from(vec![None])).unwrap();
        assert!(min.is_null(0));
    }

    #[test]
    fn nan_is_the_greatest_float() {
        for values in [
            [1.0, -f32::NAN, f32::INFINITY],
            [f32::NAN, f32::INFINITY, 1.0],
        ] {
            let [min, max] = [Min, Max].map(|function| {
                let states = Float32Array::from(values.to_vec());
                get_values::<f32>(&merge_all(function(TextOrder::Bytes), states).unwrap())[0]
            });
            assert!(min == 1.0 && max.is_nan());
        }
    }

    #[test]
    fn texts_follow_their_order() {
        let enum_order = TextOrder::Enum(["9", "10", "-3"].map(String::from).into());
        for (order, expected) in [
            (TextOrder::Bytes, "9"),
            (TextOrder::Integer, "10"),
            (enum_order, "-3"),
        ] {
            let states = StringArray::from(vec![Some("10"), None, Some("-3"), Some("9")]);
            let max = merge_all(Max(order), states).unwrap();
            assert_eq!(max.as_string::<i32>().value(0), expected);
        }
    }
}
