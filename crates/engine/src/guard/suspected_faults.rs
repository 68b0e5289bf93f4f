//! The faults of DuckDB that the guard suspects in a statement, and that `planner_faults` avoids.

/// Phrases that the guard lists among the words that a statement reaches.
pub mod phrases {
    /// A cast of anything but a string to DATE, or to a TIMESTAMP with fewer digits.
    pub const COARSE_TIME_CAST: &str = "::date";
    pub const TIMESTAMP_CAST: &str = "::timestamp";
    /// A qualified call bypasses the temporary macro of a workaround.
    pub const QUALIFIED_DATE_PART: &str = "system.date_part";
    pub const QUALIFIED_CLOCK: &str = "system.now";
    pub const QUALIFIED_SERIALIZER: &str = "system.json_serialize_sql";
    /// A `+` or `-` before anything but a number or an interval literal of one unit.
    pub const OPEN_ADDITION: &str = "+ operand";
    /// An operand of `+` or `-` whose text shows an interval of several parts.
    pub const COMPOUND_INTERVAL: &str = "+ compound interval";
    /// A MERGE, or an `UPDATE ... FROM`.
    pub const JOINED_UPDATE: &str = "update from";
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// With a residual condition, the IEJoin of a semi or anti join loses NULLs and rows.
    SemiJoin,
    /// `date_part` reads the statistics of a TIMESTAMP_NS value as microseconds.
    NanosecondPart,
    /// The same, in a call that does not resolve to the macro that avoids it.
    UnprotectedNanosecondPart,
    /// For a filter such as `column::DATE <= day` on a time with a zone, the scan skips matching rows.
    ZonedCast,
    /// A filter on `row_number()` over a join can return the join key for another column.
    JoinedRowNumber,
    /// With a list of formats, `strptime` applies the wrong UTC offset.
    FormatList,
    /// An INTERVAL with a negative part is added to a TIMESTAMPTZ in the wrong order of its parts.
    IntervalOrder(IntervalSource),
    /// An update in place skips an INTERVAL that equals the stored one, as '30 days' equals '1 month'.
    /// It can also mix the columns of several source rows.
    UpdateInPlace,
    /// An allocation that the memory limit refuses becomes the value of `json_serialize_sql`.
    CaughtAllocation,
    /// The same, in a call that does not resolve to the macro that avoids it.
    UnprotectedCaughtAllocation,
}

/// What shows whether a statement has an interval of several parts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum IntervalSource {
    /// Its text has one. The plan may not, because the binder folds a function's constant arguments.
    Text,
    Plan,
    /// The plan, if a parameter is an INTERVAL. The statement has no other.
    Parameter,
}

/// Whether the text of an interval has one integer, as `-5 minutes` has.
pub fn has_single_unit(text: &str) -> bool {
    let numbers = text.split(|character: char| !character.is_ascii_digit());
    numbers.filter(|digits| !digits.is_empty()).count() == 1
}

/// The faults that a statement may trigger, by the words that it reaches.
#[derive(Clone)]
pub struct SuspectedFaults {
    pub faults: Vec<Fault>,
    /// The statement, as DuckDB can plan it. `None` if its plan is too large to inspect.
    pub sql: Option<String>,
    /// Matches the names of the types for which its casts are faulty. `None` if it has no such cast.
    pub zoned_type_pattern: Option<&'static str>,
}
