//! Logs the counters of sequences whose values a client may have seen before any commit.
//!
//! DuckDB logs a counter only with the commit of a transaction that advanced it. After a rollback
//! and a failover, the sequence would return the same values again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tokio::sync::Mutex;

use super::table_locks::{LockMode, TableLock, TableLocks};
use crate::engine::{EngineConnection, TableName, quote_string};
use crate::sequencer::catalog::{Footprint, TableSet};
use crate::sequencer::error::{Result, SequencerError};

/// After this wait for the running statements that use the same sequence, its counter is logged by
/// skipping a value instead. That also moves `currval`, which those statements share anyway.
const EXCLUSION_TIMEOUT: Duration = Duration::from_millis(100);

/// A sequence's qualified name, and its object id followed by its `CREATE` statement, which starts at
/// its counter. The id distinguishes a sequence from a dropped one that had the same counter.
type Counter = (TableName, String);

pub struct Sequences {
    /// Each running statement has an insert lock on the sequences that it may use.
    locks: TableLocks,
    /// The logged counters, and `finished_setval_count` before they were read. A later `setval` may
    /// have committed a lower counter, so it invalidates them.
    logged: Mutex<(BTreeSet<Counter>, u64)>,
    started_setval_count: AtomicU64,
    finished_setval_count: AtomicU64,
}

/// Exists while a statement that may change a counter runs.
pub struct SequenceUse<'a> {
    _lock: TableLock,
    finished_setval_count: Option<&'a AtomicU64>,
}

impl Drop for SequenceUse<'_> {
    fn drop(&mut self) {
        if let Some(count) = self.finished_setval_count {
            count.fetch_add(1, Ordering::SeqCst);
        }
    }
}

impl Sequences {
    pub async fn new(connection: &mut dyn EngineConnection) -> Result<Self> {
        Ok(Self {
            locks: TableLocks::default(),
            logged: Mutex::new((read_counters(connection).await?, 0)),
            started_setval_count: AtomicU64::new(0),
            finished_setval_count: AtomicU64::new(0),
        })
    }

    pub async fn start_use(&self, footprint: &Footprint) -> SequenceUse<'_> {
        let (sequences, sets_sequences) = (footprint.sequences.clone(), footprint.sets_sequences);
        let owner = self.locks.create_owner();
        let _lock = self.locks.acquire(owner, LockMode::Insert, sequences).await;
        self.started_setval_count
            .fetch_add(sets_sequences.into(), Ordering::SeqCst);
        SequenceUse {
            _lock,
            finished_setval_count: sets_sequences.then_some(&self.finished_setval_count),
        }
    }

    /// Writes each counter of `sequences` that has changed to the WAL. `connection` has no open
    /// transaction.
    pub async fn write_counters(
        &self,
        connection: &mut dyn EngineConnection,
        sequences: &TableSet,
    ) -> Result<()> {
        let names = match sequences.is_all {
            true => (read_counters(connection).await?.into_iter())
                .map(|(name, _)| name)
                .collect(),
            false => sequences.names.clone(),
        };
        let mut logged = self.logged.lock().await;
        // `setval` would move a counter back behind a concurrent `nextval`.
        let owner = self.locks.create_owner();
        let exclude = |name| {
            let lock = self
                .locks
                .acquire(owner, LockMode::Exclusive, TableSet::from_name(name));
            tokio::time::timeout(EXCLUSION_TIMEOUT, lock)
        };
        let exclusions = join_all(names.iter().map(exclude)).await;
        let exclusions = BTreeMap::from_iter(names.iter().zip(exclusions));
        let finished_setval_count = self.finished_setval_count.load(Ordering::SeqCst);
        let mut counters = read_counters(connection).await?;
        if self.started_setval_count.load(Ordering::SeqCst) != logged.1 {
            logged.0.clear();
        }
        counters.retain(|counter| names.contains(&counter.0) || logged.0.contains(counter));
        for (name, sql) in counters.difference(&logged.0) {
            let (exclusion, name) = (&exclusions[name], quote_string(&name.to_sql()));
            let call = match (exclusion, parse_counter(sql)) {
                (Ok(_), Some(counter)) => format!("setval({name}, {counter}, false)"),
                _ => format!("nextval({name})"),
            };
            // An exhausted sequence has a counter outside its range, and returns no more values.
            let exhaust = format!("setval({name}, system.main.currval({name}), true)");
            match run_call(connection, &call).await {
                Err(SequencerError::Invalid(_)) => run_call(connection, &exhaust).await?,
                result => result?,
            }
        }
        *logged = (counters, finished_setval_count);
        Ok(())
    }

    /// Makes the open transaction of `connection` record its use of each of `names`, and returns those
    /// that it has. That skips a value only beside a long statement that uses the same sequence.
    pub async fn create_undo_entries(
        &self,
        connection: &mut dyn EngineConnection,
        names: &[TableName],
    ) -> Result<BTreeSet<TableName>> {
        let (owner, mut created_names) = (self.locks.create_owner(), BTreeSet::new());
        for name in names {
            let acquire = |mode| self.locks.acquire(owner, mode, TableSet::from_name(name));
            let (_lock, is_exclusive) =
                match tokio::time::timeout(EXCLUSION_TIMEOUT, acquire(LockMode::Exclusive)).await {
                    Ok(lock) => (lock, true),
                    Err(_) => (acquire(LockMode::Insert).await, false),
                };
            let Some(counter) = read_settable_counters(connection).await?.remove(name) else {
                continue;
            };
            let argument = quote_string(&name.to_sql());
            let call = match is_exclusive {
                true => format!("setval({argument}, {counter}, false)"),
                false => format!("nextval({argument})"),
            };
            run_call(connection, &call).await?;
            created_names.insert(name.clone());
        }
        Ok(created_names)
    }

    /// As [`Self::create_undo_entries`], for at most `max_count` sequences that no statement uses.
    pub async fn create_idle_undo_entries(
        &self,
        connection: &mut dyn EngineConnection,
        excluded_names: &BTreeSet<TableName>,
        max_count: usize,
    ) -> Result<Vec<TableName>> {
        let (owner, mut locks) = (self.locks.create_owner(), BTreeMap::new());
        for name in read_settable_counters(connection)
            .await?
            .into_keys()
            .filter(|name| !excluded_names.contains(name))
            .take(max_count)
        {
            let lock = self
                .locks
                .acquire(owner, LockMode::Exclusive, TableSet::from_name(&name));
            locks.extend(lock.now_or_never().map(|lock| (name, lock)));
        }
        if locks.is_empty() {
            return Ok(Vec::new());
        }
        let mut counters = read_settable_counters(connection).await?;
        counters.retain(|name, _| locks.contains_key(name));
        let calls = counters.iter().map(|(name, counter)| {
            format!(
                ", system.main.setval({}, {counter}, false)",
                quote_string(&name.to_sql())
            )
        });
        let sql = format!("SELECT 1{}", String::from_iter(calls));
        connection.execute_trusted(&sql, None).await?;
        Ok(counters.into_keys().collect())
    }
}

async fn run_call(connection: &mut dyn EngineConnection, call: &str) -> Result<()> {
    let sql = format!("SELECT system.main.{call}");
    Ok(connection.execute_trusted(&sql, None).await.map(drop)?)
}

fn parse_counter(sql: &str) -> Option<i64> {
    let (_, rest) = sql.rsplit_once(" START ")?;
    rest.split(' ').next()?.parse().ok()
}

async fn read_counters(connection: &mut dyn EngineConnection) -> Result<BTreeSet<Counter>> {
    let sql = "SELECT database_name, schema_name, sequence_name, system.main.concat(sequence_oid, ' ', sql) FROM system.main.duckdb_sequences() WHERE NOT temporary";
    let mut counters = BTreeSet::new();
    for [catalog, schema, name, sql] in connection.query_strings(sql).await? {
        counters.insert((TableName::new(&catalog, &schema, &name), sql));
    }
    Ok(counters)
}

/// Omits exhausted sequences, for which `setval` would fail and abort the transaction.
async fn read_settable_counters(
    connection: &mut dyn EngineConnection,
) -> Result<BTreeMap<TableName, i64>> {
    let sql = "SELECT database_name, schema_name, sequence_name, sql, min_value::VARCHAR, max_value::VARCHAR FROM system.main.duckdb_sequences() WHERE NOT temporary";
    let parse_row = |[catalog, schema, name, sql, min_value, max_value]: [String; 6]| {
        let range = min_value.parse().ok()?..=max_value.parse().ok()?;
        let counter = parse_counter(&sql).filter(|counter| range.contains(counter))?;
        Some((TableName::new(&catalog, &schema, &name), counter))
    };
    Ok((connection.query_strings(sql).await?.into_iter())
        .filter_map(parse_row)
        .collect())
}
