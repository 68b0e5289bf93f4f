//! Sessions, their transactions, and the requests that run in them.

mod client_memory;
mod request;
mod results;
mod reuse_command;
mod state;
mod statement;

pub use client_memory::ClientMemory;
pub use request::Request;
pub use results::ResultBuffers;
pub use state::QuerySession;
pub use statement::Statement;
