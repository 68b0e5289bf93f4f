//! The difference between two page tables.

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use pagelayer_core::{LayerRef, PageKey, PageRef, SnapshotId, TableDigest};
use pagelayer_index::IndexEntry;

use crate::{LayerWriter, PageTableStream, PageWriter, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageChange {
    pub key: PageKey,
    pub old: Option<PageRef>,
    pub new: Option<PageRef>,
}

impl PageChange {
    /// Whether the bytes differ. Two page versions can have the same content.
    pub fn changes_content(&self) -> bool {
        self.old.map(|page| page.checksum) != self.new.map(|page| page.checksum)
    }
}

struct TableCursor {
    pages: stream::Fuse<PageTableStream>,
    head: Option<(PageKey, PageRef)>,
}

impl TableCursor {
    async fn peek_key(&mut self) -> Result<Option<PageKey>> {
        if self.head.is_none() {
            self.head = self.pages.try_next().await?;
        }
        Ok(self.head.map(|(key, _)| key))
    }

    fn take_page(&mut self, key: PageKey) -> Option<PageRef> {
        let head = self.head.take_if(|(head_key, _)| *head_key == key);
        head.map(|(_, page)| page)
    }
}

/// Streams every key of either table with its page in both, also where they are equal.
fn join_page_tables(
    old_table: PageTableStream,
    new_table: PageTableStream,
) -> BoxStream<'static, Result<PageChange>> {
    let cursors = Box::new([old_table, new_table].map(|pages| TableCursor {
        pages: pages.fuse(),
        head: None,
    }));
    stream::try_unfold(cursors, |mut cursors| async move {
        let keys = [cursors[0].peek_key().await?, cursors[1].peek_key().await?];
        let Some(key) = keys.into_iter().flatten().min() else {
            return Ok(None);
        };
        let (old, new) = (cursors[0].take_page(key), cursors[1].take_page(key));
        Ok(Some((PageChange { key, old, new }, cursors)))
    })
    .boxed()
}

/// Streams the keys whose content differs, in ascending order.
pub fn diff_page_tables(
    old_table: PageTableStream,
    new_table: PageTableStream,
) -> BoxStream<'static, Result<PageChange>> {
    join_page_tables(old_table, new_table)
        .try_filter(|change| std::future::ready(change.changes_content()))
        .boxed()
}

/// Writes the layer that turns `old_table` into `new_table` at `snapshot_id`, and returns it with
/// the digest of `new_table`.
pub async fn write_difference_layer(
    pages: &PageWriter,
    old_table: PageTableStream,
    new_table: PageTableStream,
    snapshot_id: SnapshotId,
) -> Result<(LayerRef, TableDigest)> {
    let mut writer = LayerWriter::new(pages);
    let mut digest = TableDigest::default();
    let mut changes = join_page_tables(old_table, new_table);
    while let Some(change) = changes.try_next().await? {
        if let Some(page) = change.new {
            digest.add(change.key, page.checksum);
        }
        // Equal content under another id is written too: the old copy may be the damaged one.
        if change.old != change.new {
            let entry = IndexEntry {
                key: change.key,
                snapshot_id,
                page: change.new,
            };
            writer.push(entry).await?;
        }
    }
    Ok((writer.finish(snapshot_id, snapshot_id).await?, digest))
}
