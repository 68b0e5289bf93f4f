//! Gives LIKE and ILIKE PostgreSQL's default escape character, the backslash. DuckDB has none.
//!
//! A constant pattern without a backslash stays as it is, so that DuckDB can skip row groups for it.

use super::error::{Error, FEATURE_NOT_SUPPORTED, Result};
use super::tokens::{Token, TokenKind, is_any, strip_phrase, tokenize_sql};
use super::type_name::TypeName;

/// The operators that bind more tightly than LIKE, and can give a text.
const TEXT_OPERATORS: [&str; 5] = ["| |", "- > >", "- >", ".", "collate"];
/// The spellings of the operators, each before its prefixes, with their keywords.
const SPELLINGS: [(&str, &str); 6] = [
    ("like", "LIKE"),
    ("ilike", "ILIKE"),
    ("! ~ ~ *", "NOT ILIKE"),
    ("! ~ ~", "NOT LIKE"),
    ("~ ~ *", "ILIKE"),
    ("~ ~", "LIKE"),
];

/// `has_backslash` tells whether the value of the parameter with a number has one.
pub fn add_escape_clauses(sql: String, has_backslash: impl Fn(u16) -> bool) -> Result<String> {
    let tokens = &tokenize_sql(&sql)[..];
    let group_ends = std::cell::LazyCell::new(|| find_group_ends(tokens));
    let is_plain = |token: &Token| match token.kind {
        TokenKind::String => !token.text.contains('\\'),
        TokenKind::Parameter(number) => !has_backslash(number),
        TokenKind::Word => is_any(Some(token), "any array as cast text varchar"),
        TokenKind::QuotedIdentifier => false,
        TokenKind::Symbol => true,
    };
    // The replacement of each token, if the statement has an edit.
    let mut texts: Vec<String> = Vec::new();
    for index in 1..tokens.len() {
        let find_operator = |(spelling, keywords): &(&str, &'static str)| {
            let rest = strip_phrase(&tokens[index..], spelling)?;
            Some((tokens.len() - rest.len(), *keywords))
        };
        let Some((start, keywords)) = (SPELLINGS.iter().find_map(find_operator))
            .filter(|_| !is_any(tokens.get(index - 1), ". as ( , ! ~ select"))
        else {
            continue;
        };
        let Some(end) = find_pattern_end(tokens, &group_ends, start) else {
            continue;
        };
        if is_any(tokens.get(end), "escape") || tokens[start..end].iter().all(is_plain) {
            continue;
        }
        if is_any(tokens.get(start), "any all some") {
            let message = "LIKE ANY and LIKE ALL need constant patterns without a backslash: join the comparisons with OR or AND";
            return Err(Error::new(FEATURE_NOT_SUPPORTED, message));
        }
        if texts.is_empty() {
            texts.extend(tokens.iter().map(|token| token.text.to_owned()));
        }
        texts[index..start].fill(String::new());
        texts[index] = format!(" {keywords} ");
        texts[end - 1] += r" ESCAPE '\' ";
    }
    if texts.is_empty() {
        return Ok(sql);
    }
    let parts = tokens.iter().zip(&texts);
    Ok(String::from_iter(
        parts.flat_map(|(token, text)| [token.prefix, text]),
    ))
}

/// For each token, the index after it and after the bracket or the CASE that it opens.
fn find_group_ends(tokens: &[Token]) -> Vec<usize> {
    let (mut ends, mut open_indexes) = (Vec::from_iter(1..=tokens.len()), Vec::new());
    for (index, token) in tokens.iter().enumerate() {
        let is_keyword = |word| token.is(word) && !is_any(tokens[..index].last(), ". as");
        let open_index = if is_any(Some(token), "( [ {") || is_keyword("case") {
            open_indexes.push(index);
            None
        } else if is_any(Some(token), ") ] }") {
            open_indexes.pop()
        } else {
            open_indexes.pop_if(|open| is_keyword("end") && tokens[*open].is("case"))
        };
        if let Some(open_index) = open_index {
            ends[open_index] = index + 1;
        }
    }
    ends
}

/// The index after the pattern that starts at `start`. `None` if no operand starts there.
fn find_pattern_end(tokens: &[Token], group_ends: &[usize], start: usize) -> Option<usize> {
    let first = tokens.get(start)?;
    if (first.kind == TokenKind::Symbol && !is_any(Some(first), "( ["))
        || is_any(Some(first), "from as")
    {
        return None;
    }
    let mut end = group_ends[start];
    loop {
        let rest = &tokens[end..];
        let find_operand =
            |operator: &&str| Some(tokens.len() - strip_phrase(rest, operator)?.len());
        end = if let Some(operand) = TEXT_OPERATORS.iter().find_map(find_operand) {
            *group_ends.get(operand)?
        } else if let Some(name) = strip_phrase(rest, ": :") {
            end + 2 + TypeName::parse(name).map_or(name.len().min(1), |name| name.tokens.len())
        } else if strip_phrase(rest, "filter (").is_some() || is_any(rest.first(), "over") {
            *group_ends.get(end + 1)?
        } else if is_any(rest.first(), "( [")
            || (rest.first()).is_some_and(|next| next.kind == TokenKind::String)
        {
            group_ends[end]
        } else {
            return Some(end);
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rewrite(sql: &str) -> String {
        let rewritten = add_escape_clauses(sql.to_owned(), |number| number == 2).unwrap();
        Vec::from_iter(rewritten.split_whitespace()).join(" ")
    }

    #[test]
    fn clause_follows_the_whole_pattern() {
        let patterns = [
            r"'a\_'",
            "$2",
            "'%' || $2::text || '%'",
            "t.pattern",
            "lower(f(a, b))[1]",
            "(SELECT p FROM q)",
            "CASE WHEN a THEN t.end ELSE 'b' END",
            "details ->> 'p'",
            "max(p) FILTER (WHERE a) OVER ()",
            "p::character varying",
        ];
        for pattern in patterns {
            for suffix in ["AND b", ", c", "alias FROM t", "= true", ")"] {
                assert_eq!(
                    rewrite(&format!("SELECT a NOT LIKE {pattern} {suffix}")),
                    format!(r"SELECT a NOT LIKE {pattern} ESCAPE '\' {suffix}")
                );
            }
        }
        assert_eq!(rewrite("a !~~* $2"), r"a NOT ILIKE $2 ESCAPE '\'");
    }

    #[test]
    fn other_sql_is_unchanged() {
        let sql = r"SELECT t.like, 1 AS like, a LIKE 'b%' || $1::text, a LIKE '\' ESCAPE '!', a ~~~ b, a LIKE";
        assert_eq!(rewrite(sql), sql);
    }
}
