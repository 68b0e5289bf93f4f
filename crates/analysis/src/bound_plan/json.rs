//! The fields of a serialized plan. A field that is not listed makes the plan unsupported, so a
//! feature of a later DuckDB cannot be overlooked. [`Ignored`] marks those without an effect on the result.

#![expect(dead_code, reason = "some fields are only accepted or checked")]

use serde::Deserialize;
use serde::de::IgnoredAny as Ignored;
use serde_json::value::RawValue;

/// A list that must be empty.
type Empty = [(); 0];

#[derive(Deserialize)]
pub struct Document {
    pub plans: [Operator; 1],
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Operator {
    pub r#type: String,
    pub children: Vec<Operator>,
    pub expressions: Vec<Scalar>,
    pub table_index: u64,
    projection_map: Empty,

    // GET
    pub qname: Name,
    pub function_data: Option<TableScan>,
    pub names: Vec<String>,
    pub returned_types: Vec<Type>,
    pub column_indexes: Vec<ColumnIndex>,
    pub source_ordinality: String,
    pub has_pushed_projection: bool,
    projection_ids: Empty,
    table_filters: TableFilters,
    arguments: Empty,
    named_arguments: Empty,
    parameters: Empty,
    named_parameters: Empty,
    input_table_types: Empty,
    input_table_names: Empty,
    projected_input: Empty,
    scan_partition_indices: Empty,
    row_group_order_options: (),
    at_clause: (),
    extra_info: ExtraInfo,
    has_serialize: Ignored,
    positional_arguments: Ignored,
    ordinality_idx: Ignored,
    table_filters_by_projection: Ignored,

    // Joins
    pub join_type: String,
    pub conditions: Vec<JoinCondition>,
    pub condition: Option<Box<Scalar>>,
    left_projection_map: Empty,
    right_projection_map: Empty,
    mark_types: Empty,
    duplicate_eliminated_columns: Empty,
    mark_index: Ignored,
    delim_flipped: Ignored,

    // Aggregation and windows
    pub groups: Vec<Scalar>,
    pub grouping_sets: Vec<Vec<usize>>,
    pub distinct_type: String,
    pub distinct_targets: Vec<Scalar>,
    grouping_functions: Empty,
    order_by: (),
    group_index: Ignored,
    aggregate_index: Ignored,
    groupings_index: Ignored,
    distinct_validity: Ignored,
    window_index: Ignored,

    // ORDER BY and LIMIT
    pub orders: Vec<Order>,
    pub limit_val: Limit,
    pub offset_val: Limit,
    projections: Empty,
    unpruned_offset: Ignored,

    // UNION and WITH
    pub setop_all: bool,
    pub cte_index: u64,
    pub is_recurring: bool,
    column_count: Ignored,
    allow_out_of_order: Ignored,
    ctename: Ignored,
    materialize: Ignored,
    chunk_types: Ignored,
    bound_columns: Ignored,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scalar {
    pub r#type: String,
    pub return_type: Type,
    pub children: Vec<Scalar>,
    pub index: usize,
    pub value: Option<Box<Constant>>,
    pub case_checks: Vec<CaseCheck>,
    pub else_expr: Option<Box<Scalar>>,
    expression_class: Ignored,
    alias: Ignored,
    query_location: Ignored,
    query_location_length: Ignored,

    // Functions. Binding derives `function_data` from the arguments, except for casts and BETWEEN.
    pub qname: Name,
    pub function_data: FunctionData,
    pub named_arguments: Vec<Ignored>,
    arguments: Ignored,
    has_serialize: Ignored,
    pub positional_arguments: usize,
    is_operator: Ignored,

    // Aggregates
    pub aggregate_type: String,
    pub state_export: String,
    #[serde(alias = "filters")]
    pub filter: Option<Box<Scalar>>,
    pub order_bys: Option<Ignored>,

    // Windows
    pub partitions: Vec<Scalar>,
    pub orders: Vec<Order>,
    pub start: String,
    pub end: String,
    pub start_expr: Option<Box<Scalar>>,
    pub end_expr: Option<Box<Scalar>>,
    pub exclude_clause: String,
    pub ignore_nulls: bool,
    pub distinct: bool,
    offset_expr: (),
    default_expr: (),
    arg_orders: Empty,
    sql_range_start: (),
    sql_range_end: (),
    sql_range_start_boundary: (),
    sql_range_end_boundary: (),
    sql_range_order_casts: Empty,
    sql_range_order_type: Ignored,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct FunctionData {
    pub try_cast: bool,
    pub is_default_cast: bool,
    pub lower_inclusive: bool,
    pub upper_inclusive: bool,
    pub lambda_expr: Option<Ignored>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Type {
    pub id: String,
    pub type_info: Option<Box<TypeInfo>>,
}

/// The types with other fields are unsupported by their id, and only where the query reads them.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct TypeInfo {
    pub alias: String,
    pub collation: String,
    pub extension_info: Option<Ignored>,
    pub width: u8,
    pub scale: u8,
    pub values: Vec<String>,
    pub child_type: Type,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Constant {
    pub r#type: Type,
    pub is_null: bool,
    /// The text keeps every digit of a number.
    pub value: Option<Box<RawValue>>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Name {
    pub path: Vec<String>,
}

#[derive(Deserialize)]
pub struct TableScan {
    pub qualified_name: Name,
}

#[derive(Deserialize)]
pub struct ColumnIndex {
    pub index: usize,
    child_indexes: Empty,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct TableFilters {
    filters: Empty,
    multi_column_filters: Empty,
}

#[derive(Default, Deserialize)]
struct ExtraInfo {
    sample_options: (),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JoinCondition {
    /// Without `right`, a condition on the columns of both inputs.
    pub left: Scalar,
    pub right: Option<Scalar>,
    pub comparison: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CaseCheck {
    pub when_expr: Scalar,
    pub then_expr: Scalar,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Order {
    pub r#type: String,
    pub null_order: String,
    pub expression: Scalar,
}

#[derive(Default, Deserialize)]
pub struct Limit {
    pub r#type: String,
    pub constant_integer: u64,
}
