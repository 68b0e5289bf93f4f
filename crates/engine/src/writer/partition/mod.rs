//! Rolling partitions: a large table kept as ordinary tables in arrival order, behind a view with
//! the table's name. This module makes it look like a plain table to the gateway and to writers.
//!
//! - The registry row, the view and the partitions change in one transaction.
//! - All partitions have the same definition, without keys, indexes or triggers.
//! - Writers insert only into the newest partition. It changes only while no writer's transaction is open
//!   ([`roll_table`]), or in a transaction that makes the open inserts conflict. So dropping an older one
//!   never loses a concurrent insert.
//! - Each subquery and source of a statement is evaluated once.
//! - A statement that cannot give the result that it has on a plain table is refused.

mod changes;
mod compaction;
mod execution;
mod layout;
mod registry;
mod sizes;
mod sources;
mod statement;

pub use compaction::compact_partitions;
pub use execution::execute;
pub use layout::{attach_partition, create_empty_copy, drop_table, list_full_tables, roll_table};
pub use registry::{
    PartitionedTable, find_partitioned_table, find_table, list_tables, replace_partition_names,
};
pub use sizes::summarize_tables;
pub use statement::{Action, PartitionStatement, Rewrite, find_statement};
