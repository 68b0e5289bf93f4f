//! Decides how a query is answered, and answers it (docs/internals/incremental-refresh.md).
//!
//! - I25: a hit in the cache of one snapshot was authorized on it, because the key has the token's
//!   tables. All other reuse follows the query's own authorization on the requested snapshot.
//! - I24: any error of a generated statement leads to the client's SQL, and so to its error.

mod analyser;
mod decision;
mod frequent;
mod gate;
mod strategy;
mod unique_keys;

use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::Environment;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::reader::{Determinism, ReaderStatementKind};
use pagelayer_frontend::{Description, ExecutionKind, RequestError, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

use self::decision::{Decision, Strategy};
pub use self::frequent::FrequentQueries;
use self::gate::{Gate, History};
use self::strategy::{Reuse, Subject};
use crate::cache::{CachedResult, ResultCache, is_small_enough};
use crate::cells::Cells;
use crate::execute::{Classification, Execution, Executor, Output, Query, Requester};
use crate::options::Options;
use crate::snapshot::Snapshot;
use crate::statements;

const COST_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct Planner {
    pub executor: Arc<Executor>,
    pub cache: ResultCache,
    pub frequent_queries: FrequentQueries,
    pub cells: Arc<Cells>,
    reuse: Reuse,
    gate: Gate,
}

pub enum Attempt {
    Answered(Output),
    /// The text is not a single query, and has not run.
    Classified(Classification, Execution),
}

struct Answer {
    rows: Option<Rows>,
    kind: ExecutionKind,
    reason: Option<String>,
}

impl Planner {
    pub fn new(executor: Arc<Executor>, options: &Options, environment: Environment) -> Self {
        let cells = Arc::new(Cells::new(executor.clone(), options));
        Self {
            executor,
            cache: ResultCache::new(options.get_cache_bytes(), environment),
            frequent_queries: FrequentQueries::default(),
            reuse: Reuse::new(cells.clone(), options),
            cells,
            gate: Gate::default(),
        }
    }

    /// The caller has checked the lease.
    pub async fn describe(
        &self,
        snapshot: &Arc<Snapshot>,
        query: &Query,
        requester: &Requester,
    ) -> Result<Description> {
        if let Some(description) = self.cache.get_description(snapshot.id, &query.key) {
            return Ok(description);
        }
        let (classification, mut execution) = self
            .executor
            .start_execution(snapshot, query, requester)
            .await?;
        let description = execution.describe(query, &classification).await?;
        execution.release();
        if let Classification::Statement(ReaderStatementKind::Query(Determinism::Deterministic)) =
            classification
        {
            (self.cache).insert_description(snapshot.id, query.key.clone(), description.clone());
        }
        Ok(description)
    }

    /// Answers a single query, with earlier work if possible. The caller has checked the lease.
    pub async fn try_answer(
        &self,
        snapshot: &Arc<Snapshot>,
        query: &Query,
        requester: &Requester,
    ) -> Result<Attempt> {
        let may_reuse = query.may_reuse && query.input_tables.is_empty();
        let finish = |output: Output, kind: ExecutionKind, reason: Option<String>, is_cached| {
            if requester.is_client() && may_reuse {
                let counter_name = match kind {
                    ExecutionKind::Cached => "pagelayer_query_cache_hits_total",
                    _ => "pagelayer_query_cache_misses_total",
                };
                metrics::counter!(counter_name).increment(1);
                (self.frequent_queries).record_use(snapshot.id, query, is_cached);
            }
            if requester.is_client() {
                metrics::counter!("pagelayer_query_executions_total", "execution" => kind.as_str())
                    .increment(1);
            }
            Ok(Attempt::Answered(
                output.with_report(kind, reason.map(Into::into)),
            ))
        };
        let mut reservation = None;
        if self.cache.is_enabled() && may_reuse {
            match self.cache.get_or_reserve(snapshot.id, &query.key).await {
                Ok(CachedResult { rows: None }) => {}
                Ok(CachedResult { rows: Some(rows) }) => {
                    self.executor.engines.record_use(snapshot.id);
                    return finish(
                        Output::from_rows(Some(Rows::clone(&rows))),
                        ExecutionKind::Cached,
                        None,
                        true,
                    );
                }
                Err(guard) => reservation = Some(guard),
            }
        }
        let (classification, mut execution) = self
            .executor
            .start_execution(snapshot, query, requester)
            .await?;
        let Classification::Statement(ReaderStatementKind::Query(determinism)) = classification
        else {
            return Ok(Attempt::Classified(classification, execution));
        };
        // It may read the state of its host.
        if determinism == Determinism::Volatile && query.get_forwarding_time().is_some() {
            return Ok(Attempt::Classified(classification, execution));
        }
        let is_deterministic = determinism == Determinism::Deterministic;
        // An insertion fails if the snapshot's entries were removed meanwhile.
        if let Some(reservation) = reservation.take_if(|_| !is_deterministic) {
            let _ = reservation.insert(CachedResult { rows: None });
        }
        if !is_deterministic && let Some(shared_work) = &query.shared_work {
            shared_work.prepare_clock_read().await;
        }
        let obstacle = match determinism {
            _ if !query.may_reuse => Some("pagelayer.reuse is off"),
            _ if !may_reuse => Some("the query reads the catalog"),
            Determinism::Volatile => Some("the query is not deterministic"),
            _ => None,
        };
        let started_at = Instant::now();
        let Answer { rows, kind, reason } = match obstacle {
            Some(reason) => Answer {
                rows: execution.run_statement(query, |_| false).await?,
                kind: ExecutionKind::Full,
                reason: Some(reason.to_owned()),
            },
            None => {
                Box::pin(self.answer_with_reuse(
                    &mut execution,
                    snapshot,
                    query,
                    requester,
                    is_deterministic,
                ))
                .await?
            }
        };
        let cached_rows = (rows.as_ref()).filter(|rows| {
            reservation.is_some() && !execution.has_open_result() && is_small_enough(rows)
        });
        let is_cached = cached_rows.is_some();
        if let Some(reservation) = reservation {
            let _ = reservation.insert(CachedResult {
                rows: cached_rows.cloned().map(Arc::new),
            });
        }
        let attempt = finish(execution.into_output(rows), kind, reason, is_cached);
        if requester.is_client() {
            (self.frequent_queries).record_duration(query.template_hash, started_at.elapsed());
        }
        attempt
    }

    /// Analyses the query if the gate expects a gain, or once it turns out to be costly.
    async fn answer_with_reuse(
        &self,
        execution: &mut Execution,
        snapshot: &Arc<Snapshot>,
        query: &Query,
        requester: &Requester,
        is_deterministic: bool,
    ) -> Result<Answer> {
        let history = self.gate.get_history(query.template_hash);
        let mut timer = execution.start_cost_timer();
        let is_analysed_first =
            self.reuse.min_row_count == 0 || history.lock().should_analyse_first();
        let request_count = match requester.is_client() {
            true => 1 + u32::from(history.lock().has_unanalysed_use),
            false => 0,
        };
        let token_name = match requester {
            Requester::Client(activity) => Some(activity.token_name.clone()),
            _ => None,
        };
        let subject = Subject {
            snapshot,
            query,
            results: &self.cache,
            request_count,
        };
        let (mut decision, mut plain_rows) = (None, None);
        if is_analysed_first {
            decision = Some(
                self.reuse
                    .choose_strategy(execution, subject)
                    .await
                    .unwrap_or_else(Decision::from),
            );
        } else {
            plain_rows = self
                .run_beside_analysis(execution, subject, &history, &mut decision)
                .await?;
        }
        let Some(decision) = decision else {
            let mut history = history.lock();
            if requester.is_client() {
                history.record_unanalysed_use(timer.read_cost());
            }
            let reason = history.get_reason(token_name.as_deref());
            return Ok(Answer {
                rows: plain_rows,
                kind: ExecutionKind::Full,
                reason: Some(reason.to_owned()),
            });
        };
        let Decision {
            strategy,
            mut reason,
            mut result_key,
            mut is_useful,
        } = decision;
        let mut answer = match run_strategy(execution, strategy).await {
            // An error after the first rows could no longer lead to the client's SQL (I24).
            Ok(Some((_, ExecutionKind::Full))) if execution.has_open_result() => {
                (reason, is_useful) = (Some("the result is too large for reuse".to_owned()), false);
                None
            }
            Ok(answer) => answer,
            Err(error @ RequestError::Unavailable(_)) => return Err(error),
            Err(error) => {
                metrics::counter!("pagelayer_query_reuse_failures_total").increment(1);
                (reason, is_useful) = (Some(format!("the rewritten query failed: {error}")), false);
                None
            }
        };
        if requester.is_client() {
            let mut history = history.lock();
            is_useful &= answer.is_none() || history.is_gain(timer.read_cost());
            history.record_analysis(is_useful, token_name.zip(reason.clone()));
        }
        if answer.is_none() {
            if plain_rows.is_none() {
                timer = execution.start_cost_timer();
                plain_rows = execution.run_statement(query, is_small_enough).await?;
            }
            if requester.is_client() {
                history
                    .lock()
                    .record_plain_cost(timer.read_cost(), is_useful);
            }
            // The client's SQL has read the clock again.
            result_key.take_if(|_| !is_deterministic);
        }
        let (rows, kind) = answer.take().unwrap_or((plain_rows, ExecutionKind::Full));
        if let Some((key, rows)) = result_key.zip(rows.as_ref())
            && !execution.has_open_result()
            && is_small_enough(rows)
        {
            self.cache.insert_by_content(key, Arc::new(rows.clone()));
        }
        Ok(Answer { rows, kind, reason })
    }

    /// Returns the rows of the client's SQL, unless a late analysis finds a better strategy first.
    async fn run_beside_analysis(
        &self,
        execution: &mut Execution,
        subject: Subject<'_>,
        history: &Mutex<History>,
        decision: &mut Option<Decision>,
    ) -> Result<Option<Rows>> {
        let (sibling, timer) = (execution.open_sibling(), execution.start_cost_timer());
        let analyse = async {
            while !history.lock().should_analyse_late(timer.read_cost()) {
                tokio::time::sleep(COST_POLL_INTERVAL).await;
            }
            if subject.request_count > 0 {
                // The request counts even if it times out or is cancelled before its analysis ends.
                history.lock().record_unanalysed_use(timer.read_cost());
            }
            let mut sibling = sibling.await.ok()?;
            let result = self.reuse.choose_strategy(&mut sibling, subject).await;
            if let Strategy::Full(None) = decision
                .insert(result.unwrap_or_else(Decision::from))
                .strategy
            {
                sibling.release();
                return None;
            }
            Some(sibling)
        };
        let sibling = tokio::select! {
            biased;
            rows = execution.run_statement(subject.query, is_small_enough) => return rows,
            Some(sibling) = analyse => sibling,
        };
        history.lock().record_replaced_execution();
        execution.switch_to_sibling(sibling);
        Ok(None)
    }
}

/// `None` if the strategy is the client's SQL.
async fn run_strategy(
    execution: &mut Execution,
    strategy: Strategy,
) -> Result<Option<(Option<Rows>, ExecutionKind)>> {
    let (query, kind) = match strategy {
        Strategy::Cached(rows) => {
            return Ok(Some((Some(Rows::clone(&rows)), ExecutionKind::Cached)));
        }
        Strategy::Partial(query) => (query, ExecutionKind::Incremental),
        Strategy::Full(Some(query)) => (query, ExecutionKind::Full),
        Strategy::Full(None) => return Ok(None),
    };
    tracing::trace!(sql = query.sql, "running a generated query");
    let rows =
        execution.run_generated_query(query.sql, query.inputs, query.output, is_small_enough);
    Ok(Some((rows.await?, kind)))
}
