//! Gives PostgreSQL's meaning to the casts and literals that drivers generate, where DuckDB's differs.
//! All other text stays as it is. docs/guide/postgres.md lists the cases.

use std::cell::Cell;
use std::ops::Range;

use super::error::{Error, FEATURE_NOT_SUPPORTED, PROGRAM_LIMIT_EXCEEDED, Result};
use super::input::convert_text;
use super::parameters::Parameter;
use super::tokens::{
    Token, TokenKind, find_symbol, is_any, join_tokens, strip_phrase, tokenize_sql,
};
use super::type_name::{MAX_TYPE_TOKEN_COUNT, TypeName};
use super::types::{Scalar, Type};

/// Bounds the copying of operands, which is quadratic in the depth of nested casts.
const MAX_REWRITTEN_BYTES: usize = 64 << 20;

/// The body of a lambda that converts `_value` like a cast to NUMERIC without a precision. DuckDB
/// folds `typeof` when it plans, so the operand's type takes no separate call to find.
/// An integer or a DECIMAL keeps its scale. DOUBLE has 15 significant digits and FLOAT 6, as in
/// PostgreSQL. They go through text, because DuckDB's direct cast adds digits.
const TO_NUMERIC: &str = "CASE typeof(_value) \
    WHEN 'DOUBLE' THEN cast_to_type(printf('%.15g', _value::DOUBLE), #) \
    WHEN 'FLOAT' THEN cast_to_type(printf('%.6g', _value::DOUBLE), #) ELSE # END";
/// Replaces `#` in [`TO_NUMERIC`], with `@` for the type of a float or a text. DuckDB computes with
/// 18 digits unless an operand has more, so the sum has at least 20 before the point. It has no
/// more than it needs, because a common type with another decimal has only 38 digits in all.
const TO_DECIMAL: &str = "coalesce(replace_type(replace_type(replace_type(replace_type(_value, \
    NULL::FLOAT, NULL::TEXT), NULL::DOUBLE, NULL::TEXT), NULL::JSON, NULL::TEXT), \
    NULL::TEXT, NULL::@), NULL::DECIMAL(1, 0)) + 0::DECIMAL(19, 0)";
const REDUCED_SCALE_MESSAGE: &str = "a product of casts to numeric needs more than 38 digits: give the casts a precision and a scale, or cast the product instead";

/// The decimal places of a floating-point or text value that is cast to NUMERIC without a precision.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FloatScale {
    /// 18 places.
    Full,
    /// 9 places, which leave room for a product. The cast fails if the value has more.
    Reduced,
}

pub struct RewrittenSql {
    pub sql: String,
    /// Whether it has a decimal whose type this port has chosen.
    pub has_numeric_cast: bool,
}

/// The keywords that can precede a parenthesis or a bracket without being its function or its list.
const KEYWORDS: &str = "all and any asymmetric between both by case distinct else escape for from \
    glob having ilike in leading like limit not offset on or placing qualify returning select some \
    symmetric then to trailing using values when where zone";

/// DuckDB interpolates a DECIMAL argument of these without further decimal places.
const INTERPOLATING_FUNCTIONS: &str = "median mad quantile_cont";
/// The body of a lambda that converts a DECIMAL `_value` to DOUBLE, and keeps every other type.
const DECIMAL_TO_DOUBLE: &str = "struct_extract_at(row(_value, TRY_CAST(_value AS DOUBLE)), \
    CASE WHEN starts_with(typeof(_value), 'DECIMAL') THEN 2 ELSE 1 END)";

struct Rewriter<'t, 'a> {
    tokens: &'t [Token<'a>],
    /// For a `)`, a `]` or an `END`, the index of the token that opens it.
    opening_indexes: Vec<Option<usize>>,
    /// The replaced ranges of `tokens`, in order and without overlap.
    edits: Vec<(Range<usize>, String)>,
    float_scale: FloatScale,
    has_numeric_cast: Cell<bool>,
    /// Whether the statement has a cast to NUMERIC without a precision, in any of its queries.
    has_bare_cast: bool,
}

pub fn rewrite_casts(sql: String, float_scale: FloatScale) -> Result<RewrittenSql> {
    let tokens = &tokenize_sql(&sql)[..];
    let mut rewriter = Rewriter {
        tokens,
        opening_indexes: vec![None; tokens.len()],
        edits: Vec::new(),
        float_scale,
        has_numeric_cast: Cell::new(false),
        has_bare_cast: (1..tokens.len()).any(|index| starts_bare_numeric(tokens, index)),
    };
    let (mut open_indexes, mut rewritten_bytes) = (Vec::<usize>::new(), 0);
    for (index, token) in tokens.iter().enumerate() {
        let is_keyword = |word| {
            token.is(word)
                && (index == 0 || !(tokens[index - 1].is(".") || tokens[index - 1].is("as")))
        };
        let mut edit = None;
        if matches!(token.text, "(" | "[") || is_keyword("case") {
            open_indexes.push(index);
        } else if matches!(token.text, ")" | "]") {
            rewriter.opening_indexes[index] = open_indexes.pop();
            edit = rewriter.rewrite_interpolation(index);
        } else if is_keyword("end") {
            rewriter.opening_indexes[index] = open_indexes.pop_if(|open| tokens[*open].is("case"));
        } else if (rewriter.edits.last()).is_none_or(|(range, _)| range.end <= index) {
            edit = rewriter.create_edit(index, open_indexes.last().copied())?;
        }
        if let Some((range, text)) = edit {
            rewritten_bytes += text.len();
            if rewritten_bytes > MAX_REWRITTEN_BYTES {
                let message = format!(
                    "the statement's casts expand to more than {MAX_REWRITTEN_BYTES} bytes"
                );
                return Err(Error::new(PROGRAM_LIMIT_EXCEEDED, message));
            }
            rewriter
                .edits
                .truncate(rewriter.count_edits_before(range.start));
            rewriter.edits.push((range, text));
        }
    }
    let has_numeric_cast = rewriter.has_numeric_cast.get();
    let sql = match rewriter.edits.is_empty() {
        true => sql,
        false => rewriter.format_range(0..tokens.len()),
    };
    Ok(RewrittenSql {
        sql,
        has_numeric_cast,
    })
}

impl Rewriter<'_, '_> {
    fn count_edits_before(&self, index: usize) -> usize {
        self.edits.partition_point(|(range, _)| range.start < index)
    }

    /// The text of `range`, with its edits.
    fn format_range(&self, range: Range<usize>) -> String {
        let mut edits = self.edits[self.count_edits_before(range.start)..]
            .iter()
            .peekable();
        let (mut output, mut index) = (String::new(), range.start);
        while index < range.end {
            output += self.tokens[index].prefix;
            if let Some((replaced, text)) = edits.next_if(|(replaced, _)| replaced.start == index) {
                output.extend([" ", text, " "]);
                index = replaced.end;
            } else {
                output += self.tokens[index].text;
                index += 1;
            }
        }
        output
    }

    /// Whether `phrase` ends directly before the token at `index`.
    fn follows(&self, index: usize, phrase: &str) -> bool {
        (index.checked_sub(phrase.split(' ').count()))
            .is_some_and(|start| strip_phrase(&self.tokens[start..], phrase).is_some())
    }

    /// The edit for the `::`, the `AS`, the typed literal or the number at `index`, inside the bracket at `open_index`.
    fn create_edit(
        &mut self,
        index: usize,
        open_index: Option<usize>,
    ) -> Result<Option<(Range<usize>, String)>> {
        let (token, rest) = (&self.tokens[index], &self.tokens[index + 1..]);
        if (self.tokens[..index].last()).is_some_and(|previous| previous.is("interval"))
            || strip_phrase(rest, ": : interval").is_some()
        {
            check_interval_literal(token)?;
        }
        let (range, operand, target, function);
        if token.is(":")
            && let Some(name) = strip_phrase(rest, ":").and_then(TypeName::parse)
            && needs_rewrite(&name, &self.tokens[..index])
            && let Some(start) = self.find_operand_start(index)
        {
            (range, operand) = (start..index + 2 + name.tokens.len(), start..index);
            (target, function) = (name, "CAST");
        } else if token.is("as")
            && let Some(open) = open_index
            && (self.follows(open, "cast") || self.follows(open, "try_cast"))
            && let Some(name) = TypeName::parse(rest)
            && needs_rewrite(&name, &self.tokens[..index])
            && strip_phrase(&rest[name.tokens.len()..], ")").is_some()
        {
            (range, operand) = (open - 1..index + 2 + name.tokens.len(), open + 1..index);
            (target, function) = (name, self.tokens[open - 1].text);
        } else if token.kind == TokenKind::Word
            && (rest.iter().take(MAX_TYPE_TOKEN_COUNT))
                .any(|next| next.kind == TokenKind::String || next.is("["))
            && !is_any(self.tokens[..index].last(), ". : as")
            && let Some(name) = TypeName::parse(&self.tokens[index..])
            && name.scalar != Scalar::Interval
            && let end = index + name.tokens.len() + 1
            && (self.tokens.get(end - 1)).is_some_and(|text| text.kind == TokenKind::String)
            && needs_rewrite(&name, &self.tokens[..end])
        {
            (range, operand) = (index..end, end - 1..end);
            (target, function) = (name, "CAST");
        } else {
            return Ok(self.rewrite_decimal_literal(index));
        }
        let text = self.rewrite_cast(function, &range, operand, &target)?;
        Ok(text.map(|text| (range, text)))
    }

    /// If the bracket at `close_index` ends a percentile, whose argument may come from a bare cast to
    /// NUMERIC, converts a decimal argument to DOUBLE, as PostgreSQL does.
    fn rewrite_interpolation(&self, close_index: usize) -> Option<(Range<usize>, String)> {
        let open_index = self.opening_indexes[close_index].filter(|_| self.has_bare_cast)?;
        let (caller, mut start) = (self.tokens[..open_index].last(), open_index + 1);
        let is_percentile = self.follows(start + 2, ") within group ( order by")
            && (self.opening_indexes[open_index - 3])
                .is_some_and(|open| self.follows(open, "percentile_cont"));
        if is_percentile {
            start += 2;
        } else if !is_any(caller, INTERPOLATING_FUNCTIONS) {
            return None;
        }
        start += usize::from(is_any(self.tokens.get(start), "distinct all"));
        let arguments = self.tokens.get(start..close_index)?;
        let lengths =
            [",", "asc", "desc", "nulls", "order"].map(|word| find_symbol(arguments, word));
        let end = start
            + lengths
                .into_iter()
                .flatten()
                .min()
                .unwrap_or(arguments.len());
        // An edit can only replace the last edits, so it includes the other arguments.
        (start < end).then(|| {
            let (argument, rest) = (
                self.format_range(start..end),
                self.format_range(end..close_index),
            );
            (
                start..close_index,
                format_lambda_call(&argument, DECIMAL_TO_DOUBLE, 0) + &rest,
            )
        })
    }

    /// Python's Decimal and Java's BigDecimal print as `1.5E-7`, which is a DOUBLE to DuckDB.
    /// `index` is that of the token that ends with the `E`.
    fn rewrite_decimal_literal(&self, index: usize) -> Option<(Range<usize>, String)> {
        let digits = self.tokens[index].text.strip_suffix('E')?;
        if !digits.starts_with(|first: char| first.is_ascii_digit())
            || self.tokens.len() < index + 3
        {
            return None;
        }
        let range = self.find_number_start(index + 2)?..index + 3;
        let text = self.format_range(range.clone());
        let value = Parameter::decode(Some(Type::Scalar(Scalar::Numeric)), text.as_bytes(), false)?;
        let is_decimal = value.get_duckdb_type().ok()??.starts_with("DECIMAL");
        let cast = value.format_cast(&value.format_literal()).ok()?;
        (is_decimal && range.start <= index).then(|| {
            self.has_numeric_cast.set(true);
            (range, cast)
        })
    }

    /// A number is several tokens, such as `1`, `.`, `5e`, `-` and `7`. The last is at `index`.
    fn find_number_start(&self, index: usize) -> Option<usize> {
        (index.saturating_sub(4)..=index).find(|start| {
            let tokens = &self.tokens[*start..=index];
            tokens[0]
                .text
                .starts_with(|first: char| first.is_ascii_digit() || first == '.')
                && tokens[1..].iter().all(|token| token.prefix.is_empty())
                && String::from_iter(tokens.iter().map(|token| token.text))
                    .parse::<f64>()
                    .is_ok()
        })
    }

    /// The start of the operand of the `::` at `end`. No operator binds more tightly than `::`, so
    /// the operand is one term with its calls, subscripts, fields and earlier casts.
    fn find_operand_start(&self, mut end: usize) -> Option<usize> {
        loop {
            let last = end.checked_sub(1)?;
            if let Some((literal, _)) = self.edits.last()
                && literal.end == end
                && self.tokens[last].kind == TokenKind::String
            {
                return Some(literal.start);
            }
            let start = (self.opening_indexes[last])
                .or_else(|| self.find_number_start(last))
                .unwrap_or(last);
            let first = &self.tokens[start];
            if start == last && first.kind == TokenKind::Symbol {
                return None;
            }
            let Some(previous) = start.checked_sub(1).map(|index| &self.tokens[index]) else {
                return Some(start);
            };
            let follows_name = previous.kind == TokenKind::QuotedIdentifier
                || (previous.kind == TokenKind::Word
                    && !KEYWORDS.split(' ').any(|word| previous.is(word)));
            let follows_call = previous.is(")") && !self.ends_distinct_on(start - 1);
            let is_suffix = match first.text {
                "(" => follows_name,
                "[" => {
                    follows_name
                        || follows_call
                        || previous.is("]")
                        || matches!(previous.kind, TokenKind::String | TokenKind::Parameter(_))
                }
                _ if first.kind == TokenKind::String => {
                    TypeName::parse(&self.tokens[start - 1..]).is_some()
                }
                _ => {
                    previous.is("over")
                        || [
                            ") over",
                            ") filter",
                            ") within",
                            "within group",
                            "double precision",
                            "character varying",
                        ]
                        .iter()
                        .any(|phrase| self.follows(start + 1, phrase))
                }
            };
            end = if is_suffix {
                start
            } else if previous.is(".") {
                start - 1
            } else if self.follows(start, ": :") {
                start - 2
            } else if self.follows(end, "with time zone") || self.follows(end, "without time zone")
            {
                end - 3
            } else {
                return Some(start);
            };
        }
    }

    fn ends_distinct_on(&self, index: usize) -> bool {
        self.opening_indexes[index].is_some_and(|open| self.follows(open, "distinct on"))
    }

    /// The replacement of the cast in `range`. `function` is CAST or TRY_CAST.
    fn rewrite_cast(
        &self,
        function: &str,
        range: &Range<usize>,
        mut operand: Range<usize>,
        target: &TypeName,
    ) -> Result<Option<String>> {
        let (whole_operand, is_typed_literal) = (operand.clone(), operand.end == range.end);
        while operand.len() > 2
            && self.tokens[operand.start].is("(")
            && self.opening_indexes[operand.end - 1] == Some(operand.start)
        {
            operand = operand.start + 1..operand.end - 1;
        }
        let tokens = &self.tokens[operand.clone()];
        let is_bare_numeric = target.scalar == Scalar::Numeric && target.modifiers.is_empty();
        let literal = match tokens {
            [token] if token.kind == TokenKind::String => token.to_string_value(),
            _ if is_bare_numeric
                && tokens.last().is_some_and(|last| {
                    last.text.starts_with(|first: char| first.is_ascii_digit())
                }) =>
            {
                Some(self.format_range(operand))
            }
            _ => None,
        };
        let value = (literal.zip(target.to_type()))
            .and_then(|(text, target)| Parameter::decode(Some(target), text.as_bytes(), false));
        let text = match &value {
            Some(value) => value.format_literal(),
            None if has_other_meaning(target) => self.format_range(whole_operand),
            None => return Ok(None),
        };
        let format_cast = |name: &str| {
            format!(
                "{function}({text} AS {name}{})",
                "[]".repeat(target.dimension_count)
            )
        };
        let format_truncation = |length: &str| match target.dimension_count {
            0 => format!("left({}, {length})", format_cast("VARCHAR")),
            count => format_lambda_call(
                &format_cast("VARCHAR"),
                &format!("left(_value, {length})"),
                count,
            ),
        };
        let rest = &self.tokens[range.end..];
        let is_divided = (self.follows(range.start, "/")
            && !self.follows(range.start, "/ /")
            && strip_phrase(rest, ":").is_none())
            || (strip_phrase(rest, "/").is_some() && strip_phrase(rest, "/ /").is_none());
        if is_bare_numeric && !is_divided {
            self.has_numeric_cast.set(true);
        }
        Ok(Some(match (target.scalar, target.modifiers, &value) {
            (Scalar::Numeric, [], Some(value)) => value.format_cast(&text)?,
            (Scalar::Numeric, [], _) if is_decimal_parameter(tokens) => text,
            // DuckDB's `/` converts its operands to DOUBLE.
            (Scalar::Numeric, [], _) if is_divided => format_cast("DOUBLE"),
            (Scalar::Numeric, [], _) => {
                format_numeric_cast(function, &text, target.dimension_count, self.float_scale)
            }
            (Scalar::Float8, [], _) => format_cast("DOUBLE"),
            (Scalar::Jsonb, ..) => format_cast("JSON"),
            (Scalar::Varchar | Scalar::Bpchar, [length], _) => format_truncation(length.text),
            (Scalar::Bpchar, [], _) if has_other_meaning(target) && !is_typed_literal => {
                format_truncation("1")
            }
            _ => format!("{function}({text} AS {})", join_tokens(target.tokens)),
        }))
    }
}

fn check_interval_literal(token: &Token) -> Result<()> {
    match token.to_string_value() {
        Some(text) if convert_text(Scalar::Interval, &text).is_none() => Err(Error::new(
            FEATURE_NOT_SUPPORTED,
            format!(
                "DuckDB would ignore the words after the clock time of the interval '{text:.100}'"
            ),
        )),
        _ => Ok(()),
    }
}

/// Whether the target type of a cast to NUMERIC without a precision starts at `index`.
fn starts_bare_numeric(tokens: &[Token], index: usize) -> bool {
    is_any(tokens.get(index - 1), ": as")
        && is_any(tokens.get(index), "numeric decimal dec")
        && !is_any(tokens.get(index + 1), "(")
        && (tokens[index - 1].is(":") || is_any(tokens.get(index + 1), ") ["))
}

/// Whether a cast to `target` of the operand that ends `preceding` may have another meaning to DuckDB.
fn needs_rewrite(target: &TypeName, preceding: &[Token]) -> bool {
    let has_other_format = || {
        let text = preceding
            .iter()
            .rfind(|token| !token.is(")"))?
            .to_string_value()?;
        let literal = Parameter::from_untyped_text(text);
        Some(literal.convert_to(target.to_type()?)?.format_literal() != literal.format_literal())
    };
    has_other_meaning(target) || has_other_format() == Some(true)
}

fn has_other_meaning(name: &TypeName) -> bool {
    match (name.scalar, name.modifiers) {
        (Scalar::Numeric | Scalar::Jsonb, []) | (Scalar::Varchar | Scalar::Bpchar, [_]) => true,
        (Scalar::Float8, []) => name.tokens[0].is("float"),
        // Unlike `bpchar`, `char` and `character` have the length 1.
        (Scalar::Bpchar, []) => !name.tokens[0].is("bpchar"),
        _ => false,
    }
}

/// DuckDB names a column without an alias after its expression, and that of a cast to NUMERIC is long.
pub fn shorten_column_name(name: &str) -> &str {
    if name.contains("replace_type(_value,") {
        "numeric"
    } else if name.contains('$') && (name.contains("~~") || name.contains("like_escape(")) {
        // The value of a pattern's parameter decides which of the two the name has.
        "?column?"
    } else if name.contains("TRY_CAST(_value AS DOUBLE)") {
        name.split('(')
            .find(|part| !part.is_empty())
            .unwrap_or(name)
    } else {
        name
    }
}

/// Whether `tokens` are what [`Parameter::format_cast`] writes for an exact number or an array of them.
fn is_decimal_parameter(tokens: &[Token]) -> bool {
    let name = strip_phrase(tokens, "cast (")
        .and_then(|rest| strip_phrase(rest.get(1..)?, "as"))
        .and_then(TypeName::parse);
    name.is_some_and(|name| name.scalar == Scalar::Numeric && name.tokens.len() + 5 == tokens.len())
}

fn format_numeric_cast(
    function: &str,
    operand: &str,
    dimension_count: usize,
    float_scale: FloatScale,
) -> String {
    let format_body = |float_type| {
        let body = TO_NUMERIC.replace('#', &TO_DECIMAL.replace('@', float_type));
        match function.eq_ignore_ascii_case("try_cast") {
            true => format!("try({body})"),
            false => body,
        }
    };
    let mut body = format_body("DECIMAL(38, 18)");
    if float_scale == FloatScale::Reduced {
        let reduced = format_body("DECIMAL(29, 9)");
        body = format!(
            "CASE WHEN {body} <> {reduced} THEN error('{REDUCED_SCALE_MESSAGE}') ELSE {reduced} END"
        );
    }
    format_lambda_call(operand, &body, dimension_count)
}

/// Applies `body` to `operand`, or to each item of an array. It evaluates `operand` once.
fn format_lambda_call(operand: &str, body: &str, dimension_count: usize) -> String {
    match dimension_count.checked_sub(1) {
        None => format!("list_transform([{operand}], lambda _value: {body})[1]"),
        Some(inner_count) => format!(
            "list_transform({operand}, lambda _value: {}{body}{})",
            "list_transform(_value, lambda _value: ".repeat(inner_count),
            ")".repeat(inner_count)
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rewrite_without_spaces(sql: &str) -> String {
        let rewritten = rewrite_casts(sql.to_owned(), FloatScale::Full).unwrap();
        rewritten.sql.replace(' ', "")
    }

    #[test]
    fn cast_takes_exactly_its_operand() {
        let operands = [
            "a",
            "s.\"t\".a",
            "1.5e-7",
            ".5",
            "$1",
            "(a + b)",
            "f(a, (b))",
            "main.f(a)[1].b",
            "[1, 2][1]",
            "ARRAY[1][1]",
            "CASE WHEN a THEN t.end ELSE CASE b WHEN 1 THEN 2 END END",
            "a::DECIMAL(4, 1)",
            "a::double precision",
            "a::timestamp(3) with time zone",
            "sum(a) FILTER (b) OVER (ORDER BY c)",
            "sum(a) OVER w",
            "mode() WITHIN GROUP (ORDER BY a)",
            "DATE '2026-01-01'",
            "(SELECT 1)",
            "a::INT[]",
        ];
        for operand in operands {
            for prefix in [
                "SELECT",
                "SELECT 1 -",
                "SELECT DISTINCT ON (a)",
                "WHERE a AND",
                "f(a,",
            ] {
                let expected = format!("{prefix} CAST({operand} AS DOUBLE) x").replace(' ', "");
                assert_eq!(
                    rewrite_without_spaces(&format!("{prefix} {operand}::float x")),
                    expected
                );
            }
        }
    }

    #[test]
    fn other_sql_is_unchanged() {
        let sql = r"SELECT a AS float, (SELECT 1 AS numeric), '::float', a::FLOAT4, a::FLOAT[3], 1e3, 7 / 2,
            a::NUMERIC(9, 2), '\xAB\xCD'::BLOB, '[1]'::INT[], '2026-01-01'::date, a1E - 1 -- ::float";
        assert_eq!(
            rewrite_casts(sql.to_owned(), FloatScale::Full).unwrap().sql,
            sql
        );
    }

    #[test]
    fn malformed_sql_does_not_panic() {
        let parts = [
            "::numeric",
            "::float",
            "CAST(",
            " AS numeric)",
            "(",
            ")",
            "1E",
            "-",
            "2",
            ".",
            "'1'",
            " END",
            "[]",
            " median(",
        ];
        for number in 0..parts.len().pow(4) {
            let sql = String::from_iter(
                (0..4).map(|digit| parts[number / parts.len().pow(digit) % parts.len()]),
            );
            assert!(rewrite_casts(sql, FloatScale::Full).is_ok());
        }
    }
}
