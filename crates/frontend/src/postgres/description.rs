//! Checks that a prepared statement still returns the columns that its client was told.

use arrow::datatypes::{DataType, Field, Schema};

use super::casts::shorten_column_name;
use super::error::{Error, FEATURE_NOT_SUPPORTED, Result};
use super::tokens::{Token, TokenKind, find_symbol, strip_phrase, tokenize_sql};
use super::types::{Type, get_type_modifier};

pub fn check_columns(described: &Schema, actual: &Schema) -> Result<()> {
    // JDBC rounds a binary numeric to the scale of its description.
    let is_same_scale = |described_field: &Field, actual_field: &Field| {
        let modifier = get_type_modifier(described, described_field);
        modifier == -1
            || modifier == get_type_modifier(described, actual_field)
            || actual_field.data_type().is_null()
    };
    if described.fields().len() == actual.fields().len()
        && (described.fields().iter().zip(actual.fields())).all(|(described, actual)| {
            is_same_column(described, actual) && is_same_scale(described, actual)
        })
    {
        return Ok(());
    }
    // Drivers recognize this code, routine and message, and prepare the statement again.
    Err(Error {
        routine: Some("RevalidateCachedQuery"),
        ..Error::new(
            FEATURE_NOT_SUPPORTED,
            "cached plan must not change result type",
        )
    })
}

fn is_same_column(described: &Field, actual: &Field) -> bool {
    // An expression of a NULL parameter can lose its type, and NULL has one encoding in all types.
    (Type::from_field(described) == Type::from_field(actual)
        || *actual.data_type() == DataType::Null)
        && (shorten_column_name(described.name()) == shorten_column_name(actual.name())
            || is_same_expression(described.name(), actual.name()))
}

/// DuckDB names a column without an alias after its expression. That includes the cast of each
/// parameter, which depends on the value, or the constant that replaced it for the description.
fn is_same_expression(described: &str, actual: &str) -> bool {
    let (described, actual) = (tokenize_sql(described), tokenize_sql(actual));
    let (mut described, mut actual) = (&described[..], &actual[..]);
    while let ([described_token, ..], [actual_token, ..]) = (described, actual) {
        let ((described_operand, described_rest), (operand, rest)) =
            (split_operand(described), split_operand(actual));
        let is_constant =
            described_operand.is("null") || described_operand.kind == TokenKind::String;
        if matches!(operand.kind, TokenKind::Parameter(_))
            && (is_constant || described_operand.kind == operand.kind)
        {
            (described, actual) = (described_rest, rest);
        } else if described_token.text == actual_token.text
            && described_token.prefix == actual_token.prefix
        {
            (described, actual) = (&described[1..], &actual[1..]);
        } else {
            return false;
        }
    }
    described.is_empty() && actual.is_empty()
}

/// Splits off the first token, or a cast of a single token and returns that token.
fn split_operand<'t, 'a>(tokens: &'t [Token<'a>]) -> (&'t Token<'a>, &'t [Token<'a>]) {
    if let Some([operand, keyword, rest @ ..]) = strip_phrase(tokens, "cast (")
        && keyword.is("as")
        && let Some(end) = find_symbol(rest, ")")
    {
        return (operand, &rest[end + 1..]);
    }
    (&tokens[0], &tokens[1..])
}
