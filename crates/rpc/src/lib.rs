//! Protocol definitions, transport, TLS and authentication.

mod authentication;
mod client;
mod context;
pub mod delivery;
mod frame;
pub mod http;
pub mod level_declaration;
pub mod listener;
pub mod memory;
pub mod protocol;
mod recipient;
mod request;
mod router;
pub mod socket;
mod tcp_client;
mod tcp_server;
pub mod tls;

pub use authentication::{Authenticator, Principal};
pub use client::{RpcClient, Transport};
pub use context::{ListenOptions, ProcessContext};
pub use frame::{MAX_MESSAGE_BYTES, PROTOCOL_VERSION};
pub use recipient::Recipient;
pub use request::{Lane, Request, RpcError};
pub use router::Router;
pub use tcp_client::TcpTransport;
pub use tcp_server::serve_connections;

#[doc(hidden)]
pub use pagelayer_core::Role;
