//! The model engine's files. They change like DuckDB's:
//! - A commit appends a frame to the WAL. A large insert writes a block, and the WAL only names it.
//! - A checkpoint writes the changed blocks into free ones, then the header, then truncates the
//!   file and unlinks the WAL. The database file alone is then complete.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use pagelayer_core::{Checksum, FileId, Geometry, PageKey, encoding};
use pagelayer_gateway::volume::Volume;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::world::Random;

const ROWS_PER_BLOCK: usize = 32;
/// An insert of this many rows goes to a block instead of the WAL.
pub const MIN_BULK_ROW_COUNT: usize = 6;
/// Blocks and the header are at most this long, which keeps a run cheap.
const MAX_FRAME_BYTES: usize = 4096;
const MAX_STEP_DELAY_MS: u64 = 4;
const HEADER_KEY: PageKey = PageKey {
    file: FileId::Database,
    page_number: 1,
};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Value {
    Integer(u64),
    Text(String),
}

pub type Row = Vec<Value>;
pub type Tables = BTreeMap<String, Arc<Vec<Row>>>;
/// The stored bytes of each page of all files.
pub type Pages = BTreeMap<PageKey, Bytes>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    CreateTable(String),
    Insert(String, Vec<Row>),
    Delete(String, Vec<Row>),
    DropTable(String),
    RenameTable(String, String),
}

impl Change {
    pub fn apply(&self, tables: &mut Tables) {
        fn get_rows<'a>(tables: &'a mut Tables, name: &str) -> &'a mut Vec<Row> {
            Arc::make_mut(tables.entry(name.to_owned()).or_default())
        }
        match self {
            Self::CreateTable(name) => _ = get_rows(tables, name),
            Self::Insert(name, rows) => get_rows(tables, name).extend_from_slice(rows),
            Self::Delete(name, rows) => get_rows(tables, name).retain(|row| !rows.contains(row)),
            Self::DropTable(name) => _ = tables.remove(name),
            Self::RenameTable(old_name, new_name) => {
                let rows = tables.remove(old_name).unwrap_or_default();
                tables.insert(new_name.clone(), rows);
            }
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Header {
    iteration: u64,
    /// Each block with the checksum of its frame.
    blocks: Vec<(u64, Checksum)>,
}

#[derive(Serialize, Deserialize)]
enum WalChange {
    Inline(Change),
    Block(u64, Checksum),
}

#[derive(Serialize, Deserialize)]
struct WalFrame {
    /// A frame of an earlier iteration has been checkpointed.
    iteration: u64,
    changes: Vec<WalChange>,
}

fn encode_frame<T: Serialize>(value: &T) -> (Bytes, Checksum) {
    let body = encoding::encode(value);
    let checksum = Checksum::compute(&body);
    let length = (body.len() as u32).to_le_bytes();
    ([&length[..], &checksum.0, &body].concat().into(), checksum)
}

fn take_frame<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<(T, Checksum)> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    if Checksum::compute(body).0 != *checksum {
        return None;
    }
    *bytes = rest;
    Some((encoding::decode(body).ok()?, Checksum(*checksum)))
}

/// The contents and layout of the files.
#[derive(Default)]
pub struct Files {
    pub tables: Tables,
    header: Header,
    /// The blocks that the header or the WAL names.
    used_block_ids: BTreeSet<u64>,
    wal_bytes: u64,
}

impl Files {
    /// Reads the checkpoint and replays the WAL. Fails if a block is not the version that is named.
    pub fn parse(pages: &Pages) -> anyhow::Result<Self> {
        let mut files = Self::default();
        if let Some(page) = pages.get(&HEADER_KEY) {
            (files.header, _) = take_frame(&mut &page[..]).context("the header is corrupt")?;
        }
        for (block_id, checksum) in files.header.blocks.clone() {
            files.load_block(pages, block_id, checksum)?;
        }
        let wal_pages = pages.iter().filter(|(key, _)| key.file == FileId::Wal);
        let wal: Vec<u8> = wal_pages.flat_map(|(_, page)| page).copied().collect();
        let mut remaining = wal.as_slice();
        while let Some((frame, _)) = take_frame::<WalFrame>(&mut remaining) {
            if frame.iteration != files.header.iteration {
                break;
            }
            for change in frame.changes {
                match change {
                    WalChange::Inline(change) => change.apply(&mut files.tables),
                    WalChange::Block(id, checksum) => files.load_block(pages, id, checksum)?,
                }
            }
            files.wal_bytes = (wal.len() - remaining.len()) as u64;
        }
        Ok(files)
    }

    fn load_block(&mut self, pages: &Pages, id: u64, expected: Checksum) -> anyhow::Result<()> {
        let (change, _) = (pages.get(&Geometry::block_key(id)))
            .and_then(|page| take_frame::<Change>(&mut &page[..]))
            .filter(|(_, checksum)| *checksum == expected)
            .with_context(|| format!("block {id} is missing or has another version"))?;
        change.apply(&mut self.tables);
        self.used_block_ids.insert(id);
        Ok(())
    }

    /// Reads every page of `volume`.
    pub async fn read_pages(volume: &Volume) -> anyhow::Result<Pages> {
        let geometry = Geometry::default();
        let mut reads = Vec::new();
        for file in [FileId::Database, FileId::Wal] {
            let Some(inode) = volume.find_file(file) else {
                continue;
            };
            for page_number in 0..geometry.page_count(file, volume.get_file_size(inode)?) {
                let key = PageKey { file, page_number };
                let length = match file {
                    FileId::Database => MAX_FRAME_BYTES,
                    _ => geometry.page_bytes(key),
                };
                reads.push(async move {
                    let page = volume
                        .read(inode, geometry.page_offset(key), length)
                        .await?;
                    anyhow::Ok((key, page))
                });
            }
        }
        Ok(Pages::from_iter(
            futures::future::try_join_all(reads).await?,
        ))
    }

    /// Creates a missing database, and cuts off a torn WAL frame.
    pub async fn prepare_for_writing(&mut self, volume: &Volume) -> anyhow::Result<()> {
        if volume.find_file(FileId::Database).is_none() {
            write_page(volume, HEADER_KEY, encode_frame(&self.header).0).await?;
        }
        if let Some(inode) = volume.find_file(FileId::Wal) {
            volume.set_file_size(inode, self.wal_bytes).await?;
        }
        Ok(())
    }

    async fn write_block(&mut self, volume: &Volume, frame: Bytes) -> anyhow::Result<u64> {
        let mut free_ids = (0..).filter(|id| !self.used_block_ids.contains(id));
        let block_id = free_ids.next().expect("the range is unbounded");
        self.used_block_ids.insert(block_id);
        write_page(volume, Geometry::block_key(block_id), frame).await?;
        Ok(block_id)
    }

    pub async fn commit(
        &mut self,
        volume: &Volume,
        random: &Random,
        changes: &[Change],
    ) -> anyhow::Result<()> {
        let mut wal_changes = Vec::new();
        for change in changes {
            wal_changes.push(match change {
                Change::Insert(_, rows)
                    if (MIN_BULK_ROW_COUNT..=ROWS_PER_BLOCK).contains(&rows.len()) =>
                {
                    let (frame, checksum) = encode_frame(change);
                    WalChange::Block(self.write_block(volume, frame).await?, checksum)
                }
                _ => WalChange::Inline(change.clone()),
            });
        }
        let (mut frame, _) = encode_frame(&WalFrame {
            iteration: self.header.iteration,
            changes: wal_changes,
        });
        // Two writes, so that a capture for another commit can see a torn frame.
        let first_part = frame.split_to(random.draw_in(1..frame.len() as u64) as usize);
        for part in [first_part, frame] {
            random.sleep_up_to(MAX_STEP_DELAY_MS).await;
            let (inode, offset) = (volume.create_file(FileId::Wal), self.wal_bytes);
            self.wal_bytes += part.len() as u64;
            volume.write(inode, offset, part).await?;
        }
        (changes.iter()).for_each(|change| change.apply(&mut self.tables));
        Ok(())
    }

    pub async fn checkpoint(&mut self, volume: &Volume, random: &Random) -> anyhow::Result<()> {
        if self.wal_bytes > 0 {
            let mut blocks = Vec::new();
            for (name, rows) in self.tables.clone() {
                let chunks = rows.chunks(ROWS_PER_BLOCK);
                for chunk in chunks.chain(rows.is_empty().then_some(&[][..])) {
                    let (frame, checksum) =
                        encode_frame(&Change::Insert(name.clone(), chunk.to_vec()));
                    let unchanged = self.header.blocks.iter().find(|block| block.1 == checksum);
                    let block_id = match unchanged {
                        Some((block_id, _)) => *block_id,
                        None => self.write_block(volume, frame).await?,
                    };
                    blocks.push((block_id, checksum));
                }
                random.sleep_up_to(MAX_STEP_DELAY_MS).await;
            }
            self.used_block_ids = blocks.iter().map(|(block_id, _)| *block_id).collect();
            let iteration = self.header.iteration + 1;
            self.header = Header { iteration, blocks };
            write_page(volume, HEADER_KEY, encode_frame(&self.header).0).await?;
            let block_count = self.used_block_ids.last().map_or(0, |id| id + 1);
            let size_bytes = Geometry::default().page_offset(Geometry::block_key(block_count));
            (volume.set_file_size(volume.create_file(FileId::Database), size_bytes)).await?;
            self.wal_bytes = 0;
        }
        if volume.find_file(FileId::Wal).is_some() {
            volume.unlink_file(FileId::Wal)?;
        }
        Ok(())
    }
}

async fn write_page(volume: &Volume, key: PageKey, frame: Bytes) -> anyhow::Result<()> {
    assert!(
        frame.len() <= MAX_FRAME_BYTES,
        "a frame has {} bytes",
        frame.len()
    );
    let offset = Geometry::default().page_offset(key);
    Ok((volume.write(volume.create_file(key.file), offset, frame)).await?)
}
