//! Makes DuckDB read a JSON array as a list where it would search the array's text.

use crate::postgres::tokens::{Token, TokenKind, is_any, tokenize_sql};

/// `sql` with a cast after each nested parameter in `x IN ?` or `contains(?, x)`. JSON is text to
/// DuckDB, which would test for a substring. `values` are the parameters' JSON texts.
pub(super) fn cast_searched_arrays(sql: String, values: &[&str]) -> String {
    let is_nested = |text: &&str| text.starts_with(['[', '{']);
    if !values.iter().any(is_nested) {
        return sql;
    }
    let tokens = tokenize_sql(&sql);
    let (mut output, mut names, mut has_cast) = (String::new(), Vec::new(), false);
    // DuckDB gives a `?` the number after the highest one so far.
    let mut highest_number = 0;
    for (index, token) in tokens.iter().enumerate() {
        output.extend([token.prefix, token.text]);
        let is_name = token.kind != TokenKind::Symbol && is_any(tokens[..index].last(), "$");
        let number = match token.kind {
            TokenKind::Parameter(number) => usize::from(number),
            TokenKind::Symbol if token.is("?") => highest_number + 1,
            _ if is_name => {
                let name = token.to_value().to_ascii_lowercase();
                let position = names.iter().position(|other| *other == name);
                names.extend(position.is_none().then_some(name));
                position.map_or(names.len(), |position| position + 1)
            }
            _ => continue,
        };
        highest_number = highest_number.max(number);
        let before = &tokens[..index - usize::from(is_name)];
        if values.get(number - 1).is_some_and(is_nested)
            && is_searched(before, &tokens[index + 1..])
        {
            output += "::VARCHAR[] ";
            has_cast = true;
        }
    }
    if has_cast { output } else { sql }
}

fn is_searched(before: &[Token], after: &[Token]) -> bool {
    let is_first_argument = is_any(before.last(), "(") && is_any(after.first(), ",");
    (is_any(before.last(), "in") && !is_any(after.first(), ": [ . -"))
        || (is_first_argument && is_any(before.iter().nth_back(1), "contains"))
}
