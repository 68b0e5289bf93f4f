//! The operator's settings for the write path.

mod vacuum_backoff;

use std::time::Duration;

use bytesize::ByteSize;
use clap::{Args, Command, FromArgMatches};

#[derive(Clone, Debug, Args)]
#[group(id = "sequencer")]
pub struct Options {
    // Off by default: it gains nothing for clients, whose acknowledgments then wait for
    // checkpoints. Turn it on to compare the two paths (journal/append-path.md).
    /// Commit every ingest in the engine before acknowledging it. Slower; for comparisons.
    #[arg(long)]
    pub force_statement_path: bool,
    // Off by default: it sends 29% fewer log bytes, but each append takes twice as long to
    // compress. Turn it on when the gateway's network link is the limit (journal/append-path.md).
    /// Compress appends in the log with zstd instead of LZ4: fewer bytes sent, more CPU.
    #[arg(long)]
    pub zstd_log: bool,
    /// Acknowledged appends that may wait in memory for the engine. Writers wait beyond that.
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    pub max_backlog_size: ByteSize,
    /// An explicit transaction applies all waiting appends when it begins, unless those of the busy
    /// tables that its first statement does not use exceed this size.
    #[arg(long, value_name = "SIZE", default_value = "8MiB")]
    pub transaction_apply_limit: ByteSize,
    /// Checkpoints of the busiest tables between two seals, while statements run. Each shortens the
    /// longest pause of statements, and adds small row groups to the snapshot.
    #[arg(long, value_name = "COUNT", default_value_t = 2)]
    pub intermediate_checkpoints: u8,
    /// The WAL size above which a seal cancels the transactions that block the checkpoint.
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    pub wal_limit: ByteSize,
    /// While a transaction blocks the checkpoint, a second engine makes each snapshot. Once that takes
    /// longer than this, the WAL counts as above its limit.
    #[arg(long, value_name = "DURATION", default_value = "25s", value_parser = pagelayer_core::parse_duration)]
    pub fork_timeout: Duration,
    /// The size of a load, or of the result of a long query, above which it is written to a staging
    /// table in short transactions, if its table allows that.
    #[arg(long, value_name = "SIZE", default_value = "512MiB")]
    pub staging_threshold: ByteSize,
    /// The partition count of one table above which old partitions are merged.
    #[arg(long, value_name = "COUNT", default_value_t = 32, value_parser = clap::value_parser!(u64).range(2..))]
    pub max_partitions: u64,
    /// How long a transaction that has run SQL may wait for its next request.
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = pagelayer_core::parse_duration)]
    pub transaction_idle_timeout: Duration,
    /// How long an unused session keeps its temporary tables and uncommitted ingests.
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = pagelayer_core::parse_duration)]
    pub session_idle_timeout: Duration,
    /// How long a repeated write with an idempotency key is answered as a duplicate, at least.
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = pagelayer_core::parse_duration)]
    pub idempotency_key_retention: Duration,
    /// The most idempotency keys remembered at once. New keys are refused beyond that.
    #[arg(long, value_name = "COUNT", default_value_t = 10_000_000)]
    pub max_idempotency_keys: usize,
    /// The most keys that are still refused after their retention. Keys that start with `random-` do not count.
    #[arg(long, value_name = "COUNT", default_value_t = 1_000_000)]
    pub max_expired_idempotency_keys: usize,
    /// Shared by all terms of the process.
    #[arg(skip)]
    pub vacuum_backoff: vacuum_backoff::VacuumBackoff,
}

impl Default for Options {
    fn default() -> Self {
        let matches = Self::augment_args(Command::new("gateway")).get_matches_from(["gateway"]);
        Self::from_arg_matches(&matches).expect("every option has a default")
    }
}
