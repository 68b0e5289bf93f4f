//! Gets a query's typed plan from its engine, with its times evaluated and its bounds resolved.

use std::sync::Arc;

use pagelayer_analysis::{OffsetRequest, Offsets, Plan, Result, Unsupported, is_aligned_zone};
use pagelayer_engine_protocol::reader::Determinism;
use pagelayer_reuse::read_stored_values;
use quick_cache::sync::Cache;

use super::statements::{convert_error, query_batch};
use super::unique_keys::UniqueKeys;
use crate::engines::Settings;
use crate::execute::{Execution, Query};
use crate::snapshot::Snapshot;

const MAX_OFFSET_TABLE_COUNT: usize = 4096;
/// Each takes about a millisecond. Further bounds stay as the client wrote them.
const MAX_OFFSET_REQUEST_COUNT: usize = 16;

#[derive(Default)]
pub struct PlanCache {
    analyser: Analyser,
    unique_keys: UniqueKeys,
}

impl PlanCache {
    pub async fn find_plan(&self, _: &Arc<Snapshot>, _: &Query) -> Option<Result<Analysis>> {
        None
    }

    /// `execution` reads `snapshot`, and has classified `query` as having `determinism`.
    pub async fn analyse_query(
        &self,
        execution: &mut Execution,
        snapshot: &Arc<Snapshot>,
        query: &Query,
        determinism: Determinism,
    ) -> Result<Analysis> {
        let mut analysis = (self.analyser.analyse_query(execution, query, determinism)).await?;
        (self.unique_keys)
            .remove_unused_joins(execution, snapshot, &mut analysis.plan)
            .await;
        Ok(analysis)
    }
}

struct Analyser {
    offsets: Cache<(Settings, OffsetRequest), Option<Offsets>>,
}

pub struct Analysis {
    pub plan: Plan,
    /// It is not volatile.
    pub determinism: Determinism,
    /// Those of the client's query, as SQL.
    pub column_types: Vec<String>,
    /// The settings on which the plan's result depends.
    pub settings: Settings,
    /// The plan spares DuckDB a time zone conversion for each row.
    pub has_converted_bounds: bool,
}

/// Whether the time zone database has `zone_name` as a name of UTC.
fn is_utc_name(zone_name: &str) -> bool {
    matches!(
        zone_name.strip_prefix("Etc/").unwrap_or(zone_name),
        "UTC" | "UCT" | "Universal" | "Zulu" | "GMT" | "GMT0" | "GMT+0" | "GMT-0" | "Greenwich"
    )
}

impl Default for Analyser {
    fn default() -> Self {
        Self {
            offsets: Cache::new(MAX_OFFSET_TABLE_COUNT),
        }
    }
}

impl Analyser {
    async fn analyse_query(
        &self,
        execution: &mut Execution,
        query: &Query,
        determinism: Determinism,
    ) -> Result<Analysis> {
        let serialized = execution
            .serialize_plan(query, false)
            .await
            .map_err(convert_error)?;
        let mut plan = Plan::parse(
            &serialized.json,
            serialized.column_names,
            serialized.now_microseconds,
        )?;
        if plan.has_undecided_averages() {
            plan.decide_averages(
                &serialized.json,
                &execution
                    .serialize_plan(query, true)
                    .await
                    .map_err(convert_error)?
                    .json,
            );
        }
        if let Some(sql) = plan.get_times_sql()? {
            let row = query_batch(execution, sql, None, 1).await?;
            let read_value = |column| Ok(read_stored_values(column)?.iter().next().flatten());
            plan.set_times(&Result::<Vec<_>>::from_iter(
                row.columns().iter().map(read_value),
            )?);
        }
        if let Some(sql) = plan.get_negative_zero_sql()?
            && query_batch(execution, sql, None, 1).await?.num_rows() > 0
        {
            return Err(Unsupported::from_construct("the constant -0.0"));
        }
        // The plan has qualified names, and the values of the variables.
        let is_resolved =
            |sql: &&String| sql.starts_with("SET VARIABLE ") || sql.starts_with("SET search_path ");
        let settings = Settings::from_iter(
            query
                .key
                .settings
                .iter()
                .filter(|sql| !is_resolved(sql))
                .cloned(),
        );
        // In another calendar, DuckDB's own result depends on the filters that its optimizer derives.
        if settings.iter().any(|sql| sql.starts_with("SET Calendar ")) {
            return Err(Unsupported::from_construct("a non-Gregorian calendar"));
        }
        if !settings.iter().all(|sql| is_aligned_zone(sql)) {
            return Err(Unsupported::from_construct(
                "a time zone whose offset has seconds",
            ));
        }
        // Generated queries run without the engine's workarounds.
        let has_time_zone = (settings.iter())
            .filter_map(|sql| sql.strip_prefix("SET TimeZone = "))
            .any(|literal| !is_utc_name(literal.trim_matches('\'')));
        if has_time_zone && plan.has_truncation_bound() {
            return Err(Unsupported::from_construct(
                "a bound on date_trunc() outside UTC",
            ));
        }
        let has_converted_bounds = self.resolve_bounds(execution, &mut plan, &settings).await?;
        Ok(Analysis {
            plan,
            determinism,
            column_types: serialized.column_types,
            settings,
            has_converted_bounds,
        })
    }

    async fn resolve_bounds(
        &self,
        execution: &mut Execution,
        plan: &mut Plan,
        settings: &Settings,
    ) -> Result<bool> {
        let mut has_converted_bounds = false;
        for _ in 0..MAX_OFFSET_REQUEST_COUNT {
            let (mut missing_request, mut is_irregular) = (None, false);
            plan.resolve_bounds(&mut |request| {
                let offsets = self.offsets.get(&(settings.clone(), request));
                missing_request = missing_request.or(offsets.is_none().then_some(request));
                is_irregular |= matches!(offsets, Some(None));
                offsets.flatten().inspect(|_| has_converted_bounds = true)
            });
            if is_irregular {
                return Err(Unsupported::from_construct(
                    "a bound near an irregular offset of the time zone",
                ));
            }
            let Some(request) = missing_request else {
                break;
            };
            let outputs = query_batch(execution, request.to_sql(), None, usize::MAX).await?;
            let offsets = request.parse_offsets(read_stored_values(outputs.column(0))?.values());
            self.offsets.insert((settings.clone(), request), offsets);
        }
        Ok(has_converted_bounds)
    }
}
