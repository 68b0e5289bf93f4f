//! Chooses the owners of a query by rendezvous hashing, without I/O.
//!
//! A table has two services, which own all of its queries, so one scan serves them all and each
//! service reads few tables. A busy table has more, and a query's owners are among those. Both counts grow with the share of the group's cost. A wrong key costs only time.

use std::cmp::Reverse;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;

use pagelayer_rpc::protocol::metadata::PeerGroup;
use rustc_hash::FxHashMap;

use crate::template::format_template;

pub const MIN_OWNER_COUNT: usize = 2;
/// One table or template gives a service at most half of the mean load.
const SPREAD_FACTOR: f32 = 2.0;

/// Equal for all refreshes of a panel, because it omits literals, parameters and comments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoutingKey {
    pub table_hash: u64,
    pub template_hash: u64,
}

fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

impl RoutingKey {
    /// `None` unless `sql` looks like a query that reads a table.
    pub fn from_sql(sql: &str) -> Option<Self> {
        let template = format_template(sql).to_ascii_lowercase().replace('"', "");
        Some(Self {
            table_hash: compute_hash(find_first_table(&template)?),
            template_hash: compute_hash(&template),
        })
    }
}

fn find_first_table(template: &str) -> Option<&str> {
    const SEPARATORS: [char; 5] = [' ', '(', ')', ',', ';'];
    let first_word = template.split(SEPARATORS).find(|word| !word.is_empty())?;
    if !["select", "with", "from"].contains(&first_word) {
        return None;
    }
    // For each open parenthesis, whether it starts a query. The FROM in `extract` names no table.
    let (mut levels, mut previous_word, mut expects_table) = (vec![Some(true)], "", false);
    for piece in template.split_inclusive(SEPARATORS) {
        let word = piece.trim_end_matches(SEPARATORS);
        if !word.is_empty() {
            if expects_table && !piece.ends_with('(') {
                return word.rsplit('.').next();
            }
            let is_query = *levels
                .last_mut()?
                .get_or_insert(["select", "with", "from"].contains(&word));
            expects_table = is_query && word == "from" && previous_word != "distinct";
            previous_word = word;
        }
        if piece.ends_with('(') {
            levels.push(None);
            expects_table = false;
        } else if piece.ends_with(')') {
            levels.pop();
        }
    }
    None
}

#[derive(Default)]
pub struct RoutingTable {
    /// The addresses, by the hash of the name. A restarted service thus owns the same keys.
    members: FxHashMap<u64, Arc<str>>,
    /// Each costly key's fraction of the group's cost.
    shares: FxHashMap<u64, f32>,
}

pub struct Route {
    /// The table's services, in the template's order of preference.
    pub addresses: Vec<Arc<str>>,
    /// So many of the first addresses own the template.
    pub owner_count: usize,
}

impl Route {
    pub fn get_owners(&self) -> &[Arc<str>] {
        &self.addresses[..self.owner_count.min(self.addresses.len())]
    }
}

impl RoutingTable {
    pub fn apply_group(&mut self, group: PeerGroup) {
        if group.is_complete {
            let total = group.costs.total;
            self.members.clear();
            self.shares = (group.costs.by_key.iter())
                .map(|(key, cost)| (*key, cost / total))
                .collect();
        }
        let members = group.members.into_iter();
        self.members
            .extend(members.map(|peer| (compute_hash(peer.name), peer.address.into())));
    }

    pub fn count_members(&self) -> usize {
        self.members.len()
    }

    pub fn is_member(&self, address: &str) -> bool {
        self.members.values().any(|member| **member == *address)
    }

    pub fn find_route(&self, key: RoutingKey) -> Route {
        let count_services = |hash| {
            let share = self.shares.get(&hash).unwrap_or(&0.0);
            ((share * SPREAD_FACTOR * self.members.len() as f32).ceil() as usize)
                .max(MIN_OWNER_COUNT)
        };
        let mut members = Vec::from_iter(&self.members);
        members.sort_by_cached_key(|(name_hash, _)| {
            Reverse(compute_hash((name_hash, key.table_hash)))
        });
        members.truncate(count_services(key.table_hash));
        members.sort_by_cached_key(|(name_hash, _)| {
            Reverse(compute_hash((name_hash, key.template_hash)))
        });
        Route {
            addresses: members
                .into_iter()
                .map(|(_, address)| address.clone())
                .collect(),
            owner_count: count_services(key.template_hash),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use pagelayer_rpc::protocol::metadata::{KeyCosts, QueryPeer};

    use super::*;

    fn create_table(member_count: usize, shares: &[(u64, f32)]) -> RoutingTable {
        let create_peer = |index: usize| QueryPeer {
            name: index.to_string(),
            address: index.to_string(),
        };
        let mut table = RoutingTable::default();
        table.apply_group(PeerGroup {
            members: (0..member_count).map(create_peer).collect(),
            costs: KeyCosts::new(1.0, shares.iter().copied()),
            is_complete: true,
        });
        table
    }

    fn list_owners(table: &RoutingTable, table_hash: u64, template_hash: u64) -> Vec<Arc<str>> {
        table
            .find_route(RoutingKey {
                table_hash,
                template_hash,
            })
            .get_owners()
            .to_vec()
    }

    #[test]
    fn key_has_the_first_table() {
        let get_table_hash = |sql| RoutingKey::from_sql(sql).map(|key| key.table_hash);
        for sql in [
            "-- from user 7\nSELECT 'from x' FROM \"main\".\"Events\" JOIN hubs USING (id)",
            "SELECT floor(extract(epoch from time)), a IS DISTINCT FROM b FROM events;",
            "WITH recent AS ( SELECT * FROM events) FROM recent",
            "(SELECT count(*) FROM (FROM events, hubs))",
        ] {
            assert_eq!(get_table_hash(sql), Some(compute_hash("events")), "{sql}");
        }
        for sql in [
            "",
            "SELECT 1",
            "FROM range(9)",
            "DELETE FROM events",
            "SELECT )) FROM events",
        ] {
            assert_eq!(get_table_hash(sql), None, "{sql}");
        }
    }

    #[test]
    fn costly_keys_get_more_services() {
        let table = create_table(60, &[(1, 0.5), (1000, 0.125)]);
        let count_services = |table_hash| {
            BTreeSet::from_iter((2000..3000).flat_map(|hash| list_owners(&table, table_hash, hash)))
                .len()
        };
        assert_eq!(
            (count_services(1), count_services(2)),
            (60, MIN_OWNER_COUNT)
        );
        assert_eq!(list_owners(&table, 1, 1000).len(), 15);
        assert_eq!(list_owners(&table, 1, 1001).len(), MIN_OWNER_COUNT);
    }

    #[test]
    fn every_key_keeps_an_owner_or_a_source_when_a_service_is_added() {
        let (before, after) = (create_table(12, &[]), create_table(13, &[]));
        let mut moved_count = 0;
        for hash in 0..1000 {
            let route = after.find_route(RoutingKey {
                table_hash: hash,
                template_hash: !hash,
            });
            let previous_owners = list_owners(&before, hash, !hash);
            assert!(
                previous_owners
                    .iter()
                    .any(|owner| route.addresses.contains(owner))
            );
            moved_count += usize::from(route.addresses[0] != previous_owners[0]);
        }
        assert!((50..200).contains(&moved_count), "{moved_count}");
    }
}
