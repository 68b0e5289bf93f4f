//! Converts serialized scalar expressions.

use super::json::{self, Scalar};
use super::markers::parse_marker;
use super::types::{convert_constant, convert_type};
use crate::budget::Budget;
use crate::data_type::DataType;
use crate::error::{Result, Unsupported, require_support};
use crate::expression::{Expression, Hole, Kind, measure_expressions};
use crate::functions::{CLOCK_FUNCTIONS, is_deterministic_function};
use crate::relation::SortKey;

/// Their results depend on the text of an argument, or on its type before its implicit cast.
/// Generated SQL changes both.
const UNPRINTABLE_FUNCTIONS: [&str; 2] = ["alias", "equi_width_bins"];

/// What the expressions of one operator refer to.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    /// The columns of the operator's input, by position.
    pub columns: &'a [Expression],
    pub now_microseconds: i64,
    pub budget: &'a Budget,
}

pub fn get_comparison(name: &str) -> Result<&'static str> {
    Ok(match name {
        "COMPARE_EQUAL" => "=",
        "COMPARE_NOTEQUAL" => "<>",
        "COMPARE_LESSTHAN" => "<",
        "COMPARE_GREATERTHAN" => ">",
        "COMPARE_LESSTHANOREQUALTO" => "<=",
        "COMPARE_GREATERTHANOREQUALTO" => ">=",
        "COMPARE_DISTINCT_FROM" => "IS DISTINCT FROM",
        "COMPARE_NOT_DISTINCT_FROM" => "IS NOT DISTINCT FROM",
        _ => {
            return Err(Unsupported::from_construct(format!(
                "the expression {name}"
            )));
        }
    })
}

/// The name of a built-in function.
pub fn get_function_name(scalar: &Scalar) -> Result<&str> {
    match &*scalar.qname.path {
        [catalog, schema, name]
            if catalog == "system"
                && schema == "main"
                && scalar.named_arguments.is_empty()
                && scalar.function_data.lambda_expr.is_none() =>
        {
            Ok(name)
        }
        path => Err(create_function_error(
            path.last().map_or("", String::as_str),
        )),
    }
}

pub fn create_function_error(name: &str) -> Unsupported {
    Unsupported::from_construct(format!("the function {name}()"))
}

fn list_case_parts(scalar: &Scalar) -> impl Iterator<Item = &Scalar> {
    let checks = scalar.case_checks.iter();
    let parts = checks.flat_map(|check| [&check.when_expr, &check.then_expr]);
    parts.chain(scalar.else_expr.as_deref())
}

/// The operands that DuckDB evaluates only for some rows, or whose errors it catches.
fn list_conditional_parts(scalar: &Scalar) -> Vec<&Scalar> {
    match &*scalar.r#type {
        "OPERATOR_TRY" => Vec::from_iter(&scalar.children),
        "OPERATOR_COALESCE" => Vec::from_iter(scalar.children.iter().skip(1)),
        _ => Vec::from_iter(
            list_case_parts(scalar)
                .enumerate()
                .filter_map(|(index, part)| {
                    (index > 0 || part.r#type.starts_with("CONJUNCTION_")).then_some(part)
                }),
        ),
    }
}

impl Scope<'_> {
    pub fn convert_scalar(self, scalar: &Scalar) -> Expression {
        let expression =
            (self.try_convert_scalar(scalar)).unwrap_or_else(Expression::create_unsupported);
        match self.budget.charge_bytes(measure_expressions([&expression])) {
            Ok(()) => expression,
            Err(reason) => Expression::create_unsupported(reason),
        }
    }

    pub fn convert_scalars(self, scalars: &[Scalar]) -> Vec<Expression> {
        Vec::from_iter(scalars.iter().map(|scalar| self.convert_scalar(scalar)))
    }

    pub fn convert_orders(self, orders: &[json::Order]) -> Result<Vec<SortKey>> {
        let convert_order = |order: &json::Order| {
            let is_known = matches!(&*order.r#type, "ASCENDING" | "DESCENDING")
                && matches!(&*order.null_order, "NULLS FIRST" | "NULLS LAST");
            require_support(is_known, "an unresolved sort order")?;
            Ok(SortKey {
                expression: self.convert_scalar(&order.expression),
                is_descending: order.r#type == "DESCENDING",
                has_nulls_first: order.null_order == "NULLS FIRST",
            })
        };
        orders.iter().map(convert_order).collect()
    }

    /// DuckDB computes a column of the input for every row. Inlined, it may be skipped or caught.
    fn reads_fallible_column(self, scalar: &Scalar) -> bool {
        if scalar.r#type == "BOUND_REF" {
            return (self.columns.get(scalar.index)).is_some_and(Expression::may_fail);
        }
        (scalar.children.iter().chain(list_case_parts(scalar)))
            .any(|part| self.reads_fallible_column(part))
    }

    /// Converts `enclosed`, with `hole` instead of its value.
    fn convert_hole(self, hole: Hole, enclosed: &Scalar) -> Result<Expression> {
        let create_hole = |data_type| Expression::new(Kind::Hole(hole), data_type, []);
        if hole == Hole::Clock {
            // A macro, an alias or a column can have the name of a clock function.
            let signature = (
                get_function_name(enclosed)?,
                convert_type(&enclosed.return_type)?,
            );
            let is_clock = enclosed.children.is_empty() && CLOCK_FUNCTIONS.contains(&signature);
            require_support(is_clock, "another meaning of a clock function's name")?;
            return Ok(create_hole(DataType::TimestampTz).cast_to(&signature.1));
        }
        let value = self.convert_scalar(enclosed);
        match (&value.kind, &*value.arguments) {
            (Kind::Constant(Some(_)), []) => Ok(create_hole(value.data_type)),
            // A typed parameter is a cast of its text.
            (Kind::Cast, [text]) if matches!(text.kind, Kind::Constant(Some(_))) => {
                Ok(match value.data_type.is_temporal() {
                    true => create_hole(value.data_type),
                    false => create_hole(text.data_type.clone()).cast_to(&value.data_type),
                })
            }
            _ => Err(Unsupported::from_construct("a hole that is no constant")),
        }
    }

    fn try_convert_scalar(self, scalar: &Scalar) -> Result<Expression> {
        if let ("VALUE_CONSTANT", Some(constant)) = (&*scalar.r#type, &scalar.value) {
            return convert_constant(constant);
        }
        if let Some((hole, value)) = parse_marker(scalar) {
            return self.convert_hole(hole, value);
        }
        let skips_failure = |part: &Scalar| self.reads_fallible_column(part);
        require_support(
            !list_conditional_parts(scalar)
                .into_iter()
                .any(skips_failure),
            "a subquery's expression that can fail, in CASE, COALESCE or TRY",
        )?;
        let data_type = match scalar.r#type.starts_with("CONJUNCTION_") {
            // DuckDB does not serialize its type.
            true => DataType::Boolean,
            false => convert_type(&scalar.return_type)?,
        };
        let (mut arguments, data) = (
            self.convert_scalars(&scalar.children),
            &scalar.function_data,
        );
        let kind = match (&*scalar.r#type, &*arguments) {
            ("BOUND_REF", []) => {
                let column = self.columns.get(scalar.index).filter(|column| {
                    column.data_type == data_type || matches!(column.kind, Kind::Unsupported(_))
                });
                let create_error = || Unsupported::from_construct("a column whose type is unclear");
                return column.cloned().ok_or_else(create_error);
            }
            ("OPERATOR_CAST", [argument]) => {
                // A default cast ignores the session's time zone.
                let is_integer = |data_type: &DataType| matches!(data_type, DataType::Integer(_));
                require_support(
                    !data.is_default_cast
                        || argument.data_type == data_type
                        || is_integer(&argument.data_type),
                    "an internal cast",
                )?;
                match data.try_cast {
                    true => Kind::TryCast,
                    false => return Ok(argument.clone().cast_to(&data_type)),
                }
            }
            ("COMPARE_BETWEEN", [value, lower, upper]) => {
                let compare = |operator, bound: &Expression| {
                    Expression::create_condition(operator, value.clone(), bound.clone())
                };
                return Ok(Expression::create_condition(
                    "AND",
                    compare(if data.lower_inclusive { ">=" } else { ">" }, lower),
                    compare(if data.upper_inclusive { "<=" } else { "<" }, upper),
                ));
            }
            ("CONJUNCTION_AND", _) => Kind::Infix("AND"),
            ("CONJUNCTION_OR", _) => Kind::Infix("OR"),
            ("OPERATOR_IS_NULL", [_]) => Kind::Postfix("IS NULL"),
            ("OPERATOR_IS_NOT_NULL", [_]) => Kind::Postfix("IS NOT NULL"),
            ("COMPARE_IN", [_, _, ..]) => Kind::Membership("IN"),
            ("COMPARE_NOT_IN", [_, _, ..]) => Kind::Membership("NOT IN"),
            ("OPERATOR_NOT", [condition]) => {
                // DuckDB turns it into a bound, which can drop the 25th hour of a day.
                let is_zoned_date = |node: &Expression| {
                    matches!((&node.kind, &*node.arguments), (Kind::Cast, [input]) if input.data_type == DataType::TimestampTz)
                        && node.data_type == DataType::Date
                        && !node.is_constant()
                };
                require_support(
                    !condition.has_node(&is_zoned_date),
                    "NOT on the date of a TIMESTAMPTZ",
                )?;
                Kind::Keyword("NOT")
            }
            ("OPERATOR_COALESCE", _) => Kind::Keyword("COALESCE"),
            ("OPERATOR_TRY", [_]) => Kind::Keyword("TRY"),
            ("CASE_EXPR", []) => {
                arguments.extend(list_case_parts(scalar).map(|part| self.convert_scalar(part)));
                Kind::Case
            }
            ("BOUND_FUNCTION", _) => {
                let name = get_function_name(scalar)?;
                if arguments.is_empty() && CLOCK_FUNCTIONS.contains(&(name, data_type.clone())) {
                    let now = Kind::Time(self.now_microseconds);
                    return Ok(Expression::new(now, DataType::TimestampTz, []).cast_to(&data_type));
                }
                if !is_deterministic_function(name) || UNPRINTABLE_FUNCTIONS.contains(&name) {
                    return Err(create_function_error(name));
                }
                // Binding has named `date_part` after its part. That function would round the value.
                let is_nanosecond_part = scalar.positional_arguments == 2
                    && matches!(&*arguments, [value] if value.data_type == DataType::TimestampNanoseconds);
                require_support(!is_nanosecond_part, "date_part() of a TIMESTAMP_NS")?;
                Kind::Function(name.into())
            }
            (name, [_, _]) => Kind::Infix(get_comparison(name)?),
            (name, _) => {
                return Err(Unsupported::from_construct(format!(
                    "the expression {name}"
                )));
            }
        };
        Ok(Expression::new(kind, data_type, arguments))
    }
}
