//! The newest health report of each gateway and query service, and their recent restarts.

use std::collections::{BTreeMap, VecDeque};

use pagelayer_core::{Role, Timestamp, encoding};
use pagelayer_rpc::Principal;
use pagelayer_rpc::protocol::metadata::*;
use tokio::time::Instant;

use super::activity::check_removal;

const MAX_PROCESS_COUNT: usize = 10_000;
const MAX_REPORT_BYTES: usize = 1024;
const MAX_RESTART_COUNT: usize = 100;

struct Entry {
    health: ProcessHealth,
    token_name: String,
    received_at: Instant,
    /// Newest first.
    restart_times: VecDeque<Instant>,
}

#[derive(Default)]
pub struct HealthTable {
    processes: BTreeMap<ProcessKey, Entry>,
    /// By database name.
    histories: BTreeMap<String, History>,
}

impl HealthTable {
    pub fn insert_report(
        &mut self,
        caller: &Principal,
        report: ReportProcessHealth,
        now: Timestamp,
    ) -> MetadataResult<()> {
        if !report.key.is_query_service && caller.role != Role::Administrator {
            return Err(MetadataError::Invalid(
                "a gateway's report requires an administrator token".to_owned(),
            ));
        }
        let size_bytes = encoding::encode(&report).len();
        if size_bytes > MAX_REPORT_BYTES {
            return Err(MetadataError::Invalid(format!(
                "the report has {size_bytes} bytes, expected at most {MAX_REPORT_BYTES}"
            )));
        }
        if report.health.is_none() {
            let entry = self.processes.get(&report.key);
            check_removal(
                caller,
                &report.key,
                entry.map(|entry| entry.token_name.as_str()),
            )?;
        }
        let previous = self.processes.remove(&report.key);
        let Some(health) = report.health else {
            return Ok(());
        };
        if self.processes.len().max(self.histories.len()) >= MAX_PROCESS_COUNT {
            self.remove_expired(now);
            return Err(MetadataError::Unavailable(format!(
                "{MAX_PROCESS_COUNT} processes report their health, which is the limit"
            )));
        }
        let count = health.internal_restart_count;
        let restart_count = match previous.as_ref().map(|entry| &entry.health) {
            Some(known) if known.started_at == health.started_at => {
                count.saturating_sub(known.internal_restart_count)
            }
            Some(_) => count.saturating_add(1),
            // The internal restarts may be arbitrarily old.
            None => 0,
        };
        let mut restart_times = previous.map_or_else(VecDeque::new, |entry| entry.restart_times);
        let received_at = Instant::now();
        for _ in 0..restart_count.min(MAX_RESTART_COUNT as u64) {
            restart_times.push_front(received_at);
        }
        restart_times.truncate(MAX_RESTART_COUNT);
        let entry = Entry {
            health,
            token_name: caller.token_name.clone(),
            received_at,
            restart_times,
        };
        self.processes.insert(report.key, entry);
        if !report.values.is_empty() {
            let history = self.histories.entry(report.database_name).or_default();
            history.record_values(now, &report.values);
            history.remove_expired(now);
        }
        Ok(())
    }

    fn remove_expired(&mut self, now: Timestamp) {
        (self.processes).retain(|_, entry| entry.received_at.elapsed() < RESTART_WINDOW);
        self.histories.retain(|_, history| {
            history.remove_expired(now);
            !history.0.is_empty()
        });
    }

    pub fn collect_reports(&mut self, database_name: &str, now: Timestamp) -> HealthReports {
        self.remove_expired(now);
        let processes = self.processes.iter().map(|(key, entry)| {
            let is_recent = |time: &Instant| time.elapsed() < RESTART_WINDOW;
            let report = HealthReport {
                service: entry.health.service.clone(),
                restart_count: entry.restart_times.partition_point(is_recent) as u64,
                age: entry.received_at.elapsed(),
            };
            (key.clone(), report)
        });
        HealthReports {
            processes: processes.collect(),
            history: self
                .histories
                .get(database_name)
                .cloned()
                .unwrap_or_default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_recent_restarts_without_a_requested_shutdown_count() {
        let mut table = HealthTable::default();
        let caller = Principal {
            token_name: "reader".to_owned(),
            role: Role::Reader,
            allowed_tables: None,
            statement_timeout: None,
        };
        let key = ProcessKey::from_service_name("query-0");
        let mut count_restarts = |process: Option<(i64, u64)>| {
            let report = ReportProcessHealth {
                key: key.clone(),
                database_name: "main".to_owned(),
                health: process.map(|(start_time, internal_restart_count)| ProcessHealth {
                    started_at: Timestamp(start_time),
                    internal_restart_count,
                    service: None,
                }),
                values: SeriesValues::new(),
            };
            table.insert_report(&caller, report, Timestamp(0)).unwrap();
            let reports = table.collect_reports("main", Timestamp(0));
            reports
                .processes
                .get(&key)
                .map(|report| report.restart_count)
        };
        assert_eq!(count_restarts(Some((1, 7))), Some(0));
        assert_eq!(count_restarts(Some((1, 9))), Some(2));
        assert_eq!(count_restarts(Some((1, 9))), Some(2));
        tokio::time::advance(RESTART_WINDOW / 2).await;
        assert_eq!(count_restarts(Some((2, 0))), Some(3));
        tokio::time::advance(RESTART_WINDOW / 2).await;
        assert_eq!(count_restarts(Some((2, 0))), Some(1));
        assert_eq!(count_restarts(None), None);
        assert_eq!(count_restarts(Some((3, 0))), Some(0));
    }
}
