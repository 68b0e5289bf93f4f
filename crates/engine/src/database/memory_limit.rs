//! Keeps memory available for the work that must not fail (journal/statement-memory.md).
//!
//! DuckDB has one limit for all connections, and never evicts the pages of an index. A failed
//! allocation in a commit or a checkpoint invalidates the database, and one in a replay halts it.
//!
//! - Statements keep a quarter of the configured limit beside the indexes.
//! - No write to an indexed table starts while indexes take the whole configured limit. The next
//!   checkpoint releases their pages.
//! - No checkpoint releases the index of a temporary table, so writes to a large one stop at three quarters.
//! - A commit gets more memory than any statement, and a checkpoint or replay more than any commit.
//! - Beside statements that hold much memory, each commit and checkpoint raises the limit that it finds.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use pagelayer_engine_protocol::messages::SEAL_MEMORY_FACTOR;
use pagelayer_engine_protocol::types::{EngineError, EngineErrorKind, EngineResult, ErrorCause};
use parking_lot::Mutex;

use crate::duckdb::Instance;
use crate::memory::memory_ceiling::{Activity, AllocationPause, run_activity};

/// The sizes of the indexes, and of the running statements' operators. This connection exports a
/// HUGEINT as bytes.
const MEMORY_SQL: &str = "SELECT
    system.main.sum(memory_usage_bytes) FILTER (tag = 'ART_INDEX')::BIGINT,
    system.main.sum(memory_usage_bytes)
        FILTER (tag IN ('ALLOCATOR', 'COLUMN_DATA', 'HASH_TABLE', 'ORDER_BY', 'WINDOW'))::BIGINT
    FROM system.main.duckdb_memory()";
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(20);
/// A failed attempt to lower the limit evicts every page that it can.
const LOWERING_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The commit of a row can load one page of this size.
const INDEX_PAGE_BYTES: u64 = 256 << 10;
/// A statement that has exhausted the memory is likely to be repeated within this time.
const EXHAUSTION_PERIOD: Duration = Duration::from_secs(60);
const CONTROL_STATEMENT_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy)]
pub enum ReserveKind {
    /// A statement that reads no table, such as ROLLBACK, after another has exhausted the memory.
    ControlStatement,
    /// A seal beside open transactions.
    Seal,
    Commit,
    /// Also a replay.
    Checkpoint,
    /// A commit or a checkpoint beside a statement that may be about to reach the current limit, and
    /// the rollback of a write.
    Headroom,
}

struct LimitState {
    applied_bytes: u64,
    /// The limit that each [`MemoryReserve`] needs.
    reserved_bytes: Vec<u64>,
    headroom_count: usize,
    headroom_bytes: u64,
    lowering_failed_at: Option<Instant>,
}

pub struct MemoryLimit {
    instance: Instance,
    configured_bytes: u64,
    index_bytes: AtomicU64,
    operator_bytes: AtomicU64,
    measured_at: Mutex<Option<Instant>>,
    exhausted_at: Mutex<Option<Instant>>,
    /// A replay defers its index changes, so their size is unknown until a checkpoint.
    has_checkpointed: AtomicBool,
    state: Mutex<LimitState>,
}

/// Dropping it lowers the limit, as soon as the statements use less than that.
pub struct MemoryReserve<'a> {
    limit: &'a MemoryLimit,
    size_bytes: u64,
    /// The limit before it.
    previous_bytes: u64,
    /// For [`ReserveKind::Headroom`]. It ends after the limit is lowered again.
    pause: Option<AllocationPause>,
}

impl Drop for MemoryReserve<'_> {
    fn drop(&mut self) {
        let mut state = self.limit.state.lock();
        state.headroom_count -= usize::from(self.pause.is_some());
        let sizes = &mut state.reserved_bytes;
        let index = sizes.iter().position(|size| *size == self.size_bytes);
        sizes.swap_remove(index.expect("`reserve` has added the size"));
        self.limit.apply_limit(&mut state);
        // A statement that exceeds its own limit must not keep each further reserve too.
        let target_bytes = self.limit.compute_target(&state);
        if target_bytes <= self.previous_bytes && self.previous_bytes < state.applied_bytes {
            self.limit.set_limit(&mut state, self.previous_bytes);
        }
    }
}

#[expect(clippy::disallowed_methods, reason = "the engine is not simulated")]
fn read_clock() -> Instant {
    Instant::now()
}

fn is_within(time: Option<Instant>, duration: Duration) -> bool {
    time.is_some_and(|time| read_clock() - time < duration)
}

impl MemoryLimit {
    pub fn new(instance: &Instance, configured_bytes: u64) -> Self {
        Self {
            instance: instance.clone(),
            configured_bytes,
            index_bytes: AtomicU64::new(0),
            operator_bytes: AtomicU64::new(0),
            measured_at: Mutex::default(),
            exhausted_at: Mutex::default(),
            has_checkpointed: AtomicBool::new(false),
            state: Mutex::new(LimitState {
                applied_bytes: configured_bytes,
                reserved_bytes: Vec::new(),
                headroom_count: 0,
                headroom_bytes: 0,
                lowering_failed_at: None,
            }),
        }
    }

    pub fn reserve(&self, kind: ReserveKind) -> MemoryReserve<'_> {
        let mut state = self.state.lock();
        let size_bytes = match kind {
            ReserveKind::ControlStatement => {
                state.applied_bytes.saturating_add(CONTROL_STATEMENT_BYTES)
            }
            ReserveKind::Seal => self.configured_bytes.saturating_mul(SEAL_MEMORY_FACTOR),
            ReserveKind::Commit => (self.configured_bytes / 2).saturating_mul(5),
            ReserveKind::Checkpoint => self.configured_bytes.saturating_mul(3),
            // Overlapping commits share one increase.
            ReserveKind::Headroom if state.headroom_count > 0 => state.headroom_bytes,
            ReserveKind::Headroom => (state.applied_bytes.saturating_add(self.configured_bytes))
                .min(self.configured_bytes.saturating_mul(3)),
        };
        let is_headroom = matches!(kind, ReserveKind::Headroom);
        if is_headroom {
            (state.headroom_count, state.headroom_bytes) = (state.headroom_count + 1, size_bytes);
        }
        let previous_bytes = state.applied_bytes;
        state.reserved_bytes.push(size_bytes);
        self.apply_limit(&mut state);
        MemoryReserve {
            limit: self,
            size_bytes,
            previous_bytes,
            pause: is_headroom.then(AllocationPause::start),
        }
    }

    fn reserve_beside_statements(&self) -> Option<MemoryReserve<'_>> {
        self.update(false);
        let is_needed = self.operator_bytes.load(Relaxed) > self.configured_bytes / 16
            || is_within(*self.exhausted_at.lock(), EXHAUSTION_PERIOD);
        is_needed.then(|| self.reserve(ReserveKind::Headroom))
    }

    /// Each change of the limit empties the allocator's caches, so a checkpoint of small indexes
    /// takes no reserve.
    pub fn reserve_for_checkpoint(&self) -> Option<MemoryReserve<'_>> {
        (!self.has_checkpointed.load(Relaxed) || self.measure_indexes() > self.configured_bytes / 4)
            .then(|| self.reserve(ReserveKind::Checkpoint))
            .or_else(|| self.reserve_beside_statements())
    }

    pub fn record_checkpoint(&self) {
        self.has_checkpointed.store(true, Relaxed);
    }

    /// Call it before the commit of `row_count` changed rows. After an error, roll back.
    pub fn reserve_for_commit(
        &self,
        row_count: u64,
        writes_index: impl FnOnce() -> EngineResult<bool>,
    ) -> EngineResult<Option<MemoryReserve<'_>>> {
        let threshold_bytes = self.configured_bytes / 2;
        let index_bytes = self.index_bytes.load(Relaxed);
        let loaded_bytes = row_count.saturating_mul(INDEX_PAGE_BYTES);
        if index_bytes.saturating_add(loaded_bytes) <= threshold_bytes {
            return Ok(self.reserve_beside_statements());
        }
        let writes_index = writes_index()?;
        // The statements may have used the reserve of other work.
        self.check_indexes(self.configured_bytes + threshold_bytes, || Ok(writes_index))?;
        Ok((writes_index || index_bytes > threshold_bytes)
            .then(|| self.reserve(ReserveKind::Commit))
            .or_else(|| self.reserve_beside_statements()))
    }

    /// Call it before a statement that writes.
    pub fn admit_write(
        &self,
        writes_index: impl FnOnce() -> EngineResult<bool>,
    ) -> EngineResult<()> {
        self.check_indexes(self.configured_bytes, writes_index)
    }

    /// Call it before a statement that writes to a temporary table, and before its commit.
    pub fn admit_temporary_write(
        &self,
        writes_temporary_index: impl FnOnce() -> EngineResult<bool>,
    ) -> EngineResult<()> {
        let max_bytes = self.configured_bytes / 4 * 3;
        self.update(false);
        if !self.has_index_bytes(max_bytes) || !writes_temporary_index()? {
            return Ok(());
        }
        Err(EngineError {
            kind: EngineErrorKind::ResourceExhausted,
            cause: Some(ErrorCause::IndexMemory),
            message: format!(
                "keys and indexes take {} bytes of memory, and writes to indexed temporary tables stop at {max_bytes} bytes, three quarters of --engine-memory-limit: drop such tables (DROP INDEX releases nothing) or create them without keys, retry after the next seal, or raise the limit",
                self.index_bytes.load(Relaxed)
            ),
        })
    }

    fn has_index_bytes(&self, min_bytes: u64) -> bool {
        self.index_bytes.load(Relaxed) >= min_bytes && self.measure_indexes() >= min_bytes
    }

    fn check_indexes(
        &self,
        max_bytes: u64,
        writes_index: impl FnOnce() -> EngineResult<bool>,
    ) -> EngineResult<()> {
        if !self.has_index_bytes(max_bytes) || !writes_index()? {
            return Ok(());
        }
        Err(EngineError {
            kind: EngineErrorKind::ResourceExhausted,
            cause: Some(ErrorCause::IndexMemory),
            message: format!(
                "keys and indexes take {} bytes of memory, and --engine-memory-limit is {} bytes: retry after the next seal with fewer rows, or raise the limit",
                self.index_bytes.load(Relaxed),
                self.configured_bytes
            ),
        })
    }

    /// A checkpoint releases only the index pages that it writes. A reopen releases the others.
    pub fn is_reopen_due(&self) -> bool {
        self.measure_indexes() > self.configured_bytes / 2
    }

    /// Call it after each statement.
    pub fn update(&self, is_out_of_memory: bool) {
        if is_out_of_memory {
            *self.exhausted_at.lock() = Some(read_clock());
        }
        if is_out_of_memory || !is_within(*self.measured_at.lock(), MEASUREMENT_INTERVAL) {
            self.measure_indexes();
        }
    }

    /// Returns the memory that indexes take, and adapts the limit to it.
    pub fn measure_indexes(&self) -> u64 {
        *self.measured_at.lock() = Some(read_clock());
        let query = || {
            run_activity(Activity::Exempt, || {
                (self.instance.connect()?).query_strings::<2>(MEMORY_SQL, &[])
            })
        };
        let mut reserve = None;
        let result = query().or_else(|_| {
            reserve = Some(self.reserve(ReserveKind::ControlStatement));
            query()
        });
        if let Ok([sizes]) = result.as_deref() {
            let [index_bytes, operator_bytes] =
                sizes.each_ref().map(|size| size.parse().unwrap_or(0));
            self.index_bytes.store(index_bytes, Relaxed);
            self.operator_bytes.store(operator_bytes, Relaxed);
        }
        if let Some(mut state) = self.state.try_lock() {
            self.apply_limit(&mut state);
        }
        self.index_bytes.load(Relaxed)
    }

    fn compute_target(&self, state: &LimitState) -> u64 {
        let statement_bytes =
            compute_statement_limit(self.configured_bytes, self.index_bytes.load(Relaxed));
        (state.reserved_bytes.iter().copied()).fold(statement_bytes, u64::max)
    }

    fn apply_limit(&self, state: &mut LimitState) {
        let target_bytes = self.compute_target(state);
        if target_bytes == state.applied_bytes
            || (target_bytes < state.applied_bytes
                && is_within(state.lowering_failed_at, LOWERING_RETRY_DELAY))
        {
            return;
        }
        self.set_limit(state, target_bytes);
    }

    fn set_limit(&self, state: &mut LimitState, target_bytes: u64) {
        let set_limit = || (self.instance).set_option("memory_limit", &format!("{target_bytes}B"));
        match run_activity(Activity::Exempt, set_limit) {
            Ok(()) => state.applied_bytes = target_bytes,
            // The statements use more. A later call tries again.
            Err(_) => state.lowering_failed_at = Some(read_clock()),
        }
    }
}

/// It changes in steps of an eighth of `configured_bytes`.
fn compute_statement_limit(configured_bytes: u64, index_bytes: u64) -> u64 {
    let step_bytes = (configured_bytes / 8).max(1);
    let max_bytes = configured_bytes.saturating_mul(SEAL_MEMORY_FACTOR);
    ((index_bytes.div_ceil(step_bytes) + 2) * step_bytes).clamp(configured_bytes, max_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statements_keep_a_quarter_of_the_limit_beside_the_indexes() {
        let limits = [0, 600, 601, 800, 5000].map(|bytes| compute_statement_limit(800, bytes));
        assert_eq!(limits, [800, 800, 900, 1000, 1600]);
    }
}
