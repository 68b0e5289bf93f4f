//! The port: TLS negotiation, cancel requests and authentication.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use pagelayer_core::{Role, Token};
use pagelayer_rpc::listener::{AcceptedSocket, Listener};
use pagelayer_rpc::protocol::metadata::CancelKey;
use pagelayer_rpc::{Authenticator, Principal};
use pgwire::messages::startup::{
    Authentication, BackendKeyData, NegotiateProtocolVersion, SecretKey, Startup,
};
use pgwire::messages::{
    DecodeContext, PgWireFrontendMessage as Frontend, ProtocolVersion,
    SslNegotiationMetaMessage as Negotiation,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::activity::ConnectionRegistry;
use super::catalog::CatalogStore;
use super::connection::Connection;
use super::error::*;
use super::session::Session;
use super::wire::Wire;
use crate::drain::STOPPING_MESSAGE;
use crate::{Backend, ClientOrigin, Drain};

pub const ALPN_PROTOCOLS: &[&str] = &["postgresql"];
const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);
/// The limit for each message of a client that is not authenticated.
const MAX_STARTUP_BYTES: usize = 10_000;

struct Server {
    authenticator: Authenticator,
    backend: Arc<dyn Backend>,
    database_name: String,
    connections: Arc<ConnectionRegistry>,
    catalogs: Arc<CatalogStore>,
    drain: Drain,
}

/// Serves every token until the future is dropped. The password is the token, and the user is ignored.
pub async fn serve(
    authenticator: Authenticator,
    backend: Arc<dyn Backend>,
    database_name: String,
    listener: Listener,
    connections: Arc<ConnectionRegistry>,
    drain: Drain,
) -> Infallible {
    let server = Arc::new(Server {
        authenticator,
        backend,
        database_name,
        connections,
        catalogs: Arc::default(),
        drain,
    });
    let serve_socket = move |socket| {
        let server = server.clone();
        async move {
            (server.serve_socket(socket).await).map_err(|error| io::Error::other(error.message))
        }
    };
    listener.serve_sockets(serve_socket).await
}

/// Reads no byte beyond the packet, so no plaintext can precede the data of a TLS session.
async fn read_packet(stream: &mut (impl AsyncRead + Unpin)) -> Result<Frontend> {
    let length = stream.read_u32().await?;
    let create_error = || {
        Error::new(
            PROTOCOL_VIOLATION,
            format!("invalid startup packet of {length} bytes"),
        )
    };
    if !(8..=MAX_STARTUP_BYTES).contains(&(length as usize)) {
        return Err(create_error());
    }
    let mut bytes = BytesMut::from(&length.to_be_bytes()[..]);
    bytes.resize(length as usize, 0);
    stream.read_exact(&mut bytes[4..]).await?;
    let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
    context.awaiting_frontend_ssl = length == 8;
    Frontend::decode(&mut bytes, &context)?.ok_or_else(create_error)
}

/// Returns the first packet after the negotiation, and whether a token may be sent.
async fn negotiate_tls(mut accepted: AcceptedSocket) -> Result<(Wire, Frontend, bool)> {
    while !(accepted.supports_tls() && accepted.is_tls_next().await?) {
        match read_packet(&mut accepted.socket).await? {
            Frontend::SslNegotiation(Negotiation::PostgresSsl(_)) if accepted.supports_tls() => {
                accepted.socket.write_all(b"S").await?;
                break;
            }
            Frontend::SslNegotiation(_) => accepted.socket.write_all(b"N").await?,
            packet => {
                let is_private = accepted.allows_plaintext();
                return Ok((Wire::new(Box::new(accepted.socket)), packet, is_private));
            }
        }
    }
    let mut stream = accepted.start_tls().await?;
    let packet = read_packet(&mut stream).await?;
    Ok((Wire::new(stream), packet, true))
}

async fn limit_time<T>(step: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(STARTUP_TIMEOUT, step)
        .await
        .map_err(io::Error::from)?
}

impl Server {
    async fn serve_socket(&self, socket: AcceptedSocket) -> Result<()> {
        let address = socket.peer_address;
        let (mut wire, packet, is_private) = limit_time(negotiate_tls(socket)).await?;
        let result = match packet {
            // Most drivers send it without TLS.
            Frontend::CancelRequest(request) => {
                if let SecretKey::I32(secret) = request.secret_key {
                    let key = CancelKey {
                        process_id: request.pid,
                        secret,
                    };
                    if !self.connections.cancel_by_key(key.compute_digest()) {
                        self.backend.relay_cancellation(key).await;
                    }
                }
                Ok(())
            }
            Frontend::Startup(startup) if is_private => {
                self.serve_client(&mut wire, startup, address).await
            }
            _ => Err(Error::new(
                INVALID_AUTHORIZATION,
                "this port requires TLS: connect with sslmode=verify-full",
            )),
        };
        if let Err(error) = &result {
            wire.queue_message(error.to_response("FATAL"))?;
            limit_time(wire.flush()).await?;
        }
        result
    }

    async fn authenticate_client(&self, wire: &mut Wire, startup: &Startup) -> Result<Principal> {
        let extensions = Vec::from_iter(
            startup
                .parameters
                .keys()
                .filter(|name| name.starts_with("_pq_."))
                .cloned(),
        );
        if startup.protocol_number_minor > 0 || !extensions.is_empty() {
            wire.queue_message(NegotiateProtocolVersion::new(
                ProtocolVersion::PROTOCOL3_0.into(),
                extensions,
            ))?;
        }
        wire.queue_message(Authentication::CleartextPassword)?;
        wire.flush().await?;
        let Frontend::PasswordMessageFamily(message) = wire.read_message(MAX_STARTUP_BYTES).await?
        else {
            return Err(Error::new(
                PROTOCOL_VIOLATION,
                "expected a password message",
            ));
        };
        let token = Token::from_secret(message.into_password()?.password.trim());
        let principal = (self.authenticator.authorize(&token, Role::Reader)).map_err(|error| {
            Error::new(
                INVALID_PASSWORD,
                format!("the password must be a valid token: {error}"),
            )
        })?;
        if let Some(name) = startup
            .parameters
            .get("database")
            .filter(|name| **name != self.database_name)
        {
            return Err(Error::new(
                INVALID_CATALOG_NAME,
                format!(
                    "this query service serves the database {:?}, not {name:?}",
                    self.database_name
                ),
            ));
        }
        wire.queue_message(Authentication::Ok)?;
        Ok(principal)
    }

    async fn serve_client(
        &self,
        wire: &mut Wire,
        startup: Startup,
        address: SocketAddr,
    ) -> Result<()> {
        let principal = limit_time(self.authenticate_client(wire, &startup)).await?;
        let _drain_token = (self.drain.admit_connection())
            .ok_or_else(|| Error::new(ADMIN_SHUTDOWN, STOPPING_MESSAGE))?;
        let token_name = principal.token_name.clone();
        let registration = self.connections.register_connection(
            token_name.clone(),
            wire.is_cancelled.clone(),
            || self.backend.generate_id(),
        );
        let entry = registration.entry.clone();
        let origin = ClientOrigin {
            address: Some(address),
            process_id: Some(entry.process_id),
        };
        let mut session = Session::new(
            self.backend.clone(),
            principal,
            self.database_name.clone(),
            self.catalogs.clone(),
            registration,
            origin,
        );
        session
            .set_defaults(list_settings(&startup.parameters)?)
            .await?;
        wire.queue_message(BackendKeyData::new(
            entry.process_id,
            SecretKey::I32(entry.secret_key),
        ))?;
        let connection = Connection::new(wire, session, &*self.backend, &token_name);
        tokio::select! {
            biased;
            // A message may be half sent, so no error can follow.
            () = self.authenticator.wait_for_revocation(&token_name) => Ok(()),
            () = entry.termination.notified() => Ok(()),
            result = connection.serve_messages(&self.drain) => result,
        }
    }
}

/// The startup parameters that are settings, with those of `options`: `-c NAME=VALUE` or `--NAME=VALUE`.
fn list_settings(parameters: &BTreeMap<String, String>) -> Result<Vec<(String, String)>> {
    let mut settings = Vec::new();
    for (name, value) in parameters {
        if name == "options" {
            for option in value
                .replace("\\ ", "\0")
                .split_whitespace()
                .filter(|option| *option != "-c")
            {
                let setting = option
                    .strip_prefix("--")
                    .or(option.strip_prefix("-c"))
                    .unwrap_or(option);
                let (name, value) = setting.split_once('=').ok_or_else(|| {
                    Error::new(
                        INVALID_PARAMETER_VALUE,
                        format!("options has {option:?}, expected -c NAME=VALUE"),
                    )
                })?;
                settings.push((name.to_ascii_lowercase(), value.replace('\0', " ")));
            }
        } else if !["user", "database"].contains(&&**name) && !name.starts_with("_pq_.") {
            settings.push((name.to_ascii_lowercase(), value.clone()));
        }
    }
    Ok(settings)
}
