//! Finds the characters that DuckDB drops when it splits the text of a list, struct or map.

const ESCAPE_PROBLEM: &str = "has an escape such as \\n or \\u00fc, which the column's type would store without its backslash: write the character itself, load the value from a JSON file, or use a JSON column";
const QUOTE_PROBLEM: &str = "has a quote inside an item, which the column's type would drop: enclose the item in quotes, and put a backslash before each quote in it";

/// An item below `max_depth` brackets is part of a leaf's text, and stays as it is.
pub fn check_quoting(text: &str, max_depth: usize) -> Result<(), &'static str> {
    let (mut bytes, mut depth, mut previous) = (text.bytes(), 0_usize, b',');
    while let Some(byte) = bytes.next() {
        match byte {
            b'[' | b'{' | b'(' => depth += 1,
            b']' | b'}' | b')' => depth = depth.saturating_sub(1),
            b'"' | b'\'' => {
                let is_split = depth <= max_depth;
                while let Some(inner) = bytes.next().filter(|inner| *inner != byte) {
                    let escaped = (inner == b'\\').then(|| bytes.next()).flatten();
                    if is_split && escaped.is_some_and(|escaped| !b"\\'\"/".contains(&escaped)) {
                        return Err(ESCAPE_PROBLEM);
                    }
                }
                let next = bytes.clone().find(|next| !next.is_ascii_whitespace());
                let is_whole_item = b"[{(,:=".contains(&previous)
                    && next.is_none_or(|next| b"]}),:=".contains(&next));
                if is_split && !is_whole_item {
                    return Err(QUOTE_PROBLEM);
                }
            }
            _ if byte.is_ascii_whitespace() => continue,
            _ => {}
        }
        previous = byte;
    }
    Ok(())
}
