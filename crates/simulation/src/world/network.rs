//! The simulated network: delay, reordering, loss and one-way partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use pagelayer_rpc::{Lane, RpcError, Transport};
use parking_lot::Mutex;
use rustc_hash::FxHasher;
use tokio::sync::oneshot;

use super::{Clock, HostIndex, Random};

/// Like TCP, a message on a blocked link is retransmitted at this interval, until it is dropped.
const RETRANSMISSION_INTERVAL_MS: u64 = 200;
const RETRANSMISSION_PROBABILITY: f64 = 0.8;

/// Dropping it leaves the caller to its timeout.
pub type ReplySender = oneshot::Sender<Result<Bytes, RpcError>>;

pub enum Payload {
    Request { method: &'static str, body: Bytes },
    Reply(Result<Bytes, RpcError>),
}

pub struct Message {
    pub source: HostIndex,
    pub destination: HostIndex,
    pub payload: Payload,
    pub reply_sender: ReplySender,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkConditions {
    /// The share of messages that are delayed by up to `max_delay_ms`.
    pub delay_probability: f64,
    pub max_delay_ms: u64,
    pub loss_probability: f64,
}

#[derive(Default)]
pub struct NetworkState {
    pub addresses: Vec<String>,
    pub conditions: NetworkConditions,
    pub blocked_links: BTreeSet<(HostIndex, HostIndex)>,
    pub message_count: u64,
    /// By arrival time and message number.
    queue: BTreeMap<(u64, u64), Message>,
    trace_hasher: FxHasher,
}

#[derive(Clone)]
pub struct Network {
    pub state: Arc<Mutex<NetworkState>>,
    random: Random,
}

impl Network {
    pub fn new(random: Random) -> Self {
        Self {
            state: Arc::default(),
            random,
        }
    }

    pub fn send_message(&self, now_ms: u64, message: Message) {
        let mut state = self.state.lock();
        let hasher = &mut state.trace_hasher;
        (now_ms, message.source, message.destination).hash(hasher);
        if let Payload::Request { body, .. } | Payload::Reply(Ok(body)) = &message.payload {
            body.hash(hasher);
        }
        let conditions = state.conditions;
        if self.random.draw_bool(conditions.loss_probability) {
            return;
        }
        let mut delay_ms = self.random.draw_in(1..3);
        if self.random.draw_bool(conditions.delay_probability) {
            delay_ms += self.random.draw_delay_ms(conditions.max_delay_ms);
        }
        state.message_count += 1;
        let key = (now_ms + delay_ms, state.message_count);
        state.queue.insert(key, message);
    }

    pub fn get_next_arrival_ms(&self) -> Option<u64> {
        let state = self.state.lock();
        state.queue.keys().next().map(|(time_ms, _)| *time_ms)
    }

    /// Removes the next message that has arrived by `now_ms`.
    pub fn take_arrived_message(&self, now_ms: u64) -> Option<Message> {
        let mut state = self.state.lock();
        loop {
            let entry = (state.queue.first_entry()).filter(|entry| entry.key().0 <= now_ms)?;
            let ((_, number), message) = entry.remove_entry();
            if !(state.blocked_links).contains(&(message.source, message.destination)) {
                return Some(message);
            }
            if self.random.draw_bool(RETRANSMISSION_PROBABILITY) {
                let key = (now_ms + RETRANSMISSION_INTERVAL_MS, number);
                state.queue.insert(key, message);
            }
        }
    }

    /// A hash of the time, endpoints and bytes of every message so far.
    pub fn get_trace_hash(&self) -> u64 {
        self.state.lock().trace_hasher.finish()
    }
}

pub struct SimulatedTransport {
    pub network: Network,
    pub source: HostIndex,
    pub clock: Clock,
}

#[async_trait]
impl Transport for SimulatedTransport {
    async fn send(
        &self,
        address: &str,
        _lane: Lane,
        method: &'static str,
        body: Bytes,
    ) -> Result<Bytes, RpcError> {
        let destination = (self.network.state.lock().addresses.iter())
            .position(|known| known == address)
            .ok_or_else(|| RpcError::unreachable(address, "unknown host"))?;
        tracing::trace!(address, method, size_bytes = body.len(), "request");
        let (reply_sender, reply_receiver) = oneshot::channel();
        let message = Message {
            source: self.source,
            destination,
            payload: Payload::Request { method, body },
            reply_sender,
        };
        self.network.send_message(self.clock.get_time_ms(), message);
        match reply_receiver.await {
            Ok(reply) => reply,
            Err(_) => std::future::pending().await,
        }
    }
}
