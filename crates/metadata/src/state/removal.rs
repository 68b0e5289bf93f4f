//! Dropping a database.
//!
//! A dropped database leaves the cluster view, and stays in `State::databases`. It keeps its
//! snapshots until its last lease has expired (P4), and is then only a tombstone.
//!
//! Invariant (I20): a later database of the same name has higher snapshot ids, so a path that holds
//! a name and an id never names two snapshots.

use pagelayer_core::{DatabaseId, LeaseId, Manifest, RecoveryPoint};
use pagelayer_rpc::protocol::metadata::*;

use super::{Database, State};

impl State {
    pub fn is_dropped(&self, id: DatabaseId, database: &Database) -> bool {
        self.cluster.view.databases.get(&database.name) != Some(&id)
    }

    /// The databases that are not dropped, in the order of their ids.
    pub fn list_databases(&self) -> impl Iterator<Item = (&DatabaseId, &Database)> {
        (self.databases.iter()).filter(|(id, database)| !self.is_dropped(**id, database))
    }

    /// Returns the last database that had `name`, which no database has now.
    pub(super) fn find_dropped_database(&self, name: &str) -> Option<(&DatabaseId, &Database)> {
        (self.databases.iter()).rfind(|(_, database)| database.name == name)
    }

    pub(super) fn drop_database(&mut self, id: DatabaseId) -> MetadataResult<DroppedDatabase> {
        if let Ok(database) = self.get_database_mut(id) {
            database.gateway = None;
            database.watermarks.clear();
            database.recovery_point = RecoveryPoint::default();
            database.staged.clear();
            database.tags.clear();
            database.version += 1;
            // The open segment stays for the reply to a retry. `get_live_roots` omits it.
            (database.segments).retain(|segment| segment.end_position.is_none());
            let name = database.name.clone();
            self.cluster.view.databases.remove(&name);
            self.cluster.view.version += 1;
            for lease in self.leases.values_mut() {
                lease.is_revoked |= lease.database_id == id;
            }
            self.release_if_dropped(id);
        }
        let database = self.databases.get(&id);
        let database = database.ok_or_else(|| MetadataError::NotFound(format!("database {id}")))?;
        Ok(DroppedDatabase {
            open_segment: database.segments.last().cloned(),
            max_promised_delay: self.max_promised_delay,
        })
    }

    pub(super) fn remove_lease(&mut self, lease_id: LeaseId) {
        if let Some(lease) = self.leases.remove(&lease_id) {
            self.release_if_dropped(lease.database_id);
        }
    }

    /// Deletes the snapshots and layers of a dropped database that has no lease left.
    fn release_if_dropped(&mut self, id: DatabaseId) {
        if self.get_database(id).is_ok() || self.leases.values().any(|one| one.database_id == id) {
            return;
        }
        if let Some(database) = self.databases.get_mut(&id) {
            database.history.delete_all_snapshots();
            database.manifest = Manifest::default();
            database.latest_id = None;
        }
    }
}
