//! Fills a gateway's quarantine: from its own engines, and from the gateway that it stands by for.

use std::convert::Infallible;
use std::time::Duration;

use pagelayer_core::Epoch;
use pagelayer_rpc::protocol::health::{CrashRecord, WatchCrashes};
use tokio::time::{sleep, timeout};

use super::active::ActiveTerm;
use super::{Gateway, GatewayState};
use crate::term_signal::EndCause;

const WATCH_DURATION: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const EXIT_TIMEOUT: Duration = Duration::from_millis(500);

impl Gateway {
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
