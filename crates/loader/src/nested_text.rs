//! Finds the characters that DuckDB drops when it splits the text of a list, struct or map.

use serde_json::Value;

use super::column_types::{ColumnType, find_member};

const ESCAPE_PROBLEM: &str = "has an escape such as \\n or \\u00fc, which the column's type would store without its backslash: write the character itself, load the value from a JSON file, or use a JSON column";
const QUOTE_PROBLEM: &str = "has a quote inside an item, which the column's type would drop: enclose the item in quotes, and put a backslash before each quote in it";
const JSON_STRING_PROBLEM: &str = "has a string for a JSON field, which the column's type would parse without its quotes: load the value from a JSON file, or use a JSON column";

pub struct NestedSyntax<'a> {
    target: &'a ColumnType,
    /// An item below this many brackets is part of a leaf's text, and stays as it is.
    max_depth: usize,
    /// What may follow a key between braces: `:` in a struct, and `=` in a map.
    key_separators: Vec<u8>,
    has_json: bool,
}

impl<'a> NestedSyntax<'a> {
    pub fn new(target: &'a ColumnType) -> Self {
        let max_depth = match target {
            // DuckDB reads this type's text as JSON.
            ColumnType::List(element, length) if element.is_leaf("JSON") && length.is_empty() => 0,
            _ => target.get_depth(),
        };
        let has_struct = target.contains(|inner| matches!(inner, ColumnType::Struct(_)));
        let has_map = target.contains(|inner| matches!(inner, ColumnType::Map(..)));
        let key_separators = [has_struct.then_some(b':'), has_map.then_some(b'=')];
        Self {
            target,
            max_depth,
            key_separators: key_separators.into_iter().flatten().collect(),
            has_json: target.contains(|inner| inner.is_leaf("JSON")),
        }
    }

    pub fn check_text(&self, text: &str) -> Result<(), &'static str> {
        self.check_quoting(text)?;
        if self.has_json
            && serde_json::from_str(text).is_ok_and(|value| has_json_string(&value, self.target))
        {
            return Err(JSON_STRING_PROBLEM);
        }
        Ok(())
    }

    fn check_quoting(&self, text: &str) -> Result<(), &'static str> {
        // For each open bracket, its closing bracket and the separators since the last comma.
        let mut containers: Vec<(u8, [bool; 2])> = Vec::new();
        let (mut bytes, mut is_item_start) = (text.bytes(), true);
        while let Some(byte) = bytes.next() {
            let is_key_separator = |byte: u8| {
                self.key_separators.contains(&byte)
                    && containers.last().is_some_and(|(end, has_separator)| {
                        *end == b'}' && !has_separator[usize::from(byte == b'=')]
                    })
            };
            is_item_start = match byte {
                b'"' | b'\'' => {
                    let is_split = containers.len() <= self.max_depth;
                    while let Some(inner) = bytes.next().filter(|inner| *inner != byte) {
                        let escaped = (inner == b'\\').then(|| bytes.next()).flatten();
                        if is_split && escaped.is_some_and(|escaped| !b"\\'\"/".contains(&escaped))
                        {
                            return Err(ESCAPE_PROBLEM);
                        }
                    }
                    let next = bytes.clone().find(|next| !next.is_ascii_whitespace());
                    let is_item_end =
                        next.is_none_or(|next| b"]}),".contains(&next) || is_key_separator(next));
                    if is_split && !(is_item_start && is_item_end) {
                        return Err(QUOTE_PROBLEM);
                    }
                    false
                }
                b'[' | b'{' | b'(' => {
                    let end = match byte {
                        b'[' => b']',
                        b'{' => b'}',
                        _ => b')',
                    };
                    containers.push((end, [false; 2]));
                    true
                }
                _ if byte == b',' || is_key_separator(byte) => {
                    if let Some((_, has_separator)) = containers.last_mut() {
                        match byte {
                            b',' => *has_separator = [false; 2],
                            _ => has_separator[usize::from(byte == b'=')] = true,
                        }
                    }
                    true
                }
                _ if byte.is_ascii_whitespace() => is_item_start,
                _ => {
                    containers.pop_if(|(end, _)| *end == byte);
                    false
                }
            };
        }
        Ok(())
    }
}

/// Whether `value` has a string where `target` has a JSON field.
fn has_json_string(value: &Value, target: &ColumnType) -> bool {
    match (value, target) {
        (Value::String(_), _) => target.is_leaf("JSON"),
        // DuckDB reads the text of a JSON list as JSON.
        (Value::Array(_), ColumnType::List(element, length))
            if element.is_leaf("JSON") && length.is_empty() =>
        {
            false
        }
        (Value::Array(items), ColumnType::List(element, _)) => {
            items.iter().any(|item| has_json_string(item, element))
        }
        (Value::Object(fields), ColumnType::Struct(members)) => {
            fields.iter().any(|(name, field)| {
                find_member(members, name)
                    .is_some_and(|index| has_json_string(field, &members[index].1))
            })
        }
        _ => false,
    }
}
