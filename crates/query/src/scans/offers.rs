//! Lets concurrent tasks share the statement for a part that they have in common, as the first views of
//! a dashboard's panels do.
//!
//! A task *offers* each of its parts from its start. The first task that reaches a part takes the other
//! offers for it. I30: only the holder of an offer scans its part, and its task waits until the holder
//! has answered or dropped it.

use std::hash::Hash;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

/// The indexes of the outputs that need no further statement for a part.
type FinishedMembers = Vec<usize>;

pub struct Offer<T> {
    id: u64,
    pub value: T,
    pub answer: oneshot::Sender<FinishedMembers>,
}

pub struct Offers<K, T> {
    by_key: Mutex<FxHashMap<K, Vec<Offer<T>>>>,
    next_id: AtomicU64,
}

/// Dropping it withdraws the offer.
pub struct OwnOffer<'a, K: Eq + Hash, T> {
    offers: &'a Offers<K, T>,
    key: K,
    id: u64,
    answer: oneshot::Receiver<FinishedMembers>,
}

impl<K: Clone + Eq + Hash, T> Offers<K, T> {
    pub fn new() -> Self {
        Self {
            by_key: Mutex::default(),
            next_id: AtomicU64::new(0),
        }
    }

    pub fn add_offer(&self, key: K, value: T) -> OwnOffer<'_, K, T> {
        let (id, (answer, receiver)) = (
            self.next_id.fetch_add(1, Ordering::Relaxed),
            oneshot::channel(),
        );
        (self.by_key.lock().entry(key.clone()).or_default()).push(Offer { id, value, answer });
        OwnOffer {
            offers: self,
            key,
            id,
            answer: receiver,
        }
    }
}

impl<K: Eq + Hash, T> OwnOffer<'_, K, T> {
    /// Returns this offer, and then those of its key that `accept` selects. `None` if another task has
    /// taken this one.
    pub fn take_offers(&self, mut accept: impl FnMut(&T) -> bool) -> Option<Vec<Offer<T>>> {
        let mut by_key = self.offers.by_key.lock();
        let offers = by_key.get_mut(&self.key)?;
        let mut taken = vec![offers.remove(offers.iter().position(|offer| offer.id == self.id)?)];
        taken.extend(offers.extract_if(.., |offer| accept(&offer.value)));
        if offers.is_empty() {
            by_key.remove(&self.key);
        }
        Some(taken)
    }

    /// It is empty if the holder has failed or was cancelled. Call it at most once to its end.
    pub async fn wait_for_answer(&mut self) -> FinishedMembers {
        (&mut self.answer).await.unwrap_or_default()
    }
}

impl<K: Eq + Hash, T> Drop for OwnOffer<'_, K, T> {
    fn drop(&mut self) {
        self.take_offers(|_| false);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn offer_is_taken_once_and_returns_to_its_task_without_an_answer() {
        let offers = Offers::new();
        let [first, mut answered, mut dropped, refused] =
            [1, 2, 3, 4].map(|value| offers.add_offer("a", value));
        let other_key = offers.add_offer("b", 1);
        drop(offers.add_offer("a", 0));
        let mut taken = first.take_offers(|value| *value < 4).unwrap();
        assert_eq!(
            Vec::from_iter(taken.iter().map(|offer| offer.value)),
            [1, 2, 3]
        );
        assert!(answered.take_offers(|_| true).is_none());
        assert_eq!(answered.wait_for_answer().now_or_never(), None);
        taken.remove(1).answer.send(vec![7]).unwrap();
        drop(taken);
        assert_eq!(answered.wait_for_answer().now_or_never(), Some(vec![7]));
        assert_eq!(dropped.wait_for_answer().now_or_never(), Some(Vec::new()));
        assert_eq!(refused.take_offers(|_| true).unwrap().len(), 1);
        drop(other_key);
        assert!(offers.by_key.lock().is_empty());
    }
}
