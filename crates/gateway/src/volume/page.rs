//! One version of one page, in memory, on the storage nodes, or both.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use pagelayer_core::PageRef;
use parking_lot::Mutex;

/// A version with neither field is a tombstone, which reads as zeros.
#[derive(Clone, Debug, Default)]
pub(super) struct Content {
    pub bytes: Option<Bytes>,
    pub page: Option<PageRef>,
}

/// The bytes of a version never change; only where they are does.
#[derive(Debug, Default)]
pub(super) struct PageVersion(Mutex<Content>);

impl PageVersion {
    pub fn from_bytes(bytes: Bytes) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Content {
            bytes: Some(bytes),
            page: None,
        })))
    }

    pub fn from_page_ref(page: Option<PageRef>) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Content { bytes: None, page })))
    }

    pub fn get_content(&self) -> Content {
        self.0.lock().clone()
    }

    pub fn set_content(&self, content: Content) {
        *self.0.lock() = content;
    }

    pub fn get_page_ref(&self) -> Option<PageRef> {
        self.0.lock().page
    }
}

/// Where the contents of a page are.
#[derive(Clone, Debug)]
pub(super) enum Location {
    Snapshot,
    Unwritten,
    Version(Arc<PageVersion>),
}

/// Returns `page` with `data` at `offset`. It reuses the buffer if nothing else refers to it.
pub(super) fn patch_page(page: Bytes, offset: usize, data: &[u8]) -> Bytes {
    let mut buffer = BytesMut::from(page);
    if offset > buffer.len() {
        buffer.resize(offset, 0);
    }
    let overlap = data.len().min(buffer.len() - offset);
    buffer[offset..offset + overlap].copy_from_slice(&data[..overlap]);
    buffer.extend_from_slice(&data[overlap..]);
    buffer.freeze()
}
