//! The newest activity report of each gateway and mount.

use std::collections::BTreeMap;
use std::time::Duration;

use pagelayer_rpc::protocol::metadata::*;
use tokio::time::Instant;

use super::Service;

const REPORT_LIFETIME: Duration = ACTIVITY_REPORT_INTERVAL.saturating_mul(3);
const MAX_REPORT_COUNT: usize = 10_000;
const MAX_KEY_BYTES: usize = 512;

pub struct ReportTable<T>(BTreeMap<String, (T, Instant)>);

impl<T: Clone> ReportTable<T> {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    fn insert(&mut self, key: String, report: T) -> MetadataResult<()> {
        if self.0.len() >= MAX_REPORT_COUNT {
            self.remove_expired();
        }
        let is_full = self.0.len() >= MAX_REPORT_COUNT && !self.0.contains_key(&key);
        if is_full || key.len() > MAX_KEY_BYTES {
            return Err(MetadataError::Invalid(format!(
                "expected at most {MAX_REPORT_COUNT} processes, with names of at most {MAX_KEY_BYTES} bytes"
            )));
        }
        self.0.insert(key, (report, Instant::now()));
        Ok(())
    }

    fn remove_expired(&mut self) {
        (self.0).retain(|_, (_, received_at)| received_at.elapsed() < REPORT_LIFETIME);
    }

    fn list_reports(&mut self) -> Vec<T> {
        self.remove_expired();
        self.0.values().map(|(report, _)| report.clone()).collect()
    }
}

impl Service {
    /// Skips the confirmation of leadership, which a display does not need.
    fn check_leader_hint(&self) -> MetadataResult<()> {
        match *self.is_leader.borrow() {
            true => Ok(()),
            false => Err(self.create_redirect()),
        }
    }

    pub(super) async fn report_gateway(&self, report: ReportGateway) -> MetadataResult<()> {
        self.check_leader_hint()?;
        let key = format!("{}/{}", report.database_name, report.name);
        self.gateway_reports.lock().insert(key, report)
    }

    pub(super) async fn report_mount(&self, report: ReportMount) -> MetadataResult<()> {
        self.check_leader_hint()?;
        (self.mount_reports.lock()).insert(report.name.clone(), report)
    }

    pub(super) async fn get_activity(&self, _: GetActivity) -> MetadataResult<ClusterActivity> {
        self.check_leader_hint()?;
        Ok(ClusterActivity {
            gateways: self.gateway_reports.lock().list_reports(),
            mounts: self.mount_reports.lock().list_reports(),
        })
    }
}
