//! Serves a router over TCP.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagelayer_core::{Role, encoding};
use tokio::io::{AsyncRead, AsyncWriteExt, BufReader};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::frame::{
    Credentials, Frame, Hello, ReplyHeader, RequestHeader, check_body_size, read_body, read_header,
    write_frames,
};
use crate::listener::{DISCONNECTION, HANDSHAKE_TIMEOUT, Listener};
use crate::socket::Stream;
use crate::{MAX_MESSAGE_BYTES, PROTOCOL_VERSION, Router, RpcError};

/// A connection that sends no request for this long is closed, unless a call is in progress.
const IDLE_TIMEOUT: Duration = Duration::from_secs(900);
const MAX_HELLO_BYTES: usize = 4096;
/// Readers send only ids and pin lists.
const MAX_UNPRIVILEGED_REQUEST_BYTES: usize = 4 * 1024 * 1024;
/// A request counts as at least this many bytes, which limits a connection to 1,024 at a time.
const MIN_REQUEST_WEIGHT: usize = MAX_MESSAGE_BYTES / 1024;

/// Serves `router` until the future is dropped.
pub async fn serve_connections(
    listener: Listener,
    cluster_id: String,
    router: Router,
) -> std::convert::Infallible {
    let (router, cluster_id) = (Arc::new(router), Arc::<str>::from(cluster_id));
    listener
        .serve(move |stream| serve_connection(stream, cluster_id.clone(), router.clone()))
        .await
}

async fn serve_connection(
    mut stream: Box<dyn Stream>,
    cluster_id: Arc<str>,
    router: Arc<Router>,
) -> io::Result<()> {
    let caller = timeout(
        HANDSHAKE_TIMEOUT,
        read_hello(&mut stream, &cluster_id, &router),
    )
    .await??;
    Frame::new(&caller.as_ref().map(|_| ()), Bytes::new())
        .write_to(&mut stream)
        .await?;
    stream.flush().await?;
    let (token_hash, role) = caller.map_err(io::Error::other)?;
    let max_request_bytes = if role == Role::Administrator {
        MAX_MESSAGE_BYTES
    } else {
        MAX_UNPRIVILEGED_REQUEST_BYTES
    };

    let (reader, writer) = tokio::io::split(stream);
    let mut reader = BufReader::with_capacity(32 * 1024, reader);
    let (reply_sender, reply_receiver) = mpsc::channel(64);
    let budget = Arc::new(Semaphore::new(MAX_MESSAGE_BYTES));
    let disconnection = CancellationToken::new();
    let _disconnection_guard = disconnection.clone().drop_guard();
    let read_requests = async {
        loop {
            let wait_until_idle = async {
                tokio::time::sleep(IDLE_TIMEOUT).await;
                while budget.available_permits() < MAX_MESSAGE_BYTES {
                    tokio::time::sleep(IDLE_TIMEOUT).await;
                }
            };
            let (header, body_length): (RequestHeader, _) = tokio::select! {
                biased;
                header = read_header(&mut reader, max_request_bytes) => header?,
                () = wait_until_idle => return Err(io::ErrorKind::TimedOut.into()),
            };
            let permit = budget
                .clone()
                .acquire_many_owned(body_length.max(MIN_REQUEST_WEIGHT) as u32)
                .await;
            let body = timeout(IDLE_TIMEOUT, read_body(&mut reader, body_length)).await??;
            let (router, token_hash, reply_sender) =
                (router.clone(), token_hash.clone(), reply_sender.clone());
            let disconnection = disconnection.clone();
            tokio::spawn(async move {
                let call = router.dispatch(&token_hash, &header.method, body);
                let reply = DISCONNECTION.scope(disconnection, call).await;
                let (error, body) = match reply
                    .and_then(|body| check_body_size(&header.method, &body).map(|()| body))
                {
                    Ok(body) => (None, body),
                    Err(error) => (Some(error), Bytes::new()),
                };
                // The send fails only after the connection has closed.
                let _ = reply_sender
                    .send(Frame::new(
                        &ReplyHeader {
                            call_id: header.call_id,
                            error,
                        },
                        body,
                    ))
                    .await;
                drop(permit);
            });
        }
    };
    tokio::select! {
        biased;
        result = write_frames(writer, reply_receiver) => result,
        result = read_requests => result,
    }
}

/// Returns the caller's token hash and role, or the reason for refusing the connection.
async fn read_hello(
    stream: &mut (impl AsyncRead + Unpin),
    cluster_id: &str,
    router: &Router,
) -> io::Result<Result<(Arc<str>, Role), RpcError>> {
    let (Hello { protocol_version }, body_length) = read_header(stream, MAX_HELLO_BYTES).await?;
    let body = read_body(stream, body_length).await?;
    if protocol_version != PROTOCOL_VERSION {
        return Ok(Err(RpcError::Protocol(format!(
            "the client uses protocol version {protocol_version}, but the server supports version {PROTOCOL_VERSION}"
        ))));
    }
    let credentials: Credentials = encoding::decode(&body).map_err(io::Error::other)?;
    if credentials.cluster_id != cluster_id {
        return Ok(Err(RpcError::Protocol(format!(
            "the server is not a member of cluster {:.64}",
            credentials.cluster_id
        ))));
    }
    let authenticator = router.authenticator();
    let has_cluster_tokens = authenticator.has_cluster_tokens();
    let principal = authenticator.authorize(&credentials.token, Role::Reader);
    // The caller retries after a closed connection, but not after a refusal.
    if principal.is_err() && !has_cluster_tokens {
        return Err(io::Error::other("the cluster's tokens are not loaded yet"));
    }
    Ok(principal.map(|principal| (credentials.token.hash().into(), principal.role)))
}
