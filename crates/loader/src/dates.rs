//! Dates and times as spreadsheets write them.

use std::fmt::Write;
use std::sync::LazyLock;

use jiff::civil::Date;
use pagelayer_engine_protocol::files::DateOrder;
use regex::Regex;

pub const DATE_ORDERS: [DateOrder; 3] = [DateOrder::Dmy, DateOrder::Mdy, DateOrder::Ymd];
/// Programs disagree about the century of these two-digit years. Lower ones are in the 21st.
const AMBIGUOUS_YEARS: std::ops::Range<i16> = 30..50;
const MONTH_NAMES: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];

static DATE: LazyLock<Regex> = LazyLock::new(|| {
    let part = "([0-9]{1,4}|[a-z]{3,9})(?:st|nd|rd|th)?";
    let weekday = "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? +)?";
    Regex::new(&format!(
        "(?i-u)^{weekday}{part}([-/., ]+){part}[-/., ]+([0-9]{{1,4}})"
    ))
    .expect("the pattern is valid")
});
static TIME: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)^([0-9]{1,2})(:[0-5][0-9])(:[0-5][0-9](?:[.,][0-9]+)?)?\s?([ap]m)?\s?(z|utc|[-+][0-9]{2}(?::?[0-9]{2})?)?$")
        .expect("the pattern is valid")
});

pub struct TimeText<'a> {
    hour: u8,
    minutes: &'a str,
    pub seconds: &'a str,
    pub zone: Option<&'a str>,
}

/// Whether `zone` is an offset without seconds that is west of every time zone, as the end of the
/// range `13:00-17:00` is. Only local mean times, which have seconds, lie there.
pub fn is_impossible_offset(zone: &str) -> bool {
    let rest = zone.trim().strip_prefix('-').filter(|rest| *rest >= "12");
    rest.map(|rest| rest.replace(':', ""))
        .is_some_and(|digits| {
            matches!(digits.len(), 2 | 4)
                && (format!("{digits:0<4}").parse::<u16>()).is_ok_and(|offset| offset > 1200)
        })
}

pub fn parse_time(text: &str) -> Option<TimeText<'_>> {
    let captures = TIME.captures(text)?;
    let get_group = |index| captures.get(index).map(|group| group.as_str());
    if get_group(5).is_some_and(is_impossible_offset) {
        return None;
    }
    let hour = match (get_group(1)?.parse().ok()?, get_group(4)) {
        (hour @ 0..24, None) => hour,
        (hour @ 1..=12, Some(half)) => {
            hour % 12
                + if half.eq_ignore_ascii_case("pm") {
                    12
                } else {
                    0
                }
        }
        _ => return None,
    };
    Some(TimeText {
        hour,
        minutes: get_group(2)?,
        seconds: get_group(3).unwrap_or(":00"),
        zone: get_group(5),
    })
}

impl TimeText<'_> {
    /// Whether the timestamp `text`, which ends with this time, may end with a range such as
    /// `08:00-11:00`. ISO 8601 has that form too, so after its `T` the range must not pass midnight.
    pub fn may_be_range(&self, text: &str) -> bool {
        let end = self.zone.and_then(|zone| zone.strip_prefix('-'));
        let Some(end) = end.filter(|end| end.contains(':') && text.matches(':').count() == 2)
        else {
            return false;
        };
        text.contains(' ') || *end > *format!("{:02}{}", self.hour, self.minutes)
    }

    pub fn write_to(&self, output: &mut String) {
        let zone = self.zone.map_or("", |zone| {
            if zone.starts_with(['-', '+']) {
                zone
            } else {
                "+00"
            }
        });
        write!(
            output,
            "{:02}{}{}{zone}",
            self.hour,
            self.minutes,
            self.seconds.replace(',', ".")
        )
        .expect("a string grows");
    }
}

pub struct DateText<'a> {
    parts: [&'a str; 3],
    is_dotted: bool,
    pub time: Option<TimeText<'a>>,
}

/// Whether `text` starts with a year and a hyphen, which DuckDB reads in only one way.
pub fn is_iso_date(text: &str) -> bool {
    let bytes = text.as_bytes();
    bytes.len() >= 10
        && bytes[..4].iter().all(u8::is_ascii_digit)
        && bytes[4] == b'-'
        && bytes[5].is_ascii_digit()
}

/// Whether `text` ends with AM or PM, and not with a zone such as Europe/Amsterdam.
pub fn has_half_day_suffix(text: &str) -> bool {
    let rest =
        (text.strip_suffix(['m', 'M'])).and_then(|rest| rest.strip_suffix(['a', 'A', 'p', 'P']));
    rest.is_some_and(|rest| !rest.ends_with(char::is_alphabetic))
}

/// Whether `text` is an ISO date or timestamp in a form that DuckDB reads.
pub fn needs_no_rewriting(text: &str) -> bool {
    let is_plain_time =
        |time: &[u8]| time.get(5) == Some(&b':') && !time.iter().any(|byte| b", mM".contains(byte));
    is_iso_date(text) && text.as_bytes().get(11..).is_none_or(is_plain_time)
}

/// Whether `text` is a valid date or timestamp as DuckDB prints it. Much faster than `parse_date`.
pub fn is_canonical_date(text: &str) -> bool {
    const PATTERN: &[u8] = b"0000-00-00 00:00:00.000000";
    let matches_pattern = |(byte, pattern): (u8, &u8)| match pattern {
        b'0' => byte.is_ascii_digit(),
        b' ' => matches!(byte, b' ' | b'T'),
        _ => byte == *pattern,
    };
    matches!(text.len(), 10 | 19 | 21..=26)
        && text.bytes().zip(PATTERN).all(matches_pattern)
        && text.parse::<Date>().is_ok()
}

pub fn parse_date(text: &str) -> Option<DateText<'_>> {
    let (matched_text, [first, separator, second, third]) = DATE.captures(text)?.extract();
    let time = match &text[matched_text.len()..] {
        "" => None,
        rest => Some(parse_time(
            rest.strip_prefix(['T', ',', ' '])?.trim_start(),
        )?),
    };
    // 1.2.24 is more often a version number.
    let is_dotted = separator.starts_with('.');
    if is_dotted && first.len() + second.len() + third.len() < 6 {
        return None;
    }
    // "3, 14, 27" and "10 20 30" are more often lists.
    let is_numeric = !matched_text.contains(char::is_alphabetic);
    let has_long_year = first.len() == 4 || third.len() == 4;
    if is_numeric
        && (matched_text.contains(',')
            || !(has_long_year || matched_text.contains(['-', '/', '.'])))
    {
        return None;
    }
    Some(DateText {
        parts: [first, second, third],
        is_dotted,
        time,
    })
}

impl DateText<'_> {
    /// The order that the spelling itself implies.
    pub fn get_implied_order(&self) -> Option<DateOrder> {
        let is_name = |part: &str| part.starts_with(char::is_alphabetic);
        match self.parts {
            [first, ..] if is_name(first) => Some(DateOrder::Mdy),
            [first, ..] if first.len() == 4 => Some(DateOrder::Ymd),
            [_, second, _] if is_name(second) => Some(DateOrder::Dmy),
            _ => None,
        }
    }

    /// Whether `order` is plausible when the client did not name one.
    pub fn permits_order(&self, order: DateOrder) -> bool {
        (!self.is_dotted || order == DateOrder::Dmy) && self.resolve(order).is_some()
    }

    /// The year, the month and the day.
    fn arrange_parts(&self, order: DateOrder) -> (&str, &str, &str) {
        let [first, second, third] = self.parts;
        let order = match self.get_implied_order() {
            // 27-Jan-25 may start with its year.
            Some(DateOrder::Dmy)
                if order == DateOrder::Ymd && first.len() == 2 && third.len() <= 2 =>
            {
                order
            }
            implied_order => implied_order.unwrap_or(order),
        };
        match order {
            DateOrder::Dmy => (third, second, first),
            DateOrder::Mdy => (third, first, second),
            DateOrder::Ymd => (first, second, third),
        }
    }

    pub fn has_ambiguous_century(&self, order: DateOrder) -> bool {
        let (year, ..) = self.arrange_parts(order);
        year.len() == 2
            && year
                .parse()
                .is_ok_and(|year| AMBIGUOUS_YEARS.contains(&year))
    }

    pub fn resolve(&self, order: DateOrder) -> Option<Date> {
        let (year, month, day) = self.arrange_parts(order);
        let year = match (year.parse().ok()?, year.len()) {
            (year, 4) => year,
            (year, 2) => {
                year + if year < AMBIGUOUS_YEARS.start {
                    2000
                } else {
                    1900
                }
            }
            _ => return None,
        };
        let month = month.parse().ok().or_else(|| {
            let prefix = month.to_ascii_lowercase();
            Some(
                MONTH_NAMES
                    .iter()
                    .position(|name| name.starts_with(&prefix))? as i8
                    + 1,
            )
        })?;
        Date::new(year, month, day.parse().ok().filter(|_| day.len() <= 2)?).ok()
    }

    pub fn write_to(&self, order: DateOrder, output: &mut String) -> Option<()> {
        write!(output, "{}", self.resolve(order)?).ok()?;
        if let Some(time) = &self.time {
            output.push(' ');
            time.write_to(output);
        }
        Some(())
    }
}
