//! The tasks that keep a term's lease, and that end the term when its work stops progressing.
//! Each returns only with the reason to end it.

use std::sync::Arc;
use std::time::Duration;

use pagelayer_client::{ClientError, Cluster};
use pagelayer_core::{DatabaseId, Epoch};
use pagelayer_rpc::protocol::metadata::RenewGateway;
use tokio::time::{Instant, sleep, timeout};

use crate::engine::Engine;
use crate::sequencer::Sequencer;
use crate::term_signal::EndCause;
use crate::volume::VolumeStore;

const RENEWALS_PER_LEASE: u32 = 8;
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// An engine that answers pings may be in a long checkpoint, so it gets this many stall timeouts.
const ENGINE_WORK_TIMEOUT_FACTOR: u32 = 60;
/// A starting engine is busy while it uses at least one core's time divided by this.
const BUSY_CPU_DIVISOR: u32 = 20;

pub(super) async fn renew_lease(
    cluster: Cluster,
    database_id: DatabaseId,
    epoch: Epoch,
    lease_duration: Duration,
) -> Result<(), ClientError> {
    loop {
        sleep(lease_duration / RENEWALS_PER_LEASE).await;
        match cluster
            .call_with_timeout(RenewGateway { database_id, epoch }, lease_duration)
            .await
        {
            Err(error) if error.is_retryable() => {
                tracing::warn!(%error, %epoch, "the gateway lease was not renewed")
            }
            result => result?,
        }
    }
}

/// Returns once the start has made no progress for `idle_timeout`. An engine that computes is replaying
/// the WAL, which a new start would repeat from its beginning.
pub(super) async fn watch_start(
    get_engine_cpu_time: impl Fn() -> Option<Duration>,
    idle_timeout: Duration,
) -> String {
    let (started_at, mut busy_at) = (Instant::now(), Instant::now());
    let work_timeout = idle_timeout.saturating_mul(ENGINE_WORK_TIMEOUT_FACTOR);
    let mut cpu_time = Duration::ZERO;
    while busy_at.elapsed() < idle_timeout && started_at.elapsed() < work_timeout {
        sleep(CHECK_INTERVAL.min(idle_timeout.saturating_sub(busy_at.elapsed()))).await;
        // Idle threads use a little CPU time too.
        let min_cpu_time = cpu_time + idle_timeout / BUSY_CPU_DIVISOR;
        if let Some(time) = get_engine_cpu_time().filter(|time| *time >= min_cpu_time) {
            (cpu_time, busy_at) = (time, Instant::now());
        }
    }
    format!(
        "recovery did not complete within {:.1?}",
        started_at.elapsed()
    )
}

pub(super) async fn watch_engine(
    engine: Arc<dyn Engine>,
    stall_timeout: Duration,
) -> (EndCause, String) {
    let ping = async {
        loop {
            sleep(CHECK_INTERVAL).await;
            match timeout(stall_timeout, engine.ping()).await {
                Ok(Ok(())) => {}
                Ok(Err(error)) => {
                    return (EndCause::PingFailure, format!("the engine failed: {error}"));
                }
                Err(_) => {
                    return (
                        EndCause::Other,
                        format!("the engine did not answer within {stall_timeout:?}"),
                    );
                }
            }
        }
    };
    tokio::select! {
        biased;
        exit = engine.wait_for_exit() => (EndCause::EngineFailure, exit.to_string()),
        end = ping => end,
    }
}

/// A full disk is no stall: another gateway would fare no better.
pub(super) async fn watch_storage(
    store: Arc<VolumeStore>,
    stall_timeout: Duration,
) -> Result<(), String> {
    let mut progress = [
        ("log record became durable", None, Instant::now()),
        ("page became durable", None, Instant::now()),
        (
            "quorum of storage nodes confirmed the term",
            None,
            Instant::now(),
        ),
    ];
    loop {
        sleep(CHECK_INTERVAL).await;
        let load = store.get_load();
        metrics::gauge!("pagelayer_gateway_wal_bytes").set(load.wal_bytes as f64);
        metrics::gauge!("pagelayer_gateway_dirty_bytes").set(load.dirty_bytes as f64);
        for ((event, known, since), position) in
            progress.iter_mut().zip(store.get_pending_positions())
        {
            if position.is_none() || position != *known || load.is_disk_full {
                (*known, *since) = (position, Instant::now());
            } else if since.elapsed() > stall_timeout {
                return Err(format!("no {event} for {stall_timeout:?}"));
            }
        }
    }
}

pub(super) async fn watch_sequencer(
    sequencer: Sequencer,
    stall_timeout: Duration,
) -> (EndCause, String) {
    let work_timeout = stall_timeout.saturating_mul(ENGINE_WORK_TIMEOUT_FACTOR);
    let stall = async {
        while sequencer.get_stall_duration() <= work_timeout {
            sleep(CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        error = sequencer.wait_for_failure() => {
            (EndCause::EngineFailure, format!("the sequencer failed: {error}"))
        }
        () = stall => (EndCause::Other, format!("the engine completed no work for {work_timeout:?}")),
    }
}
