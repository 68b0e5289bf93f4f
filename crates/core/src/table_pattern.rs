//! The patterns that limit a token to some tables.

use std::fmt;

use serde::{Deserialize, Serialize};

const MAX_PATTERN_BYTES: usize = 256;

/// `SCHEMA.TABLE`, in which `*` matches any text. ASCII case is ignored, as in DuckDB.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TablePattern {
    schema: String,
    table: String,
}

impl TablePattern {
    pub fn matches_table(&self, schema: &str, table: &str) -> bool {
        matches_wildcards(&self.schema, schema) && matches_wildcards(&self.table, table)
    }

    /// Whether it matches every table that `schema` can have.
    pub fn matches_schema(&self, schema: &str) -> bool {
        self.table == "*" && matches_wildcards(&self.schema, schema)
    }
}

fn matches_wildcards(pattern: &str, name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    let Some((prefix, rest)) = pattern.split_once('*') else {
        return pattern == name;
    };
    let (middle, suffix) = rest.rsplit_once('*').unwrap_or(("", rest));
    let remainder = (name.strip_prefix(prefix)).and_then(|name| name.strip_suffix(suffix));
    let mut parts = middle.split('*');
    remainder
        .and_then(|text| parts.try_fold(text, |text, part| Some(text.split_once(part)?.1)))
        .is_some()
}

impl std::str::FromStr for TablePattern {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_valid = text.len() <= MAX_PATTERN_BYTES && !text.contains('"');
        match Vec::from_iter(text.split('.'))[..] {
            [schema, table] if is_valid && !schema.is_empty() && !table.is_empty() => Ok(Self {
                schema: schema.to_ascii_lowercase(),
                table: table.to_ascii_lowercase(),
            }),
            _ => Err(format!(
                "invalid pattern {text:?}: expected SCHEMA.TABLE without quotes, such as main.events or staging.*, of at most {MAX_PATTERN_BYTES} bytes"
            )),
        }
    }
}

impl fmt::Display for TablePattern {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.schema, self.table)
    }
}

impl TryFrom<String> for TablePattern {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<TablePattern> for String {
    fn from(pattern: TablePattern) -> Self {
        pattern.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_matches_whole_names() {
        for (pattern, schema, table, expected) in [
            ("Main.Events", "main", "EVENTS", true),
            ("main.events", "main", "events_2", false),
            ("main.e_ents", "main", "events", false),
            ("main.*", "main2", "events", false),
            ("*.events", "any.schema", "events", true),
            ("main.a*a", "main", "a", false),
            ("main.a*a", "main", "aa", true),
            ("main.a*b*c*d", "main", "axbxcxd", true),
            ("main.a*b*c*d", "main", "axcxbxd", false),
        ] {
            let pattern: TablePattern = pattern.parse().unwrap();
            let actual = pattern.matches_table(schema, table);
            assert_eq!(actual, expected, "{pattern} on {schema}.{table}");
        }
    }
}
