//! Tests of the metadata service through its RPCs, in virtual time.

mod administration;
mod databases;
mod fixtures;
mod gateways;
mod leases;
mod raft;
mod readiness;
mod snapshots;
