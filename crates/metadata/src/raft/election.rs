//! The election timer. It replaces openraft's, which ignores the startup check, draws ambient
//! randomness, and waits for twice the election timeout.

use std::time::Duration;

use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use pagelayer_core::Environment;
use tokio::time::{Instant, sleep};

use super::{ELECTION_TIMEOUT, Raft};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_JITTER_MS: u64 = 100;
const MAX_CAMPAIGN_TIMEOUT: Duration = Duration::from_secs(6);

/// Starts a pre-vote whenever no leader is in contact and no campaign is under way. Returns once
/// Raft has stopped.
pub async fn run_election_timer(raft: &Raft, environment: &Environment) {
    let metrics_receiver = raft.metrics();
    let mut last_vote = metrics_receiver.borrow_watched().vote;
    let mut campaign_deadline = Instant::now();
    let mut campaign_timeout = ELECTION_TIMEOUT;
    loop {
        let jitter = Duration::from_millis(environment.random_u64() % MAX_JITTER_MS);
        sleep(MIN_POLL_INTERVAL + jitter).await;
        let (vote, state) = {
            let metrics = metrics_receiver.borrow_watched();
            (metrics.vote, metrics.state)
        };
        if vote.is_committed() {
            campaign_timeout = ELECTION_TIMEOUT;
        } else if vote != last_vote {
            // A campaign needs several `fsync` calls, so slow disks need a longer timeout.
            campaign_deadline = Instant::now() + campaign_timeout;
            campaign_timeout = MAX_CAMPAIGN_TIMEOUT.min(campaign_timeout * 3 / 2);
        }
        last_vote = vote;
        // openraft ignores the trigger until `ELECTION_TIMEOUT` after the last heartbeat.
        if state != ServerState::Leader
            && Instant::now() >= campaign_deadline
            && raft.trigger().elect(true).await.is_err()
        {
            return;
        }
    }
}
