//! Sends a query to the less loaded of two owners, and hedges if that one fails.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::DatabaseId;
use pagelayer_frontend::{RequestError, Result};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::call::{SLOW_PEER_EXCLUSION, call_owner};
use super::locality::Locality;
use super::peers::Peers;
use super::protocol::{Answer, LoadLimit, Refusal, RunQuery, decode_rows, encode_rows};
use super::routing::{MIN_OWNER_COUNT, RoutingKey};
use super::runner::{Runner, Task};
use crate::cache::is_small_enough;
use crate::engines::SHARED_QUARANTINE;
use crate::execute::{Output, Query};
use crate::options::Options;
use crate::plan::{Attempt, Planner};
use crate::registry::Activity;
use crate::snapshot::Snapshot;
use crate::stages::{Stage, enter_stage};

const MAX_FORWARDED_QUERY_BYTES: usize = 256 << 10;
/// An owner whose other queries use the CPU can hide that this one is stuck. So a query that has
/// taken this long also starts here, if a core is idle.
const MAX_UNHEDGED_DURATION: Duration = Duration::from_secs(10);

pub struct Dispatcher {
    pub runner: Runner,
    peers: Arc<Peers>,
    locality: Locality,
}

impl Dispatcher {
    pub fn new(
        database_id: DatabaseId,
        planner: Arc<Planner>,
        peers: Arc<Peers>,
        options: Arc<Options>,
    ) -> Self {
        Self {
            locality: Locality::new(options.sharing),
            runner: Runner::new(database_id, planner, peers.clone(), options),
            peers,
        }
    }

    /// Like [`Planner::try_answer`], on the service where that is cheapest.
    pub async fn try_answer(
        &self,
        snapshot: &Arc<Snapshot>,
        query: &Query,
        activity: &Arc<Activity>,
    ) -> Result<Attempt> {
        if self.peers.has_peers()
            && query.may_reuse
            && query.input_tables.is_empty()
            && !activity.token_name.is_empty()
            && query.key.get_size_bytes() <= MAX_FORWARDED_QUERY_BYTES
            && let Some(key) = RoutingKey::from_sql(&query.key.sql)
            && let Ok(compatibility) = self.runner.get_compatibility().await
        {
            let task = Task {
                snapshot,
                query,
                activity,
                key,
                compatibility,
            };
            return match self.runner.is_old_snapshot(snapshot)
                || self.locality.is_local(key.template_hash)
            {
                true => self.run_locally(task).await,
                false => Box::pin(self.run_on_owners(task)).await,
            };
        }
        self.runner.run_alone(snapshot, query, activity).await
    }

    async fn run_locally(&self, task: Task<'_>) -> Result<Attempt> {
        let (attempt, summary) = self.runner.run_task(task, None).await?;
        if let Attempt::Answered(Output {
            remainder: Some(_), ..
        }) = attempt
        {
            self.locality.mark_not_shareable(task.key.template_hash);
        } else if let Some(summary) = summary {
            self.locality
                .record_own_execution(task.key.template_hash, summary);
            self.locality
                .record_execution(task.key.template_hash, summary);
        }
        Ok(attempt)
    }

    /// The first owner gets the query while it has an idle core, so that equal queries meet in its
    /// result cache. Otherwise the second gets it, unless that has as many queries as the first.
    /// It moves to a cold owner only from a queue to an idle core, because that must copy or fill.
    async fn run_on_owners(&self, task: Task<'_>) -> Result<Attempt> {
        let mut owners = self.peers.find_route(task.key).get_owners().to_vec();
        if owners.len() > MIN_OWNER_COUNT {
            let index = self.peers.get_context().environment.random_u64() as usize % owners.len();
            owners.rotate_left(index);
            owners.truncate(MIN_OWNER_COUNT);
        }
        let (core_count, queueing_load) = (self.runner.core_count, self.runner.get_queueing_load());
        let mut load_limit = LoadLimit {
            warm: core_count,
            cold: queueing_load,
        };
        let (mut unasked_owners, mut busy_owner) = (owners.iter(), None::<(_, bool)>);
        loop {
            let (address, limit) = match (unasked_owners.next(), busy_owner) {
                (Some(address), _) => (address, load_limit),
                (None, Some((address, may_bypass))) if !may_bypass || !self.has_idle_core() => {
                    busy_owner = None;
                    (address, usize::MAX.into())
                }
                (None, _) => break,
            };
            match self.run_on_owner(task, address, limit).await {
                Ok(result) => return result,
                Err(Refusal::Busy { load, is_warm }) if busy_owner.is_none() => {
                    busy_owner = Some((address, is_warm && load >= queueing_load));
                    let cold = if load >= queueing_load { core_count } else { 0 };
                    load_limit = LoadLimit {
                        warm: if is_warm { load } else { core_count },
                        cold,
                    };
                }
                Err(Refusal::Busy { .. } | Refusal::Unavailable(_)) => {}
                // Running it here would add a fill to the overload.
                Err(Refusal::Overloaded(message))
                    if self.runner.get_load() >= self.runner.get_queueing_load() =>
                {
                    return Err(RequestError::ResourceExhausted(message));
                }
                Err(Refusal::Cancelled(message)) => return Err(RequestError::Cancelled(message)),
                Err(Refusal::Quarantined(message)) => return Err(RequestError::Invalid(message)),
                Err(Refusal::NotShareable) => {
                    self.locality.mark_not_shareable(task.key.template_hash);
                    break;
                }
                Err(Refusal::Overloaded(_) | Refusal::Failed) => break,
            }
        }
        metrics::counter!("pagelayer_query_forward_fallbacks_total").increment(1);
        self.run_locally(task).await
    }

    /// `forwarded_count` includes the other services' queries that have not reached the runner.
    pub fn check_load(
        &self,
        key: RoutingKey,
        forwarded_count: usize,
        limit: LoadLimit,
    ) -> Result<(), Refusal> {
        let (load, is_warm) = (
            self.runner.get_load().max(forwarded_count),
            self.locality.is_warm(key.template_hash),
        );
        match load < if is_warm { limit.warm } else { limit.cold } {
            true => Ok(()),
            false => Err(Refusal::Busy { load, is_warm }),
        }
    }

    fn has_idle_core(&self) -> bool {
        self.runner.get_load() < self.runner.core_count
    }

    /// The inner result is the client's.
    async fn run_on_owner(
        &self,
        task: Task<'_>,
        address: &Arc<str>,
        load_limit: LoadLimit,
    ) -> Result<Result<Attempt>, Refusal> {
        if self.peers.is_own_address(address) {
            self.check_load(task.key, 0, load_limit)?;
            return Ok(self.run_locally(task).await);
        }
        let _stage = enter_stage(Stage::Forward);
        let stall = Notify::new();
        let mut call = pin!(async {
            let answer = call_owner(
                &self.peers,
                address,
                task.create_request(load_limit),
                &stall,
            )
            .await?;
            let rows = decode_rows(&answer.rows).map_err(|_| Refusal::NotShareable)?;
            self.locality
                .record_execution(task.key.template_hash, answer.summary);
            metrics::counter!("pagelayer_query_forwarded_total").increment(1);
            let output = Output::from_rows(Some(rows))
                .with_report(answer.summary.kind, answer.reason.map(Into::into));
            Ok(Attempt::Answered(output))
        });
        // If storage is the bottleneck, all services stall, and a hedge would add to its load.
        let wait_for_stall = async {
            let started_at = Instant::now();
            loop {
                let is_stalled = timeout(MAX_UNHEDGED_DURATION, stall.notified())
                    .await
                    .is_ok();
                if self.has_idle_core()
                    || (is_stalled && started_at.elapsed() > MAX_UNHEDGED_DURATION)
                {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            reply = &mut call => return reply.map(Ok),
            () = wait_for_stall => metrics::counter!("pagelayer_query_hedges_total").increment(1),
        }
        let mut hedge = pin!(self.run_locally(task));
        tokio::select! {
            biased;
            reply = &mut call => match reply {
                Ok(attempt) => Ok(Ok(attempt)),
                Err(refusal @ (Refusal::Quarantined(_) | Refusal::Cancelled(_))) => Err(refusal),
                Err(_) => Ok(hedge.await),
            },
            result = &mut hedge => {
                if result.is_ok() {
                    self.peers.exclude_peer(address, "a hedge was faster", SLOW_PEER_EXCLUSION);
                }
                Ok(result)
            }
        }
    }

    /// Answers another service's `request`, which `query` and `activity` stand for.
    pub async fn answer_request(
        &self,
        snapshot: &Arc<Snapshot>,
        query: &Query,
        activity: &Arc<Activity>,
        request: &RunQuery,
        key: RoutingKey,
    ) -> Result<Answer, Refusal> {
        let compatibility = self.runner.get_compatibility().await?;
        if *compatibility != request.compatibility {
            return Err(Refusal::Unavailable(format!(
                "it has {compatibility:?}, expected {:?}",
                request.compatibility
            )));
        }
        if !self.locality.is_shareable(key.template_hash) {
            return Err(Refusal::NotShareable);
        }
        let task = Task {
            snapshot,
            query,
            activity,
            key,
            compatibility,
        };
        let result = self.runner.run_task(task, Some(request)).await;
        if result.is_err() {
            (SHARED_QUARANTINE.check_query(&query.key.sql, query.parameters.as_ref()))
                .map_err(|error| Refusal::Quarantined(error.message))?;
        }
        match result? {
            (
                Attempt::Answered(Output {
                    rows: Some(rows),
                    remainder: None,
                    report,
                    ..
                }),
                Some(summary),
            ) if is_small_enough(&rows) => {
                self.locality
                    .record_own_execution(key.template_hash, summary);
                return Ok(Answer {
                    rows: encode_rows(&rows).map_err(|_| Refusal::NotShareable)?,
                    summary,
                    reason: report.and_then(|report| report.reason).map(Into::into),
                });
            }
            (Attempt::Classified(_, execution), _) => execution.release(),
            (Attempt::Answered(_), _) => {}
        }
        self.locality.mark_not_shareable(key.template_hash);
        Err(Refusal::NotShareable)
    }
}

impl From<RequestError> for Refusal {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::ResourceExhausted(message) => Self::Overloaded(message),
            // I22: a statement that has crashed this engine must not go to the next owner.
            _ => Self::Failed,
        }
    }
}
