//! Chooses the mount from which to fetch a page. No I/O.
//!
//! Pages are divided into [`STRIPE_COUNT`] stripes, and each stripe has one tree of mounts: the
//! first [`ROOT_COUNT`] read from storage, and every other mount reads from one of a lower rank.
//! Storage load and each mount's connection count therefore do not grow with the number of mounts.
//!
//! A mount's score is the hash of its address, rotated by the stripe. Each mount is thus an inner
//! node in `1 / FAN_OUT` of the trees, and sends about as much as it receives. A request always goes
//! to a higher score, so requests cannot form a cycle even while the mounts disagree about who is
//! present. See journal/peer-distribution.md.

use std::iter::successors;
use std::sync::Arc;

use pagelayer_core::{Checksum, PageRef};
use rustc_hash::FxHashSet;

const STRIPE_COUNT: usize = 16;
const ROOT_COUNT: usize = 3;
const FAN_OUT: usize = 4;
/// The parent, and the next ranks, which replace it while it is excluded.
pub const CANDIDATE_COUNT: usize = 4;
/// A hedge goes to a root or to a root's child.
const BACKUP_RANK_COUNT: usize = ROOT_COUNT * (1 + FAN_OUT);

#[derive(Clone, Copy, Debug, Default)]
pub struct Stripe(usize);

impl Stripe {
    /// By checksum, because the cache merges the fetches of equal pages. In two different trees,
    /// two such fetches could wait for each other.
    pub fn from_page(page: &PageRef) -> Self {
        Self(usize::from(page.checksum.0[0]) % STRIPE_COUNT)
    }
}

#[derive(Default)]
pub struct PeerSet {
    members: FxHashSet<Arc<str>>,
    /// By stripe.
    positions: Vec<TreePosition>,
    excluded: FxHashSet<Arc<str>>,
}

struct TreePosition {
    candidates: Vec<Parent>,
    /// Mounts whose path to storage shares no mount with that of the first candidate.
    backups: Vec<Parent>,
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

/// Returns `rank` and its ancestors.
fn list_path_ranks(rank: usize) -> impl Iterator<Item = usize> {
    successors(Some(rank), |rank| get_parent_rank(*rank))
}

impl TreePosition {
    /// `higher` has the addresses of the mounts with a higher score, by rank.
    fn new(higher: &[&Arc<str>]) -> Self {
        let own_rank = higher.len();
        let create_parent = |rank: usize| Parent {
            address: higher[rank].clone(),
            hop_count: list_path_ranks(rank).count() as u32,
        };
        let candidate_ranks = get_parent_rank(own_rank).unwrap_or(own_rank)..own_rank;
        let root_rank = list_path_ranks(own_rank).last();
        let mut backups: Vec<_> = (0..own_rank.min(BACKUP_RANK_COUNT))
            .filter(|rank| own_rank >= ROOT_COUNT && list_path_ranks(*rank).last() != root_rank)
            .map(create_parent)
            .collect();
        let first_index = own_rank % backups.len().max(1);
        backups.rotate_left(first_index);
        Self {
            candidates: (candidate_ranks.take(CANDIDATE_COUNT).map(create_parent)).collect(),
            backups,
        }
    }
}

impl PeerSet {
    /// `own_address` may be any unique text for a mount that serves no peers.
    pub fn set_members(&mut self, own_address: &str, addresses: Vec<String>) {
        let others = addresses
            .into_iter()
            .filter(|address| address != own_address);
        self.members = others.map(Arc::from).collect();
        let peers: Vec<_> = (self.members.iter())
            .map(|address| (hash_address(address), address))
            .collect();
        let own_hash = hash_address(own_address);
        let find_position = |stripe: u64| {
            let get_score = |hash: u64| hash.wrapping_add(u64::MAX / STRIPE_COUNT as u64 * stripe);
            let mut higher: Vec<_> = peers
                .iter()
                .filter(|(hash, _)| get_score(*hash) > get_score(own_hash))
                .collect();
            higher.sort_by_key(|(hash, _)| std::cmp::Reverse(get_score(*hash)));
            TreePosition::new(&Vec::from_iter(higher.iter().map(|(_, address)| *address)))
        };
        self.positions = (0..STRIPE_COUNT as u64).map(find_position).collect();
    }

    pub fn get_peer_count(&self) -> usize {
        self.members.len()
    }

    pub fn is_member(&self, address: &str) -> bool {
        self.members.contains(address)
    }

    /// Returns `false` if the peer was excluded already.
    pub fn exclude_peer(&mut self, address: Arc<str>) -> bool {
        self.excluded.insert(address)
    }

    pub fn readmit_peer(&mut self, address: &str) {
        self.excluded.remove(address);
    }

    /// Whether this mount reads the stripe from storage even while no peer has failed.
    pub fn is_root(&self, stripe: Stripe) -> bool {
        (self.positions.get(stripe.0)).is_none_or(|position| position.candidates.is_empty())
    }

    /// Returns the peer to ask, or `None` to ask storage.
    pub fn choose_parent(&self, stripe: Stripe) -> Option<Parent> {
        self.find_usable(&self.positions.get(stripe.0)?.candidates, None)
    }

    /// Returns the peer to ask as well if the parent is late, or `None` to ask storage.
    pub fn choose_backup(&self, stripe: Stripe) -> Option<Parent> {
        let backups = &self.positions.get(stripe.0)?.backups;
        self.find_usable(backups, self.choose_parent(stripe))
    }

    fn find_usable(&self, peers: &[Parent], omitted: Option<Parent>) -> Option<Parent> {
        let is_usable = |peer: &&Parent| {
            !self.excluded.contains(&peer.address) && Some(*peer) != omitted.as_ref()
        };
        peers.iter().find(is_usable).cloned()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn create_sets(mount_count: usize) -> BTreeMap<Arc<str>, PeerSet> {
        let addresses: Vec<_> = (0..mount_count)
            .map(|index| format!("host-{index}:7400"))
            .collect();
        let create_set = |address: &String| {
            let mut set = PeerSet::default();
            set.set_members(address, addresses.clone());
            (address.as_str().into(), set)
        };
        addresses.iter().map(create_set).collect()
    }

    #[test]
    fn every_stripe_has_three_roots_and_every_mount_sends_about_what_it_receives() {
        let sets = create_sets(300);
        let mut sent_counts = BTreeMap::<_, usize>::new();
        for stripe in (0..STRIPE_COUNT).map(Stripe) {
            let mut root_count = 0;
            for set in sets.values() {
                let Some(parent) = set.choose_parent(stripe) else {
                    root_count += 1;
                    continue;
                };
                let grandparent = sets[&parent.address].choose_parent(stripe);
                assert_eq!(
                    parent.hop_count,
                    grandparent.map_or(0, |next| next.hop_count) + 1
                );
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
    fn no_mount_is_on_the_paths_of_both_the_parent_and_the_backup() {
        for sets in [4, 9, 300].map(create_sets) {
            for (stripe, set) in (0..STRIPE_COUNT).map(Stripe).cycle().zip(sets.values()) {
                let list_path = |first| {
                    let get_next = |peer: &Parent| sets[&peer.address].choose_parent(stripe);
                    Vec::from_iter(successors(first, get_next).map(|peer| peer.address))
                };
                let path = list_path(set.choose_parent(stripe));
                let backup_path = list_path(set.choose_backup(stripe));
                assert_eq!(path.is_empty(), backup_path.is_empty());
                assert!(backup_path.len() <= 2);
                assert!(backup_path.iter().all(|address| !path.contains(address)));
            }
        }
    }

    #[test]
    fn excluded_peer_is_bypassed_until_it_is_readmitted() {
        let stripe = Stripe::default();
        let mut sets = create_sets(60).into_values();
        let mut set = sets.find(|set| !set.is_root(stripe)).unwrap();
        let parent = set.choose_parent(stripe).unwrap();
        assert!(set.exclude_peer(parent.address.clone()));
        assert_ne!(set.choose_parent(stripe).unwrap(), parent);
        set.readmit_peer(&parent.address);
        assert_eq!(set.choose_parent(stripe), Some(parent));
    }
}
