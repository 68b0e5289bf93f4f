//! Decides on which query service a query runs (docs/internals/shared-work.md).
//!
//! - P3: an owner reads the snapshot that the first service has resolved, and still holds.
//! - I25: an owner authorizes the query for the client's token, as it does its own clients'.
//! - A query's `now()` lies between its arrival and its reply, by the first service's clock.
//! - I26: whatever fails on an owner, the query then runs on another or locally.

mod call;
mod copy;
mod forward;
mod locality;
mod memory_retry;
mod partials;
mod peers;
pub mod protocol;
mod replication;
mod routing;
mod runner;

pub use self::call::ABANDONMENT_TIMEOUT;
pub use self::forward::Dispatcher;
pub use self::peers::Peers;
pub use self::routing::RoutingKey;
