//! Finds which stored rows of each scan can affect a plan's result, and lets the scans read other tables.
//!
//! Invariant: removing any rows that a [`ScanFilter`] excludes from its scan leaves the result unchanged.

use std::collections::BTreeMap;

use pagelayer_engine_protocol::types::TableName;

use crate::data_type::DataType;
use crate::expression::{ColumnName, Expression, Kind};
use crate::plan::Plan;
use crate::relation::{JoinKind, Operator, Relation, list_columns};
use crate::time_set::{TimeRange, TimeSet};

/// Of an `IN` list that selects row groups. Intersecting two takes quadratic time.
const MAX_LIST_LENGTH: usize = 1024;

/// What a plan needs of one scan.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScanFilter {
    pub table: TableName,
    /// The stored columns that it reads.
    pub columns: Vec<String>,
    /// A row matters only if each of these integer or temporal columns has a stored value in its set.
    pub values: BTreeMap<String, TimeSet>,
    /// The only column with conditions of its own, if one of them lists its values. DuckDB then scans
    /// that column's index.
    pub key_column: Option<String>,
}

/// A condition that reads one column.
#[derive(Clone)]
struct Constraint {
    column: ColumnName,
    /// `None` if they are unknown.
    values: Option<TimeSet>,
    is_value_list: bool,
}

/// The values of an integer type.
fn get_integer_range(data_type: &DataType) -> Option<(i128, i128)> {
    let (bit_count, is_signed) = match data_type {
        DataType::HugeInt => return Some((i128::MIN, i128::MAX)),
        DataType::Integer(name) => match (name.trim_start_matches('U'), !name.starts_with('U')) {
            ("TINYINT", is_signed) => (8, is_signed),
            ("SMALLINT", is_signed) => (16, is_signed),
            ("INTEGER", is_signed) => (32, is_signed),
            ("BIGINT", is_signed) => (64, is_signed),
            _ => return None,
        },
        _ => return None,
    };
    let min = if is_signed {
        -(1 << (bit_count - 1))
    } else {
        0
    };
    Some((min, min + (1 << bit_count) - 1))
}

/// Removes the casts that keep every value of their integer input.
fn remove_widening(mut expression: &Expression) -> &Expression {
    while let (Kind::Cast, [input]) = (&expression.kind, &*expression.arguments)
        && let Some((min, max)) = get_integer_range(&expression.data_type)
        && get_integer_range(&input.data_type).is_some_and(|range| min <= range.0 && range.1 <= max)
    {
        expression = input;
    }
    expression
}

/// The value of an integer constant, unless evaluating it fails.
fn evaluate_integer(expression: &Expression) -> Option<i128> {
    let value = match (&expression.kind, &*expression.arguments) {
        (Kind::Constant(Some(text)), _) => text.parse().ok()?,
        (Kind::Cast, [input]) => match (&input.kind, &input.data_type) {
            (Kind::Constant(Some(text)), DataType::Varchar) => text.parse().ok()?,
            _ => evaluate_integer(input)?,
        },
        _ => return None,
    };
    let (min, max) = get_integer_range(&expression.data_type)?;
    (min..=max).contains(&value).then_some(value)
}

/// The ends of a [`TimeRange`] mean no bound, so a value must be strictly between them.
fn evaluate_bound(expression: &Expression) -> Option<i64> {
    let value = i64::try_from(evaluate_integer(expression)?).ok()?;
    (value.unsigned_abs() < 1 << 62).then_some(value)
}

/// The column that `condition` compares with constants, and the stored values that it selects.
pub(crate) fn convert_condition(condition: &Expression) -> Option<(&Expression, TimeSet)> {
    let (operand, values) = match (&condition.kind, &*condition.arguments) {
        (Kind::Within(values), [column]) => (column, values.clone()),
        (Kind::Membership("IN"), [operand, items @ ..]) if items.len() <= MAX_LIST_LENGTH => {
            let points = items
                .iter()
                .map(|item| evaluate_bound(item).map(|value| TimeRange::new(value, value)));
            (operand, Option::from_iter(points)?)
        }
        (Kind::Infix(operator), [left, right]) => {
            let (operand, value, is_mirrored) = match evaluate_bound(right) {
                Some(value) => (left, value, false),
                None => (right, evaluate_bound(left)?, true),
            };
            let range = match (*operator, is_mirrored) {
                (">=", false) | ("<=", true) => TimeRange::new(value, i64::MAX),
                (">", false) | ("<", true) => TimeRange::new(value + 1, i64::MAX),
                ("<", false) | (">", true) => TimeRange::new(i64::MIN, value - 1),
                ("<=", false) | (">=", true) => TimeRange::new(i64::MIN, value),
                ("=", _) => TimeRange::new(value, value),
                _ => return None,
            };
            (operand, range.into())
        }
        _ => return None,
    };
    let column = remove_widening(operand);
    (column.get_column().is_some() && has_stored_bounds(&column.data_type))
        .then_some((column, values))
}

/// Whether DuckDB's statistics of such a column are stored values, as those of a [`TimeSet`].
pub(crate) fn has_stored_bounds(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Integer(_)) || data_type.is_temporal()
}

fn lists_values(condition: &Expression) -> bool {
    let is_column = |operand| remove_widening(operand).get_column().is_some();
    match (&condition.kind, &*condition.arguments) {
        (Kind::Within(values), _) => values
            .get_ranges()
            .iter()
            .all(|range| range.min == range.max),
        (Kind::Infix("=") | Kind::Membership("IN"), [operand, items @ ..])
            if is_column(operand) =>
        {
            items.iter().all(Expression::is_constant)
        }
        (Kind::Infix("="), [value, operand]) => value.is_constant() && is_column(operand),
        _ => false,
    }
}

fn create_constraint(condition: &Expression) -> Option<Constraint> {
    let [column] = <[_; 1]>::try_from(Vec::from_iter(list_columns([condition]))).ok()?;
    Some(Constraint {
        column,
        values: convert_condition(condition).map(|(_, values)| values),
        is_value_list: lists_values(condition),
    })
}

/// Whether a condition on the result of `operator` can be applied to its input `index` instead.
pub(crate) fn passes_conditions(operator: &Operator, index: usize) -> bool {
    match operator {
        Operator::Filter(_)
        | Operator::Order(_)
        | Operator::UnionAll(_)
        | Operator::Join(JoinKind::Inner, _) => true,
        Operator::Join(JoinKind::Left | JoinKind::Semi | JoinKind::Anti, _)
        | Operator::Mark { .. } => index == 0,
        _ => false,
    }
}

/// The name that the result column `column` of `operator` has in its input `index`.
pub(crate) fn rename_column(
    operator: &Operator,
    index: usize,
    column: &ColumnName,
) -> Option<ColumnName> {
    let Operator::UnionAll(columns) = operator else {
        return Some(column.clone());
    };
    let (_, items) = columns.iter().find(|(name, _)| name == column)?;
    items[index].get_column().cloned()
}

/// Each of `constraints` holds for the rows of `relation` that matter, if it has that column.
fn collect_filters(
    relation: &Relation,
    mut constraints: Vec<Constraint>,
    filters: &mut Vec<ScanFilter>,
) {
    match &relation.operator {
        Operator::Scan { table, columns } => {
            filters.push(create_filter(table, columns, &constraints))
        }
        Operator::Filter(conditions) | Operator::Join(JoinKind::Inner, conditions) => {
            constraints.extend(conditions.iter().filter_map(create_constraint))
        }
        _ => {}
    }
    for (index, input) in relation.inputs.iter().enumerate() {
        let rename = |constraint: &Constraint| {
            let column = rename_column(&relation.operator, index, &constraint.column)?;
            Some(Constraint {
                column,
                ..constraint.clone()
            })
        };
        let passed = constraints
            .iter()
            .filter(|_| passes_conditions(&relation.operator, index));
        collect_filters(input, passed.filter_map(rename).collect(), filters);
    }
}

fn create_filter(
    table: &TableName,
    columns: &[(ColumnName, String)],
    constraints: &[Constraint],
) -> ScanFilter {
    let (mut values, mut filtered_columns) = (BTreeMap::<_, TimeSet>::new(), BTreeMap::new());
    for constraint in constraints {
        let Some((_, name)) = columns.iter().find(|(name, _)| *name == constraint.column) else {
            continue;
        };
        *filtered_columns.entry(name).or_insert(false) |= constraint.is_value_list;
        if let Some(set) = &constraint.values {
            let known = values.entry(name.clone()).or_insert(TimeRange::ALL.into());
            *known = known.intersect(set);
        }
    }
    let is_only_column = filtered_columns.len() == 1;
    ScanFilter {
        table: table.clone(),
        columns: columns.iter().map(|(_, name)| name.clone()).collect(),
        values,
        key_column: (filtered_columns.pop_first())
            .filter(|(_, has_value_list)| is_only_column && *has_value_list)
            .map(|(name, _)| name.clone()),
    }
}

/// Removes the branches of unions that have only empty scans. Takes a flag for each scan from `flags`.
/// Returns whether `relation` has no rows, and the items of its remaining scans.
fn remove_empty_branches<T>(
    relation: &mut Relation,
    flags: &mut impl Iterator<Item = (bool, T)>,
) -> (bool, Vec<T>) {
    if let Operator::Scan { .. } = relation.operator {
        let (is_empty, item) = flags.next().expect("each scan has a flag");
        return (is_empty, vec![item]);
    }
    let mut inputs = Vec::from_iter(
        relation
            .inputs
            .iter_mut()
            .map(|input| remove_empty_branches(input, flags)),
    );
    if let Operator::UnionAll(columns) = &mut relation.operator {
        for index in (0..inputs.len()).rev() {
            if inputs[index].0 && inputs.len() > 1 {
                inputs.remove(index);
                relation.inputs.remove(index);
                columns
                    .iter_mut()
                    .for_each(|(_, items)| drop(items.remove(index)));
            }
        }
    }
    let is_empty = matches!(
        relation.operator,
        Operator::Filter(_) | Operator::UnionAll(_)
    ) && inputs.iter().all(|(is_empty, _)| *is_empty);
    (
        is_empty,
        inputs.into_iter().flat_map(|(_, items)| items).collect(),
    )
}

/// Takes a number for each scan from `row_counts`. Returns their sum, and raises `max_joined_count`.
fn count_rows(
    relation: &Relation,
    row_counts: &mut impl Iterator<Item = u64>,
    max_joined_count: &mut u64,
) -> u64 {
    let counts = Vec::from_iter(
        relation
            .inputs
            .iter()
            .map(|input| count_rows(input, row_counts, max_joined_count)),
    );
    match (&relation.operator, &*counts) {
        (Operator::Scan { .. }, _) => return row_counts.next().expect("each scan has a row count"),
        (Operator::Join(..) | Operator::Mark { .. }, &[left, right]) => {
            *max_joined_count = left.min(right).max(*max_joined_count)
        }
        _ => {}
    }
    counts.iter().sum()
}

impl Plan {
    /// Takes the number of rows that each scan reads. Returns the most that the smaller input of a join reads.
    pub fn count_joined_rows(&self, row_counts: impl IntoIterator<Item = u64>) -> u64 {
        let mut max_joined_count = 0;
        count_rows(
            &self.relation,
            &mut row_counts.into_iter(),
            &mut max_joined_count,
        );
        max_joined_count
    }

    /// One for each scan, in the order of the plan.
    pub fn list_scan_filters(&self) -> Vec<ScanFilter> {
        let mut filters = Vec::new();
        collect_filters(&self.relation, Vec::new(), &mut filters);
        filters
    }

    /// `scans` has, for each scan, whether none of its rows matters, and an item. Removes such scans
    /// from their unions, and returns the items of the remaining ones.
    pub fn remove_empty_scans<T>(&mut self, scans: impl IntoIterator<Item = (bool, T)>) -> Vec<T> {
        remove_empty_branches(&mut self.relation, &mut scans.into_iter()).1
    }

    /// `tables` has, for each scan, the table that it reads instead.
    pub fn replace_tables(&mut self, tables: impl IntoIterator<Item = TableName>) {
        let mut tables = tables.into_iter();
        self.relation.visit_operators(&mut |operator| {
            if let Operator::Scan { table, .. } = operator {
                *table = tables.next().expect("each scan has a table");
            }
        });
    }
}
