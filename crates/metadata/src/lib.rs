//! Raft state machine and metadata service.
