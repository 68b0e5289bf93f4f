//! `/ready`: whether this process has joined the cluster and does its job.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use pagelayer_core::mount_table::list_fuse_mounts;
use pagelayer_rpc::protocol::metadata::GetStatus;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;

use super::{Monitor, ProcessRole};
use crate::status_report::{list_metadata_nodes, list_storage_nodes};

/// The endpoint needs no token, so this bounds the load that it can put on the metadata leader.
const CACHE_DURATION: Duration = Duration::from_millis(250);
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);

/// Holds the state of a ready process, or the reason why it is not ready.
pub type ReadinessCache = tokio::sync::Mutex<Option<(Instant, Readiness)>>;
type Readiness = Result<&'static str, &'static str>;

pub async fn get_readiness(State(monitor): State<Arc<Monitor>>) -> (StatusCode, String) {
    let mut cache = monitor.readiness.lock().await;
    let readiness = match *cache {
        Some((checked_at, readiness)) if checked_at.elapsed() < CACHE_DURATION => readiness,
        _ => {
            let readiness = check_readiness(&monitor).await;
            *cache = Some((Instant::now(), readiness));
            readiness
        }
    };
    match readiness {
        Ok(state) => (StatusCode::OK, format!("{state}\n")),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    }
}

pub async fn check_service_mount(monitor: &Monitor, mount_point: &Path) -> Readiness {
    // A paused mount blocks the thread. So there is at most one, and the runtime does not join it.
    static THREAD_PERMITS: Semaphore = Semaphore::const_new(1);
    let path = (mount_point.join(monitor.get_database_name())).join("snapshots");
    let check_path = async {
        let (permit, (sender, receiver)) = (THREAD_PERMITS.acquire().await, oneshot::channel());
        let thread = std::thread::Builder::new().spawn(move || {
            let _ = sender.send(path.exists());
            drop(permit);
        });
        thread.is_ok() && receiver.await == Ok(true)
    };
    let exists = tokio::time::timeout(LEADER_TIMEOUT, check_path).await;
    ((exists == Ok(true)).then_some("serving")).ok_or("the mount does not show the database")
}

async fn check_readiness(monitor: &Monitor) -> Readiness {
    if monitor.context.shutdown.is_cancelled() {
        return Err("stopping");
    }
    // Read before the status, so that the status describes this process.
    let has_joined = monitor.context.has_joined();
    let call = (monitor.get_cluster()).call_with_timeout(GetStatus, LEADER_TIMEOUT);
    let status = call.await.map_err(|_| "no metadata leader answers")?;
    if let ProcessRole::Mount { mount_point } = &monitor.role {
        let path = tokio::fs::canonicalize(mount_point).await;
        let is_mounted = path.and_then(|path| Ok(list_fuse_mounts(&path)?.contains(&path)));
        return (is_mounted.unwrap_or(false).then_some("mounted")).ok_or("not mounted");
    }
    if !has_joined {
        return Err("joining");
    }
    if let ProcessRole::Query { mount_point, .. } = &monitor.role {
        return check_service_mount(monitor, mount_point).await;
    }
    if let ProcessRole::Gateway { .. } = monitor.role {
        let mut databases = status.databases.iter();
        let database = databases.find(|database| database.name == monitor.get_database_name());
        let database = database.ok_or("not a member")?;
        return match (database.gateways.iter()).any(|gateway| gateway.name == monitor.name) {
            true if database.active_gateway.as_ref() == Some(&monitor.name) => Ok("active"),
            true => Ok("standby"),
            false => Err("not a member"),
        };
    }
    let nodes = list_metadata_nodes(&status).chain(list_storage_nodes(&status));
    let mut own_nodes = nodes.filter(|node| node.role == monitor.role.get_name());
    let node = own_nodes.find(|node| node.name == monitor.name);
    match node.ok_or("not a member")?.state {
        state @ ("down" | "catching up") => Err(state),
        state => Ok(state),
    }
}
