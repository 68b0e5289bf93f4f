//! Keeps bound plans, so that a recurring query needs no engine of its snapshot (journal/plan-cache.md).
//!
//! - I28: a plan is found only by its [`Shape`] and the values that are not proven holes. What depends
//!   on data or on a hole's value is checked for each snapshot and request.
//! - I25: only an authorized query stores a plan. The shape has the catalog and the grant, which
//!   decide the authorization, so a hit is authorized too.

mod binding;
mod controls;
mod descriptions;
mod lexer;
mod shape;
mod validity;

use std::sync::Arc;

use pagelayer_analysis::{Plan, Result, Unsupported};
use pagelayer_core::Environment;
use pagelayer_duckdb_format::Fingerprint;
use pagelayer_engine_protocol::reader::Determinism;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use self::binding::Binder;
use self::controls::Control;
use self::descriptions::DescriptionEntry;
use self::shape::{HoleSet, Shape};
use self::validity::Validity;
use super::analyser::{Analysis, complete_analysis};
use super::constants::ConstantEvaluator;
use super::unique_keys::UniqueKeys;
use crate::engines::Settings;
use crate::execute::{Execution, Executor, Query};
use crate::snapshot::Snapshot;

const MAX_CONTROL_COUNT: usize = 2048;
const ENTRY_OVERHEAD_BYTES: usize = 512;
const MAX_SHAPE_COUNT: usize = 16_384;
/// The sets of holes that are tried for one shape.
const MAX_HOLE_SET_COUNT: usize = 4;

/// A query's plan before its times are evaluated. It may have holes.
struct BoundPlan {
    plan: Plan,
    column_types: Vec<String>,
    settings: Settings,
    reads_clock: bool,
}

struct Entry {
    outcome: Result<BoundPlan>,
    validity: Validity,
    size_bytes: usize,
}

#[derive(Clone)]
struct SizeWeighter;

impl Weighter<Fingerprint, Arc<Entry>> for SizeWeighter {
    fn weight(&self, _: &Fingerprint, entry: &Arc<Entry>) -> u64 {
        entry.size_bytes as u64
    }
}

impl Weighter<Fingerprint, Arc<DescriptionEntry>> for SizeWeighter {
    fn weight(&self, _: &Fingerprint, entry: &Arc<DescriptionEntry>) -> u64 {
        (ENTRY_OVERHEAD_BYTES + entry.get_size_bytes()) as u64
    }
}

pub struct PlanCache {
    environment: Environment,
    constants: Arc<ConstantEvaluator>,
    unique_keys: UniqueKeys,
    /// By [`Shape::digest`], the newest first.
    hole_sets: Cache<Fingerprint, Arc<[HoleSet]>>,
    /// By [`Shape::compute_key`].
    entries: Cache<Fingerprint, Arc<Entry>, SizeWeighter>,
    /// The keys whose holes could not be proven, so that no request tries again.
    failed_proofs: Cache<Fingerprint, ()>,
    /// By the key of a plan, or else by the key without holes.
    descriptions: Cache<Fingerprint, Arc<DescriptionEntry>, SizeWeighter>,
    controls: Cache<Fingerprint, Control>,
}

impl BoundPlan {
    fn create_analysis(&self, plan: Plan) -> Analysis {
        Analysis {
            plan,
            column_types: self.column_types.clone(),
            settings: self.settings.clone(),
            has_converted_bounds: false,
            determinism: match self.reads_clock {
                true => Determinism::ReadsClock,
                false => Determinism::Deterministic,
            },
        }
    }
}

/// `None` if `query` bypasses the cache.
async fn get_shape<'a>(snapshot: &Snapshot, query: &'a Query) -> Option<Shape<'a>> {
    if !query.can_reuse() {
        return None;
    }
    Shape::from_query(query, snapshot.get_catalog_digest().await.ok()?)
}

impl PlanCache {
    pub fn new(executor: Arc<Executor>, capacity_bytes: u64, environment: Environment) -> Self {
        let entry_count = capacity_bytes as usize / (8 << 10);
        Self {
            environment,
            constants: Arc::new(ConstantEvaluator::new(executor)),
            unique_keys: UniqueKeys::default(),
            hole_sets: Cache::new(MAX_SHAPE_COUNT),
            entries: Cache::with_weighter(entry_count, capacity_bytes / 8 * 7, SizeWeighter),
            descriptions: Cache::with_weighter(entry_count, capacity_bytes / 8, SizeWeighter),
            controls: Cache::new(MAX_CONTROL_COUNT),
            failed_proofs: Cache::new(MAX_SHAPE_COUNT),
        }
    }

    /// `None` if the query needs an engine of `snapshot`, for [`Self::analyse_query`]. An analysis
    /// implies that the query is authorized and is not volatile. A refusal implies nothing.
    pub async fn find_plan(
        &self,
        snapshot: &Arc<Snapshot>,
        query: &Query,
    ) -> Option<Result<Analysis>> {
        let shape = get_shape(snapshot, query).await?;
        let mut result = self.fill_plan(snapshot, query, &shape).await?;
        if let Ok(Analysis { plan, .. }) = &mut result {
            (self
                .unique_keys
                .remove_unused_joins(None, snapshot, plan)
                .await)
                .then_some(())?;
        }
        Some(result)
    }

    /// I25: `execution` has authorized `query` on `snapshot`.
    pub async fn analyse_query(
        &self,
        execution: &mut Execution,
        snapshot: &Arc<Snapshot>,
        query: &Query,
    ) -> Result<Analysis> {
        let shape = get_shape(snapshot, query).await;
        let cached = match &shape {
            Some(shape) => self.fill_plan(snapshot, query, shape).await,
            None => None,
        };
        let mut analysis = match cached {
            Some(result) => result?,
            None => {
                metrics::counter!("pagelayer_query_plan_cache_misses_total").increment(1);
                let binder = Binder {
                    cache: self,
                    execution,
                    snapshot,
                    query,
                };
                let analysis = Box::pin(binder.bind_query(shape.as_ref())).await?;
                complete_analysis(&self.constants, analysis, &query.key.sql).await?
            }
        };
        (self.unique_keys)
            .remove_unused_joins(Some(execution), snapshot, &mut analysis.plan)
            .await;
        Ok(analysis)
    }

    async fn fill_plan(
        &self,
        snapshot: &Snapshot,
        query: &Query,
        shape: &Shape<'_>,
    ) -> Option<Result<Analysis>> {
        let (_, entry) = self.find_entry(snapshot, shape).await?;
        let result = match &entry.outcome {
            Ok(bound) => {
                if let Some(shared_work) = query.shared_work.as_ref().filter(|_| bound.reads_clock)
                {
                    shared_work.prepare_clock_read().await;
                }
                let plan =
                    (bound.plan).fill_holes(&shape.values, self.environment.wall_time().0)?;
                complete_analysis(&self.constants, bound.create_analysis(plan), &query.key.sql)
                    .await
            }
            Err(reason) => Err(reason.clone()),
        };
        metrics::counter!("pagelayer_query_plan_cache_hits_total").increment(1);
        Some(result)
    }

    async fn find_entry(
        &self,
        snapshot: &Snapshot,
        shape: &Shape<'_>,
    ) -> Option<(Fingerprint, Arc<Entry>)> {
        for holes in &*self.hole_sets.get(&shape.digest)? {
            let key = shape.compute_key(*holes);
            if let Some(entry) = self.entries.get(&key)
                && (entry.validity.holds(snapshot, self.environment.wall_time())).await
            {
                return Some((key, entry));
            }
        }
        None
    }

    fn insert_entry(
        &self,
        shape: &Shape,
        holes: HoleSet,
        mut outcome: Result<BoundPlan>,
        validity: Validity,
    ) {
        let key = shape.compute_key(holes);
        let size_bytes = match &mut outcome {
            Ok(bound) => {
                self.copy_description(shape, key);
                let texts = bound.column_types.iter().chain(&*bound.settings);
                bound.plan.estimate_memory_bytes() + texts.map(String::len).sum::<usize>()
            }
            Err(Unsupported(reason)) => reason.len(),
        };
        let entry = Entry {
            outcome,
            validity,
            size_bytes: ENTRY_OVERHEAD_BYTES + size_bytes,
        };
        self.entries.insert(key, Arc::new(entry));
        let known_sets = self.hole_sets.get(&shape.digest).unwrap_or_default();
        if !known_sets.contains(&holes) {
            let sets = std::iter::once(holes).chain(known_sets.iter().copied());
            (self.hole_sets).insert(shape.digest, sets.take(MAX_HOLE_SET_COUNT).collect());
        }
        metrics::gauge!("pagelayer_query_plan_cache_bytes").set(self.entries.weight() as f64);
    }
}
