//! Recognizes a list of the newest or oldest rows: `ORDER BY column, ... LIMIT count` of a whole query.
//!
//! Invariant: if the query gives `count` rows for a part of its window that has the window's first
//! values in the sort order, then those rows are a result for the whole window.

use crate::data_type::DataType;
use crate::expression::{ColumnName, Expression, Kind};
use crate::plan::Plan;
use crate::pruning::{convert_condition, has_stored_bounds, passes_conditions, rename_column};
use crate::relation::{Operator, Relation};
use crate::time_set::{TimeRange, TimeSet};
use pagelayer_engine_protocol::types::TableName;

/// A plan, apart from its conditions on the first sort key.
#[derive(Clone, Debug)]
pub struct TopRows {
    plan: Plan,
    key: Expression,
    /// The stored values of the key that those conditions select. `None` without any condition, so
    /// that NULL is selected too.
    pub window: Option<TimeSet>,
    /// The stored columns that have all values of the key.
    pub sources: Vec<(TableName, String)>,
    pub is_descending: bool,
    pub has_nulls_first: bool,
    pub count: u64,
    pub offset: u64,
}

/// `None` unless each value of `column` comes, unchanged, from a stored row.
fn list_sources(relation: &Relation, column: &ColumnName) -> Option<Vec<(TableName, String)>> {
    let operator = &relation.operator;
    let list_for_input = |(index, input)| {
        let column = rename_column(operator, index, column)
            .filter(|_| passes_conditions(operator, index))?;
        list_sources(input, &column)
    };
    let mut inputs = relation.inputs.iter().enumerate();
    match operator {
        Operator::Scan { table, columns } => {
            let (_, stored_name) = columns.iter().find(|(name, _)| name == column)?;
            Some(vec![(table.clone(), stored_name.clone())])
        }
        Operator::UnionAll(_) => {
            Some(Option::<Vec<_>>::from_iter(inputs.map(list_for_input))?.concat())
        }
        _ => inputs.find_map(list_for_input),
    }
}

/// Moves the conditions on `column` that every row of `relation` meets into `window`.
fn extract_window(relation: &mut Relation, column: &ColumnName, window: &mut Option<TimeSet>) {
    if let Operator::Filter(conditions) = &mut relation.operator {
        conditions.retain(|condition| match convert_condition(condition) {
            Some((operand, values)) if operand.get_column() == Some(column) => {
                *window = Some(values.intersect(window.as_ref().unwrap_or(&TimeRange::ALL.into())));
                false
            }
            _ => true,
        });
    }
    for (index, input) in relation.inputs.iter_mut().enumerate() {
        // The columns of a union's inputs have other names.
        if passes_conditions(&relation.operator, index) {
            extract_window(input, column, window);
        }
    }
}

fn has_aggregation(relation: &Relation) -> bool {
    matches!(relation.operator, Operator::Aggregate { .. })
        || relation.inputs.iter().any(has_aggregation)
}

impl Plan {
    pub fn has_aggregation(&self) -> bool {
        has_aggregation(&self.relation)
    }

    /// Whether it ends with `ORDER BY` and `LIMIT`.
    pub fn has_sorted_limit(&self) -> bool {
        matches!(self.relation.operator, Operator::Limit { .. })
            && matches!(self.relation.inputs[0].operator, Operator::Order(_))
    }

    /// `None` also if an expression could fail for a row that a part of the window lacks (I24).
    pub fn find_top_rows(&self) -> Option<TopRows> {
        let (
            &Operator::Limit {
                count: Some(count @ 1..),
                offset,
            },
            [order],
        ) = (&self.relation.operator, &*self.relation.inputs)
        else {
            return None;
        };
        let Operator::Order(keys) = &order.operator else {
            return None;
        };
        let key = keys.first()?;
        // A stored value has 63 bits and a sign.
        let data_type = &key.expression.data_type;
        let is_supported =
            has_stored_bounds(data_type) && *data_type != DataType::Integer("UBIGINT");
        let column = key.expression.get_column().filter(|_| is_supported)?;
        let sources = list_sources(order, column)?;
        let (mut plan, mut window, mut may_fail) = (self.clone(), None, false);
        extract_window(&mut plan.relation.inputs[0], column, &mut window);
        plan.visit_expressions(&mut |expression| may_fail |= expression.may_fail());
        (!may_fail).then(|| TopRows {
            plan,
            key: key.expression.clone(),
            window,
            sources,
            is_descending: key.is_descending,
            has_nulls_first: key.has_nulls_first,
            count,
            offset,
        })
    }
}

impl TopRows {
    /// Equal for queries that differ only in their windows.
    pub fn get_plan_without_window(&self) -> &Plan {
        &self.plan
    }

    /// The query for the rows whose key has one of `values`.
    pub fn create_plan(&self, values: TimeSet) -> Plan {
        let mut plan = self.plan.clone();
        let condition =
            Expression::new(Kind::Within(values), DataType::Boolean, [self.key.clone()]);
        let inputs = &mut plan.relation.inputs[0].inputs;
        *inputs = vec![Operator::Filter(vec![condition]).apply_to(std::mem::take(inputs))];
        plan
    }
}
