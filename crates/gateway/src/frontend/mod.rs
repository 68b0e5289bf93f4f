//! The client-facing ports. Each request is authenticated, and then handled here if this gateway is
//! active or forwarded to the one that is.

mod client;
mod forward;
mod registry;
mod session_header;

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::handler::Handler;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use http_body_util::{BodyStream, StreamBody};
use pagelayer_core::{Epoch, Role};
use pagelayer_rpc::http::serve_http_connection;
use pagelayer_rpc::listener::Listener;
use pagelayer_rpc::{Authenticator, Principal, ProcessContext};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use tower::ServiceExt;

use self::client::Sessions;
pub use self::client::{Client, ClientSession, ConnectionId};
use self::forward::{FORWARDED_HEADER, ForwardError, Upstream};
pub use self::registry::{SessionId, SessionKey};
use self::session_header::Authorization;
pub use self::session_header::{NO_SESSION, SESSION_HEADER, SessionHandle};
use crate::sequencer::{Sequencer, SequencerError};
use crate::term::GatewayState;

/// How long a request waits for an active gateway, so that a failover only delays it.
const ACTIVE_GATEWAY_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const SESSION_CLEANUP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
enum Protocol {
    Flight,
    Http,
}

impl Protocol {
    fn convert_error(self, error: SequencerError) -> Response {
        match self {
            Self::Flight => tonic::Status::from(error).into_http(),
            Self::Http => crate::http::HttpError::from(error).into_response(),
        }
    }

    fn create_error_response(self, status: StatusCode, message: String) -> Response {
        let code = match status {
            StatusCode::UNAUTHORIZED => tonic::Code::Unauthenticated,
            StatusCode::FORBIDDEN => tonic::Code::PermissionDenied,
            StatusCode::INTERNAL_SERVER_ERROR => tonic::Code::Internal,
            _ => tonic::Code::Unavailable,
        };
        match self {
            Self::Flight => tonic::Status::new(code, message).into_http(),
            Self::Http => {
                (status, axum::Json(serde_json::json!({ "error": message }))).into_response()
            }
        }
    }
}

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

    /// Drops expired results, and closes the sessions of revoked tokens.
    async fn run_cleanup(&self, authenticator: &Authenticator) {
        loop {
            tokio::time::sleep(SESSION_CLEANUP_INTERVAL).await;
            let Some((_, sessions)) = self.0.lock().clone() else {
                continue;
            };
            sessions.retain(|token_name, session| {
                session.flight.remove_expired_results();
                let is_revoked = authenticator.is_revoked(token_name);
                if is_revoked {
                    session.engine.close();
                }
                !is_revoked
            });
        }
    }
}

/// The state of one client connection.
struct Connection {
    id: ConnectionId,
    protocol: Protocol,
    context: ProcessContext,
    gateway_state: watch::Receiver<GatewayState>,
    service: axum::Router,
    sessions: Arc<TermSessions>,
    upstream: Upstream,
}

/// Serves both ports until the future is dropped. The routes of `local_http_router` do their own
/// authentication and are never forwarded.
pub async fn serve(
    context: ProcessContext,
    flight_listener: Listener,
    http_listener: Listener,
    http_router: axum::Router,
    local_http_router: axum::Router,
    gateway_state: watch::Receiver<GatewayState>,
) {
    let sessions = Arc::new(TermSessions::default());
    let serve_port = |listener: Listener, protocol, service: axum::Router, local: axum::Router| {
        let (context, gateway_state) = (context.clone(), gateway_state.clone());
        let sessions = sessions.clone();
        listener.serve(move |stream| {
            let connection = Connection {
                id: ConnectionId::default(),
                protocol,
                context: context.clone(),
                gateway_state: gateway_state.clone(),
                service: service.clone(),
                sessions: sessions.clone(),
                upstream: Upstream::default(),
            };
            serve_http_connection(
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
            crate::flight::create_router(),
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

async fn handle_request(State(connection): State<Arc<Connection>>, request: Request) -> Response {
    let Connection {
        protocol, context, ..
    } = &*connection;
    let authorization = request
        .headers()
        .get(header::AUTHORIZATION)
        .map(|value| Authorization::parse(value).credentials);
    let mut principal = match pagelayer_rpc::http::authorize(
        &context.authenticator,
        authorization.as_deref(),
        Role::Writer,
    ) {
        Ok(principal) => principal,
        Err((status, message)) => return protocol.create_error_response(status, message),
    };
    if let Err(message) =
        pagelayer_rpc::http::apply_timeout_header(&mut principal, request.headers())
    {
        return protocol.convert_error(SequencerError::Invalid(message));
    }
    let mut request = request.map(hide_cancellation);
    let mut gateway_state = connection.gateway_state.clone();
    let deadline = Instant::now() + ACTIVE_GATEWAY_TIMEOUT;
    loop {
        let state = gateway_state.borrow_and_update().clone();
        let reason = match state {
            GatewayState::Active { sequencer } => {
                return connection
                    .serve_until_revoked(sequencer, principal, request)
                    .await;
            }
            GatewayState::Standby { holder }
                if !request.headers().contains_key(FORWARDED_HEADER) =>
            {
                let uri = match protocol {
                    Protocol::Flight => &holder.flight_uri,
                    Protocol::Http => &holder.http_uri,
                };
                let holder_replaced = async {
                    let is_replaced = |state: &GatewayState| !matches!(state, GatewayState::Standby { holder: current } if *current == holder);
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
                        let message = format!(
                            "outcome unknown: lost the active gateway {}: {reason}",
                            holder.name
                        );
                        return protocol
                            .create_error_response(StatusCode::SERVICE_UNAVAILABLE, message);
                    }
                }
            }
            GatewayState::Halted { message } => {
                return protocol.create_error_response(StatusCode::INTERNAL_SERVER_ERROR, message);
            }
            GatewayState::Standby { .. } | GatewayState::Starting => {
                "this gateway is starting or was replaced".to_owned()
            }
        };
        if Instant::now() >= deadline {
            let message = format!(
                "no active gateway within {ACTIVE_GATEWAY_TIMEOUT:?} ({reason}); the request had no effect"
            );
            return protocol.create_error_response(StatusCode::SERVICE_UNAVAILABLE, message);
        }
        if let Ok(Err(_)) = tokio::time::timeout(RETRY_INTERVAL, gateway_state.changed()).await {
            return protocol.create_error_response(
                StatusCode::SERVICE_UNAVAILABLE,
                "the gateway is stopping; the request had no effect".to_owned(),
            );
        }
    }
}

impl Connection {
    /// Dropping a handler's future cancels its statement or load, unless its commit has started.
    async fn serve_until_revoked(
        &self,
        sequencer: Sequencer,
        principal: Principal,
        request: Request,
    ) -> Response {
        let authenticator = self.context.authenticator.clone();
        let token_name = principal.token_name.clone();
        let mut revocation = Box::pin(async move {
            authenticator.wait_for_revocation(&token_name).await;
            format!(
                "token {token_name:?} was revoked, so the request was cancelled; a commit that had started is complete"
            )
        });
        let response = tokio::select! {
            biased;
            result = self.serve_in_session(sequencer, principal, request) => {
                result.unwrap_or_else(|error| self.protocol.convert_error(error))
            }
            message = &mut revocation => return match self.protocol {
                Protocol::Flight => tonic::Status::cancelled(message).into_http(),
                Protocol::Http => self.protocol.create_error_response(StatusCode::UNAUTHORIZED, message),
            },
        };
        if response.body().is_end_stream() || response.body().size_hint().exact().is_some() {
            return response;
        }
        response.map(|body| {
            let state = (BodyStream::new(body), revocation);
            let frames = stream::try_unfold(state, async |(mut frames, mut revocation)| {
                let frame = tokio::select! {
                    biased;
                    message = &mut revocation => return Err(axum::Error::new(message)),
                    frame = frames.next() => frame.transpose()?,
                };
                Ok(frame.map(|frame| (frame, (frames, revocation))))
            });
            Body::new(StreamBody::new(frames))
        })
    }

    async fn serve_in_session(
        &self,
        sequencer: Sequencer,
        principal: Principal,
        mut request: Request,
    ) -> Result<Response, SequencerError> {
        let sessions = self.sessions.get_sessions(sequencer.get_epoch());
        let (protocol, headers) = (self.protocol, request.headers());
        let client = Client::identify(
            protocol,
            headers,
            principal,
            self.id.clone(),
            sessions,
            &sequencer,
        )?;
        request.extensions_mut().insert(sequencer.clone());
        request.extensions_mut().insert(client.clone());
        let mut response = self.service.clone().oneshot(request).await.into_response();
        client
            .announce_session(protocol, &sequencer, response.headers_mut())
            .await?;
        Ok(response)
    }
}

/// tonic reports a stream that the client cancelled as a complete one, which would commit part of a
/// load. Replacing the error by its text keeps it an error.
fn hide_cancellation(body: Body) -> Body {
    use http_body_util::BodyExt;
    Body::new(body.map_err(|error| {
        std::io::Error::other(format!("the client did not finish its request: {error}"))
    }))
}
