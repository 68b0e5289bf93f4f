//! Splits aggregations into a partial aggregation of the fact rows, and a merge.
//!
//! The partial rows are grouped by every fact value that the joins, filters and groups above them
//! use. All fact rows of a partial row therefore meet the same dimension rows and reach the same
//! groups, and merging its states there equals aggregating those rows.

use pagelayer_engine_protocol::types::{PARTITION_INFIX, TableName};

use crate::budget::Budget;
use crate::data_type::DataType;
use crate::dimensions::move_large_joins;
use crate::error::{Result, Unsupported, require_support};
use crate::expression::{ColumnName, Expression, Kind};
use crate::fact::{Branch, GetStatistics, find_fact};
use crate::partial::{PartialQuery, get_merge_function};
use crate::plan::Plan;
use crate::relation::{Call, ColumnNames, JoinKind, Operator, Relation};
use crate::time_set::TimeSet;
use crate::transport::get_transport_type;

/// With one argument, their results do not depend on how often a value occurs.
const IDEMPOTENT_FUNCTIONS: [&str; 5] =
    ["min", "max", "bool_and", "bool_or", "approx_count_distinct"];

/// A partial aggregation of each of some stored tables, such as the partitions of one table.
#[derive(Debug)]
pub struct FactScan {
    /// A table can occur repeatedly.
    pub tables: Vec<TableName>,
    pub query: PartialQuery,
    /// The selected values of the query's time column. Without that column, it has all values.
    pub window: TimeSet,
}

/// A plan that reads partial rows instead of its fact tables.
#[derive(Debug)]
pub struct Decomposition {
    pub scans: Vec<FactScan>,
    pub(crate) plan: Plan,
}

impl Decomposition {
    /// `sources` has a list for each of `scans`: the queries whose union gives its partial rows.
    pub fn to_sql(&self, sources: &[Vec<String>]) -> Result<String> {
        assert_eq!(
            sources.len(),
            self.scans.len(),
            "each scan needs its sources"
        );
        self.plan.format_sql(sources)
    }
}

impl Plan {
    /// Fails unless at least one aggregation can be split.
    pub fn decompose(&self, get_statistics: &GetStatistics) -> Result<Decomposition> {
        let (mut plan, mut scans) = (self.clone(), Vec::new());
        let mut reason = Unsupported("the query has no aggregation".to_owned());
        let (mut pending, budget) = (vec![&mut plan.relation], &Budget::default());
        while let Some(relation) = pending.pop() {
            if let Operator::Aggregate { .. } = relation.operator {
                let names = &mut plan.column_names;
                match split_aggregation(
                    relation.clone(),
                    scans.len(),
                    names,
                    get_statistics,
                    budget,
                ) {
                    Ok((merge, new_scans)) => {
                        *relation = merge;
                        scans.extend(new_scans);
                        // Only its dimensions can have further aggregations.
                        pending.extend(&mut relation.inputs[0].inputs);
                        continue;
                    }
                    Err(error) => reason = error,
                }
            }
            pending.extend(&mut relation.inputs);
        }
        match scans.is_empty() {
            true => Err(reason),
            false => Ok(Decomposition { scans, plan }),
        }
    }
}

/// Collects the parts of an aggregation that read only fact columns.
struct Splitter<'a> {
    first_branch: &'a Branch,
    names: &'a mut ColumnNames,
    conditions: Vec<Expression>,
    keys: Vec<(ColumnName, Expression)>,
    states: Vec<Call>,
    /// The merge would tell values apart that one key has grouped together.
    has_inexact_key: bool,
}

/// Returns a projection of the merge.
fn split_aggregation(
    relation: Relation,
    first_scan_index: usize,
    names: &mut ColumnNames,
    get_statistics: &GetStatistics,
    budget: &Budget,
) -> Result<(Relation, Vec<FactScan>)> {
    // An earlier aggregation can have used it up.
    budget.charge_bytes(0)?;
    let create_error =
        || Unsupported("no table's rows reach the aggregation one by one".to_owned());
    let (Operator::Aggregate { groups, calls }, Ok([mut input])) =
        (relation.operator, <[_; 1]>::try_from(relation.inputs))
    else {
        return Err(create_error());
    };
    let mut fact = find_fact(&input, get_statistics).ok_or_else(create_error)?;
    move_large_joins(&mut input, &mut fact, get_statistics);
    let mut splitter = Splitter {
        first_branch: &fact.branches[0],
        names,
        conditions: Vec::new(),
        keys: Vec::new(),
        states: Vec::new(),
        has_inexact_key: false,
    };
    let mut fact_relation = &mut input;
    for &index in &fact.path {
        splitter.split_operator(&mut fact_relation.operator);
        fact_relation = &mut fact_relation.inputs[index];
    }
    let (mut merge_groups, mut merge_calls, mut results) = (Vec::new(), Vec::new(), Vec::new());
    for (name, group) in groups {
        let merged_name = splitter.names.create_name();
        results.push((name, vec![group.rename_to(merged_name.clone())]));
        merge_groups.push((merged_name, splitter.replace_by_keys(&group)));
    }
    for call in calls {
        let merge = splitter.split_call(&call)?;
        let mut result = merge.get_result();
        if matches!(&*call.function, "count" | "count_star") {
            let zero = Expression::create_constant("0", DataType::BIGINT);
            result = Expression::new(Kind::Keyword("COALESCE"), DataType::BIGINT, [result, zero]);
        }
        results.push((call.column, vec![result]));
        merge_calls.push(merge);
    }
    if splitter.keys.is_empty() && splitter.states.is_empty() {
        splitter.add_state(create_row_count());
    }
    require_support(
        !splitter.has_inexact_key,
        "an expression of a floating-point value and a joined table's column",
    )?;
    let mut scans = Vec::new();
    for branch in &fact.branches {
        let scan = splitter.create_scan(branch)?;
        budget.charge_bytes(scan.query.get_size_bytes())?;
        scans.push(scan);
    }
    scans.dedup_by(|next, previous| {
        let is_equal = next.query == previous.query
            && next.window == previous.window
            && get_partitioned_name(&next.tables[0]) == get_partitioned_name(&previous.tables[0]);
        if is_equal {
            previous.tables.append(&mut next.tables);
        }
        is_equal
    });
    let key_count = Some(splitter.keys.len());
    let key_names = splitter.keys.into_iter().map(|(name, _)| name);
    let partials = Operator::Partials {
        scan_indexes: first_scan_index..first_scan_index + scans.len(),
        key_count,
        columns: key_names
            .chain(splitter.states.into_iter().map(|state| state.column))
            .collect(),
    };
    *fact_relation = partials.apply_to([]);
    let merge = Operator::Aggregate {
        groups: merge_groups,
        calls: merge_calls,
    }
    .apply_to([input]);
    Ok((Operator::UnionAll(results).apply_to([merge]), scans))
}

/// For a partition, the name of its partitioned table. Otherwise `table`.
pub fn get_partitioned_name(table: &TableName) -> TableName {
    let name = table.name.split(PARTITION_INFIX).next().unwrap_or_default();
    TableName::new(&table.catalog, &table.schema, name)
}

fn create_row_count() -> Call {
    Call::new(
        ColumnName::default(),
        "count_star",
        DataType::BIGINT,
        Vec::new(),
    )
}

/// Reads a column of the partial rows as `data_type`.
pub(crate) fn decode_column(name: &ColumnName, data_type: &DataType) -> Expression {
    match get_transport_type(data_type) {
        Ok(transport_type) => {
            Expression::create_column(name.clone(), transport_type).cast_to(data_type)
        }
        Err(reason) => Expression::create_unsupported(reason),
    }
}

impl Splitter<'_> {
    fn reads_only_fact(&self, expression: &Expression) -> bool {
        let is_other_column = |node: &Expression| {
            node.get_column()
                .is_some_and(|name| !self.first_branch.has_column(name))
        };
        !expression.has_node(&is_other_column)
    }

    fn is_fact_value(&self, expression: &Expression) -> bool {
        self.reads_only_fact(expression) && !expression.is_constant()
    }

    /// `operator` is between the fact and the aggregation.
    fn split_operator(&mut self, operator: &mut Operator) {
        if let Operator::Filter(conditions) | Operator::Join(JoinKind::Inner, conditions) = operator
        {
            let moved = Vec::from_iter(conditions.extract_if(.., |item| self.is_fact_value(item)));
            self.conditions.splice(0..0, moved);
        }
        for expression in operator.list_expressions() {
            *expression = self.replace_by_keys(expression);
        }
    }

    fn replace_by_keys(&mut self, expression: &Expression) -> Expression {
        let replaced = expression.replace_nodes(&mut |node| {
            self.is_fact_value(node).then(|| {
                let index = self
                    .keys
                    .iter()
                    .position(|(_, key)| key == node)
                    .unwrap_or_else(|| {
                        self.keys.push((self.names.create_name(), node.clone()));
                        self.keys.len() - 1
                    });
                decode_column(&self.keys[index].0, &node.data_type)
            })
        });
        let is_key = |name: &ColumnName| self.keys.iter().any(|(key, _)| key == name);
        self.has_inexact_key |= replaced.can_vary_within_group(is_key);
        replaced
    }

    fn add_state(&mut self, mut state: Call) -> Expression {
        let is_known = self.states.iter().any(|other| {
            state.column = other.column.clone();
            *other == state
        });
        if !is_known {
            state.column = self.names.create_name();
            self.states.push(state.clone());
        }
        decode_column(&state.column, &state.data_type)
    }

    /// Returns the call that computes `call` from partial rows. A count of no rows becomes NULL.
    fn split_call(&mut self, call: &Call) -> Result<Call> {
        let mut merge = Call {
            column: self.names.create_name(),
            ..call.clone()
        };
        let reads_only_fact = call.arguments.iter().all(|item| self.reads_only_fact(item));
        let name = &*call.function;
        match (get_merge_function(name), &*call.arguments) {
            (Some(_), _) if call.is_distinct => {}
            (Some(merge_function), _) if reads_only_fact => {
                let mut state = call.clone();
                state.filter = merge.filter.take_if(|filter| self.reads_only_fact(filter));
                if merge_function == "sum" && state.data_type == DataType::HugeInt {
                    // Arrow has no HUGEINT. A sum of 39 digits fails the cast, and the query runs in full.
                    state.data_type = DataType::Decimal {
                        width: 38,
                        scale: 0,
                    };
                }
                (merge.function, merge.arguments) =
                    (merge_function.into(), vec![self.add_state(state)]);
            }
            (_, [_]) if IDEMPOTENT_FUNCTIONS.contains(&name) => {}
            (_, [value]) if name == "count" => {
                let is_counted = Expression::new(
                    Kind::Postfix("IS NOT NULL"),
                    DataType::Boolean,
                    [value.clone()],
                );
                merge.filter = Some(match merge.filter {
                    Some(filter) => Expression::create_condition("AND", filter, is_counted),
                    None => is_counted,
                });
                (merge.function, merge.arguments) =
                    ("sum".into(), vec![self.add_state(create_row_count())]);
            }
            (Some(_), _) => {
                return Err(Unsupported::from_construct(format!(
                    "{name}() of a joined table's column"
                )));
            }
            (None, _) => {
                return Err(Unsupported::from_construct(format!(
                    "the aggregate {name}()"
                )));
            }
        }
        for expression in merge.list_expressions() {
            *expression = self.replace_by_keys(expression);
        }
        Ok(merge)
    }

    fn create_scan(&self, branch: &Branch) -> Result<FactScan> {
        let mut conditions = branch.conditions.clone();
        conditions.extend(
            self.conditions
                .iter()
                .map(|item| branch.resolve_columns(item)),
        );
        let keys = Vec::from_iter(self.keys.iter().map(|(_, key)| branch.resolve_columns(key)));
        let mut states = self.states.clone();
        for expression in states.iter_mut().flat_map(Call::list_expressions) {
            *expression = branch.resolve_columns(expression);
        }
        let (query, window) = PartialQuery::new(branch, conditions, keys, states)?;
        Ok(FactScan {
            tables: vec![branch.table.clone()],
            query,
            window,
        })
    }
}
