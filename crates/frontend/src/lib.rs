//! The SQL protocols of gateways and query services. Each of those implements [`Backend`].

mod api;
mod backend;
mod drain;
mod error;
pub mod flight;
mod grant;
pub mod http;
pub mod postgres;
mod protocol;
mod retry;
mod reuse_command;
mod server;
mod session;

pub use api::*;
pub use backend::{
    Backend, ClientOrigin, ExecutionKind, ExecutionReport, KeyLifetime, KeyPin, Reply,
    RequestContext, SchemaVersion, Session, SessionScope,
};
pub use drain::Drain;
pub use error::{RequestError, Result, WriteOutcome};
pub use grant::Grant;
pub use pagelayer_values::decoded_size;
pub use protocol::{
    EPOCH_HEADER, FENCE_HEADER, FENCE_PREFIX_HEADER, KEY_AGE_HEADER, KEY_STATE_HEADER,
    OUTCOME_HEADER, Protocol, REASON_HEADER, SNAPSHOT_HEADER,
};
pub use reuse_command::{LAST_QUERY, ReuseCommand};
pub use server::{Connection, hide_cancellation, serve};
pub use session::{NO_SESSION, SESSION_HEADER, Sessions};
