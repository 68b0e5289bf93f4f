//! Finds the query of a `CREATE TABLE AS` or an `INSERT ... SELECT`.

use std::ops::Range;

use pagelayer_engine_protocol::types::{QueryTarget, SourceQuery};

use super::TokenCursor;

const QUERY_KEYWORDS: &[&str] = &[
    "select",
    "from",
    "with",
    "pivot",
    "pivot_wider",
    "unpivot",
    "pivot_longer",
    "table",
    "describe",
    "summarize",
];

impl TokenCursor<'_> {
    /// Whether the token at `index` is the parenthesis before a query's first keyword.
    pub fn starts_subquery(&self, index: usize) -> bool {
        self.is_at(index, &["("])
            && (self.is_any_at(index + 1, QUERY_KEYWORDS)
                || self.is_any_at(index + 1, &["show", "desc"])
                || self.is_at(index + 1, &["values", "("]))
    }

    /// The tokens of the query, which may be a VALUES list.
    pub fn find_query_range(&self) -> Option<Range<usize>> {
        let target = self.find_target(self.find_verb(0))?;
        let mut indexes = self.iterate_level(target.name_range.end);
        let starts_query = |index: usize| {
            self.is_any_at(index, QUERY_KEYWORDS) || self.is_at(index, &["values", "("])
        };
        let start = if self.is_at(0, &["create"]) {
            indexes.find(|&index| self[index].is("as"))? + 1
        } else {
            indexes.find(|&index| {
                starts_query(index)
                    || (self[index].is("(")
                        && (starts_query(index + 1) || self.is_at(index + 1, &["("])))
            })?
        };
        let returning = self.find_returning_clause();
        let end = self.iterate_level(start).find(|&index| {
            Some(index) == returning
                || (self.is_at(index, &["on", "conflict"])
                    && self.is_any_at(index + 2, &["(", "do", "on"]))
                || (self[index].is("with") && index + 2 >= self.len())
        });
        Some(start..end.unwrap_or(self.len())).filter(|range| !range.is_empty())
    }

    /// Whether the query in `range` is an INSERT's own VALUES list, whose values DuckDB casts to the
    /// columns' types one by one. As a query of its own, it would have one type for each column.
    pub fn is_values_list(&self, range: Range<usize>) -> bool {
        let has_set_operation = (self.iterate_level(range.start))
            .take_while(|&index| index < range.end)
            .any(|index| self[index].is_any(&["union", "except", "intersect"]));
        match self.is_at(range.start, &["("]) {
            _ if has_set_operation => false,
            true => self.is_values_list(range.start + 1..range.end),
            false => self.is_at(range.start, &["values"]),
        }
    }

    /// Reads only tokens. Bind the result before relying on it.
    pub fn find_source_query(&self) -> Option<SourceQuery> {
        let range = self
            .find_query_range()
            .filter(|range| !self.is_values_list(range.clone()))?;
        let verb_index = self.find_verb(0);
        let name_range = self.find_target(verb_index)?.name_range;
        let prefixes: [&[&str]; 3] = [
            &["insert", "into"],
            &["create", "or", "replace", "table"],
            &["create", "table"],
        ];
        let prefix = prefixes.iter().find(|words| self.is_at(verb_index, words));
        let query = self.get_text(range.clone());
        Some(SourceQuery {
            sql: match verb_index {
                0 => query.to_owned(),
                _ => format!("{} FROM ({query})", self.get_text(0..verb_index)),
            },
            range: self[range.start].range.start..self[range.end - 1].range.end,
            target: prefix
                .filter(|_| range.end == self.len())
                .map(|prefix| QueryTarget {
                    clauses: self.get_text(name_range.end..range.start).to_owned(),
                    replaces_table: prefix.contains(&"replace"),
                }),
        })
    }
}
