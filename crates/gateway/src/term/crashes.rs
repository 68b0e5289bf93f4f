//! Fills a gateway's quarantine: from its own engines, from the gateway that it stands by for, and from
//! the file in which it has saved the records before a restart.

use std::convert::Infallible;
use std::time::Duration;

use pagelayer_core::disk::Disk;
use pagelayer_core::encoding::StoredFormat;
use pagelayer_core::{DatabaseId, Epoch, Timestamp};
use pagelayer_rpc::protocol::health::{CrashRecord, WatchCrashes};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::active::ActiveTerm;
use super::{Gateway, GatewayState};
use crate::term_signal::EndCause;

const WATCH_DURATION: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const EXIT_TIMEOUT: Duration = Duration::from_millis(500);
const FILE_NAME: &str = "crash-records";
const FORMAT: StoredFormat = StoredFormat {
    name: "crash records",
    version: 1,
};

#[derive(Serialize, Deserialize)]
struct SavedRecords {
    /// With the cluster id. The epochs of another database are not comparable.
    database: (String, DatabaseId),
    saved_at: Timestamp,
    records: Vec<CrashRecord>,
}

impl SavedRecords {
    fn read_file(disk: &dyn Disk) -> anyhow::Result<Option<Self>> {
        if !disk.list()?.iter().any(|name| name == FILE_NAME) {
            return Ok(None);
        }
        let file = disk.open(FILE_NAME)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read_exact_at(&mut bytes, 0)?;
        Ok(Some(FORMAT.decode(&bytes)?))
    }

    fn write_file(&self, disk: &dyn Disk) -> std::io::Result<()> {
        let temporary_name = format!("{FILE_NAME}.new");
        let file = disk.open(&temporary_name)?;
        file.set_size(0)?;
        file.write_all_at(&FORMAT.encode(self), 0)?;
        file.sync()?;
        disk.rename(&temporary_name, FILE_NAME)?;
        disk.sync_directory()
    }
}

impl Gateway {
    /// Losing the file costs only a failover for each crashing request.
    pub(super) async fn load_crash_records(&self, database_id: DatabaseId) {
        let (context, disk) = (self.cluster().context(), self.0.context.spool_disk.clone());
        let read = (context.environment).run_blocking(move || SavedRecords::read_file(&*disk));
        let saved = read.await.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read the crash records");
            None
        });
        let database = (context.config.cluster_id.clone(), database_id);
        let Some(saved) = saved.filter(|saved| saved.database == database) else {
            return;
        };
        let age = (context.environment.wall_time()).duration_since(saved.saved_at);
        let records = saved.records.into_iter().filter_map(|record| {
            let remaining = record.remaining.checked_sub(age)?;
            Some(CrashRecord {
                remaining,
                ..record
            })
        });
        self.0.quarantine.merge_records(records.collect());
    }

    pub(super) async fn save_crash_records(self, database_id: DatabaseId) -> Infallible {
        let (context, mut saved_epoch) = (self.cluster().context(), Epoch::default());
        loop {
            self.0.quarantine.wait_for_records(saved_epoch).await;
            let records = self.0.quarantine.wait_for_records(Epoch::default()).await;
            saved_epoch =
                (records.iter()).fold(saved_epoch, |epoch, record| epoch.max(record.epoch));
            let saved = SavedRecords {
                database: (context.config.cluster_id.clone(), database_id),
                saved_at: context.environment.wall_time(),
                records,
            };
            let disk = self.0.context.spool_disk.clone();
            let write = (context.environment).run_blocking(move || saved.write_file(&*disk));
            if let Err(error) = write.await {
                tracing::warn!(%error, "cannot save the crash records");
            }
        }
    }

    /// Call it after the term's end, and before its lease is released. Returns whether DuckDB has
    /// blamed a writer's statement.
    pub(super) async fn record_crash(&self, term: &ActiveTerm) -> bool {
        if (term.signal.check()).is_err_and(|ended| ended.cause != EndCause::Other)
            && let Ok(exit) = timeout(EXIT_TIMEOUT, term.engine.wait_for_exit()).await
        {
            tracing::warn!("{exit}");
            return (term.quarantine).record_crash(term.sequencer.get_epoch(), exit);
        }
        false
    }

    pub(super) async fn watch_crashes(&self, request: WatchCrashes) -> Vec<CrashRecord> {
        let records = self.0.quarantine.wait_for_records(request.after_epoch);
        timeout(WATCH_DURATION, records).await.unwrap_or_default()
    }

    /// A request outlives the takeover that its answer explains.
    pub(super) async fn copy_crash_records(self) -> Infallible {
        let (mut states, mut known) = (self.watch_state(), (None, Epoch::default()));
        let get_holder = |state: &GatewayState| match state {
            GatewayState::Standby { holder } => Some(holder.rpc_address.clone()),
            _ => None,
        };
        loop {
            let holder = get_holder(&states.borrow_and_update());
            if holder != known.0 {
                known = (holder.clone(), Epoch::default());
            }
            let Some(address) = holder else {
                states.changed().await.expect("self holds the sender");
                continue;
            };
            let request = WatchCrashes {
                after_epoch: known.1,
            };
            let call = (self.cluster().context().rpc).call(&address, &request, 2 * WATCH_DURATION);
            let is_replaced = |state: &_| get_holder(state).is_some_and(|other| other != address);
            let reply = tokio::select! {
                biased;
                reply = call => reply,
                _ = states.wait_for(is_replaced) => continue,
            };
            match reply {
                Ok(records) => {
                    known.1 =
                        (records.iter()).fold(known.1, |epoch, record| epoch.max(record.epoch));
                    self.0.quarantine.merge_records(records);
                }
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
    }
}
