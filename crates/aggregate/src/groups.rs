//! Combines the codes of several columns into the group of each row.

use arrow::array::ArrayRef;
use rustc_hash::FxHashMap;

use crate::dictionary::{Dictionary, Equality};
use crate::error::Result;

/// A table for this many keys for each row takes little time to clear.
const DENSE_KEYS_PER_ROW: usize = 2;
/// A larger table is allocated in pages, as its keys occur.
const PAGE_KEY_COUNT: usize = 64;
/// 32 MiB, if each page has a key.
const MAX_PAGED_KEY_COUNT: usize = 1 << 23;

/// The groups are numbered in the order of their first rows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Groups {
    /// The group of each row.
    pub ids: Vec<u32>,
    /// The first row of each group.
    pub first_rows: Vec<u32>,
}

/// A row's key is a number with one digit for each column. It is fastest if the first column is the one
/// with the most rare codes.
pub struct KeyBuilder {
    keys: Vec<u32>,
    key_count: u32,
}

impl KeyBuilder {
    pub fn new(row_count: usize) -> Self {
        assert!(row_count < u32::MAX as usize, "row_count is {row_count}");
        Self {
            keys: vec![0; row_count],
            key_count: 1,
        }
    }

    /// `codes` has a value below `code_count` for each row.
    #[inline]
    pub fn add_codes(&mut self, codes: impl IntoIterator<Item = u32>, code_count: usize) {
        let digits = self.keys.iter_mut().zip(codes);
        match u32::try_from(u64::from(self.key_count) * code_count as u64) {
            Ok(_) if code_count <= 1 => {}
            Ok(key_count) => {
                digits.for_each(|(key, code)| *key = *key * code_count as u32 + code);
                self.key_count = key_count;
            }
            Err(_) => {
                let mut new_keys = FxHashMap::default();
                for (key, code) in digits {
                    let new_key = new_keys.len() as u32;
                    *key = *new_keys.entry((*key, code)).or_insert(new_key);
                }
                self.key_count = new_keys.len() as u32;
            }
        }
    }

    pub fn finish(self) -> Groups {
        let (mut ids, mut first_rows) = (self.keys, Vec::new());
        // An entry is the group's id plus 1, or 0 for a new key.
        let mut get_id = |entry: &mut u32, row: usize| {
            if *entry == 0 {
                first_rows.push(row as u32);
                *entry = first_rows.len() as u32;
            }
            *entry - 1
        };
        let (key_count, dense_count) = (self.key_count as usize, ids.len() * DENSE_KEYS_PER_ROW);
        if key_count <= dense_count {
            let mut entries = vec![0; key_count];
            for (row, key) in ids.iter_mut().enumerate() {
                *key = get_id(&mut entries[*key as usize], row);
            }
        } else if key_count <= (dense_count * PAGE_KEY_COUNT).min(MAX_PAGED_KEY_COUNT) {
            // Each is the page's index plus 1, or 0.
            let mut page_numbers = vec![0u32; key_count.div_ceil(PAGE_KEY_COUNT)];
            let mut pages = Vec::<[u32; PAGE_KEY_COUNT]>::new();
            for (row, key) in ids.iter_mut().enumerate() {
                let page_number = &mut page_numbers[*key as usize / PAGE_KEY_COUNT];
                if *page_number == 0 {
                    pages.push([0; PAGE_KEY_COUNT]);
                    *page_number = pages.len() as u32;
                }
                let page = &mut pages[*page_number as usize - 1];
                *key = get_id(&mut page[*key as usize % PAGE_KEY_COUNT], row);
            }
        } else {
            let mut entries = FxHashMap::default();
            for (row, key) in ids.iter_mut().enumerate() {
                *key = get_id(entries.entry(*key).or_default(), row);
            }
        }
        Groups { ids, first_rows }
    }
}

/// Groups as GROUP BY does. Without any key, all rows form one group.
pub fn group_rows(keys: &[ArrayRef], row_count: usize) -> Result<Groups> {
    let (mut builder, mut codes) = (KeyBuilder::new(row_count), Vec::with_capacity(row_count));
    for key in keys {
        let mut dictionary = Dictionary::new(Equality::Grouping);
        dictionary.encode(key, &mut codes)?;
        builder.add_codes(codes.drain(..), dictionary.get_code_count());
    }
    Ok(builder.finish())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_do_not_depend_on_the_size_of_the_key_space() {
        for code_count in [3, 8, 1000, 1 << 20, u32::MAX as usize] {
            let (mut builder, last) = (KeyBuilder::new(5), code_count as u32 - 1);
            for codes in [
                [last, 0, last, 0, last],
                [0, 1, 0, 1, 0],
                [1, 0, 1, 0, last],
            ] {
                builder.add_codes(codes, code_count);
            }
            let groups = builder.finish();
            assert_eq!(groups.ids, [0, 1, 0, 1, 2]);
            assert_eq!(groups.first_rows, [0, 1, 4]);
        }
    }
}
