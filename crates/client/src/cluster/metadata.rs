//! Delivers a request to the Raft leader.
//!
//! A call never waits for one node alone: while its attempt is outstanding it also asks the other
//! members, so a paused or partitioned leader costs only the election. Requests are idempotent, and
//! a call has at most one attempt outstanding on each node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pagelayer_rpc::protocol::metadata::{MetadataError, MetadataResult};
use pagelayer_rpc::{ProcessContext, Request, RpcClient};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{ClientError, Result};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// How often the other members are asked while an attempt is outstanding.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const LONG_POLL_PROBE_INTERVAL: Duration = Duration::from_millis(700);
/// The pause after every member has refused.
const RETRY_DELAY: Duration = Duration::from_millis(40);

pub(crate) struct MetadataClient {
    rpc: RpcClient,
    members: Mutex<Members>,
}

struct Members {
    addresses: Vec<String>,
    leader_address: Option<String>,
}

impl MetadataClient {
    pub fn new(context: &ProcessContext) -> Self {
        let nodes = context.config.metadata_nodes.iter();
        Self {
            rpc: context.rpc.clone(),
            members: Mutex::new(Members {
                addresses: nodes.map(|node| node.address.clone()).collect(),
                leader_address: None,
            }),
        }
    }

    pub fn set_addresses(&self, addresses: Vec<String>) {
        if !addresses.is_empty() {
            self.members.lock().addresses = addresses;
        }
    }

    /// Lists the members, the last known leader first.
    fn list_addresses(&self) -> Vec<String> {
        let members = self.members.lock();
        let leader = members.leader_address.as_ref();
        let others = members.addresses.iter();
        leader
            .into_iter()
            .chain(others.filter(|address| Some(*address) != leader))
            .cloned()
            .collect()
    }

    /// `max_wait` is the time for which the leader may hold the request on purpose.
    pub async fn call<R, T>(&self, request: &R, max_wait: Duration, timeout: Duration) -> Result<T>
    where
        R: Request<Response = MetadataResult<T>>,
    {
        let deadline = Instant::now() + timeout;
        let probe_interval = if max_wait.is_zero() {
            PROBE_INTERVAL
        } else {
            LONG_POLL_PROBE_INTERVAL
        };
        let send = |address: String| async move {
            let attempt_timeout = max_wait + ATTEMPT_TIMEOUT;
            let reply = self.rpc.call(&address, request, attempt_timeout).await;
            (address, reply)
        };
        let mut attempts = FuturesUnordered::new();
        let mut outstanding = BTreeSet::new();
        let mut asked_in_round = BTreeSet::new();
        let mut failures = BTreeMap::<String, ClientError>::new();
        let mut targets: Vec<String> = self.list_addresses().into_iter().take(1).collect();
        let mut next_round = Instant::now() + probe_interval;
        loop {
            for address in targets.drain(..) {
                if !outstanding.contains(&address) && asked_in_round.insert(address.clone()) {
                    outstanding.insert(address.clone());
                    attempts.push(send(address));
                }
            }
            if outstanding.is_empty() {
                next_round = next_round.min(Instant::now() + RETRY_DELAY);
            }
            let (address, reply) = tokio::select! {
                biased;
                Some(attempt) = attempts.next() => attempt,
                () = sleep_until(deadline) => return Err(describe_timeout(R::METHOD, timeout, &failures)),
                () = sleep_until(next_round) => {
                    asked_in_round.clear();
                    targets = self.list_addresses();
                    next_round = Instant::now() + probe_interval;
                    continue;
                }
            };
            outstanding.remove(&address);
            let error = match reply {
                Ok(Err(
                    error @ (MetadataError::NotLeader { .. } | MetadataError::Unavailable(_)),
                )) => {
                    if let MetadataError::NotLeader { leader_address } = &error {
                        targets.extend(leader_address.clone());
                    }
                    error.into()
                }
                Ok(result) => {
                    self.members.lock().leader_address = Some(address);
                    return Ok(result?);
                }
                Err(error) => ClientError::from(error),
            };
            failures.insert(address, error.clone());
            // One member may lack a new token, or another program may have taken its address.
            let rejection_count = failures.values().filter(|error| !error.is_retryable());
            if rejection_count.count() > self.members.lock().addresses.len() / 2 {
                return Err(error);
            }
            if targets.is_empty() && outstanding.is_empty() {
                targets = self.list_addresses();
            }
        }
    }
}

fn describe_timeout(
    method: &str,
    timeout: Duration,
    failures: &BTreeMap<String, ClientError>,
) -> ClientError {
    let details: String = failures
        .iter()
        .map(|(address, error)| format!("; {address}: {error}"))
        .collect();
    ClientError::Unavailable(format!(
        "no metadata leader answered {method} within {timeout:?}{details}"
    ))
}
