//! Asks DuckDB's parser which words of a statement name tables. A plan has no names of views.

use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use super::builtins::TEXT_TABLE_FUNCTIONS;
use super::literals::read_encoded_strings;
use super::references::{MAX_PROBE_COUNT, Reference, References, normalize_name};
use super::syntax::QUERY_VERBS;
use crate::catalog::{get_items, serialize_query};
use crate::duckdb::Connection;
use crate::sql::TokenCursor;

/// The grammar accepts it wherever it accepts a table in a FROM list, and nowhere else.
const PROBE: &str = "(x CROSS JOIN y)";
/// A table can follow these where the grammar accepts no join, as a target or in a NEAREST join.
const TABLE_PREFIXES: &[&str] = &["from", "into", "join", "table", "truncate", "update"];

/// The references in `cursor` that may be the table or view `name`, which is normalized. `None` if the
/// tokens do not show them all. `references` are the statement's direct ones.
pub fn find_table_references(
    connection: &Connection,
    cursor: &TokenCursor,
    references: &References,
    name: &str,
) -> EngineResult<Option<Vec<TableReference>>> {
    let verb = cursor.find_verb(0);
    let is_table_creation = cursor.is_at(0, &["create"])
        && cursor.is_at(cursor.find_object_type(), &["table"])
        && cursor.find_query_range().is_some();
    let indexes = Vec::from_iter((0..cursor.len()).filter(|&index| {
        normalize_name(cursor[index].text) == name && !cursor.is_at(index + 1, &["."])
    }));
    if !(cursor.is_write_verb(verb) || cursor.is_any_at(verb, QUERY_VERBS) || is_table_creation)
        || references.has(&Reference::Description)
        || references.calls_any(TEXT_TABLE_FUNCTIONS)
        || references.calls_any(&["at"])
        || indexes.len() > MAX_PROBE_COUNT
        || (read_encoded_strings(connection, cursor)?.iter())
            .any(|text| normalize_name(text) == name)
    {
        return Ok(None);
    }
    let mut tables = Vec::new();
    for index in indexes {
        let mut start = index;
        while start >= 2 && cursor.is_at(start - 1, &["."]) {
            start -= 2;
        }
        let (prefix, suffix) = (cursor.get_text(0..start), cursor.get_suffix(index + 1));
        let is_other_word = !prefix.ends_with('.')
            && !cursor.is_any_at(start.wrapping_sub(1), TABLE_PREFIXES)
            && (connection.parse(&format!("{prefix} {PROBE} {suffix}")))
                .is_err_and(|error| error.message.starts_with("Parser Error: syntax error"));
        if is_other_word {
            continue;
        }
        match cursor.parse_name(start).filter(|_| !prefix.ends_with('.')) {
            Some((table, _)) => tables.push(table),
            None => return Ok(None),
        }
    }
    Ok(Some(tables))
}

impl References {
    /// Makes a plain word of each name that `is_candidate` selects, unless it may name a table in
    /// `cursor`, whose direct references these are.
    pub fn remove_other_words(
        &self,
        connection: &Connection,
        cursor: &TokenCursor,
        is_candidate: impl Fn(&str) -> bool,
    ) -> EngineResult<Self> {
        let mut narrowed = self.clone();
        for reference in &self.0 {
            if let Reference::Name(name) = reference
                && is_candidate(name)
                && find_table_references(connection, cursor, self, name)?
                    .is_some_and(|tables| tables.is_empty())
            {
                narrowed.demote_name(name);
            }
        }
        Ok(narrowed)
    }

    /// `name` no longer counts as a table or a view, but still as a schema.
    fn demote_name(&mut self, name: &str) {
        self.0.remove(&Reference::Name(name.to_owned()));
        self.0.extend(
            [Reference::Schema, Reference::Keyword].map(|variant| variant(name.to_owned())),
        );
    }
}

/// What a query takes its rows from, also through macros, but not through views.
#[derive(Default)]
pub struct QuerySources {
    /// The path of each table or view, as the query writes it. No common table expression is among them.
    pub paths: Vec<Vec<String>>,
    pub has_values_list: bool,
    /// The functions whose macros have yet to be read.
    calls: Vec<String>,
    /// The queries in strings that have yet to be read.
    texts: Vec<String>,
}

impl QuerySources {
    /// `tree` is the syntax tree of a query. `is_macro` is false only for a name that no user's macro has.
    pub fn read(
        connection: &Connection,
        tree: &Value,
        is_macro: impl Fn(&str) -> bool,
    ) -> EngineResult<Self> {
        let (mut sources, mut seen_calls) = (Self::default(), std::collections::BTreeSet::new());
        sources.visit(tree, &[]);
        loop {
            if let Some(text) = sources.texts.pop() {
                sources.visit(
                    &serialize_query(connection, &text)?.unwrap_or_default(),
                    &[],
                );
            } else if let Some(name) = sources.calls.pop() {
                if is_macro(&name) && seen_calls.insert(name.clone()) {
                    let sql = "SELECT function_name, function_type, macro_definition FROM system.main.duckdb_functions() WHERE NOT internal";
                    for [other, function_type, body] in connection.query_strings(sql, &[])? {
                        let prefix = if function_type == "macro" {
                            "SELECT "
                        } else {
                            ""
                        };
                        sources.texts.extend(
                            (normalize_name(&other) == name).then(|| format!("{prefix}{body}")),
                        );
                    }
                }
            } else {
                return Ok(sources);
            }
        }
    }

    pub fn list_tables(&self) -> impl Iterator<Item = TableReference> {
        self.paths.iter().filter_map(|path| {
            let mut parts = path.iter().rev().cloned();
            Some(TableReference {
                name: parts.next()?,
                schema: parts.next(),
                catalog: parts.next(),
            })
        })
    }

    /// `scope` has the names of the common table expressions that `node` can read.
    fn visit<'a>(&mut self, node: &'a Value, scope: &[&'a str]) {
        let Value::Object(fields) = node else {
            return get_items(node)
                .iter()
                .for_each(|item| self.visit(item, scope));
        };
        let mut scope = scope.to_vec();
        for entry in get_items(&node["cte_map"]["map"]) {
            self.visit(&entry["value"], &scope);
            scope.extend(entry["key"].as_str());
        }
        self.has_values_list |= node["type"] == "EXPRESSION_LIST";
        if node["type"] == "BASE_TABLE" {
            let path = crate::catalog::get_path(node);
            if !matches!(path[..], [name] if scope.iter().any(|other| other.eq_ignore_ascii_case(name)))
            {
                self.paths
                    .push(path.into_iter().map(str::to_owned).collect());
            }
        }
        if let Some(name) = node["function_name"].as_str().map(normalize_name) {
            if TEXT_TABLE_FUNCTIONS.contains(&name.as_str()) {
                let first = &node["arguments"][0]["expression"];
                let items = get_items(&first["arguments"])
                    .iter()
                    .map(|item| &item["expression"]);
                let prefix = if name == "query" { "" } else { "FROM " };
                let texts = items
                    .chain([first])
                    .filter_map(|item| item["literal"]["text"].as_str());
                self.texts
                    .extend(texts.map(|text| format!("{prefix}{text}")));
            }
            self.calls.push(name);
        }
        for (key, field) in fields.iter().filter(|(key, _)| *key != "cte_map") {
            let recursive_name = node["cte_name"].as_str().filter(|_| key == "right");
            self.visit(
                field,
                &Vec::from_iter(scope.iter().copied().chain(recursive_name)),
            );
        }
    }
}
