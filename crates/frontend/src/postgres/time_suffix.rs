//! Reads the words that follow a time in PostgreSQL's input: AM or PM, and a time zone.
//! DuckDB takes any word there for a zone, and has Java's abbreviations.

use super::zone::convert_zone;

/// Some of PostgreSQL's default abbreviations. Each is a fixed offset, whatever the date.
const ABBREVIATIONS: [(&str, &str); 12] = [
    ("z zulu utc uct gmt wet", "+00"),
    ("bst cet met", "+01"),
    ("cest eet", "+02"),
    ("eest eat", "+03"),
    ("jst kst", "+09"),
    ("aest", "+10"),
    ("edt ast", "-04"),
    ("est cdt", "-05"),
    ("cst mdt", "-06"),
    ("mst pdt", "-07"),
    ("pst", "-08"),
    ("hst", "-10"),
];

/// Splits `text` before its first letter, apart from the `T` between a date and a time.
fn split_suffix(text: &str) -> Option<(&str, &str)> {
    let is_separator = |index: usize| {
        text[index..].starts_with(['T', 't'])
            && text[index + 1..].starts_with(|next: char| next.is_ascii_digit())
    };
    let (index, _) = (text.char_indices())
        .find(|(index, character)| character.is_alphabetic() && !is_separator(*index))?;
    Some((text[..index].trim_end(), &text[index..]))
}

/// Whether `text` has a clock time, and words after it that DuckDB could misread.
pub fn has_words_after_time(text: &str) -> bool {
    let is_time = |bytes: &[u8]| matches!(bytes, [b'0'..=b'9', b':', b'0'..=b'9']);
    split_suffix(text).is_some_and(|(local, suffix)| {
        local.as_bytes().windows(3).any(is_time) && !["Z", "UTC"].contains(&suffix)
    })
}

/// The date or time in `text` on a 24-hour clock, with a numeric offset or an Area/City name if
/// `keeps_zone`. `None` if it has a word that is not supported.
pub fn convert_suffix(text: &str, keeps_zone: bool) -> Option<String> {
    // `infinity` and `epoch` have no digits, and `(BC)` is DuckDB's own format.
    let Some((local, suffix)) = split_suffix(text)
        .filter(|(local, _)| local.contains(char::is_numeric) && !text.contains("(BC)"))
    else {
        return Some(text.to_owned());
    };
    let (mut local, mut words) = (
        local.to_ascii_uppercase(),
        Vec::from_iter(suffix.split_whitespace()),
    );
    // PostgreSQL reads `PM-02` as a POSIX zone.
    if let Some((first @ ("AM" | "PM" | "am" | "pm"), offset)) = words[0].split_at_checked(2)
        && offset.starts_with('+')
    {
        words.splice(..1, [first, offset]);
    }
    words.retain(|word| !word.eq_ignore_ascii_case("ad"));
    let is_meridiem = |word: &&str| ["am", "pm"].contains(&&*word.to_ascii_lowercase());
    if let Some(index) = words.iter().position(is_meridiem) {
        local = convert_hour(&local, words.remove(index).eq_ignore_ascii_case("pm"))?;
    }
    let zone = match words[..] {
        [] => return Some(local),
        [zone] => zone,
        _ => return None,
    };
    let is_abbreviation = zone.chars().all(|letter| letter.is_ascii_alphabetic());
    if !keeps_zone && local.contains(':') && (is_abbreviation || zone.starts_with("GMT")) {
        return Some(local);
    }
    let zone = convert_suffix_zone(zone)?;
    // Only DuckDB's cast to a TIMESTAMPTZ checks a name, so this could be a word such as `noon`.
    if !keeps_zone && is_abbreviation && zone.starts_with(' ') {
        return None;
    }
    let time = if local.contains(':') { "" } else { " 00:00:00" };
    // DuckDB reads no zone after a time without seconds.
    let seconds = if local.matches(':').count() == 1 {
        ":00"
    } else {
        ""
    };
    Some(match keeps_zone {
        true => format!("{local}{time}{seconds}{zone}"),
        false => local,
    })
}

fn convert_hour(local: &str, is_afternoon: bool) -> Option<String> {
    let (start, rest) = local.split_once(':')?;
    let date = start.trim_end_matches(|digit: char| digit.is_ascii_digit());
    let hour = (start[date.len()..].parse::<u8>().ok()).filter(|hour| *hour <= 12)?;
    let hour = hour % 12 + if is_afternoon { 12 } else { 0 };
    Some(format!("{date}{hour:02}:{rest}"))
}

fn convert_suffix_zone(zone: &str) -> Option<String> {
    let has_name = |names: &str| names.split(' ').any(|name| name.eq_ignore_ascii_case(zone));
    if let Some((_, offset)) = ABBREVIATIONS.iter().find(|(names, _)| has_name(names)) {
        return Some((*offset).to_owned());
    }
    if zone.starts_with(['+', '-']) {
        return Some(zone.to_owned());
    }
    let name = convert_zone(zone).ok()?;
    match name.strip_prefix("GMT") {
        Some(offset) if offset.starts_with(['+', '-']) => Some(offset.to_owned()),
        // DuckDB refuses PostgreSQL's longer abbreviations.
        _ => (name == "UTC" || name.len() > 3).then(|| format!(" {name}")),
    }
}
