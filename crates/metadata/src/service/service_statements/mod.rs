//! The statements that query services have reported, and the requests to cancel them.
//!
//! Only an administrator gets, or cancels, the statements and templates of another token.

mod templates;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagelayer_core::encoding;
use pagelayer_rpc::Principal;
use pagelayer_rpc::protocol::health::StatementState;
use pagelayer_rpc::protocol::metadata::*;
use tokio::time::Instant;

use self::templates::TemplateTable;

/// Each service adds this to the report interval, so a node gets at most 250 reports a second.
const INTERVAL_PER_SERVICE: Duration = Duration::from_millis(4);
/// A report expires after this many intervals.
const LIFETIME_INTERVAL_COUNT: u32 = 4;
const MAX_SERVICE_COUNT: usize = 2048;
const MAX_LISTED_STATEMENT_COUNT: usize = 1000;

struct Entry {
    database_name: String,
    statements: Vec<ServiceStatement>,
    /// Kept until the service no longer reports the statement, so a lost reply loses none.
    cancelled_numbers: BTreeSet<u64>,
    received_at: Instant,
}

#[derive(Default)]
pub struct StatementTable {
    /// By reporter id.
    services: BTreeMap<u64, Entry>,
    pub templates: TemplateTable,
}

impl StatementTable {
    fn get_report_interval(&self) -> Duration {
        MIN_STATEMENT_REPORT_INTERVAL.max(INTERVAL_PER_SERVICE * self.services.len() as u32)
    }

    fn remove_expired(&mut self) {
        let (now, lifetime) = (
            Instant::now(),
            self.get_report_interval() * LIFETIME_INTERVAL_COUNT,
        );
        (self.services).retain(|_, entry| now - entry.received_at < lifetime);
    }

    pub fn insert_report(
        &mut self,
        report: ReportStatements,
    ) -> MetadataResult<StatementReportReply> {
        pagelayer_core::validate_database_name(&report.database_name)
            .map_err(MetadataError::Invalid)?;
        let sizes = (report.statements.iter()).map(|statement| encoding::encode(statement).len());
        let size_bytes: usize = sizes.sum();
        if size_bytes > MAX_REPORTED_STATEMENT_BYTES {
            return Err(MetadataError::Invalid(format!(
                "the statements have {size_bytes} bytes, expected at most {MAX_REPORTED_STATEMENT_BYTES}"
            )));
        }
        let previous = self.services.remove(&report.reporter_id);
        self.remove_expired();
        if self.services.len() >= MAX_SERVICE_COUNT {
            return Err(MetadataError::Unavailable(format!(
                "{MAX_SERVICE_COUNT} query services report statements, which is the limit"
            )));
        }
        (self.templates).add_calls(&report.database_name, report.templates)?;
        let requested_numbers = previous
            .map(|entry| entry.cancelled_numbers)
            .unwrap_or_default();
        let numbers = report.statements.iter().map(|statement| statement.number);
        let cancelled_numbers =
            Vec::from_iter(numbers.filter(|number| requested_numbers.contains(number)));
        let entry = Entry {
            database_name: report.database_name,
            statements: report.statements,
            cancelled_numbers: cancelled_numbers.iter().copied().collect(),
            received_at: Instant::now(),
        };
        self.services.insert(report.reporter_id, entry);
        Ok(StatementReportReply {
            cancelled_numbers,
            report_interval: self.get_report_interval(),
        })
    }

    /// Takes one statement from each service in turn, so a busy service hides no other.
    pub fn list_statements(
        &mut self,
        caller: &Principal,
        database_name: &str,
    ) -> Vec<ServiceStatement> {
        self.remove_expired();
        let entries = (self.services.values()).filter(|entry| entry.database_name == database_name);
        let mut cursors = Vec::from_iter(entries.map(|entry| (entry, entry.statements.iter())));
        let mut listed = Vec::new();
        while !cursors.is_empty() && listed.len() < MAX_LISTED_STATEMENT_COUNT {
            cursors.retain_mut(|(entry, statements)| {
                let next =
                    statements.find(|statement| caller.may_inspect_token(&statement.token_name));
                let delay = entry.received_at.elapsed();
                listed.extend(next.map(|statement| ServiceStatement {
                    age: statement.age.saturating_add(delay),
                    state_age: statement.state_age.saturating_add(delay),
                    state: match entry.cancelled_numbers.contains(&statement.number) {
                        true => StatementState::Cancelling,
                        false => statement.state,
                    },
                    ..statement.clone()
                }));
                next.is_some()
            });
        }
        listed
    }

    pub fn cancel_statement(
        &mut self,
        caller: &Principal,
        request: &CancelServiceStatement,
    ) -> MetadataResult<()> {
        self.remove_expired();
        let is_requested = |statement: &ServiceStatement| {
            statement.number == request.number
                && !statement.is_snapshot_client()
                && statement.service_name == request.service_name
                && caller.may_inspect_token(&statement.token_name)
        };
        let mut result = Err(MetadataError::NotFound(format!(
            "statement {}",
            request.number
        )));
        // After a restart, two reports have the service's name until the earlier one expires.
        for entry in self.services.values_mut() {
            if entry.statements.iter().any(is_requested) {
                entry.cancelled_numbers.insert(request.number);
                result = Ok(());
            }
        }
        result
    }
}
