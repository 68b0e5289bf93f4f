//! Runs one role in this process.

use pagelayer_rpc::ProcessContext;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use crate::GlobalOptions;
use crate::context::load_config;
use crate::monitoring::{self, ProcessRole};

#[derive(clap::Subcommand)]
pub enum RoleCommand {
    /// Run a metadata node.
    Metadata(RoleOptions<pagelayer_metadata::Options>),
    /// Run a storage node.
    Storage(RoleOptions<pagelayer_storage::Options>),
    /// Mount the cluster's snapshots on this host.
    Mount(RoleOptions<pagelayer_mount::Options>),
    /// Run a gateway.
    Gateway(Box<RoleOptions<pagelayer_gateway::Options>>),
    /// Run a query service beside this host's mount.
    Query(Box<RoleOptions<pagelayer_query::Options>>),
}

#[derive(clap::Args)]
pub struct RoleOptions<T: clap::Args> {
    #[command(flatten)]
    role: T,
    /// Address for /metrics, /health, /ready and the status page. Any address but loopback uses TLS.
    #[arg(long, value_name = "HOST:PORT")]
    metrics_listen: Option<String>,
}

pub async fn run(global: &GlobalOptions, command: RoleCommand) -> anyhow::Result<()> {
    match command {
        RoleCommand::Metadata(options) => {
            let identity = (options.role.name.clone(), ProcessRole::Metadata);
            run_role(global, identity, options, pagelayer_metadata::run).await
        }
        RoleCommand::Storage(options) => {
            let identity = (options.role.name.clone(), ProcessRole::Storage);
            let run = async |context: ProcessContext, options| {
                let node = pagelayer_storage::run(context.clone(), options);
                run_with_heap_trimming(context, node).await
            };
            run_role(global, identity, options, run).await
        }
        RoleCommand::Mount(options) => {
            let mount_point = options.role.mount_point.clone();
            let identity = (
                options.role.name.clone(),
                ProcessRole::Mount { mount_point },
            );
            let run = async |context: ProcessContext, options| {
                let mount = pagelayer_mount::run(context.clone(), options);
                run_with_unlimited_token(&context, "a mount", mount).await
            };
            run_role(global, identity, options, run).await
        }
        RoleCommand::Gateway(options) => {
            let database_name = options.role.database.clone();
            let identity = (
                options.role.name.clone(),
                ProcessRole::Gateway { database_name },
            );
            let run = async |context: ProcessContext, options| {
                let gateway = pagelayer_gateway::run(context.clone(), options);
                run_with_heap_trimming(context, gateway).await
            };
            run_role(global, identity, *options, run).await
        }
        RoleCommand::Query(options) => {
            let role = ProcessRole::Query {
                database_name: options.role.database.clone(),
                mount_point: options.role.mount_point.clone(),
            };
            let run = async |context: ProcessContext, options| {
                let service = pagelayer_query::run(context.clone(), options);
                run_with_unlimited_token(&context, "a query service", service).await
            };
            run_role(global, (options.role.name.clone(), role), *options, run).await
        }
    }
}

/// The other processes refuse each read of a limited token, so a role that has one exits.
async fn run_with_unlimited_token(
    context: &ProcessContext,
    description: &str,
    role: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    const POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);
    let check_token = async {
        loop {
            // The token is unknown until the mount has the cluster view.
            let token = &context.config.token;
            match context
                .authenticator
                .authorize(token, pagelayer_core::Role::Reader)
            {
                Ok(principal) => return principal.check_unlimited(description),
                Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    };
    let mut role = std::pin::pin!(role);
    tokio::select! {
        result = &mut role => result,
        Err(error) = check_token => {
            context.shutdown.cancel();
            role.await.and(Err(error.into()))
        }
    }
}

/// Without trimming, each of glibc's arenas stays at its own peak. See journal/gateway-memory.md.
async fn run_with_heap_trimming(
    context: ProcessContext,
    role: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    const TRIM_INTERVAL: std::time::Duration = std::time::Duration::from_secs(10);
    let trim_heap = async {
        loop {
            tokio::time::sleep(TRIM_INTERVAL).await;
            (context.environment)
                .run_blocking(pagelayer_core::allocator::release_free_memory)
                .await;
        }
    };
    tokio::select! {
        result = role => result,
        never = trim_heap => never,
    }
}

async fn run_role<T: clap::Args>(
    global: &GlobalOptions,
    (name, role): (String, ProcessRole),
    options: RoleOptions<T>,
    run: impl AsyncFnOnce(ProcessContext, T) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let descriptor_limit = getrlimit(Resource::Nofile).maximum;
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: descriptor_limit,
            maximum: descriptor_limit,
        },
    )?;
    let mut config = load_config(global)?;
    // The other tokens of `init` may have been revoked, which only the metadata nodes know.
    if !matches!(role, ProcessRole::Metadata) {
        let own_hash = config.token.hash();
        (config.bootstrap_tokens).retain(|record| record.hash == own_hash);
    }
    let context = ProcessContext::from_config(config)?;
    cancel_on_signal(context.shutdown.clone())?;
    let monitoring =
        monitoring::start(&context, name, role, options.metrics_listen.as_deref()).await?;
    run(context, options.role).await?;
    monitoring.stop().await;
    Ok(())
}

/// Cancels `shutdown` on SIGINT or SIGTERM.
pub fn cancel_on_signal(shutdown: CancellationToken) -> std::io::Result<()> {
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    tokio::spawn(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        shutdown.cancel();
    });
    Ok(())
}
