//! A compressed set of page ids: about 1 bit for each id in a dense range, 2 bytes in a sparse one.

use std::collections::BTreeMap;
use std::ops::{BitOrAssign, SubAssign};

use pagelayer_core::{Epoch, PageId};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

/// No epoch maps to an empty set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PageSet(BTreeMap<Epoch, RoaringTreemap>);

impl PageSet {
    pub fn insert(&mut self, id: PageId) -> bool {
        self.0.entry(id.epoch).or_default().insert(id.sequence)
    }

    pub fn remove(&mut self, id: PageId) {
        if let Some(sequences) = self.0.get_mut(&id.epoch)
            && sequences.remove(id.sequence)
            && sequences.is_empty()
        {
            self.0.remove(&id.epoch);
        }
    }

    pub fn contains(&self, id: PageId) -> bool {
        self.0
            .get(&id.epoch)
            .is_some_and(|sequences| sequences.contains(id.sequence))
    }

    pub fn len(&self) -> u64 {
        self.0.values().map(RoaringTreemap::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = PageId> {
        self.0.iter().flat_map(|(&epoch, sequences)| {
            sequences
                .iter()
                .map(move |sequence| PageId { epoch, sequence })
        })
    }

    /// Lists the ids from `start` on, and then those before it.
    pub fn iter_rotated(&self, start: PageId) -> impl Iterator<Item = PageId> {
        let later_ids = self
            .0
            .range(start.epoch..)
            .flat_map(move |(&epoch, sequences)| {
                let mut sequences = sequences.iter();
                if epoch == start.epoch {
                    sequences.advance_to(start.sequence);
                }
                sequences.map(move |sequence| PageId { epoch, sequence })
            });
        later_ids.chain(self.iter().take_while(move |id| *id < start))
    }

    pub fn filter(&self, mut predicate: impl FnMut(PageId) -> bool) -> Self {
        self.iter().filter(|id| predicate(*id)).collect()
    }

    /// Removes and returns, for each epoch, the ids below `get_limit(epoch)`.
    pub fn split_below(&mut self, get_limit: impl Fn(Epoch) -> u64) -> Self {
        let mut lower = self.clone();
        lower.0.retain(|&epoch, sequences| {
            sequences.remove_range(get_limit(epoch)..);
            !sequences.is_empty()
        });
        *self -= &lower;
        lower
    }
}

impl BitOrAssign<&PageSet> for PageSet {
    fn bitor_assign(&mut self, other: &PageSet) {
        for (epoch, sequences) in &other.0 {
            *self.0.entry(*epoch).or_default() |= sequences;
        }
    }
}

impl SubAssign<&PageSet> for PageSet {
    fn sub_assign(&mut self, other: &PageSet) {
        self.0.retain(|epoch, sequences| {
            if let Some(other_sequences) = other.0.get(epoch) {
                *sequences -= other_sequences;
            }
            !sequences.is_empty()
        });
    }
}

impl Extend<PageId> for PageSet {
    fn extend<I: IntoIterator<Item = PageId>>(&mut self, ids: I) {
        for id in ids {
            self.insert(id);
        }
    }
}

impl FromIterator<PageId> for PageSet {
    fn from_iter<I: IntoIterator<Item = PageId>>(ids: I) -> Self {
        let mut set = Self::default();
        set.extend(ids);
        set
    }
}
