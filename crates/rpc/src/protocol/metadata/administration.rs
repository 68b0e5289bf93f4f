//! Changes of membership and tokens. Those that take time fail with `Conflict`, which says what
//! remains to be done, until they are complete; the caller repeats them.

use pagelayer_core::TokenRecord;
use serde::{Deserialize, Serialize};

use super::define_metadata_request;

/// Starts or cancels moving a node's placement groups to other nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainStorageNode {
    pub name: String,
    pub is_draining: bool,
}
define_metadata_request!(DrainStorageNode => (), "drain_storage_node", Administrator);

/// Succeeds once no data depends on a draining node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckStorageNodeDrained {
    pub name: String,
}
define_metadata_request!(CheckStorageNodeDrained => (), "check_storage_node_drained", Administrator);

/// Succeeds once a node is up, the placement is balanced, and no node is still copying pages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckStorageNodeFilled {
    pub name: String,
}
define_metadata_request!(CheckStorageNodeFilled => (), "check_storage_node_filled", Administrator);

/// Forgets a drained node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveStorageNode {
    pub name: String,
}
define_metadata_request!(RemoveStorageNode => (), "remove_storage_node", Administrator);

/// Adds a running node with an empty disk to Raft, and makes it a voter once it has caught up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddMetadataNode {
    pub name: String,
    pub address: String,
}
define_metadata_request!(AddMetadataNode => (), "add_metadata_node", Administrator);

/// Refused if the reachable voters that remain would not be a majority.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveMetadataNode {
    pub name: String,
}
define_metadata_request!(RemoveMetadataNode => (), "remove_metadata_node", Administrator);

/// Like [`RemoveMetadataNode`], and also refused if only one voter would remain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveRedundantMetadataNode {
    pub name: String,
}
define_metadata_request!(RemoveRedundantMetadataNode => (), "remove_redundant_metadata_node", Administrator);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateToken {
    pub record: TokenRecord,
}
define_metadata_request!(CreateToken => (), "create_token", Administrator);

/// Refused for the token of the metadata nodes, and for the last administrator token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevokeToken {
    pub name: String,
}
define_metadata_request!(RevokeToken => (), "revoke_token", Administrator);
