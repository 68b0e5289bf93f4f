//! Casts and logs appends.
//!
//! An append is cast and logged under its table's insert lock, so no exclusive lock separates the
//! table that it was checked against from the table that it is applied to (I5). The log holds final
//! values, cast with the session's settings, and only those that the engine can apply (I14).

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use bytes::Bytes;
use futures::{StreamExt, stream};

use super::backlog::{Backlog, PendingAppend};
use crate::engine::{CastSettings, EngineErrorKind, TableDescription, TableReference};
use crate::sequencer::activity;
use crate::sequencer::api::{IngestMode, Outcome};
use crate::sequencer::catalog::{Catalog, Grant, TableSet};
use crate::sequencer::commit::{CommitLog, KeyClaim, LockMode, TableLock};
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::rows::{Spool, encode_batches, get_decoded_bytes, get_min_cell_bytes};
use crate::sequencer::runtime::Runtime;
use crate::sequencer::session::{Session, Sessions};
use crate::volume::sequencer_record::RecordHeader;
use crate::volume::sequencer_record::key_extension::create_body_schema;
use crate::volume::store::{MAX_RECORD_BYTES, SequencerRecord};

/// A larger record is encoded off the async worker threads.
const MAX_INLINE_ENCODING_BYTES: u64 = 256 << 10;

#[derive(Clone)]
pub struct Load {
    pub table: TableReference,
    pub mode: IngestMode,
    /// Its columns are all of the table's, in order. Only the append path takes such a load.
    pub is_positional: bool,
    /// The columns for which the values were checked. A cast to others could change them.
    pub expected_schema: Option<arrow::datatypes::SchemaRef>,
    pub rows: Arc<Spool>,
    pub grant: Grant,
}

impl Load {
    pub fn is_append(&self) -> bool {
        matches!(self.mode, IngestMode::Append | IngestMode::CreateAppend)
    }

    /// Fails if a column of the load has another type in `table` than in `expected_schema`.
    pub fn check_column_types(&self, table: &TableDescription) -> Result<()> {
        let Some(expected_schema) = &self.expected_schema else {
            return Ok(());
        };
        let find_type = |schema: &arrow::datatypes::Schema, name: &str| {
            let mut fields = schema.fields().iter();
            let field = fields.find(|field| field.name().eq_ignore_ascii_case(name))?;
            Some((field.data_type().clone(), field.metadata().clone()))
        };
        if *expected_schema == table.schema {
            return Ok(());
        }
        let mut names = self.rows.schema().fields().iter().map(|field| field.name());
        match names.find(|name| find_type(expected_schema, name) != find_type(&table.schema, name))
        {
            Some(name) => Err(SequencerError::Conflict(format!(
                "table {} was created or changed while the file was parsed, and has another column {name:?}",
                table.definition.name
            ))),
            None => Ok(()),
        }
    }
}

pub struct Appender {
    runtime: Arc<Runtime>,
    catalog: Arc<Catalog>,
    log: Arc<CommitLog>,
    backlog: Arc<Backlog>,
    sessions: Arc<Sessions>,
}

impl Appender {
    pub fn new(
        runtime: &Arc<Runtime>,
        catalog: &Arc<Catalog>,
        log: &Arc<CommitLog>,
        backlog: &Arc<Backlog>,
        sessions: &Arc<Sessions>,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime: runtime.clone(),
            catalog: catalog.clone(),
            log: log.clone(),
            backlog: backlog.clone(),
            sessions: sessions.clone(),
        })
    }

    /// Returns whether `load` can wait for the commit of its transaction. If so, checks it and
    /// makes it independent of `session`.
    pub async fn prepare_deferral(&self, session: &Session, load: &mut Load) -> Result<bool> {
        if !load.is_append() {
            return Ok(false);
        }
        let (table, settings) = self.resolve_in_session(session, &load.table).await?;
        let Some((description, _)) = self.lock_appendable_table(&table).await? else {
            return Ok(false);
        };
        let cast = self.cast_loads(&description, settings.as_ref(), std::slice::from_ref(load));
        match (cast.await?, settings) {
            (None, Some(_)) => return Ok(false),
            (Some(batches), Some(_)) => {
                let mut spool = Spool::new(&self.runtime.spool_space, description.schema.clone());
                spool.extend(stream::iter(batches).map(Ok).boxed()).await?;
                load.rows = Arc::new(spool);
            }
            (_, None) => {}
        }
        load.table = description.definition.name.to_reference();
        Ok(true)
    }

    /// Returns a reference that means the same on every connection as `table` does in `session`,
    /// and the session's settings.
    async fn resolve_in_session(
        &self,
        session: &Session,
        table: &TableReference,
    ) -> Result<(TableReference, Option<CastSettings>)> {
        if !session.has_state() {
            return Ok((table.clone(), None));
        }
        let (sessions, session, table) = (self.sessions.clone(), session.clone(), table.clone());
        self.runtime
            .run_task(async move {
                let mut lease = sessions.lease_connection(&session).await?;
                let name = lease.resolve_table(&table).await;
                let settings = lease.get_cast_settings().await;
                sessions.release_connection(lease);
                Ok((name?.to_reference(), settings?))
            })
            .await
    }

    /// Returns the table's description, and whether it is from the cache.
    pub async fn describe_table(
        &self,
        table: &TableReference,
    ) -> Result<Option<(Arc<TableDescription>, bool)>> {
        if let Some(description) = self.catalog.get_description(table) {
            return Ok(Some((description, true)));
        }
        let mut connection = self.runtime.connections.acquire().await?;
        let description = connection.describe_table(table).await;
        self.runtime.connections.release(connection);
        Ok(description?.map(|description| (Arc::new(description), false)))
    }

    /// Returns the table's description and insert lock if it exists and supports the append path.
    async fn lock_appendable_table(
        &self,
        table: &TableReference,
    ) -> Result<Option<(Arc<TableDescription>, TableLock)>> {
        let mut lock: Option<(TableSet, TableLock)> = None;
        loop {
            let version = self.catalog.get_version();
            let Some((description, is_cached)) = self.describe_table(table).await? else {
                return Ok(None);
            };
            let is_appendable = description.definition.supports_append_path();
            if is_cached && !is_appendable {
                return Ok(None);
            }
            let tables = TableSet::from_name(&description.definition.name);
            let current_lock = match lock.take().filter(|(locked, _)| *locked == tables) {
                Some((_, lock)) => lock,
                None => {
                    let new_lock = self.lock_table(&tables).await?;
                    // A description from before the lock is current only if no catalog change has
                    // committed since. It can have an index whose CREATE was rolled back.
                    if !is_appendable || version.is_none() || version != self.catalog.get_version()
                    {
                        lock = Some((tables, new_lock));
                        continue;
                    }
                    new_lock
                }
            };
            if !is_cached {
                (self.catalog).insert_description(
                    &current_lock,
                    table.clone(),
                    description.clone(),
                );
            }
            return Ok(is_appendable.then_some((description, current_lock)));
        }
    }

    async fn lock_table(&self, tables: &TableSet) -> Result<TableLock> {
        let locks = &self.log.table_locks;
        activity::record_tables(tables);
        let acquisition = locks.acquire(locks.create_owner(), LockMode::Insert, tables.clone());
        activity::track_wait(activity::get_cancellation().run(acquisition)).await
    }

    /// Converts the rows of `loads` to the table's schema. `None` if no log record can hold them.
    async fn cast_loads(
        &self,
        description: &TableDescription,
        settings: Option<&CastSettings>,
        loads: &[Load],
    ) -> Result<Option<Vec<RecordBatch>>> {
        for load in loads {
            load.grant.check_tables([&description.definition.name])?;
            load.check_column_types(description)?;
        }
        let estimates = loads
            .iter()
            .map(|load| estimate_cast_bytes(description, load));
        if estimates.fold(0, u64::saturating_add) > MAX_RECORD_BYTES as u64 {
            return Ok(None);
        }
        let mut cast_batches = Vec::new();
        for load in loads {
            let mut batches = load.rows.read_all().await?;
            if batches.is_empty() {
                batches.push(RecordBatch::new_empty(load.rows.schema().clone()));
            }
            for mut batch in batches {
                if load.is_positional {
                    let columns = &description.definition.columns;
                    batch = rename_columns(&batch, columns.iter().map(|column| &column.name))?;
                }
                match self
                    .runtime
                    .engine
                    .cast_batch(description, settings, batch)
                    .await
                {
                    Err(error) if error.kind == EngineErrorKind::ResourceExhausted => {
                        return Ok(None);
                    }
                    batch => cast_batches.push(batch?),
                }
            }
        }
        let max_row_bytes = description.definition.max_append_row_bytes;
        let has_large_rows = cast_batches.iter().any(|batch| {
            get_decoded_bytes(batch) as u64 > max_row_bytes.saturating_mul(batch.num_rows() as u64)
        });
        Ok((!has_large_rows).then_some(cast_batches))
    }

    /// Returns `None` if the loads need the statement path.
    pub async fn try_append(
        &self,
        session: &Session,
        loads: &[Load],
        claim: Option<&KeyClaim>,
    ) -> Result<Option<Outcome>> {
        let (table, settings) = self.resolve_in_session(session, &loads[0].table).await?;
        let settings = settings.as_ref();
        let row_count = loads.iter().map(|load| load.rows.row_count()).sum();
        let mut size_bytes = loads.iter().map(|load| load.rows.size_bytes()).sum::<u64>();
        let mut awaited_reservation = None;
        loop {
            // A writer that waits for an exclusive lock holds no space that other tables need.
            let Some((description, lock)) = self.lock_appendable_table(&table).await? else {
                return Ok(None);
            };
            let reservation = awaited_reservation.take();
            let Some(mut reservation) =
                reservation.or_else(|| self.backlog.try_reserve(size_bytes as usize))
            else {
                // An exclusive lock waits for the insert lock, so its holder must not wait for
                // space.
                drop(lock);
                let reservation = self.backlog.reserve(size_bytes as usize);
                awaited_reservation = Some(
                    activity::track_wait(activity::get_cancellation().run(reservation)).await?,
                );
                continue;
            };
            let Some(batches) = self.cast_loads(&description, settings, loads).await? else {
                return Ok(None);
            };
            let name = &description.definition.name;
            let key = claim.map(|claim| claim.create_record(row_count));
            let header = RecordHeader::Append {
                table: name.clone(),
                row_count,
                key,
            }
            .encode();
            let (body_offset, schema) =
                (header.len(), create_body_schema(&description.schema, key));
            let compress = match self.runtime.options.zstd_log {
                true => SequencerRecord::encode_with_zstd,
                false => SequencerRecord::encode,
            };
            let encode_record = move || -> Result<_> {
                let payload = Bytes::from(encode_batches(header, &schema, &batches)?);
                Ok((payload.len() <= MAX_RECORD_BYTES).then(|| (compress(&payload), payload)))
            };
            let encoded = if size_bytes <= MAX_INLINE_ENCODING_BYTES {
                encode_record()
            } else {
                self.runtime.environment.run_blocking(encode_record).await
            };
            let Some((record, payload)) = encoded? else {
                return Ok(None);
            };
            // Casts and defaults can make the rows larger.
            match self
                .backlog
                .try_reserve(payload.len().saturating_sub(size_bytes as usize))
            {
                Some(extra) => reservation.merge(extra),
                None => {
                    size_bytes = payload.len() as u64;
                    continue;
                }
            }
            self.runtime.crash_point("append.before_log").await;
            let _lock = self.backlog.append_lock.read().await;
            let commit_sequence = self.backlog.push(name, Some(reservation), || {
                self.runtime.refusal.check()?;
                Ok(PendingAppend {
                    position: self.log.append_record(record)?,
                    row_count,
                    key,
                    body: payload.slice(body_offset..),
                })
            })?;
            self.catalog.record_append(&TableSet::from_name(name));
            if let Some(record) = key {
                self.log
                    .keys
                    .record_append(record.to_committed(commit_sequence));
            }
            metrics::counter!("pagelayer_gateway_appended_rows_total").increment(row_count);
            return Ok(Some(Outcome {
                row_count: Some(row_count),
                commit_sequence: Some(commit_sequence),
                ..Outcome::default()
            }));
        }
    }
}

/// Fails unless there is one name for each column.
pub fn rename_columns<'a>(
    batch: &RecordBatch,
    names: impl ExactSizeIterator<Item = &'a String>,
) -> Result<RecordBatch> {
    if names.len() != batch.num_columns() {
        return Err(SequencerError::Invalid(format!(
            "the rows have {} columns: expected {}",
            batch.num_columns(),
            names.len()
        )));
    }
    let fields = batch.schema_ref().fields().iter().zip(names);
    let fields = fields.map(|(field, name)| field.as_ref().clone().with_name(name));
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    Ok(RecordBatch::try_new(schema, batch.columns().to_vec())?)
}

/// Missing columns, NULLs and defaults can make the cast rows any number of times larger.
fn estimate_cast_bytes(description: &TableDescription, load: &Load) -> u64 {
    let columns = description.definition.columns.iter();
    let cell_bytes = columns
        .zip(description.schema.fields())
        .map(|(column, field)| {
            let default_bytes = column.default_expression.as_ref().map_or(0, String::len);
            get_min_cell_bytes(field.data_type()).saturating_add(default_bytes) as u64
        });
    let row_bytes = cell_bytes.fold(0, u64::saturating_add);
    row_bytes
        .saturating_mul(load.rows.row_count())
        .max(load.rows.size_bytes())
}
