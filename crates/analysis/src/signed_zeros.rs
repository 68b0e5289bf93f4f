//! DuckDB 2.0.1 takes the constants 0.0 and -0.0 for one expression, and merges the filters that
//! differ only in them. Generated SQL brings together expressions that the client's SQL keeps apart.

use crate::data_type::DataType;
use crate::error::{Result, require_support};
use crate::expression::{Expression, Kind};
use crate::plan::Plan;

const MAX_CONSTANT_COUNT: usize = 1000;

pub fn has_float(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(child) => has_float(child),
        other => matches!(other, DataType::Float | DataType::Double),
    }
}

pub fn may_be_negative_zero(constant: &Expression) -> bool {
    match (&constant.kind, &*constant.arguments) {
        (Kind::Constant(text), _) => text.as_ref().is_some_and(|text| text.starts_with('-')),
        (Kind::Cast, [operand]) => !matches!(
            operand.data_type,
            DataType::Integer(_) | DataType::Decimal { .. } | DataType::Null
        ),
        _ => true,
    }
}

impl Plan {
    /// A query that returns a row if a constant expression is -0.0, or is a list with that item.
    /// `None` if there can be no such constant, or no other to confuse it with.
    pub fn get_negative_zero_sql(&mut self) -> Result<Option<String>> {
        let mut constants = Vec::new();
        self.visit_expressions(&mut |expression| {
            expression.visit_outermost(&Expression::is_constant, &mut |node| {
                if has_float(&node.data_type)
                    && constants.len() <= MAX_CONSTANT_COUNT
                    && !constants.contains(node)
                {
                    constants.push(node.clone());
                }
            });
        });
        if constants.len() < 2 || !constants.iter().any(may_be_negative_zero) {
            return Ok(None);
        }
        require_support(
            constants.len() <= MAX_CONSTANT_COUNT,
            "more than 1,000 floating-point constants",
        )?;
        let texts = (constants.iter().filter(|item| may_be_negative_zero(item)))
            .map(|constant| Ok(format!("(CAST({} AS VARCHAR))", constant.to_sql()?)));
        Ok(Some(format!(
            r"FROM (VALUES {}) AS constants(text) WHERE system.main.regexp_matches(text, '-0\.0\b')",
            Result::<Vec<_>>::from_iter(texts)?.join(", ")
        )))
    }
}
