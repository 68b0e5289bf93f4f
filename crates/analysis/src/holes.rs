//! The constants that differ between the requests of one cached plan (I28).
//!
//! A plan with holes comes from a query in which a volatile marker encloses each of them. DuckDB has
//! therefore bound it without their values.

use std::collections::BTreeSet;

use crate::data_type::DataType;
use crate::expression::{Expression, Hole, Kind, estimate_memory_bytes};
use crate::plan::Plan;
use crate::relation::{Operator, list_columns};

/// An estimate of its memory without its expressions.
const OPERATOR_BYTES: usize = 1024;

/// A request's literal or parameter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum HoleValue<'a> {
    Text(&'a str),
    Integer(i64),
    /// A date or a timestamp, since 1970.
    Time {
        nanoseconds: i64,
    },
}

impl HoleValue<'_> {
    fn to_kind(self, data_type: &DataType) -> Option<Kind> {
        Some(match (self, data_type) {
            (Self::Text(text), DataType::Varchar) => Kind::Constant(Some(text.into())),
            (Self::Integer(value), DataType::Integer(_) | DataType::Varchar) => {
                Kind::Constant(Some(value.to_string().into()))
            }
            (Self::Time { nanoseconds }, DataType::TimestampNanoseconds) => Kind::Time(nanoseconds),
            (Self::Time { nanoseconds }, _) => {
                let unit = data_type.get_unit_microseconds()? * 1000;
                Kind::Time((nanoseconds % unit == 0).then_some(nanoseconds / unit)?)
            }
            _ => return None,
        })
    }
}

fn has_hole(expression: &Expression) -> bool {
    expression.has_node(&|node| matches!(node.kind, Kind::Hole(_)))
}

/// Whether a hole can give the call `node` a text, such as the name of a date part, or an interval.
/// DuckDB chooses the result type of some functions by such a text, and accepts a volatile one too.
/// The engine refuses the plans of some intervals.
fn has_decisive_hole(node: &Expression) -> bool {
    let Kind::Function(name) = &node.kind else {
        return false;
    };
    let data_count = usize::from(matches!(&**name, "strptime" | "try_strptime"));
    (node.arguments.iter().skip(data_count)).any(|argument| {
        use DataType::*;
        matches!(
            argument.data_type,
            Varchar | Json | Enum(_) | List(_) | Interval
        ) && has_hole(argument)
    })
}

impl Plan {
    /// The plan for one request. `None` if a value does not have its hole's type.
    pub fn fill_holes(&self, values: &[HoleValue], now_microseconds: i64) -> Option<Self> {
        let (mut plan, mut is_complete) = (self.clone(), true);
        plan.visit_expressions(&mut |expression| {
            if has_hole(expression) {
                *expression = expression.replace_nodes(&mut |node| {
                    let kind = match node.kind {
                        Kind::Hole(Hole::Clock) => Some(Kind::Time(now_microseconds)),
                        Kind::Hole(Hole::Value(index)) => {
                            (values.get(index)).and_then(|value| value.to_kind(&node.data_type))
                        }
                        _ => return None,
                    };
                    is_complete &= kind.is_some();
                    Some(Expression::new(kind?, node.data_type.clone(), []))
                });
            }
        });
        is_complete.then_some(plan)
    }

    /// Whether DuckDB could bind the query otherwise, or average otherwise, for other values of the holes.
    pub fn depends_on_hole_values(&mut self) -> bool {
        let mut has_dependence = false;
        self.visit_expressions(&mut |item| has_dependence |= item.has_node(&has_decisive_hole));
        has_dependence || (self.has_undecided_averages() && self.compares_counted_column())
    }

    /// An average's formula depends on whether a filter rejects the NULLs of a counted column, and the
    /// optimizer rewrites a filter according to its constants.
    fn compares_counted_column(&mut self) -> bool {
        let (mut compared_columns, mut counted_columns) = (BTreeSet::new(), BTreeSet::new());
        self.relation
            .visit_operators(&mut |operator| match operator {
                Operator::Filter(conditions) => {
                    compared_columns.extend(list_columns(
                        conditions.iter().filter(|item| has_hole(item)),
                    ));
                }
                Operator::Aggregate { calls, .. } => {
                    let counts = calls
                        .iter()
                        .filter(|call| &*call.function == "count" && !call.is_distinct);
                    counted_columns.extend(list_columns(counts.flat_map(|call| &call.arguments)));
                }
                _ => {}
            });
        !compared_columns.is_disjoint(&counted_columns)
    }

    pub fn has_same_operators(&self, other: &Self) -> bool {
        self.relation == other.relation && self.outputs == other.outputs
    }

    pub fn estimate_memory_bytes(&mut self) -> usize {
        let mut size_bytes = self.output_names.iter().map(String::len).sum();
        self.visit_expressions(&mut |expression| {
            size_bytes += estimate_memory_bytes([&*expression]);
        });
        self.relation
            .visit_operators(&mut |_| size_bytes += OPERATOR_BYTES);
        size_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_fills_only_a_type_that_holds_it_exactly() {
        let value = HoleValue::Time {
            nanoseconds: 1_500_000_000,
        };
        assert_eq!(
            value.to_kind(&DataType::TimestampMilliseconds),
            Some(Kind::Time(1500))
        );
        assert_eq!(value.to_kind(&DataType::TimestampSeconds), None);
        assert_eq!(value.to_kind(&DataType::Varchar), None);
    }

    #[test]
    fn hole_may_be_the_input_of_strptime_but_not_a_date_part() {
        let hole = Expression::new(Kind::Hole(Hole::Value(0)), DataType::Varchar, []);
        let create_call = |name: &str| {
            let arguments = [
                hole.clone(),
                Expression::create_constant("%Y", DataType::Varchar),
            ];
            Expression::new(Kind::Function(name.into()), DataType::Timestamp, arguments)
        };
        assert!(!has_decisive_hole(&create_call("strptime")));
        assert!(has_decisive_hole(&create_call("date_part")));
    }
}
