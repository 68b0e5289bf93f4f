//! Serves HTTP/1.1, HTTP/2 and gRPC on a [`Listener`], with the limits that every port shares.

mod upload_order;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::client::conn::http2::SendRequest;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use pagelayer_core::Role;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::Notify;
use tokio::time::timeout;
use tower::ServiceExt;

pub use self::upload_order::UploadArrival;
use self::upload_order::UploadOrder;
use crate::listener::{HANDSHAKE_TIMEOUT, Listener};
use crate::socket::Stream;
use crate::tls::Tls;
use crate::{Authenticator, Principal};

/// Names the database that a request is for. A gateway of another one may have taken its address.
pub const DATABASE_HEADER: &str = "pagelayer-database";
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
pub const STATEMENT_TIMEOUT_HEADER: &str = "statement-timeout";
pub const COMMIT_SEQUENCE_HEADER: &str = "commit-sequence";
pub const HTTP_ALPN_PROTOCOLS: &[&str] = &["h2", "http/1.1"];
/// The flow-control windows bound what one stream and one connection can have buffered.
const STREAM_WINDOW_BYTES: u32 = 4 * 1024 * 1024;
const CONNECTION_WINDOW_BYTES: u32 = 16 * 1024 * 1024;
const MAX_FRAME_BYTES: u32 = 1024 * 1024;
const MAX_STREAM_COUNT: u32 = 1024;
/// The limit of an HTTP/2 request's headers. ADBC repeats every earlier value of a cursor's header.
/// With `MAX_FRAME_BYTES`, h2 accepts six frames of headers, and gRPC fills each with 16 KiB.
pub const MAX_HEADER_BYTES: u32 = 96 * 1024;
/// An idle HTTP/1.1 connection is closed after this long, and an idle HTTP/2 one is pinged.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// An HTTP/2 connection is closed after this long without a request.
const MAX_TIME_BETWEEN_REQUESTS: Duration = Duration::from_secs(24 * 3600);

/// Serves `router` until the future is dropped.
pub async fn serve_http(listener: Listener, router: axum::Router) -> std::convert::Infallible {
    listener
        .serve(move |stream| serve_http_connection(stream, router.clone()))
        .await
}

pub async fn serve_http_connection(
    stream: Box<dyn Stream>,
    router: axum::Router,
) -> io::Result<()> {
    serve_http_connection_until(stream, router, std::future::pending()).await
}

/// Once `shutdown` returns, the connection finishes its requests and closes.
pub async fn serve_http_connection_until(
    stream: Box<dyn Stream>,
    router: axum::Router,
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    let mut stream = BufReader::with_capacity(64, stream);
    timeout(HANDSHAKE_TIMEOUT, stream.fill_buf()).await??;
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT);
    builder
        .http2()
        .timer(TokioTimer::new())
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_concurrent_streams(MAX_STREAM_COUNT)
        .keep_alive_interval(IDLE_TIMEOUT)
        // A suspended client answers no ping. TCP detects a client whose host is gone.
        .keep_alive_timeout(MAX_TIME_BETWEEN_REQUESTS);
    let has_request = Arc::new(Notify::new());
    let service = hyper::service::service_fn({
        let (has_request, upload_order) = (has_request.clone(), UploadOrder::default());
        move |mut request: Request<Incoming>| {
            has_request.notify_one();
            let (admission, router) = (upload_order.admit_request(&mut request), router.clone());
            async move {
                admission.await;
                router.oneshot(request).await
            }
        }
    });
    let connection = builder.serve_connection(TokioIo::new(stream), service);
    let connection = async {
        let mut connection = std::pin::pin!(connection);
        tokio::select! {
            biased;
            result = connection.as_mut() => return result,
            () = shutdown => connection.as_mut().graceful_shutdown(),
        }
        connection.await
    };
    // hyper has no timeout for the protocol detection or for the HTTP/2 handshake.
    let wait_until_idle = async {
        let mut max_wait = IDLE_TIMEOUT;
        while (timeout(max_wait, has_request.notified()).await).is_ok() {
            max_wait = MAX_TIME_BETWEEN_REQUESTS;
        }
    };
    tokio::select! {
        biased;
        result = connection => result.map_err(io::Error::other),
        () = wait_until_idle => Err(io::ErrorKind::TimedOut.into()),
    }
}

/// Opens an HTTP/2 connection to `address` (`host:port`). It closes when the last sender is dropped.
pub async fn connect_http2(tls: &Tls, address: &str) -> io::Result<SendRequest<Body>> {
    let stream = timeout(HANDSHAKE_TIMEOUT, tls.connect(address, &["h2"])).await??;
    let mut builder = hyper::client::conn::http2::Builder::new(TokioExecutor::new());
    builder
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES);
    let (sender, connection) = builder
        .handshake(TokioIo::new(stream))
        .await
        .map_err(io::Error::other)?;
    tokio::spawn(connection);
    Ok(sender)
}

/// Checks an `authorization` header. The error is 401 without a valid token and 403 with a lesser role.
/// Clients retry neither, so an unknown token gets 503 until the cluster's tokens are loaded.
pub fn authorize(
    authenticator: &Authenticator,
    authorization: Option<&str>,
    required_role: Role,
) -> Result<Principal, (StatusCode, String)> {
    let may_be_missing = authorization.is_some() && !authenticator.has_cluster_tokens();
    authenticator
        .authorize_header(authorization, required_role)
        .map_err(
            |error| match authenticator.authorize_header(authorization, Role::Reader) {
                Ok(_) => (StatusCode::FORBIDDEN, error.to_string()),
                Err(_) if may_be_missing => (
                    StatusCode::SERVICE_UNAVAILABLE,
                    "this process has not loaded the tokens from the metadata nodes yet; the request had no effect".to_owned(),
                ),
                Err(_) => (StatusCode::UNAUTHORIZED, error.to_string()),
            },
        )
}

/// Middleware for `axum::middleware::from_fn_with_state` that applies [`authorize`], refuses a
/// limited token, and adds the [`Principal`] to the request's extensions.
pub async fn require_role(
    State((authenticator, required_role)): State<(Authenticator, Role)>,
    mut request: Request,
    next: Next,
) -> Response {
    let authorization = request
        .headers()
        .get(header::AUTHORIZATION)
        .and_then(|value| value.to_str().ok());
    let principal =
        authorize(&authenticator, authorization, required_role).and_then(
            |principal| match principal.check_unlimited(request.uri().path()) {
                Ok(()) => Ok(principal),
                Err(error) => Err((StatusCode::FORBIDDEN, error.to_string())),
            },
        );
    match principal {
        Ok(principal) => {
            request.extensions_mut().insert(principal);
            next.run(request).await
        }
        Err((status, message)) => (
            status,
            [(header::WWW_AUTHENTICATE, "Bearer")],
            message + "\n",
        )
            .into_response(),
    }
}

/// Shortens the statement timeout of `principal` to the one that the request asks for.
pub fn apply_timeout_header(
    principal: &mut Principal,
    headers: &axum::http::HeaderMap,
) -> Result<(), String> {
    let Some(value) = headers.get_all(STATEMENT_TIMEOUT_HEADER).iter().next_back() else {
        return Ok(());
    };
    let timeout = (value.to_str().ok())
        .and_then(|text| pagelayer_core::parse_duration(text).ok())
        .filter(|timeout| !timeout.is_zero());
    let timeout = timeout.ok_or_else(|| {
        format!("the header {STATEMENT_TIMEOUT_HEADER} is {value:?}: expected a positive duration, such as 30s")
    })?;
    principal.statement_timeout = Some(timeout.min(principal.statement_timeout.unwrap_or(timeout)));
    Ok(())
}
