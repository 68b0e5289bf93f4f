use std::pin::pin;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use hyper_util::rt::{TokioExecutor, TokioIo};
use pagelayer_rpc::http::serve_http_connection;
use tokio::io::copy_bidirectional;
use tokio::time::{sleep, timeout};

const BODY_BYTES: usize = 8 << 20;

#[tokio::test(start_paused = true)]
async fn http2_download_survives_a_suspended_client() {
    let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
    let router = axum::Router::new().fallback(async || vec![7u8; BODY_BYTES]);
    tokio::spawn(serve_http_connection(Box::new(server_stream), router));
    // While the relay sleeps, the client neither reads nor answers pings.
    let (mut relayed_stream, (client_stream, mut relay_stream)) =
        (client_stream, tokio::io::duplex(1 << 16));
    tokio::spawn(async move {
        let mut relay = pin!(copy_bidirectional(&mut relay_stream, &mut relayed_stream));
        let _ = timeout(Duration::from_secs(1), &mut relay).await;
        sleep(Duration::from_secs(23 * 3600)).await;
        relay.await
    });
    let handshake =
        hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(client_stream));
    let (mut sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    let request = hyper::Request::get("http://localhost/").body(Body::empty());
    let response = sender.send_request(request.unwrap()).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    let body = to_bytes(Body::new(response.into_body()), BODY_BYTES).await;
    assert_eq!(body.unwrap().len(), BODY_BYTES);
}
