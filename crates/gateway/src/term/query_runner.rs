//! Runs a long query in an engine process of its own, on a pinned snapshot.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use pagelayer_core::{SnapshotId, SnapshotSelector, Timestamp};
use tokio::sync::Semaphore;

use crate::engine::{
    EngineConnection, EngineError, EngineErrorKind, EngineFiles, EngineResult, EngineRole,
    ProcessLauncher, QueryResult, RESULT_TABLE, SecondEngine, TableName, quote_string,
};
use crate::sequencer::{Grant, QueryRunner, SnapshotSource, TableCopy};
use crate::volume::Volume;

/// So many queries have the engine's memory limit.
const FULL_MEMORY_QUERY_COUNT: usize = 2;
/// Further ones run with less memory, so that two runaway queries do not starve them.
const REDUCED_MEMORY_QUERY_COUNT: usize = 6;
const REDUCED_MEMORY_FRACTION: f64 = 0.125;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct SnapshotQueryRunner {
    launcher: Arc<ProcessLauncher>,
    volume: Volume,
    database_name: String,
    mount_directory: PathBuf,
    /// The main engine's, because it may open no file elsewhere.
    spill_directory: PathBuf,
    full_memory_permits: Arc<Semaphore>,
    reduced_memory_permits: Arc<Semaphore>,
}

impl SnapshotQueryRunner {
    pub fn new(
        launcher: Arc<ProcessLauncher>,
        volume: Volume,
        database_name: &str,
        mount_directory: &Path,
        spill_directory: &Path,
    ) -> Self {
        Self {
            launcher,
            volume,
            database_name: database_name.to_owned(),
            mount_directory: mount_directory.to_owned(),
            spill_directory: spill_directory.to_owned(),
            full_memory_permits: Semaphore::new(FULL_MEMORY_QUERY_COUNT).into(),
            reduced_memory_permits: Semaphore::new(REDUCED_MEMORY_QUERY_COUNT).into(),
        }
    }

    /// Also returns the engine's fraction of the memory limit.
    async fn admit_query(&self) -> EngineResult<(impl Send + Sync + use<>, Option<f64>)> {
        let (permit, memory_fraction) = tokio::select! {
            biased;
            permit = self.full_memory_permits.clone().acquire_owned() => (permit, None),
            permit = self.reduced_memory_permits.clone().acquire_owned() => (permit, Some(REDUCED_MEMORY_FRACTION)),
            () = tokio::time::sleep(QUEUE_TIMEOUT) => {
                let message = format!(
                    "{} other long queries are still running after {QUEUE_TIMEOUT:?}, which is the limit: see `pagelayer statement list`, and cancel one or retry later",
                    FULL_MEMORY_QUERY_COUNT + REDUCED_MEMORY_QUERY_COUNT
                );
                return Err(EngineError::new(EngineErrorKind::ResourceExhausted, message));
            }
        };
        Ok((permit, memory_fraction))
    }
}

#[async_trait]
impl QueryRunner for SnapshotQueryRunner {
    async fn launch_engine(
        &self,
        name: &str,
        source: SnapshotSource,
    ) -> EngineResult<SecondEngine> {
        let directory = self.create_result(name);
        let mut second = self.open_snapshot(name, source).await?;
        let resources = std::mem::replace(&mut second.resources, Box::new(()));
        second.resources = Box::new((resources, directory));
        Ok(second)
    }

    async fn get_seal_time(&self, snapshot_id: SnapshotId) -> EngineResult<Timestamp> {
        let snapshot = self.volume.pin_snapshot(SnapshotSelector::Id(snapshot_id));
        Ok(snapshot.await.map_err(EngineError::fatal)?.sealed_at)
    }

    async fn run_query(&self, name: &str, query: &str, grant: &Grant) -> EngineResult<QueryResult> {
        // The guard and the grant decide on this snapshot's views and macros.
        let check_query = async |mut connection: Box<dyn EngineConnection>| {
            let analysis = connection.analyze(query).await?.analysis;
            (grant.check_analysis(&analysis)).map_err(EngineError::denied)?;
            Ok(((), StoredQuery::Client(query.to_owned())))
        };
        let stored = self.store_query(name, SnapshotSelector::Latest, check_query);
        Ok(stored.await?.1)
    }

    async fn export_table(
        &self,
        name: &str,
        snapshot_id: SnapshotId,
        table: &TableName,
    ) -> EngineResult<(TableCopy, QueryResult)> {
        let read_definition = async |mut connection: Box<dyn EngineConnection>| {
            let copy = TableCopy::read(&mut *connection, table).await?;
            let query = StoredQuery::Trusted(copy.rows_sql.clone());
            Ok((copy, query))
        };
        let selector = SnapshotSelector::Id(snapshot_id);
        self.store_query(name, selector, read_definition).await
    }
}

enum StoredQuery {
    /// It needs the workarounds for DuckDB's planner.
    Client(String),
    Trusted(String),
}

impl SnapshotQueryRunner {
    /// Dropping it also removes the files that the engine `name` has spilled.
    fn create_result(&self, name: &str) -> QueryResult {
        QueryResult {
            path: self.spill_directory.join(name).join("result.duckdb"),
        }
    }

    async fn open_snapshot(
        &self,
        name: &str,
        source: SnapshotSource,
    ) -> EngineResult<SecondEngine> {
        let (permit, memory_fraction) = self.admit_query().await?;
        let snapshot = match source {
            SnapshotSource::Pinned(selector) => {
                (self.volume.pin_snapshot(selector).await).map_err(EngineError::fatal)?
            }
            SnapshotSource::Upload(view) => self.volume.mount_snapshot(view, None),
        };
        let files = EngineFiles {
            database_file: (self.mount_directory).join(snapshot.get_file_name(&self.database_name)),
            spill_directory: self.spill_directory.join(name),
        };
        let role = EngineRole::LongQuery {
            files,
            memory_fraction,
        };
        Ok(SecondEngine {
            engine: self.launcher.launch_engine(role)?.open().await?,
            resources: Box::new((snapshot, permit)),
        })
    }

    /// Opens a snapshot, and stores the result of the query that `prepare` returns with its value.
    async fn store_query<T, F: Future<Output = EngineResult<(T, StoredQuery)>>>(
        &self,
        name: &str,
        selector: SnapshotSelector,
        prepare: impl FnOnce(Box<dyn EngineConnection>) -> F,
    ) -> EngineResult<(T, QueryResult)> {
        let result = self.create_result(name);
        let run = async {
            let second = self
                .open_snapshot(name, SnapshotSource::Pinned(selector))
                .await?;
            let engine = &second.engine;
            let (value, query) = prepare(engine.connect().await?).await?;
            let mut connection = engine.connect().await?;
            let path = quote_string(&result.path.to_string_lossy());
            // Without `HIDDEN`, a query of the catalog would list its own result.
            let sql = format!("ATTACH {path} AS {name} (HIDDEN)");
            connection.execute_trusted(&sql, None).await?;
            let table = format!("{name}.{RESULT_TABLE}");
            match query {
                StoredQuery::Client(query) => connection.store_query(&table, &query).await?,
                StoredQuery::Trusted(query) => {
                    let sql = format!("CREATE TABLE {table} AS {query}");
                    connection.execute_trusted(&sql, None).await?;
                }
            }
            (connection.execute_trusted(&format!("CHECKPOINT {name}"), None)).await?;
            engine.kill();
            engine.wait_for_exit().await;
            EngineResult::Ok(value)
        };
        match run.await {
            Ok(value) => Ok((value, result)),
            // Nothing was written, and the main engine is unaffected.
            Err(error) if error.is_fatal() => Err(EngineError::new(
                EngineErrorKind::ResourceExhausted,
                format!("the engine of a long query failed: {}", error.message),
            )),
            Err(error) => Err(error),
        }
    }
}
