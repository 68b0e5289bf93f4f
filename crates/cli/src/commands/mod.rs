//! The subcommands, other than the roles.

mod backup;
mod branch;
mod database;
mod export;
mod format_level;
mod import;
pub mod init;
mod lease;
mod load;
mod node;
mod recover;
mod seal;
mod snapshot;
pub mod sql;
mod statement;
mod status;
mod table;
mod token;
mod unusable_objects;
pub mod up;
mod verify;

use crate::context::CommandContext;

/// The commands that talk to a running cluster.
#[derive(clap::Subcommand)]
pub enum ClientCommand {
    /// Add, drain or remove a storage or metadata node.
    #[command(subcommand)]
    Node(node::Command),
    /// Finish an upgrade: permit this release's stored formats, and refuse servers that lack them. It cannot be undone.
    RaiseFormatLevel,
    /// Seal a snapshot now, and return once it is published.
    Seal,
    /// Run SQL through the gateway.
    Sql(sql::Options),
    /// Load Parquet, Arrow, CSV or JSON files into a table, each in one commit.
    Load(load::Options),
    /// List tables, and convert them to and from rolling partitions.
    #[command(subcommand)]
    Table(table::Command),
    /// List and cancel the gateway's running statements, loads and open transactions.
    #[command(subcommand)]
    Statement(statement::Command),
    /// Show the problems, the nodes, the latest snapshot, the ingest rate and the pins.
    Status,
    /// Copy a DuckDB file into an empty database. An interrupted import resumes when repeated.
    Import(import::Options),
    /// Copy a snapshot into a new DuckDB file.
    Export(export::Options),
    /// List, tag and compare snapshots.
    #[command(subcommand)]
    Snapshot(snapshot::Command),
    /// List and revoke the leases that pin snapshots.
    #[command(subcommand)]
    Lease(lease::Command),
    /// Check every retained snapshot against its digest, and every copy of its pages.
    Verify,
    /// Publish a new snapshot with the contents of an earlier one, and continue writing from there.
    Restore(branch::RestoreOptions),
    /// Save the writes that have halted the gateway as files, and resume without them.
    Recover(recover::Options),
    /// Create a writable database from a snapshot, without copying pages.
    Clone(branch::CloneOptions),
    /// List and drop databases.
    #[command(subcommand)]
    Database(database::Command),
    /// Create, list or revoke tokens.
    #[command(subcommand)]
    Token(token::Command),
    /// Back up to a directory or to S3, and restore from there.
    #[command(subcommand)]
    Backup(backup::Command),
}

pub async fn run(context: &CommandContext, command: ClientCommand) -> anyhow::Result<()> {
    match command {
        ClientCommand::Import(options) => import::run(context, options).await,
        ClientCommand::Export(options) => export::run(context, options).await,
        ClientCommand::Snapshot(command) => snapshot::run(context, command).await,
        ClientCommand::Backup(command) => backup::run(context, command).await,
        ClientCommand::Restore(options) => branch::restore_snapshot(context, options).await,
        ClientCommand::Recover(options) => recover::run(context, options).await,
        ClientCommand::Clone(options) => branch::clone_snapshot(context, options).await,
        ClientCommand::Database(command) => database::run(context, command).await,
        ClientCommand::Load(options) => load::run(context, options).await,
        ClientCommand::Lease(command) => lease::run(context, command).await,
        ClientCommand::Verify => verify::run(context).await,
        ClientCommand::Node(command) => node::run(context, command).await,
        ClientCommand::RaiseFormatLevel => format_level::raise_level(context).await,
        ClientCommand::Token(command) => token::run(context, command).await,
        ClientCommand::Table(command) => table::run(context, command).await,
        ClientCommand::Seal => seal::run(context).await,
        ClientCommand::Sql(options) => sql::run(context, options).await,
        ClientCommand::Statement(command) => statement::run(context, command).await,
        ClientCommand::Status => status::run(context).await,
    }
}
