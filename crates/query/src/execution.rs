//! Runs one statement on one snapshot.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use arrow::ipc::writer::StreamWriter;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::reader::*;
use pagelayer_frontend::Grant;
use pagelayer_frontend::{Description, RequestError, Result};
use tokio::time::Instant;

use crate::cache::{CachedResult, QueryKey, is_small_enough};
use crate::database::{Database, Snapshot};
use crate::instance::{Connection, Settings};

#[derive(Clone)]
pub struct Query {
    pub key: Arc<QueryKey>,
    parameters: Option<RecordBatch>,
    grant: Grant,
}

/// The first rows of a result.
#[derive(Default)]
pub struct Output {
    pub rows: Option<Rows>,
    /// Has the remaining rows.
    pub connection: Option<Connection>,
    pub is_reusable: bool,
}

/// What the engine says of a text.
pub enum Classification {
    Statement(ReaderStatementKind),
    Script(Vec<String>),
}

pub enum Attempt {
    Answered(Output),
    /// The text is not a single query, and has not run.
    Classified(Classification, Connection),
}

pub fn create_reply_error(reply: ReaderReply) -> RequestError {
    RequestError::Unavailable(format!("the engine sent an unexpected reply: {reply:?}"))
}

/// Returns the next rows, if the statement has any, and whether they are the last.
pub async fn request_rows(
    connection: &mut Connection,
    request: ReaderRequest,
    parameters: Option<RecordBatch>,
) -> Result<(Option<Rows>, bool)> {
    match connection.call(request, parameters).await? {
        (ReaderReply::Rows { is_complete }, mut streams) => Ok((streams.pop(), is_complete)),
        (reply, _) => Err(create_reply_error(reply)),
    }
}

pub async fn describe_statement(
    sql: &str,
    classification: &Classification,
    connection: &mut Connection,
) -> Result<Description> {
    let mut description = Description {
        parameter_schema: Arc::new(Schema::empty()),
        result_schema: Arc::new(Schema::empty()),
        is_query: false,
        may_write: false,
        returns_rows: false,
    };
    if let Classification::Statement(_) = classification
        && let (ReaderReply::Statement(statement), schemas) = connection
            .call(ReaderRequest::Describe(sql.to_owned()), None)
            .await?
        && let (Some(analysis), [parameters, result]) = (statement.analysis, &schemas[..])
    {
        description.parameter_schema = parameters.schema.clone();
        description.result_schema = result.schema.clone();
        description.is_query = !analysis.writes_or_changes_state();
        description.returns_rows = analysis.returns_rows;
    }
    Ok(description)
}

impl Query {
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
            key,
            parameters,
            grant,
        })
    }

    /// Applies the guard and the token's limits.
    pub async fn classify(&self, connection: &mut Connection) -> Result<Classification> {
        let request = ReaderRequest::Classify {
            sql: self.key.sql.clone(),
            needs_analysis: self.key.allowed_tables.is_some(),
        };
        match connection.call(request, None).await?.0 {
            ReaderReply::Statement(statement) => {
                if let Some(analysis) = &statement.analysis {
                    self.grant.check_analysis(analysis)?;
                }
                Ok(Classification::Statement(statement.kind))
            }
            ReaderReply::Script(statements) => Ok(Classification::Script(statements)),
            reply => Err(create_reply_error(reply)),
        }
    }

    /// Like `classify`, on a pooled connection.
    pub async fn connect_and_classify(
        &self,
        database: &Database,
        snapshot: &Arc<Snapshot>,
    ) -> Result<(Classification, Connection)> {
        let attempt = async || {
            let latest_id = database.follower.get_known_latest();
            let instance = database.instances.get_or_start(snapshot, latest_id)?;
            let mut connection = instance.connect(&self.key.settings).await?;
            Ok((self.classify(&mut connection).await?, connection))
        };
        match attempt().await {
            // The engine had exited before this query ran.
            Err(RequestError::Unavailable(_)) if snapshot.check_lease().await.is_ok() => {
                attempt().await
            }
            result => result,
        }
    }

    /// Runs a classified statement, and fetches its rows while `can_buffer` holds for them. Also
    /// returns whether they are complete.
    pub async fn run(
        &self,
        connection: &mut Connection,
        can_buffer: impl Fn(&Rows) -> bool,
    ) -> Result<(Option<Rows>, bool)> {
        let request = ReaderRequest::Run(self.key.sql.clone());
        let (mut rows, mut is_complete) =
            request_rows(connection, request, self.parameters.clone()).await?;
        while !is_complete && let Some(rows) = rows.as_mut().filter(|rows| can_buffer(rows)) {
            let next_rows;
            (next_rows, is_complete) = request_rows(connection, ReaderRequest::Fetch, None).await?;
            rows.batches
                .extend(next_rows.into_iter().flat_map(|rows| rows.batches));
        }
        Ok((rows, is_complete))
    }

    /// Answers a single query, from the cache if possible. The caller has checked the lease.
    pub async fn try_answer(
        &self,
        database: &Database,
        snapshot: &Arc<Snapshot>,
        is_from_client: bool,
    ) -> Result<Attempt> {
        let record_use = |counter_name: &'static str, template_hash, is_cached| {
            if is_from_client {
                metrics::counter!(counter_name).increment(1);
                database
                    .frequent_queries
                    .record_use(snapshot.id, self, template_hash, is_cached);
            }
        };
        let mut reservation = None;
        if database.cache.is_enabled() {
            match database.cache.get_or_reserve(snapshot.id, &self.key).await {
                Ok(result) => {
                    database.instances.record_use(snapshot.id);
                    record_use(
                        "pagelayer_query_cache_hits_total",
                        result.template_hash,
                        true,
                    );
                    return Ok(Attempt::Answered(Output {
                        rows: Some(Rows::clone(&result.rows)),
                        ..Output::default()
                    }));
                }
                Err(guard) => reservation = Some(guard),
            }
        }
        let (classification, mut connection) =
            self.connect_and_classify(database, snapshot).await?;
        let Classification::Statement(ReaderStatementKind::Query {
            is_deterministic,
            template_hash,
        }) = classification
        else {
            return Ok(Attempt::Classified(classification, connection));
        };
        let reservation = reservation.filter(|_| is_deterministic);
        let (started_at, is_cacheable) = (Instant::now(), reservation.is_some());
        let can_cache = |rows: &Rows| is_cacheable && is_small_enough(rows);
        let (rows, is_complete) = self.run(&mut connection, can_cache).await?;
        let cached_rows = rows.as_ref().filter(|rows| is_complete && can_cache(rows));
        record_use(
            "pagelayer_query_cache_misses_total",
            template_hash,
            cached_rows.is_some(),
        );
        database
            .frequent_queries
            .record_duration(template_hash, started_at.elapsed());
        if let Some((reservation, rows)) = reservation.zip(cached_rows) {
            // It fails if the snapshot's entries were removed meanwhile.
            let _ = reservation.insert(CachedResult {
                rows: Arc::new(rows.clone()),
                template_hash,
            });
        }
        let mut connection = Some(connection);
        if let Some(connection) = connection.take_if(|_| is_complete) {
            connection.release();
        }
        Ok(Attempt::Answered(Output {
            rows,
            connection,
            is_reusable: true,
        }))
    }
}
