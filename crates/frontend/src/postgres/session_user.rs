//! Replaces `current_user` and `session_user`, which are `duckdb` in the engine, by the token's name.

use pagelayer_engine_protocol::types::quote_string;

use super::tokens::{CLAUSE_KEYWORDS, is_any, strip_phrase, tokenize_sql};

/// `None` if `sql` has neither.
pub fn replace_session_user(sql: &str, user_name: &str) -> Option<String> {
    let is_suffix = |bytes: &[u8]| bytes[0] == b'_' && bytes.eq_ignore_ascii_case(b"_user");
    if !sql.as_bytes().windows("_user".len()).any(is_suffix) {
        return None;
    }
    let tokens = tokenize_sql(sql);
    if !(tokens.iter()).any(|token| is_any(Some(token), "current_user session_user")) {
        return None;
    }
    // For the statement and each open bracket, whether it is in its select list.
    let (mut is_in_select_list, mut output, mut index) = (vec![false], String::new(), 0);
    while let Some(token) = tokens.get(index) {
        let (previous, mut rest) = (tokens[..index].last(), &tokens[index + 1..]);
        output += token.prefix;
        let is_name = is_any(previous, ". as")
            || is_any(rest.first(), ".")
            || (is_any(rest.first(), ":") && strip_phrase(rest, ": :").is_none());
        if is_any(Some(token), "current_user session_user") && !is_name {
            rest = strip_phrase(rest, "( )").unwrap_or(rest);
            output += &format!("CAST({} AS VARCHAR)", quote_string(user_name));
            if is_in_select_list.last() == Some(&true)
                && is_any(previous, ", select distinct")
                && (rest.is_empty()
                    || is_any(rest.first(), ", )")
                    || is_any(rest.first(), CLAUSE_KEYWORDS))
            {
                output += &format!(" AS \"{}\"", token.to_value());
            }
        } else {
            output += token.text;
            match token.text {
                "(" | "[" | "{" => is_in_select_list.push(false),
                ")" | "]" | "}" => drop(is_in_select_list.pop()),
                _ => {
                    if let Some(flag) = is_in_select_list.last_mut() {
                        *flag =
                            token.is("select") || (*flag && !is_any(Some(token), CLAUSE_KEYWORDS));
                    }
                }
            }
        }
        index = tokens.len() - rest.len();
    }
    Some(output)
}
