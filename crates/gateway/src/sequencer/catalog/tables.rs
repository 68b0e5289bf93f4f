//! What the sequencer knows about tables: cached descriptions, and when each last changed.
//!
//! A table's entries change only under its table lock, so they are stable for a holder of that lock.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::footprint::{Footprint, TableSet};
use crate::engine::{TableDescription, TableName, TableReference};

const MAX_CACHED_DESCRIPTIONS: usize = 16_384;

/// Proves that a table lock is held.
pub trait TableGuard {
    fn covers(&self, table: &TableName) -> bool;
}

/// A logical time that advances with every append and commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteTime(u64);

/// Equal values mean that no catalog change committed in between.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CatalogVersion(u64);

impl CatalogVersion {
    /// The version after exactly one more change.
    pub fn get_next(self) -> Self {
        Self(self.0 + 1)
    }
}

#[derive(Default)]
struct ChangeTimes {
    by_table: BTreeMap<TableName, WriteTime>,
    all_tables: WriteTime,
    any_table: WriteTime,
}

impl ChangeTimes {
    fn record(&mut self, tables: &TableSet, time: WriteTime) {
        if !tables.is_empty() {
            self.any_table = time;
        }
        if tables.is_all {
            self.all_tables = time;
        }
        self.by_table
            .extend(tables.names.iter().map(|name| (name.clone(), time)));
    }

    fn has_changed(&self, tables: &TableSet, since: WriteTime) -> bool {
        (tables.is_all && self.any_table > since)
            || tables.names.iter().any(|name| {
                self.all_tables > since || self.by_table.get(name).is_some_and(|time| *time > since)
            })
    }
}

#[derive(Default)]
struct CatalogState {
    /// As a connection without session state resolves them.
    descriptions: BTreeMap<TableReference, Arc<TableDescription>>,
    time: WriteTime,
    writes: ChangeTimes,
    modifications: ChangeTimes,
    redefinitions: ChangeTimes,
    definitions: ChangeTimes,
    swaps: ChangeTimes,
    referenced_deletions: ChangeTimes,
    version: u64,
    committing_change_count: usize,
    retention: ChangeTimeRetention,
}

/// While a clone exists, the change times are kept.
#[derive(Clone, Default)]
pub struct ChangeTimeRetention(Arc<()>);

#[derive(Default)]
pub struct Catalog(Mutex<CatalogState>);

impl Catalog {
    pub fn get_description(&self, table: &TableReference) -> Option<Arc<TableDescription>> {
        self.0.lock().descriptions.get(table).cloned()
    }

    /// `description` was read under `lock`.
    pub fn insert_description(
        &self,
        lock: &impl TableGuard,
        table: TableReference,
        description: Arc<TableDescription>,
    ) {
        let name = &description.definition.name;
        assert!(lock.covers(name), "table {name} is not locked");
        let mut state = self.0.lock();
        if state.descriptions.len() >= MAX_CACHED_DESCRIPTIONS {
            state.descriptions.clear();
        }
        state.descriptions.insert(table, description);
    }

    pub fn get_time(&self) -> WriteTime {
        self.0.lock().time
    }

    /// `None` while a catalog change commits.
    pub fn get_version(&self) -> Option<CatalogVersion> {
        let state = self.0.lock();
        (state.committing_change_count == 0).then_some(CatalogVersion(state.version))
    }

    pub fn is_written_since(&self, tables: &TableSet, time: WriteTime) -> bool {
        self.0.lock().writes.has_changed(tables, time)
    }

    pub fn is_redefined_since(&self, tables: &TableSet, time: WriteTime) -> bool {
        self.0.lock().redefinitions.has_changed(tables, time)
    }

    /// `definitions` are from [`TableSet::from_definitions`].
    pub fn is_defined_since(&self, definitions: &TableSet, time: WriteTime) -> bool {
        self.0.lock().definitions.has_changed(definitions, time)
    }

    /// Whether a write other than an insert has committed.
    pub fn is_modified_since(&self, tables: &TableSet, time: WriteTime) -> bool {
        self.0.lock().modifications.has_changed(tables, time)
    }

    pub fn is_swapped_since(&self, tables: &TableSet, time: WriteTime) -> bool {
        self.0.lock().swaps.has_changed(tables, time)
    }

    /// Whether rows may have been deleted from a table that a foreign key of `tables` references.
    pub fn has_lost_referenced_rows_since(&self, tables: &TableSet, time: WriteTime) -> bool {
        self.0.lock().referenced_deletions.has_changed(tables, time)
    }

    pub fn record_append(&self, tables: &TableSet) {
        let mut state = self.0.lock();
        state.time.0 += 1;
        let time = state.time;
        state.writes.record(tables, time);
    }

    pub fn start_commit(&self, footprint: &Footprint) {
        self.0.lock().committing_change_count += usize::from(footprint.changes_catalog);
    }

    pub fn finish_commit(&self, footprint: &Footprint) {
        let mut state = self.0.lock();
        state.time.0 += 1;
        let time = state.time;
        state.writes.record(&footprint.get_written(), time);
        state.modifications.record(&footprint.exclusive, time);
        state.swaps.record(&footprint.swapped, time);
        (state.referenced_deletions).record(&footprint.referencing, time);
        if footprint.changes_catalog {
            state.committing_change_count -= 1;
            state.version += 1;
            state.redefinitions.record(&footprint.redefined, time);
            state.definitions.record(&footprint.definitions, time);
            state
                .descriptions
                .retain(|_, table| !footprint.redefined.contains(&table.definition.name));
        }
    }

    pub fn retain_change_times(&self) -> ChangeTimeRetention {
        self.0.lock().retention.clone()
    }

    /// Frees the change times. No transaction may be open.
    pub fn clear_change_times(&self) {
        let mut state = self.0.lock();
        if Arc::strong_count(&state.retention.0) > 1 {
            return;
        }
        state.writes.by_table.clear();
        state.modifications.by_table.clear();
        state.redefinitions.by_table.clear();
        state.definitions.by_table.clear();
        state.swaps.by_table.clear();
        state.referenced_deletions.by_table.clear();
    }
}
