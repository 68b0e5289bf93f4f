//! Decides how a query is answered, and answers it (docs/internals/incremental-refresh.md).
//!
//! - I25: a hit in the cache of one snapshot was authorized on it, because the key has the token's
//!   tables. All other reuse follows the query's own authorization on the requested snapshot.
//! - I24: any error of a generated statement leads to the client's SQL, and so to its error.

mod analyser;
mod cache;
mod constants;
mod frequent;
mod gate;
mod joined_tables;
mod short_scans;
mod strategy;
mod unique_keys;

use std::sync::Arc;

use pagelayer_analysis::Unsupported;
use pagelayer_core::Environment;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::reader::{Determinism, ReaderStatementKind};
use pagelayer_frontend::{Description, ExecutionKind, Result};
use tokio::time::Instant;

use self::analyser::Analysis;
use self::cache::PlanCache;
pub use self::frequent::FrequentQueries;
use self::gate::Gate;
use self::strategy::{Failure, Reuse, Subject};
use crate::cache::{CachedResult, Reservation, ResultCache, is_small_enough};
use crate::cells::Cells;
use crate::execute::{Classification, Execution, Executor, Output, Query, Requester};
use crate::options::Options;
use crate::snapshot::Snapshot;
use crate::stages::{Stage, enter_stage};

pub struct Planner {
    pub executor: Arc<Executor>,
    pub cache: ResultCache,
    pub frequent_queries: FrequentQueries,
    pub cells: Arc<Cells>,
    pub plans: PlanCache,
    reuse: Reuse,
    gate: Gate,
    is_analysis_forced: bool,
}

pub enum Attempt {
    Answered(Output),
    /// The text is not a single query, and has not run.
    Classified(Classification, Execution),
}

impl Planner {
    pub fn new(executor: Arc<Executor>, options: &Options, environment: Environment) -> Self {
        let cells = Arc::new(Cells::new(executor.clone(), options, environment.clone()));
        Self {
            cache: ResultCache::new(options.get_cache_bytes(), environment.clone()),
            frequent_queries: FrequentQueries::default(),
            plans: PlanCache::new(
                executor.clone(),
                options.get_plan_cache_bytes(),
                environment,
            ),
            reuse: Reuse::new(executor.clone(), cells.clone(), options),
            executor,
            is_analysis_forced: options.reuse_min_rows == 0,
            cells,
            gate: Gate::default(),
        }
    }

    pub async fn prepare_short_scans(&self, snapshot: &Arc<Snapshot>) {
        (self
            .reuse
            .short_scans
            .prepare_snapshot(snapshot, &self.cache))
        .await;
    }

    /// Call it regularly.
    pub fn remove_idle_slices(&self) {
        self.reuse.short_scans.remove_idle_slices();
    }

    /// The caller has checked the lease.
    pub async fn describe(
        &self,
        snapshot: &Arc<Snapshot>,
        query: &Query,
        requester: &Requester,
    ) -> Result<Description> {
        if let Some(result) = self.plans.find_description(snapshot, query).await {
            return result;
        }
        let describe = async {
            let (classification, mut execution) =
                (self.executor.start_execution(snapshot, query, requester)).await?;
            let description = execution.describe(query, &classification).await?;
            execution.release();
            Ok((classification, description))
        };
        let outcome = describe.await;
        (self.plans.record_description(snapshot, query, &outcome)).await;
        outcome.map(|(_, description)| description)
    }

    /// Answers a single query, with earlier work if possible. The caller has checked the lease.
    pub async fn try_answer(
        &self,
        snapshot: &Arc<Snapshot>,
        query: &Query,
        requester: &Requester,
    ) -> Result<Attempt> {
        self.executor.recent_snapshots.record_use(snapshot);
        let (started_at, mut reservation) = (Instant::now(), None);
        if self.cache.is_enabled() && query.can_reuse() {
            let _stage = enter_stage(Stage::Cache);
            match self.cache.get_or_reserve(snapshot.id, &query.key).await {
                Ok(CachedResult { rows: None }) => {}
                Ok(CachedResult { rows: Some(rows) }) => {
                    let output = Output::from_rows(Some(Rows::clone(&rows)))
                        .with_report(ExecutionKind::Cached, None);
                    self.record_answer(snapshot, query, requester, &output, true, started_at);
                    return Ok(Attempt::Answered(output));
                }
                Err(guard) => reservation = Some(guard),
            }
        }
        let subject = Subject {
            snapshot,
            query,
            requester,
            slot: None,
            result_key: None,
        };
        let attempt = Box::pin(self.compute_answer(subject, &mut reservation)).await?;
        if let Attempt::Answered(output) = &attempt {
            let rows = get_cacheable_rows(output).filter(|_| reservation.is_some());
            self.record_answer(
                snapshot,
                query,
                requester,
                output,
                rows.is_some(),
                started_at,
            );
            if let Some(reservation) = reservation {
                // An insertion fails if the snapshot's entries were removed meanwhile.
                let rows = rows.cloned().map(Arc::new);
                let _ = reservation.insert(CachedResult { rows });
            }
        }
        Ok(attempt)
    }

    /// Takes `reservation` unless the query is deterministic.
    async fn compute_answer(
        &self,
        mut subject: Subject<'_>,
        reservation: &mut Option<Reservation<'_>>,
    ) -> Result<Attempt> {
        let Subject {
            snapshot,
            query,
            requester,
            ..
        } = subject;
        let _stage = enter_stage(Stage::Plan);
        let cached_plan = match query.can_reuse() {
            true => self.plans.find_plan(snapshot, query).await,
            false => None,
        };
        let is_plan_cached = cached_plan.is_some();
        let (determinism, analysis, execution) = match cached_plan {
            Some(Ok(analysis)) => (analysis.determinism, Ok(analysis), None),
            refusal => {
                let _stage = enter_stage(Stage::Analysis);
                let (classification, mut execution) =
                    (self.executor.start_execution(snapshot, query, requester)).await?;
                let determinism = match classification {
                    // A volatile query may read the state of its host.
                    Classification::Statement(ReaderStatementKind::Query(determinism))
                        if determinism != Determinism::Volatile
                            || query.get_forwarding_time().is_none() =>
                    {
                        determinism
                    }
                    _ => return Ok(Attempt::Classified(classification, execution)),
                };
                if determinism != Determinism::Deterministic {
                    forgo_caching(reservation);
                    if let Some(shared_work) = &query.shared_work {
                        shared_work.prepare_clock_read().await;
                    }
                }
                let analysis =
                    match refusal.or_else(|| self.find_obstacle(query, determinism).map(Err)) {
                        Some(refusal) => refusal,
                        None => (self.plans.analyse_query(&mut execution, snapshot, query)).await,
                    };
                (determinism, analysis, Some(execution))
            }
        };
        if determinism != Determinism::Deterministic {
            forgo_caching(reservation);
        }
        let started_at = Instant::now();
        let output = self.run_query(&mut subject, analysis, execution).await?;
        if let Some((key, rows)) = subject.result_key.zip(get_cacheable_rows(&output)) {
            self.cache.insert_by_content(key, Arc::new(rows.clone()));
        }
        match is_plan_cached || get_kind(&output) != ExecutionKind::Full {
            true => self.gate.record_gain(query.template_hash),
            false if query.can_reuse() => {
                (self.gate).record_miss(query.template_hash, started_at.elapsed())
            }
            false => {}
        }
        Ok(Attempt::Answered(output))
    }

    /// Why a query is not analysed.
    fn find_obstacle(&self, query: &Query, determinism: Determinism) -> Option<Unsupported> {
        let reason = match determinism {
            _ if !query.may_reuse => "pagelayer.reuse is off",
            _ if !query.can_reuse() => "the query reads the catalog",
            Determinism::Volatile => "the query is not deterministic",
            _ if self.is_analysis_forced || self.gate.should_analyse(query.template_hash) => {
                return None;
            }
            _ => "similar queries have gained nothing from reuse",
        };
        Some(Unsupported(reason.to_owned()))
    }

    /// `execution` has classified the query, unless its plan was cached.
    async fn run_query(
        &self,
        subject: &mut Subject<'_>,
        analysis: Result<Analysis, Unsupported>,
        mut execution: Option<Execution>,
    ) -> Result<Output> {
        let Unsupported(reason) = match analysis {
            Ok(analysis) => {
                subject.slot = execution.take().and_then(Execution::into_slot);
                let reason = match (self.reuse.answer_query(subject, &analysis, &self.cache)).await
                {
                    Ok(output) => return Ok(output),
                    Err(Failure::Request(error)) => return Err(error),
                    Err(Failure::Refusal(reason)) => reason,
                };
                // The client's SQL reads the clock again.
                (subject.result_key)
                    .take_if(|_| analysis.determinism != Determinism::Deterministic);
                reason
            }
            Err(reason) => reason,
        };
        let Subject {
            snapshot,
            query,
            requester,
            ..
        } = *subject;
        let _stage = enter_stage(Stage::Scan);
        let mut execution = match execution {
            Some(execution) => execution,
            None => {
                let slot = subject.slot.take();
                (self
                    .executor
                    .continue_execution(snapshot, query, requester, slot))
                .await?
                .1
            }
        };
        let can_buffer = |rows: &Rows| query.can_reuse() && is_small_enough(rows);
        let rows = execution.run_statement(query, can_buffer).await?;
        Ok((execution.into_output(rows)).with_report(ExecutionKind::Full, Some(reason.into())))
    }

    fn record_answer(
        &self,
        snapshot: &Snapshot,
        query: &Query,
        requester: &Requester,
        output: &Output,
        is_cached: bool,
        started_at: Instant,
    ) {
        if !requester.is_client() {
            return;
        }
        let kind = get_kind(output);
        metrics::counter!("pagelayer_query_executions_total", "execution" => kind.as_str())
            .increment(1);
        if !query.can_reuse() {
            return;
        }
        let (queries, template_hash) = (&self.frequent_queries, query.template_hash);
        match kind {
            ExecutionKind::Cached => metrics::counter!("pagelayer_query_cache_hits_total"),
            _ => metrics::counter!("pagelayer_query_cache_misses_total"),
        }
        .increment(1);
        match kind {
            // The maintenance of its cells prepares it for each snapshot.
            ExecutionKind::Incremental => queries.remove_template(template_hash),
            ExecutionKind::Cached if !queries.has_template(template_hash) => {}
            ExecutionKind::Cached => queries.record_use(snapshot.id, query, is_cached),
            ExecutionKind::Full => {
                queries.record_use(snapshot.id, query, is_cached);
                queries.record_execution(template_hash, started_at.elapsed(), output.is_prepared);
            }
        }
    }
}

fn get_kind(output: &Output) -> ExecutionKind {
    (output.report.as_ref()).map_or(ExecutionKind::Full, |report| report.kind)
}

fn get_cacheable_rows(output: &Output) -> Option<&Rows> {
    (output.rows.as_ref()).filter(|rows| output.remainder.is_none() && is_small_enough(rows))
}

/// Lets equal queries run without waiting for this one.
fn forgo_caching(reservation: &mut Option<Reservation<'_>>) {
    if let Some(reservation) = reservation.take() {
        let _ = reservation.insert(CachedResult { rows: None });
    }
}
