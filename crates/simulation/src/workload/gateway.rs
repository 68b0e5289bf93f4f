//! A gateway process: the production terms, sequencer and volume on the model engine. One RPC
//! replaces the Flight SQL front end.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, BinaryArray, RecordBatch};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{SchemaRef, UInt64Type};
use clap::{Args, FromArgMatches};
use futures::{StreamExt, TryStreamExt, stream};
use pagelayer_client::Cluster;
use pagelayer_core::CommitSequence;
use pagelayer_core::memory_disk::MemoryDisk;
use pagelayer_gateway::sequencer::{
    self, BatchStream, IngestMode, IngestTarget, Outcome, RequestContext, Sequencer, SequencerError,
};
use pagelayer_gateway::term::{Gateway, GatewayContext, GatewayState, TermOptions};
use pagelayer_rpc::define_request;
use pagelayer_rpc::protocol::metadata::GatewayInfo;
use serde::{Deserialize, Serialize};

use crate::engine::rows::{FILLER_ID, PADDING_COLUMN, create_id_batch};
use crate::engine::{EngineSlot, ModelHost};
use crate::history::History;
use crate::reference::Effect;
use crate::world::Boot;

/// After this time the client disconnects, which cancels its request.
pub const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    Autocommit {
        key: String,
        effect: Effect,
        upload: Upload,
    },
    /// Waits for `duration` before its last effect.
    Transaction {
        key: String,
        effects: Vec<Effect>,
        duration: Duration,
    },
    Query {
        tables: [String; 2],
    },
}
define_request!(Operation => Result<Answer, Refusal>, "simulation.run_operation", Writer, Control);

/// How the rows of an ingest arrive.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Upload {
    /// The wait before each of the two batches.
    pub duration: Duration,
    pub padding_bytes: usize,
    /// Rows that only the sequencer counts, so that it rewrites the table's tail.
    pub filler_row_count: usize,
    /// The stream fails after the last batch.
    pub is_aborted: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Answer {
    pub commit_sequence: Option<CommitSequence>,
    pub row_count: Option<u64>,
    pub ids: Vec<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Refusal {
    Retryable(String),
    Permanent(String),
}

pub async fn run_gateway(boot: Boot, history: History, slot: EngineSlot) -> anyhow::Result<()> {
    let command = TermOptions::augment_args(clap::Command::new("gateway"));
    let matches = command.try_get_matches_from(["gateway", "--stall-timeout=3s"])?;
    // A small limit makes seals cancel transactions.
    let mut sequencer_options = sequencer::Options::default();
    if boot.random.draw_bool(0.25) {
        sequencer_options.wal_limit.0 = 256;
    }
    // The size of a load that has two batches, each with one row.
    sequencer_options.staging_threshold.0 = boot.random.choose(&[1056, 1056, 8 << 20, 512 << 20]);
    if sequencer_options.staging_threshold.0 < 1 << 20 {
        sequencer_options.transaction_apply_limit.0 = 0;
    }
    let gateway = Gateway::new(GatewayContext {
        cluster: Cluster::connect(&boot.context),
        database_name: boot.context.config.database.clone(),
        info: GatewayInfo {
            name: boot.name.clone(),
            rpc_address: boot.name,
            flight_uri: String::new(),
            http_uri: String::new(),
        },
        host: Arc::new(ModelHost {
            random: boot.random,
            history,
            slot,
        }),
        spool_disk: Arc::new(MemoryDisk::default()),
        term_options: TermOptions::from_arg_matches(&matches)?,
        sequencer_options,
    });
    let mut router = gateway.create_router();
    router.add_route(&gateway, async |gateway, operation: Operation| {
        let GatewayState::Active { sequencer } = gateway.watch_state().borrow().clone() else {
            return Err(Refusal::Retryable("not active".to_owned()));
        };
        let result =
            tokio::time::timeout(ATTEMPT_TIMEOUT, run_operation(&sequencer, operation)).await;
        result
            .map_err(|error| Refusal::Retryable(error.to_string()))?
            .map_err(|error| match error {
                SequencerError::Invalid(_)
                | SequencerError::Denied(_)
                | SequencerError::KeyReused(_) => Refusal::Permanent(error.to_string()),
                _ => Refusal::Retryable(error.to_string()),
            })
    });
    boot.router.get_or_init(|| router);
    gateway.run().await
}

async fn run_operation(sequencer: &Sequencer, operation: Operation) -> sequencer::Result<Answer> {
    let mut context = RequestContext::default();
    let outcome = match operation {
        Operation::Query { tables } => {
            let sql = format!("FROM {} UNION ALL FROM {}", tables[0], tables[1]);
            sequencer.execute(&context, &sql, Vec::new()).await?
        }
        Operation::Autocommit {
            key,
            effect,
            upload,
        } => {
            context.idempotency_key = Some(key);
            run_effect(sequencer, &context, &effect, upload).await?
        }
        Operation::Transaction {
            key,
            effects,
            duration,
        } => {
            let transaction_id = sequencer.begin_transaction().await?;
            context.transaction_id = Some(transaction_id);
            let statements = async {
                for (index, effect) in effects.iter().enumerate() {
                    if index + 1 == effects.len() {
                        tokio::time::sleep(duration).await;
                    }
                    run_effect(sequencer, &context, effect, Upload::default()).await?;
                }
                Ok(())
            };
            if let Err(error) = statements.await {
                let _ = sequencer.rollback_transaction(transaction_id).await;
                return Err(error);
            }
            Outcome {
                commit_sequence: sequencer
                    .commit_transaction(transaction_id, Some(key))
                    .await?,
                ..Outcome::default()
            }
        }
    };
    let mut ids = Vec::new();
    if let Some(mut rows) = outcome.rows {
        while let Some(batch) = rows.batches.try_next().await? {
            ids.extend(batch.column(0).as_primitive::<UInt64Type>().values());
        }
    }
    Ok(Answer {
        commit_sequence: outcome.commit_sequence,
        row_count: outcome.row_count,
        ids,
    })
}

async fn run_effect(
    sequencer: &Sequencer,
    context: &RequestContext,
    effect: &Effect,
    upload: Upload,
) -> sequencer::Result<Outcome> {
    let sql = match effect {
        Effect::Insert { table, ids } | Effect::Replace { table, ids } => {
            let target = IngestTarget {
                catalog: None,
                schema: None,
                table: table.clone(),
                is_temporary: false,
                mode: match effect {
                    Effect::Insert { .. } => IngestMode::CreateAppend,
                    _ => IngestMode::Replace,
                },
            };
            let ids = [&ids[..], &vec![FILLER_ID; upload.filler_row_count]].concat();
            let (schema, batches) = stream_rows(&ids, upload);
            let mut outcome = sequencer.ingest(context, target, schema, batches).await?;
            outcome.row_count =
                (outcome.row_count).map(|count| count - upload.filler_row_count as u64);
            return Ok(outcome);
        }
        Effect::InsertValue { table, id } => format!("INSERT INTO {table} SELECT {id}"),
        Effect::Delete { table, id } => format!("DELETE FROM {table} WHERE id = {id}"),
        Effect::DeleteAll { table } => format!("DELETE FROM {table} WHERE id < {}", u64::MAX),
        Effect::Rebuild { table } => format!("CREATE OR REPLACE TABLE {table} AS FROM {table}"),
        Effect::Move { source, target } => format!(
            "INSERT INTO {target} FROM {source}; DELETE FROM {source} WHERE id < {}",
            u64::MAX
        ),
        Effect::Swap { first, second } => format!(
            "ALTER TABLE {first} RENAME TO swap; ALTER TABLE {second} RENAME TO {first}; ALTER TABLE swap RENAME TO {second}"
        ),
    };
    sequencer.execute(context, &sql, Vec::new()).await
}

fn stream_rows(ids: &[u64], upload: Upload) -> (SchemaRef, BatchStream) {
    let chunks: Vec<_> = ids.chunks(ids.len().div_ceil(2)).collect();
    let batches = chunks.iter().map(|ids| {
        let lengths = vec![upload.padding_bytes / chunks.len() / ids.len(); ids.len()];
        let values = vec![0u8; lengths.iter().sum()].into();
        let padding = BinaryArray::new(OffsetBuffer::from_lengths(lengths), values, None);
        let id_column = create_id_batch(ids).column(0).clone();
        let columns = [
            ("id", id_column),
            (PADDING_COLUMN, Arc::new(padding) as ArrayRef),
        ];
        RecordBatch::try_from_iter(columns).expect("the columns have one length")
    });
    let batches: Vec<_> = batches.collect();
    let schema = batches[0].schema();
    let abort = SequencerError::Invalid("the client aborted the upload".to_owned());
    let items = (batches.into_iter().map(Ok)).chain(upload.is_aborted.then_some(Err(abort)));
    let items = stream::iter(items).then(move |item| async move {
        tokio::time::sleep(upload.duration).await;
        item
    });
    (schema, items.boxed())
}
