//! Chooses how a MERGE or an `UPDATE ... FROM` avoids storing a mix of several source rows.

use pagelayer_engine_protocol::types::*;

use super::builtins::VOLATILE_FUNCTIONS;
use super::plan::Inspector;
use super::references::{Reference, References, normalize_name};
use super::suspected_faults::phrases::JOINED_UPDATE;
use super::{ApprovedStatement, Guard};
use crate::sql::TokenCursor;
use crate::sql::clauses::Modification;
use crate::writer::equal_intervals::has_referenced_table;
use crate::writer::partition::PartitionStatement;
use crate::writer::repeated_keys::RepeatedKeyCheck;
use crate::writer::replay::inserts_need_checkpoint;

impl Guard {
    pub(super) fn add_join_check(
        &self,
        cursor: &TokenCursor,
        inspector: &mut Inspector,
        approved: &mut ApprovedStatement,
    ) -> EngineResult<()> {
        let Some(check) = self.create_join_check(cursor, inspector, approved)? else {
            return Ok(());
        };
        // The plan shows an update in place, but the execution may insert the rows (I13).
        let analysis = &mut inspector.analysis;
        for table in (analysis.written_tables.iter()).filter(|_| check.may_reinsert_rows()) {
            let path = [&*table.catalog, &*table.schema, &*table.name];
            analysis.needs_checkpoint |= inserts_need_checkpoint(inspector.connection, &path)?;
        }
        approved.repeated_key_checks.push(check);
        Ok(())
    }

    /// `None` if the statement in `cursor` updates at most one plain column of each table in place.
    fn create_join_check(
        &self,
        cursor: &TokenCursor,
        inspector: &Inspector,
        approved: &ApprovedStatement,
    ) -> EngineResult<Option<RepeatedKeyCheck>> {
        let (connection, analysis) = (inspector.connection, &inspector.analysis);
        let mut updates = Vec::from_iter(&inspector.updates);
        updates.sort_by_key(|update| !update.may_mix_rows);
        let (tables, may_mix_rows) = match inspector.has_plan {
            true => (
                Vec::from_iter(updates.iter().map(|update| update.table.clone())),
                updates.iter().any(|update| update.may_mix_rows),
            ),
            false => (analysis.written_tables.clone(), analysis.updates_in_place),
        };
        let needs_check = may_mix_rows
            && analysis.kind != StatementKind::Definition
            && !approved.must_reinsert_rows;
        let Some(table) = tables.first().filter(|_| needs_check) else {
            return Ok(None);
        };
        let is_repeatable = self.can_repeat_join(cursor, inspector)?;
        // Each action would insert the row. After a DELETE action it only returns as one source row,
        // which is accepted where no check could spare a correct statement the refusal.
        let has_several_actions = match (inspector.has_plan, is_repeatable) {
            (true, false) => updates.iter().any(|update| update.has_several_actions),
            _ => cursor.has_several_matched_actions(),
        };
        let rewrite = match &approved.partition_statement {
            Some(PartitionStatement::Rewrite(rewrite)) => Some(&**rewrite),
            _ => None,
        };
        let can_reinsert = !has_several_actions && !has_referenced_table(connection, &tables)?;
        RepeatedKeyCheck::create_for_join(
            connection,
            cursor,
            table,
            rewrite,
            is_repeatable,
            can_reinsert,
        )
        .map(Some)
    }

    /// Whether the statement's own join is its only one of this kind, and gives the same rows twice.
    fn can_repeat_join(&self, cursor: &TokenCursor, inspector: &Inspector) -> EngineResult<bool> {
        let (connection, verb) = (inspector.connection, cursor.find_verb(0));
        let Some(target) = cursor.find_target(verb).filter(|_| {
            cursor.is_any_at(verb, &["update", "merge"])
                && !(cursor.find_nested_verbs()).any(|verb| cursor.is_write_verb(verb))
        }) else {
            return Ok(false);
        };
        let Modification {
            source, condition, ..
        } = Modification::parse(cursor, &target);
        let [with_clause, join] =
            [0..verb, source.start..condition.end].map(|range| cursor.get_text(range));
        let sql = format!("{with_clause} FROM {join}");
        let references = (self.scanner).scan(connection, &TokenCursor::new(connection, &sql)?)?;
        let reached = self.expand(connection, &references)?;
        let is_volatile = reached.calls_any(VOLATILE_FUNCTIONS)
            || reached.has_word("tablesample")
            || (reached.has_word("sample") && inspector.is_volatile);
        let write = References([Reference::Write(normalize_name(&target.reference.name))].into());
        let triggers_join = self.expand(connection, &write)?.has_word(JOINED_UPDATE);
        Ok(!source.is_empty() && !is_volatile && !triggers_join)
    }
}
