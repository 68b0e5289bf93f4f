//! Finds the formula that DuckDB would use for each average of integers or decimals.

use serde_json::Value;

use crate::expression::{AverageFormula, Expression, Kind};
use crate::plan::Plan;

impl Plan {
    fn count_undecided_averages(&mut self) -> usize {
        let mut averages = Vec::new();
        self.visit_expressions(&mut |expression| {
            expression.visit_nodes(&mut |node| {
                if matches!(node.kind, Kind::Average(_, AverageFormula::Undecided))
                    && !averages.contains(node)
                {
                    averages.push(node.clone());
                }
            });
        });
        averages.len()
    }

    /// Whether the plan needs [`Self::decide_averages`].
    pub fn has_undecided_averages(&mut self) -> bool {
        self.count_undecided_averages() > 0
    }

    /// `json` and `optimized_json` are the two plans of this query. Unless the optimizer has treated
    /// all undecided averages alike, the plan has no SQL.
    pub fn decide_averages(&mut self, json: &str, optimized_json: &str) {
        let Ok(optimized_plan) = serde_json::from_str(optimized_json) else {
            return;
        };
        let remaining = list_averages(&optimized_plan);
        // An unused average, or one that replaces a window, could otherwise be counted for another.
        let has_kept_all = || {
            serde_json::from_str(json)
                .is_ok_and(|plan| list_averages(&plan).len() == remaining.len())
        };
        let formula = match remaining.iter().filter(|call| is_replaceable(call)).count() {
            0 => AverageFormula::Division,
            count if count == self.count_undecided_averages() && has_kept_all() => {
                AverageFormula::Native
            }
            _ => return,
        };
        self.visit_expressions(&mut |expression| {
            *expression = expression.replace_nodes(&mut |node| match &node.kind {
                Kind::Average(input_type, AverageFormula::Undecided) => Some(Expression::new(
                    Kind::Average(input_type.clone(), formula),
                    node.data_type.clone(),
                    node.arguments.clone(),
                )),
                _ => None,
            });
        });
    }
}

/// Whether the optimizer has removed an aggregation, as it does if the statistics rule out all rows.
/// Its plan then does not show the formula for other rows.
pub fn has_pruned_aggregation(json: &str, optimized_json: &str) -> bool {
    let count_aggregations =
        |json: &str| json.matches(r#":"LOGICAL_AGGREGATE_AND_GROUP_BY""#).count();
    count_aggregations(optimized_json) < count_aggregations(json)
}

/// Whether the optimizer could have replaced this average by a division.
fn is_replaceable(call: &Value) -> bool {
    call["aggregate_type"] == "NON_DISTINCT" && call["filter"].is_null()
}

/// The aggregate and window calls that average integers or decimals.
fn list_averages(node: &Value) -> Vec<&Value> {
    match node {
        Value::Array(items) => items.iter().flat_map(list_averages).collect(),
        Value::Object(_) if node["qname"]["path"][2] == "avg" => {
            // Below a join, the optimizer's average returns its state instead of a DOUBLE.
            let input_type = node["arguments"][0]["id"].as_str().unwrap_or_default();
            let is_exact =
                ["SMALLINT", "INTEGER", "BIGINT", "HUGEINT", "DECIMAL"].contains(&input_type);
            Vec::from_iter(is_exact.then_some(node))
        }
        Value::Object(fields) => fields.values().flat_map(list_averages).collect(),
        _ => Vec::new(),
    }
}
