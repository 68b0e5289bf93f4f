//! Divides a task into the parts that one statement scans.
//!
//! I30: each of a task's row groups is in exactly one part.

use std::ops::Range;

use pagelayer_duckdb_format::{RowGroupLayout, RunList};

/// Two full row groups. A part has at most one row group more. It bounds a statement's memory, and
/// the wait of a more urgent one.
const MAX_PART_ROW_COUNT: u64 = 2 * 122_880;
const MAX_PART_ROW_GROUP_COUNT: usize = 64;

/// Adjacent row groups of a task.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    /// Into the task's row groups.
    pub indexes: Range<usize>,
    /// One range for each row group.
    pub row_ids: Vec<Range<u64>>,
}

impl Part {
    pub fn count_rows(&self) -> u64 {
        self.row_ids.iter().map(|ids| ids.end - ids.start).sum()
    }
}

/// Unless one part suffices, their ends do not depend on `row_groups`, so that tasks have equal parts.
pub fn list_parts(layouts: &RunList<RowGroupLayout>, row_groups: &[usize]) -> Vec<Part> {
    let row_count: u64 = row_groups
        .iter()
        .map(|&index| layouts[index].row_count)
        .sum();
    let is_small = row_count <= MAX_PART_ROW_COUNT && row_groups.len() <= MAX_PART_ROW_GROUP_COUNT;
    let get_position = |index: usize| {
        (
            layouts[index].first_row_id / MAX_PART_ROW_COUNT,
            index / MAX_PART_ROW_GROUP_COUNT,
        )
    };
    let mut parts = Vec::<Part>::new();
    for (index, &row_group) in row_groups.iter().enumerate() {
        let layout = &layouts[row_group];
        let row_ids = layout.first_row_id..layout.first_row_id + layout.row_count;
        match parts.last_mut() {
            Some(part)
                if row_groups[index - 1] + 1 == row_group
                    && (is_small || get_position(row_group - 1) == get_position(row_group)) =>
            {
                part.indexes.end += 1;
                part.row_ids.push(row_ids);
            }
            _ => parts.push(Part {
                indexes: index..index + 1,
                row_ids: vec![row_ids],
            }),
        }
    }
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_are_aligned_unless_one_suffices() {
        let layouts = Vec::from_iter((0..8).map(|index| RowGroupLayout {
            first_row_id: index * MAX_PART_ROW_COUNT / 2,
            row_count: MAX_PART_ROW_COUNT / 2,
            fingerprint: Default::default(),
        }));
        let list_indexes = |row_groups: &[usize]| {
            Vec::from_iter(
                list_parts(&layouts[..].into(), row_groups)
                    .into_iter()
                    .map(|part| part.indexes),
            )
        };
        assert_eq!(list_indexes(&[1, 2, 3, 4, 7]), [0..1, 1..3, 3..4, 4..5]);
        assert_eq!(list_indexes(&[1, 3]), [0..1, 1..2]);
        assert_eq!(list_indexes(&[1, 2]).len(), 1);
    }
}
