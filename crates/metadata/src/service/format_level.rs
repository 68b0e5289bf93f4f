//! Raises the format level, and refuses the processes that do not support it (I34).
//!
//! Invariants:
//! - The level of a cluster with data rises only after every Raft member has answered that it
//!   supports the new level, and no member that lacks the level is added.
//! - A gateway or storage node below the level gets no lease, registration, renewal or heartbeat.
//!   `Command::AtFormatLevel` orders the first two with a concurrent rise.

use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use pagelayer_core::FormatLevel;
use pagelayer_rpc::protocol::metadata::*;
use pagelayer_rpc::{Request, RpcError};

use super::Service;
use super::timers::Timers;
use crate::raft::resolve_address;
use crate::state::{Command, State};

const QUERY_TIMEOUT: Duration = Duration::from_millis(1500);

/// Fails with `Invalid` if the process `name` of `role`, which supports `supported_level`, is below
/// `level`.
pub(super) fn check_support(
    role: &str,
    name: &str,
    supported_level: FormatLevel,
    level: FormatLevel,
) -> MetadataResult<()> {
    if supported_level >= level {
        return Ok(());
    }
    Err(MetadataError::Invalid(format!(
        "{role} {name:?} runs a release that supports format level {supported_level}, but the cluster requires level {level}: upgrade it"
    )))
}

impl Timers {
    /// Checks the storage nodes that are up, and the gateways that hold or ask for a lease.
    fn check_running_processes(&mut self, state: &State, level: FormatLevel) -> MetadataResult<()> {
        let create_silence_error = |role: &str, name: &str| {
            MetadataError::Conflict(format!("{role} {name:?} has not reported its release yet"))
        };
        for ((_, name), contact) in &self.gateways {
            check_support("gateway", name, contact.supported_level, level)?;
        }
        let nodes = state.cluster.view.storage_nodes.iter();
        for (node_id, node) in nodes.filter(|(_, node)| node.is_up) {
            let heartbeat = (self.get_heartbeat(*node_id, node))
                .ok_or_else(|| create_silence_error("storage node", &node.name))?;
            check_support("storage node", &node.name, heartbeat.supported_level, level)?;
        }
        for (database_id, database) in state.list_databases() {
            if let Some(holder) = self.find_active_gateway(database)
                && holder.is_gateway()
                && !(self.gateways).contains_key(&(*database_id, holder.name.clone()))
            {
                return Err(create_silence_error("gateway", &holder.name));
            }
        }
        Ok(())
    }
}

impl Service {
    pub(super) fn get_format_levels(&self) -> NodeFormatLevels {
        NodeFormatLevels {
            node_id: self.startup_check.node_id,
            cluster_level: (self.state_machine).read(|applied| applied.state.format_level),
            supported_level: FormatLevel::NEWEST,
        }
    }

    pub(super) async fn raise_format_level(
        &self,
        RaiseFormatLevel { level }: RaiseFormatLevel,
    ) -> MetadataResult<FormatLevel> {
        let _guard = self.format_level_lock.lock().await;
        let current_level = self.read(|state| Ok(state.format_level)).await?;
        if current_level >= level {
            return Ok(current_level);
        }
        for (name, reply) in self.query_member_levels().await? {
            let supported_level = reply.map_err(|error| {
                MetadataError::Invalid(format!(
                    "metadata node {name:?} has not confirmed that it supports format level {level}: start it or remove it first ({error})"
                ))
            })?;
            check_support("metadata node", &name, supported_level, level)?;
        }
        let check_processes = |state: &State, timers: &mut Timers| {
            timers.check_running_processes(state, level)?;
            Ok(timers.term)
        };
        let term = self.read_with_timers(check_processes).await?;
        let level = (self.write_in_term(term, Command::RaiseFormatLevel(level))).await?;
        tracing::info!(%level, "raised the format level");
        Ok(level)
    }

    /// Gives a cluster that has never had a storage node or a database the highest level that its
    /// members support. A member that does not answer is ignored, so that a majority can start one.
    pub(super) async fn initialize_format_level(&self) -> MetadataResult<()> {
        let is_pending = |state: &State| state.is_new() && state.format_level < FormatLevel::NEWEST;
        // A stale state is an earlier one, so it can only err toward `true`.
        if !(self.state_machine).read(|applied| is_pending(&applied.state)) {
            return Ok(());
        }
        let _guard = self.format_level_lock.lock().await;
        if !self.read(|state| Ok(is_pending(state))).await? {
            return Ok(());
        }
        let replies = self.query_member_levels().await?;
        let level = (replies.into_iter().filter_map(|(_, reply)| reply.ok()))
            .fold(FormatLevel::NEWEST, FormatLevel::min);
        if level > FormatLevel::INITIAL {
            (self.write::<FormatLevel>(Command::RaiseFormatLevel(level))).await?;
        }
        Ok(())
    }

    /// Returns the name and the supported level of each Raft member, voter or not.
    async fn query_member_levels(
        &self,
    ) -> MetadataResult<Vec<(String, Result<FormatLevel, RpcError>)>> {
        let metrics = self.get_leader_raft()?.metrics();
        let membership = metrics.borrow_watched().membership_config.clone();
        let queries = membership.nodes().map(|(node_id, member)| async move {
            let address = resolve_address(&self.context.config, *node_id, &member.address);
            let level = self.query_supported_level(*node_id, &address).await;
            (member.name.clone(), level)
        });
        Ok(join_all(queries).await)
    }

    pub(super) async fn query_supported_level(
        &self,
        node_id: u64,
        address: &str,
    ) -> Result<FormatLevel, RpcError> {
        if node_id == self.startup_check.node_id {
            return Ok(FormatLevel::NEWEST);
        }
        let rpc = &self.context.rpc;
        match (rpc.call(address, &GetFormatLevels, QUERY_TIMEOUT)).await {
            Ok(reply) if reply.node_id == node_id => Ok(reply.supported_level),
            Ok(_) => Err(RpcError::unreachable(address, "another node answers there")),
            Err(error) if error == RpcError::unknown_method(GetFormatLevels::METHOD) => {
                Ok(FormatLevel::INITIAL)
            }
            Err(error) => Err(error),
        }
    }
}
