//! The client-facing ports. Each request is authenticated, and then handled here if this gateway is
//! active or forwarded to the one that is.

mod early_headers;
mod forward;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::handler::Handler;
use axum::http::{HeaderValue, Version};
use axum::response::Response;
use pagelayer_core::{Epoch, Role};
use pagelayer_frontend::{
    OUTCOME_HEADER, Protocol, RequestError, Sessions, WriteOutcome, hide_cancellation,
};
use pagelayer_rpc::delivery::DeliveryTracker;
use pagelayer_rpc::listener::Listener;
use pagelayer_rpc::{Authenticator, ProcessContext};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use self::early_headers::{needs_early_headers, send_headers_first};
use self::forward::{FORWARDED_HEADER, ForwardError, Upstream};
use crate::term::GatewayState;

pub use pagelayer_rpc::http::DATABASE_HEADER;

/// How long a request waits for an active gateway, so that a failover only delays it.
const ACTIVE_GATEWAY_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// The sessions of the latest term.
#[derive(Default)]
struct TermSessions(Mutex<Option<(Epoch, Arc<Sessions>)>>);

impl TermSessions {
    fn get_sessions(&self, epoch: Epoch) -> Arc<Sessions> {
        match &mut *self.0.lock() {
            Some((current, sessions)) if *current == epoch => sessions.clone(),
            // The request's term has ended, so it fails.
            Some((current, _)) if *current > epoch => Arc::default(),
            slot => slot.insert((epoch, Arc::default())).1.clone(),
        }
    }

    async fn run_cleanup(&self, authenticator: &Authenticator) {
        loop {
            tokio::time::sleep(Sessions::CLEANUP_INTERVAL).await;
            let sessions = self.0.lock().clone();
            if let Some((_, sessions)) = sessions {
                sessions.remove_expired(authenticator);
            }
        }
    }
}

/// The state of one client connection.
struct Connection {
    local: pagelayer_frontend::Connection,
    context: ProcessContext,
    database_name: HeaderValue,
    default_database_name: HeaderValue,
    gateway_state: watch::Receiver<GatewayState>,
    sessions: Arc<TermSessions>,
    upstream: Upstream,
    delivery: DeliveryTracker,
}

/// Serves both ports until the future is dropped. The routes of `local_http_router` do their own
/// authentication and are never forwarded.
pub async fn serve(
    context: ProcessContext,
    database_name: HeaderValue,
    flight_listener: Listener,
    http_listener: Listener,
    http_router: axum::Router,
    local_http_router: axum::Router,
    gateway_state: watch::Receiver<GatewayState>,
) {
    let sessions = Arc::new(TermSessions::default());
    let default_database_name =
        HeaderValue::try_from(&context.config.database).unwrap_or(HeaderValue::from_static(""));
    let serve_port = |listener: Listener, protocol, service: axum::Router, local: axum::Router| {
        let (context, gateway_state) = (context.clone(), gateway_state.clone());
        let (sessions, database_name) = (sessions.clone(), database_name.clone());
        let default_database_name = default_database_name.clone();
        listener.serve(move |stream| {
            let delivery = DeliveryTracker::default();
            let connection = Connection {
                local: pagelayer_frontend::Connection::new(
                    protocol,
                    context.authenticator.clone(),
                    service.clone(),
                ),
                context: context.clone(),
                database_name: database_name.clone(),
                default_database_name: default_database_name.clone(),
                gateway_state: gateway_state.clone(),
                sessions: sessions.clone(),
                upstream: Upstream::default(),
                delivery: delivery.clone(),
            };
            delivery.serve_connection(
                stream,
                local
                    .clone()
                    .fallback_service(handle_request.with_state(Arc::new(connection))),
            )
        })
    };
    tokio::join!(
        sessions.run_cleanup(&context.authenticator),
        serve_port(
            flight_listener,
            Protocol::Flight,
            pagelayer_frontend::flight::create_router(),
            axum::Router::new()
        ),
        serve_port(
            http_listener,
            Protocol::Http,
            http_router,
            local_http_router
        ),
    );
}

async fn handle_request(
    State(connection): State<Arc<Connection>>,
    mut request: Request,
) -> Response {
    if matches!(connection.local.protocol, Protocol::Flight)
        && !request.headers().contains_key(FORWARDED_HEADER)
    {
        let reset_count = connection.delivery.get_reset_count().into();
        (request.headers_mut()).insert(pagelayer_frontend::flight::RESET_COUNT_HEADER, reset_count);
    }
    // A standby has sent the headers for the request that it forwards, and never repeats it.
    if matches!(connection.local.protocol, Protocol::Flight)
        && needs_early_headers(&request)
        && !request.headers().contains_key(FORWARDED_HEADER)
    {
        if request.version() != Version::HTTP_2 {
            let message = format!(
                "the request uses {:?}, but Flight SQL needs HTTP/2; it had no effect",
                request.version()
            );
            return Protocol::Flight.convert_error(RequestError::Invalid(message));
        }
        let delivery = connection.delivery.clone();
        return send_headers_first(delivery, route_request(connection, request));
    }
    let is_fetch = request.uri().path().ends_with("/DoGet");
    let mut response = route_request(connection, request).await;
    // The statement has run in an earlier call, whatever this one is refused for.
    if is_fetch
        && let Some(outcome) = response.headers_mut().get_mut(OUTCOME_HEADER)
        && *outcome == WriteOutcome::NotApplied.as_str()
    {
        *outcome = HeaderValue::from_static(WriteOutcome::Unknown.as_str());
    }
    response
}

async fn route_request(connection: Arc<Connection>, request: Request) -> Response {
    let (protocol, context) = (connection.local.protocol, &connection.context);
    let principal = match connection
        .local
        .authorize_request(request.headers(), Role::Writer)
    {
        Ok(principal) => principal,
        Err(response) => return *response,
    };
    let mut request = request.map(hide_cancellation);
    // An address may pass to another database's gateway, so a request without the header means the
    // configuration's database. A standby's forwarded request then names its database too.
    let own_name = &connection.database_name;
    let default_name = connection.default_database_name.clone();
    let requested_name = (request.headers_mut().entry(DATABASE_HEADER)).or_insert(default_name);
    if requested_name != own_name {
        let message = format!(
            "this gateway serves database {own_name:?}, not {requested_name:?}; the request had no effect. To use {own_name:?}, name it in the header {DATABASE_HEADER}"
        );
        return protocol.convert_error(RequestError::Unavailable(message));
    }
    let mut gateway_state = connection.gateway_state.clone();
    let deadline = Instant::now() + ACTIVE_GATEWAY_TIMEOUT;
    loop {
        let state = gateway_state.borrow_and_update().clone();
        let reason = match state {
            GatewayState::Active { sequencer } => {
                let sessions = connection.sessions.get_sessions(sequencer.get_epoch());
                request.extensions_mut().insert(sequencer.clone());
                return (connection.local)
                    .serve_request(Arc::new(sequencer), sessions, principal, request)
                    .await;
            }
            GatewayState::Standby { holder }
                if !request.headers().contains_key(FORWARDED_HEADER) =>
            {
                let uri = match protocol {
                    Protocol::Flight => &holder.flight_uri,
                    Protocol::Http => &holder.http_uri,
                };
                let (mut gateway_state, forwarded_to) = (gateway_state.clone(), holder.clone());
                let holder_replaced = async move {
                    let is_replaced = |state: &GatewayState| !matches!(state, GatewayState::Standby { holder: current } if *current == forwarded_to);
                    drop(gateway_state.wait_for(is_replaced).await);
                };
                match connection
                    .upstream
                    .forward(&context.tls, uri, request, holder_replaced)
                    .await
                {
                    Ok(response) => return response,
                    Err(ForwardError::NotSent {
                        request: unsent_request,
                        reason,
                    }) => {
                        request = *unsent_request;
                        format!("{} is unreachable: {reason}", holder.name)
                    }
                    Err(ForwardError::OutcomeUnknown(reason)) => {
                        let message = format!("lost the active gateway {}: {reason}", holder.name);
                        return protocol.convert_error(RequestError::GatewayLost(message));
                    }
                }
            }
            GatewayState::Halted { message } => {
                return protocol.convert_error(RequestError::Halted(message));
            }
            GatewayState::Standby { .. } | GatewayState::Starting => {
                "this gateway is starting or was replaced".to_owned()
            }
        };
        if Instant::now() >= deadline {
            let message = format!(
                "no active gateway within {ACTIVE_GATEWAY_TIMEOUT:?} ({reason}); the request had no effect"
            );
            return protocol.convert_error(RequestError::Unavailable(message));
        }
        if let Ok(Err(_)) = tokio::time::timeout(RETRY_INTERVAL, gateway_state.changed()).await {
            let message = "the gateway is stopping; the request had no effect".to_owned();
            return protocol.convert_error(RequestError::Unavailable(message));
        }
    }
}
