//! Replaces calls of PostgreSQL's date and time functions that DuckDB lacks with deterministic DuckDB
//! expressions, so that their results can be cached. A call without an exact translation is refused.
//!
//! It works on tokens, because the rest of the statement may use any of DuckDB's syntax.

mod formats;

use self::formats::{MAX_SQL_BYTES, translate_input_format, translate_to_char};
use super::error::{Error, FEATURE_NOT_SUPPORTED, PROGRAM_LIMIT_EXCEEDED, Result};
use super::tokens::{
    CLAUSE_KEYWORDS, Token, TokenKind, find_symbol, is_any, split_list, strip_phrase,
};

const FUNCTIONS: [&str; 4] = ["date_bin", "to_char", "to_date", "to_timestamp"];
const MAX_CALL_DEPTH: usize = 8;
const FIXED_UNITS: [&str; 7] = [
    "millisecond",
    "second",
    "minute",
    "min",
    "hour",
    "day",
    "week",
];

/// `None` if the statement has no such call.
pub fn translate_calls(tokens: &[Token]) -> Result<Option<String>> {
    let has_call = tokens.windows(2).any(|pair| is_call(&pair[0], &pair[1]));
    has_call.then(|| translate_tokens(tokens, 0)).transpose()
}

fn is_call(name: &Token, next: &Token) -> bool {
    next.text == "(" && FUNCTIONS.iter().any(|function| name.is(function))
}

fn translate_tokens(mut tokens: &[Token], call_depth: usize) -> Result<String> {
    let (mut output, mut previous) = (String::new(), "");
    let (mut bracket_depth, mut is_in_select_list) = (0, false);
    let ends_select_list = |token: &Token| is_any(Some(token), CLAUSE_KEYWORDS);
    while let Some((first, mut rest)) = tokens.split_first() {
        output += first.prefix;
        match strip_phrase(tokens, "pg_catalog .").unwrap_or(tokens) {
            // A call with another schema names a user's macro.
            [name, next, body @ ..] if previous != "." && is_call(name, next) => {
                let end = find_symbol(body, ")")
                    .ok_or_else(|| create_call_error(name, "a closing parenthesis"))?;
                rest = &body[end + 1..];
                let follows_comparison = matches!(previous, "<" | "=" | ">")
                    && !["=>", ":=", "->"]
                        .iter()
                        .any(|operator| output.trim_end().ends_with(operator));
                let is_bound = follows_comparison
                    && rest.first().is_none_or(|next| match next.kind {
                        TokenKind::Symbol => matches!(next.text, ")" | ","),
                        _ => !next.is("at"),
                    });
                let arguments = split_list(&body[..end]);
                output += &translate_call(name, &arguments, is_bound, call_depth)?;
                let starts_item = [",", "select", "distinct"]
                    .iter()
                    .any(|text| previous.eq_ignore_ascii_case(text));
                let ends_item = rest
                    .first()
                    .is_none_or(|next| next.is(",") || ends_select_list(next));
                if is_in_select_list && bracket_depth == 0 && starts_item && ends_item {
                    output += &format!(" AS {} ", name.to_value());
                }
            }
            _ => {
                output += first.text;
                bracket_depth += i32::from(matches!(first.text, "(" | "[" | "{"))
                    - i32::from(matches!(first.text, ")" | "]" | "}"));
                if bracket_depth == 0 {
                    is_in_select_list =
                        first.is("select") || (is_in_select_list && !ends_select_list(first));
                }
            }
        }
        if output.len() > MAX_SQL_BYTES {
            return Err(create_size_error());
        }
        (previous, tokens) = (first.text, rest);
    }
    Ok(output)
}

fn create_size_error() -> Error {
    let message = format!(
        "calls of {} can nest {MAX_CALL_DEPTH} deep and expand to {MAX_SQL_BYTES} bytes",
        FUNCTIONS.join(", ")
    );
    Error::new(PROGRAM_LIMIT_EXCEEDED, message)
}

fn create_call_error(name: &Token, expected: &str) -> Error {
    Error::new(
        FEATURE_NOT_SUPPORTED,
        format!("{}() needs {expected}", name.to_value()),
    )
}

fn get_literal(tokens: &[Token]) -> Option<String> {
    match tokens {
        [literal] => literal.to_string_value(),
        [literal, rest @ ..]
            if [": : text", ": : varchar"]
                .iter()
                .any(|cast| strip_phrase(rest, cast).is_some_and(<[_]>::is_empty)) =>
        {
            literal.to_string_value()
        }
        _ => None,
    }
}

/// `is_bound` says that the call is the whole right operand of a comparison.
fn translate_call(
    name: &Token,
    arguments: &[&[Token]],
    is_bound: bool,
    call_depth: usize,
) -> Result<String> {
    if call_depth == MAX_CALL_DEPTH {
        return Err(create_size_error());
    }
    let texts = arguments
        .iter()
        .map(|argument| translate_tokens(argument, call_depth + 1));
    let texts = Result::<Vec<_>>::from_iter(texts)?;
    let get_format = || {
        get_literal(arguments[1])
            .ok_or_else(|| create_call_error(name, "a string literal as its format"))
    };
    Ok(match (&*name.to_value(), &texts[..]) {
        ("date_bin", [stride, source, origin]) => {
            let origin = match arguments[2] {
                [token] if matches!(token.kind, TokenKind::String | TokenKind::Parameter(_)) => {
                    format!("cast_to_type({origin}, {source})")
                }
                _ => origin.clone(),
            };
            // PostgreSQL would convert two dates to TIMESTAMPTZ, and DuckDB would return a date.
            format!(
                "time_bucket({}, {source}, CASE WHEN typeof({source}) = 'DATE' AND typeof({origin}) = 'DATE' \
                THEN error('date_bin() needs a TIMESTAMP or a TIMESTAMPTZ, but has a DATE') ELSE {origin} END)",
                translate_stride(arguments[0], stride)
            )
        }
        ("to_char", [value, _]) => translate_to_char(value, &get_format()?)?,
        ("to_date", [text, _]) => format!(
            "CAST(strptime({text}, {}) AS DATE)",
            translate_input_format(&get_format()?)?
        ),
        ("to_timestamp", [text, _]) => {
            let format = get_format()?;
            // Superset's time filters. A TIMESTAMP compares with a TIMESTAMPTZ column in the session's
            // zone, and unlike a TIMESTAMPTZ it lets DuckDB prune a TIMESTAMP column.
            match is_bound
                && format == "YYYY-MM-DD HH24:MI:SS.US"
                && get_literal(arguments[0]).is_some()
            {
                true => format!("CAST({text} AS TIMESTAMP)"),
                false => format!(
                    "CAST(strptime({text}, {}) AS TIMESTAMPTZ)",
                    translate_input_format(&format)?
                ),
            }
        }
        _ => format!("{}({})", name.text, texts.join(",")),
    })
}

/// An interval of a fixed length. DuckDB would accept months, and refuse days with hours.
fn translate_stride(tokens: &[Token], sql: &str) -> String {
    let literal =
        get_literal(strip_phrase(tokens, "interval").unwrap_or(tokens)).unwrap_or_default();
    let is_simple = literal.split_once(' ').is_some_and(|(count, unit)| {
        count.parse::<u32>().is_ok() && FIXED_UNITS.contains(&unit.trim_end_matches('s'))
    });
    let stride = format!("CAST({sql} AS INTERVAL)");
    match is_simple {
        true => stride,
        false => format!(
            "CASE WHEN year({stride}) <> 0 OR month({stride}) <> 0 THEN error('the stride of date_bin() cannot contain months or years') \
            ELSE to_microseconds(epoch_us({stride})) END"
        ),
    }
}
