//! The metadata service: linearizable reads and writes on the Raft leader.
//!
//! Invariants:
//! - A read starts after a quorum has confirmed leadership in a round that began after the request
//!   arrived (ReadIndex). Concurrent reads share one round. `get_latest`, `list_peers` and
//!   `report_readiness` state why they need none.
//! - A command that is based on the timers of a term is applied only in that term.

mod activity;
mod administration;
mod cancellations;
mod discovery;
mod format_level;
mod gateways;
mod leases;
mod maintenance;
mod process_health;
mod publication;
mod query_services;
mod routes;
mod service_statements;
mod snapshots;
mod storage_nodes;
mod time_lookup;
mod timers;

use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::errors::RaftError;
use openraft::{ReadPolicy, ServerState};
use pagelayer_core::config::Settings;
use pagelayer_core::encoding;
use pagelayer_rpc::ProcessContext;
use pagelayer_rpc::protocol::metadata::{ClusterView, MetadataError, MetadataResult};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::timeout;

use self::activity::ReportTable;
pub use self::routes::add_routes;
use self::timers::Timers;
use crate::raft::startup_check::StartupCheck;
use crate::raft::state_machine::StateMachine;
use crate::raft::{ELECTION_TIMEOUT, Raft, resolve_address};
use crate::state::{Command, Proposal, State};

const MAX_PENDING_READ_COUNT: usize = 16_384;
/// Bounds the requests that wait on a leader without a quorum.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_WATCH_DURATION: Duration = Duration::from_secs(300);

/// Receives the term in which leadership was confirmed.
type ReadWaiter = oneshot::Sender<MetadataResult<u64>>;

pub struct Service {
    context: ProcessContext,
    startup_check: Arc<StartupCheck>,
    state_machine: StateMachine,
    timers: Mutex<Timers>,
    reports: Mutex<ReportTable>,
    health: Mutex<process_health::HealthTable>,
    statements: Mutex<service_statements::StatementTable>,
    cancellations: cancellations::CancellationLog,
    query_services: Mutex<query_services::QueryServiceTable>,
    /// Orders the check of a storage node's new failure domain with the other such changes.
    domain_change_lock: tokio::sync::Mutex<()>,
    /// Orders a rise of the format level with the addition of a Raft member.
    format_level_lock: tokio::sync::Mutex<()>,
    publication_stage_changed: Notify,
    read_sender: mpsc::Sender<ReadWaiter>,
    /// Whether Raft considers this node the leader. A hint.
    is_leader: watch::Sender<bool>,
}

impl Service {
    pub fn new(
        context: ProcessContext,
        startup_check: Arc<StartupCheck>,
        state_machine: StateMachine,
    ) -> (Self, mpsc::Receiver<ReadWaiter>) {
        let (read_sender, read_receiver) = mpsc::channel(MAX_PENDING_READ_COUNT);
        let service = Self {
            context,
            startup_check,
            state_machine,
            timers: Mutex::new(Timers::new(0)),
            reports: Mutex::default(),
            health: Mutex::default(),
            statements: Mutex::default(),
            cancellations: Default::default(),
            query_services: Mutex::default(),
            domain_change_lock: Default::default(),
            format_level_lock: Default::default(),
            publication_stage_changed: Notify::new(),
            read_sender,
            is_leader: watch::Sender::new(false),
        };
        (service, read_receiver)
    }

    /// Runs the background work until Raft stops.
    pub async fn run(&self, raft: &Raft, read_receiver: mpsc::Receiver<ReadWaiter>) {
        tokio::select! {
            biased;
            () = self.track_leadership(raft) => {}
            () = self.confirm_reads(raft, read_receiver) => {}
            () = self.run_maintenance() => {}
        }
    }

    /// Makes waiting and later requests fail.
    pub fn stop(&self) {
        self.is_leader.send_replace(false);
    }

    fn get_settings(&self) -> &Settings {
        &self.context.config.settings
    }

    fn create_cluster_view(&self, state: &State) -> ClusterView {
        let mut view = state.cluster.view.clone();
        for node in &mut view.metadata_nodes {
            node.address = resolve_address(&self.context.config, node.id, &node.address);
        }
        view
    }

    async fn track_leadership(&self, raft: &Raft) {
        let mut receiver = raft.server_metrics();
        loop {
            let is_leader = receiver.borrow_watched().state == ServerState::Leader;
            if (self.is_leader)
                .send_if_modified(|old| std::mem::replace(old, is_leader) != is_leader)
            {
                tracing::info!(is_leader, "Raft leadership changed");
                metrics::gauge!("pagelayer_metadata_is_leader").set(f64::from(u8::from(is_leader)));
            }
            if receiver.changed().await.is_err() {
                return;
            }
        }
    }

    async fn confirm_reads(&self, raft: &Raft, mut receiver: mpsc::Receiver<ReadWaiter>) {
        let mut waiters = Vec::new();
        while receiver.recv_many(&mut waiters, usize::MAX).await > 0 {
            let started_at = self.context.environment.boot_time();
            let confirmation = raft.ensure_linearizable(ReadPolicy::ReadIndex);
            let result = match timeout(ELECTION_TIMEOUT, confirmation).await {
                Ok(Ok(read_log_id)) => {
                    let term = read_log_id.log_id().leader_id.term;
                    let mut timers = self.timers.lock();
                    if timers.term != term {
                        *timers = Timers::new(term);
                    }
                    timers.confirmed_at = Some(started_at);
                    timers.detect_stall();
                    Ok(term)
                }
                _ => Err(self.create_redirect()),
            };
            metrics::counter!("pagelayer_metadata_read_rounds_total").increment(1);
            metrics::counter!("pagelayer_metadata_reads_total").increment(waiters.len() as u64);
            for waiter in waiters.drain(..) {
                let _ = waiter.send(result.clone());
            }
        }
    }

    /// The error for a request that this node cannot serve.
    fn create_redirect(&self) -> MetadataError {
        let raft = match self.startup_check.get_raft() {
            Ok(raft) => raft,
            Err(reason) => return MetadataError::Unavailable(reason),
        };
        let receiver = raft.metrics();
        let metrics = receiver.borrow_watched();
        if metrics.current_leader == Some(metrics.id) {
            return MetadataError::Unavailable("the leader cannot reach a quorum".to_owned());
        }
        let leader_address = metrics.current_leader.and_then(|id| {
            let member = metrics.membership_config.membership().get_node(&id)?;
            Some(resolve_address(&self.context.config, id, &member.address))
        });
        MetadataError::NotLeader { leader_address }
    }

    /// Fails at once on a node that knows that it is not the leader.
    fn get_leader_raft(&self) -> MetadataResult<&Raft> {
        match self.startup_check.get_raft() {
            Ok(raft) if *self.is_leader.borrow() => Ok(raft),
            _ => Err(self.create_redirect()),
        }
    }

    /// Runs `read` on a state that holds every command committed before the call.
    async fn read<T>(&self, read: impl FnOnce(&State) -> MetadataResult<T>) -> MetadataResult<T> {
        self.confirm_leadership().await?;
        self.state_machine.read(|applied| read(&applied.state))
    }

    /// Like [`Self::read`], with the timers of the confirmed term.
    async fn read_with_timers<T>(
        &self,
        read: impl FnOnce(&State, &mut Timers) -> MetadataResult<T>,
    ) -> MetadataResult<T> {
        let term = self.confirm_leadership().await?;
        let result = self.state_machine.read(|applied| {
            let mut timers = self.timers.lock();
            (timers.term == term).then(|| read(&applied.state, &mut timers))
        });
        result.unwrap_or_else(|| Err(self.create_redirect()))
    }

    async fn confirm_leadership(&self) -> MetadataResult<u64> {
        self.get_leader_raft()?;
        let (sender, receiver) = oneshot::channel();
        // If the node has stopped, the send drops `sender`.
        let _ = self.read_sender.send(sender).await;
        (receiver.await).unwrap_or_else(|_| Err(self.create_redirect()))
    }

    /// Waits until `is_ready` holds locally, for at most `max_wait`, or until leadership ends.
    async fn wait_for_state(
        &self,
        mut changes: watch::Receiver<u64>,
        max_wait: Duration,
        is_ready: impl Fn(&State) -> bool,
    ) {
        let mut leadership = self.is_leader.subscribe();
        let wait_until_ready = async {
            while !self.state_machine.read(|applied| is_ready(&applied.state))
                && changes.changed().await.is_ok()
            {}
        };
        tokio::select! {
            biased;
            () = wait_until_ready => {}
            _ = leadership.wait_for(|is_leader| !is_leader) => {}
            () = tokio::time::sleep(max_wait.min(MAX_WATCH_DURATION)) => {}
        }
    }

    /// Commits `command`, whose result has the type `T`.
    async fn write<T: DeserializeOwned>(&self, command: Command) -> MetadataResult<T> {
        self.propose_command(None, command).await
    }

    /// Commits `command`, unless another term than `term` appends it.
    async fn write_in_term<T: DeserializeOwned>(
        &self,
        term: u64,
        command: Command,
    ) -> MetadataResult<T> {
        self.propose_command(Some(term), command).await
    }

    async fn propose_command<T: DeserializeOwned>(
        &self,
        term: Option<u64>,
        command: Command,
    ) -> MetadataResult<T> {
        let raft = self.get_leader_raft()?;
        let proposal = Proposal {
            term,
            time: self.context.environment.wall_time(),
            random: self.context.environment.random_u64(),
            command,
        };
        metrics::counter!("pagelayer_metadata_writes_total").increment(1);
        match timeout(WRITE_TIMEOUT, raft.client_write(proposal)).await {
            Ok(Ok(response)) => Ok(encoding::decode(&response.data?)
                .expect("the caller names the result type of its command")),
            Ok(Err(RaftError::Fatal(error))) => Err(MetadataError::Unavailable(error.to_string())),
            _ => Err(self.create_redirect()),
        }
    }
}
