//! The bounds on idle time and on message size, on a paused clock.

use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use hyper_util::rt::{TokioExecutor, TokioIo};
use pagelayer_rpc::http::serve_http_connection;
use tokio::io::{AsyncWriteExt, DuplexStream};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

const HOUR: Duration = Duration::from_secs(3600);

/// The task returns for how long the server kept the connection open.
fn connect_to_server() -> (DuplexStream, JoinHandle<Duration>) {
    let (client, server) = tokio::io::duplex(1 << 24);
    let task = tokio::spawn(async {
        let started_at = Instant::now();
        let connection = serve_http_connection(Box::new(server), axum::Router::new());
        let _ = timeout(100 * HOUR, connection).await;
        started_at.elapsed()
    });
    (client, task)
}

#[tokio::test(start_paused = true)]
async fn a_client_that_stalls_at_any_step_is_disconnected() {
    for prefix in [
        "",
        "PRI * HT",
        "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
        "GET / HTTP/1.1\r\nhost",
        "GET / HTTP/1.1\r\nhost: a\r\n\r\n",
    ] {
        let (mut client, server) = connect_to_server();
        client.write_all(prefix.as_bytes()).await.unwrap();
        assert!(server.await.unwrap().as_secs() <= 60, "{prefix:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_oversized_header_is_refused_at_once() {
    let (mut client, server) = connect_to_server();
    let request = format!("GET / HTTP/1.1\r\nname: {}", "a".repeat(1 << 20));
    client.write_all(request.as_bytes()).await.unwrap();
    assert_eq!(server.await.unwrap().as_secs(), 0);
}

#[tokio::test(start_paused = true)]
async fn answering_pings_keeps_a_connection_for_a_day_after_its_last_request() {
    let (client, server) = connect_to_server();
    let handshake =
        hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(client));
    let (mut sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    for _ in 0..2 {
        let request = Request::get("http://server/").body(Body::empty()).unwrap();
        assert_eq!(sender.send_request(request).await.unwrap().status(), 404);
        sleep(2 * HOUR).await;
    }
    assert_eq!(server.await.unwrap().as_secs() / 3600, 26);
}
