//! Converts serialized operators. Each gives a relation, and its columns by position.

use std::collections::BTreeMap;

use pagelayer_engine_protocol::types::TableName;

use super::calls::{convert_aggregate, convert_window};
use super::json;
use super::scalars::{Scope, get_comparison};
use super::types::convert_type;
use crate::budget::Budget;
use crate::data_type::DataType;
use crate::error::{Result, Unsupported, require_support};
use crate::expression::{Expression, Kind, measure_expressions};
use crate::relation::{ColumnNames, JoinKind, Operator, Relation, list_columns};

/// Inlining CTEs can multiply the operators and their depth.
const MAX_OPERATOR_COUNT: usize = 5000;
const MAX_DEPTH: usize = 64;

type Converted = (Relation, Vec<Expression>);

pub struct Converter<'a> {
    pub column_names: ColumnNames,
    now_microseconds: i64,
    budget: &'a Budget,
    /// The definition of each CTE, and whether it has been inlined.
    ctes: BTreeMap<u64, (&'a json::Operator, bool)>,
    operator_count: usize,
    depth: usize,
}

impl<'a> Converter<'a> {
    pub fn new(now_microseconds: i64, budget: &'a Budget) -> Self {
        Self {
            column_names: ColumnNames::default(),
            now_microseconds,
            budget,
            ctes: BTreeMap::new(),
            operator_count: 0,
            depth: 0,
        }
    }

    fn create_scope<'c>(&self, columns: &'c [Expression]) -> Scope<'c>
    where
        'a: 'c,
    {
        Scope {
            columns,
            now_microseconds: self.now_microseconds,
            budget: self.budget,
        }
    }

    pub fn convert_operator(&mut self, node: &'a json::Operator) -> Result<Converted> {
        (self.operator_count, self.depth) = (self.operator_count + 1, self.depth + 1);
        let is_small = self.operator_count <= MAX_OPERATOR_COUNT && self.depth <= MAX_DEPTH;
        require_support(is_small, "a plan of more than 5,000 operators or 64 levels")?;
        let name = node.r#type.trim_start_matches("LOGICAL_");
        let converted = match (name, &*node.children) {
            ("GET", []) => self.convert_scan(node),
            ("DUMMY_SCAN", []) => Ok((Operator::SingleRow.apply_to([]), create_placeholder())),
            ("CTE_REF", []) => self.inline_cte(node),
            ("MATERIALIZED_CTE", [definition, body]) => {
                self.ctes.insert(node.table_index, (definition, false));
                self.convert_operator(body)
            }
            ("UNION", children) if node.setop_all => {
                let branches = children.iter().map(|child| self.convert_operator(child));
                let branches = Result::from_iter(branches)?;
                self.create_union(branches)
            }
            ("CROSS_PRODUCT" | "COMPARISON_JOIN" | "ANY_JOIN", [left, right]) => {
                let inputs = [self.convert_operator(left)?, self.convert_operator(right)?];
                self.convert_join(node, inputs)
            }
            (_, [child]) => {
                let input = self.convert_operator(child)?;
                self.convert_unary(name, node, input)
            }
            _ => Err(create_operator_error(name)),
        };
        self.depth -= 1;
        let (relation, columns) = converted?;
        self.budget.charge_bytes(measure_expressions(&columns))?;
        Ok((relation, columns))
    }

    fn convert_unary(
        &mut self,
        name: &str,
        node: &json::Operator,
        (input, columns): Converted,
    ) -> Result<Converted> {
        let scope = self.create_scope(&columns);
        let (operator, columns) = match name {
            "PROJECTION" => return Ok((input, scope.convert_scalars(&node.expressions))),
            "FILTER" => {
                let conditions = scope.convert_scalars(&node.expressions).into_iter();
                let conditions = conditions.flat_map(Expression::split_conjuncts);
                (Operator::Filter(conditions.collect()), columns)
            }
            "ORDER_BY" => (
                Operator::Order(scope.convert_orders(&node.orders)?),
                columns,
            ),
            "LIMIT" => {
                let count = convert_limit(&node.limit_val)?;
                let offset = convert_limit(&node.offset_val)?.unwrap_or(0);
                (Operator::Limit { count, offset }, columns)
            }
            "DISTINCT" => {
                let targets = scope.convert_scalars(&node.distinct_targets);
                let is_plain = node.distinct_type == "DISTINCT" && targets == columns;
                require_support(is_plain, "DISTINCT on a part of the columns")?;
                self.convert_aggregation(scope, targets, &[])
            }
            "AGGREGATE_AND_GROUP_BY" => {
                let is_plain = match &*node.grouping_sets {
                    [] => node.groups.is_empty(),
                    [set] => set.len() == node.groups.len(),
                    _ => false,
                };
                require_support(is_plain, "grouping sets")?;
                let groups = scope.convert_scalars(&node.groups);
                self.convert_aggregation(scope, groups, &node.expressions)
            }
            "WINDOW" => {
                let names = &mut self.column_names;
                let calls = node
                    .expressions
                    .iter()
                    .map(|call| convert_window(scope, call, names));
                let calls: Vec<_> = Result::from_iter(calls)?;
                let results = Vec::from_iter(calls.iter().map(|call| call.get_result()));
                (Operator::Window(calls), [columns, results].concat())
            }
            _ => return Err(create_operator_error(name)),
        };
        Ok((operator.apply_to([input]), columns))
    }

    fn convert_aggregation(
        &mut self,
        scope: Scope,
        groups: Vec<Expression>,
        aggregates: &[json::Scalar],
    ) -> (Operator, Vec<Expression>) {
        let (names, mut calls) = (&mut self.column_names, Vec::new());
        let groups = Vec::from_iter(groups.into_iter().map(|group| (names.create_name(), group)));
        let mut columns = Vec::from_iter(
            groups
                .iter()
                .map(|(name, group)| group.rename_to(name.clone())),
        );
        for aggregate in aggregates {
            let (result, needed_calls) =
                convert_aggregate(scope, aggregate, !groups.is_empty(), names)
                    .unwrap_or_else(|reason| (Expression::create_unsupported(reason), Vec::new()));
            columns.push(result);
            calls.extend(needed_calls);
        }
        (Operator::Aggregate { groups, calls }, columns)
    }

    fn convert_scan(&mut self, node: &json::Operator) -> Result<Converted> {
        let path = node
            .function_data
            .as_ref()
            .map(|data| &*data.qualified_name.path);
        let is_plain = node
            .qname
            .path
            .last()
            .is_some_and(|name| name == "seq_scan")
            && node.source_ordinality == "WITHOUT_ORDINALITY"
            && !node.has_pushed_projection;
        let Some([catalog, schema, name]) = path.filter(|_| is_plain) else {
            return Err(Unsupported::from_construct(
                "a table function or a nested schema",
            ));
        };
        let table = TableName::new(catalog, schema, name);
        require_support(!table.is_temporary(), "a temporary table")?;
        let mut columns = Vec::new();
        let mut convert_column = |column: &json::ColumnIndex| {
            let definition = node
                .names
                .get(column.index)
                .zip(node.returned_types.get(column.index));
            let (stored_name, data_type) =
                definition.ok_or_else(|| Unsupported::from_construct("rowid"))?;
            let (name, data_type) = (self.column_names.create_name(), convert_type(data_type)?);
            columns.push((name.clone(), stored_name.clone()));
            Ok(Expression::create_column(name, data_type))
        };
        let outputs = match &*node.column_indexes {
            [] => create_placeholder(),
            indexes => Vec::from_iter(indexes.iter().map(|column| {
                convert_column(column).unwrap_or_else(Expression::create_unsupported)
            })),
        };
        Ok((Operator::Scan { table, columns }.apply_to([]), outputs))
    }

    fn inline_cte(&mut self, node: &json::Operator) -> Result<Converted> {
        let cte = self
            .ctes
            .get_mut(&node.cte_index)
            .filter(|_| !node.is_recurring);
        let (definition, is_inlined) = cte.ok_or_else(|| create_operator_error("RECURSIVE_CTE"))?;
        let (definition, is_repeated) = (*definition, std::mem::replace(is_inlined, true));
        let (mut relation, columns) = self.convert_operator(definition)?;
        // DuckDB computes a CTE once, so its copies must give equal rows.
        let mut is_repeatable = true;
        relation.visit_operators(&mut |operator| {
            is_repeatable &= match operator {
                Operator::Limit { .. } | Operator::Window(_) => false,
                Operator::Aggregate { calls, .. } => {
                    calls.iter().all(|call| match &*call.function {
                        "sum" => call.data_type != DataType::Double,
                        name => ["count_star", "count", "min", "max"].contains(&name),
                    })
                }
                _ => true,
            };
        });
        require_support(
            is_repeatable || !is_repeated,
            "a CTE twice whose rows can vary",
        )?;
        Ok((relation, columns))
    }

    fn create_union(&mut self, branches: Vec<Converted>) -> Result<Converted> {
        let (inputs, lists): (Vec<_>, Vec<_>) = branches.into_iter().unzip();
        let column_count = lists.first().map_or(0, Vec::len);
        require_support(
            lists.iter().all(|list| list.len() == column_count),
            "an uneven UNION",
        )?;
        let (mut columns, mut outputs) = (Vec::new(), Vec::new());
        for index in 0..column_count {
            let items = Vec::from_iter(lists.iter().map(|list| list[index].clone()));
            let name = self.column_names.create_name();
            let unsupported = items
                .iter()
                .find(|item| matches!(item.kind, Kind::Unsupported(_)));
            outputs.push(unsupported.unwrap_or(&items[0]).rename_to(name.clone()));
            columns.push((name, items));
        }
        Ok((Operator::UnionAll(columns).apply_to(inputs), outputs))
    }

    /// An outer join sets a projection's results to NULL, so they cannot be computed after it.
    fn materialize_columns(&mut self, input: Converted) -> Result<Converted> {
        let is_computed =
            |column: &Expression| !matches!(column.kind, Kind::Column(_) | Kind::Unsupported(_));
        match input.1.iter().any(is_computed) {
            true => self.create_union(vec![input]),
            false => Ok(input),
        }
    }

    fn convert_join(
        &mut self,
        node: &json::Operator,
        [mut left, mut right]: [Converted; 2],
    ) -> Result<Converted> {
        let join_type = &*node.join_type;
        if matches!(join_type, "RIGHT" | "FULL") {
            left = self.materialize_columns(left)?;
        }
        if matches!(join_type, "LEFT" | "FULL") {
            right = self.materialize_columns(right)?;
        }
        let ((left, left_columns), (right, right_columns)) = (left, right);
        let all_columns = [&*left_columns, &*right_columns].concat();
        let [left_scope, right_scope, scope] =
            [&left_columns, &right_columns, &all_columns].map(|list| self.create_scope(list));
        let mut conditions =
            Vec::from_iter(node.condition.as_ref().map(|c| scope.convert_scalar(c)));
        for condition in &node.conditions {
            conditions.push(match &condition.right {
                Some(right) => Expression::create_condition(
                    get_comparison(&condition.comparison)?,
                    left_scope.convert_scalar(&condition.left),
                    right_scope.convert_scalar(right),
                ),
                None => scope.convert_scalar(&condition.left),
            });
        }
        if matches!(join_type, "SEMI" | "ANTI") {
            check_equality_join(&conditions, [&left_columns, &right_columns])?;
        }
        let (kind, inputs, columns) = match (join_type, &*conditions, &*node.conditions) {
            ("" | "INNER", ..) => (JoinKind::Inner, [left, right], all_columns),
            ("LEFT", ..) => (JoinKind::Left, [left, right], all_columns),
            ("RIGHT", ..) => (JoinKind::Left, [right, left], all_columns),
            ("FULL", ..) => (JoinKind::Full, [left, right], all_columns),
            ("SEMI", ..) => (JoinKind::Semi, [left, right], left_columns),
            ("ANTI", ..) => (JoinKind::Anti, [left, right], left_columns),
            ("MARK", [equality], [serialized]) if serialized.comparison == "COMPARE_EQUAL" => {
                let [value, item] = &*equality.arguments else {
                    return Err(create_operator_error("MARK join"));
                };
                let (column, value, item) =
                    (self.column_names.create_name(), value.clone(), item.clone());
                let mark = Expression::create_column(column.clone(), DataType::Boolean);
                let relation = Operator::Mark {
                    column,
                    value,
                    item,
                }
                .apply_to([left, right]);
                return Ok((relation, [left_columns, vec![mark]].concat()));
            }
            _ => return Err(create_operator_error(&format!("{join_type} join"))),
        };
        let conditions = conditions.into_iter().flat_map(Expression::split_conjuncts);
        Ok((
            Operator::Join(kind, conditions.collect()).apply_to(inputs),
            columns,
        ))
    }
}

/// With any other comparison, DuckDB 2.0.1's semi and anti joins can lose the NULLs of their left
/// input, and partial rows have NULLs that the fact rows lack.
fn check_equality_join(conditions: &[Expression], inputs: [&[Expression]; 2]) -> Result<()> {
    let input_columns = inputs.map(list_columns);
    let reads_both_inputs = |expression: &Expression| {
        let columns = list_columns([expression]);
        (input_columns.iter()).all(|names| !names.is_disjoint(&columns))
    };
    let mut conjuncts = (conditions.iter().cloned()).flat_map(Expression::split_conjuncts);
    let has_only_equalities = conjuncts.all(|condition| match condition.kind {
        Kind::Infix("=") => !condition.arguments.iter().any(reads_both_inputs),
        _ => !reads_both_inputs(&condition),
    });
    require_support(
        has_only_equalities,
        "a semi join or an anti join on a condition other than an equality",
    )
}

fn create_operator_error(name: &str) -> Unsupported {
    Unsupported::from_construct(match name {
        "DELIM_JOIN" | "DELIM_GET" => "a correlated subquery".to_owned(),
        "UNION" => "UNION without ALL".to_owned(),
        "EXPRESSION_GET" => "VALUES".to_owned(),
        name => format!("the operator {name}"),
    })
}

/// An operator of which the query reads no column still has one position.
fn create_placeholder() -> Vec<Expression> {
    vec![Expression::create_unsupported(Unsupported::from_construct(
        "a placeholder column",
    ))]
}

fn convert_limit(limit: &json::Limit) -> Result<Option<u64>> {
    match &*limit.r#type {
        "UNSET" => Ok(None),
        "CONSTANT_VALUE" => Ok(Some(limit.constant_integer)),
        _ => Err(Unsupported::from_construct(
            "a LIMIT that is not a constant count",
        )),
    }
}
