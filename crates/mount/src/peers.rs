//! Chooses the mount from which to fetch a new page. No I/O.
//!
//! For each page, rendezvous hashing ranks the mounts, and the ranks form a tree: the first
//! [`ROOT_COUNT`] read from storage, and every other mount reads from one of a lower rank. Storage
//! load therefore does not grow with the number of mounts, and each mount sends about as much as it
//! receives. A request always goes to a higher score, so requests cannot form a cycle even while
//! the mounts disagree about who is present.

use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::{Checksum, PageId};
use rustc_hash::FxHashMap;

const ROOT_COUNT: usize = 3;
const FAN_OUT: usize = 8;
/// A peer that failed or was slow is left out for this long.
const EXCLUSION_DURATION: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct PeerSet {
    own_seed: u64,
    /// The other mounts' addresses, each with its hash.
    peers: Vec<(Arc<str>, u64)>,
    /// Boot time.
    excluded_until: FxHashMap<Arc<str>, Duration>,
}

fn compute_seed(address: &str) -> u64 {
    u128::from_le_bytes(Checksum::compute(address.as_bytes()).0) as u64
}

/// The finalizer of SplitMix64. Every release must compute the same scores.
fn mix(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

impl PeerSet {
    /// `own_address` may be any unique text for a mount that serves no peers.
    pub fn set_members(&mut self, own_address: &str, mut addresses: Vec<String>, now: Duration) {
        addresses.sort_unstable();
        addresses.dedup();
        self.own_seed = compute_seed(own_address);
        let others = addresses.iter().filter(|address| *address != own_address);
        self.peers = others
            .map(|address| (address.as_str().into(), compute_seed(address)))
            .collect();
        self.excluded_until.retain(|_, time| now < *time);
    }

    pub fn get_peer_count(&self) -> usize {
        self.peers.len()
    }

    pub fn exclude(&mut self, address: Arc<str>, now: Duration) {
        self.excluded_until
            .insert(address, now + EXCLUSION_DURATION);
    }

    /// Returns the peer to ask for `page_id`, or `None` to ask storage.
    pub fn choose_parent(&self, page_id: PageId, now: Duration) -> Option<Arc<str>> {
        let page_seed = mix(mix(page_id.epoch.0) ^ page_id.sequence);
        let own_score = mix(self.own_seed ^ page_seed);
        let scored = self
            .peers
            .iter()
            .map(|(address, seed)| (mix(seed ^ page_seed), address));
        let mut higher: Vec<_> = scored.filter(|(score, _)| *score > own_score).collect();
        higher.sort_unstable_by_key(|(score, _)| std::cmp::Reverse(*score));
        let parent_rank = higher.len().checked_sub(ROOT_COUNT)? / FAN_OUT;
        // The next rank stands in for an excluded parent.
        let mut candidates = higher[parent_rank..].iter().map(|(_, address)| *address);
        candidates
            .find(|address| {
                self.excluded_until
                    .get(*address)
                    .is_none_or(|time| *time <= now)
            })
            .cloned()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use pagelayer_core::Epoch;

    use super::*;

    fn create_sets(mount_count: usize) -> BTreeMap<String, PeerSet> {
        let addresses: Vec<_> = (0..mount_count)
            .map(|index| format!("host-{index}:7400"))
            .collect();
        let create_set = |address: &String| {
            let mut set = PeerSet::default();
            set.set_members(address, addresses.clone(), Duration::ZERO);
            (address.clone(), set)
        };
        addresses.iter().map(create_set).collect()
    }

    #[test]
    fn every_page_has_three_roots_a_bounded_fan_out_and_no_cycle() {
        let sets = create_sets(300);
        for sequence in 0..10 {
            let page_id = PageId {
                epoch: Epoch(1),
                sequence,
            };
            let parents: BTreeMap<&str, _> = (sets.iter())
                .map(|(address, set)| {
                    (address.as_str(), set.choose_parent(page_id, Duration::ZERO))
                })
                .collect();
            let mut child_counts = BTreeMap::<_, usize>::new();
            for parent in parents.values() {
                *child_counts.entry(parent).or_default() += 1;
                let ancestors =
                    std::iter::successors(parent.clone(), |address| parents[&**address].clone());
                assert!(ancestors.take(10).count() <= 3);
            }
            assert_eq!(child_counts[&None], ROOT_COUNT);
            assert!(child_counts.values().all(|count| *count <= FAN_OUT));
        }
    }

    #[test]
    fn excluded_peer_is_bypassed_until_its_exclusion_ends() {
        let page_id = PageId::default();
        let mut sets = create_sets(60).into_values();
        let mut set = sets
            .find(|set| set.choose_parent(page_id, Duration::ZERO).is_some())
            .unwrap();
        let parent = set.choose_parent(page_id, Duration::ZERO).unwrap();
        set.exclude(parent.clone(), Duration::ZERO);
        assert_ne!(set.choose_parent(page_id, Duration::ZERO).unwrap(), parent);
        assert_eq!(set.choose_parent(page_id, EXCLUSION_DURATION), Some(parent));
    }
}
