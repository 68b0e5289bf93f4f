//! Finds the values that DuckDB's casts from text would silently round or truncate.

use pagelayer_duckdb::cast::shorten;
use pagelayer_engine_protocol::files::DecimalSeparator;
use pagelayer_engine_protocol::types::{EngineError, quote_identifier, quote_string};

use super::dates::is_impossible_offset;
use super::numbers::{Number, is_non_finite, parse_number};

pub const FRACTION_PROBLEM: &str = "is not an exact integer";
pub const CODE_PROBLEM: &str = "is a code, but an earlier file made the column numeric: create the table first, or load all files with the mode `replace`";
const ABBREVIATION_PROBLEM: &str = "has a time zone abbreviation with several meanings: write an offset such as +01:00, or a name such as Europe/London";
const DATE_PROBLEM: &str = "has a date, which the column's type would drop: use a TIMESTAMP column";
const TIME_OF_DAY_PROBLEM: &str =
    "has a time of day, which the column's type would drop: use a TIMESTAMP column";

/// Binary floating point leaves such digits beyond a decimal's scale, as in 0.30000000000000004.
const ROUNDING_ERROR_PREFIXES: [&str; 2] = ["000000", "999999"];
/// A FLOAT holds every integer of this length.
const MAX_ALWAYS_EXACT_LENGTH: usize = 7;

/// DuckDB takes other names of three letters for Java's zones, in which BST is Bangladesh.
const UNAMBIGUOUS_ZONES: [&str; 12] = [
    "CAT", "EAT", "EST", "GMT", "HST", "JST", "MST", "PRC", "ROC", "ROK", "UCT", "UTC",
];
/// Each names a standard time, and a zone that leaves that in the summer. The number is the hour of
/// standard time at which the clocks change.
const EUROPEAN_ZONES: [(&str, u32); 4] = [("WET", 1), ("CET", 2), ("MET", 2), ("EET", 3)];
/// Europe's and America's rules for summer time date from these years.
const EUROPEAN_RULE_YEAR: u32 = 1996;
const AMERICAN_RULE_YEAR: u32 = 2007;
/// The prefix of an interval's unit, and how many months or days DuckDB makes of it.
const CALENDAR_UNITS: [(&str, f64); 5] = [
    ("y", 12.0),
    ("dec", 120.0),
    ("c", 1200.0),
    ("mil", 12000.0),
    ("q", 90.0),
];

/// A value that its column would change.
pub struct InvalidValue {
    /// In its batch.
    row_index: usize,
    /// What precedes the value in the error message.
    pub prefix: &'static str,
    pub text: String,
    problem: String,
}

impl InvalidValue {
    pub fn new(row_index: usize, text: &str, problem: &str) -> Self {
        Self {
            row_index,
            prefix: "",
            text: shorten(text),
            problem: problem.to_owned(),
        }
    }

    pub fn into_error(self, column_name: &str, preceding_row_count: usize) -> EngineError {
        EngineError::invalid(format!(
            "column {}, row {}: {}{} {}",
            quote_identifier(column_name),
            preceding_row_count + self.row_index + 1,
            self.prefix,
            quote_string(&self.text),
            self.problem
        ))
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Category {
    Text,
    Boolean,
    Integer,
    Decimal {
        scale: usize,
    },
    Float {
        is_double: bool,
    },
    Date,
    Timestamp {
        scale: usize,
        has_zone: bool,
    },
    Time {
        scale: usize,
        has_zone: bool,
    },
    Interval,
    /// A list, struct, tuple or map.
    Nested,
    /// DuckDB reads its text without help.
    Other,
}

impl Category {
    pub fn from_type(duckdb_type: &str) -> Self {
        let (name, parameters) = duckdb_type.split_once('(').unwrap_or((duckdb_type, ""));
        let has_zone = name.contains("TZ") || name.ends_with("ZONE");
        let scale = match name.split_once('_').map_or("", |(_, unit)| unit) {
            "S" => 0,
            "MS" => 3,
            unit if unit.starts_with("NS") => 9,
            _ => 6,
        };
        match name {
            _ if duckdb_type.ends_with(']') => Self::Nested,
            "STRUCT" | "MAP" | "TUPLE" => Self::Nested,
            "VARCHAR" | "BLOB" | "ENUM" | "JSON" => Self::Text,
            "FLOAT" | "DOUBLE" => Self::Float {
                is_double: name == "DOUBLE",
            },
            "DECIMAL" => {
                let scale = parameters.rsplit(',').next().unwrap_or_default();
                Self::Decimal {
                    scale: scale.trim_matches([' ', ')']).parse().unwrap_or(0),
                }
            }
            "BOOLEAN" => Self::Boolean,
            "DATE" => Self::Date,
            "INTERVAL" => Self::Interval,
            _ if name.ends_with("INT") || name.ends_with("INTEGER") || name == "BIGNUM" => {
                Self::Integer
            }
            _ if name.starts_with("TIMESTAMP") => Self::Timestamp { scale, has_zone },
            _ if name.starts_with("TIME") => Self::Time { scale, has_zone },
            _ => Self::Other,
        }
    }

    pub fn is_number(self) -> bool {
        matches!(
            self,
            Self::Integer | Self::Decimal { .. } | Self::Float { .. }
        )
    }

    pub fn has_date(self) -> bool {
        matches!(self, Self::Date | Self::Timestamp { .. })
    }

    /// Returns what the cast of `text`, in DuckDB's spelling, would lose. The cast itself reports
    /// malformed values.
    pub fn check_precision(self, text: &str) -> Result<(), &'static str> {
        // DuckDB accepts underscores between digits.
        if self.is_number() && text.contains('_') {
            return self.check_precision(&text.replace('_', ""));
        }
        let number = || parse_number(text, DecimalSeparator::Point);
        match self {
            Self::Boolean if !matches!(text, "0" | "1") && number().is_some() => {
                Err("is not a boolean")
            }
            Self::Integer if number().is_some_and(|number| !number.is_exact_integer()) => {
                Err(FRACTION_PROBLEM)
            }
            Self::Decimal { scale }
                if number().is_some_and(|number| !fits_scale(&number, scale)) =>
            {
                Err("has more decimal places than the column's type")
            }
            Self::Float { is_double } if !fits_float(text, is_double) => Err(
                "does not fit a floating-point type: use a column of type HUGEINT, DECIMAL or VARCHAR",
            ),
            Self::Date | Self::Timestamp { .. } if !is_non_finite(text) => {
                // DuckDB takes any first number for the year.
                let year = text
                    .trim_start_matches('-')
                    .bytes()
                    .take_while(u8::is_ascii_digit);
                if (1..4).contains(&year.count()) || text.eq_ignore_ascii_case("epoch") {
                    return Err(
                        "does not start with a year of four digits, as 2024-12-31 does: correct it, or use the type VARCHAR",
                    );
                }
                if has_ambiguous_zone(text) {
                    return Err(ABBREVIATION_PROBLEM);
                }
                let time =
                    text.trim_start_matches(|character| matches!(character, '0'..='9' | '-' | '/'));
                self.check_time(
                    time.trim_start_matches(" (BC)")
                        .trim_start_matches([' ', 'T']),
                )
            }
            Self::Time { .. }
                if text
                    .split(':')
                    .next()
                    .is_some_and(|hour| hour.len() > 2 && hour.contains(['-', '/'])) =>
            {
                Err(DATE_PROBLEM)
            }
            Self::Time { .. } => self.check_time(text),
            Self::Interval => check_interval(text),
            _ => Ok(()),
        }
    }

    fn check_time(self, text: &str) -> Result<(), &'static str> {
        let zone = text.trim_start_matches(|character| matches!(character, '0'..='9' | ':' | '.'));
        let time = &text[..text.len() - zone.len()];
        let (scale, has_zone) = match self {
            Self::Timestamp { scale, has_zone } | Self::Time { scale, has_zone } => {
                (scale, has_zone)
            }
            _ if time.contains(|character| matches!(character, '1'..='9')) => {
                return Err(TIME_OF_DAY_PROBLEM);
            }
            _ => (0, false),
        };
        let is_utc = ["", "+", "-", "Z", "UTC", "GMT"].iter().any(|name| {
            zone.trim()
                .trim_end_matches(['0', ':'])
                .eq_ignore_ascii_case(name)
        });
        match time.split_once('.') {
            _ if is_impossible_offset(zone) => Err(
                "has a UTC offset west of -12:00, and may be a range of times: correct it, or use a VARCHAR column",
            ),
            _ if !has_zone && !is_utc && !time.is_empty() => Err(
                "has a UTC offset or time zone, which the column's type would drop: use a TIMESTAMPTZ or TIMETZ column",
            ),
            Some((_, fraction)) if fraction.trim_end_matches('0').len() > scale => Err(
                "has more fractional seconds than the column's type: use a type such as TIMESTAMP_NS",
            ),
            _ => Ok(()),
        }
    }
}

/// DuckDB ignores what follows a clock time, and rounds to microseconds.
fn check_interval(text: &str) -> Result<(), &'static str> {
    let mut words = text.split_whitespace().peekable();
    while let Some(word) = words.next() {
        let (whole, rest) = word.split_once('.').unwrap_or((word, ""));
        let suffix = rest.trim_start_matches(|character: char| character.is_ascii_digit());
        let fraction = rest[..rest.len() - suffix.len()].trim_end_matches('0');
        if word.contains(':') {
            let parts = whole.trim_start_matches(['-', '+']).splitn(3, ':');
            let has_only_digits = parts.flat_map(str::bytes).all(|byte| byte.is_ascii_digit());
            if !has_only_digits || !suffix.is_empty() || words.peek().is_some() {
                return Err(
                    "has characters after its clock time, which an INTERVAL would drop: write it like '1 day 02:03:04.5'",
                );
            }
        }
        if fraction.is_empty() {
            continue;
        }
        let unit = Some(suffix)
            .filter(|unit| !unit.is_empty())
            .or(words.peek().copied());
        let unit = unit.unwrap_or("s").to_ascii_lowercase();
        let scales = [("us", 0), ("micro", 0), ("ms", 3), ("millis", 3), ("s", 6)];
        if (scales.iter())
            .any(|(prefix, scale)| unit.starts_with(prefix) && fraction.len() > *scale)
        {
            return Err("has more fractional seconds than an INTERVAL: round it to microseconds");
        }
        let factor = (CALENDAR_UNITS.iter())
            .find(|(prefix, _)| unit.starts_with(prefix) && !unit.starts_with("millis"));
        if let (Some((_, factor)), Ok(fraction)) = (factor, format!("0.{fraction}").parse::<f64>())
            && (fraction * factor - (fraction * factor).round()).abs() > 1e-9
        {
            return Err(
                "has a fraction that an INTERVAL would round to months or days: write it in a smaller unit",
            );
        }
    }
    Ok(())
}

/// PostgreSQL writes four bytes as `\xdeadbeef`, and DuckDB one byte and six letters.
pub fn check_blob_text(text: &str) -> Result<(), &'static str> {
    let digits = text.strip_prefix("\\x").unwrap_or_default();
    let has_pairs = digits.len() > 2 && digits.len().is_multiple_of(2);
    match has_pairs && digits.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        true => Err(
            "may be hexadecimal, or one escaped byte and text: write \\x before each byte, or use a VARCHAR column and unhex()",
        ),
        false => Ok(()),
    }
}

/// Whether the timestamp `text` ends with an abbreviation that may stand for several offsets.
fn has_ambiguous_zone(text: &str) -> bool {
    let time = text.trim_end_matches(|character: char| character.is_ascii_alphabetic());
    let zone = &text[time.len()..];
    zone.len() == 3
        && time
            .trim_end()
            .ends_with(|character: char| character.is_ascii_digit())
        && !(UNAMBIGUOUS_ZONES.iter()).any(|name| name.eq_ignore_ascii_case(zone))
        && is_standard_time(text, zone) != Some(true)
}

/// `None` if the abbreviation `zone` has no known summer time, or `text` has no ISO date.
fn is_standard_time(text: &str, zone: &str) -> Option<bool> {
    let parse_field = |range: std::ops::Range<usize>| text.get(range)?.parse::<u32>().ok();
    let european_hour = (EUROPEAN_ZONES.iter())
        .find_map(|(name, hour)| name.eq_ignore_ascii_case(zone).then_some(*hour));
    if (european_hour.is_none() && !zone.eq_ignore_ascii_case("PST")) || text.get(7..8)? != "-" {
        return None;
    }
    let (year, month, day) = (parse_field(0..4)?, parse_field(5..7)?, parse_field(8..10)?);
    let hour = text
        .get(11..)?
        .split(':')
        .next()?
        .trim()
        .parse::<u32>()
        .ok()?;
    // The last Sunday up to `max_day`. `month_offset` is the month's in Sakamoto's weekday formula.
    let find_sunday = |month_offset: u32, max_day: u32| {
        max_day - (year + year / 4 - year / 100 + year / 400 + month_offset + max_day) % 7
    };
    // DuckDB takes the hour that occurs twice for standard time.
    let summer = match european_hour {
        Some(hour) if year >= EUROPEAN_RULE_YEAR => {
            (3, find_sunday(2, 31), hour)..(10, find_sunday(6, 31), hour)
        }
        None if year >= AMERICAN_RULE_YEAR => {
            (3, find_sunday(2, 14), 2)..(11, find_sunday(2, 7), 1)
        }
        _ => (3, 8, 0)..(11, 8, 0),
    };
    Some(!summer.contains(&(month, day, hour)))
}

fn fits_scale(number: &Number, scale: usize) -> bool {
    let fraction = number.fraction.unwrap_or_default();
    if number.exponent.is_none() && fraction.len() <= scale {
        return true;
    }
    let Ok(exponent) = number.exponent.map_or(Ok(0), str::parse::<i32>) else {
        return false;
    };
    let kept_count = (number.whole.len() + scale).saturating_add_signed(exponent as isize);
    let digits = [number.whole, fraction].concat();
    let (kept, excess) = digits.split_at(kept_count.min(digits.len()));
    let is_zero = |digits: &str| digits.bytes().all(|digit| digit == b'0');
    let significant_count = digits.trim_matches('0').len();
    is_zero(excess)
        || (!kept.is_empty()
            && (16..=17).contains(&significant_count)
            && ROUNDING_ERROR_PREFIXES
                .iter()
                .any(|prefix| excess.starts_with(prefix)))
}

/// Fractions are rounded by nature. Integers must stay distinct, and no value may leave the range.
pub fn fits_float(text: &str, is_double: bool) -> bool {
    let has_exponent = text.contains(['e', 'E']);
    let has_fraction = || {
        text.trim_end_matches('0')
            .split_once('.')
            .is_some_and(|(_, digits)| !digits.is_empty())
    };
    if !has_exponent
        && (text.len() <= MAX_ALWAYS_EXACT_LENGTH || (text.len() < 38 && has_fraction()))
    {
        return true;
    }
    let (Some(number), Ok(double)) = (
        parse_number(text, DecimalSeparator::Point),
        text.parse::<f64>(),
    ) else {
        return true;
    };
    let value = if is_double {
        double.abs()
    } else {
        f64::from((double as f32).abs())
    };
    let whole = number.whole.trim_start_matches('0');
    match (
        number.fraction.unwrap_or_default().trim_end_matches('0'),
        whole,
    ) {
        ("", "") => true,
        _ if !value.is_finite() || value == 0.0 => false,
        _ if has_exponent || has_fraction() => true,
        _ => whole == format!("{value:.0}") || whole == value.to_string(),
    }
}
