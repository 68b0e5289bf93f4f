//! Chooses the mount from which to fetch a new page. No I/O.
//!
//! Pages are divided into [`STRIPE_COUNT`] stripes, and each stripe has one tree of mounts: the
//! first [`ROOT_COUNT`] read from storage, and every other mount reads from one of a lower rank.
//! Storage load and each mount's connection count therefore do not grow with the number of mounts.
//!
//! A mount's score is the hash of its address, rotated by the stripe. Each mount is thus an inner
//! node in `1 / FAN_OUT` of the trees, and sends about as much as it receives. A request always goes
//! to a higher score, so requests cannot form a cycle even while the mounts disagree about who is
//! present. See journal/peer-distribution.md.

use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::{Checksum, PageId};
use rustc_hash::FxHashMap;

const STRIPE_COUNT: u64 = 16;
const ROOT_COUNT: usize = 3;
const FAN_OUT: usize = 4;
/// The parent, and the next ranks, which replace it while it is excluded.
const CANDIDATE_COUNT: usize = 4;
/// A peer that failed or was slow is left out for this long.
const EXCLUSION_DURATION: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct PeerSet {
    peer_count: usize,
    /// By stripe.
    positions: Vec<TreePosition>,
    /// Boot time.
    excluded_until: FxHashMap<Arc<str>, Duration>,
}

struct TreePosition {
    depth: u32,
    candidates: Vec<Arc<str>>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Parent {
    pub address: Arc<str>,
    /// The number of mounts between this one and storage.
    pub hop_count: u32,
}

/// Every release must compute the same hash.
fn hash_address(address: &str) -> u64 {
    u128::from_le_bytes(Checksum::compute(address.as_bytes()).0) as u64
}

fn get_parent_rank(rank: usize) -> Option<usize> {
    Some(rank.checked_sub(ROOT_COUNT)? / FAN_OUT)
}

impl PeerSet {
    /// `own_address` may be any unique text for a mount that serves no peers.
    pub fn set_members(&mut self, own_address: &str, addresses: Vec<String>, now: Duration) {
        let others = addresses
            .into_iter()
            .filter(|address| address != own_address);
        let mut peers: Vec<(u64, Arc<str>)> = others
            .map(|address| (hash_address(&address), address.into()))
            .collect();
        peers.sort_unstable();
        peers.dedup();
        let own_hash = hash_address(own_address);
        let find_position = |stripe: u64| {
            let get_score = |hash: u64| hash.wrapping_add(u64::MAX / STRIPE_COUNT * stripe);
            let mut higher: Vec<_> = peers
                .iter()
                .filter(|(hash, _)| get_score(*hash) > get_score(own_hash))
                .collect();
            higher.sort_by_key(|(hash, _)| std::cmp::Reverse(get_score(*hash)));
            let parent_rank = get_parent_rank(higher.len());
            let candidates = higher[parent_rank.unwrap_or(higher.len())..]
                .iter()
                .take(CANDIDATE_COUNT);
            TreePosition {
                depth: std::iter::successors(parent_rank, |rank| get_parent_rank(*rank)).count()
                    as u32,
                candidates: candidates.map(|(_, address)| address.clone()).collect(),
            }
        };
        self.positions = (0..STRIPE_COUNT).map(find_position).collect();
        self.peer_count = peers.len();
        self.excluded_until.retain(|_, time| now < *time);
    }

    pub fn get_peer_count(&self) -> usize {
        self.peer_count
    }

    pub fn exclude(&mut self, address: Arc<str>, now: Duration) {
        self.excluded_until
            .insert(address, now + EXCLUSION_DURATION);
    }

    /// Returns the peer to ask for `page_id`, or `None` to ask storage.
    pub fn choose_parent(&self, page_id: PageId, now: Duration) -> Option<Parent> {
        let position = self
            .positions
            .get((page_id.sequence % STRIPE_COUNT) as usize)?;
        let is_usable = |address: &&Arc<str>| {
            self.excluded_until
                .get(*address)
                .is_none_or(|time| *time <= now)
        };
        Some(Parent {
            address: position.candidates.iter().find(is_usable)?.clone(),
            hop_count: position.depth,
        })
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
    fn every_stripe_has_three_roots_and_every_mount_sends_about_what_it_receives() {
        let sets = create_sets(300);
        let mut sent_counts = BTreeMap::<_, u64>::new();
        for sequence in 0..STRIPE_COUNT {
            let page_id = PageId {
                epoch: Epoch(1),
                sequence,
            };
            let choose_parent =
                |address: &str| sets[address].choose_parent(page_id, Duration::ZERO);
            let mut root_count = 0;
            for address in sets.keys() {
                let Some(parent) = choose_parent(address) else {
                    root_count += 1;
                    continue;
                };
                let parent_hop_count =
                    choose_parent(&parent.address).map_or(0, |next| next.hop_count);
                assert_eq!(parent.hop_count, parent_hop_count + 1);
                assert!(parent.hop_count <= 4);
                *sent_counts.entry(parent.address).or_default() += 1;
            }
            assert_eq!(root_count, ROOT_COUNT);
        }
        assert!(
            sent_counts
                .values()
                .all(|count| *count <= STRIPE_COUNT * 3 / 2)
        );
    }

    #[test]
    fn excluded_peer_is_bypassed_until_its_exclusion_ends() {
        let page_id = PageId::default();
        let mut sets = create_sets(60).into_values();
        let mut set = sets
            .find(|set| set.choose_parent(page_id, Duration::ZERO).is_some())
            .unwrap();
        let parent = set.choose_parent(page_id, Duration::ZERO).unwrap();
        set.exclude(parent.address.clone(), Duration::ZERO);
        assert_ne!(set.choose_parent(page_id, Duration::ZERO).unwrap(), parent);
        assert_eq!(set.choose_parent(page_id, EXCLUSION_DURATION), Some(parent));
    }
}
