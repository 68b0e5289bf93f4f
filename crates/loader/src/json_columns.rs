//! Converts JSON values to arrays with the structure of their column and text in the leaves.
//! DuckDB's own conversion passes each number with a fraction through a DOUBLE.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{Field, Fields};
use pagelayer_engine_protocol::files::DecimalSeparator;
use pagelayer_engine_protocol::types::*;

use super::column_types::{ColumnType, Members};
use super::json_syntax::*;
use super::numbers::parse_number;
use super::precision::{Category, FRACTION_PROBLEM, InvalidValue, fits_float};
use super::text_sources::SourceColumn;

/// The index of a row in its batch, and a JSON value other than null.
type Value<'a> = (usize, Option<&'a str>);
type Conversion = Result<(Field, ArrayRef), InvalidValue>;

/// A DOUBLE holds every integer of this many digits.
const MAX_EXPONENT_FORM_DIGIT_COUNT: usize = 16;

fn create_value(row_index: usize, json: &str) -> Value<'_> {
    (row_index, (json != "null").then_some(json))
}

/// Splits `objects` into one array for each of `columns`. Then follows, for each column, whether
/// each object lacks its key.
pub fn split_objects(
    objects: &StringArray,
    columns: &[SourceColumn],
    preceding_row_count: usize,
) -> EngineResult<RecordBatch> {
    let names = columns.iter().map(|column| column.name.as_str());
    let indexes: BTreeMap<_, _> = names.zip(0..).collect();
    let mut members = vec![vec![None; objects.len()]; columns.len()];
    for (row_index, object) in objects.iter().enumerate() {
        for (key, value) in split_members(object.unwrap_or_default()) {
            let name = convert_to_text(key).map_err(EngineError::invalid)?;
            let index: usize = *(indexes.get(&*name)).ok_or_else(|| {
                EngineError::invalid(format!("the JSON key {key} cannot name a column"))
            })?;
            members[index][row_index] = Some(value);
        }
    }
    let (mut fields, mut arrays) = (Vec::new(), Vec::new());
    for (column, values) in columns.iter().zip(&members) {
        let values = values.iter().enumerate();
        let values = values.map(|(index, value)| create_value(index, value.unwrap_or("null")));
        let (field, array) = convert_values(&Vec::from_iter(values), &column.json_target, false)
            .map_err(|value| value.into_error(&column.name, preceding_row_count))?;
        fields.push(field);
        arrays.push(array);
    }
    for values in &members {
        let is_missing = BooleanArray::from_iter(values.iter().map(Option::is_none));
        fields.push(Field::new("", is_missing.data_type().clone(), false));
        arrays.push(Arc::new(is_missing));
    }
    let schema = Arc::new(arrow::datatypes::Schema::new(fields));
    Ok(RecordBatch::try_new(schema, arrays)?)
}

/// Converts the values of a column whose Arrow or Parquet type is JSON, and checks their precision.
pub fn check_json_values(values: &[Value], target: &ColumnType) -> Result<(), InvalidValue> {
    let values = values
        .iter()
        .map(|(row_index, json)| create_value(*row_index, json.unwrap_or("null").trim_ascii()));
    convert_values(&Vec::from_iter(values), target, true).map(drop)
}

/// The caller rewrites and checks a leaf that is not nested.
fn convert_values(values: &[Value], target: &ColumnType, is_nested: bool) -> Conversion {
    match target {
        ColumnType::Leaf(name, _) if name == "JSON" => keep_json(values),
        ColumnType::Leaf(name, _) if name == "VARIANT" => {
            for (row_index, json) in list_present(values) {
                let is_lost = |number: &&str| {
                    let is_integer = number.parse::<i64>().is_ok() || number.parse::<u64>().is_ok();
                    !is_integer && !fits_float(number, true)
                };
                if let Some(number) = list_numbers(json).into_iter().find(is_lost) {
                    let problem =
                        "does not fit the floating-point type of a VARIANT: use a JSON column";
                    return Err(InvalidValue::new(row_index, number, problem));
                }
            }
            keep_json(values)
        }
        ColumnType::Leaf(_, category) => convert_strings(values, |json| {
            let text = convert_leaf(json, *category, is_nested)?;
            if is_nested {
                category.check_precision(text.trim())?;
            }
            Ok(text)
        }),
        ColumnType::Union(_) if !is_nested => {
            convert_values(values, &ColumnType::parse("VARCHAR"), false)
        }
        ColumnType::Union(members) => {
            convert_structs(values, members)?;
            keep_json(values)
        }
        ColumnType::Struct(members) => convert_structs(values, members),
        ColumnType::List(element, _) => {
            let (offsets, items) = split_containers(values, '[')?;
            let (field, items) = convert_values(&items, element, true)?;
            let lists = ListArray::new(field.into(), offsets, items, create_nulls(values));
            Ok(wrap_array(lists))
        }
        ColumnType::Tuple(elements) => {
            let mut children = vec![Vec::new(); elements.len()];
            for &(row_index, json) in values {
                let (_, mut items) = split_containers(&[(row_index, json)], '[')?;
                if let Some(json) = json.filter(|_| items.len() != elements.len()) {
                    let problem = "does not have the length of the column's tuple";
                    return Err(InvalidValue::new(row_index, json, problem));
                }
                items.resize(elements.len(), (row_index, None));
                (children.iter_mut().zip(items)).for_each(|(child, item)| child.push(item));
            }
            let names = (1..).map(|number| format!("element{number}"));
            let members = names.zip(elements.iter().cloned()).collect();
            assemble_structs(values, &members, &children)
        }
        ColumnType::Map(key_type, value_type) => convert_maps(values, key_type, value_type),
    }
}

fn convert_leaf(
    json: &str,
    category: Category,
    is_nested: bool,
) -> Result<Cow<'_, str>, &'static str> {
    let is_integer = matches!(category, Category::Integer | Category::Boolean);
    match json {
        "true" if is_nested && category.is_number() => Ok("1".into()),
        "false" if is_nested && category.is_number() => Ok("0".into()),
        // Unlike a string, the number 12.000 has one meaning, whatever the option `decimal` says.
        _ if is_integer
            && json.contains(['.', 'e', 'E'])
            && let Some(number) = parse_number(json, DecimalSeparator::Point) =>
        {
            // An exponent may hide digits that a DOUBLE has lost.
            let is_reliable = |digits: &String| {
                number.exponent.is_none()
                    || digits.trim_start_matches('-').len() <= MAX_EXPONENT_FORM_DIGIT_COUNT
            };
            let digits = number.convert_to_integer().filter(is_reliable);
            digits.map(Cow::Owned).ok_or(FRACTION_PROBLEM)
        }
        _ => convert_to_text(json).map_err(|_| "has an invalid escape"),
    }
}

fn keep_json(values: &[Value]) -> Conversion {
    let (mut field, array) = convert_strings(values, |json| {
        compact_value(json).map_err(|_| "has an invalid escape")
    })?;
    field
        .metadata_mut()
        .insert("ARROW:extension:name".to_owned(), "arrow.json".to_owned());
    Ok((field, array))
}

fn convert_strings<'a>(
    values: &[Value<'a>],
    convert: impl Fn(&'a str) -> Result<Cow<'a, str>, &'static str>,
) -> Conversion {
    let mut builder = StringBuilder::with_capacity(values.len(), 0);
    for &(row_index, json) in values {
        let text = json.map(|json| {
            convert(json)
                .map_err(|problem| InvalidValue::new(row_index, json.trim_matches('"'), problem))
        });
        builder.append_option(text.transpose()?);
    }
    Ok(wrap_array(builder.finish()))
}

fn convert_structs(values: &[Value], members: &Members) -> Conversion {
    let names = members.iter().map(|(name, _)| name.to_ascii_lowercase());
    let indexes: BTreeMap<_, usize> = names.zip(0..).collect();
    let nulls = Vec::from_iter(values.iter().map(|(row_index, _)| (*row_index, None)));
    let mut children = vec![nulls; members.len()];
    let mut last_value_indexes = vec![None; members.len()];
    for (value_index, &(row_index, json)) in values.iter().enumerate() {
        let Some(json) = json else { continue };
        check_container(row_index, json, '{')?;
        for (key, value) in split_members(json) {
            let name = convert_to_text(key).unwrap_or(key.into());
            let problem = match indexes.get(&name.to_ascii_lowercase()) {
                None => "is a key for which the column's type has no field",
                Some(&index)
                    if last_value_indexes[index].replace(value_index) == Some(value_index) =>
                {
                    "is a key that appears more than once"
                }
                Some(&index) => {
                    children[index][value_index] = create_value(row_index, value);
                    continue;
                }
            };
            return Err(InvalidValue::new(row_index, &name, problem));
        }
    }
    assemble_structs(values, members, &children)
}

fn assemble_structs(values: &[Value], members: &Members, children: &[Vec<Value>]) -> Conversion {
    let (mut fields, mut arrays) = (Vec::new(), Vec::new());
    for ((name, member_type), values) in members.iter().zip(children) {
        let (field, array) = convert_values(values, member_type, true)?;
        fields.push(field.with_name(name));
        arrays.push(array);
    }
    let structs =
        StructArray::try_new_with_length(fields.into(), arrays, create_nulls(values), values.len());
    Ok(wrap_array(
        structs.expect("each child has one value for each struct"),
    ))
}

fn convert_maps(values: &[Value], key_type: &ColumnType, value_type: &ColumnType) -> Conversion {
    let (offsets, items) = split_containers(values, '{')?;
    let offsets = OffsetBuffer::from_lengths(offsets.lengths().map(|length| length / 2));
    let keys = Vec::from_iter(items.iter().copied().step_by(2));
    let items = Vec::from_iter(items.into_iter().skip(1).step_by(2));
    for range in offsets.windows(2) {
        let mut names = BTreeSet::new();
        let mut keys = list_present(&keys[range[0] as usize..range[1] as usize]);
        if let Some((row_index, key)) =
            keys.find(|(_, key)| !names.insert(convert_to_text(key).ok()))
        {
            return Err(InvalidValue::new(
                row_index,
                key,
                "is a key that appears more than once",
            ));
        }
    }
    let (key_field, keys) = convert_values(&keys, key_type, true)?;
    let (value_field, items) = convert_values(&items, value_type, true)?;
    let fields = [
        key_field.with_name("key").with_nullable(false),
        value_field.with_name("value"),
    ];
    let entries = StructArray::new(Fields::from_iter(fields), vec![keys, items], None);
    let field = Field::new("entries", entries.data_type().clone(), false);
    Ok(wrap_array(MapArray::new(
        field.into(),
        offsets,
        entries,
        create_nulls(values),
        false,
    )))
}

fn check_container(row_index: usize, json: &str, bracket: char) -> Result<(), InvalidValue> {
    match bracket {
        _ if json.starts_with(bracket) => Ok(()),
        '[' => Err(InvalidValue::new(row_index, json, "is not a JSON array")),
        _ => Err(InvalidValue::new(row_index, json, "is not a JSON object")),
    }
}

fn split_containers<'a>(
    values: &[Value<'a>],
    bracket: char,
) -> Result<(OffsetBuffer<i32>, Vec<Value<'a>>), InvalidValue> {
    let (mut lengths, mut items) = (Vec::new(), Vec::new());
    for &(row_index, json) in values {
        let preceding_count = items.len();
        if let Some(json) = json {
            check_container(row_index, json, bracket)?;
            items.extend(split_items(json).map(|item| create_value(row_index, item)));
        }
        lengths.push(items.len() - preceding_count);
    }
    Ok((OffsetBuffer::from_lengths(lengths), items))
}

fn list_present<'a>(values: &[Value<'a>]) -> impl Iterator<Item = (usize, &'a str)> {
    (values.iter()).filter_map(|(row_index, json)| Some((*row_index, (*json)?)))
}

fn create_nulls(values: &[Value]) -> Option<NullBuffer> {
    Some(values.iter().map(|(_, json)| json.is_some()).collect())
}

fn wrap_array(array: impl Array + 'static) -> (Field, ArrayRef) {
    (
        Field::new("item", array.data_type().clone(), true),
        Arc::new(array),
    )
}
