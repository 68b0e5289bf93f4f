//! The messages of each service. Changing an encoding requires a new `PROTOCOL_VERSION`.

pub mod gateway;
pub mod health;
pub mod metadata;
pub mod storage;
