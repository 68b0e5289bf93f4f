//! `pagelayer table`, and the partitioning hints of other commands.

use std::pin::pin;
use std::time::Duration;

use pagelayer_client::{ClientError, SnapshotReader};
use pagelayer_core::{DatabaseId, SnapshotSelector, TableSummary};
use pagelayer_gateway::engine::{PARTITION_OPTION, TableReference, quote_identifier};
use pagelayer_rpc::protocol::gateway::{ListTables, RestoreTable, RestoredTable};
use pagelayer_rpc::protocol::health::{CancelStatement, ListStatements};
use pagelayer_rpc::protocol::metadata::GetActiveGateway;
use serde::Serialize;

use super::sql::execute_with_retries;
use crate::context::CommandContext;
use crate::gateway_connection::generate_idempotency_key;
use crate::output::format_table;
use crate::transfer::{run_until_interrupted, with_pin};

/// About 800 row groups. See docs/guide/partitions.md.
const DEFAULT_MAX_ROWS: u64 = 100_000_000;
const DEFAULT_SCHEMA: &str = "main";
const LIST_TIMEOUT: Duration = Duration::from_secs(60);
const RESTORE_TIMEOUT: Duration = Duration::from_secs(6 * 3600);
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(60);
const CANCELLATION_INTERVAL: Duration = Duration::from_millis(200);
const SINGLE_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each table's size and partitions.
    List,
    /// Convert a table to rolling partitions without copying rows, or change their size.
    Partition {
        #[command(flatten)]
        table: TableOptions,
        /// The row count at which a seal starts a new partition.
        #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_MAX_ROWS, value_parser = clap::value_parser!(u64).range(1..))]
        max_rows: u64,
    },
    /// Make a partitioned table plain again. Copies all partitions but the oldest, and writes to
    /// the table wait meanwhile.
    Unpartition(TableOptions),
    /// Replace one table by its version in a snapshot, in one atomic write.
    Restore(RestoreOptions),
}

#[derive(clap::Args)]
pub struct RestoreOptions {
    #[command(flatten)]
    table: TableOptions,
    /// An id, a tag, an RFC 3339 time or `latest`.
    #[arg(long = "from", value_name = "SNAPSHOT")]
    snapshot: SnapshotSelector,
    /// Create a new table with this name in the same schema, and leave the current one unchanged.
    #[arg(long = "as", value_name = "NAME")]
    new_name: Option<String>,
    /// Makes a repetition of the command with the same snapshot apply once [default: random].
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
}

#[derive(clap::Args)]
pub struct TableOptions {
    /// NAME or SCHEMA.NAME, with double quotes around a name that has a dot, as in SQL.
    table: String,
    /// The schema of a table that is given by its name only [default: main].
    #[arg(long, value_name = "NAME")]
    schema: Option<String>,
}

impl TableOptions {
    /// Returns the schema and the name.
    fn parse_name(self, context: &CommandContext) -> anyhow::Result<(String, String)> {
        let TableReference {
            catalog,
            schema,
            name,
        } = TableReference::parse(&self.table, self.schema)?;
        let database_name = &context.database_name;
        anyhow::ensure!(
            catalog.is_none_or(|catalog| catalog.eq_ignore_ascii_case(database_name)),
            "table {:?} is not in database {database_name}: choose another one with --database",
            self.table
        );
        Ok((schema.unwrap_or_else(|| DEFAULT_SCHEMA.to_owned()), name))
    }
}

pub async fn run(context: &CommandContext, command: Command) -> anyhow::Result<()> {
    let (options, action) = match command {
        Command::List => {
            let tables = list_tables(context).await?;
            return context.print_report(&tables, || format_tables(&tables));
        }
        Command::Restore(options) => return restore_table(context, options).await,
        Command::Partition { table, max_rows } => {
            (table, format!("SET ({PARTITION_OPTION} = {max_rows})"))
        }
        Command::Unpartition(table) => (table, format!("RESET ({PARTITION_OPTION})")),
    };
    let (schema, table) = options.parse_name(context)?;
    let reference = TableReference {
        catalog: None,
        schema: Some(schema),
        name: table,
    };
    let sql = format!("ALTER TABLE {} {action}", reference.to_sql());
    let commit_sequence = execute_with_retries(context, &sql, None)
        .await?
        .commit_sequence;
    let report = serde_json::json!({ "statement": sql, "commit_sequence": commit_sequence });
    context.print_report(&report, || format!("committed: {sql}"))
}

async fn restore_table(context: &CommandContext, options: RestoreOptions) -> anyhow::Result<()> {
    let (schema, table) = options.table.parse_name(context)?;
    let target = options.new_name.clone().unwrap_or_else(|| table.clone());
    let key = (options.idempotency_key).unwrap_or_else(generate_idempotency_key);
    let restore = async |reader: &SnapshotReader, _: &_| {
        let snapshot_id = reader.record().id;
        let request = RestoreTable {
            snapshot_id,
            schema: schema.clone(),
            table,
            new_name: options.new_name,
            idempotency_key: key.clone(),
        };
        anyhow::Ok((snapshot_id, call_restore(context, request).await?))
    };
    let (snapshot_id, restored) =
        with_pin(context, "table restore", options.snapshot, restore).await?;
    let report = serde_json::json!({
        "schema": schema,
        "table": target,
        "snapshot_id": snapshot_id,
        "row_count": restored.row_count,
        "commit_sequence": restored.commit_sequence,
    });
    context.print_report(&report, || {
        format!(
            "restored {} rows from snapshot {snapshot_id} into {schema}.{target}, commit sequence {}",
            restored.row_count, restored.commit_sequence
        )
    })
    .map_err(|error| {
        error.context(format!(
            "the restore committed at sequence {}, but its report cannot be printed",
            restored.commit_sequence
        ))
    })
}

/// After a signal it cancels the restore, and waits for the outcome until a second signal.
async fn call_restore(
    context: &CommandContext,
    request: RestoreTable,
) -> anyhow::Result<RestoredTable> {
    let database_id = context.find_database().await?;
    let key = request.idempotency_key.clone();
    let unknown_outcome = format!(
        "the outcome is unknown; repeat the command with --from {} --idempotency-key {key}",
        request.snapshot_id
    );
    let mut call = pin!((context.cluster).call_gateway(database_id, request, RESTORE_TIMEOUT));
    let result = match run_until_interrupted(async { Ok((&mut call).await) }).await {
        Ok(result) => result,
        Err(interruption) => {
            eprintln!("{interruption}: cancelling the restore");
            let cancel = async {
                tokio::select! {
                    result = call => Ok(result),
                    error = cancel_restore(context, database_id, &key) => Err(error),
                }
            };
            (run_until_interrupted(cancel).await)
                .map_err(|error| error.context(unknown_outcome.clone()))?
        }
    };
    result.map_err(|error| match error {
        ClientError::Rejected(_) => error.into(),
        error => anyhow::Error::new(error).context(unknown_outcome),
    })
}

/// Cancels each attempt that has `key`, also on later gateways. Returns after a timeout.
async fn cancel_restore(
    context: &CommandContext,
    database_id: DatabaseId,
    key: &str,
) -> anyhow::Error {
    let (cluster, suffix) = (&context.cluster, format!(" --idempotency-key {key}"));
    let cancel_attempts = async {
        loop {
            let list = cluster.call_gateway(database_id, ListStatements, LIST_TIMEOUT);
            for statement in list.await.unwrap_or_default() {
                if statement.token.is_none() && statement.sql.ends_with(&suffix) {
                    let request = CancelStatement { id: statement.id };
                    // It may have ended. The restore's own reply has the outcome.
                    drop(
                        cluster
                            .call_gateway(database_id, request, LIST_TIMEOUT)
                            .await,
                    );
                }
            }
            tokio::time::sleep(CANCELLATION_INTERVAL).await;
        }
    };
    let _: Result<(), _> = tokio::time::timeout(CANCELLATION_TIMEOUT, cancel_attempts).await;
    anyhow::anyhow!("the restore did not end within {CANCELLATION_TIMEOUT:?} of its cancellation")
}

pub async fn list_tables(context: &CommandContext) -> anyhow::Result<Vec<TableSummary>> {
    let database_id = context.find_database().await?;
    Ok(context
        .cluster
        .call_gateway(database_id, ListTables, LIST_TIMEOUT)
        .await?)
}

/// Asks once and waits briefly, because `status` must answer while the gateway is down.
pub async fn try_list_tables(context: &CommandContext) -> Option<Vec<TableSummary>> {
    let database_id = context.find_database().await.ok()?;
    let gateway = context
        .cluster
        .call(GetActiveGateway { database_id })
        .await
        .ok()??;
    let rpc = &context.cluster.context().rpc;
    rpc.call(&gateway.rpc_address, &ListTables, SINGLE_ATTEMPT_TIMEOUT)
        .await
        .ok()?
        .ok()
}

fn format_tables(tables: &[TableSummary]) -> String {
    let format_row = |table: &TableSummary| {
        let partitions = table
            .partition_max_rows
            .map(|max_rows| format!("{}, a new one every {max_rows} rows", table.partition_count));
        [
            table.schema.clone(),
            table.name.clone(),
            table.estimated_row_count.to_string(),
            partitions.unwrap_or_default(),
        ]
    };
    format_table(
        ["SCHEMA", "TABLE", "ESTIMATED ROWS", "PARTITIONS"],
        tables.iter().map(format_row),
    )
}

#[derive(Serialize)]
pub struct PartitioningHint {
    schema: String,
    table: String,
    estimated_row_count: u64,
    command: String,
}

/// The tables that would gain from partitions.
pub fn create_hints(context: &CommandContext, tables: Vec<TableSummary>) -> Vec<PartitioningHint> {
    let create_hint = |table: TableSummary| {
        let mut arguments = vec!["pagelayer", "table", "partition"];
        if context.database_name != context.cluster.context().config.database {
            arguments.extend(["--database", &context.database_name]);
        }
        if table.schema != DEFAULT_SCHEMA {
            arguments.extend(["--schema", &table.schema]);
        }
        arguments.extend(table.name.starts_with('-').then_some("--"));
        let name = match TableReference::parse(&table.name, None) {
            Ok(reference) if reference.name == table.name => reference.name,
            _ => quote_identifier(&table.name),
        };
        arguments.push(&name);
        Some(PartitioningHint {
            command: shlex::try_join(arguments).ok()?,
            schema: table.schema,
            table: table.name,
            estimated_row_count: table.estimated_row_count,
        })
    };
    tables
        .into_iter()
        .filter(TableSummary::gains_from_partitioning)
        .filter_map(create_hint)
        .collect()
}

pub fn format_hints(hints: &[PartitioningHint]) -> String {
    let format_hint = |hint: &PartitioningHint| {
        format!(
            "hint: table {:?} has about {} rows, whose metadata each reader loads for each snapshot. To avoid that, run: {}\n",
            hint.table, hint.estimated_row_count, hint.command
        )
    };
    hints.iter().map(format_hint).collect()
}
