//! Keeps the engines within `--max-engines` and `--memory-limit`.
//!
//! - An engine is idle when only this table refers to it. Closing an idle one costs only time.
//! - A busy engine is ended only for lack of memory, or because it does not respond.

mod crashes;
mod identity;
mod instance;
mod launch;
mod overrun;
mod priority;
mod threads;
mod watchdog;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use pagelayer_core::SnapshotId;
use pagelayer_frontend::{RequestError, Result};
use parking_lot::Mutex;

pub use self::crashes::SHARED_QUARANTINE;
use self::identity::EngineId;
pub use self::identity::Worker;
pub use self::instance::{Connection, Instance, Settings};
use self::launch::{LaunchedEngine, launch_engine};
use self::priority::set_priority;
pub use self::priority::{EngineClass, can_change_priority, lower_thread_priority};
use self::threads::count_runnable_threads;
use crate::options::Options;
use crate::snapshot::Snapshot;

/// An engine that is not primary closes after this long without a request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// A worker, whose start takes about 100 ms, closes after this long without a statement.
const WORKER_IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// The latest snapshot and the next.
const RESERVED_ENGINE_COUNT: usize = 2;
/// Of the budget. Above it, an engine is ended without a wait for its queries to fail.
const MAX_OVERRUN_PERCENT: u64 = 150;

pub struct EngineTable {
    options: Arc<Options>,
    budget_bytes: u64,
    core_count: usize,
    instances: Mutex<Instances>,
    /// An initialized process for the next snapshot.
    spare: Mutex<Option<LaunchedEngine>>,
    /// The newest snapshot that has had an engine.
    newest_started_id: Mutex<Option<SnapshotId>>,
}

type Instances = BTreeMap<EngineId, Arc<Instance>>;

fn is_idle(instance: &Arc<Instance>) -> bool {
    Arc::strong_count(instance) == 1
}

fn count_snapshot_engines(instances: &Instances) -> usize {
    instances.keys().filter(|key| !key.is_worker()).count()
}

/// Closes the least recently used idle engine, but not the interactive one of `latest_id`.
fn close_idle_instance(
    instances: &mut Instances,
    latest_id: Option<SnapshotId>,
    includes_workers: bool,
) -> bool {
    let latest_key = latest_id.map(|id| EngineId::Snapshot(id, EngineClass::Interactive));
    let candidates = (instances.iter())
        .filter(|(key, _)| includes_workers || !key.is_worker())
        .filter(|(key, instance)| Some(**key) != latest_key && is_idle(instance));
    let oldest = candidates
        .max_by_key(|(key, instance)| (!key.is_primary(latest_id), instance.get_idle_time()));
    let key = oldest.map(|(key, _)| *key);
    key.is_some_and(|key| instances.remove(&key).is_some())
}

impl EngineTable {
    pub fn new(options: Arc<Options>) -> Self {
        Self {
            budget_bytes: options.get_engine_bytes(),
            core_count: options.get_thread_count(),
            options,
            instances: Mutex::default(),
            spare: Mutex::default(),
            newest_started_id: Mutex::default(),
        }
    }

    /// The CPU time that the engines of a snapshot and the workers have used.
    pub fn read_cpu_time(&self, snapshot_id: SnapshotId) -> Duration {
        let keys = [
            EngineId::Snapshot(snapshot_id, EngineClass::Interactive),
            EngineId::Snapshot(snapshot_id, EngineClass::Bulk),
            EngineId::Worker(Worker::Request),
            EngineId::Worker(Worker::Scan),
        ];
        let instances = keys.map(|key| self.instances.lock().get(&key).cloned());
        (instances.iter().flatten())
            .filter_map(|instance| instance.read_cpu_time())
            .sum()
    }

    /// The cores for which no engine of `class`, or of a higher priority, has a runnable thread.
    pub async fn count_idle_cores(&self, class: EngineClass) -> usize {
        let process_ids = Vec::from_iter(
            (self.instances.lock().iter().rev())
                .filter(|(key, _)| key.get_class() <= class)
                .filter_map(|(_, instance)| instance.get_process_id()),
        );
        let core_count = self.core_count;
        let count_cores = move || core_count - count_runnable_threads(&process_ids, core_count);
        tokio::task::spawn_blocking(count_cores).await.unwrap_or(0)
    }

    /// Starts or ends the spare process, so that it exists if `is_needed`.
    pub async fn update_spare(&self, is_needed: bool) -> Result<()> {
        (self.spare.lock()).take_if(|spare| !is_needed || spare.engine.process.has_exited());
        self.record_spare_count();
        if is_needed && self.spare.lock().is_none() {
            let spare = self.launch_snapshot_engine()?;
            set_priority(&spare.engine.process, EngineClass::Interactive, true);
            spare.engine.initialize().await?;
            *self.spare.lock() = Some(spare);
            self.record_spare_count();
        }
        Ok(())
    }

    fn record_spare_count(&self) {
        metrics::gauge!("pagelayer_query_spare_engines").set(u8::from(self.spare.lock().is_some()));
    }

    /// `None` if `snapshot` is older than `latest_id`, and too many engines are busy.
    pub fn get_or_start(
        &self,
        snapshot: &Arc<Snapshot>,
        class: EngineClass,
        latest_id: Option<SnapshotId>,
    ) -> Result<Option<Arc<Instance>>> {
        let key = EngineId::Snapshot(snapshot.id, class);
        let existing = self.instances.lock().get(&key).cloned();
        if let Some(instance) = existing
            && let Some(other) =
                (instance.snapshot.as_ref()).filter(|other| !Arc::ptr_eq(other, snapshot))
            && let Some(error) = other.get_lease_error()
        {
            instance.kill(error);
        }
        let mut instances = self.instances.lock();
        instances.retain(|_, instance| instance.is_alive());
        if let Some(instance) = instances.get(&key) {
            instance.record_use();
            return Ok(Some(instance.clone()));
        }
        let max_count = usize::from(self.options.max_engines);
        let busy_count = (instances.iter())
            .filter(|(key, instance)| !key.is_primary(latest_id) && !is_idle(instance))
            .count();
        if Some(snapshot.id) < latest_id && busy_count + RESERVED_ENGINE_COUNT >= max_count {
            return Ok(None);
        }
        while count_snapshot_engines(&instances) >= max_count
            && close_idle_instance(&mut instances, latest_id, false)
        {}
        // The replacement of a failed engine is a new process, since the spare may have the same fault.
        let mut newest_id = self.newest_started_id.lock();
        let is_first = Some(snapshot.id) > *newest_id && Some(snapshot.id) >= latest_id;
        *newest_id = Some(snapshot.id).max(*newest_id);
        let spare = (self.spare.lock().take_if(|_| is_first))
            .filter(|spare| !spare.engine.process.has_exited());
        self.record_spare_count();
        let launched = spare.map_or_else(|| self.launch_snapshot_engine(), Ok)?;
        let instance = Instance::start(key, Some(snapshot.clone()), launched);
        instances.insert(key, instance.clone());
        Ok(Some(instance))
    }

    pub fn get_or_start_worker(
        &self,
        worker: Worker,
        slice_directory: &Path,
    ) -> Result<Arc<Instance>> {
        let (key, mut instances) = (EngineId::Worker(worker), self.instances.lock());
        if let Some(instance) = instances.get(&key).filter(|instance| instance.is_alive()) {
            instance.record_use();
            return Ok(instance.clone());
        }
        let mut launched = launch_engine(&self.options, self.get_share_bytes(0), Some(1))?;
        launched
            .engine
            .set_database_file(slice_directory.to_owned());
        let instance = Instance::start(key, None, launched);
        instances.insert(key, instance.clone());
        Ok(instance)
    }

    fn launch_snapshot_engine(&self) -> Result<LaunchedEngine> {
        let thread_count = self.options.engine_threads.map(usize::from);
        launch_engine(&self.options, self.get_share_bytes(0), thread_count)
    }

    /// DuckDB's limit for each engine. It does not count its catalog, row group lists and results.
    fn get_share_bytes(&self, engine_count: usize) -> u64 {
        self.budget_bytes * 2 / 3 / engine_count.max(RESERVED_ENGINE_COUNT) as u64
    }

    pub fn enforce_limits(&self, latest_id: Option<SnapshotId>) {
        let measured = self.instances.lock().clone();
        let sizes = BTreeMap::from_iter(
            (measured.into_iter()).map(|(key, instance)| (key, instance.get_memory_bytes())),
        );
        let sum_bytes =
            |instances: &Instances| instances.keys().flat_map(|key| sizes.get(key)).sum::<u64>();
        let mut instances = self.instances.lock();
        instances.retain(|key, instance| {
            let timeout = match key {
                EngineId::Worker(_) => WORKER_IDLE_TIMEOUT,
                _ if key.is_primary(latest_id) => Duration::MAX,
                _ => IDLE_TIMEOUT,
            };
            instance.is_alive() && !(is_idle(instance) && instance.get_idle_time() > timeout)
        });
        while sum_bytes(&instances) > self.budget_bytes {
            if !close_idle_instance(&mut instances, latest_id, true) {
                let restrict_growth = |(key, instance): (&EngineId, &Arc<Instance>)| {
                    let size_bytes = sizes.get(key).copied().unwrap_or(0);
                    if size_bytes > self.budget_bytes / instances.len() as u64 {
                        return instance.restrict_growth(size_bytes);
                    }
                    instance.end_overrun();
                    true
                };
                if sum_bytes(&instances) <= self.budget_bytes / 100 * MAX_OVERRUN_PERCENT
                    && instances.iter().all(restrict_growth)
                {
                    break;
                }
                // A primary engine is spared unless it has over half of the memory.
                let key = instances.keys().copied().max_by_key(|key| {
                    let size_bytes = sizes.get(key).copied().unwrap_or(0);
                    (
                        size_bytes > 0,
                        !key.is_primary(latest_id) || size_bytes > self.budget_bytes / 2,
                        size_bytes,
                    )
                });
                let key = key.expect("the sum is positive");
                let largest = instances.remove(&key).expect("the key is listed");
                if sizes.get(&key) > Some(&self.budget_bytes) {
                    largest.suspect_running_statements();
                }
                largest.kill(RequestError::ResourceExhausted(format!(
                    "the engines exceeded their {} of --memory-limit, so this one was ended",
                    ByteSize(self.budget_bytes)
                )));
            }
        }
        if sum_bytes(&instances) <= self.budget_bytes {
            instances
                .values()
                .for_each(|instance| instance.end_overrun());
        }
        // Engines that hold little memory do not reduce the others' shares.
        let min_bytes = self.budget_bytes / 8 / instances.len().max(1) as u64;
        let large_count = instances
            .keys()
            .filter(|key| sizes.get(key) > Some(&min_bytes))
            .count();
        for instance in instances.values() {
            instance.request_memory_limit(self.get_share_bytes(large_count));
            instance.apply_priority();
        }
        metrics::gauge!("pagelayer_query_engines").set(count_snapshot_engines(&instances) as f64);
        metrics::gauge!("pagelayer_query_engine_memory_bytes").set(sum_bytes(&instances) as f64);
    }
}
