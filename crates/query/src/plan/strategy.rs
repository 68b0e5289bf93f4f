//! Looks up cached work, and generates the queries between which `decision` chooses.

use std::sync::Arc;

use super::analyser::{Analyser, Analysis};
use super::decision::{Decision, GeneratedQuery};
use super::statements::convert_error;
use super::unique_keys::UniqueKeys;
use crate::cache::ResultCache;
use crate::cells::{CellRequest, Cells, get_layout};
use crate::execute::{Execution, Query};
use crate::options::Options;
use crate::snapshot::Snapshot;
use pagelayer_analysis::{Decomposition, FactScan, Plan, Result, TableStatistics};
use pagelayer_duckdb_format::Fingerprint;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::reader::{GeneratedOutput, format_input_table};
use pagelayer_engine_protocol::types::TableName;

/// The key of a whole result needs the fingerprints of all rows, also of those that a query skips.
const MAX_KEYED_ROW_COUNT: u64 = 500_000_000;

/// One query on one snapshot.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    pub snapshot: &'a Arc<Snapshot>,
    pub query: &'a Query,
    pub results: &'a ResultCache,
    /// The clients' requests that it stands for: none for a warm-up.
    pub request_count: u32,
}

pub struct Reuse {
    /// A smaller window is scanned. With 0, no cost is considered.
    pub min_row_count: u64,
    analyser: Analyser,
    cells: Arc<Cells>,
    unique_keys: UniqueKeys,
}

impl Reuse {
    pub fn new(cells: Arc<Cells>, options: &Options) -> Self {
        Self {
            min_row_count: options.reuse_min_rows,
            analyser: Analyser::new(),
            cells,
            unique_keys: UniqueKeys::default(),
        }
    }

    /// I25: the caller has authorized the query on the snapshot, and has checked its lease.
    pub async fn choose_strategy(
        &self,
        execution: &mut Execution,
        subject: Subject<'_>,
    ) -> Result<Decision> {
        let mut analysis = self
            .analyser
            .analyse_query(execution, subject.query)
            .await?;
        (self.unique_keys)
            .remove_unused_joins(execution, subject.snapshot, &mut analysis.plan)
            .await;
        let sql = analysis.plan.to_sql()?;
        let result_key = compute_result_key(subject.snapshot, &analysis, &sql).await;
        if let Some(rows) = result_key.and_then(|key| subject.results.get_by_content(&key)) {
            return Ok(Decision::from_cached_result(rows));
        }
        let create_query = |sql, inputs| GeneratedQuery {
            sql,
            inputs,
            output: GeneratedOutput::Final {
                expected_types: Some(analysis.column_types.clone()),
            },
        };
        let catalog = subject
            .snapshot
            .get_catalog()
            .await
            .map_err(convert_error)?;
        let get_statistics = |name: &TableName| TableStatistics {
            row_count: catalog
                .find_table(&name.schema, &name.name)
                .map_or(0, |table| table.row_count),
            is_stable: self.cells.is_dimension_stable(name),
        };
        let (mut full_sql, mut is_filling) = (analysis.has_converted_bounds.then_some(sql), false);
        let decomposition = analysis.plan.decompose(&get_statistics);
        let merge = match &decomposition {
            Ok(decomposition) => {
                self.plan_merge(subject, &analysis, decomposition, &mut is_filling)
                    .await
            }
            Err(reason) => Err(reason.clone()),
        };
        if merge.is_err()
            && let Ok(decomposition) = decomposition
            && (decomposition.scans.iter()).any(|scan| scan.query.groups_by_minute())
        {
            let scans = Vec::from_iter(decomposition.scans.iter().map(list_full_scans));
            full_sql = Some(decomposition.to_sql(&scans)?);
        }
        Ok(Decision::from_candidates(
            merge.map(|(sql, inputs)| create_query(sql, inputs)),
            full_sql.map(|sql| create_query(sql, Vec::new())),
            result_key,
            is_filling,
        ))
    }

    /// Returns the query that merges the partial rows of each fact scan, and its inputs.
    async fn plan_merge(
        &self,
        subject: Subject<'_>,
        analysis: &Analysis,
        decomposition: &Decomposition,
        is_filling: &mut bool,
    ) -> Result<(String, Vec<Rows>)> {
        let request = CellRequest {
            request_count: subject.request_count,
            shared_work: subject.query.shared_work.as_deref(),
        };
        let get_rows = |scan| {
            (self.cells).get_partial_rows(subject.snapshot, scan, &analysis.settings, request)
        };
        let results = futures::future::join_all(decomposition.scans.iter().map(get_rows)).await;
        *is_filling = self.cells.is_filling(&decomposition.scans);
        let (mut inputs, mut sources, mut reason) = (Vec::new(), Vec::new(), None);
        for (scan, result) in decomposition.scans.iter().zip(results) {
            match result {
                Ok(rows) => {
                    sources.push(vec![format!("FROM {}", format_input_table(inputs.len()))]);
                    inputs.push(rows.into());
                }
                Err(error) => {
                    sources.push(list_full_scans(scan));
                    reason.get_or_insert(error);
                }
            }
        }
        match reason.filter(|_| inputs.is_empty()) {
            Some(reason) => Err(reason),
            None => Ok((decomposition.to_sql(&sources)?, inputs)),
        }
    }
}

fn list_full_scans(scan: &FactScan) -> Vec<String> {
    Vec::from_iter(
        scan.tables
            .iter()
            .map(|table| scan.query.get_scan_sql(table, None, &scan.window)),
    )
}

/// I24: `sql` has the resolved definitions, the parameters and the evaluated clock.
async fn compute_result_key(
    snapshot: &Snapshot,
    analysis: &Analysis,
    sql: &str,
) -> Option<Fingerprint> {
    let texts = analysis.settings.iter().map(String::as_str).chain([sql]);
    let mut parts = Vec::from_iter(texts.map(|text| Fingerprint::compute(text.as_bytes())));
    let (catalog, mut row_budget) = (snapshot.get_catalog().await.ok()?, MAX_KEYED_ROW_COUNT);
    for table in Plan::list_reads(&analysis.plan).keys() {
        row_budget =
            row_budget.checked_sub(catalog.find_table(&table.schema, &table.name)?.row_count)?;
    }
    for (table, columns) in analysis.plan.list_reads() {
        parts.push(
            get_layout(snapshot, &table, &Vec::from_iter(columns))
                .await
                .ok()?
                .get_digest(),
        );
    }
    Some(Fingerprint::combine(parts))
}
