//! The model engine's staging commands. It has no partitioned tables.

use pagelayer_gateway::engine::{STAGING_PREFIX, StagingCommand, TableName};

use super::KEYED_TABLE;
use super::files::{Change, Tables};

/// The command's result and changes. It trusts the sequencer's row positions, so that a wrong one
/// shows as a lost or duplicate row.
pub fn plan_staging_command(
    tables: &Tables,
    command: StagingCommand,
) -> Option<(u64, Vec<Change>)> {
    let get_rows = |table: &TableName| tables.get(&table.name);
    Some(match command {
        StagingCommand::CountRows { table } => {
            let rows = get_rows(&table).filter(|_| table.name != KEYED_TABLE)?;
            (rows.len() as u64, Vec::new())
        }
        StagingCommand::CreateFromSchema { staging }
        | StagingCommand::CreateLike { staging, .. } => {
            (0, vec![Change::CreateTable(staging.name)])
        }
        StagingCommand::CopyRows {
            table,
            staging,
            positions,
        } => {
            let rows = get_rows(&table)?.get(positions.start as usize..positions.end as usize)?;
            (
                rows.len() as u64,
                vec![Change::Insert(staging.name, rows.to_vec())],
            )
        }
        StagingCommand::Attach {
            table,
            staging,
            copied_row_count,
        } => {
            let later_rows = get_rows(&table)?.get(copied_row_count as usize..)?;
            let added_count = get_rows(&staging)?.len() as u64 - copied_row_count;
            let changes = vec![
                Change::Insert(staging.name.clone(), later_rows.to_vec()),
                Change::DropTable(table.name.clone()),
                Change::RenameTable(staging.name, table.name),
            ];
            (added_count, changes)
        }
        StagingCommand::DropUnused { used_tables } => {
            let is_unused = |name: &&String| {
                name.starts_with(STAGING_PREFIX)
                    && used_tables.iter().all(|used| used.name != **name)
            };
            let changes = Vec::from_iter(
                tables
                    .keys()
                    .filter(is_unused)
                    .cloned()
                    .map(Change::DropTable),
            );
            (changes.len() as u64, changes)
        }
    })
}
