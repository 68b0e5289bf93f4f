use std::sync::Arc;

use openraft::storage::RaftLogStorage;
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, StorageError};
use pagelayer_core::Environment;
use pagelayer_core::FormatLevel;
use pagelayer_core::disk::Disk;
use pagelayer_core::memory_disk::MemoryDisk;
use pagelayer_rpc::Authenticator;

use super::log_store::{Identity, LogStore};
use super::record_file::{append_record, replace_file};
use super::state_machine::StateMachine;
use super::{Entry, LogId, Types, Vote};

fn open_log(disk: &MemoryDisk, cluster_id: &str) -> anyhow::Result<LogStore> {
    let identity = Identity {
        cluster_id: cluster_id.to_owned(),
        node_id: 1,
    };
    let (store, writer) = LogStore::open(Arc::new(disk.clone()), identity, None)?;
    tokio::spawn(writer.run(Environment::system()));
    Ok(store)
}

async fn append_blank_entries(store: &LogStore, indexes: std::ops::Range<u64>) {
    for index in indexes {
        let entry = Entry {
            log_id: LogId::new(*Vote::new(1, 1).leader_id(), index),
            payload: EntryPayload::Blank,
        };
        store.append_durably(entry).await.unwrap();
    }
}

struct Builder;

impl StoreBuilder<Types, LogStore, StateMachine> for Builder {
    async fn build(&self) -> Result<((), LogStore, StateMachine), StorageError<Types>> {
        let disk = MemoryDisk::default();
        let log_store = open_log(&disk, "cluster").unwrap();
        let state_machine = StateMachine::open(
            Arc::new(disk),
            Environment::system(),
            Authenticator::default(),
        );
        Ok(((), log_store, state_machine.unwrap()))
    }
}

#[tokio::test(start_paused = true)]
async fn the_store_passes_the_openraft_suite() {
    Suite::test_all(Builder).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn any_flipped_byte_yields_an_earlier_log() {
    let disk = MemoryDisk::default();
    append_blank_entries(&open_log(&disk, "cluster").unwrap(), 0..5).await;
    let mut previous_id = None;
    for offset in 0..disk.open("raft.log").unwrap().size().unwrap() {
        let damaged_disk = disk.fork();
        damaged_disk.flip_byte("raft.log", offset);
        let last_id = open_log(&damaged_disk, "cluster")
            .unwrap()
            .get_last_log_id();
        assert!(last_id >= previous_id);
        previous_id = last_id;
    }
    assert_eq!(previous_id.unwrap().index, 3);
}

#[tokio::test(start_paused = true)]
async fn failed_syncs_delay_a_write_and_lose_nothing() {
    let disk = MemoryDisk::default();
    let mut store = open_log(&disk, "cluster").unwrap();
    disk.fail_syncs(3);
    append_blank_entries(&store, 0..3).await;
    store.save_vote(&Vote::new(2, 3)).await.unwrap();
    let reopened = open_log(&disk.lose_power(1), "cluster").unwrap();
    assert_eq!(reopened.get_last_log_id().unwrap().index, 2);
    assert_eq!(reopened.get_vote(), Some(Vote::new(2, 3)));
}

#[tokio::test(start_paused = true)]
async fn another_cluster_and_a_newer_format_are_refused() {
    let disk = MemoryDisk::default();
    open_log(&disk, "first").unwrap();
    let error = open_log(&disk, "second").err().unwrap().to_string();
    assert!(error.contains("of cluster first"), "{error}");

    let mut bytes = Vec::new();
    append_record(&mut bytes, FormatLevel(99), &());
    replace_file(&disk, "raft.log", &bytes).unwrap();
    let error = open_log(&disk, "first").err().unwrap().to_string();
    assert!(
        error.contains("the Raft log has format version 99"),
        "{error}"
    );
}
