//! Groups a table's row groups into tiers, so that a merge reads few partial results.
//!
//! The fingerprints decide where a node ends, as in content-defined chunking. Changing, adding or
//! removing a row group therefore changes only the nodes above it and their neighbors, and a tree
//! shares all others with its predecessor.

use std::sync::Arc;

use pagelayer_analysis::TimeRange;
use pagelayer_duckdb_format::{Fingerprint, TableLayout};
use pagelayer_engine_protocol::types::TableName;

/// With these, a node has 8 children on average.
const MIN_CHILD_COUNT: usize = 4;
const MAX_CHILD_COUNT: usize = 20;
const BOUNDARY_DIVISOR: u8 = 5;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Node {
    pub fingerprint: Fingerprint,
    /// Includes deleted rows.
    pub row_count: u64,
    /// Contains the time of each row, unless that is NULL.
    pub times: TimeRange,
    leaf_count: u32,
    /// 0 for a leaf, which is one row group.
    tier: u32,
    children: Option<Arc<[Node]>>,
}

impl Node {
    pub fn create_leaf(fingerprint: Fingerprint, row_count: u64, times: TimeRange) -> Self {
        Self {
            fingerprint,
            row_count,
            times,
            leaf_count: 1,
            tier: 0,
            children: None,
        }
    }

    fn create_parent(children: Vec<Self>) -> Self {
        Self {
            fingerprint: Fingerprint::combine(children.iter().map(|child| child.fingerprint)),
            row_count: children.iter().map(|child| child.row_count).sum(),
            times: enclose_times(&children),
            leaf_count: children.iter().map(|child| child.leaf_count).sum(),
            tier: children[0].tier + 1,
            children: Some(children.into()),
        }
    }

    pub fn is_leaf(&self) -> bool {
        self.tier == 0
    }

    pub fn get_children(&self) -> &[Self] {
        self.children.as_deref().unwrap_or_default()
    }

    /// The last child comes first. `start` and the returned indexes are those of first row groups.
    pub fn list_children(&self, start: usize) -> impl Iterator<Item = (usize, &Self)> {
        list_backward(self.get_children(), start + self.leaf_count as usize)
    }
}

fn enclose_times(nodes: &[Node]) -> TimeRange {
    (nodes.iter().map(|node| node.times)).fold(TimeRange::EMPTY, TimeRange::enclose)
}

fn list_backward(nodes: &[Node], mut end: usize) -> impl Iterator<Item = (usize, &Node)> {
    nodes.iter().rev().map(move |node| {
        end -= node.leaf_count as usize;
        (end, node)
    })
}

/// Depends only on the digest of its layout, and on whether that starts with a time column.
#[derive(Debug, PartialEq)]
pub struct Tree {
    /// Identifies the rows.
    pub(crate) digest: Fingerprint,
    /// The nodes without a parent, in scan order.
    pub(crate) roots: Vec<Node>,
    pub(crate) times: TimeRange,
    leaf_count: usize,
}

/// Some columns of a stored table in one snapshot.
#[derive(Clone, Debug)]
pub struct TableVersion {
    pub table: TableName,
    pub tree: Arc<Tree>,
}

/// Contains the time of each row of `tables`, unless that is NULL.
pub fn get_table_times(tables: &[TableVersion]) -> TimeRange {
    (tables.iter().map(|table| table.tree.times)).fold(TimeRange::EMPTY, TimeRange::enclose)
}

/// How the leaves of a new tree differ from those of `tree`.
pub(crate) struct Predecessor<'a> {
    pub tree: &'a Tree,
    /// The new tree lacks this many first leaves.
    pub removed_count: usize,
    /// The ascending indexes of the new leaves that differ from their counterpart.
    pub changed_indexes: Vec<usize>,
}

struct Builder<F> {
    create_leaf: F,
    leaf_count: usize,
    /// The leaves that were added so far.
    next_index: usize,
    /// For each tier, the nodes that have no parent yet.
    pending: Vec<Vec<Node>>,
}

impl<F: Fn(usize) -> Node> Builder<F> {
    fn add_node(&mut self, node: Node) {
        self.next_index += node.leaf_count as usize;
        let mut next = Some(node);
        while let Some(node) = next {
            let tier = node.tier as usize;
            let child_count = match node.fingerprint.0[0].is_multiple_of(BOUNDARY_DIVISOR) {
                true => MIN_CHILD_COUNT,
                false => MAX_CHILD_COUNT,
            };
            self.pending
                .resize(self.pending.len().max(tier + 1), Vec::new());
            let nodes = &mut self.pending[tier];
            nodes.push(node);
            next = (nodes.len() >= child_count).then(|| Node::create_parent(std::mem::take(nodes)));
        }
    }

    /// Adds the leaves that correspond to `nodes` of `old`, whose first leaf had the index `start`.
    fn add_old_nodes(&mut self, old: &Predecessor, nodes: &[Node], mut start: usize) {
        for node in nodes {
            let (index, leaf_count) = (self.next_index, node.leaf_count as usize);
            let changes = &old.changed_indexes;
            let next_change = changes.get(changes.partition_point(|&changed| changed < index));
            // A node is built alike wherever no lower node is pending.
            if start >= old.removed_count
                && index + leaf_count <= *next_change.unwrap_or(&self.leaf_count)
                && (self.pending.iter().take(node.tier as usize)).all(Vec::is_empty)
            {
                self.add_node(node.clone());
            } else if start + leaf_count > old.removed_count && index < self.leaf_count {
                match node.is_leaf() {
                    true => self.add_node((self.create_leaf)(index)),
                    false => self.add_old_nodes(old, node.get_children(), start),
                }
            }
            start += leaf_count;
        }
    }
}

fn compare_layouts<'a>(old: &TableLayout, tree: &'a Tree, new: &TableLayout) -> Predecessor<'a> {
    let is_equal = |old_index: usize, index: usize| {
        old.row_groups[old_index].fingerprint == new.row_groups[index].fingerprint
            && (old.columns.iter().zip(&new.columns)).all(|(old, new)| {
                old.chunks[old_index].fingerprint == new.chunks[index].fingerprint
            })
    };
    let (old_count, count) = (old.row_groups.len(), new.row_groups.len());
    // Retention removes the first row groups, and can delete rows of the next one.
    let find_offset = |index| (index..old_count).position(|old_index| is_equal(old_index, index));
    let removed_count = (0..count.min(2)).find_map(find_offset).unwrap_or(0);
    let indexes = 0..count.min(old_count - removed_count);
    Predecessor {
        tree,
        removed_count,
        changed_indexes: indexes
            .filter(|&index| !is_equal(index + removed_count, index))
            .collect(),
    }
}

impl Tree {
    /// `previous` is any layout of equally many columns with its tree, for an equal `has_time_column`.
    /// It only saves work.
    pub fn new(
        layout: &TableLayout,
        has_time_column: bool,
        previous: Option<(&TableLayout, &Self)>,
    ) -> Self {
        let time_column = layout.columns.first().filter(|_| has_time_column);
        let create_leaf = |index: usize| {
            let times = match time_column.and_then(|column| column.chunks[index].bounds) {
                Some(bounds) if bounds.min > bounds.max => TimeRange::EMPTY,
                Some(bounds) => TimeRange::new(bounds.min, bounds.max),
                None => TimeRange::ALL,
            };
            let fingerprint = layout.get_row_group_fingerprint(index);
            Node::create_leaf(fingerprint, layout.row_groups[index].row_count, times)
        };
        let predecessor = previous.map(|(old, tree)| compare_layouts(old, tree, layout));
        Self::build(layout.row_groups.len(), create_leaf, predecessor)
    }

    pub(crate) fn build(
        leaf_count: usize,
        create_leaf: impl Fn(usize) -> Node,
        predecessor: Option<Predecessor>,
    ) -> Self {
        let mut builder = Builder {
            create_leaf,
            leaf_count,
            next_index: 0,
            pending: Vec::new(),
        };
        if let Some(old) = &predecessor {
            builder.add_old_nodes(old, &old.tree.roots, 0);
        }
        while builder.next_index < leaf_count {
            builder.add_node((builder.create_leaf)(builder.next_index));
        }
        let roots = Vec::from_iter(builder.pending.into_iter().rev().flatten());
        Self {
            digest: Fingerprint::combine(roots.iter().map(|root| root.fingerprint)),
            times: enclose_times(&roots),
            roots,
            leaf_count,
        }
    }

    /// Includes the nodes that it shares with other trees.
    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>()
            + (self.leaf_count + self.leaf_count / MIN_CHILD_COUNT) * size_of::<Node>()
    }

    /// The last comes first, and each has the index of its first row group.
    pub(crate) fn list_roots(&self) -> impl Iterator<Item = (usize, &Node)> {
        list_backward(&self.roots, self.leaf_count)
    }

    pub(crate) fn get_leaf(&self, index: usize) -> &Node {
        let has_leaf = |(start, _): &(usize, &Node)| *start <= index;
        let (mut start, mut node) = self
            .list_roots()
            .find(has_leaf)
            .expect("the tree has a leaf");
        while let Some(child) = node.list_children(start).find(has_leaf) {
            (start, node) = child;
        }
        node
    }

    /// Visits the nodes that may have a time in `times`, the last first and each before its children.
    /// `visit` gets the index of a node's first row group, and returns whether to visit its children.
    pub(crate) fn visit_nodes<'a>(
        &'a self,
        times: TimeRange,
        mut visit: impl FnMut(usize, &'a Node) -> bool,
    ) {
        fn visit_node<'a>(
            (start, node): (usize, &'a Node),
            times: TimeRange,
            visit: &mut impl FnMut(usize, &'a Node) -> bool,
        ) {
            if !node.times.intersect(times).is_empty() && visit(start, node) {
                (node.list_children(start)).for_each(|child| visit_node(child, times, visit));
            }
        }
        (self.list_roots()).for_each(|root| visit_node(root, times, &mut visit));
    }

    /// The indexes of the row groups that a plain scan of `times` cannot skip.
    pub fn list_leaves(&self, times: TimeRange) -> Vec<usize> {
        let mut indexes = Vec::new();
        self.visit_nodes(times, |index, node| {
            indexes.extend(node.is_leaf().then_some(index));
            true
        });
        indexes
    }

    /// The rows that a plain scan of `times` cannot skip, or at least `max_row_count` of them.
    pub fn count_rows(&self, times: TimeRange, max_row_count: u64) -> u64 {
        let mut row_count = 0;
        self.visit_nodes(times, |_, node| {
            let is_counted = node.is_leaf() || times.contains(node.times);
            row_count += if is_counted { node.row_count } else { 0 };
            !is_counted && row_count < max_row_count
        });
        row_count
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    /// Also returns how many leaves were computed.
    fn build_tree(numbers: &[u32], old: Option<(&[u32], &Tree, usize)>) -> (Tree, usize) {
        let created_count = Cell::new(0);
        let create_leaf = |index: usize| {
            created_count.set(created_count.get() + 1);
            let fingerprint = Fingerprint::compute(&numbers[index].to_le_bytes());
            Node::create_leaf(fingerprint, 1, TimeRange::new(0, numbers[index].into()))
        };
        let predecessor = old.map(|(old_numbers, tree, removed_count)| {
            let pairs = old_numbers[removed_count..].iter().zip(numbers).enumerate();
            let changes = pairs.filter(|(_, (old, new))| old != new);
            Predecessor {
                tree,
                removed_count,
                changed_indexes: changes.map(|(index, _)| index).collect(),
            }
        });
        (
            Tree::build(numbers.len(), create_leaf, predecessor),
            created_count.get(),
        )
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn tree_does_not_depend_on_its_predecessor(
            old_numbers in prop::collection::vec(0..50u32, 0..900),
            removed_count in prop_oneof![Just(0), 0..200usize],
            changes in prop::collection::vec((0..900usize, 0..50u32), 0..4),
            leaf_count in 0..1000usize,
        ) {
            let removed_count = removed_count.min(old_numbers.len());
            let mut numbers = old_numbers[removed_count..].to_vec();
            numbers.resize(leaf_count, 7);
            for (index, number) in changes.into_iter().filter(|(index, _)| *index < leaf_count) {
                numbers[index] = number;
            }
            let old_tree = build_tree(&old_numbers, None).0;
            let tree = build_tree(&numbers, Some((&old_numbers, &old_tree, removed_count))).0;
            prop_assert_eq!(&tree, &build_tree(&numbers, None).0);
            for (index, &number) in numbers.iter().enumerate() {
                prop_assert_eq!(tree.get_leaf(index).times.max, i64::from(number));
            }
        }
    }

    #[test]
    fn changes_replace_only_a_few_nodes() {
        let old_numbers = Vec::from_iter(0..100_000);
        let mut numbers = Vec::from_iter(13..100_002);
        numbers[50_000] = u32::MAX;
        let old_tree = build_tree(&old_numbers, None).0;
        let (tree, created_count) = build_tree(&numbers, Some((&old_numbers, &old_tree, 13)));
        let (mut old_fingerprints, mut new_count) = (rustc_hash::FxHashSet::default(), 0);
        old_tree.visit_nodes(TimeRange::ALL, |_, node| {
            old_fingerprints.insert(node.fingerprint)
        });
        tree.visit_nodes(TimeRange::ALL, |_, node| {
            new_count += usize::from(!old_fingerprints.contains(&node.fingerprint));
            true
        });
        assert_eq!(created_count, 3);
        assert!(
            new_count <= 40 && tree.roots.len() <= 60,
            "{new_count} new nodes"
        );
    }

    #[test]
    fn equal_fingerprints_keep_their_multiplicity() {
        let tree = build_tree(&[5; 1000], None).0;
        assert!(
            tree.list_leaves(TimeRange::ALL)
                .into_iter()
                .rev()
                .eq(0..1000)
        );
        assert_eq!(tree.count_rows(TimeRange::ALL, u64::MAX), 1000);
    }
}
