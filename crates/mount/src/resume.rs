//! Restores the leases and open files of a killed process from its resume table.

use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use futures::future::join_all;
use pagelayer_client::{ClientError, Lease, LeaseCredentials, Result};
use pagelayer_core::DatabaseId;
use pagelayer_rpc::protocol::metadata::MetadataError;
use tokio::time::Instant;

use crate::database::Database;
use crate::namespace::Namespace;
use crate::open_file::OpenFile;
use crate::resume_table::{HandleRecord, Record, RecordSlot, StoredRecords};

/// The threads that were inside `connect()` at the kill get their answers within this time.
const INHERITED_LATEST_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Must complete before the first request is served. Reads on a file whose lease has ended, or
/// cannot be confirmed within its duration, fail with `ESTALE`.
pub async fn restore_state(namespace: &Arc<Namespace>, records: StoredRecords) {
    let (services, started_at) = (&namespace.services, Instant::now());
    let default_duration = services.cluster.context().config.settings.lease_duration;
    let (mut leases, mut handles, mut latest_ids) = (Vec::new(), Vec::new(), Vec::new());
    for (record, slot) in records {
        match record {
            Record::LeaseWithoutDuration(database_id, credentials) => {
                leases.push((database_id, credentials, default_duration, slot))
            }
            Record::Lease(database_id, credentials, duration) => {
                leases.push((database_id, credentials, duration, slot))
            }
            Record::StaleSnapshot(snapshot_id, lease_id) => {
                services.record_stale_file(snapshot_id, lease_id)
            }
            Record::Handle(handle) => handles.push((handle, slot)),
            Record::Latest(database_id, snapshot_id) => {
                latest_ids.push((database_id, snapshot_id, slot))
            }
        }
    }
    // The attributes that the kernel holds may outlast a lease that was revoked meanwhile.
    for (handle, _) in &handles {
        services.invalidate_attributes(INodeNo(handle.inode_number));
    }
    leases.sort_by_key(|(_, credentials, ..)| credentials.lease_id);
    for (database_id, credentials, duration, slot) in leases {
        let lease_id = credentials.lease_id;
        let handles: Vec<_> = handles
            .extract_if(.., |(handle, _)| handle.lease_id == lease_id)
            .collect();
        let file_count = handles.len();
        let snapshot_ids = Vec::from_iter(handles.iter().map(|(handle, _)| handle.snapshot_id));
        // Every request waits meanwhile, so only open files justify retries.
        let deadline = started_at
            + if file_count > 0 {
                duration
            } else {
                Duration::ZERO
            };
        match restore_lease(namespace, database_id, credentials, slot, handles, deadline).await {
            Ok(()) => tracing::info!(%lease_id, file_count, "lease resumed"),
            Err(error) => {
                tracing::warn!(%lease_id, file_count, %error, "cannot resume lease {lease_id}");
                for snapshot_id in snapshot_ids {
                    services.record_stale_file(snapshot_id, lease_id);
                }
            }
        }
    }
    for (handle, _) in handles {
        services.record_stale_file(handle.snapshot_id, handle.lease_id);
    }
    for (database_id, snapshot_id, slot) in latest_ids {
        let Ok(database) = namespace.get_database(database_id) else {
            continue;
        };
        database
            .aliases
            .lock()
            .set_inherited_latest(Some(snapshot_id));
        tokio::spawn(async move {
            while database.follower.resolve_latest().await.is_err() {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            tokio::time::sleep(INHERITED_LATEST_TIMEOUT).await;
            database.aliases.lock().set_inherited_latest(None);
            drop(slot);
        });
    }
}

/// Repeats `call` until it succeeds, the metadata leader refuses it, or `deadline` has passed.
async fn retry_until<T, F: Future<Output = Result<T>>>(
    deadline: Instant,
    call: impl Fn() -> F,
) -> Result<T> {
    loop {
        match call().await {
            Err(error) if error.is_retryable() && Instant::now() < deadline => {
                tracing::warn!(%error, "cannot resume a lease yet");
            }
            result => return result,
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn find_database(namespace: &Namespace, database_id: DatabaseId) -> Result<Arc<Database>> {
    namespace.services.cluster.refresh_view().await?;
    let database = namespace.get_database(database_id);
    database.map_err(|_| {
        ClientError::Metadata(MetadataError::NotFound(format!("database {database_id}")))
    })
}

async fn restore_lease(
    namespace: &Namespace,
    database_id: DatabaseId,
    credentials: LeaseCredentials,
    lease_slot: RecordSlot,
    handles: Vec<(HandleRecord, RecordSlot)>,
    deadline: Instant,
) -> Result<()> {
    let database = retry_until(deadline, || find_database(namespace, database_id)).await?;
    // No minimum that the earlier process sent is above the latest snapshot.
    let min_pinned_id = retry_until(deadline, || database.follower.resolve_latest())
        .await?
        .unwrap_or(pagelayer_core::SnapshotId(1));
    let snapshot_ids: Vec<_> = handles
        .iter()
        .map(|(handle, _)| handle.snapshot_id)
        .collect();
    let cluster = &namespace.services.cluster;
    let resume_lease = || Lease::resume(cluster, credentials, min_pinned_id, &snapshot_ids);
    let (lease, pins) = retry_until(deadline, resume_lease).await?;
    lease.announce_peer_address(namespace.services.pages.peer_address.clone());
    let pool = database.install_lease(lease, lease_slot);
    let get_reader = |id| {
        retry_until(deadline, {
            let pool = &pool;
            move || pool.get_reader(id)
        })
    };
    let readers = join_all(snapshot_ids.iter().copied().map(get_reader)).await;
    for (((handle, slot), pin), reader) in handles.into_iter().zip(pins).zip(readers) {
        let reader = reader?;
        let inode = pool.inherit_inode(*reader.record(), &handle);
        let target = inode.start_use(reader).await;
        let file = OpenFile {
            record: Some(slot).into(),
            database: database.clone(),
            target,
            pin,
            process: None,
            is_preloading: false,
            reader: None,
            read_ahead: database.read_ahead.open_file(),
        };
        namespace.insert_open_file(handle.handle, file);
    }
    Ok(())
}
