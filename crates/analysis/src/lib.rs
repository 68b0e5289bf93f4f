//! Converts DuckDB's bound plan of a query to types, rewrites it, and writes it as SQL again
//! (docs/internals/incremental-refresh.md, journal/query-analysis.md).
//!
//! - I24: whatever these types cannot represent exactly is [`Unsupported`], and the caller then
//!   runs the original SQL.
//! - DuckDB has resolved every name, view, macro and implicit cast, so nothing here binds.
//! - Generated SQL qualifies each function, so a user's macro cannot change its meaning.

mod aggregation;
mod average;
mod bound_plan;
mod bounds;
mod budget;
mod data_type;
mod dimensions;
mod error;
mod expression;
mod fact;
mod final_query;
mod functions;
mod holes;
mod minutes;
mod partial;
mod plan;
mod pruning;
mod relation;
mod scan_template;
mod scan_values;
mod signed_zeros;
mod sql;
mod time_set;
mod times;
mod top_rows;
mod transport;
mod unused_joins;

pub use aggregation::{Decomposition, FactScan, get_partitioned_name};
pub use average::has_pruned_aggregation;
pub use bound_plan::{format_constant_expression, format_marker, format_type};
pub use bounds::{OffsetRequest, Offsets};
pub use data_type::DataType;
pub use error::{Result, Unsupported};
pub use expression::Hole;
pub use fact::TableStatistics;
pub use final_query::{FinalQuery, TableInput};
pub use functions::{CLOCK_FUNCTIONS, is_deterministic_function};
pub use holes::HoleValue;
pub use minutes::is_aligned_zone;
pub use partial::{PartialQuery, TableRead};
pub use plan::Plan;
pub use pruning::ScanFilter;
pub use time_set::{TimeRange, TimeSet};
pub use times::{ConstantTime, HourRequest, HourTable};
pub use top_rows::TopRows;
