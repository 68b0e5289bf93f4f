//! The statements of query services, and their statistics (journal/statement-visibility.md).
//!
//! Each service reports to every metadata node, so it needs no port. A node returns and cancels
//! only the caller's own statements, unless it is an administrator.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use pagelayer_core::SnapshotId;
use serde::{Deserialize, Serialize};

use super::define_metadata_request;
use crate::protocol::health::StatementState;

pub const MIN_STATEMENT_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Of one statement or template.
pub const MAX_REPORTED_SQL_BYTES: usize = 2000;
/// The encoded size of all statements in one report.
pub const MAX_REPORTED_STATEMENT_BYTES: usize = 128 << 10;
pub const MAX_REPORTED_TEMPLATE_COUNT: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServiceStatement {
    pub service_name: String,
    pub number: u64,
    /// Empty for a statement of the service itself.
    pub token_name: String,
    /// `None` for a query that another service has forwarded.
    pub client_address: Option<SocketAddr>,
    /// `None` for a transaction.
    pub sql: Option<String>,
    pub state: StatementState,
    pub age: Duration,
    pub state_age: Duration,
    /// The snapshot that it pins.
    pub snapshot_id: Option<SnapshotId>,
}

impl ServiceStatement {
    /// Whether this is no statement, but a client that has recently queried a snapshot by name.
    pub fn is_snapshot_client(&self) -> bool {
        self.sql.is_some() && self.state == StatementState::Idle
    }
}

/// Counts durations in logarithmic buckets, so histograms merge exactly. From 1 µs to an hour, a
/// quantile is within 5%.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DurationHistogram(BTreeMap<u8, u64>);

impl DurationHistogram {
    const BUCKETS_PER_DOUBLING: f64 = 8.0;

    pub fn record_duration(&mut self, duration: Duration) {
        let index = (duration.as_secs_f64() * 1e6).log2() * Self::BUCKETS_PER_DOUBLING;
        *self.0.entry(index.round() as u8).or_default() += 1;
    }

    pub fn count_values(&self) -> u64 {
        self.0.values().copied().fold(0, u64::saturating_add)
    }

    pub fn compute_quantile_seconds(&self, quantile: f64) -> Option<f64> {
        let mut remaining_count = self.count_values() as f64 * quantile;
        let (index, _) = self.0.iter().find(|(_, count)| {
            remaining_count -= **count as f64;
            remaining_count <= 0.0
        })?;
        Some((f64::from(*index) / Self::BUCKETS_PER_DOUBLING).exp2() / 1e6)
    }
}

/// Statements that have ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CallStatistics {
    pub total_duration: Duration,
    pub durations: DurationHistogram,
    pub error_count: u64,
    /// The calls that were cached, incremental and full.
    pub execution_counts: [u64; 3],
}

impl CallStatistics {
    pub fn add_calls(&mut self, other: &Self) {
        let add_count = |sum: &mut u64, count: u64| *sum = sum.saturating_add(count);
        self.total_duration = self.total_duration.saturating_add(other.total_duration);
        for (index, count) in &other.durations.0 {
            add_count(self.durations.0.entry(*index).or_default(), *count);
        }
        add_count(&mut self.error_count, other.error_count);
        for (sum, count) in self.execution_counts.iter_mut().zip(other.execution_counts) {
            add_count(sum, count);
        }
    }
}

/// The calls of one template with one token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TemplateStatistics {
    pub token_name: String,
    pub template_hash: u64,
    /// A service reports the text only once a minute.
    pub template: Option<String>,
    pub calls: CallStatistics,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportStatements {
    /// Random, so that services with the same name do not replace each other's statements.
    pub reporter_id: u64,
    pub database_name: String,
    /// A listing that is too long omits the last ones.
    pub statements: Vec<ServiceStatement>,
    /// The calls since the previous report, so a report is never sent twice.
    pub templates: Vec<TemplateStatistics>,
}
define_metadata_request!(ReportStatements => StatementReportReply, "record_statement_report", QueryService);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatementReportReply {
    /// The numbers of the statements that the service must cancel.
    pub cancelled_numbers: Vec<u64>,
    /// The time until the next report, which grows with the number of services.
    pub report_interval: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListServiceStatements {
    pub database_name: String,
}
define_metadata_request!(ListServiceStatements => Vec<ServiceStatement>, "list_service_statements", Reader);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CancelServiceStatement {
    pub service_name: String,
    pub number: u64,
}
define_metadata_request!(CancelServiceStatement => (), "cancel_service_statement", Reader);

/// Returns the templates with the most total time in the last ten minutes, the highest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTopTemplates {
    pub database_name: String,
    pub max_count: u16,
}
define_metadata_request!(ListTopTemplates => Vec<TemplateStatistics>, "list_top_templates", Reader);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_of_merged_histograms_are_within_five_percent() {
        let mut parts = [CallStatistics::default(), CallStatistics::default()];
        assert_eq!(parts[0].durations.compute_quantile_seconds(0.5), None);
        for milliseconds in 1..=1000 {
            let part = &mut parts[usize::from(milliseconds > 900)];
            (part.durations).record_duration(Duration::from_millis(milliseconds));
        }
        let [mut merged, other] = parts;
        merged.add_calls(&other);
        assert_eq!(merged.durations.count_values(), 1000);
        for quantile in [0.01, 0.5, 0.99, 1.0] {
            let seconds = merged.durations.compute_quantile_seconds(quantile).unwrap();
            assert!((seconds / quantile - 1.0).abs() < 0.05, "{seconds}");
        }
    }
}
