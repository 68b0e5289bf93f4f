//! PostgreSQL's binary `numeric`: a header, and then digits in base 10,000.

use std::fmt::Write;

use bytes::BufMut;

const NEGATIVE: u16 = 0x4000;
const NAN: u16 = 0xc000;
const POSITIVE_INFINITY: u16 = 0xd000;
const NEGATIVE_INFINITY: u16 = 0xf000;
/// Bounds the text that a parameter of 10 bytes can expand to.
const MAX_PARAMETER_DIGITS: i32 = 1000;

pub fn write_decimal_text(output: &mut Vec<u8>, value: i128, scale: usize) {
    if value < 0 {
        output.push(b'-');
    }
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(value.unsigned_abs()).as_bytes();
    let (integer, fraction) = digits.split_at(digits.len().saturating_sub(scale));
    output.extend_from_slice(if integer.is_empty() { b"0" } else { integer });
    if scale > 0 {
        output.push(b'.');
        output.put_bytes(b'0', scale - fraction.len());
        output.extend_from_slice(fraction);
    }
}

/// Replaces the decimal text at `output[start..]`. `None` if the format cannot hold the number.
pub fn convert_to_binary(output: &mut Vec<u8>, start: usize) -> Option<()> {
    let (end, is_negative) = (output.len(), output[start] == b'-');
    let first = start + usize::from(is_negative);
    let point = (first..end)
        .find(|index| output[*index] == b'.')
        .unwrap_or(end);
    let scale = (end - point).saturating_sub(1);
    let mut weight = i16::try_from((point - first).div_ceil(4)).ok()? - 1;
    output.put_u64(0);
    let (mut group, mut digit_count) = (0, (4 - (point - first) % 4) % 4);
    for index in (first..point).chain(point + 1..point + 1 + scale.next_multiple_of(4)) {
        group = group * 10
            + if index < end {
                u16::from(output[index] - b'0')
            } else {
                0
            };
        digit_count += 1;
        if digit_count % 4 == 0 {
            match std::mem::take(&mut group) {
                0 if output.len() == end + 8 => weight -= 1,
                group => output.put_u16(group),
            }
        }
    }
    let group_count = i16::try_from((output.len() - end - 8) / 2).ok()?;
    let mut header = &mut output[end..];
    header.put_i16(group_count);
    header.put_i16(if group_count == 0 { 0 } else { weight });
    header.put_u16(if is_negative { NEGATIVE } else { 0 });
    header.put_u16(scale as u16);
    output.drain(start..end);
    Some(())
}

pub fn decode_binary(bytes: &[u8]) -> Option<String> {
    let ([count, weight, sign, scale, groups @ ..], []) = bytes.as_chunks::<2>() else {
        return None;
    };
    let (weight, scale) = (
        i32::from(i16::from_be_bytes(*weight)),
        i32::from(u16::from_be_bytes(*scale)),
    );
    let mut text = match u16::from_be_bytes(*sign) {
        NAN => return Some("NaN".to_owned()),
        POSITIVE_INFINITY => return Some("Infinity".to_owned()),
        NEGATIVE_INFINITY => return Some("-Infinity".to_owned()),
        NEGATIVE => "-".to_owned(),
        _ => String::new(),
    };
    if usize::from(u16::from_be_bytes(*count)) != groups.len()
        || scale.max(4 * weight) > MAX_PARAMETER_DIGITS
    {
        return None;
    }
    let get_group = |exponent: i32| {
        groups
            .get((weight - exponent) as usize)
            .map_or(0, |group| u16::from_be_bytes(*group))
    };
    write!(text, "{}", get_group(weight.max(0))).ok()?;
    for exponent in (0..weight).rev() {
        write!(text, "{:04}", get_group(exponent)).ok()?;
    }
    if scale > 0 {
        let fraction = (1..=scale / 4 + 1).map(|index| format!("{:04}", get_group(-index)));
        write!(text, ".{}", &String::from_iter(fraction)[..scale as usize]).ok()?;
    }
    Some(text)
}

/// Writes a finite number with digits only, because DuckDB checks the range of a DECIMAL before it
/// applies the exponent. `None` if `text` is not a number.
pub fn remove_exponent(text: &str) -> Option<String> {
    text.parse::<f64>().ok()?;
    let Some((mantissa, exponent)) = text.split_once(['e', 'E']) else {
        return Some(text.to_owned());
    };
    let exponent = isize::from(exponent.parse::<i16>().ok()?);
    if exponent.abs() > MAX_PARAMETER_DIGITS as isize {
        return None;
    }
    let (sign, mantissa) = mantissa.split_at(usize::from(mantissa.starts_with(['+', '-'])));
    let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let (digits, point) = (
        [integer, fraction].concat(),
        integer.len() as isize + exponent,
    );
    Some(match usize::try_from(point) {
        Ok(point) if point >= digits.len() => {
            format!("{sign}{digits}{}", "0".repeat(point - digits.len()))
        }
        Ok(point @ 1..) => format!("{sign}{}.{}", &digits[..point], &digits[point..]),
        _ => format!("{sign}0.{}{digits}", "0".repeat(point.unsigned_abs())),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn binary_form_keeps_every_digit() {
        for value in [0, 1, -1, 9999, 10_000, -100_000_001, i128::MAX, i128::MIN] {
            for scale in 0..=38 {
                let mut bytes = Vec::new();
                write_decimal_text(&mut bytes, value, scale);
                let expected = String::from_utf8(bytes.clone()).ok();
                convert_to_binary(&mut bytes, 0).unwrap();
                assert_eq!(decode_binary(&bytes), expected);
            }
        }
    }
}
