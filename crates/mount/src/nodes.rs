//! The directories and links that the kernel knows, by inode number.
//!
//! A number that is not in the table, such as one from before a resume, is answered with `ESTALE`,
//! and the kernel then repeats the path walk from the root.

use fuser::{FileType, INodeNo};
use pagelayer_core::{DatabaseId, SnapshotSelector, Timestamp};
use rustc_hash::FxHashMap;

use crate::aliases::DirectoryName;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Node {
    Root,
    InDatabase(DatabaseId, DatabaseNode),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum DatabaseNode {
    Top,
    Snapshots,
    Tags,
    Times,
    Slices,
    /// `latest`, `tags/<name>` or `at/<time>`.
    Link(SnapshotSelector),
    Snapshot {
        name: DirectoryName,
        sealed_at: Timestamp,
        /// By `FileId`.
        has_file: [bool; 4],
    },
    /// `<database>.duckdb.tmp` in a snapshot directory.
    SpillLink(DirectoryName),
}

impl Node {
    pub fn get_file_type(&self) -> FileType {
        match self {
            Self::InDatabase(_, DatabaseNode::Link(_) | DatabaseNode::SpillLink(_)) => {
                FileType::Symlink
            }
            _ => FileType::Directory,
        }
    }
}

#[derive(Default)]
pub struct NodeTable {
    /// With the kernel's lookup count.
    nodes: FxHashMap<INodeNo, (Node, u64)>,
    numbers: FxHashMap<Node, INodeNo>,
}

impl NodeTable {
    pub fn get_node(&self, number: INodeNo) -> Option<Node> {
        if number == INodeNo::ROOT {
            return Some(Node::Root);
        }
        self.nodes.get(&number).map(|(node, _)| node.clone())
    }

    pub fn record_lookup(
        &mut self,
        node: &Node,
        allocate_number: impl FnOnce() -> INodeNo,
    ) -> INodeNo {
        let number = *self
            .numbers
            .entry(node.clone())
            .or_insert_with(allocate_number);
        self.nodes
            .entry(number)
            .or_insert_with(|| (node.clone(), 0))
            .1 += 1;
        number
    }

    pub fn forget(&mut self, number: INodeNo, forgotten_count: u64) {
        if let Some((node, lookup_count)) = self.nodes.get_mut(&number) {
            *lookup_count = lookup_count.saturating_sub(forgotten_count);
            if *lookup_count == 0 {
                self.numbers.remove(node);
                self.nodes.remove(&number);
            }
        }
    }
}
