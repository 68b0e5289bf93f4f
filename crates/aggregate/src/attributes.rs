//! The values by which a scan groups and filters.
//!
//! A *source* is a coded column of the scan. An *attribute* is a function of one source, so it is
//! known for each code instead of each row.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::DataType;

use crate::ascending::AscendingCodes;
use crate::dictionary::{Dictionary, Equality};
use crate::error::Result;
use crate::times::Span;

/// A code below `code_count` for each of some items.
#[derive(Clone, Debug, Default)]
pub struct Codes {
    pub codes: Vec<u32>,
    pub code_count: usize,
}

#[derive(Debug)]
pub struct Attribute {
    pub(crate) source_index: usize,
    /// For each code of the source. Only identical values have equal codes. For a condition, 1 is
    /// true, and 0 is false or NULL.
    pub(crate) codes: Codes,
    /// For each of its own codes, if GROUP BY unites some of those.
    pub(crate) grouping_codes: Option<Codes>,
    /// The output columns of a key, with a value for each of its own codes.
    pub(crate) columns: Vec<ArrayRef>,
}

fn encode_values(values: &ArrayRef, equality: Equality) -> Result<(Codes, ArrayRef)> {
    let (mut dictionary, mut codes) = (Dictionary::new(equality), Vec::new());
    dictionary.encode(values, &mut codes)?;
    let code_count = dictionary.get_code_count();
    Ok((Codes { codes, code_count }, dictionary.get_values()?))
}

impl Attribute {
    /// `values` has one for each code of the source.
    pub fn from_key(source_index: usize, values: &ArrayRef) -> Result<Self> {
        let (codes, values) = encode_values(values, Equality::Bitwise)?;
        let mut grouping_codes = None;
        if values.data_type().is_floating() {
            grouping_codes = Some(encode_values(&values, Equality::Grouping)?.0);
        }
        Ok(Self {
            source_index,
            codes,
            grouping_codes,
            columns: vec![values],
        })
    }

    /// `values` has a boolean for each code of the source.
    pub fn from_condition(source_index: usize, values: &ArrayRef) -> Result<Self> {
        let values = cast(values, &DataType::Boolean)?;
        let flags = values.as_boolean().iter();
        Ok(Self::from_flags(
            source_index,
            flags.map(|flag| flag == Some(true)),
        ))
    }

    /// The condition that a time is in `times`. Unless that has all times, each span has only one.
    pub fn from_time_range(source_index: usize, spans: &[Span], times: (i64, i64)) -> Self {
        let is_inside = |(first, last)| times.0 <= first && last <= times.1;
        let flags = spans.iter().map(|span| span.times.is_some_and(is_inside));
        Self::from_flags(source_index, flags)
    }

    fn from_flags(source_index: usize, flags: impl Iterator<Item = bool>) -> Self {
        let codes = flags.map(u32::from).collect();
        Self {
            source_index,
            codes: Codes {
                codes,
                code_count: 2,
            },
            grouping_codes: None,
            columns: Vec::new(),
        }
    }

    /// The key of the row group and, with a shift, of the bucket. Its columns are the row group's index
    /// and then the first and the last time in the bucket.
    pub fn from_buckets(source_index: usize, spans: &[Span], bucket_shift: Option<u32>) -> Self {
        let (mut codes_by_bucket, mut buckets) = (AscendingCodes::new(), Vec::new());
        let codes = Vec::from_iter(spans.iter().map(|span| {
            let bucket = (span.times.zip(bucket_shift)).map(|((first, _), shift)| first >> shift);
            let (first, last) = span.times.unwrap_or_default();
            let code = codes_by_bucket.encode_key((span.row_group_index, bucket));
            if code as usize == buckets.len() {
                buckets.push([span.row_group_index.into(), first, last]);
            }
            let [_, min, max] = &mut buckets[code as usize];
            (*min, *max) = (first.min(*min), last.max(*max));
            code
        }));
        let create_column = |index: usize| -> ArrayRef {
            Arc::new(Int64Array::from_iter_values(
                buckets.iter().map(|bucket| bucket[index]),
            ))
        };
        let column_count = if bucket_shift.is_some() { 3 } else { 1 };
        Self {
            source_index,
            codes: Codes {
                codes,
                code_count: buckets.len(),
            },
            grouping_codes: None,
            columns: (0..column_count).map(create_column).collect(),
        }
    }

    pub fn count_columns(&self) -> usize {
        self.columns.len()
    }

    /// Only for a condition.
    pub(crate) fn is_always_true(&self) -> bool {
        self.codes.codes.iter().all(|&code| code == 1)
    }

    pub(crate) fn get_code(&self, source_code: u32) -> u32 {
        self.codes.codes[source_code as usize]
    }
}
