//! Describes a partial aggregation for the shared scan, if that can compute it.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use pagelayer_aggregate::{MergeFunction, TextOrder};
use pagelayer_engine_protocol::shared_scan::*;

use crate::data_type::DataType;
use crate::expression::{Expression, measure_expressions};
use crate::relation::Call;
use crate::scan_values::{Join, ValueConverter};

/// For all expressions of a template.
const MAX_SHARED_BYTES: usize = 16 << 10;
/// The memory of an expression, for each byte of [`measure_expressions`].
const EXPRESSION_MEMORY_FACTOR: usize = 4;

/// The expressions of a partial query, which are converted at its first scan. They follow from the
/// query's SQL and column types, so all values are equal.
#[derive(Clone)]
pub struct LazyTemplate(Option<Arc<Parts>>);

struct Parts {
    time_column_sql: Option<String>,
    conditions: Vec<Expression>,
    keys: Vec<Expression>,
    states: Vec<Call>,
    joins: Vec<Join>,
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
        joins: Vec<Join>,
    ) -> Self {
        let arguments =
            (states.iter()).flat_map(|state| state.arguments.iter().chain(&state.filter));
        let join_conditions = joins.iter().flat_map(|join| &join.conditions);
        let size_bytes = measure_expressions(
            arguments
                .chain(&conditions)
                .chain(&keys)
                .chain(join_conditions),
        );
        Self((size_bytes <= MAX_SHARED_BYTES).then(|| {
            Arc::new(Parts {
                time_column_sql,
                conditions,
                keys,
                states,
                joins,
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
            let converter = ValueConverter::new(&parts.joins)?;
            let conditions = parts
                .conditions
                .iter()
                .map(|item| converter.convert_condition(item));
            Some(Arc::new(ScanTemplate {
                time_column_sql: parts.time_column_sql.clone(),
                conditions: Option::from_iter(conditions.chain(converter.list_join_conditions()))?,
                keys: Option::from_iter(parts.keys.iter().map(|key| converter.convert_value(key)))?,
                states: Option::from_iter(
                    parts
                        .states
                        .iter()
                        .map(|state| convert_state(&converter, state)),
                )?,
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

/// `None` unless the shared scan gives the sum the type `sum_type`.
fn convert_addend(
    converter: &ValueConverter,
    addend: &Expression,
    sum_type: &DataType,
) -> Option<ScanValue> {
    use DataType::*;
    match (&addend.data_type, sum_type) {
        (
            Boolean | Integer(_),
            Decimal {
                width: 38,
                scale: 0,
            },
        )
        | (Double, Double) => converter.convert_argument(addend),
        (
            HugeInt,
            Decimal {
                width: 38,
                scale: 0,
            },
        ) => converter.convert_argument(&addend.clone().cast_to(sum_type)),
        (
            Decimal { scale, .. },
            Decimal {
                width: 38,
                scale: sum_scale,
            },
        ) if scale == sum_scale => converter.convert_argument(addend),
        _ => None,
    }
}

fn convert_state(converter: &ValueConverter, state: &Call) -> Option<ScanState> {
    let is_count = state.data_type == DataType::BIGINT;
    let function = match (&*state.function, &*state.arguments) {
        ("count_star" | "count", []) if is_count => ScanFunction::Count(None),
        ("count", [argument]) if is_count => {
            ScanFunction::Count(Some(converter.convert_counted_value(argument)?))
        }
        ("sum" | "count_if" | "countif", [addend]) => ScanFunction::Merge(
            MergeFunction::Sum,
            convert_addend(converter, addend, &state.data_type)?,
        ),
        ("min" | "max" | "bool_and" | "bool_or", [argument])
            if argument.data_type == state.data_type =>
        {
            ScanFunction::Merge(
                get_native_merge(state),
                converter.convert_argument(argument)?,
            )
        }
        _ => return None,
    };
    let filter = match &state.filter {
        Some(filter) => Some(converter.convert_condition(filter)?),
        None => None,
    };
    Some(ScanState { function, filter })
}
