//! Raft's RPCs, on both the calling and the serving side.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::errors::{NetworkError, RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use pagelayer_rpc::{ProcessContext, Request, Router, RpcClient, RpcError, define_request};
use serde::{Deserialize, Serialize};

use super::startup_check::{GetMemberState, StartupCheck};
use super::{Member, Types, Vote, resolve_address};

/// A follower answers a heartbeat only after its pending `fsync`, and openraft sends one at a time.
/// Abandoning one before `ELECTION_TIMEOUT` keeps a slow disk from causing an election.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(400);
const APPEND_TIMEOUT: Duration = Duration::from_secs(1);
pub const VOTE_TIMEOUT: Duration = Duration::from_secs(3);
pub const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(20);

/// Names the recipient, so that a node that took over an address is not counted as its predecessor.
#[derive(Serialize, Deserialize)]
struct Addressed<T> {
    node_id: u64,
    message: T,
}

#[derive(Serialize, Deserialize)]
struct PreVote(VoteRequest<Types>);

#[derive(Serialize, Deserialize)]
struct InstallSnapshot {
    vote: Vote,
    meta: SnapshotMetaOf<Types>,
    bytes: Bytes,
}

/// The error is the reason why the node did not handle the request.
type Reply<T> = Result<T, String>;

define_request!(Addressed<AppendEntriesRequest<Types>> => Reply<StreamAppendResult<Types>>, "raft.append_entries", Administrator, Control);
define_request!(Addressed<VoteRequest<Types>> => Reply<VoteResponse<Types>>, "raft.vote", Administrator, Control);
define_request!(Addressed<PreVote> => Reply<VoteResponse<Types>>, "raft.pre_vote", Administrator, Control);
define_request!(Addressed<InstallSnapshot> => Reply<SnapshotResponse<Types>>, "raft.install_snapshot", Administrator, Bulk);
define_request!(Addressed<TransferLeaderRequest<Types>> => Reply<TransferLeaderResponse<Types>>, "raft.transfer_leader", Administrator, Control);

pub fn add_routes(router: &mut Router, startup_check: &Arc<StartupCheck>) {
    router
        .add_route(
            startup_check,
            async |startup_check, request: GetMemberState| {
                startup_check.answer_query(request).await
            },
        )
        .add_route(
            startup_check,
            async |startup_check, request: Addressed<AppendEntriesRequest<Types>>| {
                let raft = startup_check.admit_request(request.node_id)?;
                let result = raft.append_entries(request.message).await;
                Ok((result.map_err(|error| error.to_string())?).map_err(Into::into))
            },
        )
        .add_route(
            startup_check,
            async |startup_check, request: Addressed<VoteRequest<Types>>| {
                let raft = startup_check.admit_request(request.node_id)?;
                startup_check.check_candidate(&request.message)?;
                (raft.vote(request.message).await).map_err(|error| error.to_string())
            },
        )
        .add_route(
            startup_check,
            async |startup_check, request: Addressed<PreVote>| {
                let raft = startup_check.admit_request(request.node_id)?;
                startup_check.check_candidate(&request.message.0)?;
                (raft.pre_vote(request.message.0).await).map_err(|error| error.to_string())
            },
        )
        .add_route(
            startup_check,
            async |startup_check, request: Addressed<InstallSnapshot>| {
                let InstallSnapshot { vote, meta, bytes } = request.message;
                let snapshot = SnapshotOf::<Types, Bytes> {
                    meta,
                    snapshot: bytes,
                };
                let raft = startup_check.admit_request(request.node_id)?;
                (raft.install_full_snapshot(vote, snapshot).await)
                    .map_err(|error| error.to_string())
            },
        )
        .add_route(
            startup_check,
            async |startup_check, request: Addressed<TransferLeaderRequest<Types>>| {
                let raft = startup_check.admit_request(request.node_id)?;
                if !startup_check.is_caught_up() {
                    return Err("the node has not caught up".to_owned());
                }
                let result = raft.handle_transfer_leader(request.message).await;
                result.map_err(|error| error.to_string())
            },
        );
}

pub struct Network(pub ProcessContext);

pub struct Peer {
    rpc: RpcClient,
    node_id: u64,
    address: String,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Peer;

    async fn new_client(&mut self, node_id: u64, member: &Member) -> Peer {
        Peer {
            rpc: self.0.rpc.clone(),
            node_id,
            address: resolve_address(&self.0.config, node_id, &member.address),
        }
    }
}

impl Peer {
    async fn call<M, T>(&self, message: M, timeout: Duration) -> Result<T, RPCError<Types>>
    where
        Addressed<M>: Request<Response = Reply<T>>,
    {
        let request = Addressed {
            node_id: self.node_id,
            message,
        };
        match self.rpc.call(&self.address, &request, timeout).await {
            Ok(Ok(response)) => Ok(response),
            Ok(Err(reason)) => Err(Unreachable::new(&io::Error::other(reason)).into()),
            // Unlike `Unreachable`, this is retried without a backoff.
            Err(error @ RpcError::Timeout { .. }) => Err(NetworkError::new(&error).into()),
            Err(error) => Err(Unreachable::new(&error).into()),
        }
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let timeout = if request.entries.is_empty() {
            HEARTBEAT_TIMEOUT
        } else {
            APPEND_TIMEOUT
        };
        Ok(self.call(request, timeout).await?.map_err(Into::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.call(request, VOTE_TIMEOUT).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.call(PreVote(request), VOTE_TIMEOUT).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Bytes>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let request = InstallSnapshot {
            vote,
            meta: snapshot.meta,
            bytes: snapshot.snapshot,
        };
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            response = self.call(request, SNAPSHOT_TIMEOUT) => Ok(response?),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _option: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        self.call(request, VOTE_TIMEOUT).await
    }
}
