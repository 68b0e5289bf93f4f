//! Targets for stored formats and messages.

use pagelayer_core::disk::Disk;
use pagelayer_core::memory_disk::MemoryDisk;
use pagelayer_core::{EncodedPage, FileId, Geometry, PageId, PageRef, SnapshotId, encoding};
use pagelayer_index::{Chunk, IndexEntry};
use pagelayer_rpc::protocol::{metadata, storage};

use crate::envelope::{self, Salt};
use crate::log_record::{FileRecord, FragmentAssembler, LogRecord, LoggedFile, SequencerRecord};
use crate::{Target, log_frame, page_record};

const PLAIN_PAGE: &[u8] = &[7; 600];

fn create_page_ref() -> PageRef {
    PageRef::new(PageId::default(), PLAIN_PAGE)
}

pub const PAGE: Target = Target {
    name: "page",
    create_seeds: || vec![EncodedPage::encode(&PLAIN_PAGE.into()).0.into()],
    parse: |input| {
        let result = EncodedPage(input.to_vec().into()).decode(&create_page_ref());
        result
            .inspect(|plain| assert_eq!(plain, PLAIN_PAGE))
            .is_ok()
    },
};

pub const LAYER_CHUNK: Target = Target {
    name: "layer_chunk",
    create_seeds: || {
        let entries = (0..3).map(|block_id| IndexEntry {
            key: Geometry::block_key(block_id),
            snapshot_id: SnapshotId(1),
            page: (block_id > 0).then(create_page_ref),
        });
        vec![Chunk::Leaf(entries.collect()).encode().into()]
    },
    parse: |input| {
        let assert_round_trip =
            |chunk: &Chunk| assert_eq!(&Chunk::decode(&chunk.encode()).unwrap(), chunk);
        Chunk::decode(input).inspect(assert_round_trip).is_ok()
    },
};

/// The input is the body of a record with a valid checksum, and also the bytes that follow it.
pub const STORAGE_FILE: Target = Target {
    name: "storage_file",
    create_seeds: || {
        vec![
            [
                &[0; 8][..],
                &[2, 0, 0, 0, 1, 0, 0, 0, 9, 24, 0, 0, 0],
                &[1; 24],
            ]
            .concat(),
        ]
    },
    parse: |input| {
        let (salt, mut bytes) = (Salt(1), Vec::new());
        envelope::append_record(&mut bytes, |body| body.extend(input));
        salt.apply(&mut bytes);
        bytes.extend(input);
        let file = MemoryDisk::default().open("file").unwrap();
        file.write_all_at(&bytes, 0).unwrap();
        let _ =
            envelope::scan_records(&*file, salt, 1, |_, body| _ = page_record::parse_page(body));
        let (frames, _) = log_frame::scan_frames(&*file, salt).unwrap_or_default();
        (frames.into_iter()).any(|frame| log_frame::read_frame(&*file, salt, frame).is_ok())
    },
};

pub const LOG_RECORD: Target = Target {
    name: "log_record",
    create_seeds: || {
        let file = LoggedFile {
            name: FileId::Wal,
            source: None,
            retained_bytes: 0,
            pages: vec![(1, create_page_ref())],
            patches: vec![(4, PLAIN_PAGE.into())],
            size_bytes: 604,
        };
        let mut records = FileRecord(vec![file]).encode_fragments();
        records.push(SequencerRecord::encode(PLAIN_PAGE).0);
        records.into_iter().map(Vec::from).collect()
    },
    parse: |input| match LogRecord::parse(input.to_vec().into()) {
        Ok(LogRecord::Sequencer(record)) => record.decode().is_ok(),
        Ok(LogRecord::FileFragment(fragment)) => {
            FragmentAssembler::default().push(fragment).is_ok()
        }
        Err(_) => false,
    },
};

pub const RPC_REQUEST: Target = Target {
    name: "rpc_request",
    create_seeds: || {
        let mut pins = metadata::LeasePins::default();
        pins.snapshots.insert(SnapshotId(3), Default::default());
        let request = metadata::UpdateLease {
            lease_id: Default::default(),
            secret: 1,
            version: 2,
            pins,
        };
        vec![encoding::encode(&request)]
    },
    parse: |input| {
        [
            encoding::decode::<metadata::UpdateLease>(input).is_ok(),
            encoding::decode::<metadata::CreateLease>(input).is_ok(),
            encoding::decode::<metadata::GetSnapshot>(input).is_ok(),
            encoding::decode::<metadata::WatchDatabase>(input).is_ok(),
            encoding::decode::<metadata::CommitSeal>(input).is_ok(),
            encoding::decode::<storage::GetPages>(input).is_ok(),
            encoding::decode::<storage::PutPages>(input).is_ok(),
            encoding::decode::<storage::AppendLog>(input).is_ok(),
        ]
        .contains(&true)
    },
};
