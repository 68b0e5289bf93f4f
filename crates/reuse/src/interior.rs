//! Merges the times that all upcoming requests for a window select, once for each table version.

use std::sync::Arc;
use std::time::Instant;

use pagelayer_analysis::{Result, TimeSet};

use crate::cache::{CellCache, Interior, list_digests};
use crate::cover::Cover;
use crate::partial::Partial;
use crate::tree::{TableVersion, get_table_times};

const MAX_INTERIOR_COUNT: usize = 32;
/// I23: with more input rows, a request merges them itself or is refused.
const MAX_INPUT_ROW_COUNT: usize = 2_000_000;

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
