//! Prepares the recurring templates for their next requests: the cells of changed row groups, the
//! edges of each window, and its interior.
//!
//! A publication waits for the recently requested windows. The background does the rest, continues
//! the fills that no request waits for, and follows the moving windows between two seals.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::future::join_all;
use pagelayer_analysis::Result;
use pagelayer_engine_protocol::types::TableName;
use pagelayer_reuse::{Demand, Template};
use rustc_hash::FxHashMap;
use tokio::task::JoinSet;

use super::filling::{Filler, MAX_ROUND_EDGE_ROW_COUNT, estimate_edge_rows};
use super::job::{Job, RENEWAL_INTERVAL, StoredTables, list_stored_tables};
use crate::engines::Settings;
use crate::execute::Executor;
use crate::scans::ScanPriority;
use crate::snapshot::Snapshot;
use crate::statements::{convert_error, get_current_instant};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const UNUSED_EDGE_TIMEOUT: Duration = Duration::from_secs(60);
/// The edges that are loaded ahead may take this fraction of `--partial-cache-size`.
const EDGE_SHARE_DIVISOR: u64 = 3;
/// A template without a recent request gets its new cells this often.
const COLD_INTERVAL: Duration = Duration::from_secs(120);
/// The background continues after this many rounds of scans. A fill moves to the latest snapshot sooner.
const MAX_ROUND_COUNT: usize = 16;
const MAX_FILL_ROUND_COUNT: usize = 4;
/// The tables whose templates the background fills at a time.
const MAX_FILL_COUNT: usize = 4;

/// Templates that share their scans.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct GroupKey {
    table: TableName,
    settings: Settings,
    /// A long fill delays no other template.
    is_incomplete: bool,
}

struct Group {
    key: GroupKey,
    /// Each with whether its edges are within the budget.
    templates: Vec<(Arc<Template>, bool)>,
}

pub struct Maintainer {
    filler: Arc<Filler>,
    executor: Arc<Executor>,
    /// Of the last snapshot that was prepared for its publication.
    snapshot_id: AtomicU64,
}

fn is_due(demand: &Demand, latest_id: u64, now: Instant) -> bool {
    let Some(last) = demand.preparation.filter(|_| !demand.is_incomplete) else {
        return true;
    };
    let (age, is_outdated) = (now - last.prepared_at, last.snapshot_id < latest_id);
    match demand.is_hot(now) {
        true => {
            is_outdated
                || age > RENEWAL_INTERVAL
                || (last.snapshot_id == latest_id && !last.is_finished)
        }
        false => is_outdated && age > COLD_INTERVAL,
    }
}

impl Maintainer {
    pub fn new(filler: Arc<Filler>, executor: Arc<Executor>) -> Self {
        Self {
            filler,
            executor,
            snapshot_id: AtomicU64::new(0),
        }
    }

    pub async fn prepare_snapshot(self: Arc<Self>, snapshot: Arc<Snapshot>) {
        let started_at = get_current_instant();
        self.snapshot_id.store(snapshot.id.0, Ordering::Relaxed);
        let is_selected = |demand: &Demand| demand.is_hot(started_at) && !demand.is_incomplete;
        let groups = self.list_groups(self.filler.store.list_templates(), is_selected);
        if !groups.is_empty()
            && let Ok(catalog) = snapshot.get_catalog().await
        {
            let tables = Arc::new(list_stored_tables(&catalog));
            let prepare = |group| {
                tokio::spawn(self.clone().prepare_group(
                    snapshot.clone(),
                    tables.clone(),
                    group,
                    ScanPriority::Publication,
                ))
            };
            join_all(groups.into_iter().map(prepare)).await;
            metrics::histogram!("pagelayer_query_cell_preparation_seconds")
                .record(get_current_instant() - started_at);
        }
    }

    /// Never returns.
    pub async fn run_background_rounds(self: &Arc<Self>) {
        let (mut tasks, mut running) = (JoinSet::new(), FxHashMap::<_, GroupKey>::default());
        loop {
            let mut has_fill_ended = false;
            let wait = async {
                while !has_fill_ended && let Some(result) = tasks.join_next_with_id().await {
                    let (id, has_progress) = result.unwrap_or_else(|error| (error.id(), false));
                    has_fill_ended = running
                        .remove(&id)
                        .is_some_and(|key| key.is_incomplete && has_progress);
                }
                if !has_fill_ended {
                    std::future::pending::<()>().await;
                }
            };
            let _ = tokio::time::timeout(POLL_INTERVAL, wait).await;
            if let Err(error) = self.start_due_groups(&mut tasks, &mut running).await {
                tracing::debug!(%error, "cannot maintain partial results");
            }
        }
    }

    async fn start_due_groups(
        self: &Arc<Self>,
        tasks: &mut JoinSet<bool>,
        running: &mut FxHashMap<tokio::task::Id, GroupKey>,
    ) -> Result<()> {
        let (maintainer, latest_id) = (
            self.clone(),
            self.executor.snapshots.follower.get_known_latest(),
        );
        let list_groups = move || maintainer.list_due_groups(latest_id.map_or(0, |id| id.0));
        let mut groups = (tokio::task::spawn_blocking(list_groups).await).map_err(convert_error)?;
        groups.retain(|group| !running.values().any(|key| *key == group.key));
        let Some(latest_id) = latest_id.filter(|_| !groups.is_empty()) else {
            return Ok(());
        };
        let snapshot =
            (self.executor.snapshots.open_snapshot(latest_id).await).map_err(convert_error)?;
        let tables = Arc::new(list_stored_tables(
            &*snapshot.get_catalog().await.map_err(convert_error)?,
        ));
        for group in groups {
            let fill_count = running.values().filter(|key| key.is_incomplete).count();
            if !group.key.is_incomplete || fill_count < MAX_FILL_COUNT {
                let key = group.key.clone();
                let task = self.clone().prepare_group(
                    snapshot.clone(),
                    tables.clone(),
                    group,
                    ScanPriority::Background,
                );
                running.insert(tasks.spawn(task).id(), key);
            }
        }
        Ok(())
    }

    /// Also frees what is no longer needed.
    fn list_due_groups(&self, latest_id: u64) -> Vec<Group> {
        let now = get_current_instant();
        let templates = self.filler.store.limit_templates(now);
        let (mut maintained_count, mut pending_count) = (0, 0);
        for template in &templates {
            template.cells.remove_unused_edges(UNUSED_EDGE_TIMEOUT, now);
            let demand = template.demand.lock();
            maintained_count += u32::from(demand.is_maintained(now));
            pending_count += u32::from(demand.is_maintained(now) && demand.is_incomplete);
        }
        metrics::gauge!("pagelayer_query_maintained_templates").set(maintained_count);
        metrics::gauge!("pagelayer_query_fill_pending_templates").set(pending_count);
        let edge_bytes = templates
            .iter()
            .map(|template| template.cells.get_edge_bytes());
        metrics::gauge!("pagelayer_query_edge_bytes").set(edge_bytes.sum::<u64>() as f64);
        self.filler.enforce_capacity();
        self.list_groups(templates, |demand| is_due(demand, latest_id, now))
    }

    /// The group with the most requested template comes first.
    fn list_groups(
        &self,
        mut templates: Vec<Arc<Template>>,
        is_selected: impl Fn(&Demand) -> bool,
    ) -> Vec<Group> {
        let now = get_current_instant();
        templates.retain(|template| template.demand.lock().is_maintained(now));
        // The bits of a positive float are ordered like its value.
        templates.sort_by_cached_key(|template| !template.demand.lock().get_rate(now).to_bits());
        let (mut groups, mut indexes, mut edge_bytes) = (Vec::<Group>::new(), BTreeMap::new(), 0);
        for template in templates {
            let demand = template.demand.lock();
            edge_bytes += if demand.is_hot(now) {
                demand.edge_bytes
            } else {
                0
            };
            if !is_selected(&demand) {
                continue;
            }
            let key = GroupKey {
                table: template.key.table.clone(),
                settings: template.key.settings.clone(),
                is_incomplete: demand.is_incomplete,
            };
            drop(demand);
            let index = *indexes.entry(key.clone()).or_insert_with(|| {
                let templates = Vec::new();
                groups.push(Group { key, templates });
                groups.len() - 1
            });
            let keeps_edges = edge_bytes <= self.filler.store.capacity_bytes / EDGE_SHARE_DIVISOR;
            groups[index].templates.push((template, keeps_edges));
        }
        groups
    }

    /// Returns whether a scan has succeeded.
    async fn prepare_group(
        self: Arc<Self>,
        snapshot: Arc<Snapshot>,
        tables: Arc<StoredTables>,
        group: Group,
        priority: ScanPriority,
    ) -> bool {
        let (mut jobs, mut has_progress) = (Vec::new(), false);
        for (template, keeps_edges) in group.templates {
            match Job::new(
                &self.filler,
                &snapshot,
                &tables,
                template.clone(),
                keeps_edges,
                priority,
            )
            .await
            {
                Ok(job) => jobs.push(job),
                Err(error) => {
                    tracing::debug!(%error, "cannot maintain a template");
                    template
                        .demand
                        .lock()
                        .skip_snapshot(snapshot.id.0, get_current_instant());
                }
            }
        }
        let targets = Vec::from_iter(jobs.iter().map(|job| job.target.clone()));
        let max_round_count = match group.key.is_incomplete {
            true => MAX_FILL_ROUND_COUNT,
            false => MAX_ROUND_COUNT,
        };
        for round in 0.. {
            let is_current = priority == ScanPriority::Background
                || self.snapshot_id.load(Ordering::Relaxed) == snapshot.id.0;
            let may_claim = is_current && round < max_round_count;
            let claim_or_finish = move || {
                let mut edge_row_count = 0;
                let claims = Vec::from_iter(jobs.iter_mut().map(|job| {
                    let has_space = edge_row_count < MAX_ROUND_EDGE_ROW_COUNT;
                    let claims = job.claim_gaps(priority, may_claim && has_space);
                    edge_row_count += estimate_edge_rows(&claims);
                    claims
                }));
                if claims.iter().all(Vec::is_empty) {
                    jobs.into_iter().for_each(|job| job.finish_work(priority));
                    return None;
                }
                Some((jobs, claims))
            };
            let Ok(Some((remaining_jobs, claims))) =
                tokio::task::spawn_blocking(claim_or_finish).await
            else {
                break;
            };
            jobs = remaining_jobs;
            let results = self.filler.scan_claims(&targets, claims, priority).await;
            has_progress |= results.iter().all(Result::is_ok);
            for (job, result) in jobs.iter_mut().zip(results) {
                job.has_failed |= result.is_err();
            }
        }
        has_progress
    }
}
