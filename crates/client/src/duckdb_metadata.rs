//! Loads the start of a DuckDB file's metadata from its pages.

use bytes::Bytes;
use futures::future::join_all;
use pagelayer_core::{FileId, Geometry, PageKey};
use pagelayer_duckdb_format::{Catalog, FreeList, Header, MetadataBlocks};

/// Returns the header and the ids of all metadata blocks, or `None` if a load or the parser fails.
pub async fn load_block_list<F: Future<Output = Option<Bytes>>>(
    load_page: impl Fn(PageKey) -> F,
) -> Option<(Header, Vec<u64>)> {
    let header = load_header(&load_page).await?;
    let mut blocks = MetadataBlocks::default();
    let load_block = |id| load_page(Geometry::block_key(id));
    blocks.load_chain(header.free_list, load_block).await?;
    let free_list = FreeList::read(&blocks, &header).ok()?;
    Some((header, free_list.metadata_block_ids))
}

/// Returns `None` if a load or the parser fails.
pub async fn load_catalog<F: Future<Output = Option<Bytes>>>(
    load_page: impl Fn(PageKey) -> F,
) -> Option<Catalog> {
    let header = load_header(&load_page).await?;
    let mut blocks = MetadataBlocks::default();
    let load_block = |id| load_page(Geometry::block_key(id));
    blocks.load_chain(header.catalog, load_block).await?;
    Catalog::read(&blocks, &header).ok()
}

async fn load_header<F: Future<Output = Option<Bytes>>>(
    load_page: impl Fn(PageKey) -> F,
) -> Option<Header> {
    let file = FileId::Database;
    let loads = (0..Geometry::HEADER_PAGE_COUNT)
        .map(|page_number| load_page(PageKey { file, page_number }));
    let pages: Vec<_> = join_all(loads).await.into_iter().collect::<Option<_>>()?;
    Header::parse(&pages.concat()).ok()
}
