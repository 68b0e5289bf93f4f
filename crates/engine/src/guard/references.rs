//! The names that a statement mentions, directly and through views, macros and triggers.
//!
//! They show what a plan cannot: the binder evaluates some expressions and keeps only their values,
//! and some statements have no plan. They are a superset of what the statement uses.

use std::collections::BTreeSet;

use pagelayer_analysis::CLOCK_FUNCTIONS;
use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use super::builtins::*;
use super::literals::{
    TextArgument, check_name_is_plain, read_encoded_strings, read_text_argument,
};
pub use super::syntax::normalize_name;
use crate::catalog::{get_items, serialize_query};
use crate::duckdb::{Connection, Token, TokenType};
use crate::guard::suspected_faults::has_single_unit;
use crate::guard::suspected_faults::phrases::*;
use crate::sql::{TokenCursor, get_plain_string, is_number, is_string};

/// Each ambiguous name costs one more parse of the statement.
pub const MAX_PROBE_COUNT: usize = 64;
/// The text of a `query()` that is nested more deeply in other such texts counts as computed.
const MAX_TEXT_DEPTH: usize = 16;

/// The names are unqualified, and in the form of [`normalize_name`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reference {
    /// A word or a string, which may name a table or a view.
    Name(String),
    /// A word that names no table or view, such as a reserved word or an operator, or a phrase.
    Keyword(String),
    /// A schema in which names may resolve, such as that of the statement's target.
    Schema(String),
    /// The definition of the view with this schema and name.
    View(String, String),
    /// DESCRIBE, SHOW or SUMMARIZE, whose operand is not read as other table names are.
    Description,
    Call(String),
    /// A query in parentheses.
    Subquery,
    /// A write to this table, which fires its triggers.
    Write(String),
    /// The literal first argument of a sequence function, or an empty string if it is computed.
    Sequence(String),
    /// What writers may not use, as it appears in an error.
    Denied(String),
    /// `query()` of a computed text.
    ComputedQuery,
    /// `query_table()` of a computed name, which can be another name at each binding.
    ComputedTable,
    /// `query_table()` of a list of literals. It is computed if a macro shadows `list_value()`.
    TableList,
    /// The operators and keywords that stand for built-in functions, which a macro can shadow.
    ImplicitCall,
}

#[derive(Clone, Default)]
pub struct References(pub BTreeSet<Reference>);

fn list_table_names(node: &Value) -> Vec<String> {
    let fields = node.as_object().into_iter().flat_map(|map| map.values());
    let nested_names = fields.chain(get_items(node)).flat_map(list_table_names);
    let name = node["table_name"].as_str().map(normalize_name);
    name.into_iter().chain(nested_names).collect()
}

/// The phrase that ends with `name` at `index`, if it can trigger a fault of DuckDB.
fn find_fault_phrase(cursor: &TokenCursor, index: usize, name: &str) -> Option<String> {
    let get_previous = |distance| cursor.get(index.checked_sub(distance)?);
    let is_previous = |distance, word: &str| {
        get_previous(distance).is_some_and(|token| normalize_name(token.text) == word)
    };
    let has_arguments = cursor.is_at(index + 1, &["("]);
    let is_cast =
        (is_previous(1, "::") || is_previous(1, "as")) && !get_previous(2).is_some_and(is_string);
    let is_qualified = is_previous(1, ".")
        && (is_previous(2, "system") || (is_previous(3, ".") && is_previous(4, "system")));
    let phrase = match name {
        "date" | "datetime" | "timestamp" if has_arguments => COARSE_TIME_CAST,
        "date" | "timestamp_ms" | "timestamp_s" if is_cast => COARSE_TIME_CAST,
        "datetime" | "timestamp" | "timestamp_us" if is_cast => TIMESTAMP_CAST,
        // It can cast to a type that the statement does not name.
        "cast_to_type" => "date",
        "date_part" | "datepart" if is_qualified => QUALIFIED_DATE_PART,
        "json_serialize_sql" if is_qualified && has_arguments => QUALIFIED_SERIALIZER,
        _ if has_arguments
            && is_previous(1, ".")
            && CLOCK_FUNCTIONS.iter().any(|(other, _)| *other == name) =>
        {
            QUALIFIED_CLOCK
        }
        _ => return None,
    };
    Some(phrase.to_owned())
}

/// The phrases for the `+` or `-` at `index`.
fn list_addition_phrases(cursor: &TokenCursor, index: usize) -> &'static [&'static str] {
    let is_compound = |text: &Token| {
        let lowercase = text.text.to_ascii_lowercase();
        is_string(text)
            && !has_single_unit(text.text)
            && (text.text.contains(" -")
                || ["day", "week", "mon", "year"]
                    .iter()
                    .any(|unit| lowercase.contains(unit)))
    };
    let has_sum =
        || (cursor.iterate_level(index + 2)).any(|index| cursor[index].is_any(&["+", "-"]));
    let is_interval = |token: &Token| {
        token.is_any(INTERVAL_WORDS) || token.is_any(&["to_hours", "to_minutes", "to_seconds"])
    };
    match &cursor[index + 1..] {
        // A view's text has `CAST('...' AS INTERVAL)`.
        rest if rest.iter().take(3).any(is_compound)
            || is_compound(&cursor[index.saturating_sub(1)]) =>
        {
            &[COMPOUND_INTERVAL, OPEN_ADDITION, "interval"]
        }
        [open, first, ..] if open.is("(") && is_interval(first) && has_sum() => {
            &[COMPOUND_INTERVAL, OPEN_ADDITION]
        }
        [number, ..] if is_number(number) && !cursor.is_at(index + 2, &["*"]) => &[],
        [word, count, ..]
            if word.is("interval") && !count.is("(") && has_single_unit(count.text) =>
        {
            &[]
        }
        [text, ..] if is_string(text) => &[OPEN_ADDITION, "interval"],
        _ => &[OPEN_ADDITION],
    }
}

/// `text` and each of its dot-separated parts, normalized.
pub fn split_name(text: &str) -> impl Iterator<Item = String> {
    text.split('.').chain([text]).map(normalize_name)
}

impl References {
    pub fn has(&self, reference: &Reference) -> bool {
        self.0.contains(reference)
    }

    /// Whether `word` occurs in any role.
    pub fn has_word(&self, word: &str) -> bool {
        [Reference::Name, Reference::Keyword, Reference::Call]
            .iter()
            .any(|variant| self.has(&variant(word.to_owned())))
    }

    pub fn calls_any(&self, names: &[&str]) -> bool {
        (self.0.iter())
            .any(|item| matches!(item, Reference::Call(name) if names.contains(&&**name)))
    }

    /// Whether they have a view and a sequence, so that a word that only equals the view's name could
    /// get the statement refused.
    pub fn has_view_and_sequence(&self) -> bool {
        self.calls_any(SEQUENCE_FUNCTIONS) && self.has_view()
    }

    pub fn has_view(&self) -> bool {
        (self.0.iter()).any(|item| matches!(item, Reference::View(..)))
    }

    pub fn has_partition(&self) -> bool {
        (self.0.iter())
            .any(|item| matches!(item, Reference::Name(name) if name.contains(PARTITION_INFIX)))
    }

    pub fn has_view_named(&self, name: &str) -> bool {
        (self.0.iter()).any(|item| matches!(item, Reference::View(_, other) if other == name))
    }

    /// Keeps as names only those that DuckDB's parser reads as tables in `query`, whose direct
    /// references these are. It changes nothing unless that is a SELECT without names in strings.
    pub fn narrow_to_tables(self, connection: &Connection, query: &str) -> EngineResult<Self> {
        if self.has(&Reference::Description) || self.calls_any(TEXT_TABLE_FUNCTIONS) {
            return Ok(self);
        }
        let Some(tree) = serialize_query(connection, query)? else {
            return Ok(self);
        };
        let table_names = list_table_names(&tree);
        let narrow = |reference| match reference {
            Reference::Name(name) if !table_names.contains(&name) => {
                vec![Reference::Schema(name.clone()), Reference::Keyword(name)]
            }
            reference => vec![reference],
        };
        Ok(Self(self.0.into_iter().flat_map(narrow).collect()))
    }

    pub fn list_sequence_arguments(&self) -> Vec<String> {
        let get_argument = |reference: &Reference| match reference {
            Reference::Sequence(argument) => Some(argument.clone()),
            _ => None,
        };
        self.0.iter().filter_map(get_argument).collect()
    }

    pub fn check_is_allowed(&self) -> EngineResult<()> {
        self.0.iter().try_for_each(|reference| match reference {
            Reference::Denied(usage) => Err(super::create_file_error(usage)),
            Reference::ComputedQuery => Err(EngineError::denied(
                "clients may call query() only with one string literal: a computed text could differ between its check and its execution",
            )),
            _ => Ok(()),
        })
    }
}

#[derive(Clone)]
pub struct Scanner {
    /// Every built-in table function that is not on an allow-list, and the denied scalar functions.
    denied_functions: BTreeSet<String>,
    builtin_functions: BTreeSet<String>,
    reserved_words: BTreeSet<String>,
}

impl Scanner {
    pub fn new(connection: &Connection) -> EngineResult<Self> {
        let sql = "SELECT keyword_name FROM duckdb_keywords() WHERE keyword_category = 'reserved'";
        let reserved_words = connection.query_strings::<1>(sql, &[])?;
        let sql = "SELECT DISTINCT function_name, function_type FROM duckdb_functions()";
        let mut scanner = Self {
            denied_functions: DENIED_SCALAR_FUNCTIONS.map(str::to_owned).into(),
            builtin_functions: BTreeSet::new(),
            reserved_words: BTreeSet::from_iter(reserved_words.into_iter().flatten()),
        };
        let allowed = [
            PURE_TABLE_FUNCTIONS,
            CATALOG_TABLE_FUNCTIONS,
            TEXT_TABLE_FUNCTIONS,
        ]
        .concat();
        for [name, function_type] in connection.query_strings(sql, &[])? {
            let name = normalize_name(&name);
            if function_type == "table" && !allowed.contains(&name.as_str()) {
                scanner.denied_functions.insert(name.clone());
            }
            scanner.builtin_functions.insert(name);
        }
        Ok(scanner)
    }

    pub fn is_builtin(&self, function_name: &str) -> bool {
        self.builtin_functions.contains(function_name)
    }

    /// The direct references of a statement.
    pub fn scan(&self, connection: &Connection, cursor: &TokenCursor) -> EngineResult<References> {
        self.scan_text(connection, cursor, 0)
    }

    fn scan_text(
        &self,
        connection: &Connection,
        cursor: &TokenCursor,
        depth: usize,
    ) -> EngineResult<References> {
        let mut references = BTreeSet::from([Reference::ImplicitCall]);
        for text in read_encoded_strings(connection, cursor)? {
            references.insert(Reference::Name(normalize_name(&text)));
        }
        let mut probe_count = 0;
        // Naming the target is no read.
        let target = cursor.find_target(cursor.find_verb(0));
        let target_schema = target.iter().flat_map(|target| &target.reference.schema);
        references.extend(target_schema.map(|schema| Reference::Schema(normalize_name(schema))));
        let target_range = target.map_or(0..0, |target| target.name_range);
        check_name_is_plain(cursor, target_range.clone())?;
        if cursor.is_at(target_range.end, &["rename", "to"]) {
            check_name_is_plain(cursor, target_range.end..cursor.len())?;
        }
        for (index, token) in cursor.iter().enumerate() {
            super::syntax::check_spelling(token)?;
            if is_number(token) || target_range.contains(&index) {
                continue;
            }
            if (cursor.is_write_verb(index) || cursor.is_at(index, &["alter", "table"]))
                && let Some(target) = cursor.find_target(index)
            {
                check_name_is_plain(cursor, target.name_range)?;
                references.insert(Reference::Write(normalize_name(&target.reference.name)));
                if token.is("merge")
                    || (token.is("update") && cursor.find_clause(index, &["from"]).is_some())
                {
                    references.insert(Reference::Keyword(JOINED_UPDATE.to_owned()));
                }
            }
            if token.is_any(&["+", "-"]) {
                let phrases = list_addition_phrases(cursor, index).iter();
                references.extend(phrases.map(|phrase| Reference::Keyword((*phrase).to_owned())));
            }
            if cursor.starts_subquery(index) {
                references.insert(Reference::Subquery);
            }
            let name = normalize_name(token.text);
            let previous = cursor.get_text(index.saturating_sub(1)..index);
            // After a dot, a reserved word is a name.
            let is_keyword = !previous.ends_with('.')
                && (self.reserved_words).contains(&token.text.to_ascii_lowercase());
            if is_keyword
                && (token.is_any(&["describe", "show", "summarize"])
                    || (token.is("desc") && (index == 0 || previous == "(")))
            {
                references.insert(Reference::Description);
            }
            references.extend(find_fault_phrase(cursor, index, &name).map(Reference::Keyword));
            if !cursor.is_at(index + 1, &["("]) {
                let is_operator = token.token_type == TokenType::DUCKDB_V2_TOKEN_TYPE_OPERATOR;
                references.insert(match is_keyword || is_operator {
                    true => Reference::Keyword(name),
                    false => Reference::Name(name),
                });
                continue;
            }
            let end = cursor.skip_group(index + 1);
            if SEQUENCE_FUNCTIONS.contains(&name.as_str()) {
                let literal = (cursor.get(index + 2).and_then(get_plain_string))
                    .filter(|_| cursor.is_any_at(index + 3, &[")", ","]));
                references.insert(Reference::Sequence(literal.unwrap_or_default()));
            }
            let mut hazard = None;
            if TEXT_TABLE_FUNCTIONS.contains(&name.as_str()) {
                let argument = match depth {
                    MAX_TEXT_DEPTH.. => TextArgument::Computed,
                    _ => read_text_argument(connection, cursor, index + 2..end - 1)?,
                };
                let texts = match argument {
                    TextArgument::String(text) => vec![text],
                    TextArgument::List(texts) if name == "query_table" => {
                        references.insert(Reference::TableList);
                        texts
                    }
                    _ => {
                        hazard = Some(match name.as_str() {
                            "query" => Reference::ComputedQuery,
                            _ => Reference::ComputedTable,
                        });
                        Vec::new()
                    }
                };
                for text in texts {
                    // Unlike in SQL, a name in query_table() needs no quotes.
                    references.extend(split_name(&text).map(Reference::Name));
                    let prefix = if name == "query" { "" } else { "FROM " };
                    let sql = format!("{prefix}{text}");
                    connection.check_nesting(&sql)?;
                    let cursor = TokenCursor::new(connection, &sql)?;
                    references.extend(self.scan_text(connection, &cursor, depth + 1)?.0);
                }
            }
            if self.denied_functions.contains(&name) || is_string(token) || name.contains('\\') {
                hazard = Some(Reference::Denied(format!("call {}()", token.text)));
            }
            // `name(` can also start a column list. The parser decides: only a call accepts `name(x := 1)`.
            references.extend(hazard.filter(|_| {
                probe_count += 1;
                let (prefix, suffix) = (cursor.get_text(0..index + 1), cursor.get_suffix(end));
                probe_count > MAX_PROBE_COUNT
                    || connection
                        .parse(&format!("{prefix}(x := 1) {suffix}"))
                        .is_ok()
                    || connection.parse(cursor.sql).is_err()
            }));
            references.insert(Reference::Call(name));
        }
        // These statements split a string or a quoted identifier into a schema and a table.
        if references.contains(&Reference::Description) {
            for reference in references.clone() {
                if let Reference::Name(name) = reference {
                    references.extend(split_name(&name).map(Reference::Name));
                }
            }
        }
        // An expression can start with the name `copy`. Any later TO counts, whatever precedes it.
        let is_copy = |index| {
            cursor.is_at(index, &["copy"]) && cursor[index..].iter().any(|token| token.is("to"))
        };
        if cursor.find_nested_verbs().any(is_copy) {
            references.insert(Reference::Denied("run COPY".to_owned()));
        }
        Ok(References(references))
    }
}
