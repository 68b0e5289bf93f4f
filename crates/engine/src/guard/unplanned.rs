//! Analyzes a statement for which DuckDB serializes no plan: a PIVOT without an IN list, an ADD
//! COLUMN that expands into several statements, or one with parameters of undetermined types.
//!
//! It reads every table whose name it reaches, in each schema that it can reach. Its writes are those
//! of simpler statements on the same targets, and of their triggers.

use pagelayer_engine_protocol::types::*;

use super::builtins::*;
use super::expansion::SearchPath;
use super::foreign_keys::find_table_info;
use super::plan::{Inspector, create_late_scan_error};
use super::positional_join::create_unplanned_join_error;
use super::references::{Reference, References, Scanner, normalize_name};
use super::sequences::list_expression_references;
use super::syntax::QUERY_VERBS;
use crate::catalog::get_plan;
use crate::sql::TokenCursor;
use crate::writer::stored_types::{NEW_TYPE_NAME, check_new_type_is_storable};

/// The statement with a placeholder for each `name` that precedes a dot, where it names no scanned table.
fn replace_qualifiers(cursor: &TokenCursor, name: &str) -> String {
    let (mut sql, mut offset) = (String::new(), 0);
    for (index, token) in cursor.iter().enumerate() {
        if cursor.is_at(index + 1, &["."]) && normalize_name(token.text) == name {
            sql += &cursor.sql[offset..token.range.start];
            sql += " pagelayer_qualifier";
            offset = token.range.end;
        }
    }
    sql + &cursor.sql[offset..]
}

impl Inspector<'_> {
    /// `reached` is all that the statement reaches, and has nothing denied.
    pub fn inspect_names(
        &mut self,
        cursor: &TokenCursor,
        reached: &References,
        scanner: &Scanner,
        expand: impl Fn(&References) -> EngineResult<References>,
    ) -> EngineResult<()> {
        // A WITH clause that the cursor misreads would hide the write that follows it.
        for start in cursor.find_nested_statements() {
            let verb = cursor.find_verb(start);
            if verb != start && !cursor.is_write_verb(verb) && !cursor.is_any_at(verb, QUERY_VERBS)
            {
                return Err(EngineError::denied(
                    "clients may not use this form of a nested WITH clause: DuckDB gives no plan that shows what it changes",
                ));
            }
        }
        let nested_writes = cursor
            .find_nested_verbs()
            .filter(|&verb| cursor.is_write_verb(verb));
        let mut target_names = Vec::new();
        for verb in std::iter::once(cursor.find_verb(0)).chain(nested_writes) {
            target_names.extend(self.inspect_target(cursor, verb, reached, &expand)?);
        }
        let reaches_trigger = reached.has_word("trigger");
        let sql =
            "SELECT database_name, schema_name, table_name, sql FROM system.main.duckdb_tables()";
        let rows = self.connection.query_strings(sql, &[])?;
        let create_name =
            |[catalog, schema, name, _]: &[String; 4]| TableName::new(catalog, schema, name);
        let mut visible_names = Vec::from_iter(rows.iter().map(create_name));
        crate::writer::partition::replace_partition_names(self.connection, &mut visible_names)?;
        let (mut search_path, mut named_tables) = (SearchPath::new(self.connection), Vec::new());
        for ([catalog, schema, name, sql], visible_name) in rows.into_iter().zip(visible_names) {
            let table = TableName::new(&catalog, &schema, &name);
            let key = normalize_name(&visible_name.name);
            let is_read = (reached.has(&Reference::Name(key.clone()))
                || reached.has(&Reference::Name(normalize_name(&name))))
                && search_path.may_resolve_in(&normalize_name(&schema), reached)?;
            // A trigger can write to a table with its own table's name in another schema.
            let is_trigger_target = reached.has(&Reference::Write(key.clone()))
                && (!target_names.contains(&key) || (is_read && reaches_trigger))
                && search_path.may_resolve_in(&normalize_name(&schema), reached)?;
            if is_trigger_target || (is_read && sql.contains("GENERATED ALWAYS")) {
                let cursor = TokenCursor::new(self.connection, &sql)?;
                let references = scanner.scan(self.connection, &cursor)?.0.into_iter();
                self.references
                    .0
                    .extend(references.filter(|item| {
                        matches!(item, Reference::Call(_) | Reference::Sequence(_))
                    }));
            }
            if is_trigger_target && self.analysis.kind != StatementKind::Query {
                self.add_change(false)?;
                self.analysis.written_tables.push(table.clone());
            }
            if is_read {
                named_tables.push(table);
            }
        }
        let connection = self.connection;
        self.check_late_scans(reached, &named_tables, |table| {
            let name = normalize_name(&table.name);
            let sql = replace_qualifiers(cursor, &name);
            let mut references = scanner.scan(connection, &TokenCursor::new(connection, &sql)?)?;
            references.0.insert(Reference::Schema(name.clone()));
            Ok(expand(&references)?.has(&Reference::Name(name)))
        })?;
        if reached.has_word("positional")
            && reached.has_word("join")
            && let Some((stem, _)) =
                (named_tables.iter()).find_map(|table| table.name.split_once(PARTITION_INFIX))
        {
            return Err(create_unplanned_join_error(stem));
        }
        if reached.has_word(NEW_TYPE_NAME)
            && self.analysis.kind == StatementKind::Definition
            && self.analysis.writes_database
        {
            check_new_type_is_storable(self.connection)?;
        }
        self.analysis.read_tables.append(&mut named_tables);
        if self.analysis.kind == StatementKind::Modify {
            self.analysis.updates_in_place = true;
            for TableName {
                catalog,
                schema,
                name,
            } in &self.analysis.written_tables
            {
                self.analysis.needs_checkpoint |=
                    !crate::writer::replay::all_updates_replay_exactly(
                        self.connection,
                        &[catalog, schema, name],
                    )?;
            }
        }
        self.analysis.reads_unknown_tables |=
            reached.calls_any(CATALOG_TABLE_FUNCTIONS) || reached.has(&Reference::Description);
        self.is_volatile |= reached.calls_any(VOLATILE_FUNCTIONS)
            || ["sample", "tablesample"]
                .iter()
                .any(|word| reached.has_word(word));
        Ok(())
    }

    /// Without a plan, any union may scan any of `named_tables` after the first rows are inserted.
    fn check_late_scans(
        &self,
        reached: &References,
        named_tables: &[TableName],
        is_more_than_qualifier: impl Fn(&TableName) -> EngineResult<bool>,
    ) -> EngineResult<()> {
        let is_computed = reached.has(&Reference::ComputedTable);
        let has_union = (reached.has_word("union") && reached.has_word("all"))
            || reached.has(&Reference::TableList);
        for table in &self.returning_tables {
            if is_computed
                || (has_union && named_tables.contains(table) && is_more_than_qualifier(table)?)
            {
                return Err(create_late_scan_error());
            }
        }
        Ok(())
    }

    /// Analyzes an insert into `table` from its definition, because one with a BIGNUM value among the
    /// defaults has no plan. Returns false if the definition is unavailable too.
    fn inspect_table(
        &mut self,
        table: &TableReference,
        expand: impl Fn(&References) -> EngineResult<References>,
    ) -> EngineResult<bool> {
        let name = crate::writer::tables::resolve_table(self.connection, table)?;
        let plan = get_plan(self.connection, &format!("DELETE FROM {}", table.to_sql()))?;
        let Some(info) = plan.as_ref().and_then(|plan| find_table_info(plan, &name)) else {
            return Ok(false);
        };
        let reached = expand(&References(
            list_expression_references(info).into_iter().collect(),
        ))?;
        reached.check_is_allowed()?;
        if reached.calls_any(&DENIED_SCALAR_FUNCTIONS) {
            return Ok(false);
        }
        self.is_volatile |= reached.calls_any(VOLATILE_FUNCTIONS);
        let node = serde_json::json!({"type": "LOGICAL_INSERT", "table_info": info});
        self.visit_write("INSERT", &node)?;
        Ok(true)
    }

    /// Returns the target's name, if the statement at `verb` has a target.
    fn inspect_target(
        &mut self,
        cursor: &TokenCursor,
        verb: usize,
        reached: &References,
        expand: impl Fn(&References) -> EngineResult<References>,
    ) -> EngineResult<Option<String>> {
        let is_query = self.analysis.kind == StatementKind::Query && !cursor.is_write_verb(verb);
        if is_query || cursor.is_at(verb, &["set", "variable"]) {
            return Ok(None);
        }
        if let Some(target) = cursor.find_target(verb) {
            let prefix = cursor.get_text(0..target.name_range.end);
            let is_table = cursor.is_at(cursor.find_object_type(), &["table"]);
            let substitute = match cursor[verb].text.to_ascii_lowercase().as_str() {
                "create" if is_table && cursor.find_query_range().is_some() => {
                    format!("{prefix} AS SELECT 1")
                }
                "alter" if cursor.is_at(target.name_range.end, &["add"]) => {
                    self.analysis.needs_checkpoint = true;
                    format!("{prefix} ADD COLUMN substitute INTEGER")
                }
                _ if cursor.is_write_verb(verb) => {
                    let only_inserts = cursor.is_at(verb, &["insert", "into"])
                        && cursor.find_clause(verb, &["on", "conflict"]).is_none();
                    self.add_change(only_inserts)?;
                    let table = target.reference.to_sql();
                    if !only_inserts {
                        // Scans the table, and the tables whose foreign keys reference it.
                        self.inspect_plan(&format!("DELETE FROM {table}"))?;
                    }
                    let returns_inserted_rows = cursor.is_any_at(verb, &["insert", "merge"])
                        && cursor.find_clause(verb, &["returning"]).is_some();
                    let clause = if returns_inserted_rows {
                        "RETURNING 1"
                    } else {
                        ""
                    };
                    format!("INSERT INTO {table} DEFAULT VALUES {clause}")
                }
                _ => String::new(),
            };
            if self.inspect_plan(&substitute)? {
                return Ok(Some(normalize_name(&target.reference.name)));
            }
            // Reports a missing table.
            for statement in self.connection.parse(&substitute)? {
                self.connection.bind(&statement)?;
            }
            if cursor.is_write_verb(verb) && self.inspect_table(&target.reference, expand)? {
                let reaches_trigger = reached.has_word("trigger");
                // No plan has shown what the trigger does (I17).
                self.analysis.needs_checkpoint |= reaches_trigger;
                self.analysis.reads_unknown_tables |= reaches_trigger;
                self.analysis.reads_unknown_rows |= reaches_trigger;
                self.analysis.writes_unknown_tables |= reaches_trigger;
                if reaches_trigger || substitute.ends_with("RETURNING 1") {
                    self.returning_tables
                        .extend(self.analysis.written_tables.last().cloned());
                }
                return Ok(Some(normalize_name(&target.reference.name)));
            }
        }
        Err(EngineError::denied(format!(
            "clients may not run this form of {}: DuckDB gives no plan that shows what it changes",
            cursor.get_text(verb..verb + 1).to_uppercase()
        )))
    }
}
