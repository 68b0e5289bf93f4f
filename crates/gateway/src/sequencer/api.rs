//! The requests and replies of the front ends.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
pub use pagelayer_frontend::{
    BatchStream, Description, IngestMode, IngestTarget, KeyLifetime, KeyPin, Outcome, Rows,
    TransactionId,
};
use pagelayer_rpc::Principal;

use super::session::Session;

#[derive(Clone, Default)]
pub struct RequestContext {
    /// `None` for a request that the gateway makes itself.
    pub principal: Option<Principal>,
    /// See [`pagelayer_frontend::RequestContext::may_read_catalog`].
    pub may_read_catalog: bool,
    pub session: Session,
    pub transaction_id: Option<TransactionId>,
    /// Makes a retry of an autocommit write or of a commit safe. Other requests ignore it.
    pub idempotency_key: Option<String>,
    /// See [`pagelayer_frontend::RequestContext::keyed_request`].
    pub keyed_request: Option<Arc<(String, RecordBatch)>>,
}

/// The uploaded files from which the rows of an ingest were parsed.
pub struct IngestedFiles {
    /// Identifies their bytes and the ingest's target, for its idempotency key.
    pub hash: u64,
    /// The columns for which their values were checked.
    pub table_schema: SchemaRef,
}
