//! The statements that compute partial rows. A partial row has keys, then states.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use pagelayer_aggregate::MergeFunction;
use pagelayer_engine_protocol::shared_scan::{ScanTemplate, SharedOutput, SharedScan};
use pagelayer_engine_protocol::types::TableName;

use crate::data_type::DataType;
use crate::error::{Result, Unsupported, require_support};
use crate::expression::{ColumnName, Expression, Kind, MAX_SIZE_BYTES, measure_expressions};
use crate::fact::{Branch, FACT_ALIAS};
use crate::minutes::{find_minute_column, truncate_to_minute};
use crate::relation::{COLUMN_PREFIX, Call};
use crate::scan_template::{LazyTemplate, get_native_merge};
use crate::scan_values::Join;
use crate::sql::{format_call, format_grouping, format_join};
use crate::time_set::{TimeRange, TimeSet};
use crate::transport::{encode_value, get_transport_type};

/// An aggregation of one table's rows, without the table's name and without time bounds. Equal
/// values give equal partial rows for equal stored rows, dimensions, time zones and calendars.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PartialQuery {
    /// The stored columns that it reads, starting with the time column.
    columns: Vec<String>,
    /// Those of the columns that its expressions read. The SQL omits them, but `scan_template` has them.
    column_types: Vec<DataType>,
    /// The SQL of each join before and after the name of its table, and what it reads. The partial rows
    /// depend on all of that.
    joins: Vec<[String; 2]>,
    dimensions: Vec<TableRead>,
    /// The SQL and the type of the column that the window selects.
    time_column: Option<(String, DataType)>,
    conditions: Vec<String>,
    /// The select list that aggregates stored rows.
    scan: SelectList,
    /// Aggregates the rows of `scan` again, if those are grouped by minutes.
    regrouping: Option<SelectList>,
    key_count: usize,
    /// One for each state.
    merge_functions: Vec<MergeFunction>,
    scan_template: LazyTemplate,
}

/// Some stored columns of a table.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TableRead {
    pub table: TableName,
    pub columns: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct SelectList {
    keys: Vec<String>,
    states: Vec<String>,
}

/// The aggregate function that merges the results of `function`.
pub fn get_merge_function(function: &str) -> Option<&str> {
    match function {
        "count_star" | "count" | "count_if" | "countif" | "sum" => Some("sum"),
        "min" | "max" | "bool_and" | "bool_or" => Some(function),
        _ => None,
    }
}

fn get_input_name(index: usize) -> String {
    format!("{COLUMN_PREFIX}_{index}")
}

fn list_input_names(indexes: Range<usize>) -> Vec<String> {
    indexes.map(get_input_name).collect()
}

fn encode_state(state: &Call) -> Result<String> {
    let call = Expression::create_column(format_call(state)?, state.data_type.clone());
    encode_value(&call)
}

/// Removes the bounds of one stored column from `conditions`, and returns them with the column.
fn extract_window(
    branch: &Branch,
    conditions: &mut Vec<Expression>,
) -> (Option<Expression>, TimeSet) {
    let get_bound = |condition: &Expression| match (&condition.kind, &*condition.arguments) {
        (Kind::Within(set), [column]) => column
            .get_column()
            .filter(|name| branch.stored_names.contains_key(*name))
            .map(|_| (column.clone(), set.clone())),
        _ => None,
    };
    let bounds = conditions.iter().filter_map(get_bound);
    // A dashboard's window has a start, and the finest type changes most often.
    let get_rank = |(column, set): &(Expression, TimeSet)| {
        let data_type = &column.data_type;
        (
            !data_type.is_temporal(),
            set.get_hull().min == i64::MIN,
            *data_type == DataType::Date,
        )
    };
    let time_column = bounds.min_by_key(get_rank).map(|(column, _)| column);
    let mut window = TimeSet::from(TimeRange::ALL);
    conditions.retain(|condition| {
        let bound = get_bound(condition).filter(|(column, _)| Some(column) == time_column.as_ref());
        bound
            .map(|(_, set)| window = window.intersect(&set))
            .is_none()
    });
    (time_column, window)
}

impl PartialQuery {
    /// The expressions read the stored columns of `branch`. Also returns the window.
    pub(crate) fn new(
        branch: &Branch,
        mut conditions: Vec<Expression>,
        keys: Vec<Expression>,
        mut states: Vec<Call>,
    ) -> Result<(Self, TimeSet)> {
        let (time_column, window) = extract_window(branch, &mut conditions);
        let arguments = states
            .iter_mut()
            .flat_map(Call::list_expressions)
            .map(|item| &*item);
        let expressions = Vec::from_iter(arguments.chain(&conditions).chain(&keys));
        require_support(
            measure_expressions(expressions.iter().copied()) <= MAX_SIZE_BYTES,
            "an aggregation with more than 256 KiB of inlined expressions",
        )?;
        let join_conditions = (branch.joins.iter()).flat_map(|(_, joined)| &joined.conditions);
        let mut types_by_name = BTreeMap::new();
        for expression in expressions.into_iter().chain(join_conditions) {
            expression.visit_nodes(&mut |node| {
                let get_entry = |name: &ColumnName| (name.clone(), node.data_type.clone());
                types_by_name.extend(node.get_column().map(get_entry));
            });
        }
        let (mut names, column_types): (BTreeSet<_>, _) = types_by_name.into_iter().unzip();
        let (mut joins, mut dimensions, mut scan_joins) = (Vec::new(), Vec::new(), Vec::new());
        for (kind, dimension) in &branch.joins {
            let alias = format!(" AS {}", dimension.alias);
            let mut prefix = format_join(*kind, &alias, &dimension.conditions)?;
            let suffix = prefix.split_off(prefix.find(&alias).expect("the join has its source"));
            joins.push([prefix, suffix]);
            let columns = dimension.stored_names.clone().into_iter();
            let columns = Vec::from_iter(columns.filter(|(name, _)| names.remove(name)));
            dimensions.push(TableRead {
                table: dimension.table.clone(),
                columns: Vec::from_iter(columns.iter().map(|(_, name)| name.clone())),
            });
            scan_joins.push(Join {
                kind: *kind,
                table: dimension.table.clone(),
                alias: dimension.alias.clone(),
                columns,
                conditions: dimension.conditions.clone(),
            });
        }
        let time_name = time_column.as_ref().and_then(Expression::get_column);
        names.retain(|name| Some(name) != time_name);
        let get_stored_name = |name| branch.stored_names.get(name).cloned();
        let columns = Option::from_iter(time_name.into_iter().chain(&names).map(get_stored_name))
            .ok_or_else(|| Unsupported::from_construct("a column that is not stored"))?;

        // The states follow `key_count` keys in the input.
        let merge_states = |key_count: usize| -> Result<Vec<_>> {
            Result::from_iter(states.iter().enumerate().map(|(index, state)| {
                let (name, data_type) = (get_input_name(key_count + index), &state.data_type);
                let input = Expression::create_column(name, get_transport_type(data_type)?);
                let function = get_merge_function(&state.function).unwrap_or_default();
                let arguments = vec![input.cast_to(data_type)];
                encode_state(&Call::new(
                    state.column.clone(),
                    function,
                    data_type.clone(),
                    arguments,
                ))
            }))
        };
        let encode_keys = |keys: &[Expression]| Result::from_iter(keys.iter().map(encode_value));
        let mut scan = SelectList {
            keys: encode_keys(&keys)?,
            states: Result::from_iter(states.iter().map(encode_state))?,
        };
        let mut regrouping = None;
        if let Some((inner_keys, outer_keys)) = split_keys_by_minute(&keys) {
            scan.keys = Result::from_iter(inner_keys.iter().map(Expression::to_sql))?;
            let (keys, states) = (encode_keys(&outer_keys)?, merge_states(inner_keys.len())?);
            regrouping = Some(SelectList { keys, states });
        }
        let query = Self {
            joins,
            dimensions,
            columns,
            column_types,
            time_column: (time_name.zip(time_column.as_ref()))
                .map(|(name, column)| (name.to_string(), column.data_type.clone())),
            conditions: Result::from_iter(conditions.iter().map(Expression::to_sql))?,
            scan,
            regrouping,
            key_count: keys.len(),
            merge_functions: states.iter().map(get_native_merge).collect(),
            scan_template: LazyTemplate::new(
                time_name.map(|name| name.to_string()),
                conditions,
                keys,
                states,
                scan_joins,
            ),
        };
        Ok((query, window))
    }

    /// The stored columns that it reads. If it has a time column, that is the first.
    pub fn get_columns(&self) -> &[String] {
        &self.columns
    }

    pub fn get_dimensions(&self) -> &[TableRead] {
        &self.dimensions
    }

    /// The same query, for a database in which its dimensions have other names.
    pub fn rename_dimensions(&self, rename: impl Fn(&TableName) -> TableName) -> Self {
        let mut query = self.clone();
        (query.dimensions.iter_mut()).for_each(|read| read.table = rename(&read.table));
        query
    }

    pub fn get_key_count(&self) -> usize {
        self.key_count
    }

    /// How each state merges.
    pub fn get_merge_functions(&self) -> &[MergeFunction] {
        &self.merge_functions
    }

    pub fn has_time_column(&self) -> bool {
        self.time_column.is_some()
    }

    /// The stored values in one second, if the time column is a timestamp.
    pub fn get_time_values_per_second(&self) -> Option<i64> {
        match &self.time_column.as_ref()?.1 {
            DataType::TimestampNanoseconds => Some(1_000_000_000),
            DataType::Date => None,
            data_type => Some(1_000_000 / data_type.get_unit_microseconds()?),
        }
    }

    /// Whether it avoids a time zone conversion for each row, and so is faster than the original.
    pub fn groups_by_minute(&self) -> bool {
        self.regrouping.is_some()
    }

    /// About the memory that it takes.
    pub fn get_size_bytes(&self) -> usize {
        let lists = [&self.scan].into_iter().chain(&self.regrouping);
        let texts = lists.flat_map(|list| list.keys.iter().chain(&list.states));
        texts
            .chain(&self.conditions)
            .chain(&self.columns)
            .chain(self.joins.as_flattened())
            .map(|text| text.len() + 32)
            .sum::<usize>()
            + self.scan_template.get_size_bytes()
    }

    /// `None` if only its own SQL can compute it.
    pub fn get_scan_template(&self) -> Option<&Arc<ScanTemplate>> {
        self.scan_template.get_template()
    }

    /// A scan of `leaves`, the rowids of adjacent row groups. If `outputs` select only some times,
    /// they must have the time column of this query.
    pub fn create_shared_scan(
        &self,
        table: &TableName,
        leaves: &[Range<u64>],
        outputs: Vec<SharedOutput>,
    ) -> SharedScan {
        let row_ids = leaves[0].start..leaves[leaves.len() - 1].end;
        let mut condition = format_row_ids(&[row_ids]);
        let times = outputs.iter().map(|output| output.times);
        let times = TimeSet::from_iter(times.map(|(min, max)| TimeRange::new(min, max)));
        if let Some((column, data_type)) = &self.time_column
            && times != TimeRange::ALL.into()
        {
            condition += &format!(" AND {}", times.format_condition(column, data_type));
        }
        SharedScan {
            source_sql: format!("{} AS {FACT_ALIAS} WHERE {condition}", table.to_sql()),
            row_id_sql: format!("{FACT_ALIAS}.rowid"),
            renamed_tables: Vec::new(),
            first_row_id: leaves[0].start,
            row_group_ends: leaves.iter().map(|leaf| leaf.end).collect(),
            outputs,
            applies_common_conditions: true,
        }
    }

    /// Returns the partial rows of the stored rows that are in `window`, and in `row_ids` if given.
    pub fn get_scan_sql(
        &self,
        table: &TableName,
        row_ids: Option<&[Range<u64>]>,
        window: &TimeSet,
    ) -> String {
        let bounds = (self.time_column.iter())
            .map(|(column, data_type)| window.format_condition(column, data_type));
        let conditions = row_ids.map(format_row_ids).into_iter().chain(bounds);
        self.format_scan(table, conditions.collect(), &[], &[])
    }

    /// Returns partial rows for each of `leaves`, the rowids of adjacent row groups, and for each bucket of
    /// `2 ^ bucket_shift` stored time values. Before the keys stands the leaf's index. With a time
    /// column, the bucket follows that, and the minimum and maximum time follow the states.
    /// Only the stored rows in `times` count.
    pub fn get_bucket_sql(
        &self,
        table: &TableName,
        leaves: &[Range<u64>],
        bucket_shift: u32,
        times: TimeRange,
    ) -> String {
        assert!(!leaves.is_empty(), "a fill needs a leaf");
        assert!(leaves.is_sorted_by(|left, right| left.end <= right.start));
        let row_ids = leaves[0].start..leaves[leaves.len() - 1].end;
        let mut conditions = vec![format_row_ids(&[row_ids])];
        let mut groups = vec![format!("CAST({} AS BIGINT)", format_leaf_index(leaves, 0))];
        let mut extremes = Vec::new();
        if let Some((column, data_type)) = &self.time_column {
            conditions.push(TimeSet::from(times).format_condition(column, data_type));
            groups.push(format_bucket(column, data_type, bucket_shift));
            extremes = vec![("min", &**column), ("max", &**column)];
        }
        self.format_scan(table, conditions, &groups, &extremes)
    }

    /// `groups` precede the keys. `extremes`, each a function and its argument, follow the states.
    fn format_scan(
        &self,
        table: &TableName,
        conditions: Vec<String>,
        groups: &[String],
        extremes: &[(&str, &str)],
    ) -> String {
        let format_extreme =
            |(function, argument): &(&str, &str)| format!("system.main.{function}({argument})");
        let SelectList { keys, states } = &self.scan;
        let extreme_calls = Vec::from_iter(extremes.iter().map(format_extreme));
        let joins = (self.joins.iter().zip(&self.dimensions))
            .map(|([prefix, suffix], read)| format!("{prefix}{}{suffix}", read.table.to_sql()));
        let scan = format!(
            "SELECT {} FROM {} AS {FACT_ALIAS}{} WHERE {}{}",
            [groups, keys, states, &extreme_calls].concat().join(", "),
            table.to_sql(),
            String::from_iter(joins),
            [&["true".to_owned()], &*conditions, &self.conditions]
                .concat()
                .join(" AND "),
            match groups.len() + keys.len() {
                // A partial row stands for at least one stored row.
                0 => " HAVING system.main.count_star() > 0".to_owned(),
                count => format_grouping(count),
            }
        );
        let Some(outer) = &self.regrouping else {
            return scan;
        };
        let groups = Vec::from_iter((0..groups.len()).map(|index| format!("group{index}")));
        let names = Vec::from_iter(
            extremes
                .iter()
                .map(|(function, _)| format!("{function}_time")),
        );
        let extreme_calls = extremes.iter().zip(&names);
        let extreme_calls = Vec::from_iter(
            extreme_calls.map(|((function, _), name)| format_extreme(&(function, name))),
        );
        format!(
            "SELECT {} FROM ({scan}) AS minutes({}){}",
            [&*groups, &outer.keys, &outer.states, &extreme_calls]
                .concat()
                .join(", "),
            [
                &*groups,
                &list_input_names(0..keys.len() + states.len()),
                &names
            ]
            .concat()
            .join(", "),
            format_grouping(groups.len() + outer.keys.len())
        )
    }
}

/// Returns keys that need no time zone, and `keys` expressed by those.
fn split_keys_by_minute(keys: &[Expression]) -> Option<(Vec<Expression>, Vec<Expression>)> {
    let has_minute = |key: &Expression| key.has_node(&|node| find_minute_column(node).is_some());
    if !keys.iter().any(has_minute) {
        return None;
    }
    let mut inner_keys = Vec::new();
    let mut add_inner_key = |key: Expression| {
        let index = inner_keys
            .iter()
            .position(|other| *other == key)
            .unwrap_or(inner_keys.len());
        let reference = key.rename_to(get_input_name(index));
        inner_keys.extend((index == inner_keys.len()).then_some(key));
        reference
    };
    let mut split_node = |node: &Expression| match find_minute_column(node) {
        Some(column) => {
            let minute = add_inner_key(truncate_to_minute(column));
            Some(node.replace_nodes(&mut |node| (node == column).then(|| minute.clone())))
        }
        None => (!has_minute(node) && !node.is_constant()).then(|| add_inner_key(node.clone())),
    };
    let outer_keys = Vec::from_iter(keys.iter().map(|key| key.replace_nodes(&mut split_node)));
    let is_exact = !outer_keys
        .iter()
        .any(|key| key.can_vary_within_group(|_| true));
    is_exact.then_some((inner_keys, outer_keys))
}

/// Only the enclosing range lets DuckDB skip row groups.
fn format_row_ids(ranges: &[Range<u64>]) -> String {
    let format_range =
        |start, end| format!("{FACT_ALIAS}.rowid >= {start} AND {FACT_ALIAS}.rowid < {end}");
    let conditions = Vec::from_iter(
        ranges
            .iter()
            .map(|range| format_range(range.start, range.end)),
    );
    match ranges {
        [] => "false".to_owned(),
        [_] => conditions.concat(),
        [first, .., last] => format!(
            "{} AND ({})",
            format_range(first.start, last.end),
            conditions.join(" OR ")
        ),
    }
}

/// Whether a division gives each row's leaf. The search is a tenth of a fill's profile.
fn are_leaves_uniform(leaves: &[Range<u64>]) -> bool {
    let (start, length) = (leaves[0].start, leaves[0].end - leaves[0].start);
    length > 0
        && (0..).zip(leaves).all(|(index, leaf)| {
            leaf.start == start + index * length && leaf.end <= leaf.start + length
        })
}

/// A binary search for the leaf of a row. `first_index` is that of `leaves[0]`.
fn format_leaf_index(leaves: &[Range<u64>], first_index: usize) -> String {
    match leaves.split_at(leaves.len() / 2) {
        ([], _) => first_index.to_string(),
        ([first, ..], _) if are_leaves_uniform(leaves) => format!(
            "system.main.\"//\"(system.main.\"-\"({FACT_ALIAS}.rowid, {}), {})",
            first.start as i64 - first_index as i64 * (first.end - first.start) as i64,
            first.end - first.start
        ),
        (left, right) => format!(
            "CASE WHEN {FACT_ALIAS}.rowid < {} THEN {} ELSE {} END",
            right[0].start,
            format_leaf_index(left, first_index),
            format_leaf_index(right, first_index + left.len())
        ),
    }
}

/// A function of `column` that never decreases, so that the buckets' times do not overlap.
fn format_bucket(column: &str, data_type: &DataType, shift: u32) -> String {
    let stored_value = match (data_type, data_type.get_unit_microseconds()) {
        (DataType::Integer(_), _) => {
            return format!("system.main.\">>\"(CAST({column} AS BIGINT), {shift})");
        }
        (_, None) => format!("system.main.epoch_ns({column})"),
        (_, Some(1)) => format!("system.main.epoch_us({column})"),
        (_, Some(unit)) => format!("system.main.\"//\"(system.main.epoch_us({column}), {unit})"),
    };
    // The epoch of an infinite time is NULL.
    format!(
        "COALESCE(system.main.\">>\"({stored_value}, {shift}), CASE WHEN {column} > {} THEN {max} ELSE -{max} END)",
        data_type.format_stored_value(0),
        max = i64::MAX
    )
}
