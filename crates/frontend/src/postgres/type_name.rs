//! Reads the target type of a cast.

use super::tokens::{Token, TokenKind, find_symbol, strip_phrase};
use super::types::{DEFINITIONS, Scalar, Type};

/// As in `(10, -2)`.
const MAX_MODIFIER_TOKEN_COUNT: usize = 4;

/// The name, `precision`, `varying`, the modifiers in parentheses, and both phrases on a time zone.
/// Only the brackets of an array can follow.
pub const MAX_TYPE_TOKEN_COUNT: usize = 3 + MAX_MODIFIER_TOKEN_COUNT + 2 + 6;

const ALIASES: [(&str, Scalar); 6] = [
    ("int", Scalar::Int4),
    ("float", Scalar::Float8),
    ("double", Scalar::Float8),
    ("decimal", Scalar::Numeric),
    ("dec", Scalar::Numeric),
    ("char", Scalar::Bpchar),
];

pub struct TypeName<'t, 'a> {
    pub scalar: Scalar,
    pub dimension_count: usize,
    /// The tokens between its parentheses, such as a precision.
    pub modifiers: &'t [Token<'a>],
    pub tokens: &'t [Token<'a>],
}

impl<'t, 'a> TypeName<'t, 'a> {
    /// `None` unless `tokens` start with the name of a PostgreSQL type.
    pub fn parse(tokens: &'t [Token<'a>]) -> Option<Self> {
        let (name, mut rest) = tokens.split_first()?;
        let mut scalar = (DEFINITIONS.iter())
            // Without quotes, `char` is not the catalog's one-byte type.
            .filter(|row| row.scalar != Scalar::Char)
            .flat_map(|row| [(row.name, row.scalar), (row.sql_name, row.scalar)])
            .chain(ALIASES)
            .find_map(|(text, scalar)| name.is(text).then_some(scalar))?;
        rest = strip_phrase(rest, "precision").unwrap_or(rest);
        if let Some(after) = strip_phrase(rest, "varying") {
            (scalar, rest) = (Scalar::Varchar, after);
        }
        let mut modifiers = &rest[..0];
        if let Some(inner) = strip_phrase(rest, "(") {
            let end = find_symbol(&inner[..inner.len().min(MAX_MODIFIER_TOKEN_COUNT + 1)], ")")?;
            (modifiers, rest) = (&inner[..end], &inner[end + 1..]);
        }
        rest = strip_phrase(rest, "without time zone").unwrap_or(rest);
        match (scalar, strip_phrase(rest, "with time zone")) {
            (Scalar::Time, Some(after)) => (scalar, rest) = (Scalar::TimeTz, after),
            (Scalar::Timestamp, Some(after)) => (scalar, rest) = (Scalar::TimestampTz, after),
            _ => {}
        }
        let mut dimension_count = 0;
        while let Some(after) = strip_phrase(rest, "[ ]") {
            (dimension_count, rest) = (dimension_count + 1, after);
        }
        // A fixed size, as in `FLOAT[3]`, or a qualified name makes it a type of DuckDB.
        let continues =
            |next: &Token| next.kind == TokenKind::Symbol && matches!(next.text, "[" | ".");
        (!rest.first().is_some_and(continues)).then(|| Self {
            scalar,
            dimension_count,
            modifiers,
            tokens: &tokens[..tokens.len() - rest.len()],
        })
    }

    /// `None` for an array of several dimensions.
    pub fn to_type(&self) -> Option<Type> {
        match self.dimension_count {
            0 => Some(Type::Scalar(self.scalar)),
            1 => Some(Type::Array(self.scalar)),
            _ => None,
        }
    }
}
