//! Gives a query an execution slot and a connection to the engine of its snapshot.

mod execution;
mod query;

use std::sync::Arc;
use std::time::Duration;

use pagelayer_frontend::{RequestError, Result};

pub use self::execution::{Classification, Execution, Output};
pub use self::query::{Query, SharedWork};
pub use crate::admission::Requester;
use crate::admission::{Admission, Slot};
use crate::engines::{Connection, EngineClass, EngineTable, Instance, Settings, Worker};
use crate::options::Options;
use crate::registry::ActivityState;
use crate::snapshot::{Snapshot, SnapshotTable};

const ENGINE_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub struct Executor {
    pub admission: Arc<Admission>,
    pub engines: EngineTable,
    pub snapshots: Arc<SnapshotTable>,
    /// Orders the queries that wait for an engine.
    engine_queue: tokio::sync::Mutex<()>,
}

/// What the quarantine refuses for a time, once generated statements have crashed an engine (I22).
#[derive(Clone, Copy)]
#[allow(dead_code)]
pub enum CrashSuspect<'a> {
    /// Work with this name. Any crash while it runs suffices.
    Background(&'a str),
    /// The reuse of earlier work for this query of a client, which then runs as written.
    Rewrite(&'a str),
}

fn get_engine_class(is_bulk: bool) -> EngineClass {
    match is_bulk {
        true => EngineClass::Bulk,
        false => EngineClass::Interactive,
    }
}

impl Executor {
    pub fn new(snapshots: Arc<SnapshotTable>, options: Arc<Options>) -> Self {
        Self {
            admission: Admission::new(&options),
            engines: EngineTable::new(options),
            engine_queue: Default::default(),
            snapshots,
        }
    }

    /// Never returns.
    pub async fn use_idle_cores(&self) {
        let count_idle_cores = |is_bulk| self.engines.count_idle_cores(get_engine_class(is_bulk));
        self.admission.use_idle_cores(count_idle_cores).await;
    }

    /// The interactive engine of `snapshot`. Waits while too many old snapshots have a busy one.
    pub async fn get_engine(&self, snapshot: &Arc<Snapshot>) -> Result<Arc<Instance>> {
        if let Some(instance) = self.try_get_engine(snapshot, EngineClass::Interactive)? {
            return Ok(instance);
        }
        let _queue_head = self.engine_queue.lock().await;
        loop {
            if let Some(instance) = self.try_get_engine(snapshot, EngineClass::Interactive)? {
                return Ok(instance);
            }
            tokio::time::sleep(ENGINE_POLL_INTERVAL).await;
        }
    }

    fn try_get_engine(
        &self,
        snapshot: &Arc<Snapshot>,
        class: EngineClass,
    ) -> Result<Option<Arc<Instance>>> {
        let latest_id = self.snapshots.follower.get_known_latest();
        self.engines.get_or_start(snapshot, class, latest_id)
    }

    /// A query holds no slot while it waits for an engine.
    async fn acquire_engine(
        &self,
        snapshot: &Arc<Snapshot>,
        query: &Query,
        requester: &Requester,
    ) -> Result<(Arc<Instance>, Slot)> {
        let mut slot = self
            .admission
            .acquire_slot(requester, query.template_hash)
            .await?;
        let class = get_engine_class(slot.is_bulk);
        if let Some(instance) = self.try_get_engine(snapshot, class)? {
            return Ok((instance, slot));
        }
        slot.suspend();
        if let Requester::Client(activity) = requester {
            activity.set_state(ActivityState::Queued);
        }
        let instance = self.get_engine(snapshot).await?;
        slot.resume().await.map(|()| (instance, slot))
    }

    /// Takes a slot and a pooled connection with the settings of `query`, and authorizes `query` on
    /// `snapshot`. The caller must hold no other [`Execution`].
    pub async fn start_execution(
        &self,
        snapshot: &Arc<Snapshot>,
        query: &Query,
        requester: &Requester,
    ) -> Result<(Classification, Execution)> {
        let attempt = async || {
            let (instance, slot) = self.acquire_engine(snapshot, query, requester).await?;
            let connection = instance.connect(&query.key.settings).await?;
            let mut execution = Execution::new(connection, slot, true);
            Ok((execution.classify(query).await?, execution))
        };
        match attempt().await {
            // The engine had exited before this query ran.
            Err(RequestError::Unavailable(_)) if snapshot.check_lease().await.is_ok() => {
                attempt().await
            }
            result => result,
        }
    }

    /// An execution for generated statements that no request waits for. After they have crashed an
    /// engine, `name` is refused for a time (I22).
    pub async fn start_background_execution(
        &self,
        snapshot: &Arc<Snapshot>,
        settings: &Settings,
        name: &str,
    ) -> Result<Execution> {
        let slot = self
            .admission
            .acquire_slot(&Requester::Background, 0)
            .await?;
        let mut connection = self.get_engine(snapshot).await?.connect(settings).await?;
        connection.start_background_query(name)?;
        Ok(Execution::new(connection, slot, true))
    }

    /// Like `start_background_execution`, but it takes no slot, so the caller bounds its concurrency.
    pub async fn start_scan_execution(
        &self,
        snapshot: &Arc<Snapshot>,
        settings: &Settings,
        name: &str,
    ) -> Result<Execution> {
        let mut connection = self.get_engine(snapshot).await?.connect(settings).await?;
        connection.start_background_query(name)?;
        Ok(Execution::without_slot(connection))
    }

    /// An execution for generated statements in `worker`. It takes no slot, so the caller bounds its
    /// concurrency. `settings` must name no object of a snapshot.
    pub async fn start_worker_execution(
        &self,
        worker: Worker,
        settings: &Settings,
        suspect: CrashSuspect<'_>,
    ) -> Result<Execution> {
        let instance = self.engines.get_or_start_worker(worker)?;
        let mut connection = instance.connect(settings).await?;
        match suspect {
            CrashSuspect::Background(name) => connection.start_background_query(name)?,
            CrashSuspect::Rewrite(client_sql) => connection.start_rewritten_query(client_sql)?,
        }
        Ok(Execution::without_slot(connection))
    }

    /// Like [`Self::start_background_execution`], for a request that already holds a slot.
    pub async fn start_nested_execution(
        &self,
        snapshot: &Arc<Snapshot>,
        settings: &Settings,
        name: &str,
    ) -> Result<Execution> {
        let mut connection = self.get_engine(snapshot).await?.connect(settings).await?;
        connection.start_background_query(name)?;
        Ok(Execution::without_slot(connection))
    }

    /// Continues on the result of [`Execution::into_connection`], which it takes once it has a slot.
    pub async fn resume_execution(
        &self,
        connection: &mut Option<Connection>,
        query: &Query,
        requester: &Requester,
    ) -> Result<Option<Execution>> {
        if connection.is_none() {
            return Ok(None);
        }
        let slot = self
            .admission
            .acquire_slot(requester, query.template_hash)
            .await?;
        Ok(connection
            .take()
            .map(|connection| Execution::new(connection, slot, false)))
    }
}
