//! Parses the types that DuckDB prints.

use std::fmt;

use pagelayer_engine_protocol::types::{EngineError, quote_identifier};

use super::example::Example;
use super::precision::Category;
use super::scales::Scales;
use super::tuples::Tuples;

/// The type that DuckDB infers from only null values.
pub const NULL_TYPE: &str = "\"NULL\"";

pub type Members = Vec<(String, ColumnType)>;

#[derive(Clone, PartialEq)]
pub enum ColumnType {
    /// A type without fields.
    Leaf(String, Category),
    /// The element type, and the length of an array or an empty string.
    List(Box<Self>, String),
    Struct(Members),
    Union(Members),
    Tuple(Vec<Self>),
    Map(Box<Self>, Box<Self>),
}

/// What the values of one file say about a new column.
#[derive(Clone)]
pub struct InferredColumn {
    pub name: String,
    /// `None` if they do not decide it.
    pub duckdb_type: Option<String>,
    pub is_from_text: bool,
    /// Whether the format distinguishes the string "1" from the number 1.
    pub has_string_type: bool,
    /// Whether one value alone makes it text.
    pub has_outlier: bool,
    /// Whether each value is infinite, a date, or a time with an offset.
    pub has_no_local_time: bool,
    pub has_plain_integer: bool,
    /// Whether a value of the file, in any column, is a number only with a decimal comma.
    pub has_decimal_comma: bool,
    /// A number such as 12.125, if no value of the file has a decimal point for certain.
    pub ambiguous_fraction: Option<Example>,
    /// Whether an ambiguous number ends in 0.
    pub has_trailing_zero: bool,
    /// `None` unless the file is CSV.
    pub scales: Option<Scales>,
    /// The error for JSON values of several types, unless another file decides the type.
    pub type_error: Option<EngineError>,
    /// `None` if the format tells a number from text.
    pub tuples: Option<Tuples>,
}

/// The offsets of the characters of `text` that are outside quotes and parentheses.
fn find_outer_offsets(text: &str, separator: char) -> impl Iterator<Item = usize> {
    let (mut depth, mut quote) = (0, None);
    text.char_indices().filter_map(move |(offset, character)| {
        match character {
            _ if quote.is_some() => quote = quote.filter(|quote| *quote != character),
            '"' | '\'' => quote = Some(character),
            '(' => depth += 1,
            ')' => depth -= 1,
            _ => return (depth == 0 && character == separator).then_some(offset),
        }
        None
    })
}

fn split_parameters(text: &str) -> Vec<&str> {
    let mut start = 0;
    let ends = find_outer_offsets(text, ',').chain([text.len()]);
    ends.map(|end| text[std::mem::replace(&mut start, end + 1)..end].trim())
        .filter(|parameter| !parameter.is_empty())
        .collect()
}

fn parse_member(text: &str) -> (String, ColumnType) {
    let (name, member_type) = text.split_at(find_outer_offsets(text, ' ').next().unwrap_or(0));
    let quoted_name = (name.strip_prefix('"')).and_then(|name| name.strip_suffix('"'));
    let name = quoted_name.unwrap_or(name).replace("\"\"", "\"");
    (name, ColumnType::parse(member_type.trim()))
}

/// The index of the member `name`. As in DuckDB, case is ignored.
pub fn find_member(members: &Members, name: &str) -> Option<usize> {
    (members.iter()).position(|(member_name, _)| member_name.eq_ignore_ascii_case(name))
}

impl ColumnType {
    pub fn parse(text: &str) -> Self {
        if let Some((element, length)) =
            (text.strip_suffix(']')).and_then(|text| text.rsplit_once('['))
        {
            return Self::List(Box::new(Self::parse(element)), length.to_owned());
        }
        let (name, parameters) = text.split_once('(').unwrap_or((text, ""));
        let parameters = split_parameters(parameters.strip_suffix(')').unwrap_or(parameters));
        match (name, &parameters[..]) {
            ("STRUCT", _) => Self::Struct(parameters.into_iter().map(parse_member).collect()),
            ("UNION", _) => Self::Union(parameters.into_iter().map(parse_member).collect()),
            ("TUPLE", _) => Self::Tuple(parameters.into_iter().map(Self::parse).collect()),
            ("MAP", [key, value]) => Self::Map(Self::parse(key).into(), Self::parse(value).into()),
            _ => Self::Leaf(text.to_owned(), Category::from_type(text)),
        }
    }

    pub fn is_leaf(&self, name: &str) -> bool {
        matches!(self, Self::Leaf(leaf, _) if leaf == name)
    }

    fn list_children(&self) -> Vec<&Self> {
        match self {
            Self::Leaf(..) => Vec::new(),
            Self::List(element, _) => vec![element],
            Self::Struct(members) | Self::Union(members) => {
                members.iter().map(|(_, member)| member).collect()
            }
            Self::Tuple(elements) => elements.iter().collect(),
            Self::Map(key, value) => vec![key, value],
        }
    }

    /// The most containers that enclose a leaf.
    pub fn get_depth(&self) -> usize {
        let depths = self.list_children().into_iter().map(Self::get_depth);
        depths.max().map_or(0, |depth| depth + 1)
    }

    pub fn has_union(&self) -> bool {
        self.contains(|inner| matches!(inner, Self::Union(_)))
    }

    /// Whether `is_match` accepts the type, or one inside it.
    pub fn contains(&self, is_match: fn(&Self) -> bool) -> bool {
        is_match(self) || (self.list_children().into_iter()).any(|child| child.contains(is_match))
    }

    /// Returns the types without fields, depth first.
    pub fn list_leaves(&self) -> Vec<&str> {
        match self {
            Self::Leaf(name, _) => vec![name],
            _ => (self.list_children().into_iter())
                .flat_map(Self::list_leaves)
                .collect(),
        }
    }

    /// Returns a type with the fields of both. `merge_leaves` decides where they differ otherwise,
    /// unless `other` has [`NULL_TYPE`] there.
    pub fn merge(&self, other: &Self, merge_leaves: &mut impl FnMut(&Self, &Self) -> Self) -> Self {
        match (self, other) {
            _ if self == other || other.is_leaf(NULL_TYPE) => self.clone(),
            (Self::List(element, length), Self::List(other_element, other_length)) => {
                let length = if length == other_length { length } else { "" };
                Self::List(
                    element.merge(other_element, merge_leaves).into(),
                    length.to_owned(),
                )
            }
            (Self::Map(key, value), Self::Map(other_key, other_value)) => Self::Map(
                key.merge(other_key, merge_leaves).into(),
                value.merge(other_value, merge_leaves).into(),
            ),
            (Self::Struct(members), Self::Struct(other_members)) => {
                let mut members = members.clone();
                for (name, member) in other_members {
                    match find_member(&members, name) {
                        Some(index) => {
                            members[index].1 = members[index].1.merge(member, merge_leaves)
                        }
                        None => members.push((name.clone(), member.clone())),
                    }
                }
                Self::Struct(members)
            }
            _ => merge_leaves(self, other),
        }
    }

    /// Returns the type with VARCHAR for each leaf that `is_replaced` accepts.
    pub fn replace_leaves(&self, is_replaced: fn(&str) -> bool) -> Self {
        self.replace_leaves_with(is_replaced, "VARCHAR")
    }

    pub fn replace_leaves_with(&self, is_replaced: fn(&str) -> bool, replacement: &str) -> Self {
        let replace = |child: &Self| child.replace_leaves_with(is_replaced, replacement);
        let replace_members = |members: &Members| {
            Vec::from_iter((members.iter()).map(|(name, member)| (name.clone(), replace(member))))
        };
        match self {
            Self::Leaf(name, _) if is_replaced(name) => Self::parse(replacement),
            Self::Leaf(..) => self.clone(),
            Self::List(element, length) => Self::List(replace(element).into(), length.clone()),
            Self::Struct(members) => Self::Struct(replace_members(members)),
            Self::Union(members) => Self::Union(replace_members(members)),
            Self::Tuple(elements) => Self::Tuple(elements.iter().map(replace).collect()),
            Self::Map(key, value) => Self::Map(replace(key).into(), replace(value).into()),
        }
    }
}

impl fmt::Display for ColumnType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_members = |members: &Members| {
            let members = members.iter();
            Vec::from_iter(
                members.map(|(name, member)| format!("{} {member}", quote_identifier(name))),
            )
        };
        let (name, parameters) = match self {
            Self::Leaf(name, _) => return formatter.write_str(name),
            Self::List(element, length) => return write!(formatter, "{element}[{length}]"),
            Self::Struct(members) => ("STRUCT", format_members(members)),
            Self::Union(members) => ("UNION", format_members(members)),
            Self::Tuple(elements) => ("TUPLE", elements.iter().map(Self::to_string).collect()),
            Self::Map(key, value) => ("MAP", vec![key.to_string(), value.to_string()]),
        };
        match parameters.is_empty() {
            true => formatter.write_str(name),
            false => write!(formatter, "{name}({})", parameters.join(", ")),
        }
    }
}

/// Returns `duckdb_type` with VARCHAR for [`NULL_TYPE`].
pub fn replace_null_types(duckdb_type: &str) -> String {
    let column_type = ColumnType::parse(duckdb_type);
    (column_type.replace_leaves(|leaf| leaf == NULL_TYPE)).to_string()
}
