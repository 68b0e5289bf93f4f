//! A model of DuckDB on the production volume: snapshot isolation, a WAL and checkpoints.

mod connection;
pub mod files;
pub mod rows;
mod staging;
mod statements;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use pagelayer_gateway::engine::{
    Engine, EngineConnection, EngineError, EngineExit, EngineResult, SecondEngine, TableDescription,
};
use pagelayer_gateway::sequencer::ForkLauncher;
use pagelayer_gateway::term::EngineHost;
use pagelayer_gateway::volume::Volume;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

pub use self::connection::KEYED_TABLE;
use self::connection::ModelConnection;
use self::files::{Files, Tables};
use crate::history::History;
use crate::world::Random;

const SLOW_CHECKPOINT_COUNTS: &[usize] = &[0, 0, 0, 0, 0, 0, 0, 0, 1, 3];
const SLOW_CHECKPOINT_DURATION: Duration = Duration::from_secs(15);
const MAX_FORK_START_MS: u64 = 300;
const FORK_FAILURE_PROBABILITY: f64 = 0.05;

/// The engine of each gateway that has one, so that a fault can kill it.
pub type EngineSlot = Arc<Mutex<Option<CancellationToken>>>;

#[derive(Clone)]
pub struct ModelHost {
    pub random: Random,
    pub history: History,
    pub slot: EngineSlot,
}

impl ModelHost {
    async fn open_engine(&self, volume: Volume) -> anyhow::Result<Arc<ModelEngine>> {
        let mut files = Files::parse(&Files::read_pages(&volume).await?).inspect_err(|error| {
            (self.history)
                .record_violation(format!("P1: the recovered files are damaged: {error}"));
        })?;
        files.prepare_for_writing(&volume).await?;
        Ok(Arc::new(ModelEngine(Arc::new(Database {
            volume,
            random: self.random.clone(),
            history: self.history.clone(),
            committed: Mutex::new(files.tables.clone()),
            files: tokio::sync::Mutex::new(files),
            blocking_transaction_count: AtomicUsize::new(0),
            slow_checkpoint_count: AtomicUsize::new(self.random.choose(SLOW_CHECKPOINT_COUNTS)),
            exit: CancellationToken::new(),
        }))))
    }
}

#[async_trait]
impl ForkLauncher for ModelHost {
    async fn launch_engine(&self, volume: &Volume, _: Option<u64>) -> EngineResult<SecondEngine> {
        self.random.sleep_up_to(MAX_FORK_START_MS).await;
        if self.random.draw_bool(FORK_FAILURE_PROBABILITY) {
            return Err(EngineError::fatal("killed"));
        }
        self.history.lock().fork_engine_count += 1;
        Ok(SecondEngine {
            engine: (self.open_engine(volume.clone()).await).map_err(EngineError::fatal)?,
            resources: Box::new(()),
        })
    }
}

#[async_trait]
impl EngineHost for ModelHost {
    async fn start_engine(&self, volume: Volume) -> anyhow::Result<Arc<dyn Engine>> {
        let engine = self.open_engine(volume).await?;
        *self.slot.lock() = Some(engine.0.exit.clone());
        Ok(engine)
    }

    fn get_fork_launcher(&self) -> Arc<dyn ForkLauncher> {
        Arc::new(self.clone())
    }

    async fn stop_engine(&self) {
        if let Some(exit) = self.slot.lock().take() {
            exit.cancel();
        }
    }
}

struct Database {
    volume: Volume,
    random: Random,
    history: History,
    committed: Mutex<Tables>,
    /// Held during a commit or checkpoint.
    files: tokio::sync::Mutex<Files>,
    /// While there is one, a checkpoint is refused.
    blocking_transaction_count: AtomicUsize,
    /// How many more checkpoints may outlast the deadline of a cut.
    slow_checkpoint_count: AtomicUsize,
    exit: CancellationToken,
}

impl Database {
    /// Runs `work` like a process would: to its end even if the caller leaves, unless it is killed.
    async fn run_file_operation<F>(self: &Arc<Self>, work: F) -> EngineResult<()>
    where
        F: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        let exit = self.exit.clone();
        let task = tokio::spawn(async move {
            let result = tokio::select! {
                biased;
                () = exit.cancelled() => Err(anyhow::anyhow!("killed")),
                result = work => result,
            };
            result.inspect_err(|_| exit.cancel())
        });
        (task.await.map_err(EngineError::fatal)?).map_err(EngineError::fatal)
    }

    /// The slow checkpoints of an engine follow each other, so that a seal uses all its cuts.
    async fn delay_checkpoint(&self) {
        let remaining_count = self.slow_checkpoint_count.load(Ordering::Relaxed);
        if remaining_count > 0 {
            self.slow_checkpoint_count
                .store(remaining_count - 1, Ordering::Relaxed);
            tokio::time::sleep(SLOW_CHECKPOINT_DURATION).await;
        }
    }

    /// The round trip to the engine process.
    async fn begin_call(&self) -> EngineResult<()> {
        if self.random.draw_bool(0.25) {
            self.random.sleep_up_to(8).await;
        }
        if self.exit.is_cancelled() {
            return Err(EngineError::fatal("killed"));
        }
        Ok(())
    }
}

struct ModelEngine(Arc<Database>);

#[async_trait]
impl Engine for ModelEngine {
    async fn connect(&self) -> EngineResult<Box<dyn EngineConnection>> {
        self.0.begin_call().await?;
        Ok(Box::new(ModelConnection::new(self.0.clone())))
    }

    async fn cast_batch(
        &self,
        _: &TableDescription,
        _: Option<&pagelayer_gateway::engine::CastSettings>,
        batch: RecordBatch,
    ) -> EngineResult<RecordBatch> {
        self.0.begin_call().await?;
        Ok(batch
            .project(&[0])
            .expect("every batch starts with the id column"))
    }

    async fn ping(&self) -> EngineResult<()> {
        self.0.begin_call().await
    }

    async fn wait_for_exit(&self) -> EngineExit {
        self.0.exit.cancelled().await;
        EngineExit::default()
    }

    fn kill(&self) {
        self.0.exit.cancel();
    }
}
