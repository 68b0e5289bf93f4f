//! The gateway's own tables in the database. Rows are inserted and deleted but never updated,
//! because an update would block checkpoints.
//!
//! - `append_progress`: the database holds a table's appends of one lineage up to `log_position`.
//!   A row without a table name, the *lineage marker*, identifies the lineage that sealed a snapshot.
//!   Its position also tells which keys are from release 0.3.0 or earlier.
//! - `idempotency_keys`: one row for each committed key. A statement's row has commit sequence 0,
//!   and the next seal adds a second row with the number.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray, UInt64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, UInt64Type};
use pagelayer_core::{Checksum, CommitSequence};
use tokio::sync::OnceCell;

use super::keys::{CommittedKey, KeyRecord, Keys, remove_expired_extensions};
use super::order::CommitGuard;
use super::session_keys::SESSION_HASH_PREFIX;
use crate::engine::{
    EngineConnection, KEY_TABLE, PROGRESS_TABLE, PROTECTED_SCHEMA, PROTECTED_TABLES, TableName,
    TableReference, quote_identifier,
};
use crate::sequencer::connections::ConnectionPool;
use crate::sequencer::error::{Result, SequencerError};
use crate::volume::sequencer_record::key_extension::merge_extensions;

const MAX_IDS_PER_DELETE: usize = 1000;
/// A marker has this position minus [`Keys::last_untagged_sequence`]. That is above every log position,
/// so the marker is deleted only by another lineage.
const MAX_MARKER_POSITION: u64 = i64::MAX as u64;
const KEY_COLUMNS: [&str; 6] = [
    "hash_high",
    "hash_low",
    "fingerprint",
    "row_count",
    "clock_seconds",
    "commit_sequence",
];

pub struct ProtectedTables {
    pub catalog: String,
    lineage: u64,
    /// They are created at the first write, so that an imported database stays unchanged until then.
    creation: OnceCell<()>,
    lineage_marker: OnceCell<()>,
    /// Whether an earlier term of this lineage has written the marker. Recovery sets it.
    pub had_lineage_marker: bool,
}

impl ProtectedTables {
    pub async fn new(connection: &mut dyn EngineConnection, lineage: u64) -> Result<Self> {
        let reference = TableReference::unqualified(PROGRESS_TABLE);
        let catalog = connection.resolve_table(&reference).await?.catalog;
        let creation = OnceCell::new_with(Self::check_exist(connection).await?.then_some(()));
        Ok(Self {
            catalog,
            lineage,
            creation,
            lineage_marker: OnceCell::new(),
            had_lineage_marker: false,
        })
    }

    fn get_name(&self, table: &str) -> TableName {
        TableName::new(&self.catalog, PROTECTED_SCHEMA, table)
    }

    /// Returns whether the tables exist. Refuses the tables of another format version.
    async fn check_exist(connection: &mut dyn EngineConnection) -> Result<bool> {
        let sql = format!(
            "SELECT table_name FROM system.main.duckdb_tables() WHERE schema_name = '{PROTECTED_SCHEMA}'"
        );
        let mut exist = false;
        for batch in connection.execute_trusted(&sql, None).await? {
            for name in read_strings(&batch, 0)?.iter().flatten() {
                let is_known = PROTECTED_TABLES.contains(&name);
                let is_other_version = ["append_progress_v", "idempotency_keys_v"]
                    .iter()
                    .any(|prefix| name.starts_with(prefix));
                if is_other_version && !is_known {
                    return Err(SequencerError::Invalid(format!(
                        "the database has table {PROTECTED_SCHEMA}.{name}, but this release supports {PROGRESS_TABLE} and {KEY_TABLE}"
                    )));
                }
                exist |= is_known;
            }
        }
        Ok(exist)
    }

    pub fn exist(&self) -> bool {
        self.creation.initialized()
    }

    /// Has no effect if they exist.
    pub async fn create(&self, _guard: &CommitGuard, pool: &ConnectionPool) -> Result<()> {
        let create = || self.run_creation(pool);
        self.creation.get_or_try_init(create).await.copied()
    }

    async fn run_creation(&self, pool: &ConnectionPool) -> Result<()> {
        let catalog = quote_identifier(&self.catalog);
        let progress_table = self.get_name(PROGRESS_TABLE).to_sql();
        let key_table = self.get_name(KEY_TABLE).to_sql();
        let key_columns = KEY_COLUMNS.map(|name| format!("{name} UBIGINT")).join(", ");
        let sql = format!(
            "CREATE SCHEMA IF NOT EXISTS {catalog}.{PROTECTED_SCHEMA};
             CREATE TABLE IF NOT EXISTS {progress_table} (lineage UBIGINT, schema_name VARCHAR, table_name VARCHAR, log_position UBIGINT);
             CREATE TABLE IF NOT EXISTS {key_table} ({key_columns})"
        );
        let mut connection = pool.acquire().await?;
        connection.begin().await?;
        connection.execute_trusted(&sql, None).await?;
        let marker = (self.get_name(""), CommitSequence(MAX_MARKER_POSITION));
        self.insert_progress(&mut *connection, &[marker]).await?;
        connection.commit().await?;
        pool.release(connection);
        Ok(())
    }

    /// Returns the lineage, the table and the position of each row.
    async fn read_progress_rows(
        &self,
        connection: &mut dyn EngineConnection,
    ) -> Result<Vec<(u64, TableName, CommitSequence)>> {
        let sql = format!(
            "SELECT lineage, schema_name, table_name, log_position FROM {}",
            self.get_name(PROGRESS_TABLE).to_sql()
        );
        let mut rows = Vec::new();
        for batch in connection.execute_trusted(&sql, None).await? {
            let (lineages, positions) = (read_integers(&batch, 0)?, read_integers(&batch, 3)?);
            let (schemas, tables) = (read_strings(&batch, 1)?, read_strings(&batch, 2)?);
            rows.extend((0..batch.num_rows()).map(|row| {
                let table = TableName::new(&self.catalog, schemas.value(row), tables.value(row));
                (
                    lineages.value(row),
                    table,
                    CommitSequence(positions.value(row)),
                )
            }));
        }
        Ok(rows)
    }

    pub async fn read_progress(
        &self,
        connection: &mut dyn EngineConnection,
    ) -> Result<BTreeMap<TableName, CommitSequence>> {
        let mut progress = BTreeMap::<TableName, CommitSequence>::new();
        for (lineage, table, position) in self.read_progress_rows(connection).await? {
            if lineage == self.lineage {
                let highest_position = progress.entry(table).or_default();
                *highest_position = position.max(*highest_position);
            }
        }
        Ok(progress)
    }

    /// [`Keys::last_untagged_sequence`], from the marker of any lineage.
    pub async fn read_last_untagged_sequence(
        &self,
        connection: &mut dyn EngineConnection,
    ) -> Result<Option<CommitSequence>> {
        let rows = self.read_progress_rows(connection).await?.into_iter();
        let markers = rows.filter(|(_, table, _)| *table == self.get_name(""));
        let sequences =
            markers.map(|(.., position)| MAX_MARKER_POSITION.saturating_sub(position.0));
        Ok(sequences.max().map(CommitSequence))
    }

    pub async fn has_lineage_marker(&self, connection: &mut dyn EngineConnection) -> Result<bool> {
        Ok((self.read_progress(connection).await?).contains_key(&self.get_name("")))
    }

    /// Has no effect if the marker exists.
    pub async fn insert_lineage_marker(
        &self,
        connection: &mut dyn EngineConnection,
        keys: &Keys,
    ) -> Result<()> {
        let insert = move || async move {
            if self.has_lineage_marker(connection).await? {
                return Ok(());
            }
            let position = MAX_MARKER_POSITION - keys.last_untagged_sequence.0;
            let marker = (self.get_name(""), CommitSequence(position));
            self.insert_progress(connection, &[marker]).await
        };
        self.lineage_marker.get_or_try_init(insert).await.copied()
    }

    pub async fn insert_progress(
        &self,
        connection: &mut dyn EngineConnection,
        progress: &[(TableName, CommitSequence)],
    ) -> Result<()> {
        let schemas = StringArray::from_iter_values(progress.iter().map(|row| &row.0.schema));
        let tables = StringArray::from_iter_values(progress.iter().map(|row| &row.0.name));
        let batch = RecordBatch::try_from_iter([
            (
                "lineage",
                create_integers(progress.iter().map(|_| self.lineage)),
            ),
            ("schema_name", Arc::new(schemas) as ArrayRef),
            ("table_name", Arc::new(tables) as ArrayRef),
            (
                "log_position",
                create_integers(progress.iter().map(|row| row.1.0)),
            ),
        ])?;
        connection
            .append(&self.get_name(PROGRESS_TABLE), vec![batch])
            .await?;
        Ok(())
    }

    /// A key may appear more than once. One that is older than `retention` may lack its extension.
    pub async fn read_keys(
        &self,
        connection: &mut dyn EngineConnection,
        retention: Duration,
    ) -> Result<Vec<CommittedKey>> {
        let mut keys = self.select_keys(connection, "").await?;
        remove_expired_extensions(&mut keys, retention);
        merge_extensions(&mut keys, |key| (&mut key.record, key.commit_sequence));
        Ok(keys)
    }

    /// `clauses` follow the table's name in the query.
    pub(super) async fn select_keys(
        &self,
        connection: &mut dyn EngineConnection,
        clauses: &str,
    ) -> Result<Vec<CommittedKey>> {
        let key_table = self.get_name(KEY_TABLE).to_sql();
        let sql = format!(
            "SELECT {} FROM {key_table} {clauses}",
            KEY_COLUMNS.join(", ")
        );
        let mut keys = Vec::new();
        for batch in connection.execute_trusted(sql.trim_end(), None).await? {
            let columns = (0..KEY_COLUMNS.len()).map(|index| read_integers(&batch, index));
            let columns = columns.collect::<Result<Vec<_>>>()?;
            keys.extend(
                (0..batch.num_rows())
                    .map(|row| decode_key(std::array::from_fn(|index| columns[index].value(row)))),
            );
        }
        Ok(keys)
    }

    pub async fn insert_keys(
        &self,
        connection: &mut dyn EngineConnection,
        keys: &[CommittedKey],
    ) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        let keys = Vec::from_iter(keys.iter().flat_map(|key| {
            (key.record.split_extension()).map(|record| record.to_committed(key.commit_sequence))
        }));
        let columns = KEY_COLUMNS.iter().enumerate().map(|(index, name)| {
            (
                name,
                create_integers(keys.iter().map(|key| encode_key(key)[index])),
            )
        });
        let batch = RecordBatch::try_from_iter(columns)?;
        connection
            .append(&self.get_name(KEY_TABLE), vec![batch])
            .await?;
        Ok(())
    }

    /// Deletes the progress below `append_position`, a committed R, and the expired and removed keys.
    pub async fn delete_obsolete_rows(
        &self,
        connection: &mut dyn EngineConnection,
        append_position: CommitSequence,
        keys: &Keys,
    ) -> Result<()> {
        let key_table = self.get_name(KEY_TABLE).to_sql();
        let sql = format!(
            "DELETE FROM {} WHERE lineage <> {} OR log_position < {append_position};
             DELETE FROM {key_table} WHERE clock_seconds < {} AND hash_high <> {SESSION_HASH_PREFIX} OR clock_seconds < {} AND system.main.mod(clock_seconds,2) = 0 AND hash_high <> {SESSION_HASH_PREFIX}",
            self.get_name(PROGRESS_TABLE).to_sql(),
            self.lineage,
            keys.get_min_named_clock_seconds(),
            keys.get_expiry_clock_seconds()
        );
        connection.execute_trusted(&sql, None).await?;
        let ids = keys.take_removed_session_key_ids();
        for ids in Vec::from_iter(ids.iter().map(u64::to_string)).chunks(MAX_IDS_PER_DELETE) {
            let sql = format!(
                "DELETE FROM {key_table} WHERE hash_high = {SESSION_HASH_PREFIX} AND hash_low IN ({})",
                ids.join(", ")
            );
            connection.execute_trusted(&sql, None).await?;
        }
        Ok(())
    }
}

/// Counts the schemas, tables, views, sequences, types and macros that users created.
pub async fn count_user_objects(connection: &mut dyn EngineConnection) -> Result<u64> {
    let counts = ["schemas", "tables", "views", "sequences", "types", "functions"].map(|kind| {
        let filter = if kind == "sequences" { "true" } else { "NOT internal" };
        format!(
            "(SELECT count(*) FROM duckdb_{kind}() WHERE {filter} AND database_name = current_database() AND schema_name <> '{PROTECTED_SCHEMA}')"
        )
    });
    let sql = format!("SELECT {}", counts.join(" + "));
    let mut object_count = 0;
    for batch in connection.execute_trusted(&sql, None).await? {
        object_count += read_integers(&batch, 0)?.values().iter().sum::<u64>();
    }
    Ok(object_count)
}

fn encode_key(
    CommittedKey {
        record,
        commit_sequence,
    }: &CommittedKey,
) -> [u64; 6] {
    let hash = u128::from_be_bytes(record.hash.0);
    [
        (hash >> 64) as u64,
        hash as u64,
        record.fingerprint,
        record.row_count,
        record.clock_seconds,
        commit_sequence.0,
    ]
}

fn decode_key(values: [u64; 6]) -> CommittedKey {
    let [
        hash_high,
        hash_low,
        fingerprint,
        row_count,
        clock_seconds,
        commit_sequence,
    ] = values;
    let hash = Checksum((u128::from(hash_high) << 64 | u128::from(hash_low)).to_be_bytes());
    CommittedKey {
        record: KeyRecord {
            hash,
            fingerprint,
            row_count,
            clock_seconds,
            extension: 0,
        },
        commit_sequence: CommitSequence(commit_sequence),
    }
}

fn create_integers(values: impl Iterator<Item = u64>) -> ArrayRef {
    Arc::new(UInt64Array::from_iter_values(values))
}

pub fn read_integers(batch: &RecordBatch, column_index: usize) -> Result<UInt64Array> {
    let column = cast(batch.column(column_index), &DataType::UInt64)?;
    Ok(column.as_primitive::<UInt64Type>().clone())
}

fn read_strings(batch: &RecordBatch, column_index: usize) -> Result<StringArray> {
    Ok(cast(batch.column(column_index), &DataType::Utf8)?
        .as_string()
        .clone())
}
