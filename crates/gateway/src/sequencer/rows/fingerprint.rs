//! Hashes the values of a request, so that an idempotency key cannot be reused for other values.
//!
//! The hash depends on the columns' names, value types and values. It does not depend on batch
//! boundaries, column order, dictionaries, runs, views, offset widths, metadata, the name of a time
//! zone, or the bytes behind a NULL. Keys outlive an upgrade, so it must not change.

use std::hash::Hasher;

use arrow::array::*;
use arrow::compute::{cast, filter, take, union_extract};
use arrow::datatypes::{DataType, ToByteSlice};
use arrow::error::ArrowError;
use arrow::ffi::FFI_ArrowSchema;
use twox_hash::XxHash3_64;

use super::decoded_size::get_span;
use crate::sequencer::error::Result;

#[derive(Default)]
pub struct RowHasher(Vec<(String, ColumnHasher)>);

impl RowHasher {
    pub fn update(&mut self, batch: &RecordBatch) -> Result<()> {
        for (index, field) in batch.schema_ref().fields().iter().enumerate() {
            if index == self.0.len() {
                let name = field.name().to_ascii_lowercase();
                self.0.push((name, ColumnHasher::default()));
            }
            self.0[index].1.update(batch.column(index))?;
        }
        Ok(())
    }

    pub fn finish(&self) -> u64 {
        let hash_column =
            |(name, column): &(String, ColumnHasher)| combine_hashes(name, [column.finish()]);
        let mut hashes = Vec::from_iter(self.0.iter().map(hash_column));
        hashes.sort_unstable();
        combine_hashes("", hashes)
    }
}

/// Parameters are matched by position, so their names do not count.
pub fn hash_parameters(batches: &[RecordBatch]) -> Result<u64> {
    let mut hasher = RowHasher::default();
    batches.iter().try_for_each(|batch| hasher.update(batch))?;
    let hashes = hasher.0.iter().map(|(_, column)| column.finish());
    Ok(combine_hashes("", hashes))
}

pub fn combine_hashes(text: &str, hashes: impl IntoIterator<Item = u64>) -> u64 {
    let mut bytes = text.as_bytes().to_vec();
    bytes.extend(hashes.into_iter().flat_map(u64::to_le_bytes));
    XxHash3_64::oneshot(&bytes)
}

/// Each field hashes a sequence that continues from one batch to the next.
#[derive(Default)]
struct ColumnHasher {
    row_count: u64,
    /// Empty until there is a value that is not NULL.
    value_type: String,
    null_indexes: XxHash3_64,
    lengths: XxHash3_64,
    values: XxHash3_64,
    children: Vec<ColumnHasher>,
}

impl ColumnHasher {
    fn finish(&self) -> u64 {
        let sequences = [&self.null_indexes, &self.lengths, &self.values].map(Hasher::finish);
        let children = self.children.iter().map(Self::finish);
        let hashes = sequences.into_iter().chain(children);
        combine_hashes(&self.value_type, hashes.chain([self.row_count]))
    }

    fn update(&mut self, array: &dyn Array) -> Result<(), ArrowError> {
        let plain_type = match array.data_type() {
            DataType::Dictionary(..) => {
                let dictionary = array.as_any_dictionary();
                return self.update(&take(dictionary.values(), dictionary.keys(), None)?);
            }
            DataType::RunEndEncoded(_, values) => values.data_type().clone(),
            DataType::Utf8View => DataType::LargeUtf8,
            DataType::BinaryView => DataType::LargeBinary,
            DataType::ListView(item) | DataType::LargeListView(item) => {
                DataType::LargeList(item.clone())
            }
            _ => return self.update_plain(array),
        };
        self.update(&cast(array, &plain_type)?)
    }

    fn update_plain(&mut self, array: &dyn Array) -> Result<(), ArrowError> {
        let first_index = self.row_count;
        self.row_count += array.len() as u64;
        let Some(nulls) = array.logical_nulls().filter(|nulls| nulls.null_count() > 0) else {
            return self.update_values(array);
        };
        let is_null = !nulls.inner();
        let indexes = is_null
            .set_indices()
            .map(|index| first_index + index as u64);
        (self.null_indexes).write(Vec::from_iter(indexes).to_byte_slice());
        self.update_values(&filter(
            array,
            &BooleanArray::new(nulls.into_inner(), None),
        )?)
    }

    /// `array` has no NULL.
    fn update_values(&mut self, array: &dyn Array) -> Result<(), ArrowError> {
        if array.is_empty() {
            return Ok(());
        }
        if self.value_type.is_empty() {
            self.value_type = describe_type(array.data_type())?;
        }
        let children = match array.data_type() {
            DataType::List(_) => {
                let list = array.as_list::<i32>();
                vec![self.update_lists(list.offsets(), list.values())]
            }
            DataType::LargeList(_) => {
                let list = array.as_list::<i64>();
                vec![self.update_lists(list.offsets(), list.values())]
            }
            DataType::Map(..) => {
                let map = array.as_map();
                let entries = self.update_lists(map.offsets(), map.entries());
                entries.as_struct().columns().to_vec()
            }
            DataType::FixedSizeList(..) => vec![array.as_fixed_size_list().values().clone()],
            DataType::Struct(_) => array.as_struct().columns().to_vec(),
            DataType::Union(members, _) => (members.iter())
                .map(|(_, member)| union_extract(array.as_union(), member.name()))
                .collect::<Result<_, _>>()?,
            _ => {
                self.update_scalars(array);
                Vec::new()
            }
        };
        self.children.resize_with(children.len(), Self::default);
        (self.children.iter_mut().zip(children))
            .try_for_each(|(hasher, child)| hasher.update(&child))
    }

    fn update_scalars(&mut self, array: &dyn Array) {
        match array.data_type() {
            DataType::Utf8 => self.update_bytes(array.as_string::<i32>()),
            DataType::LargeUtf8 => self.update_bytes(array.as_string::<i64>()),
            DataType::Binary => self.update_bytes(array.as_binary::<i32>()),
            DataType::LargeBinary => self.update_bytes(array.as_binary::<i64>()),
            DataType::Boolean => {
                let values = array.as_boolean().values().iter().map(u8::from);
                self.values.write(&Vec::from_iter(values));
            }
            DataType::FixedSizeBinary(_) => {
                self.values.write(array.as_fixed_size_binary().value_data());
            }
            _ => downcast_primitive_array!(
                array => self.values.write(array.values().inner()),
                other => unreachable!("{other} is not a scalar type")
            ),
        }
    }

    fn update_bytes<T: types::ByteArrayType>(&mut self, array: &GenericByteArray<T>) {
        self.update_lengths(array.offsets());
        (self.values).write(&array.value_data()[get_span(array.offsets(), 0..array.len())]);
    }

    /// Returns the items of the lists.
    fn update_lists<O: OffsetSizeTrait>(&mut self, offsets: &[O], items: &dyn Array) -> ArrayRef {
        self.update_lengths(offsets);
        let span = get_span(offsets, 0..offsets.len() - 1);
        items.slice(span.start, span.len())
    }

    fn update_lengths<O: OffsetSizeTrait>(&mut self, offsets: &[O]) {
        let lengths = (offsets.windows(2)).map(|pair| (pair[1] - pair[0]).as_usize() as u32);
        self.lengths.write(Vec::from_iter(lengths).to_byte_slice());
    }
}

/// The format string of the C data interface, which does not change with the library's version.
fn describe_type(data_type: &DataType) -> Result<String, ArrowError> {
    let data_type = match data_type {
        DataType::LargeUtf8 => DataType::Utf8,
        DataType::LargeBinary => DataType::Binary,
        DataType::LargeList(item) => DataType::List(item.clone()),
        DataType::Timestamp(unit, Some(_)) => DataType::Timestamp(*unit, Some("UTC".into())),
        DataType::Struct(fields) => {
            let names = fields.iter().map(|field| field.name().as_str());
            return Ok(format!("+s{}", Vec::from_iter(names).join("\0")));
        }
        DataType::Union(members, _) => {
            let names = members.iter().map(|(_, member)| member.name().as_str());
            return Ok(format!("+u{}", Vec::from_iter(names).join("\0")));
        }
        other => other.clone(),
    };
    Ok(FFI_ArrowSchema::try_from(&data_type)?.format().to_owned())
}
