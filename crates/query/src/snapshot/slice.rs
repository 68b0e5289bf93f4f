//! Writes a slice of a snapshot, and gives it to the mount; see [`pagelayer_client::slice_file`].

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use pagelayer_client::slice_file::{COMMAND_NUMBER, COMMAND_TYPE, SliceFile, SliceName};
use pagelayer_core::Geometry;
use pagelayer_duckdb_format::{FormatError, Result, Slice, TableSelection};
use pagelayer_engine_protocol::types::TableName;
use rustix::ioctl::{Direction, opcode};

use super::Snapshot;

/// About 5,000 row groups of 13 columns.
const MAX_METADATA_BYTES: usize = 8 << 20;

/// What a slice has of one table.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SliceTable {
    pub table: TableName,
    /// The stored columns that its statements read.
    pub columns: Vec<String>,
    /// Ascending indexes in the snapshot's layout.
    pub row_groups: Vec<usize>,
    /// Keeps the index of each of `columns` that is a key by itself. The mount then reads nothing ahead.
    pub keeps_index: bool,
}

/// The mount serves `path` until this is dropped, its lease ends or it restarts.
pub struct MountedSlice {
    pub name: SliceName,
    pub path: PathBuf,
    _source: File,
}

/// The name that the table with this index has in its slice.
pub fn format_slice_table(index: usize) -> String {
    format!("t{index}")
}

impl Snapshot {
    /// Whether [`SliceTable::keeps_index`] keeps an index of `column`.
    pub async fn has_key_index(&self, name: &TableName, column: &str) -> Result<bool> {
        let Some(table) = self
            .get_catalog()
            .await?
            .find_table(&name.schema, &name.name)
            .cloned()
        else {
            return Ok(false);
        };
        let keys = self.layout.list_indexed_keys(table).await?;
        Ok(keys.iter().any(|key| key.eq_ignore_ascii_case(column)))
    }

    pub async fn mount_slice(self: &Arc<Self>, tables: Vec<SliceTable>) -> Result<MountedSlice> {
        if let Some(error) = self.slice_refusal.get() {
            return Err(error.clone());
        }
        let mut layouts = Vec::with_capacity(tables.len());
        for SliceTable { table, .. } in &tables {
            layouts.push(
                self.get_table_layout(&table.schema, &table.name, &[""; 0])
                    .await?,
            );
        }
        let snapshot = self.clone();
        let mount = self.layout.read_source(move |source| {
            let mut selections = Vec::with_capacity(tables.len());
            for (index, (table, layout)) in tables.iter().zip(&layouts).enumerate() {
                let row_groups =
                    (table.row_groups.iter()).map(|index| layout.list.get_row_group(*index));
                selections.push(TableSelection {
                    table: &layout.table,
                    name: format_slice_table(index),
                    column_names: &table.columns,
                    row_groups: Option::from_iter(row_groups).ok_or_else(|| {
                        FormatError::Unsupported(format!(
                            "table {} has only {} row groups",
                            table.table,
                            layout.row_groups.len()
                        ))
                    })?,
                    keeps_index: table.keeps_index,
                });
            }
            let mut slice = Slice::write(
                source,
                &source.header_pages,
                &selections,
                MAX_METADATA_BYTES,
            )?;
            if tables.iter().any(|table| table.keeps_index) {
                slice.data_block_ids.clear();
            }
            Ok(snapshot.send_slice(&convert_slice(
                slice,
                source.get_geometry(),
                snapshot.layout.generate_slice_name(),
            )))
        });
        mount.await?.map_err(|error| {
            let is_unsupported = error.raw_os_error() == Some(libc::ENOTTY);
            let message = format!("the mount did not take a slice: {error}");
            match is_unsupported {
                true => (self
                    .slice_refusal
                    .get_or_init(|| FormatError::Unsupported(message)))
                .clone(),
                false => FormatError::Unavailable(message),
            }
        })
    }

    /// Blocks. The path names only this snapshot (I20), and the slice gets its own open file.
    fn send_slice(&self, slice: &SliceFile) -> io::Result<MountedSlice> {
        let source = File::open(&self.path)?;
        for chunk in slice.encode_chunks(self.private_nonce) {
            let command = opcode::from_components(
                Direction::Write,
                COMMAND_TYPE,
                COMMAND_NUMBER,
                chunk.len(),
            );
            // SAFETY: the command makes the kernel read `chunk.len()` bytes of `chunk`, and write none.
            if unsafe { libc::ioctl(source.as_raw_fd(), command as _, chunk.as_ptr()) } != 0 {
                return Err(io::Error::last_os_error());
            }
        }
        Ok(MountedSlice {
            name: slice.name,
            path: self.slice_directory.join(slice.name.to_string()),
            _source: source,
        })
    }
}

fn convert_slice(slice: Slice, geometry: Geometry, name: SliceName) -> SliceFile {
    let trim_zeros = |page: &[u8]| {
        let words = page.as_chunks::<32>().0;
        let word_count = words
            .iter()
            .rposition(|word| *word != [0; 32])
            .map_or(0, |index| index + 1);
        Bytes::copy_from_slice(words[..word_count].as_flattened())
    };
    let headers = slice.headers.chunks(Geometry::HEADER_PAGE_BYTES as usize);
    let blocks = (slice.blocks.iter()).map(|(id, block)| {
        (
            Geometry::block_key((*id).into()).page_number,
            trim_zeros(block),
        )
    });
    SliceFile {
        name,
        size_bytes: geometry.page_offset(Geometry::block_key(slice.block_count)),
        pages: (0..).zip(headers.map(trim_zeros)).chain(blocks).collect(),
        read_ahead_block_ids: slice.data_block_ids,
    }
}
