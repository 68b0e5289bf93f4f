//! Keeps generated queries prepared, for all connections of a worker.
//!
//! - A query is used by one connection at a time. A concurrent call prepares a second copy.
//! - An idle query holds no rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::types::EngineResult;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::duckdb::{Connection, PreparedQuery};

/// Of DuckDB's memory limit, which does not count plans.
const MEMORY_SHARE_DIVISOR: u64 = 4;
/// A connection and a small plan.
const QUERY_OVERHEAD_BYTES: u64 = 48 << 10;
/// A plan and its syntax tree, for each byte of SQL.
const PLAN_BYTES_PER_SQL_BYTE: u64 = 48;

#[derive(PartialEq, Eq, Hash)]
struct Key {
    sql: String,
    settings: Arc<[String]>,
    input_schemas: Vec<SchemaRef>,
}

impl Key {
    fn estimate_size_bytes(&self) -> u64 {
        QUERY_OVERHEAD_BYTES + PLAN_BYTES_PER_SQL_BYTE * self.sql.len() as u64
    }
}

/// A query that a connection has taken from the pool.
pub struct PooledQuery {
    key: Arc<Key>,
    pub query: PreparedQuery,
}

/// Removes the least recently used values beyond a capacity.
struct Pool<T> {
    use_numbers: FxHashMap<Arc<Key>, Vec<u64>>,
    by_use_number: BTreeMap<u64, (Arc<Key>, T)>,
    next_use_number: u64,
    size_bytes: u64,
}

impl<T> Default for Pool<T> {
    fn default() -> Self {
        Self {
            use_numbers: FxHashMap::default(),
            by_use_number: BTreeMap::new(),
            next_use_number: 0,
            size_bytes: 0,
        }
    }
}

impl<T> Pool<T> {
    fn take_value(&mut self, key: &Key) -> Option<(Arc<Key>, T)> {
        let use_number = *self.use_numbers.get(key)?.last()?;
        self.remove_value(use_number)
    }

    fn remove_value(&mut self, use_number: u64) -> Option<(Arc<Key>, T)> {
        let (key, value) = self.by_use_number.remove(&use_number)?;
        let use_numbers = self.use_numbers.get_mut(&key)?;
        use_numbers.retain(|other| *other != use_number);
        if use_numbers.is_empty() {
            self.use_numbers.remove(&key);
        }
        self.size_bytes -= key.estimate_size_bytes();
        Some((key, value))
    }

    /// Returns the evicted values.
    fn insert_value(&mut self, key: Arc<Key>, value: T, capacity_bytes: u64) -> Vec<T> {
        self.next_use_number += 1;
        self.size_bytes += key.estimate_size_bytes();
        (self.use_numbers.entry(key.clone()).or_default()).push(self.next_use_number);
        (self.by_use_number).insert(self.next_use_number, (key, value));
        let mut evicted = Vec::new();
        while self.size_bytes > capacity_bytes
            && let Some((&oldest, _)) = self.by_use_number.first_key_value()
        {
            evicted.extend(self.remove_value(oldest).map(|(_, value)| value));
        }
        evicted
    }
}

#[derive(Default)]
pub struct PreparedQueries(Mutex<Pool<PreparedQuery>>);

impl PreparedQueries {
    /// `connect` returns a new connection that has `settings`.
    pub fn take_or_prepare(
        &self,
        sql: String,
        settings: &Arc<[String]>,
        inputs: &[Rows],
        connect: impl FnOnce() -> EngineResult<Connection>,
    ) -> EngineResult<PooledQuery> {
        let key = Key {
            sql,
            settings: settings.clone(),
            input_schemas: Vec::from_iter(inputs.iter().map(|rows| rows.schema.clone())),
        };
        if let Some((key, query)) = self.0.lock().take_value(&key) {
            return Ok(PooledQuery { key, query });
        }
        Ok(PooledQuery {
            query: PreparedQuery::new(connect()?, &key.sql, inputs)?,
            key: Arc::new(key),
        })
    }

    /// Its result must have ended.
    pub fn release_query(&self, PooledQuery { key, query }: PooledQuery, memory_limit_bytes: u64) {
        query.clear_inputs();
        let capacity_bytes = memory_limit_bytes / MEMORY_SHARE_DIVISOR;
        let evicted = self.0.lock().insert_value(key, query, capacity_bytes);
        drop(evicted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(sql: &str) -> Arc<Key> {
        Arc::new(Key {
            sql: sql.to_owned(),
            settings: Arc::default(),
            input_schemas: Vec::new(),
        })
    }

    #[test]
    fn pool_keeps_copies_and_evicts_the_least_recently_used() {
        let (mut pool, [first, second]) = (Pool::default(), ["a", "b"].map(create_key));
        let capacity_bytes = 3 * first.estimate_size_bytes();
        for (key, value) in [(&first, 1), (&first, 2), (&second, 3)] {
            assert!(
                pool.insert_value(key.clone(), value, capacity_bytes)
                    .is_empty()
            );
        }
        assert_eq!(pool.insert_value(second.clone(), 4, capacity_bytes), [1]);
        let mut take = |key| pool.take_value(key).map(|(_, value)| value);
        assert_eq!([take(&first), take(&first)], [Some(2), None]);
        assert_eq!([take(&second), take(&second)], [Some(4), Some(3)]);
        assert!(pool.size_bytes == 0 && pool.use_numbers.is_empty());
    }
}
