//! The client-facing ports. Each request is authenticated, and then handled here if this gateway is
//! active or forwarded to the one that is.

mod forward;

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::handler::Handler;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use pagelayer_core::Role;
use pagelayer_rpc::ProcessContext;
use pagelayer_rpc::http::serve_http_connection;
use pagelayer_rpc::listener::Listener;
use tokio::sync::watch;
use tokio::time::Instant;
use tower::ServiceExt;

use self::forward::{FORWARDED_HEADER, ForwardError, Upstream};
use crate::flight::{Authorization, FlightSession};
use crate::term::GatewayState;

/// How long a request waits for an active gateway, so that a failover only delays it.
const ACTIVE_GATEWAY_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
enum Protocol {
    Flight,
    Http,
}

impl Protocol {
    fn create_error_response(self, status: StatusCode, message: String) -> Response {
        let code = match status {
            StatusCode::UNAUTHORIZED => tonic::Code::Unauthenticated,
            StatusCode::FORBIDDEN => tonic::Code::PermissionDenied,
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

/// The state of one client connection.
struct Connection {
    protocol: Protocol,
    context: ProcessContext,
    gateway_state: watch::Receiver<GatewayState>,
    service: axum::Router,
    session: Arc<FlightSession>,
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
    let serve_port = |listener: Listener, protocol, service: axum::Router, local: axum::Router| {
        let (context, gateway_state) = (context.clone(), gateway_state.clone());
        listener.serve(move |stream| {
            let connection = Connection {
                protocol,
                context: context.clone(),
                gateway_state: gateway_state.clone(),
                service: service.clone(),
                session: Arc::default(),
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
        .and_then(|value| Some(Authorization::parse(value.to_str().ok()?).credentials));
    let principal = match pagelayer_rpc::http::authorize(
        &context.authenticator,
        authorization.as_deref(),
        Role::Writer,
    ) {
        Ok(principal) => principal,
        Err((status, message)) => return protocol.create_error_response(status, message),
    };
    let mut request = request.map(hide_cancellation);
    let mut gateway_state = connection.gateway_state.clone();
    let deadline = Instant::now() + ACTIVE_GATEWAY_TIMEOUT;
    loop {
        let state = gateway_state.borrow_and_update().clone();
        let reason = match state {
            GatewayState::Active { sequencer } => {
                request.extensions_mut().insert(sequencer);
                request.extensions_mut().insert(principal);
                request.extensions_mut().insert(connection.session.clone());
                return connection
                    .service
                    .clone()
                    .oneshot(request)
                    .await
                    .into_response();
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

/// tonic reports a stream that the client cancelled as a complete one, which would commit part of a
/// load. Replacing the error by its text keeps it an error.
fn hide_cancellation(body: Body) -> Body {
    use http_body_util::BodyExt;
    Body::new(body.map_err(|error| {
        std::io::Error::other(format!("the client did not finish its request: {error}"))
    }))
}
