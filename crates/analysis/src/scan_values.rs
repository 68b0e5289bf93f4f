//! Decides how the shared scan evaluates an expression: for each row, or in a lookup.
//!
//! It does so also for rows that the template omits, and beside the expressions of other templates.
//! So it takes only cheap functions.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use pagelayer_engine_protocol::shared_scan::{LOOKUP_ALIAS, Lookup, LookupJoin, ScanValue};
use pagelayer_engine_protocol::types::{TableName, quote_identifier};

use crate::data_type::DataType;
use crate::expression::{ColumnName, Expression, Kind, join_expressions};
use crate::minutes::find_granule_seconds;
use crate::relation::JoinKind;
use crate::signed_zeros::{has_float, may_be_negative_zero};
use crate::transport::{encode_value, get_transport_type};

/// It is true in each row of a joined table, and so NULL for a value without a match.
const MATCH_COLUMN: &str = "__pl_match";

/// Their time is at most linear in the size of their arguments, with a small factor.
static SHAREABLE_FUNCTIONS: LazyLock<BTreeSet<&str>> = LazyLock::new(|| {
    BTreeSet::from_iter(include_str!("shareable_functions.txt").split_whitespace())
});

/// A join below the partial aggregation.
pub struct Join {
    pub kind: JoinKind,
    pub table: TableName,
    pub alias: String,
    /// The SQL and the stored name of each column that is read.
    pub columns: Vec<(ColumnName, String)>,
    pub conditions: Vec<Expression>,
}

/// A join whose conditions read one column of the fact. Its columns are then functions of that.
struct KeyedJoin<'a> {
    join: &'a Join,
    key_column: Expression,
    lookup_join: Arc<LookupJoin>,
}

pub struct ValueConverter<'a>(Vec<KeyedJoin<'a>>);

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

fn is_costly(value: &Expression) -> bool {
    value.has_node(&|node| {
        matches!(&node.kind, Kind::Function(name) if !SHAREABLE_FUNCTIONS.contains(&**name))
    })
}

/// The distinct column references in `values`.
fn list_column_nodes(values: &[Expression]) -> Vec<Expression> {
    let mut columns = Vec::new();
    for value in values {
        value.visit_nodes(&mut |node| {
            if node.get_column().is_some() && !columns.contains(node) {
                columns.push(node.clone());
            }
        });
    }
    columns
}

/// Makes `value` read a lookup's input instead of `column`.
fn replace_by_input(value: &Expression, column: &Expression) -> Option<Expression> {
    let transport_type = get_transport_type(&column.data_type).ok()?;
    let input = Expression::create_column(format!("{LOOKUP_ALIAS}.c0"), transport_type);
    let input = input.cast_to(&column.data_type);
    Some(value.replace_nodes(&mut |node| (node == column).then(|| input.clone())))
}

fn create_lookup(value: &Expression, column: &Expression) -> Option<Lookup> {
    Some(Lookup {
        column_sql: encode_value(column).ok()?,
        sql: encode_value(&replace_by_input(value, column)?).ok()?,
        granule_seconds: None,
        is_isolated: has_ambiguous_constant(value),
        join: None,
    })
}

/// `value` reads only `column`, which is of the fact.
fn find_fact_lookup(value: &Expression, column: &Expression) -> Option<Lookup> {
    use DataType::*;
    let granule_seconds = match column.data_type {
        _ if value == column => return None,
        Timestamp | TimestampTz => Some(find_granule_seconds(value)?),
        Boolean | Integer(_) | Varchar | Enum(_) | Date => None,
        // These mostly have many distinct values.
        _ => return None,
    };
    Some(Lookup {
        granule_seconds,
        ..create_lookup(value, column)?
    })
}

impl Join {
    fn has_column(&self, column: &Expression) -> bool {
        (self.columns.iter()).any(|(name, _)| Some(name) == column.get_column())
    }
}

impl<'a> KeyedJoin<'a> {
    fn new(join: &'a Join, all_joins: &[Join]) -> Option<Self> {
        let mut columns = list_column_nodes(&join.conditions);
        columns.retain(|column| !join.has_column(column));
        let [key_column] = <[_; 1]>::try_from(columns).ok()?;
        let stored_names = join.columns.iter().map(|(_, name)| name);
        if all_joins.iter().any(|other| other.has_column(&key_column))
            || !matches!(join.kind, JoinKind::Inner | JoinKind::Left)
            || (join.conditions.iter()).any(|item| is_costly(item) || has_ambiguous_constant(item))
            || (stored_names.clone()).any(|name| name.eq_ignore_ascii_case(MATCH_COLUMN))
        {
            return None;
        }
        let conditions = (join.conditions.iter()).map(|item| replace_by_input(item, &key_column));
        let items = stored_names.map(|name| format!(", {}", quote_identifier(name)));
        let lookup_join = Arc::new(LookupJoin {
            table: join.table.clone(),
            select_list: format!("true AS {MATCH_COLUMN}{}", String::from_iter(items)),
            alias: join.alias.clone(),
            condition_sql: join_expressions(&Option::<Vec<_>>::from_iter(conditions)?, " AND ")
                .ok()?,
        });
        Some(Self {
            join,
            key_column,
            lookup_join,
        })
    }

    fn convert_value(&self, value: &Expression) -> Option<ScanValue> {
        let lookup = Lookup {
            join: Some(self.lookup_join.clone()),
            ..create_lookup(value, &self.key_column)?
        };
        Some(ScanValue {
            row_sql: String::new(),
            lookup: Some(lookup),
        })
    }
}

impl<'a> ValueConverter<'a> {
    pub fn new(joins: &'a [Join]) -> Option<Self> {
        Option::from_iter(joins.iter().map(|join| KeyedJoin::new(join, joins))).map(Self)
    }

    /// One for each join. That of a left join is always true, but its lookup finds repeated keys.
    pub fn list_join_conditions(&self) -> impl Iterator<Item = Option<ScanValue>> {
        self.0.iter().map(|keyed| {
            let Join { kind, alias, .. } = keyed.join;
            keyed.convert_value(&match kind {
                JoinKind::Left => Expression::create_constant("true", DataType::Boolean),
                _ => {
                    Expression::create_column(format!("{alias}.{MATCH_COLUMN}"), DataType::Boolean)
                }
            })
        })
    }

    pub fn convert_value(&self, value: &Expression) -> Option<ScanValue> {
        if is_costly(value) {
            return None;
        }
        let columns = list_column_nodes(std::slice::from_ref(value));
        let is_read = |keyed: &&KeyedJoin| columns.iter().any(|item| keyed.join.has_column(item));
        if let Some(keyed) = self.0.iter().find(is_read) {
            let is_available =
                |column| keyed.join.has_column(column) || *column == keyed.key_column;
            return keyed
                .convert_value(value)
                .filter(|_| columns.iter().all(is_available));
        }
        let lookup = match &*columns {
            [column] => find_fact_lookup(value, column),
            _ => None,
        };
        if lookup.is_none() && has_ambiguous_constant(value) {
            return None;
        }
        let row_sql = encode_value(value).ok()?;
        Some(ScanValue { row_sql, lookup })
    }

    pub fn convert_condition(&self, condition: &Expression) -> Option<ScanValue> {
        (self.convert_value(condition)).filter(|_| condition.data_type == DataType::Boolean)
    }

    pub fn convert_argument(&self, argument: &Expression) -> Option<ScanValue> {
        use DataType::*;
        // Arithmetic takes less time than finding the distinct values of its operand.
        let has_slow_node =
            argument.has_node(&|node| matches!(node.data_type, Varchar | Enum(_) | TimestampTz));
        let mut value = self.convert_value(argument)?;
        (value.lookup).take_if(|lookup| !has_slow_node && !lookup.is_required());
        Some(value)
    }

    /// A value of a small type that is NULL exactly if `argument` is.
    pub fn convert_counted_value(&self, argument: &Expression) -> Option<ScanValue> {
        use DataType::*;
        if matches!(argument.data_type, Integer(_) | Decimal { .. } | Double) {
            return self.convert_argument(argument);
        }
        let is_present = Expression::new(Kind::Postfix("IS NOT NULL"), Boolean, [argument.clone()]);
        let null = Expression::new(Kind::Constant(None), Boolean, []);
        let branches = [
            is_present,
            Expression::create_constant("true", Boolean),
            null,
        ];
        let mut value = self.convert_value(&Expression::new(Kind::Case, Boolean, branches))?;
        value.lookup.take_if(|lookup| !lookup.is_required());
        Some(value)
    }
}
