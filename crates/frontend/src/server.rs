//! Authenticates the requests of a connection, and runs each in its session.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use http_body_util::{BodyStream, StreamBody};
use pagelayer_core::Role;
use pagelayer_rpc::http::{apply_timeout_header, authorize, serve_http_connection_until};
use pagelayer_rpc::listener::{AcceptedSocket, Listener};
use pagelayer_rpc::{Authenticator, Principal};
use tower::ServiceExt;

use crate::drain::{Drain, STOPPING_MESSAGE};
use crate::protocol::{EPOCH_HEADER, REASON_HEADER, add_missing_codes};
use crate::retry::Attempt;
use crate::session::{Authorization, Client, ConnectionId, Sessions};
use crate::{Backend, Protocol, RequestError};

/// Serves a query service's Flight SQL and HTTP ports to every token, until the future is dropped.
pub async fn serve(
    authenticator: Authenticator,
    backend: Arc<dyn Backend>,
    flight_listener: Listener,
    http_listener: Listener,
    drain: Drain,
) {
    let sessions = Arc::new(Sessions::default());
    let serve_port = |listener: Listener, protocol, router: axum::Router| {
        let (authenticator, backend, sessions) =
            (authenticator.clone(), backend.clone(), sessions.clone());
        let drain = drain.clone();
        listener.serve_sockets(move |socket| {
            let connection = Arc::new(Connection {
                id: ConnectionId::new(socket.peer_address),
                ..Connection::new(protocol, authenticator.clone(), router.clone())
            });
            connection.serve_reader(socket, backend.clone(), sessions.clone(), drain.clone())
        })
    };
    let cleanup = async {
        loop {
            tokio::time::sleep(Sessions::CLEANUP_INTERVAL).await;
            sessions.remove_expired(&authenticator);
        }
    };
    tokio::join!(
        cleanup,
        serve_port(
            flight_listener,
            Protocol::Flight,
            crate::flight::create_router()
        ),
        serve_port(http_listener, Protocol::Http, crate::http::create_router()),
    );
}

/// One connection to a Flight SQL or HTTP port.
pub struct Connection {
    id: ConnectionId,
    pub protocol: Protocol,
    authenticator: Authenticator,
    router: axum::Router,
}

impl Connection {
    pub fn new(protocol: Protocol, authenticator: Authenticator, router: axum::Router) -> Self {
        Self {
            id: ConnectionId::default(),
            protocol,
            authenticator,
            router,
        }
    }

    async fn serve_reader(
        self: Arc<Self>,
        socket: AcceptedSocket,
        backend: Arc<dyn Backend>,
        sessions: Arc<Sessions>,
        drain: Drain,
    ) -> std::io::Result<()> {
        let stream = socket.into_stream().await?;
        let (drain_token, id, protocol) =
            (drain.admit_connection(), self.id.clone(), self.protocol);
        if drain_token.is_none() {
            id.close_when_unused().await;
        }
        let shutdown = async {
            drain.has_started.cancelled().await;
            // The client would send the next call of its query to another service.
            if let Protocol::Flight = protocol {
                id.close_when_unused().await;
            }
        };
        let handle_request = move |request: Request| async move {
            let Some(_use) = self.id.start_use() else {
                return protocol
                    .convert_error(RequestError::Unavailable(STOPPING_MESSAGE.to_owned()));
            };
            match self.authorize_request(request.headers(), Role::Reader) {
                Ok(principal) => {
                    self.serve_request(backend, sessions, principal, request)
                        .await
                }
                Err(response) => *response,
            }
        };
        let router = axum::Router::new().fallback(handle_request);
        let result = serve_http_connection_until(stream, router, shutdown).await;
        id.record_end();
        result
    }

    pub fn authorize_request(
        &self,
        headers: &HeaderMap,
        required_role: Role,
    ) -> Result<Principal, Box<Response>> {
        let credentials = (headers.get(header::AUTHORIZATION))
            .map(|value| Authorization::parse(value).credentials);
        let mut principal = authorize(&self.authenticator, credentials.as_deref(), required_role)
            .map_err(|(status, message)| {
            self.protocol.convert_error(match status {
                StatusCode::UNAUTHORIZED => RequestError::Unauthenticated(message),
                StatusCode::FORBIDDEN => RequestError::Denied(message),
                _ => RequestError::Unavailable(message),
            })
        })?;
        apply_timeout_header(&mut principal, headers)
            .map_err(|message| self.protocol.convert_error(RequestError::Invalid(message)))?;
        Ok(principal)
    }

    /// Dropping a handler's future cancels its statement or load, unless its commit has started.
    pub async fn serve_request(
        &self,
        backend: Arc<dyn Backend>,
        sessions: Arc<Sessions>,
        principal: Principal,
        request: Request,
    ) -> Response {
        let authenticator = self.authenticator.clone();
        let token_name = principal.token_name.clone();
        let mut revocation = Box::pin(async move {
            authenticator.wait_for_revocation(&token_name).await;
            format!(
                "token {token_name:?} was revoked, so the request was cancelled; a commit that had started is complete"
            )
        });
        let epoch = backend.get_epoch();
        let mut response = tokio::select! {
            biased;
            result = self.serve_in_session(backend, sessions, principal, request.map(hide_cancellation)) => {
                result.unwrap_or_else(|error| self.protocol.convert_error(error))
            }
            message = &mut revocation => {
                let error = match self.protocol {
                    Protocol::Flight => RequestError::Cancelled(message),
                    Protocol::Http => RequestError::Unauthenticated(message),
                };
                return self.protocol.convert_error(error.with_unknown_outcome());
            }
        };
        if response.headers().contains_key(REASON_HEADER) {
            response.headers_mut().insert(EPOCH_HEADER, epoch.0.into());
        }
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
        backend: Arc<dyn Backend>,
        sessions: Arc<Sessions>,
        principal: Principal,
        mut request: Request,
    ) -> Result<Response, RequestError> {
        let (protocol, headers) = (self.protocol, request.headers());
        check_header_size(headers)?;
        let client = Client::identify(
            protocol,
            headers,
            principal,
            self.id.clone(),
            sessions,
            &*backend,
        )?;
        let attempt = Attempt::admit(headers, &*backend)?;
        request.extensions_mut().insert(backend.clone());
        request.extensions_mut().insert(client.clone());
        let handler = async {
            let mut response = self.router.clone().oneshot(request).await.into_response();
            add_missing_codes(response.headers_mut());
            response
        };
        let mut response = match attempt {
            None => handler.await,
            Some(attempt) => {
                let context = client.create_context(None);
                let result = attempt.run_unless_fenced(&context, handler).await;
                let mut response = result.unwrap_or_else(|error| protocol.convert_error(error));
                (attempt.report_key_state(&context, response.headers_mut())).await?;
                response
            }
        };
        client
            .announce_session(protocol, &*backend, response.headers_mut())
            .await?;
        Ok(response)
    }
}

/// tonic reports a stream that the client cancelled as a complete one, which would commit part of a
/// load. Replacing the error by its text keeps it an error.
pub fn hide_cancellation(body: Body) -> Body {
    use http_body_util::BodyExt;
    Body::new(body.map_err(|error| {
        std::io::Error::other(format!("the client did not finish its request: {error}"))
    }))
}

/// Refuses a request before its headers reach the transport's limit, whose error names no cause.
fn check_header_size(headers: &HeaderMap) -> Result<(), RequestError> {
    const MAX_BYTES: usize = pagelayer_rpc::http::MAX_HEADER_BYTES as usize / 4 * 3;
    // HTTP/2 counts 32 bytes more for each field.
    let sizes = (headers.iter()).map(|(name, value)| name.as_str().len() + value.len() + 32);
    match sizes.sum::<usize>() {
        0..=MAX_BYTES => Ok(()),
        size_bytes => Err(RequestError::Invalid(format!(
            "the request's headers have {size_bytes} bytes, and the limit is {MAX_BYTES}; ADBC repeats every earlier value of a header such as idempotency-key, so open a new cursor, or a new connection if the option is set there"
        ))),
    }
}
