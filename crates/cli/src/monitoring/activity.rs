//! Turns the metrics of a gateway or mount into rates, and sends them to the metadata leader.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use pagelayer_rpc::protocol::metadata::{
    ACTIVITY_REPORT_INTERVAL, GatewayActivity, MountActivity, ReportGateway, ReportMount,
};
use tokio::time::{Instant, sleep};

use super::{Monitor, ProcessRole};

/// One minute.
const MAX_SAMPLE_COUNT: usize = 31;
/// Rates are averaged over this many intervals.
const RATE_INTERVAL_COUNT: usize = 5;

/// The metrics at one instant, in Prometheus's text format.
struct Sample {
    taken_at: Instant,
    text: String,
}

impl Sample {
    /// Returns the metric `pagelayer_{name}`, which has no labels. An absent one is 0.
    fn get_value(&self, name: &str) -> f64 {
        let prefix = format!("pagelayer_{name} ");
        let mut values = (self.text.lines()).filter_map(|line| line.strip_prefix(&prefix));
        values
            .next()
            .and_then(|text| text.parse().ok())
            .unwrap_or(0.0)
    }
}

pub async fn report_activity(monitor: Arc<Monitor>) -> Infallible {
    let take_sample = || Sample {
        taken_at: Instant::now(),
        text: monitor.recorder.render(),
    };
    let mut samples = VecDeque::from([take_sample()]);
    loop {
        sleep(ACTIVITY_REPORT_INTERVAL).await;
        samples.truncate(MAX_SAMPLE_COUNT - 1);
        samples.push_front(take_sample());
        let (newest, oldest) = (&samples[0], &samples[samples.len() - 1]);
        let recent = samples.get(RATE_INTERVAL_COUNT).unwrap_or(oldest);
        let get_increase = |since: &Sample, name| newest.get_value(name) - since.get_value(name);
        let seconds = (newest.taken_at - recent.taken_at).as_secs_f64();
        let get_rate = |name| get_increase(recent, name) / seconds;

        let (cluster, name) = (monitor.get_cluster(), monitor.name.clone());
        let result = if let ProcessRole::Mount { .. } = monitor.role {
            let hit_count = get_increase(oldest, "mount_read_hits_total");
            let read_count = hit_count + get_increase(oldest, "mount_read_misses_total");
            let activity = MountActivity {
                open_file_count: newest.get_value("mount_open_files") as u64,
                read_bytes_per_second: get_rate("mount_read_bytes_total"),
                cache_hit_ratio: (read_count > 0.0).then(|| hit_count / read_count),
                cache_memory_bytes: newest.get_value("cache_memory_bytes") as u64,
                cache_disk_bytes: newest.get_value("cache_disk_bytes") as u64,
            };
            let report = ReportMount { name, activity };
            (cluster.call_with_timeout(report, ACTIVITY_REPORT_INTERVAL)).await
        } else {
            let report = ReportGateway {
                database_name: monitor.get_database_name().to_owned(),
                name,
                activity: GatewayActivity {
                    is_serving: newest.get_value("gateway_active") > 0.0,
                    ingested_rows_per_second: get_rate("gateway_ingested_rows_total"),
                    statement_commits_per_second: get_rate("gateway_statement_commits_total"),
                },
            };
            (cluster.call_with_timeout(report, ACTIVITY_REPORT_INTERVAL)).await
        };
        if let Err(error) = result {
            tracing::debug!(%error, "the activity report was not delivered");
        }
    }
}
