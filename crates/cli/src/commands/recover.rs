//! `pagelayer recover`.

use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use pagelayer_client::{ClientError, SnapshotReader};
use pagelayer_core::disk::create_private_directory;
use pagelayer_core::{DatabaseId, FileId, SnapshotId, SnapshotRecord, SnapshotSelector};
use pagelayer_gateway::volume::unsealed::{UnsealedWriteSaver, UnsealedWrites};
use pagelayer_rpc::protocol::gateway::{
    DiscardAppends, GetHalt, Halt, HaltCause, InheritDroppedLog, Seal,
};
use pagelayer_rpc::protocol::metadata::{
    GetRecoveryState, GetStatus, ListSnapshots, RecoveryState,
};
use serde::Serialize;

use super::seal::SEAL_TIMEOUT;
use crate::context::CommandContext;
use crate::transfer::replacement::{commit_restore, get_database_log};
use crate::transfer::{report_unknown_outcome, with_pinned_snapshot};

const STANDBY_TIMEOUT: Duration = Duration::from_secs(5);
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Options {
    /// Receives the unsealed writes, and a report that lists them.
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
    /// Resume without asking. The saved writes are then no longer in the database.
    #[arg(long)]
    yes: bool,
}

#[derive(Serialize)]
pub struct SavedWrites {
    reason: String,
    output_directory: PathBuf,
    /// The snapshot that the database returns to, or `None` if it loses only `appends`.
    base_snapshot_id: Option<SnapshotId>,
    #[serde(flatten)]
    writes: UnsealedWrites,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    saved: SavedWrites,
    snapshot_id: SnapshotId,
}

pub struct HaltedDatabase<'a> {
    context: &'a CommandContext,
    database_id: DatabaseId,
    state: RecoveryState,
    pub halt: Halt,
}

pub async fn run(context: &CommandContext, options: Options) -> anyhow::Result<()> {
    let (cluster, database_id) = (&context.cluster, context.find_database().await?);
    let databases = cluster.call(GetStatus).await?.databases;
    let name = &context.database_name;
    ensure!(
        (databases.iter()).any(|database| {
            database.name == *name
                && (database.active_gateway.is_some() || !database.gateways.is_empty())
        }),
        "database {name} has no gateway: start one, and repeat the command"
    );
    // Shows whether the gateway works, and waits while its terms fail.
    match cluster.call_gateway(database_id, Seal, SEAL_TIMEOUT).await {
        Ok(record) => bail!(
            "nothing to recover: the gateway works, and snapshot {} holds every acknowledged write",
            record.id
        ),
        Err(ClientError::Rejected(_)) => {}
        Err(error) => return Err(error).context("no gateway has either sealed or halted"),
    }
    let halted = HaltedDatabase::find(context).await?;
    let halted = halted.context("nothing to recover: the gateway is not halted")?;
    let base = halted.find_base_snapshot().await?;
    let saved = halted
        .save_writes(&options.output_dir, base.as_ref())
        .await?;
    eprintln!("{}", saved.format_text());
    ensure!(
        options.yes || ask_for_confirmation()?,
        "the database is unchanged: repeat the command with --yes to resume"
    );
    let halt_epoch = halted.halt.epoch;
    let record = match base {
        Some(base) => {
            let restore = async |reader: &SnapshotReader, _: &_| {
                halted.resume_from(reader.record(), &saved).await
            };
            with_pinned_snapshot(context, "recover", SnapshotSelector::Id(base.id), restore)
                .await
                .map_err(report_unknown_outcome)?;
            cluster.call_gateway(database_id, Seal, SEAL_TIMEOUT).await
        }
        None => {
            let request = DiscardAppends { halt_epoch };
            cluster
                .call_gateway(database_id, request, GATEWAY_TIMEOUT)
                .await
                .context("the saved appends may or may not have been dropped: keep the files, repeat the command, and load only the rows that the table then lacks")?;
            cluster.call_gateway(database_id, Seal, SEAL_TIMEOUT).await
        }
    };
    let snapshot_id = record
        .context("the saved writes are dropped, and the gateway has not resumed: keep the files, and repeat the command")?
        .id;
    context.print_report(&Report { saved, snapshot_id }, || {
        format!("the database accepts writes again, from snapshot {snapshot_id}")
    })
}

fn ask_for_confirmation() -> io::Result<bool> {
    let mut answer = String::new();
    if io::stdin().is_terminal() {
        eprint!("Resume without these writes? [y/N] ");
        io::stdin().read_line(&mut answer)?;
    }
    Ok(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"))
}

impl<'a> HaltedDatabase<'a> {
    pub async fn find(context: &'a CommandContext) -> anyhow::Result<Option<Self>> {
        let (cluster, database_id) = (&context.cluster, context.find_database().await?);
        let Some(halt) = cluster
            .call_gateway(database_id, GetHalt, GATEWAY_TIMEOUT)
            .await?
        else {
            return Ok(None);
        };
        Ok(Some(Self {
            context,
            database_id,
            state: cluster.call(GetRecoveryState { database_id }).await?,
            halt,
        }))
    }

    /// Returns the snapshot to resume from, or `None` if only the rejected appends are dropped.
    async fn find_base_snapshot(&self) -> anyhow::Result<Option<SnapshotRecord>> {
        if matches!(self.halt.cause, HaltCause::Apply(_)) {
            return Ok(None);
        }
        let newest = self.state.snapshot.as_ref().map(|view| view.record);
        let newest = newest.context("the database has no snapshot to resume from")?;
        let point = self.state.recovery_point;
        let has_unsealed_changes =
            point.overlay.is_some() || self.halt.end_position > point.replay_position();
        if has_unsealed_changes || self.halt.cause == HaltCause::LostLog {
            return Ok(Some(newest));
        }
        // The engine rejects the snapshot itself. Only a WAL explains that.
        let has_wal = |record: &SnapshotRecord| {
            Some(record.file_sizes.total_bytes()) != record.file_sizes[FileId::Database]
        };
        ensure!(
            has_wal(&newest),
            "no write is unsealed: fix the cause and restart the gateway, or `restore` a snapshot before {}: {}",
            newest.id,
            self.halt.message
        );
        let database_id = self.database_id;
        let listing = self
            .context
            .cluster
            .call(ListSnapshots { database_id })
            .await?;
        let base = listing
            .snapshots
            .into_iter()
            .rfind(|record| !has_wal(record));
        Ok(Some(base.context(
            "every retained snapshot has a WAL: choose one with `restore`",
        )?))
    }

    /// Returns the database to `base`, which the caller has pinned, with the fences, the records of
    /// sessions and the counters of sequences that `saved` has found in the log.
    pub async fn resume_from(
        &self,
        base: &SnapshotRecord,
        saved: &SavedWrites,
    ) -> anyhow::Result<SnapshotRecord> {
        let (cluster, database_id) = (&self.context.cluster, self.database_id);
        let request = InheritDroppedLog {
            lineage: get_database_log(cluster, database_id).await?.lineage,
            snapshot_id: (self.state.snapshot.as_ref()).map_or(base.id, |view| view.record.id),
            ..saved.writes.inheritance.clone()
        };
        // Any gateway can start the next term. None is active, so each replies with an error.
        let databases = cluster.call(GetStatus).await?.databases;
        let calls = (databases.iter())
            .filter(|database| database.name == self.context.database_name)
            .flat_map(|database| &database.gateways)
            .map(|gateway| {
                (cluster.context().rpc).call(&gateway.rpc_address, &request, STANDBY_TIMEOUT)
            });
        futures::future::join_all(calls).await;
        let record = commit_restore(self.context, base, Some(self.halt.epoch)).await?;
        // For a gateway that has started since the first request.
        if let Err(error) = cluster
            .call_gateway(database_id, request, GATEWAY_TIMEOUT)
            .await
        {
            eprintln!(
                "warning: the gateway has not confirmed the unsealed fences and sequence counters, so check each sequence before the jobs resume: {error}"
            );
        }
        Ok(record)
    }

    /// Saves what the database loses by returning to `base`, or by dropping the rejected appends.
    pub async fn save_writes(
        &self,
        output_directory: &Path,
        base: Option<&SnapshotRecord>,
    ) -> anyhow::Result<SavedWrites> {
        let database_name = &self.context.database_name;
        let saver = UnsealedWriteSaver {
            cluster: &self.context.cluster,
            database_id: self.database_id,
            database_name,
            state: &self.state,
            halt: &self.halt,
            output_directory,
        };
        let save = async {
            if !output_directory.is_dir() {
                create_private_directory(output_directory)?;
            }
            let saved = SavedWrites {
                reason: self.halt.message.clone(),
                output_directory: std::path::absolute(output_directory)?,
                base_snapshot_id: base.map(|record| record.id),
                writes: saver.save_writes(base.is_none()).await?,
            };
            let name = format!("{database_name}-epoch-{}.json", self.halt.epoch);
            let file = std::fs::File::create(output_directory.join(name))?;
            (&file).write_all(&serde_json::to_vec_pretty(&saved)?)?;
            file.sync_all()?;
            anyhow::Ok(saved)
        };
        save.await.with_context(|| {
            format!(
                "cannot save the unsealed writes in {}",
                output_directory.display()
            )
        })
    }
}

impl SavedWrites {
    pub fn format_text(&self) -> String {
        let writes = &self.writes;
        let row_count: u64 = writes.appends.iter().map(|append| append.row_count).sum();
        let mut lines = vec![
            format!("halted: {}", self.reason),
            format!(
                "saved {} appends with {row_count} rows, and a JSON report, in {}",
                writes.appends.len(),
                self.output_directory.display()
            ),
        ];
        let commits = &writes.statement_commit_sequences;
        if let (Some(first), Some(last)) = (commits.first(), commits.last()) {
            lines.push(format!(
                "not recovered: {} commits of statements, from commit sequence {first} to {last}",
                commits.len()
            ));
        }
        lines.extend(
            (writes.unreadable_records.iter()).map(|part| format!("not recovered: {part}")),
        );
        if !writes.unreadable_records.is_empty() {
            lines.push("a sequence that those records have advanced repeats its values: check each one before the jobs resume".to_owned());
        }
        lines.extend((writes.wal_files.iter()).map(|name| format!("saved DuckDB's WAL as {name}")));
        lines.push(match self.base_snapshot_id {
            Some(id) => format!("resuming returns the database to snapshot {id}"),
            None => "resuming drops the saved appends, and keeps every other write".to_owned(),
        });
        lines.join("\n")
    }
}
