//! Divides a task into the parts that one statement scans.
//!
//! I30: each of a task's row groups is in exactly one part.

use std::ops::Range;

use pagelayer_duckdb_format::{RowGroupLayout, RunList};

/// Two full row groups. It bounds a statement's memory, and the wait of a more urgent one.
const MAX_PART_ROW_COUNT: u64 = 250_000;
const MAX_PART_ROW_GROUP_COUNT: usize = 64;

/// Adjacent row groups of a task.
#[derive(Debug, PartialEq, Eq)]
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

pub fn list_parts(layouts: &RunList<RowGroupLayout>, row_groups: &[usize]) -> Vec<Part> {
    let mut parts = Vec::<Part>::new();
    for (index, &row_group) in row_groups.iter().enumerate() {
        let layout = &layouts[row_group];
        let row_ids = layout.first_row_id..layout.first_row_id + layout.row_count;
        match parts.last_mut() {
            Some(part)
                if row_groups[index - 1] + 1 == row_group
                    && part.row_ids.len() < MAX_PART_ROW_GROUP_COUNT
                    && part.count_rows() + layout.row_count <= MAX_PART_ROW_COUNT =>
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
    fn part_ends_at_a_gap_and_at_its_row_limit() {
        let layouts = Vec::from_iter((0..8).map(|index| RowGroupLayout {
            first_row_id: index * MAX_PART_ROW_COUNT,
            row_count: MAX_PART_ROW_COUNT / 2,
            fingerprint: Default::default(),
        }));
        let parts = list_parts(&layouts[..].into(), &[0, 2, 3, 4, 5, 7]);
        let indexes = Vec::from_iter(parts.iter().map(|part| part.indexes.clone()));
        assert_eq!(indexes, [0..1, 1..3, 3..5, 5..6]);
        assert_eq!(parts[1].row_ids[1].start, layouts[3].first_row_id);
    }
}
