//! Requests between storage nodes.

use pagelayer_core::PageId;
use pagelayer_rpc::define_request;
use pagelayer_rpc::protocol::storage::StorageError;
use serde::{Deserialize, Serialize};

use crate::page_set::PageSet;
use crate::pages::StoredPage;

/// A reply to [`CopyPages`] or [`ConfirmPages`] covers a prefix of the ids: it ends with the page
/// that reaches this many bytes.
pub const PEER_BATCH_BYTES: usize = 2 * 1024 * 1024;

/// Returns the pages that the node holds and that were not settled in its last pass, or have arrived
/// since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListUnsettledPages;
define_request!(ListUnsettledPages => PageSet, "storage.list_unsettled_pages", Administrator, Bulk);

/// Returns pages with their references, which the caller may not know.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyPages {
    pub page_ids: Vec<PageId>,
}
define_request!(CopyPages => Result<Vec<Option<StoredPage>>, StorageError>, "storage.copy_pages", Administrator, Bulk);

/// Reads each page and returns whether it is intact. The reply is empty unless the node's
/// reconciler works under exactly `cluster_version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmPages {
    pub cluster_version: u64,
    pub page_ids: Vec<PageId>,
}
define_request!(ConfirmPages => Result<Vec<bool>, StorageError>, "storage.confirm_pages", Administrator, Bulk);
