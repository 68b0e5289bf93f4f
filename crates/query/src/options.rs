//! The options of `pagelayer query`, and the budgets that derive from them.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use pagelayer_engine_client::get_memory_bytes;
use pagelayer_rpc::ListenOptions;

pub(crate) const MIN_MEMORY_LIMIT: ByteSize = ByteSize::mb(500);

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Unique among the cluster's query services.
    #[arg(long)]
    pub name: String,
    /// Holds the engines' spill files and unread results. Nothing in it is durable state.
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// The database to serve [default: the configuration's].
    #[arg(long, value_name = "NAME")]
    pub database: Option<String>,
    #[command(flatten)]
    pub listen: ListenOptions,
    /// How to share work with the other query services. It needs --listen, and a token with the role query-service.
    #[arg(long, value_enum, default_value_t = SharingMode::Forward)]
    pub sharing: SharingMode,
    /// Address of the Flight SQL port. Any address but loopback uses TLS.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:0")]
    pub flight_listen: String,
    /// Address of the HTTP port.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:0")]
    pub http_listen: String,
    /// Address of the PostgreSQL port.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:0")]
    pub postgres_listen: String,
    /// Memory for all engines, open results and the caches [default: half of the memory].
    #[arg(long, value_name = "SIZE")]
    pub memory_limit: Option<ByteSize>,
    /// The part of --memory-limit for cached results; 0 turns the cache off [default: a twentieth].
    #[arg(long, value_name = "SIZE")]
    pub result_cache_size: Option<ByteSize>,
    /// The part of --memory-limit for partial results; 0 turns incremental refresh off [default: a quarter, if that leaves 500 MB].
    #[arg(long, value_name = "SIZE")]
    pub partial_cache_size: Option<ByteSize>,
    /// A window with fewer rows is scanned, not refreshed incrementally. With 0, every query is
    /// analysed and refreshed incrementally where possible, even if that is slower.
    #[arg(long, value_name = "COUNT", default_value_t = 50_000)]
    pub reuse_min_rows: u64,
    /// DuckDB's thread count [default: the core count].
    #[arg(long, value_name = "COUNT")]
    pub engine_threads: Option<NonZeroUsize>,
    /// Also keep blocks in the kernel's cache.
    // Spares the mount the reads of blocks that an engine has evicted. Off, because each snapshot
    // then has a second copy in memory. For rare seals and a working set beyond a third of
    // --memory-limit; see journal/query-service.md.
    #[arg(long)]
    pub buffered_io: bool,
    /// A query on an old snapshot waits rather than start more engine processes than this.
    #[arg(long, value_name = "COUNT", default_value_t = 8, value_parser = clap::value_parser!(u16).range(3..))]
    pub max_engines: u16,
    /// A token's further queries are refused while this many of them wait, run or have unread rows.
    #[arg(long, value_name = "COUNT", default_value = "2048")]
    pub max_queries_per_token: NonZeroUsize,
    /// Under overload, a query is refused if it would wait longer than this for an execution slot.
    /// A burst may last five times as long before it counts as overload.
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = pagelayer_core::parse_duration)]
    pub max_queue_delay: Duration,
    /// Disk space for results that clients read slowly [default: a quarter of the free space, at most 16 GiB].
    #[arg(long, value_name = "SIZE")]
    pub spool_limit: Option<ByteSize>,
    /// The longest that a query may run and stream its result. A token's own timeout can shorten it.
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = pagelayer_core::parse_duration)]
    pub statement_timeout: Duration,
    /// Log each query that takes at least this long. Failed queries are always logged.
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = pagelayer_core::parse_duration)]
    pub slow_query_threshold: Duration,
    /// A transaction that is idle for this long loses its snapshot.
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = pagelayer_core::parse_duration)]
    pub transaction_idle_timeout: Duration,
    /// A session that is idle for this long loses its settings.
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = pagelayer_core::parse_duration)]
    pub session_idle_timeout: Duration,
    /// The longest that a snapshot's publication waits while this service runs its frequent queries on it.
    #[arg(long, value_name = "DURATION", default_value = "500ms", value_parser = pagelayer_core::parse_duration)]
    pub warm_up_time: Duration,
    /// After SIGTERM, how long to keep all connections while /ready fails, so that a load balancer notices.
    #[arg(long, value_name = "DURATION", default_value = "3s", value_parser = pagelayer_core::parse_duration, overrides_with = "shutdown_delay")]
    pub shutdown_delay: Duration,
    /// After --shutdown-delay, how long to wait for the running queries and unread results.
    #[arg(long, value_name = "DURATION", default_value = "1m", value_parser = pagelayer_core::parse_duration)]
    pub drain_timeout: Duration,
    /// The mount point of this host's `pagelayer mount`.
    pub mount_point: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum SharingMode {
    /// Run each query on one of the few services that own it.
    Forward,
    /// Once an owner has a query's partial results, copy them and run the query here.
    // Saves a round trip for each warm query. Off, because every host then maintains every
    // dashboard. For hosts that are tens of milliseconds apart; see journal/shared-work.md.
    Fetch,
    /// Work alone.
    Off,
}

impl Options {
    fn get_memory_limit_bytes(&self) -> u64 {
        (self.memory_limit).map_or_else(|| get_memory_bytes() / 2, |limit| limit.as_u64())
    }

    pub(crate) fn get_cache_bytes(&self) -> u64 {
        (self.result_cache_size).map_or(self.get_memory_limit_bytes() / 20, |size| size.as_u64())
    }

    pub(crate) fn get_partial_cache_bytes(&self) -> u64 {
        let limit_bytes = self.get_memory_limit_bytes();
        let spare_bytes = limit_bytes.saturating_sub(
            self.get_cache_bytes()
                .saturating_add(MIN_MEMORY_LIMIT.as_u64()),
        );
        (self.partial_cache_size).map_or(spare_bytes.min(limit_bytes / 4), |size| size.as_u64())
    }

    /// The memory for row group fingerprints, and for the metadata from which they are computed.
    pub(crate) fn get_layout_bytes(&self) -> u64 {
        self.get_query_bytes() / 16
    }

    /// The memory for the rows of the small tables that final statements join.
    pub(crate) fn get_joined_table_bytes(&self) -> u64 {
        self.get_query_bytes() / 128
    }

    /// The memory for plans and descriptions.
    pub(crate) fn get_plan_cache_bytes(&self) -> u64 {
        self.get_query_bytes() / 64
    }

    pub(crate) fn get_thread_count(&self) -> usize {
        (self
            .engine_threads
            .or_else(|| std::thread::available_parallelism().ok()))
        .map_or(1, usize::from)
    }

    /// The memory of the results that clients have not read yet.
    pub(crate) fn get_result_bytes(&self) -> u64 {
        self.get_query_bytes() / 8
    }

    /// The memory of all engines together.
    pub(crate) fn get_engine_bytes(&self) -> u64 {
        self.get_query_bytes()
            - self.get_layout_bytes()
            - self.get_joined_table_bytes()
            - self.get_plan_cache_bytes()
            - self.get_result_bytes()
    }

    /// The memory that is not for the caches.
    pub(crate) fn get_query_bytes(&self) -> u64 {
        (self.get_memory_limit_bytes()).saturating_sub(
            self.get_cache_bytes()
                .saturating_add(self.get_partial_cache_bytes()),
        )
    }
}
