//! The size that Arrow values have once nothing in them is shared or implied. Dictionaries, runs,
//! views and NULL columns can describe far more bytes than they occupy.

use std::ops::Range;

use arrow::array::*;
use arrow::datatypes::*;

/// A batch that is larger than this is reported as about this large, which bounds the work.
pub const MAX_MEASURED_BYTES: usize = 4 << 30;
/// The size of a cell whose type needs no buffer. It takes memory as any other type.
const EMPTY_CELL_BYTES: usize = 8;
const OFFSET_BYTES: usize = 4;

pub fn get_decoded_bytes(batch: &RecordBatch) -> usize {
    sum_bytes((batch.columns().iter()).map(|column| measure_rows(column, 0..column.len())))
}

/// The decoded size of a NULL of `data_type`, which no other value is below.
pub fn get_min_cell_bytes(data_type: &DataType) -> usize {
    match data_type {
        DataType::Boolean => 1,
        DataType::FixedSizeBinary(length) => (*length as usize).max(1),
        DataType::FixedSizeList(item, length) => {
            get_min_cell_bytes(item.data_type()).saturating_mul((*length as usize).max(1))
        }
        DataType::Struct(fields) if !fields.is_empty() => sum_bytes(
            fields
                .iter()
                .map(|field| get_min_cell_bytes(field.data_type())),
        ),
        DataType::Null | DataType::Struct(_) => EMPTY_CELL_BYTES,
        other => other.primitive_width().unwrap_or(OFFSET_BYTES),
    }
}

fn sum_bytes(sizes: impl IntoIterator<Item = usize>) -> usize {
    let mut total_bytes = 0_usize;
    for size_bytes in sizes {
        total_bytes = total_bytes.saturating_add(size_bytes);
        if total_bytes > MAX_MEASURED_BYTES {
            break;
        }
    }
    total_bytes
}

fn measure_rows(array: &dyn Array, rows: Range<usize>) -> usize {
    let min_bytes = get_min_cell_bytes(array.data_type()).saturating_mul(rows.len());
    let add_offsets = |value_bytes: usize| min_bytes.saturating_add(value_bytes);
    let measure_views =
        |views: &[u128]| add_offsets(sum_bytes(views.iter().map(|view| *view as u32 as usize)));
    match array.data_type() {
        DataType::Utf8 => add_offsets(get_span(array.as_string::<i32>().offsets(), rows).len()),
        DataType::LargeUtf8 => {
            add_offsets(get_span(array.as_string::<i64>().offsets(), rows).len())
        }
        DataType::Binary => add_offsets(get_span(array.as_binary::<i32>().offsets(), rows).len()),
        DataType::LargeBinary => {
            add_offsets(get_span(array.as_binary::<i64>().offsets(), rows).len())
        }
        // The low 32 bits of a view are its length.
        DataType::Utf8View => measure_views(&array.as_string_view().views()[rows]),
        DataType::BinaryView => measure_views(&array.as_binary_view().views()[rows]),
        DataType::List(_) => add_offsets(measure_items(array.as_list::<i32>(), rows)),
        DataType::LargeList(_) => add_offsets(measure_items(array.as_list::<i64>(), rows)),
        DataType::ListView(_) => add_offsets(measure_item_views(array.as_list_view::<i32>(), rows)),
        DataType::LargeListView(_) => {
            add_offsets(measure_item_views(array.as_list_view::<i64>(), rows))
        }
        DataType::Map(..) => {
            let map = array.as_map();
            add_offsets(measure_rows(map.entries(), get_span(map.offsets(), rows)))
        }
        DataType::FixedSizeList(_, length) => {
            let items = rows.start * *length as usize..rows.end * *length as usize;
            measure_rows(array.as_fixed_size_list().values(), items).max(min_bytes)
        }
        DataType::Struct(_) => {
            let fields = array.as_struct().columns().iter();
            sum_bytes(fields.map(|field| measure_rows(field, rows.clone()))).max(min_bytes)
        }
        DataType::Union(members, _) => {
            let union = array.as_union();
            // DuckDB stores a cell of each member for each row.
            let cell_bytes =
                (members.iter()).map(|(_, member)| get_min_cell_bytes(member.data_type()));
            let cell_bytes = sum_bytes(cell_bytes);
            sum_bytes(rows.map(|row| {
                let index = union.value_offset(row);
                measure_rows(union.child(union.type_id(row)), index..index + 1)
                    .saturating_add(cell_bytes)
            }))
        }
        DataType::Dictionary(..) => downcast_dictionary_array!(
            array => measure_dictionary(array, rows),
            _ => unreachable!("the array is a dictionary")
        ),
        DataType::RunEndEncoded(..) => downcast_run_array!(
            array => measure_runs(array, rows),
            _ => unreachable!("the array is run-end encoded")
        ),
        _ => min_bytes,
    }
}

/// The child elements of `rows`.
pub fn get_span<O: OffsetSizeTrait>(offsets: &[O], rows: Range<usize>) -> Range<usize> {
    offsets[rows.start].as_usize()..offsets[rows.end].as_usize()
}

fn measure_items<O: OffsetSizeTrait>(list: &GenericListArray<O>, rows: Range<usize>) -> usize {
    measure_rows(list.values(), get_span(list.offsets(), rows))
}

fn measure_item_views<O: OffsetSizeTrait>(
    list: &GenericListViewArray<O>,
    rows: Range<usize>,
) -> usize {
    sum_bytes(rows.map(|row| {
        let start = list.offsets()[row].as_usize();
        measure_rows(list.values(), start..start + list.sizes()[row].as_usize())
    }))
}

fn measure_dictionary<K: ArrowDictionaryKeyType>(
    dictionary: &DictionaryArray<K>,
    rows: Range<usize>,
) -> usize {
    let values = dictionary.values();
    let null_bytes = get_min_cell_bytes(values.data_type());
    let measure_value = |key: usize| measure_rows(values, key..key + 1);
    let is_repetitive = values.len() < rows.len();
    let keys = rows.map(|row| dictionary.key(row));
    if !is_repetitive {
        return sum_bytes(keys.map(|key| key.map_or(null_bytes, measure_value)));
    }
    let mut value_bytes = vec![None; values.len()];
    sum_bytes(keys.map(|key| {
        key.map_or(null_bytes, |key| {
            *value_bytes[key].get_or_insert_with(|| measure_value(key))
        })
    }))
}

fn measure_runs<R: RunEndIndexType>(runs: &RunArray<R>, rows: Range<usize>) -> usize {
    let run_ends = runs.run_ends();
    let (mut start, end) = (run_ends.offset() + rows.start, run_ends.offset() + rows.end);
    let first_index = (run_ends.values()).partition_point(|run_end| run_end.as_usize() <= start);
    let indexed_ends = run_ends.values().iter().enumerate().skip(first_index);
    sum_bytes(indexed_ends.map_while(|(index, run_end)| {
        let run_length = run_end.as_usize().min(end) - start;
        start += run_length;
        (run_length > 0)
            .then(|| measure_rows(runs.values(), index..index + 1).saturating_mul(run_length))
    }))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::compute::cast;

    use super::*;

    #[test]
    fn every_encoding_has_the_size_of_the_plain_array() {
        let text = "x".repeat(100);
        let values = [Some(&text[..]), Some(&text), None, Some("ab"), Some(&text)];
        let plain: ArrayRef = Arc::new(StringArray::from(values.to_vec()));
        let encodings = [
            cast(&plain, &DataType::Utf8View).unwrap(),
            cast(&plain, &DataType::LargeBinary).unwrap(),
            Arc::new(DictionaryArray::<Int8Type>::from_iter(values)),
            Arc::new(RunArray::<Int16Type>::from_iter(values)),
        ];
        assert_eq!(measure_rows(&plain, 0..5), 302 + 5 * OFFSET_BYTES);
        for array in encodings {
            for (start, end) in (0..4).flat_map(|start| (start..=4).map(move |end| (start, end))) {
                assert_eq!(
                    measure_rows(&array.slice(1, 4), start..end),
                    measure_rows(&plain, start + 1..end + 1),
                    "{} {start}..{end}",
                    array.data_type()
                );
            }
        }
    }

    #[test]
    fn a_null_column_counts_its_cells() {
        assert!(measure_rows(&NullArray::new(1 << 62), 0..1 << 62) > MAX_MEASURED_BYTES);
    }
}
