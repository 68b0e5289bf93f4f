//! The `pagelayer query` process: its ports and directories.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use bytesize::ByteSize;
use pagelayer_client::Cluster;
use pagelayer_core::disk::LocalDisk;
use pagelayer_core::{Role, validate_database_name, validate_name};
use pagelayer_engine_client::ProcessLauncher;
use pagelayer_frontend::{Drain, postgres};
use pagelayer_rpc::ProcessContext;
use pagelayer_rpc::http::HTTP_ALPN_PROTOCOLS;
use pagelayer_rpc::listener::Listener;

use crate::cancel_relay::receive_cancellations;
use crate::options::{MIN_MEMORY_LIMIT, Options};
use crate::peer_port;
use crate::service::QueryService;
use crate::sharing::Peers;
use crate::statement_reports::report_statements;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Runs a query service until the context's shutdown.
pub async fn run(context: ProcessContext, mut options: Options) -> anyhow::Result<()> {
    let database_name = (options.database.clone()).unwrap_or(context.config.database.clone());
    validate_name("query service", &options.name)
        .and(validate_database_name(&database_name))
        .map_err(|reason| anyhow!(reason))?;
    ensure!(
        options.get_query_bytes() >= MIN_MEMORY_LIMIT.as_u64(),
        "--memory-limit less --result-cache-size and --partial-cache-size is {}, expected at least {MIN_MEMORY_LIMIT}",
        ByteSize(options.get_query_bytes())
    );
    ProcessLauncher::new(Default::default()).find_binary()?;
    let _directory_lock = LocalDisk::open_directory(&options.data_dir)?;
    // It is missing unless an earlier process has left it.
    let _ = tokio::fs::remove_dir_all(options.data_dir.join("spill")).await;
    options.mount_point = std::path::absolute(&options.mount_point)?;

    let flight_listener = Listener::bind(&options.flight_listen, &context.tls, &["h2"]).await?;
    let http_listener =
        Listener::bind(&options.http_listen, &context.tls, HTTP_ALPN_PROTOCOLS).await?;
    let postgres_listener = Listener::bind(
        &options.postgres_listen,
        &context.tls,
        postgres::ALPN_PROTOCOLS,
    )
    .await?;
    tracing::info!(
        postgres_address = %postgres_listener.local_address(),
        flight_address = %flight_listener.local_address(),
        http_address = %http_listener.local_address(),
        database_name,
        "listening"
    );
    let cluster = Cluster::connect(&context);
    // Clients do not retry a refused token, so they wait in the backlog until the tokens are known.
    let load_tokens = async {
        loop {
            match cluster.refresh_view().await {
                // A new cluster's leader adds them shortly after its election.
                Ok(view) if view.tokens.is_empty() => tokio::time::sleep(RETRY_DELAY / 20).await,
                Ok(_) => break,
                Err(error) => {
                    tracing::warn!(%error, "cannot load the tokens, so no connection is accepted yet");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
    };
    if (context.shutdown.run_until_cancelled(load_tokens).await).is_none() {
        return Ok(());
    }
    let (drain, connections) = (
        Drain::default(),
        Arc::new(postgres::ConnectionRegistry::default()),
    );
    let (shutdown_delay, drain_timeout) = (options.shutdown_delay, options.drain_timeout);
    let shut_down = async {
        context.shutdown.cancelled().await;
        tracing::info!("stopping: /ready fails, and the running queries may finish");
        tokio::time::sleep(shutdown_delay).await;
        if (tokio::time::timeout(drain_timeout, drain.close_connections()).await).is_err() {
            tracing::warn!("--drain-timeout has passed, so the remaining queries are cancelled");
        }
    };
    let (peer_listener, peer_address) = peer_port::bind_port(&context, &options).await?.unzip();
    let peers = Arc::new(Peers::new(
        cluster.clone(),
        database_name.clone(),
        options.name.clone(),
        peer_address,
    ));
    let service_name = options.name.clone();
    let service = Arc::new(QueryService::new(
        cluster.clone(),
        database_name.clone(),
        options,
        peers.clone(),
    ));
    let _peer_port = peer_listener.map(|listener| {
        context.serve(
            listener,
            peer_port::create_router(&context, service.clone()),
        )
    });
    // The first clients' queries already go to their owners.
    peers.announce_service().await;
    context.mark_joined();
    let front_ends = pagelayer_frontend::serve(
        context.authenticator.clone(),
        service.clone(),
        flight_listener,
        http_listener,
        drain.clone(),
    );
    let postgres_port = postgres::serve(
        context.authenticator.clone(),
        service.clone(),
        database_name.clone(),
        postgres_listener,
        connections.clone(),
        drain.clone(),
    );
    let exchange_statements = async {
        if let Err(error) =
            (context.authenticator).authorize(&context.config.token, Role::QueryService)
        {
            tracing::warn!(
                %error,
                "`statement list` and `statement top` omit this service, and it relays no cancel requests"
            );
            return std::future::pending().await;
        }
        tokio::select! {
            never = report_statements(&cluster, &service.registry, &service_name, &database_name) => never,
            never = receive_cancellations(&cluster, &connections) => never,
        }
    };
    tokio::select! {
        never = postgres_port => match never {},
        never = exchange_statements => match never {},
        _ = futures::future::join(shut_down, peers.follow_cluster()) => Ok(()),
        never = service.expire_idle_state() => match never {},
        never = service.token_expiry.refresh_tokens() => match never {},
        _ = front_ends => Err(anyhow!("the client ports have stopped")),
    }
}
