//! The newest report of each gateway and mount, and the history of their figures.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use pagelayer_core::{DatabaseId, Timestamp, encoding};
use pagelayer_rpc::Principal;
use pagelayer_rpc::protocol::metadata::*;
use parking_lot::MutexGuard;
use tokio::time::Instant;

use super::Service;

/// A process that has been silent for this long is no longer reported as down.
const REPORT_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// Beyond this, the process that has been silent longest is forgotten.
const MAX_REPORT_COUNT: usize = 10_000;
const MAX_REPORT_BYTES: usize = 16 * 1024;
const PEER_TIMEOUT: Duration = Duration::from_secs(1);

/// Only an administrator, or the token of the newest report, may report that a process has stopped.
pub(super) fn check_removal(
    caller: &Principal,
    key: &ProcessKey,
    reporter_name: Option<&str>,
) -> MetadataResult<()> {
    if reporter_name.is_none_or(|name| caller.may_inspect_token(name)) {
        return Ok(());
    }
    Err(MetadataError::Invalid(format!(
        "token {:?} did not report the process {:?}, so forgetting it requires an administrator token",
        caller.token_name, key.name
    )))
}

#[derive(Default)]
pub struct ReportTable {
    /// With the name of the reporter's token.
    processes: BTreeMap<ProcessKey, (Activity, Instant, String)>,
    /// By [`ProcessKey::database_name`].
    histories: BTreeMap<Option<String>, History>,
    /// The databases that the gateways' reports refer to, by name.
    database_ids: BTreeMap<String, DatabaseId>,
}

impl ReportTable {
    /// Forgets the gateways of a name that has passed to another database, or to none.
    fn adopt_databases(&mut self, database_ids: &BTreeMap<String, DatabaseId>) {
        if self.database_ids != *database_ids {
            self.processes.retain(|key, _| {
                (key.database_name.as_ref())
                    .is_none_or(|name| self.database_ids.get(name) == database_ids.get(name))
            });
            self.database_ids = database_ids.clone();
        }
    }

    fn insert_report(
        &mut self,
        caller: &Principal,
        key: ProcessKey,
        activity: Activity,
        values: &SeriesValues,
        now: Timestamp,
    ) -> MetadataResult<()> {
        let size_bytes = encoding::encode(&(&key, &activity)).len();
        if size_bytes > MAX_REPORT_BYTES {
            return Err(MetadataError::Invalid(format!(
                "the report has {size_bytes} bytes, expected at most {MAX_REPORT_BYTES}"
            )));
        }
        if matches!(activity, Activity::Stopped) {
            let reporter_name = self.processes.get(&key).map(|(.., name)| name.as_str());
            check_removal(caller, &key, reporter_name)?;
        }
        if !values.is_empty() {
            let history = self.histories.entry(key.database_name.clone()).or_default();
            history.record_values(now, values);
            history.remove_expired(now);
        }
        self.processes
            .insert(key, (activity, Instant::now(), caller.token_name.clone()));
        if self.processes.len() > MAX_REPORT_COUNT {
            let oldest = self.processes.iter().min_by_key(|(_, (_, time, _))| *time);
            let key = oldest.expect("the table is not empty").0.clone();
            self.processes.remove(&key);
        }
        Ok(())
    }

    /// A peer does not name the reporter, so only an administrator may remove such a report.
    fn add_peer_reports(&mut self, reports: Reports) {
        for (key, report) in reports.processes {
            let received_at = Instant::now().checked_sub(report.age);
            let known_time = self.processes.get(&key).map(|(_, time, _)| *time);
            if let Some(received_at) = received_at.filter(|time| Some(*time) > known_time) {
                let previous = self.processes.remove(&key);
                let token_name = previous.map(|(.., name)| name).unwrap_or_default();
                (self.processes).insert(key, (report.activity, received_at, token_name));
            }
        }
    }

    fn collect_reports(&mut self, database_name: String, now: Timestamp) -> Reports {
        (self.processes).retain(|_, (_, received_at, _)| received_at.elapsed() < REPORT_LIFETIME);
        self.histories.retain(|_, history| {
            history.remove_expired(now);
            !history.0.is_empty()
        });
        let mut history = self.histories.get(&None).cloned().unwrap_or_default();
        let database_history = self.histories.get(&Some(database_name));
        for (time, values) in database_history.iter().flat_map(|history| &history.0) {
            history.record_values(*time, values);
        }
        let processes = self
            .processes
            .iter()
            .map(|(key, (activity, received_at, _))| {
                let (activity, age) = (activity.clone(), received_at.elapsed());
                (key.clone(), ProcessReport { activity, age })
            });
        Reports {
            processes: processes.collect(),
            history,
        }
    }
}

impl Service {
    fn lock_reports(&self) -> MutexGuard<'_, ReportTable> {
        self.state_machine.read(|applied| {
            let mut reports = self.reports.lock();
            reports.adopt_databases(&applied.state.cluster.view.databases);
            reports
        })
    }

    /// A process that is down does not report again, so a node that starts asks the other members.
    pub async fn copy_peer_reports(&self) {
        let view = (self.state_machine).read(|applied| self.create_cluster_view(&applied.state));
        let request = GetReports {
            database_name: self.context.config.database.clone(),
        };
        let calls = (view.metadata_nodes.iter())
            .map(|node| self.context.rpc.call(&node.address, &request, PEER_TIMEOUT));
        for reports in join_all(calls).await.into_iter().flatten().flatten() {
            self.lock_reports().add_peer_reports(reports);
        }
    }

    pub(super) async fn report_gateway(
        &self,
        caller: &Principal,
        report: ReportGateway,
    ) -> MetadataResult<()> {
        let key = ProcessKey {
            database_name: Some(report.database_name),
            name: report.name,
            is_query_service: false,
        };
        let activity = report.activity.map_or(Activity::Stopped, Activity::Gateway);
        let now = self.context.environment.wall_time();
        (self.lock_reports()).insert_report(caller, key, activity, &report.values, now)
    }

    pub(super) async fn report_mount(
        &self,
        caller: &Principal,
        report: ReportMount,
    ) -> MetadataResult<()> {
        let key = ProcessKey {
            database_name: None,
            name: report.name,
            is_query_service: false,
        };
        let activity = report.activity.map_or(Activity::Stopped, Activity::Mount);
        let now = self.context.environment.wall_time();
        (self.reports.lock()).insert_report(caller, key, activity, &report.values, now)
    }

    pub(super) async fn report_query_service(
        &self,
        caller: &Principal,
        report: ReportQueryService,
    ) -> MetadataResult<()> {
        let key = ProcessKey {
            database_name: None,
            name: report.name,
            is_query_service: true,
        };
        let activity = report.activity.map_or(Activity::Stopped, Activity::Query);
        let now = self.context.environment.wall_time();
        (self.reports.lock()).insert_report(caller, key, activity, &SeriesValues::new(), now)
    }

    pub(super) async fn get_reports(&self, request: GetReports) -> MetadataResult<Reports> {
        let now = self.context.environment.wall_time();
        Ok((self.lock_reports()).collect_reports(request.database_name, now))
    }
}
