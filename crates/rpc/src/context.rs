//! What every role and command starts from.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pagelayer_core::{Config, Environment};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::listener::Listener;
use crate::tls::Tls;
use crate::{Authenticator, Router, RpcClient, TcpTransport};

#[derive(Clone)]
pub struct ProcessContext {
    pub config: Arc<Config>,
    pub environment: Environment,
    pub rpc: RpcClient,
    /// Starts with the bootstrap tokens; the cluster view updates it.
    pub authenticator: Authenticator,
    pub tls: Tls,
    /// Cancelled on SIGINT and SIGTERM. A role then stops cleanly and returns.
    pub shutdown: CancellationToken,
    has_joined: Arc<AtomicBool>,
}

impl ProcessContext {
    /// A context with the system's clocks and the TCP transport.
    pub fn from_config(config: Config) -> io::Result<Self> {
        let tls = Tls::load(config.tls.as_ref())?;
        let rpc = RpcClient::new(Arc::new(TcpTransport::new(&config, tls.clone())));
        Ok(Self {
            tls,
            ..Self::new(config, Environment::system(), rpc)
        })
    }

    /// A context on any platform and transport.
    pub fn new(config: Config, environment: Environment, rpc: RpcClient) -> Self {
        let authenticator = Authenticator::new(&config.bootstrap_tokens);
        Self {
            config: Arc::new(config),
            environment,
            rpc,
            authenticator,
            tls: Tls::default(),
            shutdown: CancellationToken::new(),
            has_joined: Arc::default(),
        }
    }

    /// Records that the cluster knows this process. Until then, the cluster's status under its name
    /// describes its predecessor.
    pub fn mark_joined(&self) {
        self.has_joined.store(true, Ordering::Release);
    }

    pub fn has_joined(&self) -> bool {
        self.has_joined.load(Ordering::Acquire)
    }

    /// Serves `router` until the returned handle is dropped.
    pub fn serve(
        &self,
        listener: Listener,
        router: Router,
    ) -> AbortOnDropHandle<std::convert::Infallible> {
        AbortOnDropHandle::new(tokio::spawn(crate::serve_connections(
            listener,
            self.config.cluster_id.clone(),
            router,
        )))
    }
}

/// The addresses of a role's internal port.
#[derive(Clone, Debug, clap::Args)]
pub struct ListenOptions {
    /// Address of the internal port. Any address but loopback uses TLS.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:0")]
    pub listen: String,
    /// Host name under which other processes reach this one [default: the host of --listen].
    #[arg(long, value_name = "HOST")]
    pub advertise_host: Option<String>,
}

impl ListenOptions {
    /// Whether the address may be advertised. On another host, a loopback address would name an
    /// unrelated process.
    pub fn is_reachable(&self, config: &Config) -> bool {
        let mut nodes = config.metadata_nodes.iter();
        Tls::is_required_for(&self.listen) || nodes.all(|node| !Tls::is_required_for(&node.address))
    }

    /// Binds the internal port, and returns it with the address to advertise.
    pub async fn bind(&self, tls: &Tls) -> io::Result<(Listener, String)> {
        self.bind_address(&self.listen, tls, &[]).await
    }

    /// Binds another port of the same process.
    pub async fn bind_address(
        &self,
        address: &str,
        tls: &Tls,
        alpn_protocols: &[&str],
    ) -> io::Result<(Listener, String)> {
        let listener = Listener::bind(address, tls, alpn_protocols).await?;
        let local_address = listener.local_address();
        if self.advertise_host.is_none() && local_address.ip().is_unspecified() {
            return Err(io::Error::other(format!(
                "listening on {address} requires --advertise-host"
            )));
        }
        let host = self
            .advertise_host
            .as_deref()
            .filter(|_| !local_address.ip().is_loopback())
            .unwrap_or(crate::tls::get_host(address));
        let port = local_address.port();
        Ok((
            listener,
            if host.contains(':') {
                format!("[{host}]:{port}")
            } else {
                format!("{host}:{port}")
            },
        ))
    }
}
