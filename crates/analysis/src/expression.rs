//! Bound scalar expressions, and their SQL.

use std::sync::Arc;

use pagelayer_engine_protocol::types::{quote_identifier, quote_string};

use crate::data_type::DataType;
use crate::error::{Result, Unsupported};
use crate::time_set::TimeSet;

/// Inlining projections can multiply the size of an expression. These bound time and recursion.
pub const MAX_SIZE_BYTES: usize = 256 << 10;
const MAX_DEPTH: usize = 100;
const NODE_BYTES: usize = 16;
/// These overflow for integers and decimals.
const ARITHMETIC_FUNCTIONS: [&str; 11] = [
    "+",
    "-",
    "*",
    "//",
    "<<",
    "abs",
    "add",
    "subtract",
    "multiply",
    "factorial",
    "lcm",
];
/// These refuse ordinary values. So do those that start with `make_` or `json_`.
const PARTIAL_FUNCTIONS: [&str; 14] = [
    "acos",
    "asin",
    "chr",
    "decode",
    "from_base64",
    "from_hex",
    "gamma",
    "ln",
    "log",
    "log10",
    "log2",
    "sqrt",
    "strptime",
    "unhex",
];

/// The SQL that names a column. It is unique in a plan.
pub type ColumnName = Arc<str>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Column(ColumnName),
    /// The text that casts to the value, or `None` for NULL.
    Constant(Option<Arc<str>>),
    /// A temporal constant by its stored value.
    Time(i64),
    /// A constant that differs between the requests of a cached plan.
    Hole(Hole),
    Cast,
    TryCast,
    /// A comparison, `AND` or `OR`.
    Infix(&'static str),
    /// `IS NULL` or `IS NOT NULL`.
    Postfix(&'static str),
    /// `IN` or `NOT IN`. The first argument is the tested value.
    Membership(&'static str),
    /// `NOT`, `COALESCE` or `TRY`.
    Keyword(&'static str),
    /// Pairs of a condition and a result, then the default.
    Case,
    Function(Arc<str>),
    /// An average, from a sum and a count.
    Average(DataType, AverageFormula),
    /// Whether a column's stored value is in the set. It stands only as a condition of a filter.
    Within(TimeSet),
    /// An error only if the result depends on it.
    Unsupported(Unsupported),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Hole {
    /// The value of `now()`.
    Clock,
    /// The index of a [`HoleValue`](crate::HoleValue).
    Value(usize),
}

/// DuckDB's two formulas for the average of integers or decimals can differ in the last bit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AverageFormula {
    /// `sum(x) / count(x)`.
    Division,
    /// That of the aggregate function, which has extended precision.
    Native,
    /// DuckDB's optimizer chooses, by the other aggregates and the table's statistics.
    Undecided,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Expression {
    /// About the length of its SQL.
    size_bytes: usize,
    depth: usize,
    pub kind: Kind,
    pub data_type: DataType,
    pub arguments: Arc<[Expression]>,
}

impl Expression {
    pub fn new(kind: Kind, data_type: DataType, arguments: impl Into<Arc<[Self]>>) -> Self {
        let arguments = arguments.into();
        let text_bytes = match &kind {
            Kind::Column(text) | Kind::Constant(Some(text)) => text.len(),
            _ => 0,
        };
        let size_bytes =
            NODE_BYTES + text_bytes + data_type.get_enum_bytes() + measure_expressions(&*arguments);
        let depth = 1 + arguments.iter().map(|item| item.depth).max().unwrap_or(0);
        if size_bytes > MAX_SIZE_BYTES || depth > MAX_DEPTH {
            return Self::create_unsupported(Unsupported::from_construct(format!(
                "an expression of more than {MAX_SIZE_BYTES} bytes or {MAX_DEPTH} levels"
            )));
        }
        Self {
            size_bytes,
            depth,
            kind,
            data_type,
            arguments,
        }
    }

    pub fn create_unsupported(reason: Unsupported) -> Self {
        Self::new(Kind::Unsupported(reason), DataType::Null, [])
    }

    pub fn create_column(name: impl Into<ColumnName>, data_type: DataType) -> Self {
        Self::new(Kind::Column(name.into()), data_type, [])
    }

    pub fn create_constant(text: &str, data_type: DataType) -> Self {
        Self::new(Kind::Constant(Some(text.into())), data_type, [])
    }

    pub fn create_condition(operator: &'static str, left: Self, right: Self) -> Self {
        Self::new(Kind::Infix(operator), DataType::Boolean, [left, right])
    }

    /// Whether DuckDB would derive a wrong bound for a scan from a comparison with this cast. A call
    /// of `least`, which returns its only argument, prevents that.
    fn is_zoned_cast(&self) -> bool {
        use DataType::*;
        matches!(
            self.data_type,
            Date | TimestampSeconds | TimestampMilliseconds
        ) && matches!(&*self.arguments, [input] if input.data_type == TimestampTz && !input.is_constant())
    }

    pub fn cast_to(self, data_type: &DataType) -> Self {
        match self.data_type == *data_type {
            true => self,
            false => Self::new(Kind::Cast, data_type.clone(), [self]),
        }
    }

    /// A reference to this value under another name.
    pub fn rename_to(&self, name: impl Into<ColumnName>) -> Self {
        match self.kind {
            Kind::Unsupported(_) => self.clone(),
            _ => Self::create_column(name, self.data_type.clone()),
        }
    }

    pub fn get_column(&self) -> Option<&ColumnName> {
        match &self.kind {
            Kind::Column(name) => Some(name),
            _ => None,
        }
    }

    /// Visits this expression, and then its arguments.
    pub fn visit_nodes(&self, visit: &mut impl FnMut(&Self)) {
        visit(self);
        self.arguments
            .iter()
            .for_each(|item| item.visit_nodes(visit));
    }

    pub fn has_node(&self, matches: &impl Fn(&Self) -> bool) -> bool {
        matches(self) || self.arguments.iter().any(|item| item.has_node(matches))
    }

    pub fn is_constant(&self) -> bool {
        !self.has_node(&|node| matches!(node.kind, Kind::Column(_) | Kind::Unsupported(_)))
    }

    /// Whether it can fail for some values of its columns, apart from times beyond their type's range.
    pub fn may_fail(&self) -> bool {
        use DataType::*;
        self.has_node(&|node| {
            let is_exact_number = matches!(node.data_type, Integer(_) | HugeInt | Decimal { .. });
            let is_partial = match (&node.kind, &*node.arguments) {
                (Kind::Cast, [input]) => match (&input.data_type, &node.data_type) {
                    (_, Varchar) => false,
                    (Varchar | Json | List(_) | Enum(_), _) => true,
                    (Boolean, _) | (Integer(_), HugeInt) => false,
                    (Integer(name), Integer("BIGINT")) => *name == "UBIGINT",
                    _ => is_exact_number,
                },
                (Kind::Function(name), _) => {
                    (is_exact_number && ARITHMETIC_FUNCTIONS.contains(&&**name))
                        || PARTIAL_FUNCTIONS.contains(&&**name)
                        || name.starts_with("make_")
                        || name.starts_with("json_")
                }
                _ => false,
            };
            is_partial && !node.is_constant()
        })
    }

    /// Whether its value can differ between rows in which the columns of `is_key` are equal.
    pub fn can_vary_within_group(&self, is_key: impl Fn(&ColumnName) -> bool) -> bool {
        let is_inexact_key = |node: &Self| {
            node.data_type.has_inexact_equality() && node.get_column().is_some_and(&is_key)
        };
        self.has_node(&|node| {
            !matches!(node.kind, Kind::Infix(_) | Kind::Membership(_))
                && node.arguments.iter().any(is_inexact_key)
        })
    }

    /// Replaces the outermost nodes for which `replace` returns an expression.
    pub fn replace_nodes(&self, replace: &mut impl FnMut(&Self) -> Option<Self>) -> Self {
        self.find_replacement(replace)
            .unwrap_or_else(|| self.clone())
    }

    /// `None` if nothing is replaced. Only the ancestors of a replaced node are allocated again.
    fn find_replacement(&self, replace: &mut impl FnMut(&Self) -> Option<Self>) -> Option<Self> {
        replace(self).or_else(|| {
            let mut arguments = None;
            for (index, item) in self.arguments.iter().enumerate() {
                if let Some(replacement) = item.find_replacement(replace) {
                    arguments.get_or_insert_with(|| self.arguments.to_vec())[index] = replacement;
                }
            }
            arguments.map(|items| Self::new(self.kind.clone(), self.data_type.clone(), items))
        })
    }

    /// Visits the outermost nodes for which `matches` holds.
    pub fn visit_outermost(&self, matches: &impl Fn(&Self) -> bool, visit: &mut impl FnMut(&Self)) {
        match matches(self) {
            true => visit(self),
            false => (self.arguments.iter()).for_each(|item| item.visit_outermost(matches, visit)),
        }
    }

    pub fn split_conjuncts(self) -> Vec<Self> {
        match self.kind {
            Kind::Infix("AND") => Vec::from_iter(
                self.arguments
                    .iter()
                    .cloned()
                    .flat_map(Self::split_conjuncts),
            ),
            _ => vec![self],
        }
    }

    /// The SQL has the expression's type, and needs no parentheses as an operand.
    pub fn to_sql(&self) -> Result<String> {
        let arguments: Vec<_> = Result::from_iter(self.arguments.iter().map(Self::to_sql))?;
        let (data_type, list) = (&self.data_type, || arguments.join(", "));
        Ok(match &self.kind {
            Kind::Column(name) => name.to_string(),
            Kind::Constant(None) if *data_type == DataType::Null => "NULL".to_owned(),
            Kind::Constant(None) => format!("CAST(NULL AS {data_type})"),
            // A bare literal could select another overload, or be read as a position.
            Kind::Constant(Some(text)) => format!("CAST({} AS {data_type})", quote_string(text)),
            Kind::Time(value) => data_type.format_stored_value(*value),
            Kind::Hole(_) => return Err(Unsupported::from_construct("a hole without a value")),
            Kind::Cast | Kind::TryCast => {
                let prefix = if self.kind == Kind::TryCast {
                    "TRY_"
                } else {
                    ""
                };
                let cast = format!("{prefix}CAST({} AS {data_type})", list());
                match self.is_zoned_cast() {
                    true => format!("system.main.least({cast})"),
                    false => cast,
                }
            }
            Kind::Infix(operator) => format!("({})", arguments.join(&format!(" {operator} "))),
            Kind::Postfix(operator) => format!("({} {operator})", list()),
            Kind::Membership(operator) => {
                let (value, items) = arguments.split_at(arguments.len().min(1));
                format!("({} {operator} ({}))", value.concat(), items.join(", "))
            }
            Kind::Keyword(keyword) => format!("({keyword}({}))", list()),
            Kind::Case => {
                let format_branch = |branch: &[String]| match branch {
                    [condition, result] => format!("WHEN {condition} THEN {result} "),
                    default => format!("ELSE {} ", default.concat()),
                };
                format!(
                    "CASE {}END",
                    String::from_iter(arguments.chunks(2).map(format_branch))
                )
            }
            Kind::Function(name) => {
                let call = format!("{}({})", qualify_function(name), list());
                match data_type {
                    // Binding widens the arguments, and binding those again would widen the result.
                    DataType::Decimal { .. } => format!("CAST({call} AS {data_type})"),
                    _ => call,
                }
            }
            Kind::Average(input_type, formula) => format_average(input_type, *formula, &arguments)?,
            Kind::Within(set) => set.format_condition(&list(), &self.arguments[0].data_type),
            Kind::Unsupported(reason) => return Err(reason.clone()),
        })
    }
}

pub fn measure_expressions<'a>(expressions: impl IntoIterator<Item = &'a Expression>) -> usize {
    expressions.into_iter().map(|item| item.size_bytes).sum()
}

pub fn estimate_memory_bytes<'a>(expressions: impl IntoIterator<Item = &'a Expression>) -> usize {
    measure_expressions(expressions) * size_of::<Expression>().div_ceil(NODE_BYTES)
}

pub fn qualify_function(name: &str) -> String {
    format!("system.main.{}", quote_identifier(name))
}

pub fn join_expressions<'a>(
    expressions: impl IntoIterator<Item = &'a Expression>,
    separator: &str,
) -> Result<String> {
    let items: Vec<_> = Result::from_iter(expressions.into_iter().map(Expression::to_sql))?;
    Ok(items.join(separator))
}

fn format_average(
    input_type: &DataType,
    formula: AverageFormula,
    arguments: &[String],
) -> Result<String> {
    match (formula, arguments) {
        (AverageFormula::Division, [sum, count]) => {
            Ok(format!("system.main.\"/\"({sum}, {count})"))
        }
        (AverageFormula::Native, [sum, count]) => {
            let unscaled_sum = match input_type {
                DataType::Decimal { scale, .. } => {
                    format!("system.main.\"*\"({sum}, 1{})", "0".repeat((*scale).into()))
                }
                _ => sum.clone(),
            };
            Ok(format!(
                "system.main.finalize(system.main.to_aggregate_state(system.main.struct_pack(\
                 \"count\" := CAST({count} AS UBIGINT), \"value\" := CAST(COALESCE({unscaled_sum}, 0) AS HUGEINT)), \
                 'avg', system.main.list_value('{input_type}')))"
            ))
        }
        _ => Err(Unsupported::from_construct(
            "several averages that DuckDB rounds in different ways",
        )),
    }
}
