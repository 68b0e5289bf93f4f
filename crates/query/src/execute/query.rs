//! A client's SQL text, with all that determines its result and its authorization.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::ipc::writer::StreamWriter;
use async_trait::async_trait;
use pagelayer_analysis::TimeRange;
use pagelayer_core::Timestamp;
use pagelayer_frontend::{Grant, Result};
use pagelayer_reuse::{TableVersion, Template};

use crate::cache::QueryKey;
use crate::engines::Settings;
use crate::template::hash_template;

#[derive(Clone)]
pub struct Query {
    pub key: Arc<QueryKey>,
    pub parameters: Option<RecordBatch>,
    pub grant: Grant,
    /// Otherwise it runs on plain DuckDB, without any cache.
    pub may_reuse: bool,
    /// They are not in the key, so a query that has any is neither cached nor warmed.
    pub input_tables: Vec<RecordBatch>,
    /// Equal for queries that differ only in literals.
    pub template_hash: u64,
    /// Belongs to one request.
    pub shared_work: Option<Arc<dyn SharedWork>>,
}

/// What a request gets from other query services.
#[async_trait]
pub trait SharedWork: Send + Sync {
    /// The time on the service that has forwarded the query, if one has.
    fn get_forwarding_time(&self) -> Option<Timestamp>;

    /// Call it before the query reads this host's clock.
    async fn prepare_clock_read(&self);

    /// May add partial results to `template`, for the rows of `tables` in `times`.
    async fn copy_partials(
        &self,
        template: &Arc<Template>,
        tables: &[TableVersion],
        times: TimeRange,
    );
}

impl Query {
    /// Whether any cache may have work for it.
    pub fn can_reuse(&self) -> bool {
        self.may_reuse && self.input_tables.is_empty()
    }

    pub fn get_forwarding_time(&self) -> Option<Timestamp> {
        self.shared_work.as_ref()?.get_forwarding_time()
    }

    pub fn new(
        sql: String,
        settings: Settings,
        parameters: Option<RecordBatch>,
        grant: Grant,
    ) -> Result<Self> {
        let mut encoded_parameters = Vec::new();
        if let Some(batch) = &parameters {
            StreamWriter::try_new(&mut encoded_parameters, batch.schema_ref())?.write(batch)?;
        }
        let key = Arc::new(QueryKey {
            sql,
            settings,
            parameters: encoded_parameters,
            allowed_tables: grant.list_patterns(),
        });
        Ok(Self {
            template_hash: hash_template(&key.sql),
            key,
            parameters,
            grant,
            may_reuse: true,
            shared_work: None,
            input_tables: Vec::new(),
        })
    }
}
