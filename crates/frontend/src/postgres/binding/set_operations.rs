//! Finds the untyped values that are whole columns of UNION, INTERSECT, EXCEPT or VALUES.
//!
//! PostgreSQL gives such a value the type of the other branches. DuckDB makes the column text.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::postgres::tokens::{Token, TokenKind, is_any, strip_phrase};

const OPERATORS: &str = "union intersect except";
const QUERY_KEYWORDS: &str = "select with values from table";
const CLAUSE_KEYWORDS: &str = "from where group having window qualify order limit offset fetch";
/// DuckDB refuses a statement with more nested parentheses.
const MAX_DEPTH: usize = 1000;

/// A set operation with all of its branches, or a VALUES list.
pub struct SetOperation {
    /// Its tokens, with its WITH and ORDER BY clauses.
    pub range: Range<usize>,
    pub is_values_list: bool,
    /// By the index of the value's token. Each shares its column with a typed expression.
    pub values: BTreeMap<usize, Column>,
}

#[derive(Clone, Copy)]
pub enum Column {
    /// It starts at 1.
    Position(usize),
    /// In UNION BY NAME, the index of the alias's token.
    Alias(usize),
    /// It follows a `*`, and precedes this number of columns.
    FromEnd(usize),
    /// The numbers of columns before and after it are unknown.
    Unknown,
}

/// Equal for the values of different branches that are in one column.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum ColumnKey {
    Name(String),
    /// The position of the item, and the count of expansions before it. Equal counts are taken to
    /// expand equally.
    FromStart(usize, usize),
    /// The number of columns after it.
    FromEnd(usize),
}

#[derive(Clone, Copy)]
enum Item {
    /// The indexes of its token and of its alias's.
    Untyped(usize, Option<usize>),
    /// It can expand to any number of columns.
    Star,
    /// It has an `unnest` or a nested `COLUMNS`, which can give several columns.
    Expandable,
    Typed,
}

struct Finder<'t, 'a> {
    tokens: &'t [Token<'a>],
    parameter_is_untyped: &'t dyn Fn(u16) -> bool,
    /// For an opening bracket the index of the closing one, and for every other token its own.
    end_indexes: Vec<usize>,
    /// The parentheses that enclose a branch of an operation that has been found.
    branch_indexes: BTreeSet<usize>,
    has_recursion: bool,
    /// Whether the operation that is being read has UNION BY NAME.
    is_by_name: bool,
}

pub fn list_set_operations(
    tokens: &[Token],
    parameter_is_untyped: &dyn Fn(u16) -> bool,
) -> Vec<SetOperation> {
    if !(tokens.iter()).any(|token| is_any(Some(token), OPERATORS) || token.is("values")) {
        return Vec::new();
    }
    let (mut end_indexes, mut open_indexes) = (Vec::from_iter(0..tokens.len()), Vec::new());
    for (index, token) in tokens.iter().enumerate() {
        match token.text {
            "(" | "[" | "{" if open_indexes.len() == MAX_DEPTH => return Vec::new(),
            "(" | "[" | "{" => open_indexes.push(index),
            ")" | "]" | "}" => match open_indexes.pop() {
                Some(open_index) => end_indexes[open_index] = index,
                None => return Vec::new(),
            },
            _ => {}
        }
    }
    if !open_indexes.is_empty() {
        return Vec::new();
    }
    let mut finder = Finder {
        tokens,
        parameter_is_untyped,
        end_indexes,
        branch_indexes: BTreeSet::new(),
        has_recursion: tokens.iter().any(|token| token.is("recursive")),
        is_by_name: false,
    };
    let mut operations = Vec::from_iter(finder.find_operation(0..tokens.len()));
    for (index, token) in tokens.iter().enumerate() {
        if token.is("(")
            && !finder.branch_indexes.contains(&index)
            && !finder.is_recursive_definition(index)
        {
            operations.extend(finder.find_operation(index + 1..finder.end_indexes[index]));
        }
    }
    operations
}

impl Finder<'_, '_> {
    /// The tokens of `range` that are outside brackets, and the opening brackets.
    fn list_outer_indexes(&self, range: Range<usize>) -> Vec<usize> {
        let get_next = |index: &usize| Some(self.end_indexes.get(*index)? + 1);
        let indexes = std::iter::successors(Some(range.start), get_next);
        Vec::from_iter(indexes.take_while(|index| *index < range.end))
    }

    fn is_keyword(&self, index: usize, words: &str) -> bool {
        let (token, previous) = (&self.tokens[index], self.tokens[..index].last());
        let has_other_role = || {
            is_any(previous, ".")
                || (is_any(previous, "as") && !is_any(Some(token), QUERY_KEYWORDS))
                || (token.is("from") && self.follows_is_distinct(index))
                || (token.is("group") && is_any(previous, "within"))
        };
        is_any(Some(token), words) && !has_other_role()
    }

    fn follows_is_distinct(&self, index: usize) -> bool {
        let mut before = self.tokens[..index].iter().rev();
        is_any(before.next(), "distinct") && is_any(before.next(), "is not")
    }

    /// Such a query has the types of its first branch, in DuckDB too.
    fn is_recursive_definition(&self, open_index: usize) -> bool {
        let before = &self.tokens[..open_index];
        if !self.has_recursion || !is_any(before.last(), "as materialized") {
            return false;
        }
        let mut depth = 0;
        let name = before.iter().rfind(|token| {
            depth += i32::from(token.is(")")) - i32::from(token.is("("));
            depth == 0 && !is_any(Some(token), "( as not materialized using key")
        });
        let body = &self.tokens[open_index..self.end_indexes[open_index]];
        name.is_some_and(|name| body.iter().any(|token| token.to_value() == name.to_value()))
    }

    fn find_operation(&mut self, range: Range<usize>) -> Option<SetOperation> {
        let indexes = self.list_outer_indexes(range.clone());
        let first = *indexes.first()?;
        let is_values_list = !(indexes.iter()).any(|index| self.is_keyword(*index, OPERATORS));
        if is_values_list && !self.tokens[first].is("values") {
            return None;
        }
        let start = (indexes.into_iter()).find(|index| {
            self.is_keyword(*index, QUERY_KEYWORDS) && !self.tokens[*index].is("table")
                || *index == first && is_any(self.tokens.get(first), "( table")
        })?;
        self.is_by_name = false;
        let (mut pending, mut rows) = (Vec::from_iter(Some(start..range.end)), Vec::new());
        while let Some(range) = pending.pop() {
            let indexes = self.list_outer_indexes(range);
            self.is_by_name |= (indexes.iter()).any(|index| self.is_by_name_operator(*index));
            for branch in Vec::from_iter(indexes.split(|index| self.is_keyword(*index, OPERATORS)))
            {
                self.add_branch(branch, &mut rows, &mut pending);
            }
        }
        let values = self.list_mixed_values(&rows);
        (!values.is_empty()).then_some(SetOperation {
            range: start..range.end,
            is_values_list,
            values,
        })
    }

    fn is_by_name_operator(&self, index: usize) -> bool {
        [
            "union by name",
            "union all by name",
            "union distinct by name",
        ]
        .iter()
        .any(|phrase| strip_phrase(&self.tokens[index..], phrase).is_some())
    }

    /// Adds the select list or the rows of `branch`, or the range of the query that it encloses.
    fn add_branch(
        &mut self,
        branch: &[usize],
        rows: &mut Vec<Vec<Item>>,
        pending: &mut Vec<Range<usize>>,
    ) {
        let get_content = |index: usize| index + 1..self.end_indexes[index];
        let find_keyword = |word| (branch.iter()).position(|index| self.is_keyword(*index, word));
        let is_enclosed_query = |index: &&usize| {
            self.tokens[**index].is("(")
                && (**index == branch[0]
                    || is_any(self.tokens[..**index].last(), ") all distinct name"))
        };
        if let Some(position) = find_keyword("select") {
            let list = match &branch[position + 1..] {
                [distinct, on, _, list @ ..]
                    if self.tokens[*distinct].is("distinct") && self.tokens[*on].is("on") =>
                {
                    list
                }
                [first, list @ ..] if self.is_keyword(*first, "all distinct") => list,
                list => list,
            };
            let length = (list.iter())
                .take_while(|index| !self.is_keyword(**index, CLAUSE_KEYWORDS))
                .count();
            rows.push(self.parse_items(&list[..length]));
        } else if find_keyword("from table").is_some() {
            rows.push(vec![Item::Star]);
        } else if let Some(position) = find_keyword("values") {
            let list = (branch[position + 1..].iter())
                .take_while(|index| is_any(self.tokens.get(**index), "( ,"));
            for index in list.filter(|index| self.tokens[**index].is("(")) {
                rows.push(self.parse_items(&self.list_outer_indexes(get_content(*index))));
            }
        } else if let Some(&index) = branch.iter().find(is_enclosed_query) {
            pending.push(get_content(index));
            self.branch_indexes.insert(index);
        } else {
            rows.push(vec![Item::Star]);
        }
    }

    fn parse_items(&self, list: &[usize]) -> Vec<Item> {
        let items = list.split(|index| self.tokens[*index].is(","));
        Vec::from_iter(
            items
                .filter(|item| !item.is_empty())
                .map(|item| self.parse_item(item)),
        )
    }

    fn parse_item(&self, item: &[usize]) -> Item {
        let is_star = |(position, index): (usize, &usize)| {
            let is_first = position == 0 || self.tokens[*index - 1].is(".");
            (self.tokens[*index].is("*") && is_first)
                || strip_phrase(&self.tokens[*index..], "columns (").is_some()
        };
        let tokens = &self.tokens[item[0]..=self.end_indexes[item[item.len() - 1]]];
        let is_expanding_call = |pair: &[Token]| {
            let name = pair[0].text.trim_matches('"');
            pair[1].is("(")
                && ["columns", "unnest", "unlist"]
                    .iter()
                    .any(|word| name.eq_ignore_ascii_case(word))
        };
        let (mut index, alias_index) = match *item {
            _ if item.iter().enumerate().any(is_star) => return Item::Star,
            _ if tokens.windows(2).any(is_expanding_call) => return Item::Expandable,
            [index] => (index, None),
            [index, keyword, alias] if self.tokens[keyword].is("as") => (index, Some(alias)),
            [index, alias]
                if matches!(
                    self.tokens[alias].kind,
                    TokenKind::Word | TokenKind::QuotedIdentifier
                ) && !is_any(self.tokens.get(alias), "isnull notnull") =>
            {
                (index, Some(alias))
            }
            _ => return Item::Typed,
        };
        while self.tokens[index].is("(")
            && self.end_indexes[index + 1] + 1 == self.end_indexes[index]
        {
            index += 1;
        }
        match self.tokens[index].kind {
            TokenKind::Parameter(number) if (self.parameter_is_untyped)(number) => {
                Item::Untyped(index, alias_index)
            }
            TokenKind::String => Item::Untyped(index, alias_index),
            _ if self.tokens[index].is("null") => Item::Untyped(index, alias_index),
            _ => Item::Typed,
        }
    }

    /// A column of only untyped values is text, in PostgreSQL too.
    fn list_mixed_values(&self, rows: &[Vec<Item>]) -> BTreeMap<usize, Column> {
        let is_expansion = |item: &Item| matches!(item, Item::Star | Item::Expandable);
        let mut values = Vec::new();
        let column_count = (rows.iter())
            .find(|row| !row.iter().any(is_expansion))
            .map(Vec::len);
        for row in rows {
            // With one item for each column, every expansion gives one column.
            let is_expansion = |item: &Item| Some(row.len()) != column_count && is_expansion(item);
            let (mut expansion_count, last_expansion) = (0, row.iter().rposition(is_expansion));
            for (position, item) in row.iter().enumerate() {
                expansion_count += usize::from(is_expansion(item));
                let Item::Untyped(index, alias_index) = *item else {
                    continue;
                };
                let following_count = row.len() - position - 1;
                let (key, column) = match alias_index {
                    Some(alias) if self.is_by_name => (
                        ColumnKey::Name(self.tokens[alias].to_value()),
                        Column::Alias(alias),
                    ),
                    None if self.is_by_name => continue,
                    _ if expansion_count == 0 => (
                        ColumnKey::FromStart(position, 0),
                        Column::Position(position + 1),
                    ),
                    _ if last_expansion < Some(position) => (
                        ColumnKey::FromEnd(following_count),
                        Column::FromEnd(following_count),
                    ),
                    _ => (
                        ColumnKey::FromStart(position, expansion_count),
                        Column::Unknown,
                    ),
                };
                // Without an expansion, its position from the end is known too.
                let end_key = (last_expansion.is_none() && !self.is_by_name)
                    .then_some(ColumnKey::FromEnd(following_count));
                values.push((key, end_key, (index, column)));
            }
        }
        let keys = BTreeSet::from_iter(values.iter().map(|(key, ..)| key.clone()));
        let mut columns = BTreeMap::<_, Vec<_>>::new();
        for (key, end_key, value) in values {
            let key = end_key.filter(|key| keys.contains(key)).unwrap_or(key);
            columns.entry(key).or_default().push(value);
        }
        let mixed_columns = columns
            .into_values()
            .filter(|values| values.len() < rows.len());
        mixed_columns.flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::postgres::tokens::tokenize_sql;

    fn list_values(sql: &str) -> String {
        let tokens = tokenize_sql(sql);
        let operations = list_set_operations(&tokens, &|number| number < 9);
        let values =
            (operations.iter().flat_map(|operation| &operation.values)).map(|(index, column)| {
                match column {
                    Column::Position(position) => format!("{}#{position}", tokens[*index].text),
                    Column::Alias(alias) => {
                        format!("{}={}", tokens[*index].text, tokens[*alias].text)
                    }
                    Column::FromEnd(count) => format!("{}#-{count}", tokens[*index].text),
                    Column::Unknown => format!("{}?", tokens[*index].text),
                }
            });
        Vec::from_iter(values).join(" ")
    }

    #[test]
    fn finds_values_beside_typed_columns() {
        for (sql, expected) in [
            (
                "SELECT a, b FROM t UNION ALL SELECT f($1), (($2)) AS b",
                "$2#2",
            ),
            ("SELECT $1, $2 UNION SELECT 'a', $9", "$2#2"),
            (
                "(SELECT $1 UNION SELECT $2) EXCEPT ALL (FROM t) ORDER BY 1",
                "$1#1 $2#1",
            ),
            (
                "WITH c AS (FROM t) (SELECT a FROM c) UNION VALUES ($1), ('2')",
                "$1#1 '2'#1",
            ),
            (
                "SELECT $1 FROM (SELECT a IS DISTINCT FROM b, $2 x UNION SELECT 1, 2)",
                "$2#2",
            ),
            ("SELECT *, $1 FROM a UNION SELECT *, $2 FROM b", ""),
            ("SELECT *, id FROM a UNION SELECT b.*, $1 FROM b", "$1#-0"),
            ("FROM a UNION SELECT *, $1, id, FROM b", "$1#-1"),
            ("FROM a UNION SELECT max(COLUMNS(*)), '7' FROM b", "'7'#-0"),
            ("SELECT unnest(list), $1 FROM a UNION SELECT 1, $2", ""),
            ("SELECT $1, * FROM a UNION SELECT $2, 1", ""),
            ("FROM a UNION SELECT *, $1, * FROM b", "$1?"),
            ("FROM a UNION SELECT *, $1, -(COLUMNS(*)) FROM b", "$1?"),
            ("FROM a UNION ALL BY NAME SELECT $1 AS id", "$1=id"),
            (
                "WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT $1 FROM r) FROM r",
                "",
            ),
            ("SELECT a, b UNION SELECT a AS offset, $1", "$1#2"),
            ("INSERT INTO t VALUES (1), ($1)", ""),
            ("SELECT a UNION SELECT ($1", ""),
        ] {
            assert_eq!(list_values(sql), expected, "{sql}");
        }
    }
}
