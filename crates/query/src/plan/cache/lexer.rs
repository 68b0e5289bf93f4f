//! Finds the literals of a text that may be holes, and the comments around the statement.
//!
//! It gives up on anything that DuckDB could read otherwise: dollar quotes, backslashes, NUL and
//! the Unicode spaces that DuckDB replaces before it lexes. DuckDB's parser confirms each literal
//! before it becomes a hole.

use std::ops::Range;

use pagelayer_analysis::HoleValue;

#[derive(Debug, PartialEq, Eq)]
pub struct LexedText<'a> {
    /// The statement without the comments and spaces before and after it.
    pub body: Range<usize>,
    /// Strings without an inner quote, and integers without a sign that fit BIGINT.
    pub literals: Vec<(Range<usize>, HoleValue<'a>)>,
    pub semicolons: Vec<usize>,
}

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

fn is_unicode_space(character: char) -> bool {
    !character.is_ascii()
        && (character.is_whitespace()
            || matches!(character, '\u{2000}'..='\u{206f}' | '\u{feff}')
                && !matches!(character, '\u{2010}'..='\u{2027}'))
}

/// The length of the block comment at the start of `bytes`. Such comments nest.
fn measure_block_comment(bytes: &[u8]) -> Option<usize> {
    let (mut length, mut depth) = (2, 1_usize);
    while depth > 0 {
        match bytes.get(length..length + 2)? {
            b"/*" => (length, depth) = (length + 2, depth + 1),
            b"*/" => (length, depth) = (length + 2, depth - 1),
            _ => length += 1,
        }
    }
    Some(length)
}

/// The length of the string or the identifier at the start of `bytes`, with its doubled quotes.
fn measure_quoted(bytes: &[u8]) -> Option<usize> {
    let mut length = 0;
    while bytes.get(length) == Some(&bytes[0]) {
        length += 2 + bytes[length + 1..]
            .iter()
            .position(|byte| *byte == bytes[0])?;
    }
    Some(length)
}

pub fn lex_text(sql: &str) -> Option<LexedText<'_>> {
    let bytes = sql.as_bytes();
    if bytes.contains(&0)
        || bytes.contains(&b'\\')
        || (!sql.is_ascii() && sql.contains(is_unicode_space))
    {
        return None;
    }
    let (mut body, mut literals, mut start) = (None::<Range<usize>>, Vec::new(), 0);
    let mut semicolons = Vec::new();
    while let suffix @ [first, ..] = &bytes[start..] {
        let count_while =
            |matches: fn(u8) -> bool| suffix.iter().take_while(|byte| matches(**byte)).count();
        let (length, is_token) = match suffix {
            [b'-', b'-', ..] => (count_while(|byte| !matches!(byte, b'\n' | b'\r')), false),
            [b'/', b'*', ..] => (measure_block_comment(suffix)?, false),
            [b' ' | b'\t' | b'\n' | b'\r', ..] => (1, false),
            [b'\'' | b'"' | b'`', ..] => (measure_quoted(suffix)?, true),
            [b'$', b'0'..=b'9', ..] => (1, true),
            [b'$', ..] => return None,
            _ => (count_while(is_word_byte).max(1), true),
        };
        let range = start..start + length;
        let previous = start.checked_sub(1).map_or(b' ', |index| bytes[index]);
        let value = match first {
            b'\'' if !is_word_byte(previous) => Some(&sql[start + 1..range.end - 1])
                .filter(|text| !text.contains('\''))
                .map(HoleValue::Text),
            b'0'..=b'9'
                if !matches!(previous, b'.' | b'$' | b'?')
                    && bytes.get(range.end) != Some(&b'.')
                    && (*first != b'0' || length == 1) =>
            {
                sql[range.clone()].parse().ok().map(HoleValue::Integer)
            }
            _ => None,
        };
        if is_token {
            body.get_or_insert(range.clone()).end = range.end;
        }
        semicolons.extend((*first == b';').then_some(start));
        start = range.end;
        literals.extend(value.map(|value| (range, value)));
    }
    Some(LexedText {
        body: body?,
        semicolons,
        literals,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn body_omits_only_the_outer_comments() {
        let sql = "-- it's 1\r/* a /* '2' */ 3 */ SELECT /* 4 */ '--', \"5\" -- 6\n/**/";
        let text = lex_text(sql).unwrap();
        assert_eq!(&sql[text.body], "SELECT /* 4 */ '--', \"5\"");
        assert_eq!(text.literals.len(), 1);
    }

    #[test]
    fn only_plain_strings_and_integers_are_literals() {
        let sql = "'a', 'it''s', E'b', x'0f', '', 7, 0, 007, 1.5, .5, 1e5, 1_000, 0x1f, t1, $2, ?3, `'8`, 9223372036854775808";
        let values = Vec::from_iter(
            lex_text(sql)
                .unwrap()
                .literals
                .into_iter()
                .map(|(_, value)| value),
        );
        use HoleValue::*;
        assert_eq!(values, [Text("a"), Text(""), Integer(7), Integer(0)]);
    }

    #[test]
    fn doubtful_text_is_not_lexed() {
        for sql in [
            "$$'$$, 'a'",
            r"E'\'', 'a'",
            "'a",
            "/* /* */ 1",
            "'a\u{a0}b'",
            "1\0",
            "-- 1",
            "$name",
        ] {
            assert_eq!(lex_text(sql), None, "{sql}");
        }
    }
}
