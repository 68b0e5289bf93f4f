//! A list with an element for each row group, whose unchanged runs the versions of a table share.

use std::ops::Index;
use std::sync::Arc;

/// The length of each run but the last.
pub(crate) const RUN_LENGTH: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunList<T>(Arc<[Arc<[T]>]>);

impl<T> RunList<T> {
    /// No run is empty, and only the last has fewer than `RUN_LENGTH` elements.
    pub(crate) fn from_runs(runs: impl IntoIterator<Item = Arc<[T]>>) -> Self {
        Self(runs.into_iter().collect())
    }

    pub(crate) fn get_runs(&self) -> &[Arc<[T]>] {
        &self.0
    }

    pub fn len(&self) -> usize {
        (self.0.split_last()).map_or(0, |(last, others)| others.len() * RUN_LENGTH + last.len())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, index: usize) -> Option<&T> {
        self.0.get(index / RUN_LENGTH)?.get(index % RUN_LENGTH)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> + Clone {
        self.0.iter().flat_map(|run| run.iter())
    }
}

impl<T> Index<usize> for RunList<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        &self.0[index / RUN_LENGTH][index % RUN_LENGTH]
    }
}

impl<T: Clone> From<&[T]> for RunList<T> {
    fn from(items: &[T]) -> Self {
        Self::from_runs(items.chunks(RUN_LENGTH).map(Arc::from))
    }
}

/// Returns the run with this index of `old_runs` if it equals `items`, and otherwise a new one.
pub(crate) fn share_run<T: Clone + PartialEq>(
    items: &[T],
    index: usize,
    old_runs: &[Arc<[T]>],
) -> Arc<[T]> {
    (old_runs.get(index).filter(|old| ***old == *items)).map_or_else(|| items.into(), Arc::clone)
}

/// The sum of `measure` for the runs that `other_runs` does not have at the same index.
pub(crate) fn measure_unshared<T: ?Sized>(
    runs: &[Arc<T>],
    other_runs: &[Arc<T>],
    measure: impl Fn(&T) -> usize,
) -> usize {
    let is_shared = |index: usize| {
        other_runs
            .get(index)
            .is_some_and(|other| Arc::ptr_eq(other, &runs[index]))
    };
    let unshared = (0..runs.len()).filter(|index| !is_shared(*index));
    size_of_val(runs) + unshared.map(|index| measure(&runs[index])).sum::<usize>()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_equals_its_elements_at_every_length() {
        for length in [0, 1, RUN_LENGTH, RUN_LENGTH + 1, 3 * RUN_LENGTH - 1] {
            let items = Vec::from_iter(0..length);
            let list = RunList::from(&items[..]);
            assert_eq!(
                (list.len(), list.is_empty(), list.get(length)),
                (length, length == 0, None)
            );
            assert!(list.iter().eq(&items) && items.iter().all(|item| list[*item] == *item));
        }
    }
}
