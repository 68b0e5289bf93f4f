//! Expands a statement's references through the views, macros and triggers that they may name.

use std::collections::{BTreeMap, BTreeSet};

use pagelayer_engine_protocol::types::*;

use super::references::{Reference, References, Scanner, normalize_name, split_name};
use crate::catalog::entries::restore_view_statements;
use crate::duckdb::Connection;
use crate::guard::suspected_faults::phrases::*;
use crate::sql::TokenCursor;

/// It is on every search path.
const DEFAULT_SCHEMA: &str = "main";
/// A table's name reaches these words of its columns, which may trigger a planner fault.
const COLUMN_WORDS: [&str; 15] = [
    "date",
    "date_part",
    "date_trunc",
    "datepart",
    "datetrunc",
    "extract",
    "interval",
    "strptime",
    "timestamp",
    "try_strptime",
    COARSE_TIME_CAST,
    COMPOUND_INTERVAL,
    OPEN_ADDITION,
    QUALIFIED_DATE_PART,
    TIMESTAMP_CAST,
];

/// What each view, macro and trigger mentions. Entries are only added, so they cover the catalog
/// of every connection and transaction.
#[derive(Clone, Default)]
pub struct Definitions {
    references: BTreeMap<Reference, BTreeSet<Reference>>,
    /// The schemas that have a view of each name.
    view_schemas: BTreeMap<String, BTreeSet<String>>,
}

/// A connection's search path, which is read at its first use.
pub struct SearchPath<'a> {
    connection: &'a Connection,
    schemas: Option<BTreeSet<String>>,
}

impl<'a> SearchPath<'a> {
    pub fn new(connection: &'a Connection) -> Self {
        Self {
            connection,
            schemas: None,
        }
    }

    /// Whether a name among `reached` may resolve to an object in the normalized `schema`. The names
    /// in a view also resolve in the view's schema, which `reached` then has too.
    pub fn may_resolve_in(&mut self, schema: &str, reached: &References) -> EngineResult<bool> {
        if schema == DEFAULT_SCHEMA
            || reached.has(&Reference::Name(schema.to_owned()))
            || reached.has(&Reference::Schema(schema.to_owned()))
        {
            return Ok(true);
        }
        if self.schemas.is_none() {
            let sql = "SELECT unnest(system.main.current_schemas(true))";
            let rows = self.connection.query_strings(sql, &[])?;
            self.schemas = Some(rows.iter().flat_map(|[name]| split_name(name)).collect());
        }
        Ok(self.schemas.iter().flatten().any(|other| other == schema))
    }
}

impl Scanner {
    /// The definitions that `connection` sees, with DuckDB's own. The views among `narrowed` get
    /// [`References::narrow_to_tables`].
    pub fn load_definitions(
        &self,
        connection: &Connection,
        narrowed: &References,
    ) -> EngineResult<Definitions> {
        let sql = "SELECT 'view', schema_name, view_name, sql, internal FROM system.main.duckdb_views()
            UNION ALL SELECT 'trigger', schema_name, table_name, sql, false FROM system.main.duckdb_triggers()
            UNION ALL SELECT 'table', schema_name, table_name, sql, false FROM system.main.duckdb_tables()
                WHERE system.main.contains(sql, 'GENERATED ALWAYS')
            UNION ALL SELECT 'table', schema_name, table_name, 'INTERVAL', false FROM system.main.duckdb_tables()
                WHERE system.main.contains(sql, 'INTERVAL')
            UNION ALL SELECT 'type', schema_name, type_name, 'DATE', false FROM system.main.duckdb_types()
                WHERE NOT internal AND system.main.regexp_matches(logical_type, '^(DATE|TIMESTAMP)')
            UNION ALL SELECT function_type, schema_name, function_name, macro_definition, internal
                FROM system.main.duckdb_functions() WHERE macro_definition IS NOT NULL";
        let mut definitions = Definitions::default();
        let rows = connection.query_strings(sql, &[])?;
        let lacks_text =
            |[object_type, _, _, sql, _]: &[String; 5]| object_type == "view" && sql.is_empty();
        let mut restored_statements = match rows.iter().any(lacks_text) {
            true => restore_view_statements(connection)?,
            false => BTreeMap::new(),
        };
        for [object_type, schema, name, sql, is_internal] in rows {
            let sql = match object_type.as_str() {
                "macro" => Some(format!("SELECT {sql}")),
                _ if sql.is_empty() => restored_statements.remove(&[schema.clone(), name.clone()]),
                _ => Some(sql),
            };
            let has_partitions = sql
                .as_ref()
                .is_some_and(|sql| sql.contains(PARTITION_INFIX));
            let mut references = (sql.ok_or_else(|| EngineError::invalid("it has no SQL text")))
                .and_then(|sql| {
                    let cursor = TokenCursor::new(connection, &sql)?;
                    let references = self.scan(connection, &cursor)?;
                    let view = Reference::View(normalize_name(&schema), normalize_name(&name));
                    match cursor.find_clause(0, &["as"]) {
                        Some(index) if object_type == "view" && narrowed.has(&view) => {
                            references.narrow_to_tables(connection, cursor.get_suffix(index + 1))
                        }
                        _ => Ok(references),
                    }
                })
                .unwrap_or_else(|error| {
                    References([Reference::Denied(format!("use {name} ({error})"))].into())
                });
            // The union of a partitioned table scans no other table.
            if has_partitions {
                references.0.remove(&Reference::Keyword("union".to_owned()));
            }
            self.define(
                &mut definitions,
                &object_type,
                [&schema, &name],
                &references,
                is_internal == "true",
            );
        }
        Ok(definitions)
    }

    /// Adds what the statement in `cursor`, which has the direct `references`, defines or renames.
    pub fn record_definition(
        &self,
        definitions: &mut Definitions,
        cursor: &TokenCursor,
        references: &References,
        analysis: &StatementAnalysis,
    ) {
        let Some(target) = cursor.find_target(0) else {
            return;
        };
        let name = &target.reference.name;
        if cursor[0].is("create") {
            let object_type = cursor[cursor.find_object_type()].text.to_ascii_lowercase();
            let may_generate_column =
                (0..cursor.len()).any(|index| cursor.is_at(index, &["as", "("]));
            if object_type == "table" && !may_generate_column {
                return;
            }
            // Only a view needs its schema.
            let schema = (analysis.defined_objects.iter())
                .find(|(object_type, _)| *object_type == ObjectType::View)
                .map_or(DEFAULT_SCHEMA, |(_, view)| &view.schema);
            self.define(definitions, &object_type, [schema, name], references, false);
        } else if cursor.is_at(target.name_range.end, &["rename", "to"]) {
            let new_name = normalize_name(cursor.get_suffix(target.name_range.end + 2));
            let name = normalize_name(name);
            let schemas = definitions.view_schemas.get(&name).cloned();
            for schema in schemas.into_iter().flatten() {
                let key = definitions.add_view(schema.clone(), new_name.clone());
                definitions.copy(&Reference::View(schema, name.clone()), key);
            }
            definitions.copy(
                &Reference::Name(name.clone()),
                Reference::Name(new_name.clone()),
            );
            definitions.copy(&Reference::Write(name), Reference::Write(new_name));
        }
    }

    fn define(
        &self,
        definitions: &mut Definitions,
        object_type: &str,
        [schema, name]: [&str; 2],
        references: &References,
        is_internal: bool,
    ) {
        let name = normalize_name(name);
        let (key, caller) = match object_type {
            "view" => {
                let schema = normalize_name(if is_internal { DEFAULT_SCHEMA } else { schema });
                let key = definitions.add_view(schema, name);
                (key, Some(Reference::ComputedTable))
            }
            "table" => {
                let words = (COLUMN_WORDS.into_iter()).filter(|word| references.has_word(word));
                let keywords = words.map(|word| Reference::Keyword(word.to_owned()));
                let keywords = BTreeSet::from_iter(keywords);
                // The target of an UPDATE, DELETE or MERGE is no `Reference::Name`.
                definitions.add(Reference::Write(name.clone()), keywords.clone());
                return definitions.add(Reference::Name(name), keywords);
            }
            // It may be an alias of DATE, also through another alias.
            "type" if !references.has_word("enum") => {
                let keyword = Reference::Keyword("date".to_owned());
                return definitions.add(Reference::Name(name), [keyword].into());
            }
            "trigger" => (Reference::Write(name), None),
            "macro" | "table_macro" | "function" => {
                if name == "list_value" {
                    definitions.add(Reference::TableList, [Reference::ComputedTable].into());
                }
                let is_builtin = self.is_builtin(&name);
                (
                    Reference::Call(name),
                    is_builtin.then_some(Reference::ImplicitCall),
                )
            }
            _ => return,
        };
        if let Some(caller) = caller.filter(|_| !is_internal) {
            definitions.add(caller, [key.clone()].into());
        }
        definitions.add(key, references.0.clone());
    }
}

impl Definitions {
    pub fn has_macro(&self, name: &str) -> bool {
        (self.references).contains_key(&Reference::Call(name.to_owned()))
    }

    fn add(&mut self, key: Reference, references: BTreeSet<Reference>) {
        self.references.entry(key).or_default().extend(references);
    }

    /// Returns the key of the view's references.
    fn add_view(&mut self, schema: String, name: String) -> Reference {
        let schemas = self.view_schemas.entry(name.clone()).or_default();
        schemas.insert(schema.clone());
        let key = Reference::View(schema.clone(), name);
        self.add(key.clone(), [Reference::Schema(schema)].into());
        key
    }

    fn copy(&mut self, source_key: &Reference, key: Reference) {
        if let Some(references) = self.references.get(source_key).cloned() {
            self.add(key, references);
        }
    }

    /// `references` with all that they reach.
    pub fn expand(
        &self,
        connection: &Connection,
        references: &References,
    ) -> EngineResult<References> {
        let (mut reached, mut search_path) = (references.clone(), SearchPath::new(connection));
        let mut pending = Vec::from_iter(references.0.iter().cloned());
        // The views whose names are reached, but not yet their schemas.
        let mut candidates = Vec::new();
        while !pending.is_empty() {
            while let Some(reference) = pending.pop() {
                let nested = self.references.get(&reference).into_iter().flatten();
                pending.extend(
                    nested
                        .filter(|&item| reached.0.insert(item.clone()))
                        .cloned(),
                );
                if let Reference::Name(name) = &reference
                    && let Some((name, schemas)) = self.view_schemas.get_key_value(name)
                {
                    candidates.extend(schemas.iter().map(|schema| (schema, name)));
                }
            }
            for (schema, name) in std::mem::take(&mut candidates) {
                let view = Reference::View(schema.clone(), name.clone());
                if !search_path.may_resolve_in(schema, &reached)? {
                    candidates.push((schema, name));
                } else if reached.0.insert(view.clone()) {
                    pending.push(view);
                }
            }
        }
        Ok(reached)
    }
}

impl super::Guard {
    /// The tokens of `sql` that name a macro which may expand to a subquery.
    pub(super) fn list_subquery_macros(
        &self,
        connection: &Connection,
        sql: &str,
    ) -> EngineResult<Vec<String>> {
        let tokens = connection.tokenize(sql)?;
        let calls = (tokens.windows(2)).filter(|pair| pair[1].is("("));
        let mut texts = Vec::new();
        for text in BTreeSet::from_iter(calls.map(|pair| pair[0].text)) {
            let call = References([Reference::Call(normalize_name(text))].into());
            if (self.expand_shared(connection, &call)?).has(&Reference::Subquery) {
                texts.push(text.to_owned());
            }
        }
        Ok(texts)
    }

    /// Whether a macro that the statement in `cursor` calls may read `table`, also through a view.
    pub fn may_macros_read(
        &self,
        connection: &Connection,
        cursor: &TokenCursor,
        table: &TableName,
    ) -> EngineResult<bool> {
        let mut calls = self.scan(connection, cursor)?;
        (calls.0).retain(|item| matches!(item, Reference::Call(_) | Reference::ImplicitCall));
        let reached = self.expand(connection, &calls)?;
        Ok(reached.has(&Reference::ComputedTable)
            || reached.has(&Reference::Name(normalize_name(&table.name))))
    }
}
