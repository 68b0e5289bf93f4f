//! Bounds the memory outside DuckDB's limit. DuckDB keeps about 50 KB for each row group that it
//! has written until the database is detached, so the engine reopens it now and then.
//!
//! A reopen also frees the rows that a failed DELETE has left marked: DuckDB marks a vector's rows
//! before it allocates their undo entry, and no rollback finds them if that fails.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use pagelayer_engine_protocol::types::{EngineError, EngineErrorKind, EngineResult, ErrorCause};
use parking_lot::{RwLock, RwLockReadGuard};

use crate::duckdb::Instance;
use crate::writer::indexes::rebind_indexes;

/// How long a reopen waits for the other connections' requests. The next checkpoint tries again.
const LOCK_TIMEOUT: Duration = Duration::from_millis(20);

pub struct Reopener {
    path: String,
    max_row_count: u64,
    /// Since the database was opened.
    written_row_count: AtomicU64,
    /// A request has run out of memory since the database was opened.
    may_have_marked_rows: AtomicBool,
    /// A later deletion has had a conflict, so a reopen is due.
    has_delete_conflict: AtomicBool,
    /// Shared by each connection that has a request, a transaction or a result in progress.
    use_lock: RwLock<()>,
}

pub type DatabaseUse<'a> = RwLockReadGuard<'a, ()>;

impl Reopener {
    pub fn new(path: &str, max_row_count: u64) -> Self {
        Self {
            path: path.to_owned(),
            max_row_count,
            written_row_count: AtomicU64::new(0),
            may_have_marked_rows: AtomicBool::new(false),
            has_delete_conflict: AtomicBool::new(false),
            use_lock: RwLock::new(()),
        }
    }

    pub fn start_use(&self) -> DatabaseUse<'_> {
        self.use_lock.read()
    }

    pub fn record_written_rows(&self, row_count: u64) {
        self.written_row_count
            .fetch_add(row_count, Ordering::Relaxed);
    }

    /// Call it before the request's [`DatabaseUse`] ends. It sets the cause of a conflict that a
    /// reopen may end.
    pub fn record_error(&self, error: &mut EngineError) {
        match error.kind {
            EngineErrorKind::ResourceExhausted => {
                self.may_have_marked_rows.store(true, Ordering::Relaxed)
            }
            EngineErrorKind::Conflict
                if error.message.contains("Conflict on tuple deletion")
                    && self.may_have_marked_rows.load(Ordering::Relaxed) =>
            {
                self.has_delete_conflict.store(true, Ordering::Relaxed);
                error.cause.get_or_insert(ErrorCause::MarkedRows);
                error.message += " A statement that ran out of memory may have left these rows marked: retry after a seal during which no transaction is open";
            }
            _ => {}
        }
    }

    /// Call it right after a checkpoint, when there is no WAL to replay. With `is_due`, the count
    /// of written rows is ignored. Returns whether it reopened.
    pub fn reopen_if_due(&self, instance: &Instance, is_due: bool) -> EngineResult<bool> {
        let is_due = is_due || self.has_delete_conflict.load(Ordering::Relaxed);
        if !is_due && self.written_row_count.load(Ordering::Relaxed) < self.max_row_count {
            return Ok(false);
        }
        let Some(_lock) = self.use_lock.try_write_for(LOCK_TIMEOUT) else {
            return Ok(false);
        };
        self.written_row_count.store(0, Ordering::Relaxed);
        self.may_have_marked_rows.store(false, Ordering::Relaxed);
        self.has_delete_conflict.store(false, Ordering::Relaxed);
        match instance
            .reattach(&self.path)
            .and_then(|()| rebind_indexes(instance))
        {
            Ok(()) => Ok(true),
            Err(error) => Err(EngineError::fatal(format!(
                "cannot reopen the database: {error}"
            ))),
        }
    }
}
