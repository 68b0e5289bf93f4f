//! Runs many processes on one thread, in simulated time.
//!
//! Each process has its own paused tokio runtime. Killing it drops the runtime, and pausing it
//! means not running it. A process runs when a message arrives for it, and at least every
//! `MAX_LAG_MS`. In between its clock lags, which only delays the messages that it sends, so the
//! clocks of all processes agree with causality.

mod network;
mod platform;
mod random;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicI64;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use pagelayer_core::memory_disk::MemoryDisk;
use pagelayer_core::{Config, Environment};
use pagelayer_rpc::{ProcessContext, Router, RpcClient, RpcError};
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

pub use self::network::NetworkConditions;
use self::network::{Message, Network, Payload, ReplySender, SimulatedTransport};
use self::platform::SimulatedPlatform;
pub use self::platform::{Clock, CrashPoints};
pub use self::random::Random;

const MAX_LAG_MS: u64 = 20;

pub type HostIndex = usize;

/// What a program gets at each start.
pub struct Boot {
    pub name: String,
    pub context: ProcessContext,
    pub clock: Clock,
    pub random: Random,
    pub disk: MemoryDisk,
    /// Until the program sets this, its port refuses connections.
    pub router: Arc<OnceLock<Router>>,
}

pub type Program = Arc<dyn Fn(Boot) -> BoxFuture<'static, anyhow::Result<()>>>;

/// Receives the method, request and reply of each completed call.
pub type CallObserver = Arc<dyn Fn(&str, &[u8], &[u8]) + Send + Sync>;

/// The callers that wait for a process's replies, by call number.
type OpenCalls = Arc<Mutex<BTreeMap<u64, (HostIndex, ReplySender)>>>;

struct Process {
    runtime: Runtime,
    clock: Clock,
    main_task: JoinHandle<anyhow::Result<()>>,
    router: Arc<OnceLock<Router>>,
    shutdown: CancellationToken,
    interrupt: Arc<Notify>,
    inbox: Vec<Message>,
    open_calls: OpenCalls,
    call_count: u64,
    is_paused: bool,
}

pub struct Host {
    pub name: String,
    pub disk: MemoryDisk,
    pub wall_clock_offset_ms: Arc<AtomicI64>,
    program: Program,
    process: Option<Process>,
    /// Whether the machine refuses connections while its process is down, instead of timing out.
    has_power: bool,
}

pub struct World {
    pub now_ms: u64,
    pub random: Random,
    pub hosts: Vec<Host>,
    pub network: Network,
    pub crash_points: Arc<Mutex<CrashPoints>>,
    /// The processes whose program has returned, until the caller handles them.
    pub exits: Vec<(HostIndex, anyhow::Result<()>)>,
    config: Config,
    token_hash: Arc<str>,
    max_blocking_delay_ms: u64,
    observer: CallObserver,
}

impl World {
    pub fn new(
        random: Random,
        config: Config,
        max_blocking_delay_ms: u64,
        observer: CallObserver,
    ) -> Self {
        Self {
            now_ms: 0,
            network: Network::new(random.clone()),
            random,
            hosts: Vec::new(),
            crash_points: Arc::default(),
            exits: Vec::new(),
            token_hash: config.token.hash().into(),
            config,
            max_blocking_delay_ms,
            observer,
        }
    }

    /// Adds a machine whose address is `name`, without starting it.
    pub fn add_host(&mut self, name: String, program: Program) -> HostIndex {
        self.network.state.lock().addresses.push(name.clone());
        self.hosts.push(Host {
            name,
            disk: MemoryDisk::default(),
            wall_clock_offset_ms: Arc::default(),
            program,
            process: None,
            has_power: true,
        });
        self.hosts.len() - 1
    }

    /// Has no effect on a running process.
    pub fn start_process(&mut self, index: HostIndex) {
        let host = &mut self.hosts[index];
        if host.process.is_some() {
            return;
        }
        let runtime = create_runtime();
        let clock = Clock {
            started_at: runtime.block_on(async { Instant::now() }),
            start_time_ms: self.now_ms,
        };
        let interrupt = Arc::new(Notify::new());
        let environment = Environment::new(Arc::new(SimulatedPlatform {
            host_index: index,
            clock,
            random: self.random.clone(),
            wall_clock_offset_ms: host.wall_clock_offset_ms.clone(),
            max_blocking_delay_ms: self.max_blocking_delay_ms,
            crash_points: self.crash_points.clone(),
            interrupt: interrupt.clone(),
        }));
        let rpc = RpcClient::new(Arc::new(SimulatedTransport {
            network: self.network.clone(),
            source: index,
            clock,
        }));
        let boot = Boot {
            name: host.name.clone(),
            context: ProcessContext::new(self.config.clone(), environment, rpc),
            clock,
            random: self.random.clone(),
            disk: host.disk.clone(),
            router: Arc::default(),
        };
        host.has_power = true;
        host.process = Some(Process {
            router: boot.router.clone(),
            shutdown: boot.context.shutdown.clone(),
            main_task: runtime.spawn((host.program)(boot)),
            runtime,
            clock,
            interrupt,
            inbox: Vec::new(),
            open_calls: Arc::default(),
            call_count: 0,
            is_paused: false,
        });
    }

    /// SIGKILL, or with `loses_power` the loss of unsynced writes and no connection reset.
    pub fn kill_process(&mut self, index: HostIndex, loses_power: bool) {
        let host = &mut self.hosts[index];
        host.has_power = !loses_power;
        host.disk = if loses_power {
            host.disk.lose_power(self.random.draw_u64())
        } else {
            host.disk.detach()
        };
        let Some(process) = host.process.take() else {
            return;
        };
        let open_calls = std::mem::take(&mut *process.open_calls.lock());
        for (caller, reply_sender) in open_calls.into_values() {
            refuse_call(self, index, caller, reply_sender);
        }
    }

    /// SIGTERM.
    pub fn terminate_process(&mut self, index: HostIndex) {
        if let Some(process) = &self.hosts[index].process {
            process.shutdown.cancel();
        }
    }

    /// SIGSTOP or SIGCONT.
    pub fn set_paused(&mut self, index: HostIndex, is_paused: bool) {
        let Some(process) = &mut self.hosts[index].process else {
            return;
        };
        if std::mem::replace(&mut process.is_paused, is_paused) && !is_paused {
            // One jump, so that all timers that expired in the pause fire together.
            let now = process.clock.to_instant(self.now_ms);
            let jump = async { tokio::time::advance(now - Instant::now()).await };
            crate::logging::set_position(&self.hosts[index].name, self.now_ms);
            let process = self.hosts[index].process.as_ref();
            process.expect("it was just resumed").runtime.block_on(jump);
        }
    }

    /// Advances to the next message, or by at most `MAX_LAG_MS`, and runs the processes that are due.
    pub fn step(&mut self) {
        let next_round_ms = (self.now_ms / MAX_LAG_MS + 1) * MAX_LAG_MS;
        let arrival_ms = self.network.get_next_arrival_ms().unwrap_or(u64::MAX);
        self.now_ms = arrival_ms.clamp(self.now_ms + 1, next_round_ms);
        while let Some(message) = self.network.take_arrived_message(self.now_ms) {
            let is_request = matches!(message.payload, Payload::Request { .. });
            match &mut self.hosts[message.destination].process {
                Some(process) if !is_request || process.router.get().is_some() => {
                    process.inbox.push(message);
                }
                _ if is_request => {
                    refuse_call(
                        self,
                        message.destination,
                        message.source,
                        message.reply_sender,
                    );
                }
                _ => {}
            }
        }
        for index in 0..self.hosts.len() {
            self.run_process(index, self.now_ms == next_round_ms);
        }
    }

    fn run_process(&mut self, index: HostIndex, is_due: bool) {
        let host = &mut self.hosts[index];
        let Some(process) = (host.process.as_mut())
            .filter(|process| !process.is_paused && (is_due || !process.inbox.is_empty()))
        else {
            return;
        };
        crate::logging::set_position(&host.name, self.now_ms);
        let (clock, now) = (process.clock, process.clock.to_instant(self.now_ms));
        let run = async {
            sleep_until(now).await;
            if process.inbox.is_empty() {
                return;
            }
            for message in process.inbox.drain(..) {
                let (method, body) = match message.payload {
                    Payload::Request { method, body } => (method, body),
                    Payload::Reply(reply) => {
                        let _ = message.reply_sender.send(reply);
                        continue;
                    }
                };
                process.call_count += 1;
                let (call_number, open_calls) = (process.call_count, process.open_calls.clone());
                (open_calls.lock()).insert(call_number, (message.source, message.reply_sender));
                let (router, token_hash) = (process.router.clone(), self.token_hash.clone());
                let (network, observer) = (self.network.clone(), self.observer.clone());
                tokio::spawn(async move {
                    let router = router.get().expect("requests arrive only at a bound port");
                    let reply = router.dispatch(&token_hash, method, body.clone()).await;
                    if let Ok(reply) = &reply {
                        observer(method, &body, reply);
                    }
                    if let Some((caller, reply_sender)) = open_calls.lock().remove(&call_number) {
                        let message = Message {
                            source: index,
                            destination: caller,
                            payload: Payload::Reply(reply),
                            reply_sender,
                        };
                        network.send_message(clock.get_time_ms(), message);
                    }
                });
            }
            // A paused clock advances only once every task is idle.
            sleep_until(now + Duration::from_millis(1)).await;
        };
        let exit = process.runtime.block_on(async {
            tokio::select! {
                biased;
                () = process.interrupt.notified() => None,
                result = &mut process.main_task => Some(result.unwrap_or_else(|error| Err(error.into()))),
                () = run => None,
            }
        });
        if let Some(result) = exit {
            self.kill_process(index, false);
            self.exits.push((index, result));
        }
    }
}

/// tokio draws the runtime's seed from the thread's `RandomState`, which logging advances too. A
/// new thread keeps a run the same with and without logging.
fn create_runtime() -> Runtime {
    let build = || {
        tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .build()
    };
    let result = std::thread::spawn(build)
        .join()
        .expect("building a runtime does not panic");
    result.expect("a runtime without I/O needs no resources")
}

fn refuse_call(world: &World, server: HostIndex, caller: HostIndex, reply_sender: ReplySender) {
    let host = &world.hosts[server];
    if host.has_power {
        let message = Message {
            source: server,
            destination: caller,
            payload: Payload::Reply(Err(RpcError::unreachable(&host.name, "connection refused"))),
            reply_sender,
        };
        world.network.send_message(world.now_ms, message);
    }
}
