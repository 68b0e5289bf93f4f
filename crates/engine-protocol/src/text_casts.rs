//! How a front end learns whether a statement would convert nested values to text.
//!
//! If an analyzed statement contains [`PROBE_COMMENT`] and has a plan, the metadata of its parameter
//! schema has the number of the plan's casts of each [`TextCast`].

pub const PROBE_COMMENT: &str = "/* pagelayer: count text casts */";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TextCast {
    /// From a list, a struct or a map to JSON, also inside another nested type.
    NestedToJson,
    /// From an item or a field that is not text to VARCHAR.
    ItemToVarchar,
}

impl TextCast {
    pub const ALL: [Self; 2] = [Self::NestedToJson, Self::ItemToVarchar];

    pub fn get_metadata_key(self) -> &'static str {
        match self {
            Self::NestedToJson => "pagelayer:nested_to_json_cast_count",
            Self::ItemToVarchar => "pagelayer:item_to_varchar_cast_count",
        }
    }
}
