//! Keeps the rows of the catalog's relations, for each schema version and grant.
//!
//! - A relation is computed at its first use, once, by the engine of any snapshot with that version.
//! - No row describes an object outside the grant, because all derive from [`VISIBLE_OBJECTS`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch};
use futures::TryStreamExt;
use futures::future::BoxFuture;
use pagelayer_core::SnapshotId;
use pagelayer_engine_protocol::types::TableName;
use pagelayer_rpc::Principal;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::definitions::RELATIONS;
use super::empty_results::EmptyResults;
use super::inputs::{attach_relations, list_relations};
use super::session_state::SessionState;
use crate::postgres::error::Result;
use crate::{Backend, Grant, RequestContext, SchemaVersion, SessionScope};

const VISIBLE_OBJECTS: &str = "_pg_visible_objects";
/// The most recently used catalog is kept whatever its size.
const MAX_SIZE_BYTES: usize = 256 << 20;
const MAX_CATALOG_COUNT: usize = 256;

/// The relations that do not depend on the session.
struct Catalog {
    relations: BTreeMap<&'static str, OnceCell<RecordBatch>>,
    size_bytes: AtomicUsize,
    empty_results: Arc<EmptyResults>,
}

/// The schema version, and the patterns of the grant.
type CatalogKey = (SchemaVersion, Option<Vec<String>>);

/// The most recently used is first.
#[derive(Default)]
pub struct CatalogStore(Mutex<VecDeque<(CatalogKey, Arc<Catalog>)>>);

impl CatalogStore {
    fn get_or_create(&self, key: CatalogKey) -> Arc<Catalog> {
        let mut entries = self.0.lock();
        let index = entries.iter().position(|(other, _)| *other == key);
        let entry = index
            .and_then(|index| entries.remove(index))
            .unwrap_or_else(|| {
                // Sessions on an old snapshot may need one earlier version, but rarely more.
                let mut version_count = 0;
                entries.retain(|((_, grant), _)| {
                    version_count += usize::from(*grant == key.1);
                    *grant != key.1 || version_count == 1
                });
                let cells = RELATIONS.keys().map(|name| (&**name, OnceCell::new()));
                (
                    key,
                    Arc::new(Catalog {
                        relations: cells.collect(),
                        size_bytes: AtomicUsize::new(0),
                        empty_results: Arc::default(),
                    }),
                )
            });
        let mut size_bytes = entry.1.size_bytes.load(Ordering::Relaxed);
        entries.truncate(MAX_CATALOG_COUNT - 1);
        entries.retain(|(_, catalog)| {
            size_bytes += catalog.size_bytes.load(Ordering::Relaxed);
            size_bytes <= MAX_SIZE_BYTES
        });
        entries.push_front(entry);
        entries[0].1.clone()
    }
}

/// The columns of one reply share a buffer, so their capacities would count it repeatedly.
fn measure_bytes(batch: &RecordBatch) -> usize {
    (batch.columns().iter())
        .flat_map(|column| column.to_data().get_slice_memory_size())
        .sum()
}

fn depends_on_session(name: &str) -> bool {
    let relation = RELATIONS.get(name);
    relation.is_none_or(|relation| {
        list_relations(&relation.sql)
            .into_iter()
            .any(depends_on_session)
    })
}

/// Provides the relations of one query.
pub struct RelationLoader<'a> {
    backend: &'a dyn Backend,
    session: &'a SessionState,
    snapshot_id: SnapshotId,
    catalog: Arc<Catalog>,
}

impl<'a> RelationLoader<'a> {
    /// Uses the snapshot that a query with `context` reads.
    pub async fn start(
        store: &CatalogStore,
        backend: &'a dyn Backend,
        context: &RequestContext,
        session: &'a SessionState,
    ) -> Result<Self> {
        let (snapshot_id, version) = backend.get_schema_version(context).await?;
        let grant = Grant::new(Some(&session.principal), &session.database_name);
        let catalog = store.get_or_create((version, grant.list_patterns()));
        Ok(Self {
            backend,
            session,
            snapshot_id,
            catalog,
        })
    }

    pub fn get_empty_results(&self) -> Arc<EmptyResults> {
        self.catalog.empty_results.clone()
    }

    pub async fn load_relations(
        &self,
        names: Vec<&'static str>,
    ) -> Result<Vec<(&'static str, RecordBatch)>> {
        let mut relations = Vec::new();
        for name in names {
            relations.push((name, self.load_relation(name).await?));
        }
        Ok(relations)
    }

    fn load_relation(&self, name: &'static str) -> BoxFuture<'_, Result<RecordBatch>> {
        Box::pin(async move {
            if let Some(batch) = self.session.create_relation(name) {
                return Ok(batch);
            }
            let cell = &self.catalog.relations[name];
            if !cell.initialized() && depends_on_session(name) {
                return self.compute_relation(name).await;
            }
            let compute = async || {
                metrics::counter!("pagelayer_query_catalog_builds_total").increment(1);
                let batch = self.compute_relation(name).await?;
                (self.catalog.size_bytes).fetch_add(measure_bytes(&batch), Ordering::Relaxed);
                Ok(batch)
            };
            cell.get_or_try_init(compute).await.cloned()
        })
    }

    async fn compute_relation(&self, name: &str) -> Result<RecordBatch> {
        let sql = &RELATIONS[name].sql;
        let relations = self.load_relations(list_relations(sql)).await?;
        let (sql, input_tables) = attach_relations(sql, relations, false)?;
        // The query is charged to the token but runs without its grant, so no text or state of the
        // client's session may affect it.
        let context = RequestContext {
            // The service would run it again on each snapshot, as a frequent query.
            may_reuse: false,
            origin: Default::default(),
            principal: Some(Principal {
                allowed_tables: None,
                statement_timeout: None,
                ..self.session.principal.clone()
            }),
            may_read_catalog: false,
            session: self.backend.create_session(SessionScope::Request),
            transaction_id: None,
            idempotency_key: None,
            snapshot: Some(self.snapshot_id.0.to_string()),
            input_tables,
            keyed_request: None,
        };
        let reply = self.backend.execute(&context, &sql, Vec::new()).await?;
        let rows = reply.outcome.rows.expect("a definition is a query");
        let batch = concat_batches(&rows.schema, &rows.batches.try_collect::<Vec<_>>().await?)?;
        match name {
            VISIBLE_OBJECTS => self.remove_hidden_objects(&batch),
            _ => Ok(batch),
        }
    }

    /// The row of a schema has no table name. A limited token sees `main` and its tables' schemas.
    fn remove_hidden_objects(&self, objects: &RecordBatch) -> Result<RecordBatch> {
        let SessionState {
            principal,
            database_name,
            ..
        } = self.session;
        if principal.allowed_tables.is_none() {
            return Ok(objects.clone());
        }
        let [schemas, tables] = ["_schema", "_table"].map(|name| objects[name].as_string::<i32>());
        let names =
            (0..objects.num_rows()).map(|index| (schemas.value(index), tables.value(index)));
        let mut visible_names = BTreeSet::from([("main", "")]);
        for (schema, table) in names.clone().filter(|(_, table)| !table.is_empty()) {
            if (self.backend)
                .is_table_visible(principal, &TableName::new(database_name, schema, table))
            {
                visible_names.extend([(schema, table), (schema, "")]);
            }
        }
        let mask = Vec::from_iter(names.map(|name| visible_names.contains(&name)));
        Ok(filter_record_batch(objects, &BooleanArray::from(mask))?)
    }
}
