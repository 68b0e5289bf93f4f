//! Binds a query that the cache lacks, proves its holes, and stores its plan or its refusal.
//!
//! I28: the stored plan is that of the query with a volatile marker around each hole, so DuckDB has
//! bound it without their values. With this request's values, it must equal the query's own plan.

use pagelayer_analysis::{Plan, Result, Unsupported, has_pruned_aggregation};
use pagelayer_core::Timestamp;
use pagelayer_engine_protocol::reader::{HoleCandidate, MarkedQuery, SerializedPlan};
use pagelayer_frontend::RequestError;

use super::shape::{HoleSet, Shape};
use super::validity::Validity;
use super::{BoundPlan, PlanCache};
use crate::execute::{Execution, Query};
use crate::plan::analyser::{Analysis, select_settings};
use crate::plan::constants::Origin;
use crate::snapshot::Snapshot;
use crate::statements::convert_error;

/// The candidates of each attempt. After the last one, only the clock can be a hole.
const SELECTIONS: [fn(&HoleCandidate) -> bool; 3] =
    [|_| true, |candidate| candidate.is_time, |_| false];

pub struct Binder<'a> {
    pub cache: &'a PlanCache,
    /// It has authorized `query` on `snapshot`.
    pub execution: &'a mut Execution,
    pub snapshot: &'a Snapshot,
    pub query: &'a Query,
}

fn parse_plan(json: &str, serialized: &SerializedPlan) -> Result<Plan> {
    Plan::parse(
        json,
        serialized.column_names.clone(),
        serialized.now_microseconds,
    )
}

impl Binder<'_> {
    /// Returns the query's plan with its constants, which are not yet checked.
    pub async fn bind_query(mut self, shape: Option<&Shape<'_>>) -> Result<Analysis> {
        if let Some(shape) = shape {
            for is_selected in SELECTIONS {
                let candidates = Vec::from_iter(
                    shape
                        .candidates
                        .iter()
                        .filter(|item| is_selected(item))
                        .cloned(),
                );
                let key = shape.compute_key(candidates.iter().map(|item| item.index).collect());
                if self.cache.failed_proofs.get(&key).is_none() {
                    match self.bind_with_holes(shape, candidates).await? {
                        Some(analysis) => return Ok(analysis),
                        None => self.cache.failed_proofs.insert(key, ()),
                    }
                }
            }
        }
        let serialized = self
            .execution
            .serialize_plan(self.query, false, None)
            .await
            .map_err(convert_error)?;
        let mut bound = self.parse_own_plan(&serialized)?;
        if bound.plan.has_undecided_averages() {
            let optimized_json = self.serialize_optimized_plan().await?;
            bound
                .plan
                .decide_averages(&serialized.json, &optimized_json);
        }
        Ok(bound.create_analysis(bound.plan.clone()))
    }

    /// `None` if the `candidates` that stand in filters are not all proven holes.
    async fn bind_with_holes(
        &mut self,
        shape: &Shape<'_>,
        candidates: Vec<HoleCandidate>,
    ) -> Result<Option<Analysis>> {
        let refuse = |holes, reason: Unsupported, validity| {
            (self.cache).insert_entry(shape, holes, Err(reason.clone()), validity);
            reason
        };
        let serialized = match self
            .execution
            .serialize_plan(self.query, false, Some(candidates))
            .await
        {
            Ok(serialized) => serialized,
            // The cause can be a value, or can end, as a quarantine does.
            Err(error @ RequestError::Invalid(_)) => {
                let mut validity = Validity::default();
                validity.limit_to_quarter_hour(self.cache.environment.wall_time());
                return Err(refuse(HoleSet::default(), convert_error(error), validity));
            }
            Err(error) => return Err(convert_error(error)),
        };
        let marked = serialized.marked_query.as_ref();
        let marked_indexes = marked.iter().flat_map(|marked| &marked.candidate_indexes);
        let holes = HoleSet::from_iter(marked_indexes.copied());
        // A refusal needs no proof, because the client's SQL is always right.
        let mut bound = self
            .parse_own_plan(&serialized)
            .map_err(|reason| refuse(holes, reason, Validity::default()))?;
        let Some(marked) = marked else {
            return Ok(None);
        };
        let mut marked_json = None;
        if marked.sql.is_some() {
            let json = marked_json.insert(self.serialize_marked_plan(marked, false).await?);
            let Ok(mut plan) = parse_plan(json, &serialized) else {
                return Ok(None);
            };
            std::mem::swap(&mut plan, &mut bound.plan);
            if bound.plan.depends_on_hole_values()
                || !self.is_same_plan(&bound, plan, shape, &serialized).await?
            {
                return Ok(None);
            }
        }
        let mut validity = Validity::default();
        if serialized.may_use_present_offset {
            validity.limit_to_quarter_hour(Timestamp(serialized.now_microseconds));
        }
        if bound.plan.has_undecided_averages() {
            let (json, optimized_json) = match &marked_json {
                Some(json) => (json, self.serialize_marked_plan(marked, true).await?),
                None => (&serialized.json, self.serialize_optimized_plan().await?),
            };
            bound.plan.decide_averages(json, &optimized_json);
            if marked_json.is_some() && bound.plan.has_undecided_averages() {
                return Ok(None);
            }
            match has_pruned_aggregation(json, &optimized_json) {
                true => validity.limit_to_snapshot(self.snapshot),
                false => {
                    validity
                        .limit_to_null_flags(self.snapshot, &bound.plan)
                        .await
                }
            }
        }
        let Some(plan) = bound
            .plan
            .fill_holes(&shape.values, serialized.now_microseconds)
        else {
            return Ok(None);
        };
        let analysis = bound.create_analysis(plan);
        self.cache.insert_entry(shape, holes, Ok(bound), validity);
        Ok(Some(analysis))
    }

    /// Its errors depend on no data.
    fn parse_own_plan(&self, serialized: &SerializedPlan) -> Result<BoundPlan> {
        let mut plan = parse_plan(&serialized.json, serialized)?;
        let settings = select_settings(&self.query.key.settings)?;
        if !plan.has_undecided_averages() {
            plan.to_sql()?;
        }
        Ok(BoundPlan {
            plan,
            column_types: serialized.column_types.clone(),
            settings,
            reads_clock: serialized.reads_clock,
        })
    }

    /// Whether `marked` with this request's values equals `own_plan`, once their times are evaluated.
    async fn is_same_plan(
        &self,
        marked: &BoundPlan,
        mut own_plan: Plan,
        shape: &Shape<'_>,
        serialized: &SerializedPlan,
    ) -> Result<bool> {
        let Some(mut filled_plan) = marked
            .plan
            .fill_holes(&shape.values, serialized.now_microseconds)
        else {
            return Ok(false);
        };
        let origin = Origin {
            client_sql: &self.query.key.sql,
            settings: &marked.settings,
        };
        for plan in [&mut own_plan, &mut filled_plan] {
            self.cache.constants.evaluate_times(plan, origin).await?;
        }
        if !filled_plan.has_same_operators(&own_plan) {
            for plan in [&mut own_plan, &mut filled_plan] {
                let integers = plan.list_integers().unwrap_or_default();
                // An integer that fails stays as it is.
                let _ = self
                    .cache
                    .constants
                    .evaluate_constants(plan, integers, origin)
                    .await;
            }
        }
        Ok(filled_plan.has_same_operators(&own_plan))
    }

    async fn serialize_optimized_plan(&mut self) -> Result<String> {
        let serialized = self.execution.serialize_plan(self.query, true, None).await;
        Ok(serialized.map_err(convert_error)?.json)
    }

    async fn serialize_marked_plan(
        &mut self,
        query: &MarkedQuery,
        is_optimized: bool,
    ) -> Result<String> {
        (self
            .execution
            .serialize_marked_plan(query, is_optimized)
            .await)
            .map_err(convert_error)
    }
}
