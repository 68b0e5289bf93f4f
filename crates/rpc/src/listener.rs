//! The listener behind every port: TLS, a connection limit, and detection of dead peers.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;

use crate::tls::Tls;

/// Four lanes from each of 1,000 hosts, with headroom.
pub const MAX_CONNECTION_COUNT: usize = 16_384;
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection whose peer acknowledges nothing for this long is closed.
const DEAD_PEER_TIMEOUT: Duration = Duration::from_secs(15);
const KEEPALIVE_PROBE_COUNT: u32 = 2;

/// A page leaves in one system call, not five; see journal/serving-cost.md.
const TLS_SEND_BUFFER_BYTES: usize = 320 * 1024;

pub trait Stream: AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static> Stream for T {}

pub struct Listener {
    socket: TcpListener,
    local_address: SocketAddr,
    acceptor: Option<TlsAcceptor>,
    /// Only the HTTP ports have ALPN protocols.
    is_http: bool,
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
            is_http: !alpn_protocols.is_empty(),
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
            let (acceptor, handle_connection) = (self.acceptor.clone(), handle_connection.clone());
            connections.spawn(async move {
                let connection = async {
                    configure_socket(&socket)?;
                    if self.is_http {
                        allow_paused_peer(&socket)?;
                    }
                    let stream = tokio::time::timeout(
                        HANDSHAKE_TIMEOUT,
                        negotiate(socket, peer_address, acceptor),
                    )
                    .await??;
                    handle_connection(stream).await
                };
                if let Err(error) = connection.await {
                    tracing::debug!(%error, %peer_address, "connection closed");
                }
                drop(permit);
            });
        }
    }
}

async fn negotiate(
    socket: TcpStream,
    peer_address: SocketAddr,
    acceptor: Option<TlsAcceptor>,
) -> io::Result<Box<dyn Stream>> {
    const TLS_HANDSHAKE_RECORD_TYPE: u8 = 22;
    let Some(acceptor) = acceptor else {
        return Ok(Box::new(socket));
    };
    if peer_address.ip().to_canonical().is_loopback() {
        let mut first_byte = [0];
        socket.peek(&mut first_byte).await?;
        if first_byte[0] != TLS_HANDSHAKE_RECORD_TYPE {
            return Ok(Box::new(socket));
        }
    }
    let mut stream = acceptor.accept(socket).await?;
    (stream.get_mut().1).set_buffer_limit(Some(TLS_SEND_BUFFER_BYTES));
    Ok(Box::new(stream))
}

/// `TCP_USER_TIMEOUT` also closes a connection whose live peer has stopped reading, as a user's
/// client may. Without it, keepalive still finds a dead peer of an idle connection, and the
/// kernel's retransmission limit, about 15 minutes, finds one with data in flight.
fn allow_paused_peer(socket: &TcpStream) -> io::Result<()> {
    sockopt::set_tcp_user_timeout(socket, 0)?;
    sockopt::set_tcp_keepcnt(socket, KEEPALIVE_PROBE_COUNT)?;
    Ok(())
}

pub(crate) fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, DEAD_PEER_TIMEOUT)?;
    sockopt::set_tcp_keepintvl(socket, DEAD_PEER_TIMEOUT / 3)?;
    sockopt::set_tcp_user_timeout(socket, DEAD_PEER_TIMEOUT.as_millis() as u32)?;
    Ok(())
}
