//! Restores the leases and open files of a killed process from its resume table.

use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use futures::future::join_all;
use pagelayer_client::{ClientError, Lease, LeaseCredentials, Result};
use pagelayer_core::DatabaseId;
use pagelayer_rpc::protocol::metadata::MetadataError;

use crate::database::Database;
use crate::namespace::Namespace;
use crate::open_file::OpenFile;
use crate::resume_table::{HandleRecord, Record, RecordSlot, StoredRecords};

/// The threads that were inside `connect()` at the kill get their answers within this time.
const INHERITED_LATEST_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Must complete before the first request is served. Reads on a file whose lease has ended, or
/// cannot be confirmed, fail with `ESTALE`.
pub async fn restore_state(namespace: &Arc<Namespace>, records: StoredRecords) {
    let services = &namespace.services;
    let (mut leases, mut handles, mut latest_ids) = (Vec::new(), Vec::new(), Vec::new());
    for (record, slot) in records {
        match record {
            Record::Lease(database_id, credentials) => {
                leases.push((database_id, credentials, slot))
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
    leases.sort_by_key(|(_, credentials, _)| credentials.lease_id);
    for (database_id, credentials, slot) in leases {
        let lease_id = credentials.lease_id;
        let handles: Vec<_> = handles
            .extract_if(.., |(handle, _)| handle.lease_id == lease_id)
            .collect();
        let file_count = handles.len();
        match restore_lease(namespace, database_id, credentials, slot, handles).await {
            Ok(()) => tracing::info!(%lease_id, file_count, "lease resumed"),
            Err(error) => {
                tracing::warn!(%lease_id, file_count, %error, "cannot resume lease {lease_id}")
            }
        }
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
) -> Result<()> {
    let database = find_database(namespace, database_id).await?;
    // No minimum that the earlier process sent is above the latest snapshot.
    let min_pinned_id = database
        .follower
        .resolve_latest()
        .await?
        .unwrap_or(pagelayer_core::SnapshotId(1));
    let snapshot_ids: Vec<_> = handles
        .iter()
        .map(|(handle, _)| handle.snapshot_id)
        .collect();
    let cluster = &namespace.services.cluster;
    let (lease, pins) = Lease::resume(cluster, credentials, min_pinned_id, &snapshot_ids).await?;
    let pool = database.install_lease(lease, lease_slot);
    let readers = join_all(snapshot_ids.iter().map(|id| pool.get_reader(*id))).await;
    for (((handle, slot), pin), reader) in handles.into_iter().zip(pins).zip(readers) {
        let reader = reader?;
        let inode = pool.inherit_inode(*reader.record(), &handle);
        let target = inode.start_use(reader).await;
        let file = OpenFile {
            _record: slot,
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
