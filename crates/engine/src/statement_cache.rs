//! Keeps a connection's approved statements while the catalog that it sees is unchanged.
//!
//! - Every commit that may change the catalog runs while a [`CatalogChange`] exists.
//! - BEGIN takes the transaction's snapshot, so only the connection itself changes what it sees then.

use std::collections::BTreeMap;
use std::rc::Rc;

use parking_lot::Mutex;

const MAX_ENTRY_COUNT: usize = 64;
/// The newest statement is kept whatever its size, until its transaction ends.
const MAX_SQL_BYTES: usize = 256 << 10;

/// The number of started and of finished changes. The process has one database.
static CHANGE_COUNTS: Mutex<(u64, u64)> = Mutex::new((0, 0));

/// `None` during a change.
pub fn get_catalog_version() -> Option<u64> {
    let (started_count, finished_count) = *CHANGE_COUNTS.lock();
    (started_count == finished_count).then_some(started_count)
}

/// Counts also the changes that were rolled back, and those of temporary objects and settings.
pub fn count_finished_changes() -> u64 {
    CHANGE_COUNTS.lock().1
}

pub struct CatalogChange(());

impl CatalogChange {
    pub fn start() -> Self {
        CHANGE_COUNTS.lock().0 += 1;
        Self(())
    }
}

impl Drop for CatalogChange {
    fn drop(&mut self) {
        CHANGE_COUNTS.lock().1 += 1;
    }
}

pub struct StatementCache<T> {
    entries: BTreeMap<String, Rc<T>>,
    sql_bytes: usize,
    /// The version of the entries' catalog, if it has one.
    version: Option<u64>,
    has_uncommitted_change: bool,
}

impl<T> StatementCache<T> {
    pub fn new() -> Self {
        Self {
            entries: BTreeMap::new(),
            sql_bytes: 0,
            version: None,
            has_uncommitted_change: false,
        }
    }

    pub fn get(&self, sql: &str) -> Option<Rc<T>> {
        self.entries.get(sql).cloned()
    }

    pub fn insert(&mut self, sql: &str, entry: Rc<T>) {
        if self.entries.len() >= MAX_ENTRY_COUNT || self.sql_bytes > MAX_SQL_BYTES {
            self.reset(self.version);
        }
        self.sql_bytes += sql.len();
        self.entries.insert(sql.to_owned(), entry);
    }

    fn reset(&mut self, version: Option<u64>) {
        self.entries.clear();
        (self.sql_bytes, self.version) = (0, version);
    }

    /// Call it before each request outside a transaction, including BEGIN.
    pub fn refresh(&mut self) {
        let version = get_catalog_version();
        if version.is_none() || version != self.version {
            self.reset(version);
        }
    }

    /// Call it after BEGIN, whose snapshot may hold a change that `refresh` did not see.
    pub fn confirm_snapshot(&mut self) {
        if get_catalog_version() != self.version {
            self.reset(None);
        }
    }

    /// Call it before the connection changes the catalog or its settings, and keep the result meanwhile.
    pub fn start_change(&mut self, is_in_transaction: bool) -> Option<CatalogChange> {
        self.reset(None);
        self.has_uncommitted_change = is_in_transaction;
        (!is_in_transaction).then(CatalogChange::start)
    }

    /// Call it before COMMIT or ROLLBACK, and keep the result meanwhile.
    pub fn end_transaction(&mut self) -> Option<CatalogChange> {
        if self.sql_bytes > MAX_SQL_BYTES {
            self.reset(self.version);
        }
        self.has_uncommitted_change
            .then(|| self.start_change(false))?
    }
}
