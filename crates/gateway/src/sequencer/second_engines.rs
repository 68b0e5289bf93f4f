//! The engines that run beside the main one.

use async_trait::async_trait;
use pagelayer_core::{SnapshotId, SnapshotSelector, Timestamp};
use pagelayer_rpc::protocol::metadata::SnapshotView;

use super::catalog::Grant;
use super::table_copy::TableCopy;
use crate::engine::{EngineResult, QueryResult, SecondEngine, TableName};
use crate::volume::Volume;

#[async_trait]
pub trait ForkLauncher: Send + Sync + 'static {
    /// Returns once an engine has replayed the WAL of `volume`, which is a fork. No error affects the
    /// main engine, and dropping the future kills the new one.
    async fn launch_engine(
        &self,
        volume: &Volume,
        row_group_rows: Option<u64>,
    ) -> EngineResult<SecondEngine>;
}

pub enum SnapshotSource {
    Pinned(SnapshotSelector),
    /// The files of an import, which its uploader keeps from being collected.
    Upload(SnapshotView),
}

#[async_trait]
pub trait QueryRunner: Send + Sync + 'static {
    /// Starts a read-only engine on `source`. Its fatal errors do not affect the main engine.
    async fn launch_engine(&self, name: &str, source: SnapshotSource)
    -> EngineResult<SecondEngine>;

    /// Returns the snapshot's `sealed_at`.
    async fn get_seal_time(&self, snapshot_id: SnapshotId) -> EngineResult<Timestamp>;

    /// Runs a writer's query on the latest snapshot. `name` is a unique identifier that needs no
    /// quotes. Dropping the future ends the query. No error is fatal.
    async fn run_query(&self, name: &str, query: &str, grant: &Grant) -> EngineResult<QueryResult>;

    /// Reads the definition and the stored columns of `table` in a snapshot, as `run_query` does.
    async fn export_table(
        &self,
        name: &str,
        snapshot_id: SnapshotId,
        table: &TableName,
    ) -> EngineResult<(TableCopy, QueryResult)>;
}
