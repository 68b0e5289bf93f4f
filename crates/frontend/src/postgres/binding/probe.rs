//! Builds a *probe*: a variant of a statement that DuckDB binds to infer types, and never runs.
//!
//! DuckDB infers the type of a parameter that is compared with a typed expression. It infers none
//! in arithmetic, in `ANY`, in a row comparison or in a set operation, so the probe has a comparison
//! in place of those.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use sqlparser::ast::helpers::attached_token::AttachedToken;
use sqlparser::ast::{
    BinaryOperator, CaseWhen, Expr, InTarget, Value, visit_expressions, visit_expressions_mut,
};
use sqlparser::dialect::{Dialect, DuckDbDialect, PostgreSqlDialect};

use super::set_operations::Column;
use super::template::{Context, Template};
use crate::postgres::error::Result;
use crate::postgres::syntax::{create_parser, run_on_large_stack};
use crate::postgres::tokens::strip_phrase;
use crate::postgres::types::{Scalar, Type};

/// Bounds the depth of a syntax tree, which is cloned and dropped recursively.
const MAX_PARSED_TOKEN_COUNT: usize = 4000;
const MAX_COPIED_EXPRESSION_COUNT: usize = 32;
/// Stands for the `#` of DuckDB's positional column reference, which sqlparser lacks.
const POSITION_PREFIX: &str = "__pagelayer_position_";
/// Names that stand for the row of a set operation and for its number of columns, with the SQL that
/// sqlparser lacks. DuckDB folds `typeof` when it binds, so that number is a constant.
const ROW_EXPRESSIONS: [(&str, &str); 2] = [
    ("__pagelayer_row", "row(UNPACK(COLUMNS(*)))"),
    (
        "__pagelayer_column_count",
        "len(list_value(UNPACK(typeof(COLUMNS(*)))))",
    ),
];

/// The backend caches the description of a statement only if that reads no clock.
const CLOCKS: [(&str, &str); 3] = [
    ("now ( )", "CAST('epoch' AS TIMESTAMPTZ)"),
    ("current_timestamp", "CAST('epoch' AS TIMESTAMPTZ)"),
    ("current_date", "CAST('epoch' AS DATE)"),
];

pub struct Probe {
    /// `$N` stands for the slot with index N - 1.
    pub sql: String,
    /// The operator of each slot that is an operand of arithmetic.
    operators: BTreeMap<usize, BinaryOperator>,
    /// By the index of the slot. The operator of a typed slot is not replaced.
    is_untyped: Vec<bool>,
    /// By the index of the slot.
    is_untyped_column: Vec<bool>,
}

impl Probe {
    pub fn new(template: &Template) -> Result<Self> {
        run_on_large_stack(|| Ok(Self::build(template)))
    }

    fn build(template: &Template) -> Self {
        let tokens = &template.tokens;
        let mut texts = Vec::from_iter(tokens.iter().map(|token| token.text.to_owned()));
        for (index, slot) in template.slots.iter().enumerate() {
            texts[slot.token_index] = format!(" ${} ", index + 1);
            match (slot.context, slot.token_range.len()) {
                (Context::Array, 1) => texts[slot.token_index] = format!("(${})", index + 1),
                (Context::Array, _) => texts[slot.token_range.start - 1].clear(),
                _ => {}
            }
        }
        for index in 1..tokens.len() {
            for (phrase, constant) in CLOCKS {
                if let Some(rest) = strip_phrase(&tokens[index..], phrase)
                    && strip_phrase(rest, "(").is_none()
                    && !(tokens[index - 1].is(".") || tokens[index - 1].is("as"))
                {
                    texts[index..tokens.len() - rest.len()].fill(String::new());
                    texts[index] = constant.to_owned();
                }
            }
        }
        compare_set_columns(template, &mut texts);
        simplify_rows(template, &mut texts);
        let mut probe = Self {
            sql: (tokens.iter().zip(&texts))
                .flat_map(|(token, text)| [token.prefix, text])
                .collect(),
            operators: BTreeMap::new(),
            is_untyped: list_untyped_flags(template),
            is_untyped_column: list_column_flags(template),
        };
        let dialects: [&dyn Dialect; 2] = [&DuckDbDialect {}, &PostgreSqlDialect {}];
        let parse = |dialect: &&dyn Dialect| {
            let mut parser = create_parser(*dialect, &probe.sql, MAX_PARSED_TOKEN_COUNT).ok()?;
            parser.parse_statements().ok()?.pop()
        };
        if let Some(mut statement) = dialects.iter().find_map(parse) {
            let _ = visit_expressions_mut(&mut statement, |expression| {
                probe.rewrite_expression(expression);
                ControlFlow::<()>::Continue(())
            });
            probe.sql = statement.to_string();
        }
        probe.sql = probe.sql.replace(POSITION_PREFIX, "#");
        for (name, expression) in ROW_EXPRESSIONS {
            probe.sql = probe.sql.replace(name, expression);
        }
        probe
    }

    /// `template` has the SQL for which this probe was built, but its client may declare other types.
    pub fn is_valid_for(&self, template: &Template) -> bool {
        self.is_untyped == list_untyped_flags(template)
            && self.is_untyped_column == list_column_flags(template)
    }

    /// Whether the slot at `index` may have another type in the probe than in the statement.
    pub fn changes_type(&self, index: usize, context: Context) -> bool {
        context == Context::Array || self.operators.contains_key(&index)
    }

    fn get_slot_index(&self, expression: &Expr) -> Option<usize> {
        parse_placeholder(expression).filter(|index| self.is_untyped.get(*index) == Some(&true))
    }

    /// Gives each slot in the row `target` the type of the same field of the row `source`.
    fn unify_rows(&self, source: &Expr, target: &mut Expr) {
        if let (Expr::Tuple(sources), Expr::Tuple(targets)) = (source, target) {
            for (source, target) in sources.iter().zip(targets) {
                if self.get_slot_index(target).is_some() && is_small(source) {
                    *target = unify_types(source.clone(), take_expression(target));
                } else {
                    self.unify_rows(source, target);
                }
            }
        }
    }

    fn rewrite_expression(&mut self, expression: &mut Expr) {
        use BinaryOperator::*;
        match expression {
            Expr::BinaryOp {
                left,
                op: operator @ (Plus | Minus | Multiply | Divide | Modulo | DuckIntegerDivide),
                right,
            } => {
                let (index, slot, other) =
                    match (self.get_slot_index(left), self.get_slot_index(right)) {
                        (_, Some(index)) => (index, right, left),
                        (Some(index), _) => (index, left, right),
                        _ => return,
                    };
                for index in self.get_slot_index(other).into_iter().chain([index]) {
                    self.operators.insert(index, operator.clone());
                }
                // A difference of two dates or timestamps has another type than its operands.
                if *operator == Minus && is_small(other) {
                    **slot = unify_types((**other).clone(), take_expression(slot));
                } else {
                    *expression = unify_types(take_expression(other), take_expression(slot));
                }
            }
            Expr::BinaryOp { left, right, .. }
            | Expr::IsDistinctFrom(left, right)
            | Expr::IsNotDistinctFrom(left, right) => {
                self.unify_rows(left, right);
                self.unify_rows(right, left);
            }
            Expr::In {
                expr: row,
                target: InTarget::List(list),
                ..
            } => {
                list.iter_mut().for_each(|item| self.unify_rows(row, item));
                list.iter()
                    .take(1)
                    .for_each(|item| self.unify_rows(item, row));
            }
            _ => {}
        }
    }

    /// The type that PostgreSQL gives the slot at `index`, if DuckDB infers `inferred` for it.
    pub fn convert_type(&self, index: usize, context: Context, inferred: Type) -> Type {
        use BinaryOperator::{Divide, Multiply, Plus};
        use Scalar::*;
        let Type::Scalar(scalar) = inferred else {
            return inferred;
        };
        match (self.operators.get(&index), scalar) {
            _ if context == Context::Array => Type::Array(scalar),
            (Some(Multiply | Divide), Interval) => Type::Scalar(Float8),
            (Some(Plus), Time | TimeTz | Timestamp | TimestampTz) => Type::Scalar(Interval),
            (Some(Plus), Date) => Type::Scalar(Int4),
            _ => inferred,
        }
    }
}

/// Replaces each untyped column by NULL, and compares its slot with the operation's result column.
fn compare_set_columns(template: &Template, texts: &mut [String]) {
    let mut enclosures = Vec::new();
    for operation in &template.set_operations {
        let mut conditions = Vec::new();
        for (token_index, column) in &operation.values {
            let index = (template.slots).binary_search_by_key(token_index, |slot| slot.token_index);
            let Some(index) =
                (index.ok()).filter(|index| template.slots[*index].is_untyped_column())
            else {
                continue;
            };
            texts[*token_index] = " NULL ".to_owned();
            let column = match column {
                Column::Position(position) => format!("{POSITION_PREFIX}{position}"),
                Column::Alias(alias_index) => template.tokens[*alias_index].text.to_owned(),
                Column::FromEnd(count) => {
                    let [(row, _), (column_count, _)] = ROW_EXPRESSIONS;
                    format!("struct_extract_at({row}, {column_count} - {count})")
                }
                Column::Unknown => continue,
            };
            conditions.push(format!("${} = {column}", index + 1));
        }
        if !conditions.is_empty() {
            enclosures.push((&operation.range, conditions.join(" AND ")));
        }
    }
    for (range, condition) in enclosures {
        texts[range.start].insert_str(0, "SELECT * FROM (");
        texts[range.end - 1] += &format!(") AS __pagelayer_branches WHERE {condition}");
    }
}

/// Removes the keyword ROW, and the later rows of an IN list that have no slot to infer.
fn simplify_rows(template: &Template, texts: &mut [String]) {
    for index in &template.compared_rows.keyword_indexes {
        texts[*index].clear();
    }
    let sources = BTreeSet::from_iter(
        (template.slots.iter().enumerate())
            .filter(|(index, slot)| {
                let has_own_type = slot.context != Context::RowField || slot.value.is_string();
                has_own_type && template.get_type_source(*index) == *index
            })
            .map(|(_, slot)| slot.token_index),
    );
    let positions = template.compared_rows.fields.values().flatten();
    for range in
        BTreeSet::from_iter(positions.map(|field| (field.row_range.start, field.row_range.end)))
    {
        let range = range.0..range.1;
        if template.tokens[range.start].is(",") && sources.range(range.clone()).next().is_none() {
            texts[range].fill(String::new());
        }
    }
}

fn list_column_flags(template: &Template) -> Vec<bool> {
    Vec::from_iter(template.slots.iter().map(|slot| slot.is_untyped_column()))
}

fn parse_placeholder(mut expression: &Expr) -> Option<usize> {
    while let Expr::Nested(inner) = expression {
        expression = inner;
    }
    let Expr::Value(value) = expression else {
        return None;
    };
    let Value::Placeholder(text) = &value.value else {
        return None;
    };
    text.strip_prefix('$')?
        .parse::<usize>()
        .ok()?
        .checked_sub(1)
}

fn take_expression(expression: &mut Expr) -> Expr {
    std::mem::replace(expression, Expr::value(Value::Null))
}

/// Without this limit, copies of copies would grow exponentially.
fn is_small(expression: &Expr) -> bool {
    let mut count = 0;
    let flow = visit_expressions(expression, |_| {
        count += 1;
        if count > MAX_COPIED_EXPRESSION_COUNT {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    });
    flow.is_continue()
}

/// An expression with the type of `typed`, in which DuckDB infers that type for `slot`.
fn unify_types(typed: Expr, slot: Expr) -> Expr {
    Expr::Case {
        case_token: AttachedToken::empty(),
        end_token: AttachedToken::empty(),
        operand: None,
        conditions: vec![CaseWhen {
            condition: Expr::value(Value::Boolean(true)),
            result: slot,
        }],
        else_result: Some(Box::new(typed)),
    }
}

fn list_untyped_flags(template: &Template) -> Vec<bool> {
    Vec::from_iter(template.slots.iter().map(|slot| slot.value.is_string()))
}
