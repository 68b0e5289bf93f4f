//! Drives the engine process through the gateway's client.

mod analysis;
mod files;
mod guard;
mod index_listing;
mod lifecycle;
mod named_types;
mod partitions;
mod plain_tables;
mod reader;
mod shared_scan;
mod tables;
mod templates;

use std::path::PathBuf;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::util::display::array_value_to_string;
use pagelayer_engine_client::*;
use tempfile::TempDir;

struct Fixture {
    engine: Arc<dyn Engine>,
    connection: Box<dyn EngineConnection>,
    directory: TempDir,
}

fn create_launcher(options: EngineOptions) -> ProcessLauncher {
    let options = EngineOptions {
        engine_threads: Some(2),
        ..options
    };
    ProcessLauncher::new(options).with_binary(env!("CARGO_BIN_EXE_pagelayer-engine").into())
}

impl Fixture {
    async fn start(setup_sql: &str) -> Self {
        let mut fixture = Self::open(TempDir::new().unwrap(), EngineOptions::default()).await;
        fixture
            .connection
            .execute_trusted(setup_sql, None)
            .await
            .unwrap();
        fixture
    }

    async fn open(directory: TempDir, options: EngineOptions) -> Self {
        let files = EngineFiles {
            database_file: directory.path().join("freight.duckdb"),
            spill_directory: directory.path().join("spill"),
        };
        let engine = create_launcher(options)
            .launch_engine(EngineRole::Writer(files))
            .unwrap()
            .open()
            .await
            .unwrap();
        Self {
            connection: engine.connect().await.unwrap(),
            engine,
            directory,
        }
    }

    async fn restart(self, options: EngineOptions) -> Self {
        self.engine.kill();
        self.engine.wait_for_exit().await;
        Self::open(self.directory, options).await
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Runs a writer's statement, and returns its rows as `a,b;c,d`.
    async fn run(&mut self, sql: &str) -> EngineResult<String> {
        self.run_with_parameters(sql, None).await
    }

    async fn run_with_parameters(
        &mut self,
        sql: &str,
        parameters: Option<RecordBatch>,
    ) -> EngineResult<String> {
        self.connection.execute(sql, parameters).await?;
        Ok(self.fetch_rows().await?.join(";"))
    }

    async fn fetch_rows(&mut self) -> EngineResult<Vec<String>> {
        let mut rows = Vec::new();
        while let Some(batch) = self.connection.fetch_batch().await? {
            for row_index in 0..batch.num_rows() {
                let values: Vec<_> = batch
                    .columns()
                    .iter()
                    .map(|column| array_value_to_string(column, row_index).unwrap())
                    .collect();
                rows.push(values.join(","));
            }
        }
        Ok(rows)
    }

    async fn describe(&mut self, name: &str) -> TableDescription {
        self.connection
            .describe_table(&TableReference::unqualified(name))
            .await
            .unwrap()
            .unwrap()
    }
}
