//! Gives a query an execution slot and a connection to the engine of its snapshot.

mod execution;
mod query;
mod recent_snapshots;

use std::sync::Arc;
use std::time::Duration;

use pagelayer_frontend::{RequestError, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

pub use self::execution::{Classification, Execution, Output};
pub use self::query::{Query, SharedWork};
use self::recent_snapshots::RecentSnapshots;
pub use crate::admission::Requester;
use crate::admission::{Admission, Slot};
use crate::engines::{Connection, EngineClass, EngineTable, Instance, Settings, Worker};
use crate::options::Options;
use crate::registry::ActivityState;
use crate::slices::Slices;
use crate::snapshot::{Snapshot, SnapshotTable};

const ENGINE_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Starting an engine for each snapshot costs about 200 ms of CPU time. Without one, the first query
/// that needs it waits for half of that.
const ENGINE_DEMAND_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Executor {
    pub admission: Arc<Admission>,
    pub engines: EngineTable,
    pub snapshots: Arc<SnapshotTable>,
    pub recent_snapshots: RecentSnapshots,
    /// When a client last took a connection to the engine of a snapshot.
    last_engine_use: Mutex<Option<Instant>>,
    pub slices: Slices,
    /// Orders the queries that wait for an engine.
    engine_queue: tokio::sync::Mutex<()>,
}

/// What the quarantine refuses for a time, once generated statements have crashed an engine (I22).
#[derive(Clone, Copy)]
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
            recent_snapshots: RecentSnapshots::default(),
            last_engine_use: Mutex::default(),
            engine_queue: Default::default(),
            snapshots,
            slices: Slices::default(),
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

    /// Returns `slot` once it is not suspended, or a new slot.
    pub async fn resume_slot(
        &self,
        slot: Option<Slot>,
        query: &Query,
        requester: &Requester,
    ) -> Result<Slot> {
        match slot {
            Some(mut slot) => slot.resume().await.map(|()| slot),
            None => (self.admission.acquire_slot(requester, query.template_hash)).await,
        }
    }

    /// Takes a pooled connection to the engine of `snapshot`. It holds no slot while it waits for one.
    pub async fn connect_in_slot(
        &self,
        snapshot: &Arc<Snapshot>,
        settings: &Settings,
        mut slot: Slot,
    ) -> Result<Execution> {
        if slot.get_requester().is_client() {
            *self.last_engine_use.lock() = Some(Instant::now());
            metrics::counter!("pagelayer_query_engine_uses_total").increment(1);
        }
        let instance = match self.try_get_engine(snapshot, get_engine_class(slot.is_bulk))? {
            Some(instance) => instance,
            None => {
                slot.suspend();
                if let Requester::Client(activity) = slot.get_requester() {
                    activity.set_state(ActivityState::Queued);
                }
                let instance = self.get_engine(snapshot).await?;
                slot.resume().await.map(|()| instance)?
            }
        };
        Ok(Execution::new(
            instance.connect(settings).await?,
            slot,
            true,
        ))
    }

    /// Whether clients have recently needed the engine of a snapshot.
    pub fn is_engine_in_demand(&self) -> bool {
        (self.last_engine_use.lock()).is_some_and(|time| time.elapsed() < ENGINE_DEMAND_TIMEOUT)
    }

    /// Takes a slot and a pooled connection with the settings of `query`, and authorizes `query` on
    /// `snapshot`. The caller must hold no other [`Execution`].
    pub async fn start_execution(
        &self,
        snapshot: &Arc<Snapshot>,
        query: &Query,
        requester: &Requester,
    ) -> Result<(Classification, Execution)> {
        (self.continue_execution(snapshot, query, requester, None)).await
    }

    /// Like [`Self::start_execution`], in `slot` if the query has one.
    pub async fn continue_execution(
        &self,
        snapshot: &Arc<Snapshot>,
        query: &Query,
        requester: &Requester,
        slot: Option<Slot>,
    ) -> Result<(Classification, Execution)> {
        let attempt = async |slot| {
            let slot = self.resume_slot(slot, query, requester).await?;
            let mut execution = (self.connect_in_slot(snapshot, &query.key.settings, slot)).await?;
            Ok((execution.classify(query).await?, execution))
        };
        match attempt(slot).await {
            // The engine had exited before this query ran.
            Err(RequestError::Unavailable(_)) if snapshot.recheck_lease().await.is_ok() => {
                attempt(None).await
            }
            result => result,
        }
    }

    /// An execution for a generated statement that reads `snapshot` under the default settings.
    /// It runs in the slot of its caller.
    pub async fn start_internal_execution(
        &self,
        snapshot: &Arc<Snapshot>,
        sql: &str,
    ) -> Result<Execution> {
        let connection = self
            .get_engine(snapshot)
            .await?
            .connect(&Arc::default())
            .await?;
        let mut execution = Execution::without_slot(connection);
        execution.start_rewritten_query(sql).map(|()| execution)
    }

    /// An execution in the engine of `snapshot`. It takes no slot, so the caller bounds its concurrency.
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
        let instance = self
            .engines
            .get_or_start_worker(worker, &self.snapshots.slice_directory)?;
        let mut connection = instance.connect(settings).await?;
        match suspect {
            CrashSuspect::Background(name) => connection.start_background_query(name)?,
            CrashSuspect::Rewrite(client_sql) => connection.start_rewritten_query(client_sql)?,
        }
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
