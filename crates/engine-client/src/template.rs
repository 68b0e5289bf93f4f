//! Removes the literals and comments of a statement, without parsing it.

/// The rest of a longer text is ignored.
const MAX_SQL_BYTES: usize = 64 << 10;

/// `sql` with `?` for each string and number, without comments, and with single spaces.
pub fn format_template(sql: &str) -> String {
    fn skip_past<'a>(text: &'a str, end: &str) -> &'a str {
        text.split_once(end).map_or("", |(_, suffix)| suffix)
    }
    let is_word_part = |character: char| character.is_alphanumeric() || "_$".contains(character);
    let mut suffix = &sql[..sql.floor_char_boundary(MAX_SQL_BYTES)];
    let mut template = String::with_capacity(suffix.len());
    while let Some(first) = suffix.chars().next() {
        let (text, tail) = (suffix, &suffix[first.len_utf8()..]);
        let replacement;
        (suffix, replacement) = match first {
            '\'' => (skip_past(tail, "'"), Some('?')),
            '0'..='9' => (
                tail.trim_start_matches(|next| is_word_part(next) || next == '.'),
                Some('?'),
            ),
            '-' if tail.starts_with('-') => (skip_past(tail, "\n"), Some(' ')),
            '/' if tail.starts_with('*') => (skip_past(tail, "*/"), Some(' ')),
            '"' => (skip_past(tail, "\""), None),
            _ if first.is_whitespace() => (tail, Some(' ')),
            _ if is_word_part(first) => (tail.trim_start_matches(is_word_part), None),
            _ => (tail, None),
        };
        match replacement {
            Some(character) if template.chars().next_back().unwrap_or(' ') == character => {}
            Some(character) => template.push(character),
            None => template.push_str(&text[..text.len() - suffix.len()]),
        }
    }
    template.truncate(template.trim_end().len());
    template
}
