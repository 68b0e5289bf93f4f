//! The backend of the Flight SQL, HTTP and PostgreSQL front ends.

use std::any::Any;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use async_trait::async_trait;
use pagelayer_client::Cluster;
use pagelayer_core::{CommitSequence, SnapshotId};
use pagelayer_engine_protocol::types::TableName;
use pagelayer_frontend::Grant;
use pagelayer_frontend::{
    Backend, Description, Outcome, Reply, RequestContext, Result, SchemaVersion, Session,
    SessionScope, TransactionId,
};
use pagelayer_rpc::Principal;
use pagelayer_rpc::protocol::metadata::CancelKey;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::cancel_relay::send_cancellation;
use crate::database::Database;
use crate::options::Options;
use crate::registry::{ActivityKind, ActivityOutcome, Registry};
use crate::session::{ClientMemory, QuerySession, Request, ResultBuffers, Statement};
use crate::sharing::Peers;
use crate::snapshot::convert_client_error;
use crate::stages::time_request;
use crate::statistics::Statistics;
use crate::token_expiry::TokenExpiry;

const EXPIRY_INTERVAL: Duration = Duration::from_millis(500);

pub struct QueryService {
    cluster: Cluster,
    database_name: String,
    options: Arc<Options>,
    /// Replaced when the name denotes another database.
    database: Mutex<Option<(Arc<Database>, AbortOnDropHandle<()>)>>,
    pub registry: Arc<Registry>,
    pub peers: Arc<Peers>,
    pub token_expiry: TokenExpiry,
    results: ResultBuffers,
    client_memory: ClientMemory,
    /// The sessions that may outlast a request, by address.
    sessions: Mutex<BTreeMap<usize, Weak<QuerySession>>>,
}

impl QueryService {
    pub fn new(
        cluster: Cluster,
        database_name: String,
        options: Options,
        peers: Arc<Peers>,
    ) -> Self {
        let random_number = cluster.context().environment.random_u64();
        Self {
            registry: Registry::new(
                random_number,
                options.max_queries_per_token.get(),
                Statistics::new(options.slow_query_threshold),
            ),
            results: ResultBuffers::new(&options),
            client_memory: ClientMemory::new(&options),
            token_expiry: TokenExpiry::new(cluster.clone()),
            cluster,
            peers,
            database_name,
            options: Arc::new(options),
            database: Mutex::default(),
            sessions: Mutex::default(),
        }
    }

    pub async fn expire_idle_state(&self) -> Infallible {
        loop {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            self.sessions.lock().retain(|_, session| {
                let session = session.upgrade();
                session
                    .inspect(|session| session.expire_idle_state(&self.options))
                    .is_some()
            });
        }
    }

    fn register_session(&self, session: &Arc<QuerySession>) {
        (self.sessions.lock()).insert(Arc::as_ptr(session).addr(), Arc::downgrade(session));
    }

    pub async fn get_database(&self) -> Result<Arc<Database>> {
        let name = &self.database_name;
        let id = (self.cluster.find_database(name).await).map_err(convert_client_error)?;
        let mut slot = self.database.lock();
        slot.take_if(|(database, _)| database.id != id);
        let (database, _) = slot.get_or_insert_with(|| {
            let database = Arc::new(Database::new(
                self.cluster.clone(),
                id,
                name.clone(),
                self.options.clone(),
                self.peers.clone(),
            ));
            (
                database.clone(),
                AbortOnDropHandle::new(tokio::spawn(database.run())),
            )
        });
        Ok(database.clone())
    }

    pub fn register_statement(
        &self,
        kind: ActivityKind,
        context: &RequestContext,
        sql: &str,
    ) -> Result<Statement> {
        Statement::register(&self.registry, &self.options, kind, context, sql)
    }

    async fn start_request<'a>(
        &'a self,
        database: &'a Database,
        context: &'a RequestContext,
        statement: &'a Statement,
    ) -> Result<Request<'a>> {
        (self.token_expiry)
            .check_principal(context.principal.as_ref())
            .await?;
        let grant = (self.get_grant(context.principal.as_ref()))
            .with_catalog_access(context.may_read_catalog);
        Request::start(
            database,
            context,
            grant,
            &self.registry,
            &statement.activity,
        )
        .await
    }

    pub fn get_grant(&self, principal: Option<&Principal>) -> Grant {
        Grant::new(principal, &self.database_name)
    }
}

#[async_trait]
impl Backend for QueryService {
    fn create_session(&self, scope: SessionScope) -> Arc<dyn Session> {
        let session = Arc::new(QuerySession::new(scope, self.client_memory.clone()));
        if scope == SessionScope::Persistent {
            self.register_session(&session);
        }
        session
    }

    fn generate_id(&self) -> u64 {
        self.cluster.context().environment.random_u64()
    }

    fn get_statement_timeout(&self) -> Option<Duration> {
        Some(self.options.statement_timeout)
    }

    fn reserve_memory(&self, token_name: &str, size_bytes: u64) -> Result<Box<dyn Any + Send>> {
        Ok(Box::new(self.client_memory.charge(token_name, size_bytes)?))
    }

    async fn relay_cancellation(&self, key: CancelKey) {
        send_cancellation(&self.cluster, key).await;
    }

    fn is_table_visible(&self, principal: &Principal, table: &TableName) -> bool {
        self.get_grant(Some(principal))
            .check_tables([table])
            .is_ok()
    }

    async fn get_schema_version(
        &self,
        context: &RequestContext,
    ) -> Result<(SnapshotId, SchemaVersion)> {
        let statement = self.register_statement(ActivityKind::Description, context, "")?;
        let read_version = async {
            let database = self.get_database().await?;
            let snapshot = (self.start_request(&database, context, &statement).await?)
                .pin_snapshot()
                .await?;
            let fallback = SchemaVersion::Snapshot(database.id, snapshot.id);
            let digest = snapshot.get_catalog_digest().await.map(|digest| digest.0);
            Ok((snapshot.id, digest.map_or(fallback, SchemaVersion::Digest)))
        };
        statement.run_cancellable(read_version).await
    }

    async fn describe(&self, context: &RequestContext, sql: &str) -> Result<Description> {
        let statement = self.register_statement(ActivityKind::Description, context, sql)?;
        let describe = async {
            let database = self.get_database().await?;
            let mut request = self.start_request(&database, context, &statement).await?;
            request.describe(sql).await
        };
        (statement.run_cancellable(describe).await)
            .inspect_err(|error| statement.activity.record_error(error))
    }

    async fn execute(
        &self,
        context: &RequestContext,
        sql: &str,
        parameters: Vec<RecordBatch>,
    ) -> Result<Reply> {
        let statement = self.register_statement(ActivityKind::Statement, context, sql)?;
        let activity = statement.activity.clone();
        activity.set_outcome(ActivityOutcome::Pending);
        let first_batch = parameters.first().filter(|batch| batch.num_columns() > 0);
        let parameters = first_batch.map(|batch| concat_batches(batch.schema_ref(), &parameters));
        let execute = async {
            let database = self.get_database().await?;
            let mut request = self.start_request(&database, context, &statement).await?;
            let output = request.execute(sql, parameters.transpose()?).await?;
            Ok((
                output,
                request.snapshot.as_ref().map(|snapshot| snapshot.id),
            ))
        };
        let (output, snapshot_id) = (statement.run_cancellable(time_request(execute)).await)
            .inspect_err(|error| activity.record_error(error))?;
        let execution = output.report.clone();
        activity.set_outcome(ActivityOutcome::Answered(execution.clone()));
        metrics::histogram!("pagelayer_query_seconds")
            .record(statement.activity.started_at.elapsed());
        let rows = (self.results.stream_output(statement, output))
            .inspect_err(|error| activity.record_error(error))?;
        let outcome = Outcome {
            row_count: rows.is_none().then_some(0),
            rows,
            ..Outcome::default()
        };
        Ok(Reply {
            outcome,
            snapshot_id,
            execution,
        })
    }

    async fn begin_transaction(&self, context: &RequestContext) -> Result<TransactionId> {
        context.session.check_usable()?;
        let session = Arc::downcast::<QuerySession>(context.session.clone());
        let session = session.expect("a backend receives only its own sessions");
        let id = TransactionId(self.generate_id());
        let activity = (self.registry).register_activity(ActivityKind::Transaction, context, "")?;
        session.begin_transaction(Some(id), activity)?;
        self.register_session(&session);
        Ok(id)
    }

    async fn commit_transaction(
        &self,
        context: &RequestContext,
        id: TransactionId,
    ) -> Result<Option<CommitSequence>> {
        self.rollback_transaction(context, id).await.map(|()| None)
    }

    async fn rollback_transaction(
        &self,
        context: &RequestContext,
        id: TransactionId,
    ) -> Result<()> {
        context
            .get_session::<QuerySession>()
            .end_transaction(Some(id));
        Ok(())
    }
}
