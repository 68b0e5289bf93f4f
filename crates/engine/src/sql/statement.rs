//! The verb, the target and the nested statements of a statement.

use pagelayer_engine_protocol::types::TableReference;

use super::{TokenCursor, is_string};
use crate::duckdb::Token;

/// The object that a statement writes to.
pub struct Target {
    pub verb_index: usize,
    pub reference: TableReference,
    pub name_range: std::ops::Range<usize>,
}

impl TokenCursor<'_> {
    /// The index of the first keyword after the WITH clause of the statement at `start`.
    pub fn find_verb(&self, start: usize) -> usize {
        if !self.is_at(start, &["with"]) {
            return start;
        }
        let starts_table = |index: usize| {
            let next = if self.is_at(index + 1, &["("]) {
                self.skip_group(index + 1)
            } else {
                index + 1
            };
            self.is_any_at(next, &["as", "using"])
        };
        (self
            .iterate_level(start)
            .filter(|&index| self.starts_body(index)))
        .map(|index| self.skip_group(index))
        // The list may end with a comma.
        .find(|&end| !self.is_at(end, &[","]) || !starts_table(end + 1))
        .map_or(self.len(), |end| self.skip(end, &[","]))
    }

    /// Whether the token at `index` may open the body of a common table expression.
    fn starts_body(&self, index: usize) -> bool {
        // A table can have the name `materialized`, and a column list after it.
        let prefixes: [&[&str]; 3] = [
            &["as"],
            &["as", "materialized"],
            &["as", "not", "materialized"],
        ];
        let precedes =
            |words: &[&str]| index >= words.len() && self.is_at(index - words.len(), words);
        self[index].is("(") && prefixes.into_iter().any(precedes)
    }

    /// The first indexes of the bodies of all common table expressions, at any depth.
    pub fn find_nested_statements(&self) -> impl Iterator<Item = usize> {
        (1..=self.len()).filter(|&index| self.starts_body(index - 1))
    }

    pub fn find_nested_verbs(&self) -> impl Iterator<Item = usize> {
        (self.find_nested_statements()).map(|start| self.find_verb(start))
    }

    pub fn is_write_verb(&self, index: usize) -> bool {
        self.is_any_at(index, &["insert", "update", "delete", "merge", "truncate"])
    }

    /// The index of the word that names the type of the object of a CREATE, ALTER or DROP.
    pub fn find_object_type(&self) -> usize {
        let modifiers =
            "or replace temp temporary local global unlogged unique recursive persistent";
        let is_modifier = |token: &&Token| modifiers.split(' ').any(|word| token.is(word));
        1 + self.iter().skip(1).take_while(is_modifier).count()
    }

    /// For an index or a trigger, the target is its table.
    pub fn find_target(&self, verb_index: usize) -> Option<Target> {
        let next = verb_index + 1;
        let object_type = self.find_object_type();
        let start = match self.get(verb_index)?.text.to_ascii_lowercase().as_str() {
            "insert" | "merge" => self.find_clause(next, &["into"])? + 1,
            "update" => next,
            "delete" => self.skip(next, &["from"]),
            "truncate" => self.skip(next, &["table"]),
            "analyze" | "analyse" | "vacuum" => self.skip(next, &["analyze"]),
            "alter" | "drop" if self.is_any_at(next, &["table", "view"]) => {
                self.skip(next + 1, &["if", "exists"])
            }
            "comment" if self.is_any_at(2, &["table", "view", "column"]) => 3,
            "create" if self.is_any_at(object_type, &["index", "trigger"]) => {
                self.find_clause(next, &["on"])? + 1
            }
            "create" => self.skip(object_type + 1, &["if", "not", "exists"]),
            _ => return None,
        };
        let (mut reference, end) = self.parse_name(start)?;
        // DuckDB keeps the quotes of `schema.'name'`, except in the name of a new object.
        let is_new = self.is_at(verb_index, &["create"]) && !self.is_at(start - 1, &["on"]);
        if reference.schema.is_some() && is_string(&self[end - 1]) && !is_new {
            reference.name = self[end - 1].text.to_owned();
        }
        Some(Target {
            verb_index,
            reference,
            name_range: start..end,
        })
    }

    /// Whether a MERGE has several actions for the rows of its target that match.
    pub fn has_several_matched_actions(&self) -> bool {
        let is_action = |&index: &usize| self.is_at(index, &["when", "matched"]);
        (0..self.len()).filter(is_action).count() > 1
    }

    pub fn find_returning_clause(&self) -> Option<usize> {
        let verb_index = Some(self.find_verb(0)).filter(|&index| self.is_write_verb(index))?;
        self.find_clause(verb_index, &["returning"])
    }

    /// False only if the statement's keywords show that it returns no rows.
    pub fn may_return_rows(&self) -> bool {
        if self.is_write_verb(self.find_verb(0)) {
            return self.find_returning_clause().is_some();
        }
        let verbs = ["create", "alter", "drop", "comment", "analyze", "vacuum"];
        !self.is_any_at(0, &verbs) && !self.creates_session_state()
    }

    pub fn sets_search_path(&self) -> bool {
        let name_index = 1 + usize::from(self.is_any_at(1, &["session", "local"]));
        self.is_at(0, &["use"])
            || (self.is_any_at(0, &["set", "reset", "pragma"])
                && self.is_any_at(name_index, &["schema", "search_path"]))
    }

    /// Whether the statement changes a setting or a variable, or creates a temporary object.
    pub fn creates_session_state(&self) -> bool {
        self.is_any_at(0, &["use", "set", "reset"])
            || (self.is_at(0, &["pragma"]) && self.iter().any(|token| token.text == "="))
            || (self.is_at(0, &["create"])
                && (1..self.find_object_type())
                    .any(|index| self[index].is_any(&["temp", "temporary"])))
    }
}
