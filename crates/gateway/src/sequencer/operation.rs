//! The two things that a client's transaction does: run a statement, and load spooled rows.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::TryStreamExt;

use super::footprint::Footprint;
use super::spool::{Spool, SpoolSpace};
use super::{IngestMode, Outcome, Result, SequencerError};
use crate::engine::{
    CreateMode, EngineConnection, StatementAnalysis, StatementKind, TableName, TableReference,
};

#[derive(Clone)]
pub enum Operation {
    Statement(Statement),
    Load(Load),
}

#[derive(Clone)]
pub struct Statement {
    pub sql: String,
    /// The statement runs once for each row.
    pub parameters: Vec<RecordBatch>,
}

#[derive(Clone)]
pub struct Load {
    pub table: TableReference,
    pub mode: IngestMode,
    pub rows: Arc<Spool>,
}

/// What an operation will do, as of the catalog that its connection saw.
#[derive(Clone)]
pub struct Plan {
    pub footprint: Footprint,
    /// `None` for a load.
    pub analysis: Option<StatementAnalysis>,
}

impl Plan {
    pub fn get_kind(&self) -> Option<StatementKind> {
        self.analysis.as_ref().map(|analysis| analysis.kind)
    }
}

impl Operation {
    pub async fn plan(&self, connection: &mut dyn EngineConnection) -> Result<Plan> {
        Ok(match self {
            Self::Statement(statement) => {
                let analysis = connection.analyze(&statement.sql).await?.analysis;
                Plan {
                    footprint: Footprint::from_analysis(&analysis),
                    analysis: Some(analysis),
                }
            }
            Self::Load(load) => Plan {
                footprint: load.plan(connection).await?,
                analysis: None,
            },
        })
    }

    /// Runs in the connection's open transaction.
    pub async fn run(
        &self,
        plan: &Plan,
        connection: &mut dyn EngineConnection,
        spool_space: &Arc<SpoolSpace>,
    ) -> Result<Outcome> {
        match self {
            Self::Statement(statement) => statement.run(plan, connection, spool_space).await,
            Self::Load(load) => load.run(&plan.footprint, connection).await,
        }
    }
}

impl Statement {
    async fn run(
        &self,
        plan: &Plan,
        connection: &mut dyn EngineConnection,
        spool_space: &Arc<SpoolSpace>,
    ) -> Result<Outcome> {
        let mut parameter_batches: Vec<_> = self.parameters.iter().cloned().map(Some).collect();
        if parameter_batches.is_empty() {
            parameter_batches.push(None);
        }
        let mut changed_row_count = 0;
        let mut result: Option<Spool> = None;
        for parameters in parameter_batches {
            let execution = connection.execute(&self.sql, parameters).await?;
            changed_row_count += execution.changed_row_count;
            if let Some(schema) = execution.result_schema {
                let spool = result.get_or_insert_with(|| Spool::new(spool_space, schema));
                while let Some(batch) = connection.fetch_batch().await? {
                    spool.push(batch).await?;
                }
            }
        }
        Ok(Outcome {
            rows: result.map(Spool::into_rows),
            row_count: (plan.get_kind() != Some(StatementKind::Query)).then_some(changed_row_count),
            ..Outcome::default()
        })
    }
}

impl Load {
    async fn plan(&self, connection: &mut dyn EngineConnection) -> Result<Footprint> {
        if matches!(self.mode, IngestMode::Append | IngestMode::CreateAppend) {
            if let Some(table) = connection.describe_table(&self.table).await? {
                return Ok(Footprint::from_load(&table.definition.name, false));
            }
            if self.mode == IngestMode::Append {
                return Err(self.create_missing_table_error());
            }
        }
        Ok(Footprint::from_load(
            &connection.resolve_table(&self.table).await?,
            true,
        ))
    }

    fn create_missing_table_error(&self) -> SequencerError {
        SequencerError::Invalid(format!(
            "table {} does not exist: create it, or ingest in mode create or create_append",
            self.table.to_sql()
        ))
    }

    async fn run(
        &self,
        footprint: &Footprint,
        connection: &mut dyn EngineConnection,
    ) -> Result<Outcome> {
        let table = self.prepare_table(footprint, connection).await?;
        if self.rows.row_count() == 0 {
            // The columns must fit even so.
            let empty_batch = RecordBatch::new_empty(self.rows.schema().clone());
            connection.append(&table, vec![empty_batch]).await?;
        }
        let mut chunks = self.rows.read_chunks();
        while let Some(batches) = chunks.try_next().await? {
            connection.append(&table, batches).await?;
        }
        Ok(Outcome {
            row_count: Some(self.rows.row_count()),
            ..Outcome::default()
        })
    }

    async fn prepare_table(
        &self,
        footprint: &Footprint,
        connection: &mut dyn EngineConnection,
    ) -> Result<TableName> {
        let create_mode = match self.mode {
            IngestMode::Create => CreateMode::Create,
            IngestMode::Replace => CreateMode::Replace,
            IngestMode::CreateAppend if footprint.inserted.is_empty() => {
                CreateMode::CreateIfMissing
            }
            IngestMode::CreateAppend | IngestMode::Append => {
                return match connection.describe_table(&self.table).await? {
                    Some(table) => Ok(table.definition.name),
                    None => Err(SequencerError::Conflict(format!(
                        "table {} was dropped",
                        self.table.to_sql()
                    ))),
                };
            }
        };
        let table = connection
            .create_table(&self.table, self.rows.schema().clone(), create_mode)
            .await?;
        Ok(table.definition.name)
    }
}
