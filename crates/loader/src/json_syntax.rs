//! Splits JSON that DuckDB has validated, and leaves each number as it is written. JSON libraries
//! either round numbers or refuse the NaN and the trailing commas that DuckDB accepts.

use std::borrow::Cow;

/// The length of the string that starts `text`, with its quotes.
fn measure_string(text: &[u8]) -> usize {
    let mut offset = 1;
    while offset < text.len() && text[offset] != b'"' {
        offset += if text[offset] == b'\\' { 2 } else { 1 };
    }
    (offset + 1).min(text.len())
}

/// The elements of an array, or the alternating keys and values of an object.
pub fn split_items(container: &str) -> impl Iterator<Item = &str> {
    let mut rest = container.get(1..).unwrap_or_default();
    std::iter::from_fn(move || {
        let (bytes, mut offset, mut depth) = (rest.as_bytes(), 0, 0);
        loop {
            match bytes.get(offset)? {
                b'"' => offset += measure_string(&bytes[offset..]) - 1,
                b'[' | b'{' => depth += 1,
                b',' | b':' | b']' | b'}' if depth == 0 => break,
                b']' | b'}' => depth -= 1,
                _ => {}
            }
            offset += 1;
        }
        let item = rest[..offset].trim_ascii();
        rest = &rest[offset + 1..];
        (!item.is_empty()).then_some(item)
    })
}

/// The keys of an object, in quotes, and their values.
pub fn split_members(object: &str) -> impl Iterator<Item = (&str, &str)> {
    let mut items = split_items(object);
    std::iter::from_fn(move || Some((items.next()?, items.next()?)))
}

/// The contents of a string, or else the compact form of `value`.
pub fn convert_to_text(value: &str) -> serde_json::Result<Cow<'_, str>> {
    match (value.strip_prefix('"')).and_then(|text| text.strip_suffix('"')) {
        Some(text) if !text.contains('\\') => Ok(text.into()),
        Some(_) => serde_json::from_str(value).map(Cow::Owned),
        None => compact_value(value),
    }
}

/// Removes whitespace, trailing commas and needless escapes.
pub fn compact_value(value: &str) -> serde_json::Result<Cow<'_, str>> {
    if !value.starts_with(['"', '[', '{']) {
        return Ok(value.into());
    }
    let (mut output, mut rest) = (String::with_capacity(value.len()), value);
    while let Some(character) = rest.chars().next() {
        let mut length = character.len_utf8();
        match character {
            '"' => {
                length = measure_string(rest.as_bytes());
                match &rest[..length] {
                    string if string.contains('\\') => {
                        output.push_str(&serde_json::to_string(&convert_to_text(string)?)?);
                    }
                    string => output.push_str(string),
                }
            }
            ']' | '}' if output.ends_with(',') => {
                output.pop();
                output.push(character);
            }
            _ if character.is_ascii_whitespace() => {}
            _ => output.push(character),
        }
        rest = &rest[length..];
    }
    Ok(output.into())
}

/// The numbers in `value`, at any depth.
pub fn list_numbers(value: &str) -> Vec<&str> {
    let (mut numbers, mut pending) = (Vec::new(), vec![value]);
    while let Some(value) = pending.pop() {
        match value.as_bytes().first() {
            Some(b'[' | b'{') => pending.extend(split_items(value)),
            Some(b'-' | b'0'..=b'9') => numbers.push(value),
            _ => {}
        }
    }
    numbers
}
