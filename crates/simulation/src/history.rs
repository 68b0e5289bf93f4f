//! What clients sent and got back. Times are simulated milliseconds.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagelayer_core::{Checksum, Epoch, SnapshotId, SnapshotRecord, encoding};
use pagelayer_rpc::Request;
use pagelayer_rpc::level_declaration::{DECLARATION_METHOD, decode_declaration};
use pagelayer_rpc::protocol::metadata::{
    AcquireGateway, Acquisition, CommitCompaction, CommitSeal, MetadataResult,
};
use parking_lot::{Mutex, MutexGuard};

use crate::reference::{Contents, Write};

/// One statement through a gateway, which returns the rows of both tables.
#[derive(Clone, Debug)]
pub struct Query {
    pub tables: [String; 2],
    pub started_ms: u64,
    pub finished_ms: u64,
    pub ids: Vec<u64>,
}

/// A complete read of a snapshot, or of a clone of it.
#[derive(Clone, Debug)]
pub struct SnapshotRead {
    pub record: SnapshotRecord,
    /// Over the keys and bytes of all pages.
    pub checksum: Checksum,
    /// In the order in which the rows are stored.
    pub contents: Contents,
}

/// An answer to "which is the latest snapshot?".
#[derive(Clone, Copy, Debug)]
pub struct LatestAnswer {
    pub started_ms: u64,
    pub finished_ms: u64,
    /// Until this time, the client may repeat the answer without asking.
    pub valid_until_ms: u64,
    pub snapshot_id: Option<SnapshotId>,
}

/// A read that found its snapshot or one of its pages deleted.
#[derive(Clone, Debug)]
pub struct MissingData {
    pub snapshot_id: SnapshotId,
    /// Whether the reader's lease on the snapshot was live after the error.
    pub was_pinned: bool,
    pub error: String,
}

#[derive(Clone, Debug, Default)]
pub struct Events {
    pub writes: Vec<Write>,
    pub queries: Vec<Query>,
    pub snapshot_reads: Vec<SnapshotRead>,
    /// The time at which an explicit seal was requested, and its result.
    pub explicit_seals: Vec<(u64, SnapshotRecord)>,
    pub latest_answers: Vec<LatestAnswer>,
    pub missing_data: Vec<MissingData>,
    /// The newest snapshot at the start of each gateway epoch.
    pub grants: BTreeMap<Epoch, Option<SnapshotId>>,
    /// Each snapshot that Raft reported as committed.
    pub committed_seals: Vec<(Epoch, SnapshotRecord)>,
    pub compaction_count: u64,
    /// The model engine's `Attach` commands, and those among them that follow a copy of rows.
    pub attachment_count: u64,
    pub rebuild_count: u64,
    pub tail_rewrite_count: u64,
    pub fork_engine_count: u64,
    /// The storage nodes that were drained and removed, and whose disks are to be erased.
    pub removed_nodes: Vec<String>,
    pub removed_node_count: u64,
    /// Failures that need no comparison with other events.
    pub violations: Vec<String>,
}

#[derive(Clone, Default)]
pub struct History(Arc<Mutex<Events>>);

impl History {
    pub fn lock(&self) -> MutexGuard<'_, Events> {
        self.0.lock()
    }

    pub fn record_violation(&self, description: String) {
        tracing::error!(description, "violation");
        self.lock().violations.push(description);
    }

    /// Records the grants, seals and compactions among the calls on the network.
    pub fn observe_call(&self, method: &str, request: &[u8], reply: &[u8]) {
        if method == DECLARATION_METHOD
            && let Ok((_, method, request)) = decode_declaration(request)
        {
            self.observe_call(&method, request, reply);
        } else if method == AcquireGateway::METHOD
            && let Ok(MetadataResult::Ok(Acquisition::Granted(grant))) = encoding::decode(reply)
        {
            let snapshot_id = grant.snapshot.map(|record| record.id);
            self.lock().grants.entry(grant.epoch).or_insert(snapshot_id);
        } else if method == CommitSeal::METHOD
            && let Ok(MetadataResult::Ok(())) = encoding::decode(reply)
            && let Ok(seal) = encoding::decode::<CommitSeal>(request)
            && let Some(snapshot) = seal.snapshot
        {
            self.lock()
                .committed_seals
                .push((seal.epoch, snapshot.record));
        } else if method == CommitCompaction::METHOD
            && let Ok(MetadataResult::Ok(())) = encoding::decode(reply)
        {
            self.lock().compaction_count += 1;
        }
    }
}
