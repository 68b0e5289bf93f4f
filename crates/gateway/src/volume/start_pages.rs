//! Loads in parallel the database pages that a starting term reads one at a time: the headers, the
//! metadata blocks and the protected tables. A page that is missed here is fetched on demand.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::{StreamExt, stream};
use pagelayer_client::PageCache;
use pagelayer_client::duckdb_metadata::{
    MetadataBlocks, Pointer, find_row_groups, find_tables, list_column_blocks, load_block_list,
};
use pagelayer_core::{FileId, Geometry, PageKey};

use crate::engine::PROTECTED_TABLES;

pub(super) const PREFETCH_CONCURRENCY: usize = 16;

/// Passes to `load_page` at most as many pages as `cache` keeps until their first read. Returns
/// `None` if it could not find all of them.
pub(super) async fn load_start_pages<F: Future<Output = Option<Bytes>>>(
    cache: &PageCache,
    geometry: Geometry,
    load_page: impl Fn(PageKey) -> F,
) -> Option<()> {
    let max_page_count = cache.get_prefetch_capacity() / u64::from(geometry.block_bytes);
    let (page_count, load_page) = (&AtomicU64::new(0), &load_page);
    let load_page = move |key| async move {
        let is_within_limit = page_count.fetch_add(1, Ordering::Relaxed) < max_page_count;
        is_within_limit.then(|| load_page(key))?.await
    };
    let load_blocks = |block_ids: BTreeSet<u64>| {
        stream::iter(block_ids)
            .map(move |id| async move { Some((id, load_page(Geometry::block_key(id)).await?)) })
            .buffer_unordered(PREFETCH_CONCURRENCY)
            .filter_map(std::future::ready)
            .collect::<Vec<_>>()
    };
    let main_header = load_page(PageKey {
        file: FileId::Database,
        page_number: 0,
    });
    let (_, block_list) = futures::join!(main_header, load_block_list(load_page));
    let (header, metadata_ids) = block_list?;
    let mut blocks = MetadataBlocks::default();
    // Of larger metadata, most describes columns that a start does not read.
    if metadata_ids.len() as u64 <= max_page_count * 3 / 4 {
        blocks
            .0
            .extend(load_blocks(metadata_ids.into_iter().collect()).await);
    }
    let catalog = blocks.load_chain(header.catalog, None, load_page).await?;
    let missing_ids = list_missing_ids(&blocks, find_tables(&catalog));
    blocks.0.extend(load_blocks(missing_ids).await);

    let mut data_ids = BTreeSet::new();
    for name in PROTECTED_TABLES {
        let Some((start, end)) = find_table(&catalog, name) else {
            continue;
        };
        let table = blocks.load_chain(start, end, load_page).await?;
        let row_groups: Vec<_> = find_row_groups(&table).collect();
        let columns = row_groups.iter().flat_map(|group| group.columns.clone());
        let missing_ids = list_missing_ids(&blocks, columns);
        blocks.0.extend(load_blocks(missing_ids).await);
        for row_group in &row_groups {
            for column in 0..row_group.columns.len() {
                let block_ids = list_column_blocks(&blocks, row_group, column);
                data_ids.extend(block_ids.into_iter().map(u64::from));
            }
        }
    }
    let data_block_count = data_ids.len();
    (load_blocks(data_ids).await.len() == data_block_count).then_some(())
}

fn list_missing_ids(
    blocks: &MetadataBlocks,
    pointers: impl Iterator<Item = Pointer>,
) -> BTreeSet<u64> {
    let block_ids = pointers.map(Pointer::block_id);
    block_ids.filter(|id| !blocks.0.contains_key(id)).collect()
}

/// Returns where the row groups of the first table with rows after `name` start and end.
fn find_table(catalog: &[u8], name: &str) -> Option<(Pointer, Option<Pointer>)> {
    let mut windows = catalog.windows(name.len());
    let offset = windows.position(|window| window == name.as_bytes())?;
    let mut pointers = find_tables(&catalog[offset..]);
    Some((pointers.next()?, pointers.next()))
}
