//! Gives keys dense codes, without hashing those that arrive in ascending order, as most times do.

use std::hash::Hash;

use rustc_hash::FxHashMap;

pub struct AscendingCodes<K> {
    /// The keys that were the greatest when they first occurred.
    ascending: Vec<(K, u32)>,
    others: FxHashMap<K, u32>,
}

impl<K: Copy + Ord + Hash> AscendingCodes<K> {
    pub fn new() -> Self {
        Self {
            ascending: Vec::new(),
            others: FxHashMap::default(),
        }
    }

    /// A new key gets the number of the earlier ones.
    #[inline]
    pub fn encode_key(&mut self, key: K) -> u32 {
        let new_code = (self.ascending.len() + self.others.len()) as u32;
        match self.ascending.last() {
            Some(&(last, code)) if key == last => return code,
            Some(&(last, _)) if key < last => {}
            _ => {
                self.ascending.push((key, new_code));
                return new_code;
            }
        }
        if let Some(&code) = self.others.get(&key) {
            return code;
        }
        match self.ascending.binary_search_by_key(&key, |entry| entry.0) {
            Ok(index) => self.ascending[index].1,
            Err(_) => *self.others.entry(key).or_insert(new_code),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_follow_the_first_occurrences() {
        let mut codes = AscendingCodes::new();
        let actual = [5, 5, 9, 7, 5, 7, 10, 9, 1].map(|key| codes.encode_key(key));
        assert_eq!(actual, [0, 0, 1, 2, 0, 2, 3, 1, 4]);
    }
}
