//! Splits SQL into tokens. DuckDB's tokenizer is in the engine process, a round trip away.

/// The keywords after which an expression is no longer in a select list.
pub const CLAUSE_KEYWORDS: &str =
    "from where group having qualify order limit union intersect except";

const MAX_RESERVED_TOKEN_COUNT: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TokenKind {
    /// A keyword, an unquoted identifier or the digits of a number.
    Word,
    QuotedIdentifier,
    String,
    /// `$1`, with its number.
    Parameter(u16),
    Symbol,
}

#[derive(Clone, Copy, Debug)]
pub struct Token<'a> {
    pub kind: TokenKind,
    pub text: &'a str,
    /// The spaces and comments before it.
    pub prefix: &'a str,
}

impl Token<'_> {
    pub fn is(&self, text: &str) -> bool {
        self.text.eq_ignore_ascii_case(text)
    }

    /// The value of `'...'`, of `$$...$$`, or of `E'...'` whose only escapes are doubled backslashes
    /// and quotes.
    pub fn to_string_value(self) -> Option<String> {
        if self.kind == TokenKind::String && self.text.starts_with('$') {
            let (delimiter, rest) = self.text.split_at(self.text[1..].find('$')? + 2);
            return rest.strip_suffix(delimiter).map(str::to_owned);
        }
        let quoted = self.text.strip_prefix(['e', 'E']).unwrap_or(self.text);
        let text = quoted
            .strip_prefix('\'')?
            .strip_suffix('\'')?
            .replace("''", "'");
        if quoted.len() == self.text.len() {
            return Some(text);
        }
        (!text.replace(r"\\", "").contains('\\')).then(|| text.replace(r"\\", r"\"))
    }

    /// The text within quotes, or else in lowercase.
    pub fn to_value(self) -> String {
        for quote in ["'", "\""] {
            if let Some(text) = self
                .text
                .strip_prefix(quote)
                .and_then(|text| text.strip_suffix(quote))
            {
                return text.replace(&quote.repeat(2), quote);
            }
        }
        self.text.to_ascii_lowercase()
    }
}

pub fn tokenize_sql(sql: &str) -> Vec<Token<'_>> {
    let mut tokens = Vec::with_capacity((sql.len() / 3).min(MAX_RESERVED_TOKEN_COUNT));
    tokens.extend(iterate_tokens(sql));
    tokens
}

pub fn iterate_tokens(mut sql: &str) -> impl Iterator<Item = Token<'_>> {
    std::iter::from_fn(move || {
        let (prefix, rest) = sql.split_at(sql.len() - skip_comments(sql).len());
        if rest.is_empty() {
            return None;
        }
        let (kind, length) = measure_token(rest);
        let text;
        (text, sql) = rest.split_at(length);
        Some(Token { kind, text, prefix })
    })
}

pub fn join_tokens(tokens: &[Token]) -> String {
    let parts = tokens.iter().flat_map(|token| [token.prefix, token.text]);
    parts.skip(1).collect()
}

/// `words` are separated by spaces.
pub fn is_any(token: Option<&Token>, words: &str) -> bool {
    let (Some(token), words) = (token, words.as_bytes()) else {
        return false;
    };
    let text = token.text.as_bytes();
    // Nearly every token differs from each word in its first byte.
    let first = text.first().map(u8::to_ascii_lowercase);
    (0..words.len()).any(|start| {
        Some(words[start].to_ascii_lowercase()) == first
            && (start == 0 || words[start - 1] == b' ')
            && split_words(&words[start..])
                .next()
                .is_some_and(|word| word.eq_ignore_ascii_case(text))
    })
}

fn split_words(words: &[u8]) -> impl Iterator<Item = &[u8]> {
    words.split(|byte| *byte == b' ')
}

/// The tokens after `phrase`, whose tokens are separated by spaces.
pub fn strip_phrase<'t, 'a>(mut tokens: &'t [Token<'a>], phrase: &str) -> Option<&'t [Token<'a>]> {
    for word in split_words(phrase.as_bytes()) {
        let (first, rest) = tokens.split_first()?;
        tokens = word
            .eq_ignore_ascii_case(first.text.as_bytes())
            .then_some(rest)?;
    }
    Some(tokens)
}

/// The index of the first `symbol` outside the brackets that open within `tokens`.
pub fn find_symbol(tokens: &[Token], symbol: &str) -> Option<usize> {
    let mut depth = 0_isize;
    tokens.iter().position(|token| {
        let is_match = depth == 0 && token.is(symbol);
        depth += isize::from(matches!(token.text, "(" | "["))
            - isize::from(matches!(token.text, ")" | "]"));
        is_match
    })
}

/// Splits at the commas outside brackets.
pub fn split_list<'t, 'a>(mut tokens: &'t [Token<'a>]) -> Vec<&'t [Token<'a>]> {
    let mut items = Vec::new();
    while let Some(index) = find_symbol(tokens, ",") {
        items.push(&tokens[..index]);
        tokens = &tokens[index + 1..];
    }
    items.push(tokens);
    items
}

/// Stops before a comment that does not end.
fn skip_comments(mut sql: &str) -> &str {
    loop {
        sql = sql.trim_ascii_start();
        if sql.starts_with("--") {
            sql = &sql[sql.find(['\n', '\r']).unwrap_or(sql.len())..];
        } else if sql.starts_with("/*") {
            let (mut depth, mut index) = (1, 2);
            while depth > 0 {
                (depth, index) = match sql.as_bytes().get(index..index + 2) {
                    Some(b"/*") => (depth + 1, index + 2),
                    Some(b"*/") => (depth - 1, index + 2),
                    Some(_) => (depth, index + 1),
                    None => return sql,
                };
            }
            sql = &sql[index..];
        } else {
            return sql;
        }
    }
}

fn measure_token(sql: &str) -> (TokenKind, usize) {
    let bytes = sql.as_bytes();
    let is_letter = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_' || !byte.is_ascii();
    let find_end = |accepts: &dyn Fn(&u8) -> bool| {
        1 + bytes[1..].iter().take_while(|byte| accepts(byte)).count()
    };
    match bytes {
        [b'\'', ..] => (TokenKind::String, measure_quoted(bytes, 0)),
        [b'e' | b'E', b'\'', ..] => (TokenKind::String, measure_quoted(bytes, 1)),
        [b'"', ..] => (TokenKind::QuotedIdentifier, measure_quoted(bytes, 0)),
        [b'/', b'*', ..] => (TokenKind::Symbol, sql.len()),
        [b'$', b'0'..=b'9', ..] => {
            let end = find_end(&u8::is_ascii_digit);
            match sql[1..end].parse() {
                Ok(number @ 1..) => (TokenKind::Parameter(number), end),
                _ => (TokenKind::Symbol, end),
            }
        }
        [b'$', ..] if bytes.get(find_end(&is_letter)) == Some(&b'$') => {
            let (delimiter, rest) = sql.split_at(find_end(&is_letter) + 1);
            let length = rest
                .find(delimiter)
                .map(|index| index + 2 * delimiter.len());
            (TokenKind::String, length.unwrap_or(sql.len()))
        }
        [first, ..] if is_letter(first) => (
            TokenKind::Word,
            find_end(&|byte| is_letter(byte) || *byte == b'$'),
        ),
        _ => (TokenKind::Symbol, 1),
    }
}

/// A backslash escapes only in an `E'...'` string, whose `quote_index` is 1.
fn measure_quoted(bytes: &[u8], quote_index: usize) -> usize {
    let (quote, mut index) = (bytes[quote_index], quote_index + 1);
    while let Some(&byte) = bytes.get(index) {
        if byte == quote && bytes.get(index + 1) != Some(&quote) {
            return index + 1;
        }
        index += 1 + usize::from(byte == quote || (byte == b'\\' && quote_index == 1));
    }
    bytes.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotes_and_comments_hide_semicolons_and_parameters() {
        let sql =
            "SELECT ';''$1', E'\\';é', \"a;\", $x$ $$; $x$, a$1 /* /* ; */ ; */ -- ;\n, $2; 1";
        let tokens = tokenize_sql(sql);
        assert_eq!(join_tokens(&tokens), sql);
        assert_eq!(tokens.iter().filter(|token| token.is(";")).count(), 1);
        let parameters = tokens
            .iter()
            .filter(|token| matches!(token.kind, TokenKind::Parameter(_)));
        assert_eq!(Vec::from_iter(parameters.map(|token| token.text)), ["$2"]);
        for (end, _) in sql.char_indices() {
            assert!(sql.starts_with(&join_tokens(&tokenize_sql(&sql[..end]))));
        }
    }
}
