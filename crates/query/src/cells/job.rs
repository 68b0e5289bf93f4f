//! The maintenance of one template on one snapshot.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagelayer_analysis::{Result, TimeRange, TimeSet, Unsupported, get_partitioned_name};
use pagelayer_duckdb_format::Catalog;
use pagelayer_engine_protocol::types::TableName;
use pagelayer_reuse::{Claim, Gap, Prediction, Preparation, TableVersion, Template};
use rustc_hash::FxHashMap;

use super::filling::{Filler, Target};
use super::tables::list_dimension_digests;
use crate::scans::ScanPriority;
use crate::snapshot::Snapshot;
use crate::statements::get_current_instant;

/// An interior serves a moving window for this long. It is replaced a little earlier, mostly by a seal.
const INTERIOR_DURATION: Duration = Duration::from_secs(15);
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(12);
/// The background loads the edges that the next interior needs, so no publication waits for them.
const EDGE_DURATION: Duration = INTERIOR_DURATION.saturating_add(RENEWAL_INTERVAL);
/// An edge is freed if it was unused for this long when its template was prepared.
const PASSED_EDGE_TIMEOUT: Duration = Duration::from_secs(3);
/// Between two requests, maintenance may scan the windows this often, and some rows more. It stops
/// if updates keep undoing its work.
const MAX_WINDOW_SCAN_COUNT: u64 = 3;
const FREE_ROW_COUNT: u64 = 16 << 20;
/// Edges with more rows are loaded for one part of the predicted bounds at a time.
const MAX_UNDIVIDED_ROW_COUNT: u64 = 300_000;
const BOUND_PART_COUNT: u64 = 16;

/// The stored tables of each table, by schema and name.
pub type StoredTables = FxHashMap<(String, String), Vec<String>>;

pub fn list_stored_tables(catalog: &Catalog) -> StoredTables {
    let mut tables = StoredTables::default();
    for table in (catalog.tables.iter()).filter(|table| table.schema_path.len() == 1) {
        let owner = get_partitioned_name(&TableName::new("", &table.schema_path[0], &table.name));
        (tables.entry((owner.schema, owner.name)).or_default()).push(table.name.clone());
    }
    tables
}

/// The work for one template.
pub struct Job {
    pub target: Arc<Target>,
    /// What its recent windows select.
    times: TimeSet,
    /// The requests whose edges are loaded, and those whose interiors are built.
    edge_requests: Vec<Prediction>,
    interior_requests: Vec<Prediction>,
    prepared_at: Instant,
    /// What the last search found.
    has_gaps: bool,
    lacks_cells: bool,
    pub has_failed: bool,
}

/// If `bounds` lack many edge rows, only the gaps of their earliest part that has any.
fn list_first_edge_gaps(target: &Target, bounds: TimeRange, now: Instant) -> Vec<Gap> {
    let list_gaps = |bounds| (target.template.cells).list_edge_gaps(&target.tables, bounds, now);
    let gaps = list_gaps(bounds);
    if gaps.iter().map(Gap::estimate_edge_rows).sum::<u64>() <= MAX_UNDIVIDED_ROW_COUNT {
        return gaps;
    }
    let width = bounds.max.abs_diff(bounds.min) / BOUND_PART_COUNT;
    let get_prefix = |count| {
        TimeRange::new(
            bounds.min,
            bounds.min.saturating_add_unsigned(count * width),
        )
    };
    let mut parts = (1..BOUND_PART_COUNT).map(get_prefix).map(list_gaps);
    parts.find(|gaps| !gaps.is_empty()).unwrap_or(gaps)
}

impl Job {
    pub async fn new(
        filler: &Filler,
        snapshot: &Arc<Snapshot>,
        tables: &StoredTables,
        template: Arc<Template>,
        keeps_edges: bool,
        priority: ScanPriority,
    ) -> Result<Self> {
        let (key, now) = (template.key.clone(), get_current_instant());
        let clock = (now, filler.get_wall_time(&key.query));
        let (times, edge_requests, mut interior_requests, last) = {
            let mut demand = template.demand.lock();
            let edge_duration = match priority {
                ScanPriority::Background => EDGE_DURATION,
                _ => INTERIOR_DURATION,
            };
            let last = demand.preparation;
            demand.preparation.get_or_insert(Preparation {
                snapshot_id: 0,
                prepared_at: now,
                is_finished: false,
            });
            (
                demand.predict_times(clock.1, EDGE_DURATION),
                Vec::from_iter(
                    (demand.predict_requests(clock, edge_duration).into_iter())
                        .filter(|_| keeps_edges),
                ),
                demand.predict_requests(clock, INTERIOR_DURATION),
                last,
            )
        };
        let last = last.filter(|last| {
            last.snapshot_id == snapshot.id.0 && now - last.prepared_at < RENEWAL_INTERVAL
        });
        if last.is_some() {
            interior_requests.clear();
        }
        if list_dimension_digests(snapshot, &key.query).await? != key.dimension_digests {
            return Err(Unsupported("a dimension has changed".to_owned()));
        }
        let names = tables.get(&(key.table.schema.clone(), key.table.name.clone()));
        let names = names.ok_or_else(|| Unsupported("the table does not exist".to_owned()))?;
        let names = Vec::from_iter(
            names
                .iter()
                .map(|name| TableName::new(&key.table.catalog, &key.table.schema, name)),
        );
        let tables = (filler.trees)
            .list_versions(snapshot, &names, &key.query, times.get_hull())
            .await?;
        let scanned_row_count = template.demand.lock().maintained_row_count;
        let min_row_count =
            scanned_row_count.saturating_sub(FREE_ROW_COUNT) / MAX_WINDOW_SCAN_COUNT;
        let count_rows =
            |table: &TableVersion| table.tree.count_rows(times.get_hull(), min_row_count);
        if tables.iter().map(count_rows).sum::<u64>() < min_row_count {
            return Err(Unsupported(
                "changes undo its cells faster than it is requested".to_owned(),
            ));
        }
        Ok(Self {
            target: Arc::new(Target {
                snapshot: snapshot.clone(),
                template,
                tables,
            }),
            times,
            edge_requests,
            interior_requests,
            prepared_at: last.map_or(now, |last| last.prepared_at),
            has_gaps: false,
            lacks_cells: false,
            has_failed: false,
        })
    }

    pub fn claim_gaps(&mut self, priority: ScanPriority, may_claim: bool) -> Vec<Claim> {
        let (
            Target {
                template, tables, ..
            },
            now,
        ) = (&*self.target, get_current_instant());
        let list_leaves = |&times: &_| template.cells.list_missing_leaves(tables, times);
        let mut gaps = Vec::from_iter(self.times.get_ranges().iter().rev().flat_map(list_leaves));
        self.lacks_cells = !gaps.is_empty();
        // Every request needs the new cells, so those do not wait for edges.
        for request in self.edge_requests.iter().filter(|_| !self.lacks_cells) {
            gaps.extend(
                request
                    .bounds
                    .into_iter()
                    .flat_map(|bounds| list_first_edge_gaps(&self.target, bounds, now)),
            );
        }
        self.has_gaps = !gaps.is_empty();
        let is_background = priority == ScanPriority::Background;
        // A request does not wait for the background, so both would scan the same row groups.
        if !may_claim
            || self.has_failed
            || (is_background && template.cells.is_awaited())
            || template.demand.lock().check_suspension(now).is_err()
        {
            return Vec::new();
        }
        let claims = template.cells.claim_gaps(tables, gaps, is_background);
        let leaves = claims.iter().filter(|claim| !claim.gap.is_edge());
        template.demand.lock().maintained_row_count +=
            leaves.map(|claim| claim.gap.get_row_count()).sum::<u64>();
        claims
    }

    fn build_interiors(&self) -> Result<()> {
        let (
            Target {
                template, tables, ..
            },
            now,
        ) = (&*self.target, get_current_instant());
        for (table, &times) in (tables.iter()).flat_map(|table| {
            self.times
                .get_ranges()
                .iter()
                .map(move |times| (table, times))
        }) {
            template.cells.merge_tiers(&table.tree, times, now)?;
        }
        (self.interior_requests.iter()).try_for_each(|request| {
            template
                .cells
                .build_interior(tables, &request.interior, now)
        })
    }

    /// Builds the interiors, and records what remains to be done.
    pub fn finish_work(self, priority: ScanPriority) {
        let (
            Target {
                template,
                tables,
                snapshot,
            },
            now,
        ) = (&*self.target, get_current_instant());
        let is_background = priority == ScanPriority::Background;
        let result = match self.lacks_cells {
            true => Ok(()),
            false => self.build_interiors(),
        };
        if is_background && !self.has_gaps {
            template
                .cells
                .remove_obsolete_nodes(tables, self.times.get_hull(), now);
            if !self.edge_requests.is_empty() {
                template.cells.remove_unused_edges(PASSED_EDGE_TIMEOUT, now);
            }
        }
        let edge_bytes = template.cells.get_edge_bytes();
        let mut demand = template.demand.lock();
        if let Err(Unsupported(reason)) = result {
            demand.record_failure(reason, now);
        }
        if !self.edge_requests.is_empty() {
            demand.edge_bytes = edge_bytes;
        }
        if is_background && !self.has_failed {
            demand.is_incomplete = self.lacks_cells;
        }
        // A request for a further window has removed the record that the job started with.
        if demand.preparation.is_some() {
            demand.preparation = (!self.has_gaps).then_some(Preparation {
                snapshot_id: snapshot.id.0,
                prepared_at: self.prepared_at,
                is_finished: is_background,
            });
        }
    }
}
