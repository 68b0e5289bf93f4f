//! The subcommands, other than the roles.

pub mod init;
mod seal;
mod sql;
mod status;
pub mod up;

use crate::context::CommandContext;

/// The commands that talk to a running cluster.
#[derive(clap::Subcommand)]
pub enum ClientCommand {
    /// Seal a snapshot now, and return once it is published.
    Seal,
    /// Run SQL through the gateway.
    Sql(sql::Options),
    /// Show the nodes and the latest snapshot.
    Status,
}

pub async fn run(context: &CommandContext, command: ClientCommand) -> anyhow::Result<()> {
    match command {
        ClientCommand::Seal => seal::run(context).await,
        ClientCommand::Sql(options) => sql::run(context, options).await,
        ClientCommand::Status => status::run(context).await,
    }
}
