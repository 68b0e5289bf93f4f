//! The tables that an operation reads and changes.

use std::collections::BTreeSet;

use crate::engine::{StatementAnalysis, StatementKind, TableName};

/// Stored tables. Temporary tables are never members.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TableSet {
    /// The set holds every table, whatever `names` holds.
    pub is_all: bool,
    pub names: BTreeSet<TableName>,
}

impl TableSet {
    pub fn new<'a>(names: impl IntoIterator<Item = &'a TableName>, is_all: bool) -> Self {
        let names = names.into_iter().filter(|name| !name.is_temporary());
        Self {
            is_all,
            names: names.cloned().collect(),
        }
    }

    pub fn all() -> Self {
        Self::new([], true)
    }

    pub fn from_name(name: &TableName) -> Self {
        Self::new([name], false)
    }

    /// Stands for the objects with these unqualified names, in any schema, quoting and case.
    pub fn from_definitions<'a>(names: impl IntoIterator<Item = &'a String>) -> Self {
        let names = names.into_iter().map(|name| {
            TableName::new(
                "",
                "",
                &name.replace(
                    |letter: char| !letter.is_alphanumeric() && letter != '_',
                    "",
                ),
            )
        });
        Self {
            is_all: false,
            names: names.collect(),
        }
    }

    pub fn is_empty(&self) -> bool {
        !self.is_all && self.names.is_empty()
    }

    /// The names without their schemas, or `None` for every table.
    pub fn list_names(&self) -> Option<Vec<String>> {
        (!self.is_all).then(|| self.names.iter().map(|table| table.name.clone()).collect())
    }

    pub fn contains(&self, name: &TableName) -> bool {
        self.is_all || self.names.contains(name)
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        other.is_all || (!self.is_all && self.names.is_subset(&other.names))
    }

    pub fn intersects(&self, other: &Self) -> bool {
        if self.is_all || other.is_all {
            return !self.is_empty() && !other.is_empty();
        }
        !self.names.is_disjoint(&other.names)
    }

    pub fn extend(&mut self, other: &Self) {
        self.is_all |= other.is_all;
        self.names.extend(other.names.iter().cloned());
    }
}

impl std::fmt::Display for TableSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if self.is_all {
            return formatter.write_str("every table");
        }
        let names: Vec<_> = self.names.iter().map(ToString::to_string).collect();
        write!(formatter, "table {}", names.join(", "))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Footprint {
    /// Their acknowledged appends are applied first.
    pub read: TableSet,
    /// Whether `read.is_all` stands for the rows of tables, and not only for the catalog.
    pub reads_unknown_rows: bool,
    /// Later statements of the transaction may use any table.
    pub has_unknown_statements: bool,
    /// Only gain rows, so other writers continue.
    pub inserted: TableSet,
    /// Other writes to them wait from the start of the operation until its commit.
    pub exclusive: TableSet,
    /// The part of `exclusive` that is created, altered or dropped.
    pub redefined: TableSet,
    /// The views, macros and other objects that it defines, from [`TableSet::from_definitions`].
    pub definitions: TableSet,
    /// The part of `exclusive` that keeps its definition, but whose inserts go to another DuckDB
    /// table.
    pub swapped: TableSet,
    /// The part of `exclusive` with a foreign key to rows that may be deleted. DuckDB checks such a key
    /// only in each statement, against committed rows.
    pub referencing: TableSet,
    pub changes_catalog: bool,
    pub writes_database: bool,
    /// Its commit is acknowledged only once a checkpoint holds it (I13).
    pub needs_checkpoint: bool,
    pub updates_in_place: bool,
    pub uses_sequences: bool,
    pub sequences: TableSet,
    pub sets_sequences: bool,
    /// Leaves temporary objects or settings on its connection.
    pub changes_session: bool,
    /// The part of `changes_session` that is not a setting.
    pub writes_temporary_objects: bool,
}

impl Footprint {
    pub fn from_analysis(analysis: &StatementAnalysis) -> Self {
        let written = TableSet::new(&analysis.written_tables, analysis.writes_unknown_tables);
        let is_definition = matches!(
            analysis.kind,
            StatementKind::CreateTableAs | StatementKind::Definition
        );
        let writes_temporary_objects = analysis.defines_temporary_object()
            || analysis.written_tables.iter().any(TableName::is_temporary);
        let mut footprint = Self {
            read: TableSet::new(&analysis.read_tables, analysis.reads_unknown_tables),
            reads_unknown_rows: analysis.reads_unknown_rows,
            changes_catalog: is_definition && analysis.writes_database,
            writes_database: analysis.writes_database,
            needs_checkpoint: analysis.needs_checkpoint && analysis.writes_database,
            updates_in_place: analysis.updates_in_place,
            uses_sequences: analysis.uses_sequences,
            sequences: TableSet::new(
                analysis.used_sequences.iter().flatten(),
                analysis.used_sequences.is_none(),
            ),
            sets_sequences: analysis.sets_sequences,
            changes_session: analysis.kind == StatementKind::Session || writes_temporary_objects,
            writes_temporary_objects,
            ..Self::default()
        };
        if !analysis.writes_database {
            return footprint;
        }
        if is_definition && !analysis.is_skipped {
            footprint.redefined = written.clone();
            let objects = analysis.defined_objects.iter().map(|(_, object)| object);
            let objects = objects
                .chain(&written.names)
                .filter(|object| !object.is_temporary());
            footprint.definitions = TableSet::from_definitions(objects.map(|object| &object.name));
        }
        if analysis.kind == StatementKind::Insert && !written.is_all {
            footprint.inserted = written;
        } else {
            footprint.exclusive = written;
        }
        footprint.referencing = TableSet::new(&analysis.referencing_tables, false);
        footprint.exclusive.extend(&footprint.referencing);
        footprint
    }

    /// The footprint of an ingest into `table`.
    pub fn from_load(table: &TableName, creates_table: bool) -> Self {
        let mut footprint = Self {
            changes_catalog: creates_table && !table.is_temporary(),
            writes_database: !table.is_temporary(),
            changes_session: table.is_temporary(),
            writes_temporary_objects: table.is_temporary(),
            ..Self::default()
        };
        if creates_table {
            footprint.exclusive = TableSet::from_name(table);
            footprint.redefined = TableSet::from_name(table);
        } else {
            footprint.inserted = TableSet::from_name(table);
        }
        footprint
    }

    pub fn get_written(&self) -> TableSet {
        let mut written = self.inserted.clone();
        written.extend(&self.exclusive);
        written
    }

    pub fn get_used(&self) -> TableSet {
        let mut used = self.get_written();
        used.extend(&self.read);
        used
    }

    /// The tables whose rows it reads.
    pub fn get_scanned(&self) -> TableSet {
        TableSet::new(&self.read.names, self.reads_unknown_rows)
    }

    /// The tables whose rows it reads or writes.
    pub fn get_scanned_or_written(&self) -> TableSet {
        let mut tables = self.get_scanned();
        tables.extend(&self.get_written());
        tables
    }

    pub fn extend(&mut self, other: &Self) {
        self.read.extend(&other.read);
        self.reads_unknown_rows |= other.reads_unknown_rows;
        self.has_unknown_statements |= other.has_unknown_statements;
        self.inserted.extend(&other.inserted);
        self.exclusive.extend(&other.exclusive);
        self.redefined.extend(&other.redefined);
        self.definitions.extend(&other.definitions);
        self.swapped.extend(&other.swapped);
        self.referencing.extend(&other.referencing);
        self.changes_catalog |= other.changes_catalog;
        self.writes_database |= other.writes_database;
        self.needs_checkpoint |= other.needs_checkpoint;
        self.updates_in_place |= other.updates_in_place;
        self.uses_sequences |= other.uses_sequences;
        self.sequences.extend(&other.sequences);
        self.sets_sequences |= other.sets_sequences;
        self.changes_session |= other.changes_session;
        self.writes_temporary_objects |= other.writes_temporary_objects;
    }
}
