//! DuckDB's tokenizer, parser and binder.

use std::borrow::Cow;
use std::ffi::CString;
use std::ops::Range;
use std::ptr::null_mut;

use libduckdb_sys::v2::*;
pub use libduckdb_sys::v2::{
    DUCKDB_V2_STATEMENT_TYPE as StatementType, DUCKDB_V2_TOKEN_TYPE as TokenType,
};
use pagelayer_engine_protocol::types::{EngineError, EngineResult};

use super::catalog::{TypedName, get_fields};
use super::error::check_code;
use super::{Connection, Owned, copy_string};

/// DuckDB's own limit, which it checks only after a parse has succeeded. A failing parse takes
/// memory that is quadratic in the depth, outside the memory limit: 2 GB for 5,000 parentheses.
const MAX_BRACKET_DEPTH: usize = 1000;
/// The same holds for consecutive `+` and `-` operators, and the costs of nested sequences add up.
const MAX_CONSECUTIVE_SIGN_COUNT: usize = 8;

pub struct Statement(Owned<_duckdb_v2_sql_statement>);

pub struct Signature {
    pub parameters: Vec<TypedName>,
    pub columns: Vec<TypedName>,
}

pub struct Token<'a> {
    pub token_type: TokenType,
    pub text: &'a str,
    pub range: Range<usize>,
}

impl Token<'_> {
    /// Whether this is the unquoted word or the operator `text`, in any case.
    pub fn is(&self, text: &str) -> bool {
        self.text.eq_ignore_ascii_case(text)
    }

    pub fn is_any(&self, texts: &[&str]) -> bool {
        texts.iter().any(|text| self.is(text))
    }
}

impl Signature {
    pub(super) fn may_return_interval(&self) -> bool {
        // A parameter's value can give a column another type than the binder has assumed.
        let depends_on_parameter = |name: &str| {
            !self.parameters.is_empty()
                && ["UNKNOWN", "NULL", "ANY"]
                    .iter()
                    .any(|word| name.contains(word))
        };
        (self.columns.iter().map(|column| &column.duckdb_type))
            .any(|name| name.contains("INTERVAL") || depends_on_parameter(name))
    }
}

impl Statement {
    pub(super) fn as_raw(&self) -> duckdb_v2_sql_statement_handle {
        self.0.handle
    }

    pub fn get_type(&self) -> EngineResult<StatementType> {
        // SAFETY: the statement is alive, and the zero value is a variant.
        unsafe { get!(duckdb_v2_sql_statement_get_type(self.0.handle)) }
    }

    pub fn get_text(&self) -> EngineResult<String> {
        // SAFETY: the statement owns the text.
        unsafe {
            Ok(copy_string(get!(duckdb_v2_sql_statement_get_text(
                self.0.handle
            ))?))
        }
    }

    pub fn get_parameter_names(&self) -> EngineResult<Vec<String>> {
        // SAFETY: the statement is alive.
        let count = unsafe { get!(duckdb_v2_sql_statement_get_parameter_count(self.0.handle)) }?;
        // DuckDB sorts all names in each call.
        let get_name = |index| -> EngineResult<String> {
            // SAFETY: the statement owns the names.
            unsafe {
                Ok(copy_string(get!(
                    duckdb_v2_sql_statement_get_parameter_name(self.0.handle, index)
                )?))
            }
        };
        // Positional parameters are in the order of their numbers, and cannot be mixed with named ones.
        if count > 2 && get_name(0)? == "1" && get_name(count - 1)? == count.to_string() {
            return Ok((1..=count).map(|number| number.to_string()).collect());
        }
        (0..count).map(get_name).collect()
    }
}

impl Connection {
    pub fn parse(&self, sql: &str) -> EngineResult<Vec<Statement>> {
        self.check_nesting(sql)?;
        let sql = CString::new(&*self.number_parameters(sql)).map_err(|error| {
            EngineError::invalid(format!(
                "the SQL has a NUL character at byte {}",
                error.nul_position()
            ))
        })?;
        let mut statements = Vec::new();
        // SAFETY: the iterator and each statement are owned.
        unsafe {
            let iterator = get!(duckdb_v2_parse_sql(self.as_raw(), sql.as_ptr(), false))?;
            let iterator = Owned::new(iterator, duckdb_v2_statement_iterator_destroy);
            loop {
                let statement = get!(duckdb_v2_statement_iterator_next(iterator.handle))?;
                if statement.is_null() {
                    return Ok(statements);
                }
                statements.push(Statement(Owned::new(
                    statement,
                    duckdb_v2_sql_statement_destroy,
                )));
            }
        }
    }

    /// `sql` with `$1`, `$2` and so on for its `?` markers, if it has a WINDOW clause. DuckDB would
    /// number the markers of that clause before those of the earlier clauses.
    pub fn number_parameters<'a>(&self, sql: &'a str) -> Cow<'a, str> {
        let is_keyword = |bytes: &[u8]| bytes.eq_ignore_ascii_case(b"window");
        if !sql.contains('?') || !sql.as_bytes().windows("window".len()).any(is_keyword) {
            return sql.into();
        }
        // The parser reports a malformed token.
        let tokens = self.tokenize(sql).unwrap_or_default();
        let (mut output, mut offset, mut marker_count) = (String::new(), 0, 0);
        for token in tokens {
            let has_number =
                || sql[token.range.end..].starts_with(|next: char| next.is_ascii_digit());
            match token.text {
                "$" => return sql.into(),
                "?" if has_number() => return sql.into(),
                "?" => {
                    marker_count += 1;
                    output += &format!("{} ${marker_count} ", &sql[offset..token.range.start]);
                    offset = token.range.end;
                }
                ";" => marker_count = 0,
                _ => {}
            }
        }
        (output + &sql[offset..]).into()
    }

    /// Refuses a text whose parse could exhaust the memory.
    pub fn check_nesting(&self, sql: &str) -> EngineResult<()> {
        let mut brackets = sql
            .bytes()
            .filter(|byte| matches!(byte, b'(' | b'[' | b'{'));
        let mut signs = sql.bytes().filter(|byte| matches!(byte, b'+' | b'-'));
        if brackets.nth(MAX_BRACKET_DEPTH).is_none()
            && signs.nth(MAX_CONSECUTIVE_SIGN_COUNT).is_none()
        {
            return Ok(());
        }
        let (mut depth, mut sign_count) = (0usize, 0);
        // The parser reports a malformed token.
        for token in self.tokenize(sql).unwrap_or_default() {
            match token.text {
                "(" | "[" | "{" => depth += 1,
                ")" | "]" | "}" => depth = depth.saturating_sub(1),
                _ => {}
            }
            sign_count = if token.is_any(&["+", "-"]) {
                sign_count + 1
            } else {
                0
            };
            if sign_count > MAX_CONSECUTIVE_SIGN_COUNT {
                return Err(EngineError::invalid(format!(
                    "the SQL exceeds the limit of {MAX_CONSECUTIVE_SIGN_COUNT} consecutive + and - operators at byte {}",
                    token.range.start
                )));
            }
            if depth > MAX_BRACKET_DEPTH {
                return Err(EngineError::invalid(format!(
                    "the SQL exceeds the limit of {MAX_BRACKET_DEPTH} nested brackets at byte {}",
                    token.range.start
                )));
            }
        }
        Ok(())
    }

    pub fn parse_one(&self, sql: &str) -> EngineResult<Statement> {
        let [statement] = self.parse(sql)?.try_into().map_err(|statements: Vec<_>| {
            EngineError::invalid(format!(
                "expected one statement, found {}",
                statements.len()
            ))
        })?;
        Ok(statement)
    }

    /// The tokens of `sql`, without comments and semicolons.
    pub fn tokenize<'a>(&self, sql: &'a str) -> EngineResult<Vec<Token<'a>>> {
        let mut tokens = Vec::new();
        // SAFETY: the iterator is owned, and the outputs are local variables.
        unsafe {
            let iterator = get!(duckdb_v2_tokenize_sql(self.as_raw(), &sql.into()))?;
            let iterator = Owned::new(iterator, duckdb_v2_token_iterator_destroy);
            loop {
                let (mut token_type, mut start) = (TokenType::DUCKDB_V2_TOKEN_TYPE_INVALID, 0);
                let length = get!(duckdb_v2_token_iterator_next(
                    iterator.handle,
                    &mut token_type,
                    &mut start
                ))?;
                let range = start as usize..(start + length) as usize;
                match token_type {
                    TokenType::DUCKDB_V2_TOKEN_TYPE_END_OF_INPUT => return Ok(tokens),
                    TokenType::DUCKDB_V2_TOKEN_TYPE_COMMENT
                    | TokenType::DUCKDB_V2_TOKEN_TYPE_TERMINATOR => {}
                    _ => {
                        let text = sql.get(range.clone()).ok_or_else(|| {
                            EngineError::invalid(format!(
                                "the token at byte {start} of the SQL splits a character"
                            ))
                        })?;
                        tokens.push(Token {
                            token_type,
                            text,
                            range,
                        });
                    }
                }
            }
        }
    }

    /// Binds without running. `None` if the statement expands into several, as PIVOT does.
    pub fn bind(&self, statement: &Statement) -> EngineResult<Option<Signature>> {
        let (mut columns, mut parameters, mut error_info) = (null_mut(), null_mut(), null_mut());
        // SAFETY: the handles are alive, and both schemas are owned.
        unsafe {
            let code = duckdb_v2_statement_bind(
                self.as_raw(),
                statement.as_raw(),
                &mut columns,
                &mut parameters,
                &mut error_info,
            );
            let [columns, parameters] =
                [columns, parameters].map(|schema| Owned::new(schema, duckdb_v2_schema_destroy));
            let result = check_code(code, error_info);
            if matches!(
                code,
                DUCKDB_V2_ERROR::DUCKDB_V2_ERROR_INPUT_METADATA_DEFERRED
                    | DUCKDB_V2_ERROR::DUCKDB_V2_ERROR_QUERY_PARAMETER_NOT_RESOLVED
            ) {
                return Ok(None);
            }
            result?;
            Ok(Some(Signature {
                parameters: get_fields(&parameters)?,
                columns: get_fields(&columns)?,
            }))
        }
    }
}
