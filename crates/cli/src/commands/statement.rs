//! `pagelayer statement`.

use std::time::Duration;

use anyhow::ensure;
use pagelayer_rpc::protocol::health::{CancelStatement, ListStatements};

use crate::context::CommandContext;
use crate::output::{format_table, summarize_sql};
use crate::problems::format_duration;
use crate::statement_report::{
    StatementReport, TemplateReport, collect_replies, collect_service_statements,
    collect_top_templates, merge_statements, parse_service_statement_id,
};

const GATEWAY_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the running statements, loads, unread results and open transactions, oldest first.
    List,
    /// Interrupt a statement or load, discard an unread result, or end a transaction.
    Cancel {
        /// The id in `statement list`.
        id: String,
    },
    /// List the query templates that took the most time on all query services in the last 10 minutes.
    Top {
        /// The number of rows. Each has one template and one token.
        #[arg(long, value_name = "COUNT", default_value_t = 50, value_parser = clap::value_parser!(u16).range(1..=10_000))]
        limit: u16,
    },
}

pub async fn run(context: &CommandContext, command: Command) -> anyhow::Result<()> {
    match command {
        Command::List => {
            let statements = list_statements(context).await?;
            context.print_report(&statements, || format_statements(&statements))
        }
        Command::Cancel { id } => {
            cancel_statement(context, &id).await?;
            context.print_report(&serde_json::json!({ "id": id }), || {
                format!("statement {id} is being cancelled")
            })
        }
        Command::Top { limit } => {
            context.find_database().await?;
            let (cluster, name) = (&context.cluster, &context.database_name);
            let templates =
                collect_top_templates(cluster, &cluster.context().rpc, name, limit).await?;
            context.print_report(&templates, || format_templates(&templates))
        }
    }
}

async fn list_statements(context: &CommandContext) -> anyhow::Result<Vec<StatementReport>> {
    let (cluster, database_id) = (&context.cluster, context.find_database().await?);
    let results = tokio::join!(
        cluster.call_gateway(database_id, ListStatements, GATEWAY_TIMEOUT),
        collect_service_statements(cluster, &cluster.context().rpc, &context.database_name)
    );
    match results {
        (Ok(statements), Ok((queries, _))) => Ok(merge_statements(statements, queries)),
        (Ok(statements), Err(error)) => {
            eprintln!("warning: the list lacks the query services: {error:#}");
            Ok(merge_statements(statements, Vec::new()))
        }
        (Err(error), Ok((queries, _))) => {
            eprintln!("warning: the list lacks the gateway: {error}");
            Ok(merge_statements(Vec::new(), queries))
        }
        (Err(error), Err(_)) => Err(error.into()),
    }
}

async fn cancel_statement(context: &CommandContext, id: &str) -> anyhow::Result<()> {
    let (cluster, database_id) = (&context.cluster, context.find_database().await?);
    let Some(request) = parse_service_statement_id(id) else {
        let request = CancelStatement { id: id.to_owned() };
        return Ok((cluster.call_gateway(database_id, request, GATEWAY_TIMEOUT)).await?);
    };
    let replies = collect_replies(cluster, &cluster.context().rpc, &request).await?;
    ensure!(
        replies.iter().any(Result::is_ok),
        "no running statement has the id {id:?}, or it belongs to another token: see `pagelayer statement list`"
    );
    Ok(())
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

fn format_statements(statements: &[StatementReport]) -> String {
    let rows = statements.iter().map(|statement| {
        let info = &statement.info;
        let cells = [
            info.id.clone(),
            format_optional(info.token.as_ref()),
            format_optional(statement.client),
            format!("{:?}", info.state).to_lowercase(),
            format_duration(Duration::from_secs(info.age_seconds as u64)),
            format_optional(statement.snapshot_id),
            info.blocked_by.join(", "),
            info.tables.join(", "),
            info.sql.clone(),
        ];
        cells.map(|cell| summarize_sql(&cell))
    });
    let headings = [
        "ID",
        "TOKEN",
        "CLIENT",
        "STATE",
        "AGE",
        "SNAPSHOT",
        "BLOCKED BY",
        "TABLES",
        "SQL",
    ];
    format_table(headings, rows)
}

fn format_templates(templates: &[TemplateReport]) -> String {
    let format_seconds = |seconds: f64| match seconds < 1.0 {
        true => format!("{:.1} ms", seconds * 1e3),
        false => format!("{seconds:.1} s"),
    };
    let rows = templates.iter().map(|template| {
        let executions = template.executions.iter().filter(|(_, count)| **count > 0);
        let executions = executions.map(|(kind, count)| format!("{count} {kind}"));
        [
            format_seconds(template.total_seconds),
            template.calls.to_string(),
            format_seconds(template.p50_seconds),
            format_seconds(template.p99_seconds),
            template.errors.to_string(),
            summarize_sql(&template.token),
            Vec::from_iter(executions).join(", "),
            summarize_sql(&template.template),
        ]
    });
    let headings = [
        "TOTAL",
        "CALLS",
        "P50",
        "P99",
        "ERRORS",
        "TOKEN",
        "EXECUTION",
        "TEMPLATE",
    ];
    format_table(headings, rows)
}
