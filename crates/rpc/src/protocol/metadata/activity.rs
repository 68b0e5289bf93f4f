//! The reports of gateways, mounts and query services. Only `status` depends on them.
//!
//! Each process sends its report to every metadata node, and each node answers from its own memory.
//! So a process that has stopped reporting stays known after a change of leader.

use std::collections::BTreeMap;
use std::time::Duration;

use pagelayer_core::{LeaseId, SnapshotId, Timestamp};
use serde::{Deserialize, Serialize};

use super::define_metadata_request;

pub const ACTIVITY_REPORT_INTERVAL: Duration = Duration::from_secs(2);
pub const HISTORY_STEP: Duration = Duration::from_secs(5);
pub const HISTORY_DURATION: Duration = Duration::from_secs(600);
pub const MAX_REPORTED_READER_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Series {
    IngestedRowsPerSecond,
    DataAgeSeconds,
    AcknowledgmentP50Seconds,
    AcknowledgmentP99Seconds,
    RefreshP50Seconds,
    RefreshP99Seconds,
    // Only the messages in `process_health` have these.
    QueryP50Seconds,
    QueryP99Seconds,
    QueryErrorsPerSecond,
}

pub type SeriesValues = BTreeMap<Series, f64>;

/// The highest value of each series in each [`HISTORY_STEP`], by the start of the step.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History(pub BTreeMap<Timestamp, SeriesValues>);

impl History {
    pub fn record_values(&mut self, time: Timestamp, values: &SeriesValues) {
        let step_start = Timestamp(time.0 - time.0.rem_euclid(HISTORY_STEP.as_micros() as i64));
        let step = self.0.entry(step_start).or_default();
        for (series, value) in values {
            let highest = step.entry(*series).or_insert(*value);
            *highest = highest.max(*value);
        }
    }

    pub fn add_history(&mut self, other: &Self) {
        for (time, values) in &other.0 {
            self.record_values(*time, values);
        }
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        let retained = now.saturating_sub(HISTORY_DURATION)..=now;
        self.0.retain(|time, _| retained.contains(time));
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GatewayActivity {
    pub ingested_rows_per_second: f64,
    pub statement_commits_per_second: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MountActivity {
    pub open_file_count: u64,
    pub read_bytes_per_second: f64,
    /// The share of the last minute's reads that the memory cache answered, among those that the
    /// kernel's page cache did not. `None` without such reads.
    pub cache_hit_ratio: Option<f64>,
    pub cache_memory_bytes: u64,
    pub cache_disk_bytes: u64,
    /// The oldest [`MAX_REPORTED_READER_COUNT`], oldest first.
    pub readers: Vec<ReaderProcess>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QueryActivity {
    pub database: String,
    pub queries_per_second: f64,
    /// The share of the last minute's queries that the result cache answered. `None` without any.
    pub cache_hit_ratio: Option<f64>,
    /// Of the engines, the caches and the unread results.
    pub memory_bytes: u64,
}

/// A process that has a snapshot's database file open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReaderProcess {
    pub lease_id: LeaseId,
    pub snapshot_id: SnapshotId,
    /// `None` outside the mount's PID namespace, as is `command`.
    pub pid: Option<u32>,
    pub command: Option<String>,
    pub open_seconds: f64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProcessKey {
    /// A gateway's. The names of other processes are unique in the cluster.
    pub database_name: Option<String>,
    pub name: String,
    /// It may have the name of its host's mount.
    pub is_query_service: bool,
}

impl ProcessKey {
    pub fn from_gateway_name(database_name: &str, name: &str) -> Self {
        Self {
            database_name: Some(database_name.to_owned()),
            name: name.to_owned(),
            is_query_service: false,
        }
    }

    pub fn from_service_name(name: &str) -> Self {
        Self {
            database_name: None,
            name: name.to_owned(),
            is_query_service: true,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Activity {
    Gateway(GatewayActivity),
    Mount(MountActivity),
    /// The process has shut down on request, so its silence is no problem.
    Stopped,
    Query(QueryActivity),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportGateway {
    pub database_name: String,
    pub name: String,
    /// `None` for [`Activity::Stopped`].
    pub activity: Option<GatewayActivity>,
    pub values: SeriesValues,
}
define_metadata_request!(ReportGateway => (), "record_gateway_report", Administrator);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportMount {
    pub name: String,
    /// `None` for [`Activity::Stopped`].
    pub activity: Option<MountActivity>,
    pub values: SeriesValues,
}
define_metadata_request!(ReportMount => (), "record_mount_report", Reader);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportQueryService {
    pub name: String,
    /// `None` for [`Activity::Stopped`].
    pub activity: Option<QueryActivity>,
}
define_metadata_request!(ReportQueryService => (), "record_query_service_report", Reader);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessReport {
    pub activity: Activity,
    /// The time since the node received it.
    pub age: Duration,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reports {
    /// The newest report of each process.
    pub processes: BTreeMap<ProcessKey, ProcessReport>,
    pub history: History,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetReports {
    /// The database whose history is returned, together with that of all mounts.
    pub database_name: String,
}
define_metadata_request!(GetReports => Reports, "get_reports", Reader);
