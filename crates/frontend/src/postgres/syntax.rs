//! Runs sqlparser within limits that bound its time, memory and stack.

use sqlparser::dialect::Dialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

use super::error::{Error, PROGRAM_LIMIT_EXCEEDED, Result, SYNTAX_ERROR, contain_panic};

const MAX_SQL_BYTES: usize = 1 << 20;
/// The parser recurses for each join without a condition, outside its recursion limit.
const MAX_JOIN_COUNT: usize = 500;
/// A chain of operators is as deep as it is long, and visiting or dropping its syntax tree recurses.
const STACK_BYTES: usize = 64 << 20;

/// Each syntax tree must be created, used and dropped inside `function`.
pub fn run_on_large_stack<T>(function: impl FnOnce() -> Result<T>) -> Result<T> {
    stacker::grow(STACK_BYTES, || contain_panic(function))
}

/// It counts the parser's own tokens, because the port's tokenizer splits some texts differently.
pub fn create_parser<'a>(
    dialect: &'a dyn Dialect,
    sql: &str,
    max_token_count: usize,
) -> Result<Parser<'a>> {
    let create_limit_error = || {
        let message = format!(
            "the query exceeds {max_token_count} tokens, {MAX_SQL_BYTES} bytes or {MAX_JOIN_COUNT} joins, the limits of a query that this port translates"
        );
        Error::new(PROGRAM_LIMIT_EXCEEDED, message)
    };
    if sql.len() > MAX_SQL_BYTES {
        return Err(create_limit_error());
    }
    let tokens = (Tokenizer::new(dialect, sql).tokenize_with_location())
        .map_err(|error| Error::new(SYNTAX_ERROR, error))?;
    let count_tokens = |matches: fn(&Token) -> bool| {
        (tokens
            .iter()
            .filter(|item: &&TokenWithSpan| matches(&item.token)))
        .count()
    };
    let is_join =
        |token: &Token| matches!(token, Token::Word(word) if word.keyword == Keyword::JOIN);
    if count_tokens(|token| !matches!(token, Token::Whitespace(_))) > max_token_count
        || count_tokens(is_join) > MAX_JOIN_COUNT
    {
        return Err(create_limit_error());
    }
    Ok(Parser::new(dialect).with_tokens_with_locations(tokens))
}
