//! Storage nodes, the placement map and tokens.
//!
//! Invariant: `view.version` increases with every change of `view`.

use std::collections::{BTreeMap, BTreeSet};

use pagelayer_core::config::MetadataNode;
use pagelayer_core::{BootId, NodeId, Role, TokenRecord, validate_name};
use pagelayer_rpc::protocol::metadata::*;
use serde::{Deserialize, Serialize};

use super::{State, check_capacity};

const MAX_STORAGE_NODE_COUNT: usize = 1000;
const MAX_TOKEN_COUNT: usize = 10_000;
const MAX_REPLACED_BOOT_ID_COUNT: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cluster {
    pub view: ClusterView,
    /// The version of `view` that last changed the placement.
    pub placement_version: u64,
    pub(super) last_node_id: NodeId,
    /// Recognizes the delayed registration of a process that has been replaced. Newest first.
    replaced_boot_ids: BTreeMap<NodeId, Vec<BootId>>,
}

impl Cluster {
    pub fn find_node(&self, name: &str) -> Option<(NodeId, &StorageNode)> {
        let mut nodes = self.view.storage_nodes.iter();
        let (node_id, node) = nodes.find(|(_, node)| node.name == name)?;
        Some((*node_id, node))
    }

    pub fn set_metadata_nodes(&mut self, nodes: Vec<MetadataNode>) {
        self.view.metadata_nodes = nodes;
        self.view.version += 1;
    }

    pub(super) fn register_node(&mut self, request: RegisterStorageNode) -> MetadataResult<NodeId> {
        validate_name("storage node", &request.name).map_err(MetadataError::Invalid)?;
        let (node_id, state) = match self.find_node(&request.name) {
            Some((node_id, node)) => {
                let (state, current_boot_id) = (node.state, node.boot_id);
                // On one address only one process lives, and it registers again if it is replaced.
                let has_moved = node.address != request.address;
                let replaced_boot_ids = self.replaced_boot_ids.entry(node_id).or_default();
                if has_moved && replaced_boot_ids.contains(&request.boot_id) {
                    return Err(MetadataError::Invalid(format!(
                        "a later process has registered as storage node {:?}",
                        request.name
                    )));
                }
                if current_boot_id != request.boot_id {
                    replaced_boot_ids.insert(0, current_boot_id);
                    replaced_boot_ids.truncate(MAX_REPLACED_BOOT_ID_COUNT);
                }
                (node_id, state)
            }
            None => {
                let node_count = self.view.storage_nodes.len();
                check_capacity("storage nodes", node_count, MAX_STORAGE_NODE_COUNT)?;
                self.last_node_id = self.last_node_id.next();
                (self.last_node_id, StorageNodeState::Active)
            }
        };
        let node = StorageNode {
            name: request.name,
            address: request.address,
            failure_domain: request.failure_domain,
            boot_id: request.boot_id,
            state,
            is_up: true,
        };
        self.view.storage_nodes.insert(node_id, node);
        self.view.version += 1;
        Ok(node_id)
    }

    pub(super) fn set_node_up(&mut self, node_id: NodeId, is_up: bool) -> MetadataResult<()> {
        self.get_node_mut(node_id)?.is_up = is_up;
        self.view.version += 1;
        Ok(())
    }

    pub(super) fn drain_node(&mut self, request: &DrainStorageNode) -> MetadataResult<()> {
        let name = &request.name;
        let (node_id, _) = self
            .find_node(name)
            .ok_or_else(|| MetadataError::NotFound(format!("storage node {name:?}")))?;
        let other_nodes = self.view.storage_nodes.values();
        let other_domains: BTreeSet<_> = other_nodes
            .filter(|node| node.name != *name && node.state == StorageNodeState::Active)
            .map(|node| &node.failure_domain)
            .collect();
        if request.is_draining && other_domains.len() < 3 {
            return Err(MetadataError::Invalid(format!(
                "without storage node {name:?}, the active nodes cover {} failure domains, but 3 replicas require 3: add a node first",
                other_domains.len()
            )));
        }
        self.get_node_mut(node_id)?.state = if request.is_draining {
            StorageNodeState::Draining
        } else {
            StorageNodeState::Active
        };
        self.view.version += 1;
        Ok(())
    }

    fn get_node_mut(&mut self, node_id: NodeId) -> MetadataResult<&mut StorageNode> {
        let node = self.view.storage_nodes.get_mut(&node_id);
        node.ok_or_else(|| MetadataError::NotFound(format!("storage node {node_id}")))
    }

    pub fn has_token(&self, hash: &str) -> bool {
        self.view.tokens.iter().any(|token| token.hash == hash)
    }

    pub fn add_bootstrap_tokens(&mut self, records: Vec<TokenRecord>) {
        for record in records {
            if !self.has_token(&record.hash) {
                self.view.tokens.push(record);
                self.view.version += 1;
            }
        }
    }

    pub fn create_token(&mut self, record: TokenRecord) -> MetadataResult<()> {
        validate_name("token", &record.name).map_err(MetadataError::Invalid)?;
        (record.validate_allowed_tables()).map_err(MetadataError::Invalid)?;
        if self.has_token(&record.hash) {
            return Ok(());
        }
        let tokens = &mut self.view.tokens;
        if tokens.iter().any(|token| token.name == record.name) {
            return Err(MetadataError::Invalid(format!(
                "a token named {:?} already exists; the name of a revoked token is not reused",
                record.name
            )));
        }
        check_capacity("tokens", tokens.len(), MAX_TOKEN_COUNT)?;
        tokens.push(record);
        self.view.version += 1;
        Ok(())
    }

    pub fn revoke_token(&mut self, name: &str) -> MetadataResult<()> {
        let tokens = &mut self.view.tokens;
        if !tokens.iter().any(|token| token.name == name) {
            return Err(MetadataError::NotFound(format!("token {name:?}")));
        }
        if !tokens.iter().any(|token| {
            token.role == Role::Administrator && !token.is_revoked && token.name != name
        }) {
            return Err(MetadataError::Invalid(format!(
                "token {name:?} is the last administrator token: create another one first"
            )));
        }
        for token in tokens.iter_mut().filter(|token| token.name == name) {
            token.is_revoked = true;
        }
        self.view.version += 1;
        Ok(())
    }
}

impl State {
    pub(super) fn set_placement(
        &mut self,
        cluster_version: u64,
        assumes_no_pages: bool,
        placement: Vec<[NodeId; 3]>,
    ) -> MetadataResult<()> {
        if cluster_version != self.cluster.view.version
            || (assumes_no_pages && self.may_have_pages())
        {
            return Err(MetadataError::Conflict(
                "the cluster changed while its placement was planned".to_owned(),
            ));
        }
        self.cluster.view.placement = placement;
        self.cluster.view.version += 1;
        self.cluster.placement_version = self.cluster.view.version;
        Ok(())
    }

    /// Fails with `Conflict` while placement groups or log segments name the node.
    pub fn check_node_is_unused(&self, node_id: NodeId) -> MetadataResult<()> {
        let groups = self.cluster.view.placement.iter();
        let group_count = groups.filter(|group| group.contains(&node_id)).count();
        if group_count > 0 {
            return Err(MetadataError::Conflict(format!(
                "the node still has {group_count} placement groups"
            )));
        }
        for (_, database) in self.list_databases() {
            let mut replicas = (database.segments.iter()).flat_map(|segment| &segment.replicas);
            if replicas.any(|(id, _)| *id == node_id) {
                return Err(MetadataError::Conflict(format!(
                    "the node holds log segments of database {:?} until they are sealed or copied to another node; if its disk is lost and this lasts, start it with an empty directory",
                    database.name
                )));
            }
        }
        Ok(())
    }

    pub(super) fn remove_storage_node(&mut self, node_id: NodeId) -> MetadataResult<()> {
        self.check_node_is_unused(node_id)?;
        self.cluster.view.storage_nodes.remove(&node_id);
        self.cluster.replaced_boot_ids.remove(&node_id);
        self.cluster.view.version += 1;
        Ok(())
    }
}
