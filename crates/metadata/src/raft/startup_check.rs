//! The startup check (I8). A member cannot tell whether its disk is old or empty, so after every
//! start it learns from its peers what it may have forgotten.
//!
//! Invariants:
//! - It handles no Raft request until enough peers have answered that every quorum that it was in
//!   includes one of them, and it has adopted their highest vote.
//! - It never votes for a log behind the best one that they reported, its own included.
//! - A missing peer, which five members permit, cannot combine a forgotten acknowledgment or vote
//!   with later ones: the peers that answer have left its term, and its vote requests have timed out.
//! - It answers its peers' queries from the start, so a cold start needs no operator.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::EntryPayload;
use openraft::raft::VoteRequest;
use openraft::storage::RaftLogStorage;
use pagelayer_rpc::{ProcessContext, define_request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::log_store::LogStore;
use super::state_machine::StateMachine;
use super::{Entry, LogId, Member, Membership, Raft, StoredMembership, Types, VOTE_TIMEOUT, Vote};

const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
const QUERY_INTERVAL: Duration = Duration::from_millis(50);
const CATCH_UP_QUERY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
pub struct GetMemberState {
    /// Asks the peer to move to this term if it is in an earlier one.
    pub min_term: u64,
}
define_request!(GetMemberState => MemberState, "raft.get_member_state", Administrator, Control);

/// Includes changes that are not durable yet: a leader may still count them toward a commit.
#[derive(Clone, Serialize, Deserialize)]
pub struct MemberState {
    pub node_id: u64,
    vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    membership: StoredMembership,
}

/// What one round of queries found.
struct PeerStates {
    highest_vote: Option<Vote>,
    best_log_id: Option<LogId>,
    missing_members: Vec<Member>,
    covers_quorums: bool,
    lowest_term: u64,
    /// The first term in which no peer follows a missing member.
    required_term: u64,
}

fn get_term(vote: Option<Vote>) -> u64 {
    vote.map_or(0, |vote| vote.leader_id().term)
}

fn find_highest_vote(votes: impl IntoIterator<Item = Option<Vote>>) -> Option<Vote> {
    votes
        .into_iter()
        .flatten()
        .max_by_key(|vote| *vote.leader_id())
}

pub struct StartupCheck {
    pub node_id: u64,
    context: ProcessContext,
    log_store: LogStore,
    state_machine: StateMachine,
    raft: OnceLock<Raft>,
    /// Held while the check changes the stored vote, which belongs to Raft once it has started.
    vote_lock: tokio::sync::Mutex<()>,
    /// The best log that the last sufficient query found.
    min_log_id: Mutex<Option<LogId>>,
    missing_members: Mutex<Vec<Member>>,
}

impl StartupCheck {
    pub fn new(
        node_id: u64,
        context: ProcessContext,
        log_store: LogStore,
        state_machine: StateMachine,
    ) -> Self {
        Self {
            node_id,
            context,
            log_store,
            state_machine,
            raft: OnceLock::new(),
            vote_lock: tokio::sync::Mutex::default(),
            min_log_id: Mutex::default(),
            missing_members: Mutex::default(),
        }
    }

    /// Waits for the peers, or with `trusts_disk` asks them once, and then starts Raft.
    pub async fn start_raft(&self, trusts_disk: bool) -> anyhow::Result<&Raft> {
        let started_at = Instant::now();
        let (mut min_term, mut next_warning_at) = (0, started_at + Duration::from_secs(2));
        let peer_states = loop {
            let have_votes_timed_out = started_at.elapsed() >= VOTE_TIMEOUT;
            let peer_states = self.query_peers(min_term).await;
            if peer_states.missing_members.is_empty() || trusts_disk {
                break peer_states;
            }
            if peer_states.covers_quorums && have_votes_timed_out {
                min_term = min_term.max(peer_states.required_term);
                if peer_states.lowest_term >= min_term {
                    break peer_states;
                }
            }
            *self.missing_members.lock() = peer_states.missing_members;
            if Instant::now() >= next_warning_at {
                next_warning_at += Duration::from_secs(10);
                tracing::warn!("{}", self.describe_wait());
            }
            sleep(QUERY_INTERVAL).await;
        };
        let _vote_lock = self.vote_lock.lock().await;
        let mut log_store = self.log_store.clone();
        let first_entry = self.create_first_entry();
        if self.get_last_log_id().is_none() && peer_states.best_log_id <= Some(first_entry.log_id) {
            log_store.append_durably(first_entry).await?;
        }
        let votes = [peer_states.highest_vote, log_store.get_vote()];
        if let Some(vote) = find_highest_vote(votes) {
            // Without the committed flag, a former leader cannot resume its term with an old log.
            let leader_id = vote.leader_id();
            (log_store.save_vote(&Vote::new(leader_id.term, leader_id.node_id))).await?;
        }
        *self.min_log_id.lock() = peer_states.best_log_id;
        let raft = Raft::new(
            self.node_id,
            super::create_config().validate()?.into(),
            super::network::Network(self.context.clone()),
            log_store,
            self.state_machine.clone(),
        )
        .await?;
        Ok(self.raft.get_or_init(|| raft))
    }

    /// Repeats the query until the log has caught up. The best log may have had a tail that its
    /// holder has lost since; then only a later query lets this node vote again.
    pub async fn wait_until_caught_up(&self) {
        while !self.is_caught_up() {
            sleep(CATCH_UP_QUERY_INTERVAL).await;
            let peer_states = self.query_peers(0).await;
            if peer_states.covers_quorums {
                let mut min_log_id = self.min_log_id.lock();
                *min_log_id = peer_states.best_log_id.min(*min_log_id);
            }
        }
        // From here on, Raft's own comparison of logs is sufficient.
        *self.min_log_id.lock() = None;
    }

    /// The best log that the peers have reported, or `None` once this node has caught up with it.
    pub fn get_min_log_id(&self) -> Option<LogId> {
        *self.min_log_id.lock()
    }

    pub fn is_caught_up(&self) -> bool {
        self.get_last_log_id() >= *self.min_log_id.lock()
    }

    /// Returns Raft once the check has passed, or else what it waits for.
    pub fn get_raft(&self) -> Result<&Raft, String> {
        self.raft.get().ok_or_else(|| self.describe_wait())
    }

    pub fn admit_request(&self, recipient_id: u64) -> Result<&Raft, String> {
        if recipient_id != self.node_id {
            let node_id = self.node_id;
            return Err(format!("this is node {node_id}, not node {recipient_id}"));
        }
        self.get_raft()
    }

    pub fn check_candidate(&self, request: &VoteRequest<Types>) -> Result<(), String> {
        if request.last_log_id < *self.min_log_id.lock() {
            return Err("the candidate's log is behind one that a peer reported".to_owned());
        }
        Ok(())
    }

    pub async fn answer_query(&self, request: GetMemberState) -> MemberState {
        if get_term(self.log_store.get_vote()) < request.min_term {
            let _vote_lock = self.vote_lock.lock().await;
            // If a step fails, the answer has the old term and the peer asks again.
            match self.raft.get() {
                Some(raft) if self.is_caught_up() => _ = raft.trigger().elect(false).await,
                None if get_term(self.log_store.get_vote()) < request.min_term => {
                    let vote = Vote::new(request.min_term, self.node_id);
                    let _ = self.log_store.clone().save_vote(&vote).await;
                }
                _ => {}
            }
        }
        self.get_local_state()
    }

    fn get_local_state(&self) -> MemberState {
        let applied_membership = self.state_machine.read(|state| state.membership.clone());
        let membership = (self.log_store.find_last_membership())
            .filter(|membership| membership.log_id() > applied_membership.log_id())
            .unwrap_or(applied_membership);
        MemberState {
            node_id: self.node_id,
            vote: self.log_store.get_vote(),
            last_log_id: self.get_last_log_id(),
            membership,
        }
    }

    fn get_last_log_id(&self) -> Option<LogId> {
        let applied_id = self.state_machine.read(|applied| applied.log_id);
        self.log_store.get_last_log_id().max(applied_id)
    }

    fn describe_wait(&self) -> String {
        let names: Vec<_> = (self.missing_members.lock().iter())
            .map(|member| format!("{} ({})", member.name, member.address))
            .collect();
        if names.is_empty() {
            return "a metadata node is starting".to_owned();
        }
        format!(
            "a restarted metadata node is waiting for {} to confirm that its disk is current; if that node is lost for good and this disk was not restored or replaced, restart the waiting node with --trust-disk",
            names.join(" and ")
        )
    }

    fn create_configured_membership(&self) -> Membership {
        let nodes = self.context.config.metadata_nodes.iter();
        let members: BTreeMap<_, _> = nodes.map(|node| (node.id, Member::from(node))).collect();
        members.into()
    }

    /// Every founding member writes the same entry, so none has a special role.
    fn create_first_entry(&self) -> Entry {
        Entry {
            log_id: LogId::new(*Vote::new(0, 0).leader_id(), 0),
            payload: EntryPayload::Membership(self.create_configured_membership()),
        }
    }

    /// Queries the members of the newest membership that any answer holds.
    async fn query_peers(&self, min_term: u64) -> PeerStates {
        let mut best_state = self.get_local_state();
        let mut votes = BTreeMap::from([(self.node_id, best_state.vote)]);
        let mut queried_ids = vec![self.node_id];
        let mut queries = FuturesUnordered::new();
        let configured_membership = self.create_configured_membership();
        loop {
            let membership = match best_state.membership.log_id() {
                Some(_) => best_state.membership.membership(),
                None => &configured_membership,
            };
            // An old disk may name only members that have left; the configuration names others.
            for (id, member) in configured_membership.nodes().chain(membership.nodes()) {
                if !queried_ids.contains(id) {
                    queried_ids.push(*id);
                    let (rpc, address) = (&self.context.rpc, member.address.clone());
                    queries.push(async move {
                        rpc.call(&address, &GetMemberState { min_term }, QUERY_TIMEOUT)
                            .await
                    });
                }
            }
            match queries.next().await {
                Some(Ok(state)) => {
                    votes.insert(state.node_id, state.vote);
                    if state.last_log_id > best_state.last_log_id {
                        best_state = state;
                    }
                }
                Some(Err(_)) => {}
                None => {
                    let is_missing = |id: &u64| !votes.contains_key(id);
                    return PeerStates {
                        highest_vote: find_highest_vote(votes.values().copied()),
                        lowest_term: (votes.iter().filter(|(id, _)| **id != self.node_id))
                            .map(|(_, vote)| get_term(*vote))
                            .min()
                            .unwrap_or_default(),
                        required_term: (votes.values().flatten().map(Vote::leader_id))
                            .filter(|leader| is_missing(&leader.node_id))
                            .map(|leader| leader.term + 1)
                            .max()
                            .unwrap_or_default(),
                        best_log_id: best_state.last_log_id,
                        missing_members: (membership.voter_ids().filter(is_missing))
                            .filter_map(|id| {
                                configured_membership
                                    .get_node(&id)
                                    .or(membership.get_node(&id))
                                    .cloned()
                            })
                            .collect(),
                        // The peers that it shared a quorum with cannot all be missing.
                        covers_quorums: membership.get_joint_config().iter().all(|voters| {
                            let missing_count = voters.iter().filter(|id| is_missing(id)).count();
                            let own_count = usize::from(voters.contains(&self.node_id));
                            missing_count == 0 || missing_count + own_count <= voters.len() / 2
                        }),
                    };
                }
            }
        }
    }
}
