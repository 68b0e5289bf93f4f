//! The listener behind every port: TLS, a connection limit, and detection of dead peers.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustix::net::sockopt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;

use crate::socket::{Stream, configure_socket};
use crate::tls::Tls;

tokio::task_local! {
    /// Cancelled when the connection of the current RPC call closes.
    pub(crate) static DISCONNECTION: tokio_util::sync::CancellationToken;
}

/// Returns when the caller of the current RPC handler has closed its TCP connection.
pub async fn wait_for_disconnection() {
    match DISCONNECTION.try_with(Clone::clone) {
        Ok(token) => token.cancelled().await,
        Err(_) => std::future::pending().await,
    }
}

/// Four lanes from each of 1,000 hosts, with headroom.
pub const MAX_CONNECTION_COUNT: usize = 16_384;
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const KEEPALIVE_PROBE_COUNT: u32 = 2;

/// A page leaves in one system call, not five; see journal/serving-cost.md.
const TLS_SEND_BUFFER_BYTES: usize = 320 * 1024;

pub struct Listener {
    socket: TcpListener,
    local_address: SocketAddr,
    acceptor: Option<TlsAcceptor>,
    /// Only the ports for users' clients have ALPN protocols.
    is_client_port: bool,
}

impl Listener {
    pub async fn bind(address: &str, tls: &Tls, alpn_protocols: &[&str]) -> io::Result<Self> {
        let socket = TcpListener::bind(address).await.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
        })?;
        let local_address = socket.local_addr()?;
        let acceptor = tls
            .get_server_config(local_address, alpn_protocols)?
            .map(TlsAcceptor::from);
        Ok(Self {
            socket,
            local_address,
            acceptor,
            is_client_port: !alpn_protocols.is_empty(),
        })
    }

    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Runs `handle_connection` in a task for each connection. Dropping the future closes them all.
    ///
    /// A listener with TLS also accepts plain connections from loopback, so that the host part of
    /// an address alone decides what a client uses.
    pub async fn serve<F>(
        self,
        handle_connection: impl Fn(Box<dyn Stream>) -> F + Send + Sync + 'static,
    ) -> std::convert::Infallible
    where
        F: Future<Output = io::Result<()>> + Send + 'static,
    {
        let handle_connection = Arc::new(handle_connection);
        self.serve_sockets(move |socket| {
            let handle_connection = handle_connection.clone();
            async move { handle_connection(socket.into_stream().await?).await }
        })
        .await
    }

    /// Like `serve`, for a protocol that starts TLS itself.
    pub async fn serve_sockets<F>(
        self,
        handle_socket: impl Fn(AcceptedSocket) -> F + Send + Sync + 'static,
    ) -> std::convert::Infallible
    where
        F: Future<Output = io::Result<()>> + Send + 'static,
    {
        let handle_socket = Arc::new(handle_socket);
        let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
        let mut connections = JoinSet::new();
        loop {
            let accepted = self.socket.accept().await;
            while connections.try_join_next().is_some() {}
            let (socket, peer_address) = match accepted {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, address = %self.local_address, "accept failed");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            let Ok(permit) = permits.clone().try_acquire_owned() else {
                tracing::warn!(%peer_address, limit = MAX_CONNECTION_COUNT, "connection refused at the connection limit");
                continue;
            };
            let (acceptor, handle_socket) = (self.acceptor.clone(), handle_socket.clone());
            connections.spawn(async move {
                let connection = async {
                    configure_socket(&socket)?;
                    if self.is_client_port {
                        allow_paused_peer(&socket)?;
                    }
                    handle_socket(AcceptedSocket {
                        socket,
                        peer_address,
                        acceptor,
                    })
                    .await
                };
                if let Err(error) = connection.await {
                    tracing::debug!(%error, %peer_address, "connection closed");
                }
                drop(permit);
            });
        }
    }
}

/// A connection before its TLS handshake.
pub struct AcceptedSocket {
    pub socket: TcpStream,
    pub peer_address: SocketAddr,
    acceptor: Option<TlsAcceptor>,
}

impl AcceptedSocket {
    pub fn supports_tls(&self) -> bool {
        self.acceptor.is_some()
    }

    pub fn allows_plaintext(&self) -> bool {
        !self.supports_tls() || self.peer_address.ip().to_canonical().is_loopback()
    }

    /// Whether the next byte starts a TLS handshake.
    pub async fn is_tls_next(&self) -> io::Result<bool> {
        const TLS_HANDSHAKE_RECORD_TYPE: u8 = 22;
        let mut first_byte = [0];
        self.socket.peek(&mut first_byte).await?;
        Ok(first_byte[0] == TLS_HANDSHAKE_RECORD_TYPE)
    }

    pub async fn start_tls(self) -> io::Result<Box<dyn Stream>> {
        let acceptor = (self.acceptor).ok_or_else(|| io::Error::other("the port has no TLS"))?;
        let mut stream = acceptor.accept(self.socket).await?;
        (stream.get_mut().1).set_buffer_limit(Some(TLS_SEND_BUFFER_BYTES));
        Ok(Box::new(stream))
    }

    /// Runs the TLS handshake, unless the peer may omit it and does.
    pub async fn into_stream(self) -> io::Result<Box<dyn Stream>> {
        tokio::time::timeout(HANDSHAKE_TIMEOUT, self.negotiate()).await?
    }

    async fn negotiate(self) -> io::Result<Box<dyn Stream>> {
        if self.allows_plaintext() && !(self.supports_tls() && self.is_tls_next().await?) {
            return Ok(Box::new(self.socket));
        }
        self.start_tls().await
    }
}

/// `TCP_USER_TIMEOUT` also closes a connection whose live peer has stopped reading, as a user's
/// client may. Without it, keepalive still finds a dead peer of an idle connection, and the
/// kernel's retransmission limit, about 15 minutes, finds one with data in flight.
fn allow_paused_peer(socket: &TcpStream) -> io::Result<()> {
    sockopt::set_tcp_user_timeout(socket, 0)?;
    sockopt::set_tcp_keepcnt(socket, KEEPALIVE_PROBE_COUNT)?;
    Ok(())
}
