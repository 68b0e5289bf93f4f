//! Decides whether a writer may run a statement, and what the statement would do.
//!
//! Four independent layers apply, and each is an allow-list:
//! 1. DuckDB's own settings (`database.rs`). They leave the database's files and the spill
//!    directory accessible, and do not stop checkpoints or logging.
//! 2. The statement type that DuckDB's parser reports, and the protected schema (`syntax.rs`).
//! 3. Function calls, before binding, since binding can read files (`references.rs`). Every view,
//!    macro and trigger that a writer creates passes this too.
//! 4. The bound plan, in which views, macros and triggers are expanded (`plan.rs`). A statement
//!    without a plan is judged by all the names that it reaches (`unplanned.rs`).
//!
//! The analysis lists every table that the statement reads or writes, or says that it does not.

pub mod planner_faults;
pub mod suspected_faults;

mod binding_hash;
mod builtins;
mod definition;
mod expansion;
mod foreign_keys;
mod index_types;
mod joined_updates;
mod literals;
mod macros;
mod plan;
mod positional_join;
mod reader;
mod references;
mod seed;
mod sequences;
mod syntax;
mod table_names;
mod type_depth;
mod unplanned;
mod view_sources;
mod views;

use std::collections::BTreeSet;
use std::sync::RwLock;

use pagelayer_engine_protocol::types::*;

pub use self::builtins::SESSION_SETTINGS;
use self::builtins::*;
use self::expansion::Definitions;
pub use self::index_types::check_index_after_update;
use self::plan::Inspector;
pub use self::reader::{CLOCK_WORDS, VolatileTables};
use self::references::{Reference, References, Scanner};
use self::seed::{SEED_FUNCTION, check_seed_calls, create_seed_error};
pub use self::syntax::{check_spelling, get_control_kind, normalize_name};
use crate::duckdb::StatementType::*;
use crate::duckdb::{Connection, Signature, Statement};
use crate::guard::suspected_faults::{Fault, IntervalSource, SuspectedFaults, phrases};
use crate::sql::TokenCursor;
use crate::writer::equal_intervals::{
    IntervalUpdate, has_only_other_checks, has_referenced_table, list_stored_columns,
};
use crate::writer::index_records::check_unique_indexes;
use crate::writer::new_views::ViewChange;
use crate::writer::partition::{self, PartitionStatement, Rewrite};
use crate::writer::repeated_keys::RepeatedKeyCheck;

const SERIALIZING_FUNCTIONS: &[&str] = &["json_serialize_sql", "json_serialize_plan"];

pub struct Guard {
    scanner: Scanner,
    /// Loaded by the first statement, so that a failover does not wait for it.
    definitions: RwLock<Option<Definitions>>,
    /// The views that this engine has yet to bind. `None` until they are listed.
    unbound_views: parking_lot::Mutex<Option<Vec<[String; 3]>>>,
    /// The tables whose views have yet to be added to `unbound_views`.
    altered_tables: parking_lot::Mutex<Vec<TableName>>,
}

pub struct ApprovedStatement {
    pub statement: Statement,
    pub analysis: StatementAnalysis,
    pub signature: Option<Signature>,
    /// Binding it may advance a sequence, so call [`mark_transaction_as_writing`] first.
    pub names_sequence_function: bool,
    /// Runs instead of `statement`.
    pub partition_statement: Option<PartitionStatement>,
    pub view_change: Option<ViewChange>,
    pub suspected_faults: Option<SuspectedFaults>,
    pub interval_update: Option<IntervalUpdate>,
    pub repeated_key_checks: Vec<RepeatedKeyCheck>,
    /// It may update an INTERVAL, and needs no `interval_update` if it deletes and inserts its rows.
    must_reinsert_rows: bool,
    /// It calls a function that returns a failed allocation as its value.
    pub catches_allocation_failures: bool,
    /// Whether its plan has shown the types of the columns that it defines.
    has_planned_types: bool,
}

impl ApprovedStatement {
    /// Whether it may change how a later statement binds.
    pub fn may_change_catalog(&self) -> bool {
        match &self.partition_statement {
            Some(PartitionStatement::Rewrite(rewrite)) => {
                !matches!(rewrite.action, partition::Action::Insert)
            }
            _ => !matches!(
                self.analysis.kind,
                StatementKind::Query | StatementKind::Insert | StatementKind::Modify
            ),
        }
    }

    /// Makes the checks that need the statement's effect. Call it in the statement's transaction.
    pub fn check_effect(&self, connection: &Connection) -> EngineResult<()> {
        let may_add_columns = !self.has_planned_types
            && matches!(
                self.analysis.kind,
                StatementKind::CreateTableAs | StatementKind::Definition
            );
        (self.analysis.written_tables.iter())
            .filter(|_| may_add_columns)
            .try_for_each(|table| {
                if self.analysis.kind == StatementKind::CreateTableAs {
                    crate::writer::stored_types::check_created_table(connection, table)?;
                }
                type_depth::check_column_depth(connection, table)
            })
    }

    /// Approves `sql`, which must differ only in literal rows. `None` if it needs its own analysis.
    pub fn substitute(&self, connection: &Connection, sql: &str) -> Option<Self> {
        // The last three belong to a trigger's statement.
        if self.partition_statement.is_some()
            || self.names_sequence_function
            || self.suspected_faults.is_some()
            || self.interval_update.is_some()
            || !self.repeated_key_checks.is_empty()
        {
            return None;
        }
        let statement = connection.parse_one(sql).ok()?;
        Some(Self {
            signature: connection.bind(&statement).ok()?,
            statement,
            analysis: self.analysis.clone(),
            names_sequence_function: false,
            partition_statement: None,
            view_change: None,
            suspected_faults: None,
            interval_update: None,
            repeated_key_checks: Vec::new(),
            must_reinsert_rows: false,
            catches_allocation_failures: false,
            has_planned_types: true,
        })
    }
}

/// DuckDB invalidates the database if a transaction that it holds for read-only commits after the
/// binder has advanced a sequence, as it does for `FROM range(nextval('s'))`.
pub fn mark_transaction_as_writing(connection: &Connection) -> EngineResult<()> {
    let catalog = quote_identifier(connection.get_catalog());
    let sql = format!("DROP SCHEMA IF EXISTS {catalog}.{PROTECTED_SCHEMA}_missing");
    connection.run(&sql).map(drop)
}

impl Guard {
    /// `connection` must see no user's functions.
    pub fn new(connection: &Connection) -> EngineResult<Self> {
        Ok(Self {
            scanner: Scanner::new(connection)?,
            definitions: RwLock::default(),
            unbound_views: None.into(),
            altered_tables: Default::default(),
        })
    }

    /// Does not bind `sql`, so it advances no sequence.
    pub fn list_sequence_arguments(
        &self,
        connection: &Connection,
        sql: &str,
    ) -> EngineResult<Vec<String>> {
        let cursor = TokenCursor::new(connection, sql)?;
        let short_sql = (cursor.remove_literal_rows()).filter(|_| cursor.is_at(0, &["insert"]));
        let cursor = TokenCursor::new(connection, short_sql.as_deref().unwrap_or(sql))?;
        let references = self.scan(connection, &cursor)?;
        let reached = self.expand(connection, &references)?;
        Ok(reached.list_sequence_arguments())
    }

    pub fn approve(
        &self,
        connection: &Connection,
        sql: &str,
        is_in_transaction: bool,
    ) -> EngineResult<ApprovedStatement> {
        let statement = connection.parse_one(sql)?;
        let statement_type = statement.get_type()?;
        let cursor = TokenCursor::new(connection, sql)?;
        if cursor.is_at(0, &["explain"]) {
            return self.approve_explain(connection, statement, &cursor, is_in_transaction);
        }
        let control_kind = get_control_kind(statement_type, &cursor);
        let kind = control_kind.map_or_else(|| syntax::classify(statement_type, &cursor), Ok)?;
        let mut approved = ApprovedStatement {
            statement,
            analysis: StatementAnalysis::new(kind),
            signature: None,
            names_sequence_function: false,
            partition_statement: None,
            view_change: None,
            suspected_faults: None,
            interval_update: None,
            repeated_key_checks: Vec::new(),
            must_reinsert_rows: false,
            catches_allocation_failures: false,
            has_planned_types: true,
        };
        if control_kind.is_some() {
            return Ok(approved);
        }
        if kind != StatementKind::Query {
            syntax::check_protected_schema(&cursor, kind)?;
        }
        index_types::check_added_column(connection, &cursor)?;
        approved.partition_statement = partition::find_statement(connection, &cursor)?;
        // A statement on a partitioned table is analyzed as if it named the newest partition.
        let planned_sql = match &approved.partition_statement {
            None => None,
            Some(PartitionStatement::Rewrite(rewrite)) => Some(rewrite.get_newest_sql()),
            Some(PartitionStatement::Configure { table, .. }) => {
                let name = crate::writer::tables::resolve_table(connection, table)?;
                check_table_is_writable(&name)?;
                let analysis = &mut approved.analysis;
                analysis.binding_hash = binding_hash::hash_binding(&name.to_sql());
                (analysis.read_tables, analysis.written_tables) = (vec![name.clone()], vec![name]);
                (analysis.writes_database, analysis.needs_checkpoint) = (true, true);
                return Ok(approved);
            }
        };
        let planned_sql = planned_sql.as_deref().unwrap_or(sql);
        // Binding and serializing many literal rows would take longer than inserting them.
        let short_sql = match kind {
            StatementKind::Insert if planned_sql == sql => cursor.remove_literal_rows(),
            StatementKind::Insert => {
                TokenCursor::new(connection, planned_sql)?.remove_literal_rows()
            }
            _ => None,
        };
        let planned = TokenCursor::new(connection, short_sql.as_deref().unwrap_or(planned_sql))?;
        let references = self.scan(connection, &planned)?;
        references.check_is_allowed()?;
        let mut reached = self.expand(connection, &references)?;
        if reached.calls_any(&[SEED_FUNCTION]) {
            let mut others = references.clone();
            others.0.remove(&Reference::Call(SEED_FUNCTION.to_owned()));
            check_seed_calls(connection, sql, &self.expand(connection, &others)?)?;
        }

        approved.names_sequence_function = reached.calls_any(SEQUENCE_FUNCTIONS);
        let needs_rollback = approved.names_sequence_function && !is_in_transaction;
        if needs_rollback {
            connection.run("BEGIN")?;
        } else if approved.names_sequence_function {
            mark_transaction_as_writing(connection)?;
        }
        let is_rewritten = planned.sql != sql;
        let result = self.analyze(
            connection,
            &planned,
            is_rewritten,
            &references,
            &mut approved,
        );
        if needs_rollback {
            connection.run("ROLLBACK")?;
        }
        reached.0.extend(result?);
        (approved.repeated_key_checks)
            .extend(RepeatedKeyCheck::create_for_upsert(connection, &cursor)?);

        approved.catches_allocation_failures = reached.calls_any(SERIALIZING_FUNCTIONS);
        let analysis = &mut approved.analysis;
        let reads_tables = analysis.reads_unknown_tables || !analysis.read_tables.is_empty();
        // An index must not bind a workaround's temporary macro.
        let runs_query = analysis.kind != StatementKind::Definition
            || (cursor.is_at(0, &["create"]) && cursor.is_at(cursor.find_object_type(), &["type"]));
        if runs_query {
            approved.suspected_faults =
                self.list_suspected_faults(planned.sql, &reached, reads_tables);
        }
        if approved.must_reinsert_rows {
            let suspected = (approved.suspected_faults).get_or_insert_with(|| SuspectedFaults {
                faults: Vec::new(),
                sql: (!approved.names_sequence_function).then(|| planned.sql.to_owned()),
                zoned_type_pattern: None,
            });
            suspected.faults.push(Fault::UpdateInPlace);
        }
        // A second write is that of a WITH clause or of a trigger.
        let has_one_write = analysis.written_tables.len() == 1 && !analysis.repeats_write;
        let may_add_keys = match statement_type {
            DUCKDB_V2_STATEMENT_TYPE_DROP => false,
            DUCKDB_V2_STATEMENT_TYPE_CREATE if analysis.kind == StatementKind::Definition => false,
            // It drops the record together with the table.
            DUCKDB_V2_STATEMENT_TYPE_CREATE if cursor.is_at(0, &["create", "or", "replace"]) => {
                analysis.written_tables.len() != 1
            }
            DUCKDB_V2_STATEMENT_TYPE_CREATE | DUCKDB_V2_STATEMENT_TYPE_DELETE => !has_one_write,
            _ => true,
        };
        if may_add_keys {
            check_unique_indexes(connection, &analysis.written_tables)?;
        }
        analysis.sequence_arguments = reached.list_sequence_arguments();
        analysis.used_definitions =
            Vec::from_iter(reached.0.iter().filter_map(|item| match item {
                Reference::View(_, name) | Reference::Call(name) => Some(name.clone()),
                _ => None,
            }));
        analysis.returns_rows =
            kind == StatementKind::Query || cursor.find_returning_clause().is_some();
        if statement_type == DUCKDB_V2_STATEMENT_TYPE_INSERT
            || (statement_type == DUCKDB_V2_STATEMENT_TYPE_CREATE
                && analysis.kind == StatementKind::CreateTableAs)
        {
            analysis.source_query = cursor.find_source_query();
        }
        if kind == StatementKind::Definition {
            let mut definitions = self.definitions.write().expect("no holder panics");
            let definitions = definitions.as_mut().expect("`expand` has loaded them");
            self.scanner
                .record_definition(definitions, &cursor, &references, analysis);
        }
        Ok(approved)
    }

    fn list_suspected_faults(
        &self,
        sql: &str,
        reached: &References,
        reads_tables: bool,
    ) -> Option<SuspectedFaults> {
        let has_any = |words: &[&str]| words.iter().any(|word| reached.has_word(word));
        let calls_date_part = has_any(&["extract", "date_part", "datepart"]);
        // The workaround would hide a user's macro.
        let has_date_part_macro =
            calls_date_part && (self.has_macro("date_part") || self.has_macro("datepart"));
        let calls_serializer =
            reached.calls_any(&["json_serialize_sql"]) && !self.has_macro("json_serialize_sql");
        let scan_faults = [
            has_any(&["semi", "anti"]).then_some(Fault::SemiJoin),
            (calls_date_part && !has_date_part_macro).then_some(Fault::NanosecondPart),
            (has_date_part_macro || has_any(&[phrases::QUALIFIED_DATE_PART]))
                .then_some(Fault::UnprotectedNanosecondPart),
            has_any(&[
                "date",
                "date_trunc",
                "datetime",
                "datetrunc",
                "timestamp",
                "timestamp_ms",
                "timestamp_s",
                "timestamp_us",
            ])
            .then_some(Fault::ZonedCast),
            has_any(&["row_number"]).then_some(Fault::JoinedRowNumber),
        ];
        let can_replace = |names: [&str; 2]| !names.iter().any(|name| self.has_macro(name));
        let interval_fault = (has_any(&[phrases::COMPOUND_INTERVAL])
            .then_some(IntervalSource::Text))
        .or(has_any(INTERVAL_WORDS).then_some(IntervalSource::Plan))
        .or(has_any(&["?", "$"]).then_some(IntervalSource::Parameter))
        .map(Fault::IntervalOrder);
        let value_faults = [
            (has_any(&STRPTIME_NAMES) && can_replace(STRPTIME_NAMES)).then_some(Fault::FormatList),
            interval_fault
                .filter(|_| has_any(&[phrases::OPEN_ADDITION]) && can_replace(["+", "-"])),
            calls_serializer.then_some(Fault::CaughtAllocation),
            has_any(&[phrases::QUALIFIED_SERIALIZER]).then_some(Fault::UnprotectedCaughtAllocation),
        ];
        let faults = scan_faults.into_iter().filter(|_| reads_tables);
        let faults = Vec::from_iter(faults.chain(value_faults).flatten());
        (!faults.is_empty()).then(|| SuspectedFaults {
            faults,
            sql: Some(sql.to_owned()),
            zoned_type_pattern: match has_any(&[
                phrases::COARSE_TIME_CAST,
                "date_trunc",
                "datetrunc",
            ]) {
                true => Some("TIMESTAMP WITH TIME ZONE|TIMESTAMPTZ"),
                false => has_any(&[phrases::TIMESTAMP_CAST]).then_some("TIMESTAMPTZ_NS"),
            },
        })
    }

    fn approve_explain(
        &self,
        connection: &Connection,
        statement: Statement,
        cursor: &TokenCursor,
        is_in_transaction: bool,
    ) -> EngineResult<ApprovedStatement> {
        let (start, is_executed) = syntax::split_explain(connection, cursor);
        let prefix = cursor.get_text(0..start);
        let explained = self.approve(connection, cursor.get_suffix(start), is_in_transaction)?;
        let mut analysis = explained.analysis;
        // A PIVOT runs its source query to find its columns.
        let is_executed = is_executed || statement.get_type()? == DUCKDB_V2_STATEMENT_TYPE_MULTI;
        if is_executed && analysis.writes_or_changes_state() {
            return Err(EngineError::denied(
                "clients may run EXPLAIN ANALYZE, and EXPLAIN of a PIVOT, only on queries",
            ));
        }
        let options = TokenCursor::new(connection, prefix)?;
        self.scanner
            .scan(connection, &options)?
            .check_is_allowed()?;
        let statement = match &explained.partition_statement {
            Some(PartitionStatement::Rewrite(rewrite)) => {
                connection.parse_one(&format!("{prefix} {}", rewrite.get_newest_sql()))?
            }
            _ => statement,
        };
        analysis.read_tables.append(&mut analysis.written_tables);
        analysis.read_tables.sort();
        analysis.read_tables.dedup();
        let text_column = |name: &str| crate::duckdb::TypedName {
            name: name.to_owned(),
            duckdb_type: "VARCHAR".to_owned(),
        };
        Ok(ApprovedStatement {
            statement,
            signature: explained.signature.map(|signature| Signature {
                columns: ["explain_key", "explain_value"].map(text_column).into(),
                ..signature
            }),
            analysis: StatementAnalysis {
                read_tables: analysis.read_tables,
                reads_unknown_tables: analysis.reads_unknown_tables
                    || analysis.writes_unknown_tables,
                reads_unknown_rows: analysis.reads_unknown_rows || analysis.writes_unknown_tables,
                uses_temporary_objects: analysis.uses_temporary_objects,
                uses_sequences: explained.names_sequence_function,
                used_sequences: analysis.used_sequences,
                sets_sequences: analysis.sets_sequences,
                sequence_arguments: analysis.sequence_arguments,
                writes_database: explained.names_sequence_function,
                returns_rows: true,
                ..StatementAnalysis::new(StatementKind::Query)
            },
            names_sequence_function: explained.names_sequence_function,
            partition_statement: None,
            view_change: None,
            suspected_faults: explained.suspected_faults,
            interval_update: None,
            repeated_key_checks: Vec::new(),
            must_reinsert_rows: false,
            catches_allocation_failures: false,
            has_planned_types: true,
        })
    }

    /// Binds the statement in `cursor`, which stands for `approved.statement`, and completes `approved`.
    /// Returns the word for a type of its plan that may trigger a fault.
    fn analyze(
        &self,
        connection: &Connection,
        cursor: &TokenCursor,
        is_rewritten: bool,
        references: &References,
        approved: &mut ApprovedStatement,
    ) -> EngineResult<Option<Reference>> {
        let reached = self.expand(connection, references)?;
        if reached.has(&Reference::ComputedQuery) || reached.has(&Reference::ComputedTable) {
            self.check_definitions(connection, references, &reached)?;
        }
        if self.may_bind_nextval(cursor, &reached) {
            sequences::check_bound_calls(connection, cursor.sql)?;
        }
        approved.signature = match is_rewritten {
            true => connection.bind(&connection.parse_one(cursor.sql)?)?,
            false => connection.bind(&approved.statement)?,
        };
        let rewrite = match &mut approved.partition_statement {
            Some(PartitionStatement::Rewrite(rewrite)) => Some(rewrite),
            _ => None,
        };
        let target = rewrite
            .as_ref()
            .map(|rewrite| rewrite.table.get_newest_reference().name);
        let mut inspector = Inspector::new(connection, approved.analysis.kind, target);
        if approved.statement.get_type()? == DUCKDB_V2_STATEMENT_TYPE_PRAGMA {
            inspector.analysis.reads_unknown_tables = true;
        } else {
            self.inspect(cursor, references, &mut inspector)?;
        }
        if let Some(query) = &inspector.view_query {
            inspector.analysis.fallback_tables = self.list_fallback_tables(connection, query)?;
        }
        if inspector.has_constant_rows || !inspector.has_plan {
            let views = self.list_constant_views(connection, cursor, references)?;
            inspector.analysis.read_tables.extend(views);
        }
        let reached = self.expand(
            connection,
            &References(&references.0 | &inspector.references.0),
        )?;
        let analysis = &mut inspector.analysis;
        analysis.uses_sequences |= reached.calls_any(SEQUENCE_FUNCTIONS);
        if analysis.uses_sequences {
            analysis.used_sequences =
                sequences::resolve_sequences(connection, &reached.list_sequence_arguments())?;
        }
        analysis.sets_sequences = reached.calls_any(&["setval"]);
        analysis.reads_unknown_rows |= reached.has(&Reference::ComputedTable);
        analysis.reads_unknown_tables |= analysis.reads_unknown_rows;
        // The seed stays on the connection. On a pooled one, other clients' uuid() values would repeat.
        if reached.calls_any(&[SEED_FUNCTION]) {
            if !matches!(analysis.kind, StatementKind::Query | StatementKind::Session) {
                return Err(create_seed_error());
            }
            analysis.kind = StatementKind::Session;
            analysis.uses_connection_state = true;
        }
        if let Some(sql) = &inspector.constant_setting {
            approved.statement = connection.parse_one(sql)?;
        }
        if let Some(rewrite) = rewrite {
            self.complete_rewrite(rewrite, &inspector)?;
        }
        approved.view_change = inspector.view_change.take();
        // The plan has no type that an ALTER takes from its USING expression.
        let alters_type = cursor.is_at(0, &["alter", "table"]) && references.has_word("type");
        approved.has_planned_types = inspector.has_plan && !alters_type;
        avoid_equal_intervals(cursor, &reached, &mut inspector, approved)?;
        if reached.has_word(phrases::JOINED_UPDATE) {
            self.add_join_check(cursor, &mut inspector, approved)?;
        }
        let is_query = inspector.analysis.kind == StatementKind::Query;
        let has_plan_hash = inspector.has_plan && !is_query;
        if (!is_query || inspector.analysis.sets_sequences)
            && let Some(hash) =
                binding_hash::hash_unbound_names(connection, cursor, &reached, has_plan_hash)?
        {
            inspector.analysis.binding_hash = hash;
        }
        let word = (inspector.has_interval_type).then(|| Reference::Keyword("interval".to_owned()));
        approved.analysis = inspector.finish()?;
        Ok(word)
    }

    /// Whether the rows of the statement in `cursor` can depend on a `nextval` that the binder evaluates.
    fn may_bind_nextval(&self, cursor: &TokenCursor, reached: &References) -> bool {
        let stores_query = cursor.is_at(0, &["create"])
            && cursor.is_any_at(cursor.find_object_type(), &["view", "macro", "function"]);
        reached.calls_any(&["nextval"])
            && reached.calls_any(COUNTED_TABLE_FUNCTIONS)
            && !stores_query
            && !self.has_macro("nextval")
    }

    /// True also if a macro had that `name` earlier.
    fn has_macro(&self, name: &str) -> bool {
        let definitions = self.definitions.read().expect("no holder panics");
        (definitions.as_ref()).is_some_and(|definitions| definitions.has_macro(name))
    }

    fn inspect(
        &self,
        cursor: &TokenCursor,
        references: &References,
        inspector: &mut Inspector,
    ) -> EngineResult<()> {
        if inspector.inspect_plan(cursor.sql)? {
            return Ok(());
        }
        inspector.has_plan = false;
        let sql = "SELECT table_name FROM system.main.duckdb_tables()
            UNION SELECT view_name FROM system.main.duckdb_views()";
        let rows = inspector.connection.query_strings(sql, &[])?;
        let names = BTreeSet::from_iter(rows.iter().map(|[name]| normalize_name(name)));
        let references = &references
            .remove_other_words(inspector.connection, cursor, |name| names.contains(name))?;
        let reached = self.expand(inspector.connection, references)?;
        self.check_definitions(inspector.connection, references, &reached)?;
        let connection = inspector.connection;
        inspector.inspect_names(cursor, &reached, &self.scanner, |references| {
            self.expand(connection, references)
        })
    }

    fn complete_rewrite(&self, rewrite: &mut Rewrite, inspector: &Inspector) -> EngineResult<()> {
        let (connection, analysis) = (inspector.connection, &inspector.analysis);
        rewrite.set_read_tables(&analysis.read_tables, analysis.reads_unknown_tables);
        rewrite.is_volatile = inspector.is_volatile;
        if matches!(rewrite.action, partition::Action::Modify(_)) {
            rewrite.subquery_macros =
                self.list_subquery_macros(connection, &rewrite.get_newest_sql())?;
        }
        if let Some(sql) = rewrite.get_row_query().filter(|_| rewrite.is_volatile) {
            let cursor = TokenCursor::new(connection, &sql)?;
            let mut inspector = Inspector::new(connection, StatementKind::Query, None);
            self.inspect(
                &cursor,
                &self.scanner.scan(connection, &cursor)?,
                &mut inspector,
            )?;
            rewrite.has_volatile_filter = inspector.is_volatile;
        }
        Ok(())
    }

    /// Refuses `references` if they reach something denied, as a view of an imported database can.
    fn check_definitions(
        &self,
        connection: &Connection,
        references: &References,
        reached: &References,
    ) -> EngineResult<()> {
        // The shared definitions include dropped ones, so only the catalog itself can refuse.
        reached.check_is_allowed().or_else(|_| {
            let definitions = self
                .scanner
                .load_definitions(connection, &References::default())?;
            definitions
                .expand(connection, references)?
                .check_is_allowed()
        })
    }

    /// The direct references of a client's statement.
    fn scan(&self, connection: &Connection, cursor: &TokenCursor) -> EngineResult<References> {
        let references = self.scanner.scan(connection, cursor)?;
        let reached = self.expand_shared(connection, &references)?;
        match reached.has_view_and_sequence() {
            true => (references.narrow_to_tables(connection, cursor.sql)?).remove_other_words(
                connection,
                cursor,
                |name| reached.has_view_named(name),
            ),
            false => Ok(references),
        }
    }

    /// `references` with all that they reach.
    fn expand(&self, connection: &Connection, references: &References) -> EngineResult<References> {
        let reached = self.expand_shared(connection, references)?;
        if !reached.has_view_and_sequence() || references.calls_any(SEQUENCE_FUNCTIONS) {
            return Ok(reached);
        }
        (self.scanner.load_definitions(connection, &reached)?).expand(connection, references)
    }

    fn expand_shared(
        &self,
        connection: &Connection,
        references: &References,
    ) -> EngineResult<References> {
        if let Some(definitions) = &*self.definitions.read().expect("no holder panics") {
            return definitions.expand(connection, references);
        }
        let loaded = self
            .scanner
            .load_definitions(connection, &References::default())?;
        let mut definitions = self.definitions.write().expect("no holder panics");
        definitions
            .get_or_insert(loaded)
            .expand(connection, references)
    }
}

/// Chooses how the statement in `cursor` stores an INTERVAL that equals the stored one.
fn avoid_equal_intervals(
    cursor: &TokenCursor,
    reached: &References,
    inspector: &mut Inspector,
    approved: &mut ApprovedStatement,
) -> EngineResult<()> {
    let (connection, analysis) = (inspector.connection, &inspector.analysis);
    let tables = &analysis.written_tables;
    // Each update of an INTERVAL in place needs a checkpoint.
    let columns =
        match !inspector.has_plan && analysis.updates_in_place && analysis.needs_checkpoint {
            true => list_stored_columns(connection, cursor, reached.has_word("trigger"), tables)?,
            false => std::mem::take(&mut inspector.interval_columns),
        };
    if columns.is_empty() || analysis.kind == StatementKind::Definition {
        return Ok(());
    }
    let would_repeat_rows = match inspector.has_plan {
        true => inspector.has_several_matched_actions,
        false => {
            cursor.has_several_matched_actions()
                || (reached.has_word("trigger") && reached.has_word("matched"))
        }
    };
    let can_reinsert = !would_repeat_rows && !has_referenced_table(connection, tables)?;
    if can_reinsert
        && (approved.partition_statement.is_some() || !has_only_other_checks(connection, &columns)?)
    {
        approved.must_reinsert_rows = true;
        return Ok(());
    }
    let is_repeatable = tables.iter().all(|table| *table == tables[0])
        && !inspector.is_volatile
        && !approved.names_sequence_function
        && !(cursor.find_nested_verbs()).any(|verb| cursor.is_write_verb(verb));
    let update = match IntervalUpdate::create(connection, cursor, columns, is_repeatable) {
        Ok(update) if update.is_selective() || !can_reinsert => update,
        Err(error) if error.kind != EngineErrorKind::Invalid || !can_reinsert => return Err(error),
        _ => {
            approved.must_reinsert_rows = true;
            return Ok(());
        }
    };
    if let Some(PartitionStatement::Rewrite(rewrite)) = &mut approved.partition_statement {
        rewrite.interval_update = Some(update);
    } else {
        approved.interval_update = Some(update);
    }
    Ok(())
}

pub fn check_table_is_writable(table: &TableName) -> EngineResult<()> {
    if table.schema.contains(PROTECTED_SCHEMA) || table.name.contains(PROTECTED_SCHEMA) {
        return Err(create_protected_error());
    }
    Ok(())
}

fn create_protected_error() -> EngineError {
    EngineError::denied(format!(
        "objects with {PROTECTED_SCHEMA} in their name are protected: clients may name them only in queries"
    ))
}

fn create_file_error(usage: &str) -> EngineError {
    EngineError::denied(format!(
        "clients may not {usage}; to load a file, use `pagelayer load` or a bulk ingest"
    ))
}
