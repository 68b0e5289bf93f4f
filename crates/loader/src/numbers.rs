//! Numbers as spreadsheets write them.

use pagelayer_engine_protocol::files::DecimalSeparator;

#[derive(Debug, PartialEq)]
pub struct Number<'a> {
    pub is_negative: bool,
    /// May contain digit group separators.
    pub whole: &'a str,
    pub fraction: Option<&'a str>,
    pub exponent: Option<&'a str>,
}

fn is_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Whether `text` is an integer that needs no rewriting and cannot be a code with leading zeros.
pub fn is_plain_integer(text: &str) -> bool {
    !text.is_empty() && is_digits(text) && (text.len() == 1 || !text.starts_with('0'))
}

/// Whether a number would drop a leading zero or plus sign of `text`, unless that is as short as the
/// month 01.
pub fn has_code_prefix(text: &str) -> bool {
    matches!(
        text.as_bytes(),
        [b'+', b'0'..=b'9', _, ..] | [b'0', b'0'..=b'9', _, ..]
    )
}

pub fn is_non_finite(text: &str) -> bool {
    ["nan", "inf", "infinity"].iter().any(|word| {
        text.trim_start_matches(['-', '+'])
            .eq_ignore_ascii_case(word)
    })
}

/// Whether `text` is spelled like an address, a version, a phone number or an area code:
/// `1.100.200`, `612 345 678` or `(212)`.
pub fn resembles_identifier(text: &str) -> bool {
    let has_groups =
        |mark, min_count| text.split(mark).all(is_digits) && text.split(mark).count() >= min_count;
    has_groups('.', 3)
        || has_groups(' ', 2)
        || (text.starts_with('(') && is_digits(text.trim_matches(['(', ')'])))
}

pub fn parse_number(text: &str, separator: DecimalSeparator) -> Option<Number<'_>> {
    let (decimal_mark, group_mark) = match separator {
        DecimalSeparator::Point => ('.', ','),
        DecimalSeparator::Comma => (',', '.'),
    };
    // Accounting formats put a negative number in parentheses.
    let magnitude = text
        .strip_prefix(['-', '\u{2212}'])
        .or_else(|| text.strip_prefix('(')?.strip_suffix(')'));
    let text = magnitude.or(text.strip_prefix('+')).unwrap_or(text);
    let (mantissa, exponent) = text
        .split_once(['e', 'E'])
        .map_or((text, None), |(mantissa, exponent)| {
            (mantissa, Some(exponent))
        });
    let (whole, fraction) = mantissa
        .split_once(decimal_mark)
        .map_or((mantissa, None), |(whole, fraction)| {
            (whole, Some(fraction))
        });
    let exponent_digits =
        exponent.map(|exponent| exponent.strip_prefix(['-', '+']).unwrap_or(exponent));
    let is_valid = (is_digits(whole) || is_grouped(whole, group_mark))
        && fraction.is_none_or(is_digits)
        && whole.len() + fraction.map_or(0, str::len) > 0
        && exponent_digits.is_none_or(|digits| !digits.is_empty() && is_digits(digits));
    is_valid.then_some(Number {
        is_negative: magnitude.is_some(),
        whole,
        fraction,
        exponent,
    })
}

fn is_grouped(whole: &str, group_mark: char) -> bool {
    let marks = [group_mark, ' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];
    let Some(mark) = whole.chars().find(|character| marks.contains(character)) else {
        return false;
    };
    let mut groups = whole.split(mark);
    let is_group = |group: &str, min_length: usize| {
        (min_length..=3).contains(&group.len()) && is_digits(group)
    };
    // Indian notation has inner groups of two digits.
    groups
        .next()
        .is_some_and(|group| is_group(group, 1) && !group.starts_with('0'))
        && groups.next_back().is_some_and(|group| is_group(group, 3))
        && (groups.clone().all(|group| is_group(group, 3))
            || (mark == ',' && groups.all(|group| group.len() == 2 && is_digits(group))))
}

impl Number<'_> {
    pub fn get_whole_digits(&self) -> impl Iterator<Item = char> {
        self.whole.chars().filter(char::is_ascii_digit)
    }

    /// Excel displays and saves long integers as 1.23457E+11, so an exponent disqualifies.
    pub fn is_exact_integer(&self) -> bool {
        self.exponent.is_none()
            && self
                .fraction
                .is_none_or(|digits| digits.bytes().all(|digit| digit == b'0'))
    }

    /// The sign and the digits, if the value is an integer and the exponent is moderate.
    pub fn convert_to_integer(&self) -> Option<String> {
        let exponent = self.exponent.map_or(Ok(0), str::parse::<i8>).ok()?;
        let mut digits = String::from_iter(self.get_whole_digits());
        let length = digits.len().saturating_add_signed(exponent.into());
        digits.push_str(self.fraction.unwrap_or_default());
        if digits.bytes().skip(length).any(|digit| digit != b'0') {
            return None;
        }
        let digits = format!("{digits:0<length$.length$}");
        Some(match digits.trim_start_matches('0') {
            "" => "0".to_owned(),
            digits if self.is_negative => format!("-{digits}"),
            digits => digits.to_owned(),
        })
    }

    /// Writes the form that DuckDB parses.
    pub fn write_to(&self, output: &mut String) {
        output.push_str(if self.is_negative { "-" } else { "" });
        output.extend(self.get_whole_digits());
        for (mark, digits) in [('.', self.fraction), ('e', self.exponent)] {
            if let Some(digits) = digits {
                output.push(mark);
                output.push_str(digits);
            }
        }
    }
}
