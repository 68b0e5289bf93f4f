//! Gives the distinct values of a column dense codes, in the order of their first occurrence.

use std::hash::Hash;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::concat;
use arrow::datatypes::{ArrowNativeType, DataType, Float32Type, Float64Type};
use rustc_hash::FxHashMap;

use crate::arrays::{get_values, take_rows};
use crate::error::{AggregateError, Result};

/// Values with smaller bits are found by index instead of by hash.
const MAX_DENSE_VALUE_COUNT: u64 = 1 << 16;
/// A text of at most this length fits into a `u128` with its length.
const MAX_PACKED_TEXT_BYTES: usize = 15;
const NO_CODE: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Equality {
    /// That of GROUP BY: all NaNs are equal, and so are 0.0 and -0.0.
    Grouping,
    /// No expression can tell two equal values apart.
    Bitwise,
}

/// NULL has a code like any value. All columns of one dictionary must have the same type.
#[derive(Debug)]
pub struct Dictionary {
    equality: Equality,
    codes: CodeTables,
    /// The first value of each code, in one array for each column that had a new one.
    values: Vec<ArrayRef>,
    value_bytes: usize,
}

#[derive(Debug, Default)]
struct CodeTables {
    code_count: u32,
    null_code: Option<u32>,
    dense: Vec<u32>,
    narrow: FxHashMap<u64, u32>,
    wide: FxHashMap<u128, u32>,
    long: FxHashMap<Box<[u8]>, u32>,
    long_bytes: usize,
}

#[inline(always)]
fn find_or_insert<K: Hash + Eq>(codes: &mut FxHashMap<K, u32>, key: K, new_code: u32) -> u32 {
    match codes.get(&key) {
        Some(&code) => code,
        None => insert_code(codes, key, new_code),
    }
}

#[cold]
fn insert_code<K: Hash + Eq>(codes: &mut FxHashMap<K, u32>, key: K, code: u32) -> u32 {
    codes.insert(key, code);
    code
}

/// Each method returns `code_count` for a new value.
impl CodeTables {
    #[inline(always)]
    fn encode_narrow(&mut self, bits: u64) -> u32 {
        match self.dense.get(bits as usize) {
            Some(&code) if code != NO_CODE => code,
            _ if bits < MAX_DENSE_VALUE_COUNT => self.insert_dense(bits as usize),
            _ => find_or_insert(&mut self.narrow, bits, self.code_count),
        }
    }

    #[cold]
    fn insert_dense(&mut self, index: usize) -> u32 {
        self.dense.resize(self.dense.len().max(index + 1), NO_CODE);
        self.dense[index] = self.code_count;
        self.code_count
    }

    /// The text is the first `length` of `bytes`.
    #[inline(always)]
    fn encode_text(&mut self, bytes: &[u8], length: usize) -> u32 {
        if length > MAX_PACKED_TEXT_BYTES {
            return self.encode_long_text(&bytes[..length]);
        }
        let word = bytes.first_chunk().copied().unwrap_or_else(|| {
            let mut word = [0; 16];
            word[..length].copy_from_slice(&bytes[..length]);
            word
        });
        let text_bits = u128::from_le_bytes(word) & ((1 << (8 * length)) - 1);
        let key = text_bits | (length as u128) << (8 * MAX_PACKED_TEXT_BYTES);
        find_or_insert(&mut self.wide, key, self.code_count)
    }

    fn encode_long_text(&mut self, text: &[u8]) -> u32 {
        self.long.get(text).copied().unwrap_or_else(|| {
            self.long.insert(text.into(), self.code_count);
            self.long_bytes += text.len();
            self.code_count
        })
    }

    /// Appends a code for each of `values`, and returns the rows of the new ones.
    #[inline(always)]
    fn encode_values<T>(
        &mut self,
        column: &dyn Array,
        values: impl Iterator<Item = T>,
        output: &mut Vec<u32>,
        encode: impl Fn(&mut Self, T) -> u32,
    ) -> Vec<u32> {
        let (mut new_rows, nulls) = (Vec::new(), column.nulls());
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        let start = output.len();
        output.resize(start + column.len(), 0);
        for (row, (code, value)) in output[start..].iter_mut().zip(values).enumerate() {
            *code = match nulls.is_some_and(|nulls| nulls.is_null(row)) {
                true => *self.null_code.get_or_insert(self.code_count),
                false => encode(self, value),
            };
            if *code == self.code_count {
                self.code_count += 1;
                new_rows.push(row as u32);
            }
        }
        new_rows
    }

    fn encode_bits<T: ArrowNativeType + Into<u64>>(
        &mut self,
        column: &dyn Array,
        output: &mut Vec<u32>,
    ) -> Vec<u32> {
        let values = get_values::<T>(column);
        let bits = values.iter().map(|&value| value.into());
        self.encode_values(column, bits, output, Self::encode_narrow)
    }
}

fn get_grouping_bits(value: f64) -> u64 {
    // The addition turns -0.0 into 0.0.
    (if value.is_nan() {
        f64::NAN
    } else {
        value + 0.0
    })
    .to_bits()
}

impl Dictionary {
    pub fn new(equality: Equality) -> Self {
        Self {
            equality,
            codes: CodeTables::default(),
            values: Vec::new(),
            value_bytes: 0,
        }
    }

    pub fn get_code_count(&self) -> usize {
        self.codes.code_count as usize
    }

    /// Appends the code of each value of `column` to `output`.
    pub fn encode(&mut self, column: &ArrayRef, output: &mut Vec<u32>) -> Result<()> {
        let (codes, data_type) = (&mut self.codes, column.data_type());
        let create_error = || AggregateError::UnsupportedType(data_type.clone());
        if (self.values.first()).is_some_and(|values| values.data_type() != data_type) {
            return Err(create_error());
        }
        let is_grouping = self.equality == Equality::Grouping;
        let new_rows = match (data_type, data_type.primitive_width()) {
            (DataType::Float32, _) if is_grouping => {
                let values = column.as_primitive::<Float32Type>().values().iter();
                let bits = values.map(|&value| get_grouping_bits(value.into()));
                codes.encode_values(column, bits, output, CodeTables::encode_narrow)
            }
            (DataType::Float64, _) if is_grouping => {
                let values = column.as_primitive::<Float64Type>().values().iter();
                let bits = values.map(|&value| get_grouping_bits(value));
                codes.encode_values(column, bits, output, CodeTables::encode_narrow)
            }
            (DataType::Boolean, _) => {
                let bits = column.as_boolean().values().iter().map(u64::from);
                codes.encode_values(column, bits, output, CodeTables::encode_narrow)
            }
            (DataType::Utf8, _) => {
                let texts = column.as_string::<i32>();
                let (bytes, ranges) = (texts.value_data(), texts.value_offsets().windows(2));
                codes.encode_values(column, ranges, output, |codes, range| {
                    codes.encode_text(&bytes[range[0] as usize..], (range[1] - range[0]) as usize)
                })
            }
            // Equal intervals can have different bits.
            (DataType::Interval(_), _) => return Err(create_error()),
            (_, Some(1)) => codes.encode_bits::<u8>(column, output),
            (_, Some(2)) => codes.encode_bits::<u16>(column, output),
            (_, Some(4)) => codes.encode_bits::<u32>(column, output),
            (_, Some(8)) => codes.encode_bits::<u64>(column, output),
            (_, Some(16)) => {
                let values = get_values::<i128>(column);
                codes.encode_values(column, values.iter(), output, |codes, &value| {
                    find_or_insert(&mut codes.wide, value as u128, codes.code_count)
                })
            }
            _ => return Err(create_error()),
        };
        if !new_rows.is_empty() || self.values.is_empty() {
            let values = take_rows(column, &new_rows)?;
            self.value_bytes += values.get_array_memory_size();
            self.values.push(values);
        }
        Ok(())
    }

    /// The first value that received each code. It fails before the first call of `encode`.
    pub fn get_values(&mut self) -> Result<ArrayRef> {
        if self.values.len() != 1 {
            let parts = Vec::from_iter(self.values.iter().map(|part| &**part));
            let values = concat(&parts)?;
            (self.value_bytes, self.values) = (values.get_array_memory_size(), vec![values]);
        }
        Ok(self.values[0].clone())
    }

    pub fn get_size_bytes(&self) -> usize {
        let codes = &self.codes;
        self.value_bytes
            + codes.dense.capacity() * size_of::<u32>()
            + codes.narrow.capacity() * size_of::<(u64, u32)>()
            + codes.wide.capacity() * size_of::<(u128, u32)>()
            + codes.long.capacity() * size_of::<(Box<[u8]>, u32)>()
            + codes.long_bytes
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Float64Array, Int8Array, StringArray};

    use super::*;

    fn encode_columns(equality: Equality, columns: &[ArrayRef]) -> (Vec<u32>, ArrayRef) {
        let (mut dictionary, mut codes) = (Dictionary::new(equality), Vec::new());
        for column in columns {
            dictionary.encode(column, &mut codes).unwrap();
        }
        (codes, dictionary.get_values().unwrap())
    }

    #[test]
    fn only_grouping_unites_zeros_and_nans() {
        let values = [Some(-0.0), Some(0.0), Some(f64::NAN), Some(-f64::NAN), None];
        let columns = [Arc::new(Float64Array::from_iter(values)) as ArrayRef];
        let (codes, values) = encode_columns(Equality::Grouping, &columns);
        assert_eq!(codes, [0, 0, 1, 1, 2]);
        assert!(get_values::<f64>(&values)[0].is_sign_negative());
        assert_eq!(
            encode_columns(Equality::Bitwise, &columns).0,
            [0, 1, 2, 3, 4]
        );
    }

    #[test]
    fn codes_continue_across_sliced_columns() {
        let long_text = "x".repeat(16);
        let texts = [Some("a"), Some(""), None, Some(&*long_text), Some("a\0")];
        let column: ArrayRef = Arc::new(StringArray::from_iter(texts));
        let (codes, values) = encode_columns(Equality::Bitwise, &[column.slice(2, 3), column]);
        assert_eq!(codes, [0, 1, 2, 3, 4, 0, 1, 2]);
        let expected = [None, Some(&*long_text), Some("a\0"), Some("a"), Some("")];
        assert_eq!(values.as_string(), &StringArray::from_iter(expected));
    }

    #[test]
    fn column_of_another_type_is_refused() {
        let mut dictionary = Dictionary::new(Equality::Grouping);
        let mut encode = |column: ArrayRef| dictionary.encode(&column, &mut Vec::new());
        assert!(encode(Arc::new(Int8Array::from(vec![1]))).is_ok());
        assert!(encode(Arc::new(Float64Array::from(vec![1.0]))).is_err());
    }
}
