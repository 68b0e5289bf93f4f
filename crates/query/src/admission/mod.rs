//! The execution slots (I23). See journal/query-admission.md.

mod scheduler;
#[cfg(test)]
mod tests;
mod token;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pagelayer_frontend::{RequestError, Result};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;

use self::scheduler::{Decision, DecisionListener, Scheduler, Ticket, TicketId};
use crate::options::Options;
use crate::registry::{Activity, ActivityKind, ActivityState};
use crate::stages::{Stage, enter_stage};

/// One token gets between a third and two thirds of the slots.
const SLOTS_PER_CORE: usize = 4;
const MIN_SLOT_COUNT: usize = 16;
const WARM_UP_SLOTS_PER_CORE: usize = 2;
/// Lets the queries that have just started reach their engine before its threads are counted.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(1);
/// The interval doubles up to this while no core is idle.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_millis(16);
/// Binding a statement says nothing about the cost of running it.
const DESCRIPTION_TEMPLATE_HASH: u64 = 0;

/// For whom a query runs. Each variant has slots of its own, so none can starve another.
#[derive(Clone)]
pub enum Requester {
    Client(Arc<Activity>),
    /// Work that a publication waits for.
    WarmUp,
}

impl Requester {
    pub fn is_client(&self) -> bool {
        matches!(self, Self::Client(_))
    }
}

struct Waiter {
    activity: Arc<Activity>,
    sender: Option<oneshot::Sender<Decision>>,
}

impl DecisionListener for Waiter {
    fn apply_decision(&mut self, decision: Decision) {
        match self.sender.take() {
            // Without a receiver, the ticket is about to be removed.
            Some(sender) => drop(sender.send(decision)),
            None => self.activity.restart_request.notify_waiters(),
        }
    }
}

struct TicketGuard(Arc<Admission>, TicketId);

impl Drop for TicketGuard {
    fn drop(&mut self) {
        self.0
            .scheduler
            .lock()
            .remove_ticket(self.1, Instant::now());
    }
}

enum Permit {
    Client { _ticket: TicketGuard },
    Internal { _permit: OwnedSemaphorePermit },
}

/// The right to use an engine's CPU and memory. Dropping it frees the slot.
pub struct Slot {
    admission: Arc<Admission>,
    requester: Requester,
    template_hash: u64,
    /// `None` while it is suspended.
    permit: Option<Permit>,
    /// The query must yield the CPU to other tokens.
    pub is_bulk: bool,
}

pub struct Admission {
    scheduler: Mutex<Scheduler<Waiter>>,
    query_queued: Notify,
    warm_up_slots: Arc<Semaphore>,
}

impl Admission {
    pub fn new(options: &Options) -> Arc<Self> {
        let core_count = options.get_thread_count();
        let slot_count = (core_count * SLOTS_PER_CORE).max(MIN_SLOT_COUNT);
        Arc::new(Self {
            scheduler: Scheduler::new(slot_count, core_count, options.max_queue_delay).into(),
            query_queued: Notify::new(),
            warm_up_slots: Semaphore::new(core_count * WARM_UP_SLOTS_PER_CORE).into(),
        })
    }

    /// Only a client is ever refused.
    pub async fn acquire_slot(
        self: &Arc<Self>,
        requester: &Requester,
        template_hash: u64,
    ) -> Result<Slot> {
        let mut slot = Slot {
            admission: self.clone(),
            requester: requester.clone(),
            template_hash,
            permit: None,
            is_bulk: false,
        };
        slot.acquire_permit(false).await.map(|()| slot)
    }

    /// The clients' queries that run or wait.
    pub fn count_queries(&self) -> usize {
        let scheduler = self.scheduler.lock();
        scheduler.count_running() + scheduler.count_waiting()
    }

    pub fn is_overloaded(&self) -> bool {
        self.scheduler.lock().is_overloaded(Instant::now())
    }

    /// Starts waiting queries in extra slots while the running ones are blocked, for example on cold
    /// pages. `count_idle_cores` is told whether the cores are for bulk queries. Never returns.
    pub async fn use_idle_cores<F: Future<Output = usize>>(
        &self,
        count_idle_cores: impl Fn(bool) -> F,
    ) {
        loop {
            self.query_queued.notified().await;
            let mut interval = MIN_SAMPLE_INTERVAL;
            while self.scheduler.lock().count_waiting() > 0 {
                tokio::time::sleep(interval).await;
                interval = (interval * 2).min(MAX_SAMPLE_INTERVAL);
                for is_bulk in [false, true] {
                    if !self
                        .scheduler
                        .lock()
                        .can_start_extra_query(is_bulk, Instant::now())
                    {
                        continue;
                    }
                    for _ in 0..count_idle_cores(is_bulk).await {
                        self.scheduler
                            .lock()
                            .start_extra_query(is_bulk, Instant::now());
                        interval = MIN_SAMPLE_INTERVAL;
                    }
                }
            }
        }
    }

    /// Call it several times a second.
    pub fn advance_time(&self) {
        let mut scheduler = self.scheduler.lock();
        scheduler.advance_time(Instant::now());
        metrics::gauge!("pagelayer_query_running").set(scheduler.count_running() as f64);
        metrics::gauge!("pagelayer_query_queued").set(scheduler.count_waiting() as f64);
    }
}

impl Slot {
    pub fn get_requester(&self) -> &Requester {
        &self.requester
    }

    /// Lets another query run until [`Self::resume`].
    pub fn suspend(&mut self) {
        self.permit = None;
    }

    pub async fn resume(&mut self) -> Result<()> {
        match self.permit {
            Some(_) => Ok(()),
            None => self.acquire_permit(true).await,
        }
    }

    async fn acquire_permit(&mut self, is_continuation: bool) -> Result<()> {
        if let Requester::Client(activity) = self.requester.clone() {
            return self.wait_in_queue(activity, is_continuation).await;
        }
        let slots = self.admission.warm_up_slots.clone();
        let _permit = (slots.acquire_owned().await).expect("the semaphore is never closed");
        self.permit = Some(Permit::Internal { _permit });
        Ok(())
    }

    async fn wait_in_queue(
        &mut self,
        activity: Arc<Activity>,
        is_continuation: bool,
    ) -> Result<()> {
        let _stage = enter_stage(Stage::Queue);
        let (sender, receiver) = oneshot::channel();
        let ticket = Ticket {
            token_name: activity.token_name.clone(),
            template_hash: match activity.kind {
                ActivityKind::Description => DESCRIPTION_TEMPLATE_HASH,
                _ => self.template_hash,
            },
            is_continuation,
            payload: Waiter {
                activity: activity.clone(),
                sender: Some(sender),
            },
        };
        activity.set_state(ActivityState::Queued);
        let id = self
            .admission
            .scheduler
            .lock()
            .submit_ticket(ticket, Instant::now());
        let _ticket = TicketGuard(self.admission.clone(), id);
        if receiver.is_empty() {
            self.admission.query_queued.notify_one();
        }
        let Ok(Decision::Start { is_bulk }) = receiver.await else {
            metrics::counter!("pagelayer_query_refusals_total").increment(1);
            return Err(RequestError::ResourceExhausted(format!(
                "the query service is overloaded: token {:?} has more queries than can start within --max-queue-delay; retry later",
                activity.token_name
            )));
        };
        activity.set_state(ActivityState::Running);
        self.is_bulk = is_bulk || activity.has_restarted.load(Ordering::Relaxed);
        self.permit = Some(Permit::Client { _ticket });
        Ok(())
    }
}
