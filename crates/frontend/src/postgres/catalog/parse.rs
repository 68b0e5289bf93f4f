//! Parses a catalog query.

use sqlparser::ast::*;
use sqlparser::dialect::{Dialect, DuckDbDialect, PostgreSqlDialect};
use sqlparser::tokenizer::Token::EOF;

use crate::postgres::error::{Error, PROGRAM_LIMIT_EXCEEDED, Result, SYNTAX_ERROR};
use crate::postgres::syntax::create_parser;
use crate::postgres::tokens::{Token, TokenKind};

const MAX_TOKEN_COUNT: usize = 50_000;
const MAX_IDENTIFIER_BYTES: usize = 255;

pub fn check_identifiers(tokens: &[Token]) -> Result<()> {
    let is_long_name =
        |token: &Token| token.kind != TokenKind::String && token.text.len() > MAX_IDENTIFIER_BYTES;
    if tokens.iter().any(is_long_name) {
        let message =
            format!("a catalog query can have identifiers of {MAX_IDENTIFIER_BYTES} bytes");
        return Err(Error::new(PROGRAM_LIMIT_EXCEEDED, message));
    }
    Ok(())
}

/// Accepts PostgreSQL's syntax, or else DuckDB's.
pub fn parse_query(sql: &str) -> Result<Query> {
    let parse = |dialect: &dyn Dialect| {
        let mut parser = create_parser(dialect, sql, MAX_TOKEN_COUNT)?;
        let query = parser.parse_query();
        (query.and_then(|query| parser.expect_token(&EOF).map(|_| *query))).map_err(|error| {
            Error::new(
                SYNTAX_ERROR,
                format!("cannot parse the catalog query: {error}"),
            )
        })
    };
    parse(&PostgreSqlDialect {}).or_else(|error| parse(&DuckDbDialect {}).map_err(|_| error))
}

/// `SELECT name(arguments)`.
pub fn create_call_query(name: ObjectName, arguments: Vec<FunctionArg>) -> Box<Query> {
    let mut query = parse_query("SELECT f()").expect("the text is valid");
    if let SetExpr::Select(select) = &mut *query.body
        && let [SelectItem::UnnamedExpr(Expr::Function(function))] = &mut select.projection[..]
        && let FunctionArguments::List(list) = &mut function.args
    {
        (function.name, list.args) = (name, arguments);
    }
    Box::new(query)
}
