//! Rewrites DuckDB's WAL before a replay.

mod column_comments;
mod entries;
mod fields;
mod merged_updates;
mod sequence_values;
mod zero_updates;

pub use column_comments::ColumnCommentEntries;
pub use fields::{FRAME_BYTES, parse_header_length};
pub use merged_updates::MergeableWal;
pub use sequence_values::visit_sequence_counters;
pub use zero_updates::ZeroUpdateCopies;
