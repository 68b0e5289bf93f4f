//! The TCP transport against a real server on loopback.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagelayer_core::config::{CONFIG_FORMAT_VERSION, TlsFiles};
use pagelayer_core::{Checksum, Config, Role, Token, TokenRecord};
use pagelayer_rpc::listener::Listener;
use pagelayer_rpc::tls::Tls;
use pagelayer_rpc::{ProcessContext, Router, RpcClient, RpcError, define_request};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Barrier;

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Echo(Bytes);
define_request!(Echo => Bytes, "test.echo", Reader, Bulk);

#[derive(Serialize, Deserialize)]
struct WaitForAll(u32);
define_request!(WaitForAll => u32, "test.wait_for_all", Administrator, Control);

fn create_config(secret: &str) -> Config {
    let create_record =
        |role: Role| TokenRecord::new(role.name(), role, &Token::from_secret(role.name()));
    Config {
        format_version: CONFIG_FORMAT_VERSION,
        cluster_id: "test".to_owned(),
        database: "freight".to_owned(),
        token: Token::from_secret(secret),
        metadata_nodes: Vec::new(),
        bootstrap_tokens: Role::ALL.map(create_record).to_vec(),
        settings: Default::default(),
        tls: None,
    }
}

fn create_client(config: Config) -> RpcClient {
    ProcessContext::from_config(config).unwrap().rpc
}

async fn start_server(address: &str) -> (ProcessContext, String, impl Drop + use<>) {
    let context = ProcessContext::from_config(create_config("administrator")).unwrap();
    let mut router = Router::new(context.authenticator.clone());
    router.add_route(&(), async |(), Echo(bytes)| bytes);
    router.add_route(
        &Arc::new(Barrier::new(100)),
        async |barrier: Arc<Barrier>, WaitForAll(value)| {
            barrier.wait().await;
            value
        },
    );
    let listener = Listener::bind(address, &context.tls, &[]).await.unwrap();
    let address = listener.local_address().to_string();
    let server = context.serve(listener, router);
    (context, address, server)
}

#[tokio::test]
async fn concurrent_calls_get_their_own_replies() {
    let (context, address, _server) = start_server("127.0.0.1:0").await;
    let calls = (0..100).map(async |value| {
        context
            .rpc
            .call(&address, &WaitForAll(value), TIMEOUT)
            .await
    });
    assert_eq!(
        futures::future::try_join_all(calls).await.unwrap(),
        Vec::from_iter(0..100)
    );
    let payload = Bytes::from_iter((0..20_000_000u32).map(|index| (index % 251) as u8));
    assert_eq!(
        context
            .rpc
            .call(&address, &Echo(payload.clone()), TIMEOUT)
            .await
            .unwrap(),
        payload
    );
}

#[tokio::test]
async fn unknown_lesser_revoked_and_foreign_credentials_are_refused() {
    let (context, address, _server) = start_server("127.0.0.1:0").await;
    let echo = Echo(Bytes::new());
    let call_with_unknown_token = async || {
        let client = create_client(create_config("other"));
        client.call(&address, &echo, TIMEOUT).await
    };
    // Until the server has the cluster's tokens, an unknown one may be valid.
    assert!(call_with_unknown_token().await.unwrap_err().is_retryable());
    context.authenticator.update_tokens(&[]);
    assert!(matches!(
        call_with_unknown_token().await,
        Err(RpcError::Denied(_))
    ));
    let foreign_client = create_client(Config {
        cluster_id: "other".to_owned(),
        ..create_config("reader")
    });
    assert!(matches!(
        foreign_client.call(&address, &echo, TIMEOUT).await,
        Err(RpcError::Protocol(_))
    ));

    let reader = create_client(create_config("reader"));
    assert!(matches!(
        reader.call(&address, &WaitForAll(0), TIMEOUT).await,
        Err(RpcError::Denied(_))
    ));
    assert!(reader.call(&address, &echo, TIMEOUT).await.is_ok());
    context.authenticator.update_tokens(&[TokenRecord {
        is_revoked: true,
        ..context.config.bootstrap_tokens[0].clone()
    }]);
    assert!(matches!(
        reader.call(&address, &echo, TIMEOUT).await,
        Err(RpcError::Denied(_))
    ));
}

#[tokio::test]
async fn server_survives_seeded_malformed_frames() {
    let (context, address, _server) = start_server("127.0.0.1:0").await;
    let valid_hello = [
        &[1, 0, 0, 0, 12, 0, 0, 0, 1, 4][..],
        b"test",
        &[6],
        b"reader",
    ]
    .concat();
    let valid_request = [
        &[11, 0, 0, 0, 3, 0, 0, 0, 7, 9][..],
        b"test.echo",
        &[2],
        b"hi",
    ]
    .concat();
    let exchange = async |input: &[u8]| {
        let mut socket = TcpStream::connect(&address).await.unwrap();
        let mut output = Vec::new();
        // The server may reset the connection at any point.
        let _ = socket.write_all(input).await;
        let _ = socket.shutdown().await;
        let _ = socket.read_to_end(&mut output).await;
        output
    };
    assert_eq!(exchange(&valid_hello).await, [1, 0, 0, 0, 0, 0, 0, 0, 0]);
    let mut newer_hello = valid_hello.clone();
    newer_hello[8] = 99;
    assert!(String::from_utf8_lossy(&exchange(&newer_hello).await).contains("protocol version 99"));
    for seed in 0..1000u32 {
        let mut input = [&valid_hello[..], &valid_request].concat();
        for mutation in Checksum::compute(&seed.to_le_bytes())
            .0
            .chunks(2)
            .take(1 + seed as usize % 4)
        {
            let index = usize::from(mutation[0]) % input.len();
            input[index] = mutation[1];
        }
        exchange(&input).await;
    }
    assert_eq!(
        context
            .rpc
            .call(&address, &Echo("alive".into()), TIMEOUT)
            .await
            .unwrap(),
        "alive"
    );
}

#[tokio::test]
async fn listener_beyond_loopback_requires_a_certificate() {
    let error = Listener::bind("0.0.0.0:0", &Tls::default(), &[])
        .await
        .err()
        .unwrap();
    assert!(
        error.to_string().contains("tls.certificate_file"),
        "{error}"
    );
    assert!(Tls::is_required_for("storage.example.com:7410"));
    assert!(!Tls::is_required_for("[::1]:7410"));
    let missing_files = TlsFiles {
        ca_file: "missing/ca.pem".into(),
        certificate_file: None,
        key_file: None,
    };
    assert!(
        Tls::load(Some(&missing_files))
            .err()
            .unwrap()
            .to_string()
            .contains("missing/ca.pem")
    );
}

#[tokio::test]
async fn a_connection_with_a_call_in_progress_is_not_idle() {
    let context = ProcessContext::from_config(create_config("administrator")).unwrap();
    let (mut router, barrier) = (
        Router::new(context.authenticator.clone()),
        Arc::new(Barrier::new(2)),
    );
    router.add_route(&barrier, async |barrier: Arc<Barrier>, Echo(bytes)| {
        barrier.wait().await;
        barrier.wait().await;
        bytes
    });
    let listener = (Listener::bind("127.0.0.1:0", &context.tls, &[]).await).unwrap();
    let address = listener.local_address().to_string();
    let _server = context.serve(listener, router);
    let echo = Echo(Bytes::new());
    let call = context.rpc.call(&address, &echo, Duration::from_secs(7200));
    let delay_reply = async {
        barrier.wait().await;
        tokio::time::pause();
        tokio::time::sleep(Duration::from_secs(3600)).await;
        tokio::time::resume();
        barrier.wait().await;
    };
    tokio::join!(call, delay_reply).0.unwrap();
}
