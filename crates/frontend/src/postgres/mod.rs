//! The PostgreSQL wire protocol for a read-only backend. See journal/postgres-protocol.md.
//!
//! - A client's SQL always runs with its own token, so the backend's guard judges the final text.
//!   No check of access depends on the tokenizer or on a rewrite in this module.
//! - A value arrives exactly, or the statement fails with an error that names its column.

mod activity;
mod binding;
mod casts;
mod catalog;
mod command;
mod connection;
mod copy;
mod datetime;
mod datetime_functions;
mod description;
mod encode;
mod error;
mod foreign_data;
mod input;
mod like;
mod numeric;
mod parameters;
mod portal;
mod session;
mod session_user;
mod settings;
mod startup;
mod syntax;
mod time_suffix;
pub(crate) mod tokens;
mod type_name;
mod types;
mod wire;
mod zone;

pub use self::activity::ConnectionRegistry;
pub use self::startup::{ALPN_PROTOCOLS, serve};
pub(crate) use self::{command::Command, settings::REUSE, tokens::tokenize_sql};
