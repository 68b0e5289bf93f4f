//! What the front ends need from a gateway or a query service.
//!
//! Dropping the future of a call, or the stream of its rows, cancels it.

use std::any::Any;
use std::borrow::Cow;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use pagelayer_core::{CommitSequence, DatabaseId, Epoch, SnapshotId};
use pagelayer_engine_protocol::types::TableName;
use pagelayer_rpc::Principal;
use pagelayer_rpc::protocol::metadata::CancelKey;

use crate::api::{BatchStream, Description, IngestTarget, Outcome, TransactionId};
use crate::error::{RequestError, Result};

/// How long the client expects its settings and temporary objects to last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SessionScope {
    /// Until the end of the request, or of its explicit transaction.
    #[default]
    Request,
    /// Later requests name the session.
    Persistent,
    /// No later request can name the session, but the client may expect its connection to be one.
    Unknown,
}

/// Dropping the last reference frees its state and rolls back its transactions.
pub trait Session: Any + Send + Sync {
    /// Whether a request may have another effect in this session than in a new one.
    fn has_state(&self) -> bool;

    /// Fails with `SessionLost` once the session is closed or has lost its state.
    fn check_usable(&self) -> Result<()>;

    /// Frees its state, rolls back its transactions, and makes every later request fail.
    fn close(&self);
}

/// The connection that a request came from. A gateway does not record it.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClientOrigin {
    pub address: Option<SocketAddr>,
    /// The number by which the PostgreSQL protocol names the connection.
    pub process_id: Option<i32>,
}

#[derive(Clone)]
pub struct RequestContext {
    pub origin: ClientOrigin,
    pub principal: Option<Principal>,
    /// Lets a limited token's request call DuckDB's catalog functions. Only for a query that a front
    /// end makes itself, and whose rows it filters.
    pub may_read_catalog: bool,
    pub session: Arc<dyn Session>,
    pub transaction_id: Option<TransactionId>,
    /// Makes a retry of an autocommit write or of a commit safe. Other requests ignore it.
    pub idempotency_key: Option<String>,
    /// The SQL and the parameters that the key covers, if a front end rewrites those that it executes.
    pub keyed_request: Option<Arc<(String, RecordBatch)>>,
    /// A snapshot id, tag or time, as the client wrote it.
    pub snapshot: Option<String>,
    /// Otherwise a query service runs the SQL on plain DuckDB, without any cache.
    pub may_reuse: bool,
    /// The rows that the SQL reads through `format_request_table`. Only a query service has them.
    pub input_tables: Vec<RecordBatch>,
}

impl RequestContext {
    /// `S` is the type that the caller's [`Backend::create_session`] returns.
    pub fn get_session<S: Session>(&self) -> &S {
        let session: &dyn Any = &*self.session;
        (session.downcast_ref()).expect("a backend receives only its own sessions")
    }
}

#[derive(Debug, Default)]
pub struct Reply {
    pub outcome: Outcome,
    /// The snapshot that was read. `None` on a gateway.
    pub snapshot_id: Option<SnapshotId>,
    /// `None` on a gateway, and for a statement that is not a query.
    pub execution: Option<ExecutionReport>,
}

/// How a query service has answered a query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExecutionReport {
    pub kind: ExecutionKind,
    /// Why it has reused less work than another kind would.
    pub reason: Option<Cow<'static, str>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExecutionKind {
    /// The whole result was cached.
    Cached,
    /// Cached partial results were merged.
    Incremental,
    /// DuckDB scanned all rows of the query.
    Full,
}

impl std::fmt::Display for ExecutionReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.kind.as_str())?;
        self.reason
            .iter()
            .try_for_each(|reason| write!(formatter, ": {reason}"))
    }
}

impl ExecutionReport {
    /// The start of its text, with `?` for each character that is not printable ASCII.
    pub(crate) fn format_header(&self) -> String {
        const MAX_CHARACTER_COUNT: usize = 500;
        let convert_character = |character| match character {
            ' '..='~' => character,
            _ => '?',
        };
        let text = self.to_string();
        let text = String::from_iter(
            text.chars()
                .take(MAX_CHARACTER_COUNT)
                .map(convert_character),
        );
        text.trim_end().to_owned()
    }
}

impl ExecutionKind {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Cached => "cached",
            Self::Incremental => "incremental",
            Self::Full => "full",
        }
    }
}

/// Snapshots with equal versions have equal definitions of all objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SchemaVersion {
    Digest([u8; 16]),
    /// The definitions could not be hashed.
    Snapshot(DatabaseId, SnapshotId),
}

/// Shared by the backend and the running requests with one idempotency key. It is notified when a
/// fence for that key has committed.
pub type KeyPin = Arc<tokio::sync::Notify>;

#[derive(Clone, Copy)]
pub enum KeyLifetime {
    /// `--idempotency-key-retention`.
    Retention,
    /// At least that, and until [`Backend::release_session_key`].
    Session,
}

/// The default methods are those of a read-only backend.
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    /// Called for each request that names no session, so it must be cheap.
    fn create_session(&self, scope: SessionScope) -> Arc<dyn Session>;

    /// Returns a number that no client can guess.
    fn generate_id(&self) -> u64;

    /// Whether a catalog listing for `principal` includes `table`.
    fn is_table_visible(&self, principal: &Principal, table: &TableName) -> bool;

    /// The limit for every statement, which the timeout of a token or a session can only lower.
    fn get_statement_timeout(&self) -> Option<Duration> {
        None
    }

    /// Binds `sql` without running it. A script of several statements has empty schemas.
    async fn describe(&self, context: &RequestContext, sql: &str) -> Result<Description>;

    /// Runs a statement, once for each row of `parameters`, or a script.
    async fn execute(
        &self,
        context: &RequestContext,
        sql: &str,
        parameters: Vec<RecordBatch>,
    ) -> Result<Reply>;

    async fn begin_transaction(&self, context: &RequestContext) -> Result<TransactionId>;

    /// Ends the transaction, also on an error. Returns `None` if it wrote nothing. `context` has the
    /// session that began the transaction, unless `transaction_id` is unknown.
    async fn commit_transaction(
        &self,
        context: &RequestContext,
        transaction_id: TransactionId,
    ) -> Result<Option<CommitSequence>>;

    /// Succeeds if `transaction_id` is unknown.
    async fn rollback_transaction(
        &self,
        context: &RequestContext,
        transaction_id: TransactionId,
    ) -> Result<()>;

    /// A commit of the transaction fails unless [`Self::finish_request`] has been called since.
    fn start_request(&self, _transaction_id: TransactionId) {}

    /// An `error` fails the transaction.
    async fn finish_request(&self, _transaction_id: TransactionId, _error: Option<RequestError>) {}

    /// Also returns the snapshot that a query with `context` would read. Its transaction keeps it.
    async fn get_schema_version(
        &self,
        _context: &RequestContext,
    ) -> Result<(SnapshotId, SchemaVersion)> {
        Err(RequestError::Invalid(
            "only a query service has schema versions".to_owned(),
        ))
    }

    /// Charges `size_bytes` of a front end's own memory to the token, until the result is dropped.
    fn reserve_memory(&self, _token_name: &str, _size_bytes: u64) -> Result<Box<dyn Any + Send>> {
        Ok(Box::new(()))
    }

    /// Passes a `CancelRequest` for an unknown connection to the other query services.
    async fn relay_cancellation(&self, _key: CancelKey) {}

    fn is_read_only(&self) -> bool {
        true
    }

    /// Writes all of the batches or none. Columns are matched by name.
    async fn ingest(
        &self,
        _context: &RequestContext,
        _target: IngestTarget,
        _schema: SchemaRef,
        _batches: BatchStream,
    ) -> Result<Outcome> {
        Err(RequestError::ReadOnly(
            "the query service is read-only: send the rows to a gateway".to_owned(),
        ))
    }

    /// The gateway term. Sessions and pending results do not outlast it.
    fn get_epoch(&self) -> Epoch {
        Epoch(0)
    }

    /// Commits an idempotency key without a write, unless it is committed already.
    async fn record_key(&self, _key: String, _lifetime: KeyLifetime) -> Result<()> {
        Ok(())
    }

    /// Whether `key` is committed with [`KeyLifetime::Session`].
    fn has_session_key(&self, _key: &str) -> bool {
        false
    }

    fn release_session_key(&self, _key: &str) {}

    fn generate_session_id(&self) -> u64 {
        self.generate_id()
    }

    /// Whether the session is older than a loss of keys, so that a missing key proves nothing.
    fn may_lack_session_keys(&self, _session_id: u64) -> bool {
        false
    }

    /// While fences may be lost, the start of the fence ids that were chosen after that loss.
    fn get_fence_prefix(&self) -> Option<String> {
        None
    }

    /// Keeps `key` from expiring until the result is dropped. Fails with `KeyExpired` if a commit of
    /// `key` within the last `age` may be forgotten already.
    fn pin_key(&self, _key: &str, _age: Duration) -> Result<KeyPin> {
        Ok(Arc::default())
    }

    /// Waits for running requests with `key`, and returns whether none has had an effect.
    async fn is_key_unused(&self, _context: &RequestContext, _key: &str) -> Result<bool> {
        Ok(true)
    }

    /// Whether an idempotency key is committed and has not expired.
    fn has_key(&self, _key: &str) -> bool {
        false
    }
}
