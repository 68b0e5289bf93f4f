//! Serves the requests of other query services (docs/internals/shared-work.md).

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagelayer_core::{Role, SnapshotId, SnapshotSelector};
use pagelayer_duckdb_format::Fingerprint;
use pagelayer_frontend::{Backend, RequestContext, RequestError, SessionScope};
use pagelayer_reuse::PartialHeader;
use pagelayer_rpc::listener::Listener;
use pagelayer_rpc::{ProcessContext, Router};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::database::Database;
use crate::execute::Query;
use crate::options::{Options, SharingMode};
use crate::registry::ActivityKind;
use crate::service::QueryService;
use crate::sharing::protocol::*;
use crate::sharing::{ABANDONMENT_TIMEOUT, RoutingKey};
use crate::stages::time_request;

const MAX_EXPORTED_BYTES: u64 = 12 << 20;

/// Binds the internal port, and returns it with its address. `None` if the service works alone.
pub async fn bind_port(
    context: &ProcessContext,
    options: &Options,
) -> io::Result<Option<(Listener, String)>> {
    let reason = match context
        .authenticator
        .authorize(&context.config.token, Role::QueryService)
    {
        _ if options.sharing == SharingMode::Off => "--sharing is off".to_owned(),
        Err(error) => error.to_string(),
        Ok(_) if !options.listen.is_reachable(&context.config) => {
            "--listen is a loopback address".to_owned()
        }
        Ok(_) => return options.listen.bind(&context.tls).await.map(Some),
    };
    tracing::info!(reason, "sharing no work with other query services");
    Ok(None)
}

struct ForwardedQuery {
    database: Arc<Database>,
    snapshot_id: SnapshotId,
    /// Gets a message for each poll. Dropping it cancels the query.
    poll_sender: mpsc::Sender<()>,
}

struct PeerPort {
    context: ProcessContext,
    service: Arc<QueryService>,
    queries: Mutex<BTreeMap<ForwardId, ForwardedQuery>>,
}

pub fn create_router(context: &ProcessContext, service: Arc<QueryService>) -> Router {
    let port = &Arc::new(PeerPort {
        context: context.clone(),
        service,
        queries: Mutex::default(),
    });
    let mut router = Router::new(context.authenticator.clone());
    router
        .add_route(port, async |port, request: RunQuery| {
            port.run_query(request).await
        })
        .add_route(port, async |port, PollQuery(id)| port.poll_query(id))
        .add_route(port, async |port, CancelQuery(id)| {
            drop(port.queries.lock().remove(&id))
        })
        .add_route(port, async |port, CheckHealth| port.check_health().await)
        .add_route(port, async |port, request: RegisterHolder| {
            let database = port.service.get_database().await;
            database.map_or(Vec::new(), |database| {
                database
                    .dispatcher
                    .runner
                    .transfers
                    .register_holder(&request)
            })
        })
        .add_route(port, async |port, request: GetPartials| {
            port.get_partials(request).await
        });
    router
}

fn create_unavailable(reason: impl ToString) -> Refusal {
    Refusal::Unavailable(reason.to_string())
}

impl PeerPort {
    async fn run_query(&self, request: RunQuery) -> Result<Answer, Refusal> {
        let clock_difference = Duration::from_micros(
            self.context
                .environment
                .wall_time()
                .0
                .abs_diff(request.now.0),
        );
        if clock_difference > MAX_CLOCK_DIFFERENCE {
            return Err(create_unavailable(format!(
                "the request's time differs from its clock by {clock_difference:?}, expected at most {MAX_CLOCK_DIFFERENCE:?}"
            )));
        }
        if self.context.shutdown.is_cancelled() {
            return Err(create_unavailable("it is stopping"));
        }
        let database = self
            .service
            .get_database()
            .await
            .map_err(create_unavailable)?;
        let key = RoutingKey::from_sql(&request.sql).ok_or(Refusal::NotShareable)?;
        let (poll_sender, mut poll_receiver) = mpsc::channel(1);
        {
            let mut queries = self.queries.lock();
            (database.dispatcher).check_load(key, queries.len(), request.load_limit)?;
            let (database, snapshot_id) = (database.clone(), request.snapshot_id);
            queries.insert(
                request.id,
                ForwardedQuery {
                    database,
                    snapshot_id,
                    poll_sender,
                },
            );
        }
        let wait_for_abandonment = async {
            while let Ok(Some(())) = timeout(ABANDONMENT_TIMEOUT, poll_receiver.recv()).await {}
        };
        let reply = tokio::select! {
            biased;
            () = wait_for_abandonment => Err(Refusal::Failed),
            reply = time_request(self.answer_request(&database, &request, key)) => reply,
        };
        self.queries.lock().remove(&request.id);
        reply
    }

    async fn answer_request(
        &self,
        database: &Database,
        request: &RunQuery,
        key: RoutingKey,
    ) -> Result<Answer, Refusal> {
        let principal = self
            .context
            .authenticator
            .find_principal(&request.token_name)
            .ok_or(Refusal::Failed)?;
        let parameters = match request.parameters.is_empty() {
            true => None,
            false => decode_rows(&request.parameters)
                .map_err(|_| Refusal::Failed)?
                .batches
                .pop(),
        };
        let grant = self.service.get_grant(Some(&principal));
        let query = Query::new(
            request.sql.clone(),
            request.settings.clone().into(),
            parameters,
            grant,
        )?;
        let context = RequestContext {
            origin: Default::default(),
            principal: Some(principal),
            may_read_catalog: false,
            session: self.service.create_session(SessionScope::Request),
            transaction_id: None,
            idempotency_key: None,
            snapshot: None,
            may_reuse: true,
            input_tables: Vec::new(),
            keyed_request: None,
        };
        let statement =
            self.service
                .register_statement(ActivityKind::Statement, &context, &request.sql)?;
        *statement.activity.snapshot_id.lock() = Some(request.snapshot_id);
        let answer = async {
            // An owner prepares new snapshots even if no client connects to it.
            database.snapshots.follower.record_use();
            let selector = SnapshotSelector::Id(request.snapshot_id);
            let snapshot = database
                .snapshots
                .resolve_snapshot(&selector)
                .await
                .map_err(create_unavailable)?;
            database
                .dispatcher
                .answer_request(&snapshot, &query, &statement.activity, request, key)
                .await
        };
        match statement.run_cancellable(async { Ok(answer.await) }).await {
            Err(RequestError::Cancelled(message))
                if statement.activity.cancellation.is_cancelled() =>
            {
                Err(Refusal::Cancelled(message))
            }
            reply => reply?,
        }
    }

    fn poll_query(&self, id: ForwardId) -> Option<Duration> {
        let (database, snapshot_id) = self.queries.lock().get(&id).map(|query| {
            // A full channel has an unread poll.
            let _ = query.poll_sender.try_send(());
            (query.database.clone(), query.snapshot_id)
        })?;
        Some(database.executor.engines.read_cpu_time(snapshot_id))
    }

    async fn check_health(&self) -> bool {
        let Ok(database) = self.service.get_database().await else {
            return false;
        };
        !self.context.shutdown.is_cancelled()
            && database
                .snapshots
                .resolve_snapshot(&SnapshotSelector::Latest)
                .await
                .is_ok()
    }

    async fn get_partials(&self, request: GetPartials) -> Option<(Vec<PartialHeader>, Bytes)> {
        let database = self.service.get_database().await.ok()?;
        let template = database
            .planner
            .cells
            .get_store()
            .find_template(Fingerprint(request.template_digest))?;
        if *database.dispatcher.runner.get_compatibility().await.ok()? != request.compatibility {
            return None;
        }
        let export = move || {
            let (headers, rows) = template
                .cells
                .export_partials(&request.fingerprints, MAX_EXPORTED_BYTES)
                .ok()??;
            Some((headers, encode_rows(&rows.into()).ok()?))
        };
        tokio::task::spawn_blocking(export).await.ok()?
    }
}
