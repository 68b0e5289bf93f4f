//! Describes a partial aggregation for the shared scan, if that can compute it.
//!
//! The shared scan evaluates each expression for rows that its template omits, and beside the
//! expressions of other templates. So it takes only those that are small and cheap.

use std::collections::BTreeSet;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock, OnceLock};

use pagelayer_aggregate::{MergeFunction, TextOrder};
use pagelayer_engine_protocol::shared_scan::*;

use crate::data_type::DataType;
use crate::expression::{Expression, Kind, measure_expressions};
use crate::minutes::find_granule_seconds;
use crate::relation::{Call, list_columns};
use crate::signed_zeros::{has_float, may_be_negative_zero};
use crate::transport::{encode_value, get_transport_type};

/// For all expressions of a template.
const MAX_SHARED_BYTES: usize = 16 << 10;
/// The memory of an expression, for each byte of [`measure_expressions`].
const EXPRESSION_MEMORY_FACTOR: usize = 4;

/// Their time is at most linear in the size of their arguments, with a small factor.
static SHAREABLE_FUNCTIONS: LazyLock<BTreeSet<&str>> = LazyLock::new(|| {
    BTreeSet::from_iter(include_str!("shareable_functions.txt").split_whitespace())
});

/// The expressions of a partial query, which are converted at its first scan. They follow from the
/// query's SQL, so all values are equal.
#[derive(Clone, Default)]
pub struct LazyTemplate(Option<Arc<Parts>>);

struct Parts {
    time_column_sql: Option<String>,
    conditions: Vec<Expression>,
    keys: Vec<Expression>,
    states: Vec<Call>,
    size_bytes: usize,
    template: OnceLock<Option<Arc<ScanTemplate>>>,
}

impl PartialEq for LazyTemplate {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for LazyTemplate {}

impl Hash for LazyTemplate {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl fmt::Debug for LazyTemplate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("..")
    }
}

impl LazyTemplate {
    pub fn new(
        time_column_sql: Option<String>,
        conditions: Vec<Expression>,
        keys: Vec<Expression>,
        states: Vec<Call>,
    ) -> Self {
        let arguments =
            (states.iter()).flat_map(|state| state.arguments.iter().chain(&state.filter));
        let size_bytes = measure_expressions(arguments.chain(&conditions).chain(&keys));
        Self((size_bytes <= MAX_SHARED_BYTES).then(|| {
            Arc::new(Parts {
                time_column_sql,
                conditions,
                keys,
                states,
                size_bytes,
                template: OnceLock::new(),
            })
        }))
    }

    pub fn get_size_bytes(&self) -> usize {
        (self.0.as_ref()).map_or(0, |parts| parts.size_bytes * EXPRESSION_MEMORY_FACTOR)
    }

    pub fn get_template(&self) -> Option<&Arc<ScanTemplate>> {
        let parts = self.0.as_ref()?;
        let convert_parts = || {
            Some(Arc::new(ScanTemplate {
                time_column_sql: parts.time_column_sql.clone(),
                conditions: Option::from_iter(parts.conditions.iter().map(convert_condition))?,
                keys: Option::from_iter(parts.keys.iter().map(convert_value))?,
                states: Option::from_iter(parts.states.iter().map(convert_state))?,
            }))
        };
        parts.template.get_or_init(convert_parts).as_ref()
    }
}

pub fn get_native_merge(state: &Call) -> MergeFunction {
    // The texts of times and of UUIDs are in the order of their values.
    let order = match &state.data_type {
        DataType::HugeInt => TextOrder::Integer,
        DataType::Enum(values) => TextOrder::Enum(values.clone()),
        _ => TextOrder::Bytes,
    };
    match &*state.function {
        "min" | "bool_and" => MergeFunction::Min(order),
        "max" | "bool_or" => MergeFunction::Max(order),
        _ => MergeFunction::Sum,
    }
}

fn is_nonzero(constant: &Expression) -> bool {
    matches!(&constant.kind, Kind::Constant(Some(text)) if text.parse().is_ok_and(|value: f32| value != 0.0))
}

/// Whether a constant in `value` can equal one with another effect, as 0.0 and -0.0, or 1 month and
/// 30 days. DuckDB evaluates only one of two expressions that differ in nothing else.
fn has_ambiguous_constant(value: &Expression) -> bool {
    let data_type = &value.data_type;
    match value.is_constant() {
        true if has_float(data_type) => !is_nonzero(value) && may_be_negative_zero(value),
        true if let DataType::List(item_type) = data_type => item_type.has_inexact_equality(),
        true => data_type.has_inexact_equality(),
        false => value.arguments.iter().any(has_ambiguous_constant),
    }
}

fn create_lookup(value: &Expression) -> Option<Lookup> {
    use DataType::*;
    if value.get_column().is_some() || list_columns([value]).len() != 1 {
        return None;
    }
    let mut column = value.clone();
    value.visit_nodes(&mut |node| {
        if node.get_column().is_some() {
            column = node.clone();
        }
    });
    let granule_seconds = match column.data_type {
        Timestamp | TimestampTz => Some(find_granule_seconds(value)?),
        Boolean | Integer(_) | Varchar | Enum(_) | Date => None,
        // These mostly have many distinct values.
        _ => return None,
    };
    let input =
        Expression::create_column(LOOKUP_COLUMN, get_transport_type(&column.data_type).ok()?);
    let input = input.cast_to(&column.data_type);
    let replaced = value.replace_nodes(&mut |node| node.get_column().map(|_| input.clone()));
    Some(Lookup {
        column_sql: encode_value(&column).ok()?,
        sql: encode_value(&replaced).ok()?,
        granule_seconds,
        is_isolated: has_ambiguous_constant(value),
    })
}

fn convert_value(value: &Expression) -> Option<ScanValue> {
    let is_costly = |node: &Expression| matches!(&node.kind, Kind::Function(name) if !SHAREABLE_FUNCTIONS.contains(&**name));
    let lookup = create_lookup(value);
    if value.has_node(&is_costly) || (lookup.is_none() && has_ambiguous_constant(value)) {
        return None;
    }
    let row_sql = encode_value(value).ok()?;
    Some(ScanValue { row_sql, lookup })
}

fn convert_condition(condition: &Expression) -> Option<ScanValue> {
    convert_value(condition).filter(|_| condition.data_type == DataType::Boolean)
}

fn convert_argument(argument: &Expression) -> Option<ScanValue> {
    // Arithmetic takes less time than finding the distinct values of its operand.
    let has_slow_node = argument.has_node(&|node| {
        matches!(
            node.data_type,
            DataType::Varchar | DataType::Enum(_) | DataType::TimestampTz
        )
    });
    let mut value = convert_value(argument)?;
    value
        .lookup
        .take_if(|lookup| !has_slow_node && !lookup.is_isolated);
    Some(value)
}

/// `None` unless the shared scan gives the sum the type `sum_type`.
fn convert_addend(addend: &Expression, sum_type: &DataType) -> Option<ScanValue> {
    use DataType::*;
    match (&addend.data_type, sum_type) {
        (
            Boolean | Integer(_),
            Decimal {
                width: 38,
                scale: 0,
            },
        )
        | (Double, Double) => convert_argument(addend),
        (
            HugeInt,
            Decimal {
                width: 38,
                scale: 0,
            },
        ) => convert_argument(&addend.clone().cast_to(sum_type)),
        (
            Decimal { scale, .. },
            Decimal {
                width: 38,
                scale: sum_scale,
            },
        ) if scale == sum_scale => convert_argument(addend),
        _ => None,
    }
}

/// A value of a small type that is NULL exactly if `argument` is.
fn convert_counted_value(argument: &Expression) -> Option<ScanValue> {
    use DataType::*;
    if matches!(argument.data_type, Integer(_) | Decimal { .. } | Double) {
        return convert_argument(argument);
    }
    let is_present = Expression::new(Kind::Postfix("IS NOT NULL"), Boolean, [argument.clone()]);
    let null = Expression::new(Kind::Constant(None), Boolean, []);
    let branches = [
        is_present,
        Expression::create_constant("true", Boolean),
        null,
    ];
    let mut value = convert_value(&Expression::new(Kind::Case, Boolean, branches))?;
    value.lookup.take_if(|lookup| !lookup.is_isolated);
    Some(value)
}

fn convert_state(state: &Call) -> Option<ScanState> {
    let is_count = state.data_type == DataType::BIGINT;
    let function = match (&*state.function, &*state.arguments) {
        ("count_star" | "count", []) if is_count => ScanFunction::Count(None),
        ("count", [argument]) if is_count => {
            ScanFunction::Count(Some(convert_counted_value(argument)?))
        }
        ("sum" | "count_if" | "countif", [addend]) => ScanFunction::Merge(
            MergeFunction::Sum,
            convert_addend(addend, &state.data_type)?,
        ),
        ("min" | "max" | "bool_and" | "bool_or", [argument])
            if argument.data_type == state.data_type =>
        {
            ScanFunction::Merge(get_native_merge(state), convert_argument(argument)?)
        }
        _ => return None,
    };
    let filter = match &state.filter {
        Some(filter) => Some(convert_condition(filter)?),
        None => None,
    };
    Some(ScanState { function, filter })
}
