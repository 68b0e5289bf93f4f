//! DuckDB infers the type JSON where a key's values differ in type. That type compares as text, so
//! that 9.5 exceeds 100.5. This module refuses such a column if it would hold a number or a boolean.

use arrow::array::{Array, ArrayRef, AsArray, StringArray, make_array};
use pagelayer_duckdb::cast::shorten;

use super::column_types::ColumnType;

#[derive(Clone, Copy, PartialEq)]
enum JsonType {
    Number,
    Boolean,
    /// A string, an array or an object.
    Other,
}

impl JsonType {
    fn from_text(json: &str) -> Self {
        match json.as_bytes().first() {
            Some(b'"' | b'[' | b'{') => Self::Other,
            Some(b't' | b'f') => Self::Boolean,
            _ => Self::Number,
        }
    }
}

/// The leaves of a new column's type that are JSON.
pub struct JsonLeaves {
    /// Each leaf's index, and its first value that is not null.
    first_values: Vec<(usize, Option<String>)>,
}

impl JsonLeaves {
    pub fn new(inferred_type: &str) -> Self {
        let inferred_type = ColumnType::parse(inferred_type);
        let leaves = inferred_type.list_leaves().into_iter().enumerate();
        let json_leaves = leaves.filter(|(_, leaf_type)| *leaf_type == "JSON");
        Self {
            first_values: json_leaves.map(|(index, _)| (index, None)).collect(),
        }
    }

    /// Whether all values of the leaves were null, or their lists empty.
    pub fn is_empty(&self) -> bool {
        self.first_values.iter().all(|(_, value)| value.is_none())
    }

    /// Fails with a description of the first two values of a leaf that differ in type.
    pub fn add_values(&mut self, array: &ArrayRef) -> Result<(), String> {
        if self.first_values.is_empty() {
            return Ok(());
        }
        let leaf_arrays = list_leaf_arrays(array);
        for (leaf_index, first_value) in &mut self.first_values {
            let values = leaf_arrays.get(*leaf_index).into_iter().flatten();
            for value in values.flatten().filter(|value| *value != "null") {
                let first_value = first_value.get_or_insert_with(|| shorten(value).to_string());
                if JsonType::from_text(first_value) != JsonType::from_text(value) {
                    return Err(format!(
                        "the JSON values {first_value} and {} differ in type: use one type and null for a missing value, or create the table first",
                        shorten(value)
                    ));
                }
            }
        }
        Ok(())
    }
}

/// Returns the values of each leaf, depth first, of an array whose leaves are text.
fn list_leaf_arrays(array: &ArrayRef) -> Vec<StringArray> {
    match array.as_string_opt::<i32>() {
        Some(strings) => vec![strings.clone()],
        None => (array.to_data().child_data().iter())
            .flat_map(|child| list_leaf_arrays(&make_array(child.clone())))
            .collect(),
    }
}
