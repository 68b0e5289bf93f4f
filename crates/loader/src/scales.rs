//! A DOUBLE would print `1.10` as `1.1`. So a new column whose fractions all have the same number of
//! digits, and of which one ends in 0, is a DECIMAL of that scale.

use super::numbers::Number;

/// Up to this scale, a DECIMAL of 64 bits leaves room for the whole digits of later files and products.
const MAX_NARROW_SCALE: usize = 4;
const NARROW_WIDTH: usize = 18;
const MAX_WIDTH: usize = 38;

/// The numbers of digits in the values of a column.
#[derive(Clone, Copy, Default)]
pub struct Scales {
    /// That of the first fraction.
    scale: Option<usize>,
    /// Whether two scales differ, or a value has an exponent or is no finite number.
    needs_double: bool,
    has_trailing_zero: bool,
    max_whole_digit_count: usize,
}

impl Scales {
    pub const IRREGULAR: Self = Self {
        scale: None,
        needs_double: true,
        has_trailing_zero: false,
        max_whole_digit_count: 0,
    };

    pub fn from_integer(digits: &str) -> Self {
        Self {
            max_whole_digit_count: digits.len(),
            ..Self::default()
        }
    }

    pub fn from_number(number: &Number) -> Self {
        Self {
            scale: number.fraction.map(str::len),
            needs_double: number.exponent.is_some(),
            // A DOUBLE prints 1.0 as written.
            has_trailing_zero: (number.fraction)
                .is_some_and(|text| text.len() > 1 && text.ends_with('0')),
            max_whole_digit_count: number.whole.len(),
        }
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            scale: self.scale.or(other.scale),
            needs_double: self.needs_double
                || other.needs_double
                || (self.scale.zip(other.scale)).is_some_and(|(scale, other)| scale != other),
            has_trailing_zero: self.has_trailing_zero || other.has_trailing_zero,
            max_whole_digit_count: self.max_whole_digit_count.max(other.max_whole_digit_count),
        }
    }

    /// Replaces the inferred type DOUBLE if that would drop a trailing zero.
    pub fn refine_type(self, duckdb_type: &mut String) {
        if let Some(scale) = self
            .scale
            .filter(|_| self.has_trailing_zero && !self.needs_double)
            && duckdb_type == "DOUBLE"
            && let digit_count @ ..=MAX_WIDTH = self.max_whole_digit_count + scale
        {
            let is_narrow = scale <= MAX_NARROW_SCALE && digit_count <= NARROW_WIDTH;
            let width = if is_narrow { NARROW_WIDTH } else { MAX_WIDTH };
            *duckdb_type = format!("DECIMAL({width},{scale})");
        }
    }
}

#[cfg(test)]
mod tests {
    use pagelayer_engine_protocol::files::DecimalSeparator;

    use super::super::numbers::parse_number;
    use super::*;

    #[test]
    fn only_a_fixed_scale_with_a_trailing_zero_is_a_decimal() {
        for (texts, expected) in [
            ("1.10 2.11 3", "DECIMAL(18,2)"),
            ("-0.123450", "DECIMAL(38,6)"),
            ("1.11 2.11", "DOUBLE"),
            ("1.0 2.5", "DOUBLE"),
            ("1.10 2.055", "DOUBLE"),
            ("1.10 2.10e-3", "DOUBLE"),
        ] {
            let numbers = texts
                .split(' ')
                .flat_map(|text| parse_number(text, DecimalSeparator::Point));
            let scales = numbers.map(|number| Scales::from_number(&number));
            let mut duckdb_type = "DOUBLE".to_owned();
            (scales.fold(Scales::default(), Scales::merge)).refine_type(&mut duckdb_type);
            assert_eq!(duckdb_type, expected, "{texts}");
        }
    }
}
