//! What all the values of a text column say about its type, decimal separator and date order.

use std::net::Ipv4Addr;

use pagelayer_engine_protocol::files::{DateOrder, DecimalSeparator};

use super::dates::{DATE_ORDERS, is_canonical_date, is_iso_date, parse_date, parse_time};
use super::example::Example;
use super::numbers::{is_non_finite, is_plain_integer, parse_number, resembles_identifier};
use super::precision::fits_float;
use super::scales::Scales;
use super::tuples::Tuples;

pub const SEPARATOR_PROBLEM: &str = "is ambiguous: set the option `decimal` to point or comma";

/// Longer integers may not fit a BIGINT.
const MAX_INTEGER_DIGIT_COUNT: usize = 18;
/// Enough to print any DOUBLE.
const MAX_DOUBLE_DIGIT_COUNT: usize = 17;
/// Fewer numbers do not show that a column is meant to hold numbers.
const MIN_OUTLIER_NUMBER_COUNT: usize = 3;

/// Whether `text` means NULL in a column that does not hold text.
pub fn is_null_marker(text: &str) -> bool {
    text.len() <= 4
        && ["", "null", "none", "n/a", "#n/a", "na", "\\n"]
            .iter()
            .any(|marker| text.eq_ignore_ascii_case(marker))
}

pub fn is_spreadsheet_error(text: &str) -> bool {
    let is_upper_case =
        || !text.contains(|character: char| character.is_lowercase() || character == ' ');
    text.starts_with('#') && text.ends_with(['!', '?']) && is_upper_case()
}

fn is_boolean(text: &str) -> bool {
    text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false")
}

pub fn is_typed_value(text: &str) -> bool {
    let text = text.trim();
    [DecimalSeparator::Point, DecimalSeparator::Comma]
        .into_iter()
        .any(|separator| parse_number(text, separator).is_some())
        || is_boolean(text)
        || parse_time(text).is_some()
        || parse_date(text).is_some_and(|date| {
            DATE_ORDERS
                .into_iter()
                .any(|order| date.permits_order(order))
        })
}

pub struct Profile {
    pub is_number: bool,
    pub is_date: bool,
    /// Unlike `is_date`, it allows `infinity`.
    fits_timestamp: bool,
    is_time: bool,
    is_boolean: bool,
    /// The type is given, so a value that does not parse is reported later and ends nothing here.
    has_fixed_type: bool,
    has_values: bool,
    /// In a new column, the values that are not numbers, counted until there are two. All
    /// spreadsheet errors count as one.
    non_numbers: Vec<Example>,
    number_count: usize,
    /// Values that are numbers only with a decimal point, only with a comma, or differently with both.
    pub point_example: Option<Example>,
    pub comma_example: Option<Example>,
    pub ambiguous_number: Option<Example>,
    /// The first value that a numeric type would strip of a leading zero or plus sign, except a
    /// month or a day such as 01.
    pub code_example: Option<Example>,
    /// By decimal separator.
    has_fraction: [bool; 2],
    /// By decimal separator.
    scales: [Scales; 2],
    max_digit_count: usize,
    fits_double: bool,
    pub has_plain_integer: bool,
    /// Whether an ambiguous number ends in 0.
    pub has_trailing_zero: bool,
    /// The first value, while every value resembles an identifier.
    possible_identifier: Option<Example>,
    has_only_ip_addresses: bool,
    /// Empty if the type is given.
    pub tuples: Tuples,

    /// The orders in which every date is valid.
    pub date_orders: Vec<DateOrder>,
    pub ambiguous_date: Option<Example>,
    has_time: bool,
    has_zone: bool,
    /// Whether every offset may be the end of a range of times.
    has_only_ranges: bool,
    has_local_value: bool,
    has_nanoseconds: bool,
    /// Whether a date is outside the range of TIMESTAMP_NS.
    has_distant_year: bool,
}

impl Profile {
    pub fn new(is_number: bool, is_date: bool, has_fixed_type: bool) -> Self {
        Self {
            is_number,
            is_date,
            fits_timestamp: is_date,
            is_time: is_number && !has_fixed_type,
            is_boolean: is_number && !has_fixed_type,
            has_fixed_type,
            has_values: false,
            non_numbers: Vec::new(),
            number_count: 0,
            point_example: None,
            comma_example: None,
            ambiguous_number: None,
            code_example: None,
            has_fraction: [false; 2],
            scales: Default::default(),
            max_digit_count: 0,
            fits_double: true,
            has_plain_integer: false,
            has_trailing_zero: false,
            possible_identifier: None,
            has_only_ip_addresses: false,
            tuples: Tuples::default(),
            date_orders: DATE_ORDERS.to_vec(),
            ambiguous_date: None,
            has_time: false,
            has_zone: false,
            has_only_ranges: true,
            has_local_value: false,
            has_nanoseconds: false,
            has_distant_year: false,
        }
    }

    /// Whether more values can change anything.
    pub fn is_open(&self) -> bool {
        self.is_number
            || self.fits_timestamp
            || self.is_time
            || self.is_boolean
            || self.non_numbers.len() == 1
    }

    pub fn add_value(&mut self, text: &str, row_number: usize) {
        if is_null_marker(text) {
            return;
        }
        if !self.has_values {
            self.has_values = true;
            self.has_only_ip_addresses = true;
            self.possible_identifier = Some(Example {
                row_number,
                text: text.to_owned(),
            });
        }
        self.has_only_ip_addresses = self.has_only_ip_addresses && text.parse::<Ipv4Addr>().is_ok();
        self.possible_identifier
            .take_if(|_| !resembles_identifier(text));
        if !self.has_fixed_type {
            self.tuples.add_value(text, row_number);
        }
        self.is_boolean &= is_boolean(text);
        self.is_time = self.is_time
            && parse_time(text).is_some_and(|time| time.zone.is_none() && time.seconds.len() <= 10);
        if self.is_number || self.non_numbers.len() == 1 {
            self.is_number &= self.add_number(text, row_number) || self.has_fixed_type;
        }
        if self.fits_timestamp && !(self.add_date(text, row_number) || self.has_fixed_type) {
            self.is_date = false;
            self.fits_timestamp = is_non_finite(text);
        }
    }

    fn add_number(&mut self, text: &str, row_number: usize) -> bool {
        self.fits_double &= self.has_fixed_type || fits_float(text, true);
        if is_plain_integer(text) {
            self.has_plain_integer = true;
            self.number_count += 1;
            self.max_digit_count = self.max_digit_count.max(text.len());
            self.scales = self
                .scales
                .map(|scales| scales.merge(Scales::from_integer(text)));
            return true;
        }
        let with_point = parse_number(text, DecimalSeparator::Point);
        let with_comma = parse_number(text, DecimalSeparator::Comma);
        for (scales, number) in self.scales.iter_mut().zip([&with_point, &with_comma]) {
            *scales = scales.merge(
                number
                    .as_ref()
                    .map_or(Scales::IRREGULAR, Scales::from_number),
            );
        }
        let (example, number) = match (&with_point, &with_comma) {
            (None, None) => {
                self.has_fraction = [true; 2];
                let is_further_error = is_spreadsheet_error(text)
                    && (self.non_numbers.first())
                        .is_some_and(|first| is_spreadsheet_error(&first.text));
                if !is_non_finite(text) && !self.has_fixed_type && !is_further_error {
                    self.non_numbers.push(Example {
                        row_number,
                        text: text.to_owned(),
                    });
                }
                return is_non_finite(text);
            }
            (Some(number), None) => (Some(&mut self.point_example), number),
            (None, Some(number)) => (Some(&mut self.comma_example), number),
            (Some(number), Some(other)) => (
                (number != other).then_some(&mut self.ambiguous_number),
                number,
            ),
        };
        self.number_count += 1;
        self.has_trailing_zero |= with_point.is_some()
            && with_comma.is_some()
            && example.is_some()
            && text.ends_with('0');
        if let Some(example @ None) = example {
            *example = Some(Example {
                row_number,
                text: text.to_owned(),
            });
        }
        for (has_fraction, number) in self.has_fraction.iter_mut().zip([&with_point, &with_comma]) {
            *has_fraction |= number
                .as_ref()
                .is_some_and(|number| number.fraction.or(number.exponent).is_some());
        }
        let digits = number.get_whole_digits().chain(
            number
                .fraction
                .unwrap_or_default()
                .trim_end_matches('0')
                .chars(),
        );
        self.max_digit_count = self
            .max_digit_count
            .max(digits.skip_while(|digit| *digit == '0').count());
        // Postal codes and phone numbers would lose their first characters, and 12E34 is a code.
        let is_code = number
            .exponent
            .is_some_and(|exponent| number.fraction.is_none() && !exponent.starts_with(['-', '+']));
        let is_code = is_code
            || text.starts_with('+')
            || (number.whole.len() > 1 && number.whole.starts_with('0'));
        if is_code && text.len() > "01".len() && self.code_example.is_none() {
            self.code_example = Some(Example {
                row_number,
                text: text.to_owned(),
            });
        }
        !is_code
    }

    fn add_date(&mut self, text: &str, row_number: usize) -> bool {
        if self.has_fixed_type && is_iso_date(text) {
            return true;
        }
        self.has_distant_year |= is_iso_date(text) && !("1678".."2262").contains(&&text[..4]);
        if is_canonical_date(text) {
            self.has_local_value = true;
            self.has_time |= text.len() > "2024-12-31".len();
            return true;
        }
        let Some(date) = parse_date(text) else {
            return false;
        };
        self.has_local_value |= date.time.as_ref().is_none_or(|time| time.zone.is_none());
        if let Some(time) = &date.time {
            self.has_time = true;
            self.has_zone |= time.zone.is_some();
            self.has_only_ranges = self.has_only_ranges && time.may_be_range(text);
            self.has_nanoseconds |= time.seconds.trim_end_matches('0').len() > ":00.000000".len();
        }
        if let Some(order) = date.get_implied_order() {
            return date.resolve(order).is_some();
        }
        if !self
            .date_orders
            .iter()
            .any(|order| date.permits_order(*order))
        {
            return false;
        }
        self.date_orders.retain(|order| date.permits_order(*order));
        if self.ambiguous_date.is_none()
            && self
                .date_orders
                .windows(2)
                .any(|orders| date.resolve(orders[0]) != date.resolve(orders[1]))
        {
            self.ambiguous_date = Some(Example {
                row_number,
                text: text.to_owned(),
            });
        }
        true
    }

    /// The value that alone would make a column of numbers text, such as "Total" or "#DIV/0!".
    pub fn get_only_non_number(&self) -> Option<&Example> {
        let [value] = &self.non_numbers[..] else {
            return None;
        };
        let is_outlier = self.number_count >= MIN_OUTLIER_NUMBER_COUNT
            || (self.number_count > 0 && is_spreadsheet_error(&value.text));
        (is_outlier && !self.has_only_ip_addresses).then_some(value)
    }

    /// The first value of a column of numbers that may all be identifiers. A numeric column of an
    /// existing table decides that, except for IP addresses.
    pub fn get_possible_identifier(&self) -> Option<&Example> {
        let is_ambiguous = self.holds_numbers()
            && match self.has_fixed_type {
                true => self.has_only_ip_addresses,
                false => self.max_digit_count <= MAX_INTEGER_DIGIT_COUNT,
            };
        let possible_version = (self.point_example.as_ref()).and(self.tuples.get_padded_example());
        (self.possible_identifier.as_ref().or(possible_version)).filter(|_| is_ambiguous)
    }

    /// A value of a new column whose decimal commas may all separate integers, as in `1,2`.
    pub fn get_possible_list(&self) -> Option<&Example> {
        let has_decimal_commas = self.holds_numbers() && self.comma_example.is_some();
        (self.tuples.get_irregular_example()).filter(|_| has_decimal_commas)
    }

    /// A value of a new column whose dates may all be versions, as in `10.12.15`.
    pub fn get_possible_version(&self) -> Option<&Example> {
        // A date that starts with its year excludes no order.
        let has_day_first = self.is_date && self.date_orders == [DateOrder::Dmy];
        self.tuples.get_regular_example().filter(|_| has_day_first)
    }

    /// No number format writes both 800 and 12.500, unless the point groups digits.
    pub fn suggests_digit_groups(&self) -> bool {
        self.has_plain_integer && self.has_trailing_zero
    }

    /// Whether a new column holds numbers. IP addresses and values with both separators stay text.
    pub fn holds_numbers(&self) -> bool {
        let has_both_separators = self.point_example.is_some() && self.comma_example.is_some();
        self.is_number
            && (self.has_fixed_type || !(has_both_separators || self.has_only_ip_addresses))
    }

    /// Whether exactly one value is neither a number nor of another type.
    pub fn has_outlier(&self) -> bool {
        self.non_numbers.len() == 1 && !self.fits_timestamp && !self.is_time && !self.is_boolean
    }

    /// Whether each value of a new column is infinite, a date, or a time with an offset.
    pub fn has_no_local_time(&self) -> bool {
        self.fits_timestamp && !self.has_fixed_type && !(self.has_time && self.has_local_value)
    }

    pub fn get_scales(&self, separator: DecimalSeparator) -> Scales {
        self.scales[usize::from(separator == DecimalSeparator::Comma)]
    }

    /// The type for one of several files, with its scales. `None` if it has no value.
    pub fn infer_partial_type(
        &self,
        separator: Option<DecimalSeparator>,
    ) -> Option<(&'static str, Scales)> {
        let own_separator = match (
            &self.point_example,
            &self.comma_example,
            &self.ambiguous_number,
        ) {
            (Some(_), ..) => DecimalSeparator::Point,
            (_, Some(_), _) => DecimalSeparator::Comma,
            // The reading with a fraction needs the wider type.
            (.., Some(example)) if example.text.contains(',') => DecimalSeparator::Comma,
            _ => DecimalSeparator::Point,
        };
        let separator = separator.unwrap_or(own_separator);
        (self.has_values).then(|| (self.infer_type(separator), self.get_scales(separator)))
    }

    /// The narrowest type that loses nothing.
    pub fn infer_type(&self, separator: DecimalSeparator) -> &'static str {
        let has_fraction = self.has_fraction[usize::from(separator == DecimalSeparator::Comma)];
        match self {
            Self {
                has_values: false, ..
            } => "VARCHAR",
            Self {
                is_boolean: true, ..
            } => "BOOLEAN",
            _ if self.holds_numbers()
                && !has_fraction
                && self.max_digit_count <= MAX_INTEGER_DIGIT_COUNT =>
            {
                "BIGINT"
            }
            _ if self.holds_numbers()
                && has_fraction
                && self.fits_double
                && self.max_digit_count <= MAX_DOUBLE_DIGIT_COUNT =>
            {
                "DOUBLE"
            }
            Self { is_time: true, .. } => "TIME",
            Self { is_date: false, .. }
            | Self {
                has_zone: true,
                has_local_value: true,
                ..
            }
            | Self {
                has_zone: true,
                has_only_ranges: true,
                ..
            }
            | Self {
                has_zone: true,
                has_nanoseconds: true,
                ..
            }
            | Self {
                has_distant_year: true,
                has_nanoseconds: true,
                ..
            } => "VARCHAR",
            Self { has_zone: true, .. } => "TIMESTAMP WITH TIME ZONE",
            Self {
                has_nanoseconds: true,
                ..
            } => "TIMESTAMP_NS",
            Self { has_time: true, .. } => "TIMESTAMP",
            _ => "DATE",
        }
    }
}
