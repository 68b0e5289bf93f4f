//! The `pagelayer gateway` process: its options, ports and directories.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::anyhow;
use axum::http::HeaderValue;
use pagelayer_client::Cluster;
use pagelayer_core::disk::LocalDisk;
use pagelayer_core::{validate_database_name, validate_name};
use pagelayer_rpc::http::HTTP_ALPN_PROTOCOLS;
use pagelayer_rpc::protocol::metadata::GatewayInfo;
use pagelayer_rpc::{ListenOptions, ProcessContext};

use crate::engine::{EngineOptions, FileReaders, ProcessLauncher};
use crate::snapshot_files::{self, SnapshotFileOptions};
use crate::term::{Gateway, GatewayContext, GatewayState, LocalHost, TermOptions};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Unique among the database's gateways.
    #[arg(long)]
    pub name: String,
    /// Holds the engine's mount point, spill files and spooled loads. Nothing in it is durable state.
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// The database to serve [default: the configuration's].
    #[arg(long, value_name = "NAME")]
    pub database: Option<String>,
    #[command(flatten)]
    pub listen: ListenOptions,
    /// Address of the Flight SQL port.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:0")]
    pub flight_listen: String,
    /// Address of the HTTP port.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:0")]
    pub http_listen: String,
    #[command(flatten)]
    pub term: TermOptions,
    #[command(flatten)]
    pub engine: EngineOptions,
    #[command(flatten)]
    pub sequencer: crate::sequencer::Options,
    #[command(flatten)]
    pub snapshot_files: SnapshotFileOptions,
}

/// Runs a gateway until the context's shutdown.
pub async fn run(context: ProcessContext, options: Options) -> anyhow::Result<()> {
    let database_name = options
        .database
        .unwrap_or_else(|| context.config.database.clone());
    validate_name("gateway", &options.name)
        .and(validate_database_name(&database_name))
        .map_err(|reason| anyhow!(reason))?;
    let directory_lock = LocalDisk::open_directory(&options.data_dir)?;
    let file_readers = FileReaders::new(
        ProcessLauncher::new(options.engine.clone()),
        options.data_dir.join("uploads"),
    )
    .await?;
    let launcher = Arc::new(ProcessLauncher::new(options.engine));
    launcher.preload_code();
    let host = LocalHost::new(
        context.environment.clone(),
        launcher,
        &options.data_dir,
        &directory_lock,
        &database_name,
    )?;

    let (listen, tls) = (&options.listen, &context.tls);
    let (rpc_listener, rpc_address) = listen.bind(tls).await?;
    let (flight_listener, flight_address) = listen
        .bind_address(&options.flight_listen, tls, &["h2"])
        .await?;
    let (http_listener, http_address) = listen
        .bind_address(&options.http_listen, tls, HTTP_ALPN_PROTOCOLS)
        .await?;
    let flight_scheme = if flight_listener.local_address().ip().is_loopback() {
        "grpc"
    } else {
        "grpc+tls"
    };
    let http_scheme = if http_listener.local_address().ip().is_loopback() {
        "http"
    } else {
        "https"
    };
    let info = GatewayInfo {
        name: options.name,
        rpc_address,
        flight_uri: format!("{flight_scheme}://{flight_address}"),
        http_uri: format!("{http_scheme}://{http_address}"),
    };
    tracing::info!(
        info.flight_uri,
        info.http_uri,
        info.rpc_address,
        database_name,
        "listening"
    );

    let cluster = Cluster::connect(&context);
    let file_router = snapshot_files::create_router(&cluster, &info.name, &options.snapshot_files);
    let gateway = Gateway::new(GatewayContext {
        cluster,
        database_name: database_name.clone(),
        info,
        host: Arc::new(host),
        spool_disk: Arc::new(LocalDisk::open_directory(&options.data_dir.join("spool"))?),
        term_options: options.term,
        sequencer_options: options.sequencer,
    });
    let _rpc_server = context.serve(rpc_listener, gateway.create_router());
    let front_ends = crate::frontend::serve(
        context.clone(),
        HeaderValue::try_from(database_name)?,
        flight_listener,
        http_listener,
        crate::http::create_router(file_readers),
        file_router,
        gateway.watch_state(),
    );
    let mark_joined = async {
        let has_joined = |state: &_| !matches!(state, GatewayState::Starting);
        // The gateway holds the sender.
        drop(gateway.watch_state().wait_for(has_joined).await);
        context.mark_joined();
        std::future::pending().await
    };
    tokio::select! {
        biased;
        result = gateway.run() => result,
        never = mark_joined => never,
        _ = front_ends => Err(anyhow!("the Flight SQL and HTTP servers have stopped")),
    }
}
