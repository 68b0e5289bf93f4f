//! Reads the pages of a backup, for the importer.

use anyhow::anyhow;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use pagelayer_core::task::run_in_task;
use pagelayer_core::{Checksum, EncodedPage, PageId, PageKey, PageRef};

use super::format::{PACK_DIRECTORY, RangeTable, TableEntry};
use super::repository::Repository;

const CONCURRENT_TABLE_COUNT: usize = 4;
const CONCURRENT_READ_COUNT: usize = 16;

/// Returns the pages after `after_key` in ascending key order, each with the checksum of its bytes.
pub fn stream_backup_pages(
    repository: Repository,
    table_names: Vec<String>,
    after_key: Option<PageKey>,
) -> BoxStream<'static, anyhow::Result<(PageKey, Bytes, Checksum)>> {
    let table_repository = repository.clone();
    let read_table = move |name: String| {
        let repository = table_repository.clone();
        run_in_task(async move { repository.read_table(&name).await })
    };
    stream::iter(table_names)
        .map(read_table)
        .buffered(CONCURRENT_TABLE_COUNT)
        .map_ok(move |table| stream::iter(split_into_runs(table, after_key)).map(Ok))
        .try_flatten()
        .map_ok(move |run| run_in_task(read_run(repository.clone(), run)))
        .try_buffered(CONCURRENT_READ_COUNT)
        .map_ok(|pages| stream::iter(pages).map(Ok))
        .try_flatten()
        .boxed()
}

/// Splits the entries after `after_key` into runs of consecutive entries in one pack.
fn split_into_runs(mut table: RangeTable, after_key: Option<PageKey>) -> Vec<Vec<TableEntry>> {
    table.entries.retain(|entry| Some(entry.key) > after_key);
    let runs = (table.entries).chunk_by(|left, right| left.pack_id == right.pack_id);
    runs.map(<[_]>::to_vec).collect()
}

/// Reads and verifies the pages of `run`, which are all in one pack.
pub(super) async fn read_run(
    repository: Repository,
    run: Vec<TableEntry>,
) -> anyhow::Result<Vec<(PageKey, Bytes, Checksum)>> {
    let pack_id = run[0].pack_id;
    let ranges: Vec<_> = run.iter().map(TableEntry::get_byte_range).collect();
    let mut stored_pages = repository.read_pack(pack_id, &ranges).await?.into_iter();
    let decode_page = |entry: &TableEntry| {
        let page = PageRef {
            id: PageId::default(),
            checksum: entry.checksum,
            length: entry.plain_length,
        };
        let stored = EncodedPage(stored_pages.next().unwrap_or_default());
        let plain = stored.decode(&page).map_err(|_| {
            let (name, offset) = (pack_id.get_object_name(), entry.offset);
            anyhow!(
                "{PACK_DIRECTORY}/{name}: the page at offset {offset} does not match its checksum"
            )
        })?;
        Ok((entry.key, plain, entry.checksum))
    };
    run.iter().map(decode_page).collect()
}
