//! Recent rates of gateways and mounts, for `status`. The leader keeps them only in memory, and
//! nothing but the display depends on them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::define_metadata_request;

pub const ACTIVITY_REPORT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct GatewayActivity {
    /// False on a standby, and while the holder of the lease recovers.
    pub is_serving: bool,
    pub ingested_rows_per_second: f64,
    pub statement_commits_per_second: f64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MountActivity {
    pub open_file_count: u64,
    pub read_bytes_per_second: f64,
    /// The share of the last minute's reads that the memory cache answered, among those that the
    /// kernel's page cache did not. `None` without such reads.
    pub cache_hit_ratio: Option<f64>,
    pub cache_memory_bytes: u64,
    pub cache_disk_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportGateway {
    pub database_name: String,
    pub name: String,
    pub activity: GatewayActivity,
}
define_metadata_request!(ReportGateway => (), "report_gateway", Administrator);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportMount {
    pub name: String,
    pub activity: MountActivity,
}
define_metadata_request!(ReportMount => (), "report_mount", Reader);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterActivity {
    pub gateways: Vec<ReportGateway>,
    pub mounts: Vec<ReportMount>,
}

/// Returns the newest report of each process that is still reporting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetActivity;
define_metadata_request!(GetActivity => ClusterActivity, "get_activity", Reader);
