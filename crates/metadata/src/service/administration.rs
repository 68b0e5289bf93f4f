//! Status, Raft membership, token revocation and the dropping of databases.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::raft::Precondition;
use openraft::{ChangeMembers, Instant};
use pagelayer_core::{DatabaseId, validate_name};
use pagelayer_rpc::protocol::metadata::*;
use tokio::time::timeout;

use super::format_level::check_support;
use super::{Service, WRITE_TIMEOUT};
use crate::raft::startup_check::GetMemberState;
use crate::raft::{LogId, Member, Membership, Raft, resolve_address};
use crate::state::Command;

const UNREACHABLE_TIMEOUT: Duration = Duration::from_millis(1500);

/// The leader's knowledge of the Raft members.
struct Members {
    membership: Membership,
    membership_log_id: Option<LogId>,
    reachable_ids: BTreeSet<u64>,
    /// The members that hold the entry with the current membership.
    caught_up_ids: BTreeSet<u64>,
}

impl Members {
    fn inspect(raft: &Raft) -> Self {
        let receiver = raft.metrics();
        let metrics = receiver.borrow_watched();
        let reachable_ids = (metrics.heartbeat.iter().flatten())
            .filter(|(_, time)| time.is_some_and(|time| time.elapsed() < UNREACHABLE_TIMEOUT))
            .map(|(id, _)| *id);
        Self {
            membership: metrics.membership_config.membership().clone(),
            membership_log_id: *metrics.membership_config.log_id(),
            reachable_ids: reachable_ids.chain([metrics.id]).collect(),
            caught_up_ids: (metrics.replication.iter().flatten())
                .filter(|(_, log_id)| *log_id >= metrics.membership_config.log_id())
                .map(|(id, _)| *id)
                .collect(),
        }
    }
}

impl Service {
    pub(super) async fn get_status(&self, _: GetStatus) -> MetadataResult<ClusterStatus> {
        let members = Members::inspect(self.get_leader_raft()?);
        self.read_with_timers(|state, timers| {
            let databases = state.list_databases().map(|(id, database)| DatabaseStatus {
                name: database.name.clone(),
                latest_snapshot: database.get_latest().copied(),
                retained_snapshot_count: (database.history.list_records().len()
                    - database.staged.len()) as u64,
                layer_count: database.manifest.layers.len() as u64,
                log_segment_count: database.segments.len() as u64,
                active_gateway: (timers.find_active_gateway(database))
                    .filter(|holder| holder.is_gateway())
                    .map(|gateway| gateway.name.clone()),
                gateways: (timers.gateways.iter())
                    .filter(|((database_id, _), _)| database_id == id)
                    .map(|(_, contact)| contact.gateway.clone())
                    .collect(),
            });
            let databases = databases.collect();
            let leader = members.membership.get_node(&self.startup_check.node_id);
            Ok(ClusterStatus {
                leader_name: leader.map(|node| node.name.clone()).unwrap_or_default(),
                unreachable_metadata_nodes: (members.membership.nodes())
                    .filter(|(id, _)| !members.reachable_ids.contains(id))
                    .map(|(_, member)| member.name.clone())
                    .collect(),
                view: self.create_cluster_view(state),
                storage_reports: (timers.heartbeats.iter())
                    .filter(|(id, heartbeat)| {
                        (state.cluster.view.storage_nodes.get(id))
                            .is_some_and(|node| node.boot_id == heartbeat.boot_id)
                    })
                    .map(|(id, heartbeat)| {
                        let mut report = heartbeat.report.clone();
                        // A count under an earlier placement omits the node's new groups.
                        if report.cluster_version < state.cluster.placement_version {
                            report.missing_page_count = None;
                        }
                        (*id, report)
                    })
                    .collect(),
                databases,
            })
        })
        .await
    }

    pub(super) async fn revoke_token(&self, request: RevokeToken) -> MetadataResult<()> {
        let own_hash = self.context.config.token.hash();
        let is_own_token = self.read(|state| {
            let mut tokens = state.cluster.view.tokens.iter();
            Ok(tokens.any(|token| token.name == request.name && token.hash == own_hash))
        });
        if is_own_token.await? {
            return Err(MetadataError::Invalid(format!(
                "the metadata nodes use token {:?}: restart every server with another administrator token first",
                request.name
            )));
        }
        self.write(Command::RevokeToken(request)).await
    }

    pub(super) async fn create_database(
        &self,
        request: CreateDatabase,
    ) -> MetadataResult<DatabaseId> {
        self.initialize_format_level().await?;
        self.write(Command::CreateDatabase(request)).await
    }

    pub(super) async fn drop_database(
        &self,
        request: DropDatabase,
    ) -> MetadataResult<DroppedDatabase> {
        let name = &self.context.config.database;
        let default_id = self.read(|state| Ok(state.cluster.view.databases.get(name).copied()));
        if default_id.await? == Some(request.database_id) {
            return Err(MetadataError::Invalid(format!(
                "{name:?} is the cluster's default database: restart every server with another `database` in its configuration first"
            )));
        }
        self.write(Command::DropDatabase(request)).await
    }

    pub(super) async fn add_metadata_node(&self, request: AddMetadataNode) -> MetadataResult<()> {
        let AddMetadataNode { name, address } = request;
        validate_name("metadata node", &name).map_err(MetadataError::Invalid)?;
        self.confirm_leadership().await?;
        let members = Members::inspect(self.get_leader_raft()?);
        let describe_node = |reason: &str| format!("metadata node {name:?} at {address} {reason}");
        let query = GetMemberState { min_term: 0 };
        let state = (self
            .context
            .rpc
            .call(&address, &query, UNREACHABLE_TIMEOUT)
            .await)
            .map_err(|error| {
                let reason = describe_node(&format!("does not answer: {error}"));
                if error.is_retryable() {
                    MetadataError::Conflict(reason)
                } else {
                    MetadataError::Invalid(reason)
                }
            })?;
        let node_id = state.node_id;
        if let Some((id, other)) = (members.membership.nodes())
            .find(|(id, other)| (**id == node_id) != (other.name == name))
        {
            return Err(MetadataError::Invalid(describe_node(&format!(
                "has id {node_id}, and member {:?} has id {id}: a new node needs its own id and name",
                other.name
            ))));
        }
        let member = members.membership.get_node(&node_id);
        let stored_address = member.map_or(&address, |member| &member.address);
        let known_address = resolve_address(&self.context.config, node_id, stored_address);
        if known_address != address {
            return Err(MetadataError::Invalid(describe_node(&format!(
                "has the address {known_address} in the cluster: pass that one, or, to move the node, replace it by one with a new id and name"
            ))));
        }
        if member.is_none() {
            // Its log may come from a group that it founded under a wrong configuration.
            if state.last_log_id.is_some() {
                return Err(MetadataError::Invalid(describe_node(
                    "already has a Raft log: start it with an empty data directory, and with the current members in its configuration",
                )));
            }
            let _guard = self.format_level_lock.lock().await;
            let level = self.read(|state| Ok(state.format_level)).await?;
            let supported_level =
                (self.query_supported_level(node_id, &address).await).map_err(|error| {
                    MetadataError::Conflict(describe_node(&format!("does not answer: {error}")))
                })?;
            check_support("metadata node", &name, supported_level, level)?;
            let member = Member {
                name: name.clone(),
                address: address.clone(),
            };
            self.change_membership(
                &members,
                ChangeMembers::AddNodes([(node_id, member)].into()),
            )
            .await?;
        }
        let configurations = members.membership.get_joint_config();
        if matches!(&configurations[..], [voters] if voters.contains(&node_id)) {
            return Ok(());
        }
        if !members.caught_up_ids.contains(&node_id) {
            return Err(MetadataError::Conflict(describe_node("is catching up")));
        }
        let change = ChangeMembers::AddVoterIds([node_id].into());
        self.change_membership(&members, change).await
    }

    pub(super) async fn remove_metadata_node(
        &self,
        request: RemoveMetadataNode,
    ) -> MetadataResult<()> {
        self.remove_member(&request.name, true).await
    }

    pub(super) async fn remove_redundant_metadata_node(
        &self,
        request: RemoveRedundantMetadataNode,
    ) -> MetadataResult<()> {
        self.remove_member(&request.name, false).await
    }

    async fn remove_member(&self, name: &str, allows_single_voter: bool) -> MetadataResult<()> {
        self.confirm_leadership().await?;
        let raft = self.get_leader_raft()?;
        let members = Members::inspect(raft);
        let mut nodes = members.membership.nodes();
        let Some((&node_id, _)) = nodes.find(|(_, member)| member.name == name) else {
            return Ok(());
        };
        let mut voter_ids: BTreeSet<_> = members.membership.voter_ids().collect();
        if !voter_ids.remove(&node_id) {
            let change = ChangeMembers::RemoveNodes([node_id].into());
            return self.change_membership(&members, change).await;
        }
        // The cluster view does not show that a member has no vote, so the operator counts on it.
        if let Some(learner_id) = members.membership.non_write_voter_ids().next() {
            let name = members
                .membership
                .get_node(&learner_id)
                .map(|node| node.name.as_str());
            let reason = format!(
                "metadata node {:?} has no vote yet",
                name.unwrap_or_default()
            );
            return Err(match members.reachable_ids.contains(&learner_id) {
                true => MetadataError::Conflict(reason),
                false => MetadataError::Invalid(format!(
                    "{reason}, and does not answer: start it or remove it first"
                )),
            });
        }
        // During another change, the last configuration is the one that remains.
        let final_ids = members.membership.get_joint_config().last();
        if !allows_single_voter
            && final_ids.is_some_and(|ids| ids.len() == 2 && ids.contains(&node_id))
        {
            return Err(MetadataError::Invalid(format!(
                "without metadata node {name:?}, one disk would have the only copy of the metadata: add a metadata node first, or pass --allow-single-metadata-node"
            )));
        }
        let reachable_ids: Vec<_> = voter_ids.intersection(&members.reachable_ids).collect();
        if reachable_ids.len() <= voter_ids.len() / 2 {
            return Err(MetadataError::Invalid(format!(
                "without metadata node {name:?}, {} of {} voters are reachable, which is not a majority",
                reachable_ids.len(),
                voter_ids.len()
            )));
        }
        if node_id == self.startup_check.node_id {
            let _ = raft.trigger().transfer_leader(*reachable_ids[0]).await;
            return Err(MetadataError::Conflict(
                "the node is handing over Raft leadership".to_owned(),
            ));
        }
        let change = ChangeMembers::RemoveVoters([node_id].into());
        self.change_membership(&members, change).await
    }

    /// Completes an interrupted `node add`.
    pub(super) async fn promote_learner(&self) -> MetadataResult<()> {
        let members = Members::inspect(self.get_leader_raft()?);
        let learner_id = (members.membership.non_write_voter_ids())
            .find(|id| members.caught_up_ids.contains(id) && members.reachable_ids.contains(id));
        match learner_id {
            Some(id) => {
                self.change_membership(&members, ChangeMembers::AddVoterIds([id].into()))
                    .await
            }
            None => Ok(()),
        }
    }

    /// Fails with `Unavailable`, which clients retry, if the membership has changed since `members`.
    async fn change_membership(
        &self,
        members: &Members,
        change: ChangeMembers<u64, Member>,
    ) -> MetadataResult<()> {
        let precondition = Precondition::LastMembershipLogId {
            last_membership_log_id: members.membership_log_id,
        };
        let commit = (self.get_leader_raft()?).change_membership_if(change, false, [precondition]);
        match timeout(WRITE_TIMEOUT, commit).await {
            Ok(Ok(_)) => Ok(()),
            Ok(Err(error)) => Err(MetadataError::Unavailable(error.to_string())),
            Err(_) => Err(self.create_redirect()),
        }
    }
}
