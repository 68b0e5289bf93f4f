//! `pagelayer statement`.

use std::time::Duration;

use pagelayer_rpc::protocol::health::{CancelStatement, ListStatements, StatementInfo};

use crate::context::CommandContext;
use crate::output::{format_table, summarize_sql};
use crate::problems::format_duration;

const GATEWAY_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the running statements, loads and open transactions, oldest first.
    List,
    /// Interrupt a statement or load, and roll its transaction back.
    Cancel {
        /// The id in `statement list`.
        id: String,
    },
}

pub async fn run(context: &CommandContext, command: Command) -> anyhow::Result<()> {
    let (cluster, database_id) = (&context.cluster, context.find_database().await?);
    match command {
        Command::List => {
            let call = cluster.call_gateway(database_id, ListStatements, GATEWAY_TIMEOUT);
            let statements = call.await?;
            context.print_report(&statements, || format_statements(&statements))
        }
        Command::Cancel { id } => {
            let request = CancelStatement { id: id.clone() };
            (cluster.call_gateway(database_id, request, GATEWAY_TIMEOUT)).await?;
            context.print_report(&serde_json::json!({ "id": id }), || {
                format!("statement {id} is being cancelled")
            })
        }
    }
}

fn format_statements(statements: &[StatementInfo]) -> String {
    let rows = statements.iter().map(|statement| {
        [
            statement.id.clone(),
            statement.token.clone().unwrap_or_default(),
            format!("{:?}", statement.state).to_lowercase(),
            format_duration(Duration::from_secs_f64(statement.age_seconds)),
            statement.blocked_by.join(", "),
            summarize_sql(&statement.tables.join(", ")),
            summarize_sql(&statement.sql),
        ]
    });
    let headings = ["ID", "TOKEN", "STATE", "AGE", "BLOCKED BY", "TABLES", "SQL"];
    format_table(headings, rows)
}
