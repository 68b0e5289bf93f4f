//! Merges the times that all upcoming requests for a window select, once for each table version.

use std::sync::Arc;
use std::time::Instant;

use pagelayer_analysis::{Result, TimeRange, TimeSet};
use pagelayer_duckdb_format::Fingerprint;

use crate::cache::{CellCache, Entries};
use crate::cover::Cover;
use crate::partial::Partial;
use crate::tree::{TableVersion, get_table_times};

const MAX_INTERIOR_COUNT: usize = 32;
/// I23: with more input rows, a request merges them itself or is refused.
const MAX_INPUT_ROW_COUNT: usize = 2_000_000;

/// The merged partial rows of all stored rows in `times`.
pub(crate) struct Interior {
    pub times: TimeSet,
    /// Those of the tables that may have such rows.
    digests: Vec<Fingerprint>,
    pub partial: Arc<Partial>,
    pub used_at: Instant,
}

fn list_digests(tables: &[TableVersion], times: TimeRange) -> Vec<Fingerprint> {
    let trees = tables.iter().map(|table| &table.tree);
    let trees = trees.filter(|tree| !tree.times.intersect(times).is_empty());
    let mut digests = Vec::from_iter(trees.map(|tree| tree.digest));
    digests.sort_unstable();
    digests
}

impl Interior {
    fn belongs_to(&self, tables: &[TableVersion]) -> bool {
        list_digests(tables, self.times.get_hull()) == self.digests
    }
}

impl Entries {
    /// The widest one that lies in `window`.
    pub fn find_interior(
        &mut self,
        tables: &[TableVersion],
        window: &TimeSet,
    ) -> Option<&mut Interior> {
        let is_selected =
            |times: &TimeRange| (window.get_ranges().iter()).any(|range| range.contains(*times));
        let is_usable = |interior: &&mut Interior| {
            interior.times.get_ranges().iter().all(is_selected) && interior.belongs_to(tables)
        };
        self.interiors
            .iter_mut()
            .filter(is_usable)
            .max_by_key(|interior| {
                let hull = interior.times.get_hull();
                hull.max.abs_diff(hull.min)
            })
    }
}

impl CellCache {
    /// Does nothing if `times` has a gap.
    pub fn build_interior(
        &self,
        tables: &[TableVersion],
        times: &TimeSet,
        now: Instant,
    ) -> Result<()> {
        // A window that starts before the first row then contains it, wherever it starts.
        let times = times.intersect(&get_table_times(tables).into());
        let (mut entries, mut cover) = (self.entries.lock(), Cover::default());
        if let Some(interior) = entries
            .find_interior(tables, &times)
            .filter(|old| old.times == times)
        {
            interior.used_at = now;
            return Ok(());
        }
        cover.add_ranges(&mut entries, tables, times.get_ranges(), false, now);
        drop(entries);
        if !cover.gaps.is_empty()
            || cover.schema.is_none()
            || cover.count_rows() > MAX_INPUT_ROW_COUNT
        {
            return Ok(());
        }
        let ((schema, slices), hull) = (cover.list_slices()?, times.get_hull());
        let group = slices.into_iter().map(|slice| (hull, slice));
        let interior = Interior {
            partial: Arc::new(Partial::from_groups(
                schema,
                &self.functions,
                hull,
                [group],
            )?),
            digests: list_digests(tables, hull),
            times,
            used_at: now,
        };
        let interiors = &mut self.entries.lock().interiors;
        interiors.sort_by_key(|interior| std::cmp::Reverse(interior.used_at));
        interiors.truncate(MAX_INTERIOR_COUNT - 1);
        interiors.push(interior);
        Ok(())
    }
}
