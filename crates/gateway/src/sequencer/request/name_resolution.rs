//! Makes a commit's fingerprint cover how the names of its transaction have resolved.
//!
//! Two attempts with the same text and values are the same request if their writes have had the same
//! search paths, or the same bound plans. Only the first holds after an attempt has changed the catalog.

use crate::engine::{StatementAnalysis, StatementKind, TableReference};
use crate::sequencer::commit::{AcceptedAttempts, RANDOM_KEY_PREFIX, ValuesHash};
use crate::sequencer::error::Result;
use crate::sequencer::rows::combine_hashes;
use crate::sequencer::session::ConnectionLease;

const SEARCH_PATH_SQL: &str = "SELECT unnest(system.main.current_schemas(false))";

/// The `values_hash` of each method covers the transaction up to the added operation.
#[derive(Default)]
pub struct NameResolution {
    /// The hash of the connection's search path, if it is known.
    current_path_hash: Option<u64>,
    /// 0 while all names have resolved as in a session without state.
    paths_hash: u64,
    bindings_hash: u64,
    has_statement: bool,
    /// Covers the queries that use a sequence, whose commit records a key too.
    pub sequence_queries_hash: Option<u64>,
}

impl NameResolution {
    /// Call it before each statement is planned.
    pub async fn load_search_path(&mut self, lease: &mut ConnectionLease) -> Result<()> {
        if self.current_path_hash.is_none() && lease.has_state() {
            self.current_path_hash = Some(hash_schemas(&query_search_path(lease).await?));
        }
        Ok(())
    }

    pub fn add_statement(&mut self, values_hash: u64, analysis: &StatementAnalysis) {
        let path_hash = self.current_path_hash.unwrap_or(0);
        if analysis.kind == StatementKind::Session {
            self.current_path_hash = None;
        }
        if analysis.kind == StatementKind::Query && analysis.uses_sequences {
            let hashes = self.sequence_queries_hash.into_iter().chain([values_hash]);
            self.sequence_queries_hash = Some(combine_hashes("", hashes));
        }
        // The values' hash of release 0.3.0 omits such a query, so both proofs must cover it.
        if analysis.kind == StatementKind::Query && analysis.sets_sequences {
            self.paths_hash = combine_hashes("", [self.paths_hash, values_hash, path_hash]);
            self.bindings_hash = combine_hashes("", [self.bindings_hash, values_hash, path_hash]);
        }
        // A retry in the same session repeats a `USE` under the path that the first one has set.
        let is_setting = analysis.kind == StatementKind::Session && analysis.read_tables.is_empty();
        if analysis.kind != StatementKind::Query && !is_setting {
            self.add_path(values_hash, path_hash);
            self.bindings_hash = combine_hashes("", [self.bindings_hash, analysis.binding_hash]);
            self.has_statement = true;
        }
    }

    /// `table` is the client's name for an ingest's table, which is in `schema`.
    pub fn add_load(&mut self, values_hash: u64, table: &TableReference, schema: &str) {
        let schema = schema.to_ascii_lowercase();
        self.bindings_hash = combine_hashes(&schema, [self.bindings_hash]);
        let is_qualified =
            (table.schema.as_ref()).is_some_and(|name| name.eq_ignore_ascii_case(&schema));
        if !is_qualified && schema != "main" {
            self.add_path(values_hash, hash_schemas(&[schema]));
        }
    }

    fn add_path(&mut self, values_hash: u64, path_hash: u64) {
        if path_hash != 0 {
            self.paths_hash = combine_hashes("", [self.paths_hash, values_hash, path_hash]);
        }
    }

    /// The hash of the whole transaction, for its commit with `key`.
    pub fn to_values_hash(&self, key: &str, values_hash: u64) -> ValuesHash {
        if key.starts_with(RANDOM_KEY_PREFIX) {
            return values_hash.into();
        }
        ValuesHash {
            values: values_hash,
            schemas_hash: self.paths_hash,
            bindings_hash: self.has_statement.then_some(self.bindings_hash),
            may_depend_on_session: self.paths_hash != 0,
            accepted_attempts: AcceptedAttempts::None,
        }
    }
}

/// The search path without `main`, which ends every one.
pub async fn query_search_path(lease: &mut ConnectionLease) -> Result<Vec<String>> {
    let mut schemas = lease.query_strings::<1>(SEARCH_PATH_SQL).await?.concat();
    schemas.pop_if(|schema| schema.eq_ignore_ascii_case("main"));
    Ok(schemas)
}

pub fn hash_schemas(schemas: &[String]) -> u64 {
    match schemas {
        [] => 0,
        _ => combine_hashes(&format!("{schemas:?}").to_ascii_lowercase(), []),
    }
}
