//! Turns the gaps of many templates into shared scans, and stores their outputs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::RecordBatch;
use pagelayer_analysis::{Result, TimeRange, Unsupported};

use crate::cache::CellCache;
use crate::cover::Gap;
use crate::edge::build_edge;
use crate::partial::Partial;
use crate::rows::read_stored_values;
use crate::tiers::{MAX_BUCKET_SHIFT, choose_bucket_shifts};
use crate::tree::{TableVersion, Tree};

/// One template's row groups in one scan, and in all scans together. They bound the outputs' memory.
const MAX_STEP_LEAF_COUNT: usize = 64;
const MAX_CLAIM_COUNT: usize = 2 * MAX_STEP_LEAF_COUNT;
/// A template's first scan shows whether its partial results are small enough.
const FIRST_STEP_LEAF_COUNT: usize = 4;
/// Merging a partial row costs about as much as scanning this many stored rows.
const MIN_REDUCTION_FACTOR: u64 = 4;
/// For each leaf. The small row groups at a table's end have few repeated keys.
const MIN_OUTPUT_ROW_LIMIT: u64 = 16_384;
const MAX_SPARE_ROW_COUNT: u64 = 2_000_000;
const MAX_EDGE_ROW_COUNT: usize = 2_000_000;
const BUCKET_SHIFT_INCREMENT: u32 = 8;
const MAX_EXTRA_BUCKET_SHIFT: u32 = 3 * BUCKET_SHIFT_INCREMENT;

/// A gap that will be scanned. Until it is dropped, others wait instead of scanning its row group.
pub struct Claim {
    cells: Arc<CellCache>,
    tree: Arc<Tree>,
    pub gap: Gap,
    bucket_shift: u32,
    extra_bucket_shift: u32,
    is_background: bool,
}

impl Drop for Claim {
    fn drop(&mut self) {
        let (mut entries, fingerprint) = (self.cells.entries.lock(), &self.gap.leaf.fingerprint);
        if entries.claims.get(fingerprint) == Some(&self.is_background) {
            entries.claims.remove(fingerprint);
        }
        drop(entries);
        self.cells.claim_end.notify_waiters();
    }
}

impl CellCache {
    /// Claims the first of `gaps` that nobody scans, for one step. Only the background waits for the
    /// background's claims.
    pub fn claim_gaps(
        self: &Arc<Self>,
        tables: &[TableVersion],
        gaps: impl IntoIterator<Item = Gap>,
        is_background: bool,
    ) -> Vec<Claim> {
        let mut entries = self.entries.lock();
        let is_awaited = |is_background_claim: &bool| is_background || !is_background_claim;
        // The steps grow, so that the templates which start a little later miss few shared ones.
        let step_count = (FIRST_STEP_LEAF_COUNT + 2 * entries.nodes.len()).min(MAX_STEP_LEAF_COUNT);
        let claim_count = entries
            .claims
            .values()
            .filter(|claim| is_awaited(claim))
            .count();
        let max_count = match entries.node_bytes {
            0 if claim_count > 0 => 0,
            _ if claim_count + step_count > MAX_CLAIM_COUNT => 0,
            _ => step_count,
        };
        let (extra_bucket_shift, mut claims) = (entries.extra_bucket_shift, Vec::new());
        for gap in gaps {
            // A scan can have ended since the search.
            if claims.len() < max_count
                && (gap.is_edge() || !entries.has_node(&gap.leaf))
                && !entries
                    .claims
                    .get(&gap.leaf.fingerprint)
                    .is_some_and(is_awaited)
            {
                entries.claims.insert(gap.leaf.fingerprint, is_background);
                claims.push(Claim {
                    cells: self.clone(),
                    tree: tables[gap.table_index].tree.clone(),
                    gap,
                    bucket_shift: 0,
                    extra_bucket_shift,
                    is_background,
                });
            }
        }
        drop(entries);
        let get_group = |claim: &Claim| (claim.gap.table_index, claim.gap.is_edge());
        claims.sort_by_key(|claim| (get_group(claim), claim.gap.row_group));
        for claims in claims.chunk_by_mut(|left, right| get_group(left) == get_group(right)) {
            if self.has_time_column && !claims[0].gap.is_edge() {
                let indexes = Vec::from_iter(claims.iter().map(|claim| claim.gap.row_group));
                let shifts = choose_bucket_shifts(&claims[0].tree, &indexes);
                for (claim, shift) in claims.iter_mut().zip(shifts) {
                    claim.bucket_shift = (shift + extra_bucket_shift).min(MAX_BUCKET_SHIFT);
                }
            }
        }
        claims
    }
}

/// One pass over some row groups of a stored table.
pub struct FillTask {
    /// Ascending.
    pub row_groups: Vec<usize>,
    pub outputs: Vec<FillOutput>,
}

/// What a [`FillTask`] computes for one template.
pub struct FillOutput {
    /// As it was passed to [`plan_tasks`].
    pub owner: usize,
    pub bucket_shift: u32,
    /// If it is for edges, the times whose rows are needed.
    pub edge_times: Option<TimeRange>,
    /// In the order of their row groups.
    claims: Vec<Claim>,
}

fn create_task(mut claims: Vec<(usize, Claim)>) -> FillTask {
    claims.sort_by_key(|(owner, claim)| (*owner, claim.gap.row_group));
    let mut row_groups = Vec::from_iter(claims.iter().map(|(_, claim)| claim.gap.row_group));
    row_groups.sort_unstable();
    row_groups.dedup();
    let mut outputs = Vec::<FillOutput>::new();
    for (owner, claim) in claims {
        let edge_times = claim.gap.edge.map(|edge| edge.times);
        match outputs.last_mut().filter(|output| output.owner == owner) {
            Some(output) => {
                output.edge_times =
                    (output.edge_times.zip(edge_times)).map(|(old, new)| old.enclose(new));
                output.claims.push(claim);
            }
            None => outputs.push(FillOutput {
                owner,
                bucket_shift: claim.bucket_shift,
                edge_times,
                claims: vec![claim],
            }),
        }
    }
    FillTask {
        row_groups,
        outputs,
    }
}

/// `claims` are for one stored table in one snapshot. Equal owners must have the same template.
///
/// Row groups share a task if the same templates need their cells, or if their edges are for
/// overlapping times.
pub fn plan_tasks(claims: Vec<(usize, Claim)>) -> Vec<FillTask> {
    let (mut edge_claims, mut leaf_claims) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (owner, claim) in claims {
        match claim.gap.edge {
            Some(edge) => edge_claims.push((edge.times, owner, claim)),
            None => (leaf_claims.entry(claim.gap.row_group).or_default()).push((owner, claim)),
        }
    }
    let mut claims_by_outputs = BTreeMap::<_, Vec<_>>::new();
    for claims in leaf_claims.into_values() {
        let outputs = Vec::from_iter(
            claims
                .iter()
                .map(|(owner, claim)| (*owner, claim.bucket_shift)),
        );
        claims_by_outputs.entry(outputs).or_default().extend(claims);
    }
    let mut groups = Vec::from_iter(claims_by_outputs.into_values());
    edge_claims.sort_by_key(|(times, ..)| *times);
    let mut group_times = TimeRange::EMPTY;
    for (times, owner, claim) in edge_claims {
        // Adjacent cells leave a small distance between their rows.
        let max_distance = times
            .max
            .abs_diff(times.min)
            .max(group_times.max.abs_diff(group_times.min));
        if group_times.is_empty()
            || times.min > group_times.max.saturating_add_unsigned(max_distance)
        {
            groups.push(Vec::new());
            group_times = times;
        }
        group_times = group_times.enclose(times);
        groups
            .last_mut()
            .expect("a group was added")
            .push((owner, claim));
    }
    groups.into_iter().map(create_task).collect()
}

impl FillOutput {
    pub fn count_stored_rows(&self) -> u64 {
        self.claims
            .iter()
            .map(|claim| claim.gap.leaf.row_count)
            .sum()
    }

    /// The partial rows that are worth keeping for its row groups alone.
    fn get_row_limit(&self) -> u64 {
        let get_limit = |claim: &Claim| {
            (claim.gap.leaf.row_count / MIN_REDUCTION_FACTOR).max(MIN_OUTPUT_ROW_LIMIT)
        };
        self.claims.iter().map(get_limit).sum()
    }

    /// A larger output is not worth keeping.
    pub fn get_max_row_count(&self) -> usize {
        match self.edge_times {
            Some(_) => MAX_EDGE_ROW_COUNT,
            None => {
                (self.get_row_limit() + self.claims[0].cells.entries.lock().spare_row_count)
                    as usize
            }
        }
    }

    /// Call it if the output has more than [`Self::get_max_row_count`] rows. Fails with the reason why
    /// the template does not pay, unless wider buckets remain to be tried.
    pub fn widen_buckets(&self) -> Result<()> {
        let Claim {
            cells,
            extra_bucket_shift,
            ..
        } = &self.claims[0];
        if self.edge_times.is_some() {
            return Err(Unsupported(format!(
                "the cells that span a bound of the window have more than {MAX_EDGE_ROW_COUNT} rows"
            )));
        }
        let next_shift = &mut cells.entries.lock().extra_bucket_shift;
        if cells.has_time_column && *extra_bucket_shift < MAX_EXTRA_BUCKET_SHIFT {
            *next_shift = (*next_shift).max(extra_bucket_shift + BUCKET_SHIFT_INCREMENT);
            return Ok(());
        }
        *next_shift = 0;
        Err(Unsupported(format!(
            "the groups, join keys and distinct values are more than 1 for each {MIN_REDUCTION_FACTOR} rows"
        )))
    }

    /// Stores the partial results, and merges their parents. Edge rows are kept for bounds that are up
    /// to `lookahead` stored times later than those of the gaps.
    ///
    /// `batch` has an index into the task's `row_groups`, with a time column the first and the last time,
    /// and then the partial rows.
    pub fn store_batch(
        &self,
        row_groups: &[usize],
        batch: &RecordBatch,
        lookahead: u64,
        now: Instant,
    ) -> Result<()> {
        let Claim { cells, tree, .. } = &self.claims[0];
        let time_column_count = 2 * usize::from(cells.has_time_column);
        let source = cells.select_columns(batch, 1 + time_column_count)?;
        let columns = batch.columns()[..=time_column_count].iter();
        let columns = Result::<Vec<_>>::from_iter(columns.map(read_stored_values))?;
        let mut rows_by_index = vec![Vec::new(); row_groups.len()];
        for (&index, row) in columns[0].values().iter().zip(0u32..) {
            rows_by_index[index as usize].push(row);
        }
        let get_times = |row: u32| match &*columns {
            [_, first, last] => TimeRange::new(first.value(row as usize), last.value(row as usize)),
            _ => TimeRange::ALL,
        };
        for Claim { gap, .. } in &self.claims {
            let index = row_groups.binary_search(&gap.row_group);
            let rows = rows_by_index[index.expect("a task has each claimed row group")].iter();
            let rows = rows.map(|&row| (get_times(row), row));
            if let Some(edge) = gap.edge {
                let rows = rows.filter(|(times, _)| edge.times.contains(*times));
                let rows = rows.map(|(times, row)| (times.min, row)).collect();
                let partials = build_edge(&source, rows, edge, lookahead, &cells.functions)?;
                cells.entries.lock().insert_edge(&gap.leaf, partials, now);
            } else {
                let shift = cells.has_time_column.then_some(self.bucket_shift);
                let partial = Partial::from_buckets(&source, rows.collect(), shift)?;
                cells.entries.lock().insert_node(&gap.leaf, partial, now);
            }
        }
        match self.edge_times {
            Some(_) => Ok(()),
            None => {
                let mut entries = cells.entries.lock();
                let spare_count =
                    entries.spare_row_count + self.count_stored_rows() / MIN_REDUCTION_FACTOR;
                entries.spare_row_count =
                    (spare_count.saturating_sub(batch.num_rows() as u64)).min(MAX_SPARE_ROW_COUNT);
                drop(entries);
                cells.merge_parents(tree, row_groups, now)
            }
        }
    }
}
