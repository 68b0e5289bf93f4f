//! The faults of DuckDB that the guard suspects in a statement, and that `planner_faults` avoids.

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// With a residual condition, the IEJoin of a semi or anti join loses NULLs and rows.
    SemiJoin,
    /// `date_part` reads the statistics of a TIMESTAMP_NS value as microseconds.
    NanosecondPart,
    /// For a filter such as `column::DATE <= day` on a time with a zone, the scan skips matching rows.
    ZonedCast,
    /// An update in place skips an INTERVAL that equals the stored one, as '30 days' equals '1 month'.
    EqualInterval,
    /// An allocation that the memory limit refuses becomes the value of `json_serialize_sql`.
    CaughtAllocation,
}

/// The faults that a statement may trigger, by the words that it reaches.
#[derive(Clone)]
pub struct SuspectedFaults {
    pub faults: Vec<Fault>,
    /// The statement, as DuckDB can plan it. `None` if its plan is too large to inspect.
    pub sql: Option<String>,
}
