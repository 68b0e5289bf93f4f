//! Versions and lists of integers can be spelled like numbers and dates: `1.10`, `1,2`, `10.12.15`.
//! A new column is ambiguous only if all of its values are such tuples, so one `1.05` decides it.

use std::cmp::Ordering;

use super::example::Example;
use super::numbers::is_plain_integer;

pub const TUPLE_PROBLEM: &str = "may be an identifier, a version, a list or a number: create the table first with a VARCHAR column, or set the option `decimal` to read it as a number";
/// The number of digits of a price's fraction, and of a short year.
const SHORT_PART_LENGTH: usize = 2;

/// The values of a column that are integers without leading zeros, joined by points or commas.
#[derive(Clone, Default)]
pub struct Tuples {
    has_other_value: bool,
    /// By the length of the last integer.
    shortest: Option<(usize, Example)>,
    longest: Option<(usize, Example)>,
    longest_with_trailing_zero: Option<(usize, Example)>,
}

impl Tuples {
    pub fn add_value(&mut self, text: &str, row_number: usize) {
        if self.has_other_value || is_plain_integer(text) {
            return;
        }
        if !text.split(['.', ',']).all(is_plain_integer) {
            *self = Self {
                has_other_value: true,
                ..Self::default()
            };
            return;
        }
        let length = text.bytes().rev().take_while(u8::is_ascii_digit).count();
        let replace_example = |example: &mut Option<(usize, Example)>, ordering| {
            if (example.as_ref()).is_none_or(|(other, _)| length.cmp(other) == ordering) {
                let text = text.to_owned();
                *example = Some((length, Example { row_number, text }));
            }
        };
        replace_example(&mut self.shortest, Ordering::Less);
        replace_example(&mut self.longest, Ordering::Greater);
        if text.ends_with('0') {
            replace_example(&mut self.longest_with_trailing_zero, Ordering::Greater);
        }
    }

    /// A number format has a fixed scale or drops trailing zeros, so none writes both 1.9 and 1.10.
    pub fn get_padded_example(&self) -> Option<&Example> {
        let (length, example) = self.longest_with_trailing_zero.as_ref()?;
        (*length > self.shortest.as_ref()?.0).then_some(example)
    }

    /// Like [`Self::get_padded_example`] for the values of all `files`, with the file's index.
    pub fn find_padded_version<'a>(files: &[&'a Self]) -> Option<(usize, &'a Example)> {
        if files.iter().any(|file| file.has_other_value) {
            return None;
        }
        let lengths = files
            .iter()
            .filter_map(|file| Some(file.shortest.as_ref()?.0));
        let min_length = lengths.min()?;
        files.iter().enumerate().find_map(|(index, file)| {
            let (length, example) = file.longest_with_trailing_zero.as_ref()?;
            (*length > min_length
                && example.text.matches('.').count() == 1
                && !example.text.contains(','))
            .then_some((index, example))
        })
    }

    /// A tuple whose last integer does not have two digits.
    pub fn get_irregular_example(&self) -> Option<&Example> {
        let mut extremes = self.shortest.iter().chain(&self.longest);
        let (_, example) = extremes.find(|(length, _)| *length != SHORT_PART_LENGTH)?;
        Some(example)
    }

    /// A tuple, if the last integer of each has two digits.
    pub fn get_regular_example(&self) -> Option<&Example> {
        let (_, example) = self.shortest.as_ref()?;
        self.get_irregular_example().is_none().then_some(example)
    }
}
