//! Restores one table from a snapshot (journal/table-restore.md).
//!
//! A second engine copies the rows into a local file, which blocks nothing. One ordinary
//! transaction then drops the table, creates it and inserts the rows, so the restore is ordered,
//! atomic and idempotent as any other write is.

use pagelayer_core::{CommitSequence, SnapshotId, SnapshotSelector};
use pagelayer_rpc::protocol::gateway::RestoreTable;

use super::last_restore::LastRestore;
use super::writer::Writer;
use crate::engine::{RESULT_TABLE, TableName, TableReference, quote_string};
use crate::sequencer::api::Outcome;
use crate::sequencer::cancellation::Cancellation;
use crate::sequencer::catalog::Grant;
use crate::sequencer::commit::{CommitLog, KeyCheck, SnapshotKeys};
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::runtime::Runtime;
use crate::sequencer::second_engines::{QueryRunner, SnapshotSource};
use crate::sequencer::session::Session;
use crate::sequencer::table_copy::{TableCopy, find_unsupported_reason};
use crate::sequencer::transaction::{Operation, Statement, WriteRequest};

pub async fn restore_table(
    runtime: &Runtime,
    log: &CommitLog,
    writer: &Writer,
    request: &RestoreTable,
    cancellation: &Cancellation,
) -> Result<Outcome> {
    runtime.check_writable()?;
    let description = format!("{request:?}");
    // The command sends its request again after it has lost its connection. That must not undo
    // the cancellation of the first, nor report a failure while the first commits.
    let is_resent = log.keys.is_claimed(&request.idempotency_key);
    (log.keys.wait_until_unclaimed(&request.idempotency_key)).await;
    let key_check = log
        .keys
        .claim(Some(&request.idempotency_key), &description, None);
    let mut claim = match cancellation.run(key_check).await?? {
        KeyCheck::Duplicate(outcome) => return Ok(outcome),
        KeyCheck::New(_) if is_resent => {
            return Err(SequencerError::Invalid(
                "a concurrent attempt with the same idempotency key failed or was cancelled, so the table is unchanged".to_owned(),
            ));
        }
        KeyCheck::New(claim) => claim,
    };
    let runner = (runtime.query_runner.as_ref())
        .ok_or_else(|| SequencerError::Invalid("the gateway has no second engine".to_owned()))?;
    let table = TableName::new(&log.protected.catalog, &request.schema, &request.table);
    let name = format!("table_restore_{:016x}", runtime.environment.random_u64());
    let export = runner.export_table(&name, request.snapshot_id, &table);
    let (copy, rows) = cancellation.run(runtime.refusal.run(export)).await???;
    runtime.crash_point("table_restore.after_export").await;
    let mut snapshot_sequence = None;
    if let (Some(claim), None) = (&mut claim, &request.new_name) {
        let lookup = find_last_kept_sequence(runtime, &**runner, log, &name, request.snapshot_id);
        let sequence = cancellation.run(runtime.refusal.run(lookup)).await???;
        claim.mark_as_restore(&table, sequence);
        snapshot_sequence = Some(sequence);
    }

    let mut connection = runtime.connections.acquire().await?;
    let current_unsupported_reason = find_unsupported_reason(&mut *connection, &table).await?;
    let source_sql = format!("{name}.main.{RESULT_TABLE}");
    let mut statements = format_statements(
        request,
        &table,
        &copy,
        current_unsupported_reason,
        &source_sql,
    )?;
    let setting = copy.create_search_path_setting(&mut *connection, &table);
    statements.splice(0..0, setting.await?);
    let create_operation = |sql| Operation::Statement(Statement::new(sql, Grant::default()));
    let write = WriteRequest {
        operations: statements.into_iter().map(create_operation).collect(),
        claim: Ok(claim),
        cancellation: cancellation.clone(),
    };
    let path = quote_string(&rows.path.to_string_lossy());
    let sql = format!("ATTACH {path} AS {name} (READ_ONLY, HIDDEN)");
    connection.execute_trusted(&sql, None).await?;
    let previous_version = writer.catalog.get_version();
    let result = writer.commit_in_engine(&Session::default(), write).await;
    if let (Ok(outcome), Some(version)) = (&result, previous_version) {
        let first_sequence =
            snapshot_sequence.map(|sequence| sequence.max(log.get_last_rename_position()));
        let sequences = first_sequence.zip(outcome.commit_sequence);
        *writer.last_restore.lock() = sequences.map(|sequences| LastRestore {
            table,
            sequences,
            catalog_version: version.get_next(),
        });
    }
    match connection
        .execute_trusted(&format!("DETACH {name}"), None)
        .await
    {
        Ok(_) => runtime.connections.release(connection),
        Err(error) => tracing::warn!(%error, name, "cannot detach the rows of a table restore"),
    }
    result
}

/// Returns the commit sequence above which the snapshot has no keyed write. Its own sequence is no
/// such bound, because `restore` gives old contents a new one.
async fn find_last_kept_sequence(
    runtime: &Runtime,
    runner: &dyn QueryRunner,
    log: &CommitLog,
    name: &str,
    snapshot_id: SnapshotId,
) -> Result<CommitSequence> {
    let source = SnapshotSource::Pinned(SnapshotSelector::Id(snapshot_id));
    let find_sequence = async {
        let engine_name = format!("{name}_keys");
        let keys = SnapshotKeys(runner.launch_engine(&engine_name, source).await?);
        let Some(key) = keys.find_newest_write().await? else {
            return Ok(Some(CommitSequence(0)));
        };
        // Within one lineage, only expiry removes a key.
        if log.keys.contains_key(&key) || keys.is_in_lineage(runtime.store.get_lineage_id()).await?
        {
            return Ok(Some(key.commit_sequence));
        }
        // The key clocks of two lineages are unrelated. The key's sequence is no bound either,
        // because the snapshot may lack earlier writes of the database.
        let sealed_at = runner.get_seal_time(snapshot_id).await?;
        let age = runtime.environment.wall_time().duration_since(sealed_at);
        Result::<_>::Ok(
            (age > runtime.options.idempotency_key_retention).then_some(CommitSequence(0)),
        )
    };
    // A failure of that engine does not end the term.
    let sequence =
        (find_sequence.await).map_err(|error| SequencerError::Invalid(error.to_string()))?;
    sequence.ok_or_else(|| SequencerError::Invalid(
        "it has writes whose idempotency keys a later `restore` or `import` has removed, so a job that repeats them would store them twice: restore it with --as NAME, and copy the rows".to_owned(),
    ))
}

fn format_statements(
    request: &RestoreTable,
    table: &TableName,
    copy: &TableCopy,
    current_unsupported_reason: Option<&str>,
    source_sql: &str,
) -> Result<Vec<String>> {
    let target = TableReference {
        name: request.new_name.as_ref().unwrap_or(&copy.name).clone(),
        ..table.to_reference()
    };
    if let Some(new_name) = &request.new_name {
        if copy.max_depth.is_some() {
            return Err(SequencerError::Invalid(
                "it has a foreign key to itself, which would reference the original table: clone the snapshot instead".to_owned(),
            ));
        }
        return Ok(copy.format_statements(&target, source_sql, &format!("{new_name}_")));
    }
    if let Some(reason) = current_unsupported_reason.or(copy.unsupported_reason) {
        return Err(SequencerError::Invalid(format!(
            "it {reason}, now or in the snapshot, and a restore would lose that: restore it with --as NAME, and copy the rows"
        )));
    }
    let mut statements = vec![format!("DROP TABLE IF EXISTS {}", table.to_sql())];
    statements.extend(copy.format_statements(&target, source_sql, ""));
    Ok(statements)
}
