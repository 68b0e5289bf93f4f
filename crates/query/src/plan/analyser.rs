//! Completes the plan of one request: evaluates its times, checks its constants and resolves its bounds.

use std::sync::Arc;

use pagelayer_analysis::{Plan, Result, Unsupported, is_aligned_zone};
use pagelayer_engine_protocol::reader::Determinism;

use super::constants::{ConstantEvaluator, Origin};
use crate::engines::Settings;

/// Each takes about a millisecond. Further bounds stay as the client wrote them.
const MAX_OFFSET_REQUEST_COUNT: usize = 16;

pub struct Analysis {
    pub plan: Plan,
    /// Those of the client's query, as SQL.
    pub column_types: Vec<String>,
    /// The settings on which the plan's result depends.
    pub settings: Settings,
    /// The plan spares DuckDB a time zone conversion for each row.
    pub has_converted_bounds: bool,
    /// It is not volatile.
    pub determinism: Determinism,
}

/// Whether the time zone database has `zone_name` as a name of UTC.
fn is_utc_name(zone_name: &str) -> bool {
    matches!(
        zone_name.strip_prefix("Etc/").unwrap_or(zone_name),
        "UTC" | "UCT" | "Universal" | "Zulu" | "GMT" | "GMT0" | "GMT+0" | "GMT-0" | "Greenwich"
    )
}

/// The settings of a session on which a bound plan's result depends.
pub fn select_settings(session_settings: &Settings) -> Result<Settings> {
    // The plan has qualified names, and the values of the variables.
    let is_resolved =
        |sql: &&String| sql.starts_with("SET VARIABLE ") || sql.starts_with("SET search_path ");
    let settings = Settings::from_iter(
        session_settings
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
    Ok(settings)
}

/// `analysis.plan` has no holes. I28: each of these steps depends on the values of its constants.
pub async fn complete_analysis(
    constants: &Arc<ConstantEvaluator>,
    mut analysis: Analysis,
    client_sql: &str,
) -> Result<Analysis> {
    let Analysis { plan, settings, .. } = &mut analysis;
    let origin = Origin {
        client_sql,
        settings,
    };
    constants.evaluate_times(plan, origin).await?;
    if let Some(sql) = plan.get_negative_zero_sql()?
        && constants.has_rows(&sql, origin).await?
    {
        return Err(Unsupported::from_construct("the constant -0.0"));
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
    analysis.has_converted_bounds = resolve_bounds(constants, plan, origin).await?;
    Ok(analysis)
}

async fn resolve_bounds(
    constants: &ConstantEvaluator,
    plan: &mut Plan,
    origin: Origin<'_>,
) -> Result<bool> {
    let mut has_converted_bounds = false;
    for _ in 0..MAX_OFFSET_REQUEST_COUNT {
        let (mut missing_request, mut is_irregular) = (None, false);
        plan.resolve_bounds(&mut |request| {
            let offsets = constants.find_offsets(request, origin);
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
        constants.load_offsets(request, origin).await?;
    }
    Ok(has_converted_bounds)
}
