//! Scans the gaps of a request's window. No two requests scan the same row group for one template,
//! and a scan also serves the other templates whose requests wait for its row groups.

use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use pagelayer_analysis::{Result, TimeSet, Unsupported};
use pagelayer_reuse::{Claim, Cover, Gap};
use parking_lot::Mutex;

use super::filling::{Filler, MAX_ROUND_EDGE_ROW_COUNT, Target, estimate_edge_rows};
use crate::scans::ScanPriority;
use crate::statements::get_current_instant;

/// The other panels of a dashboard arrive meanwhile.
const BATCHING_DELAY: Duration = Duration::from_millis(1);
/// A request with more gaps waits for its turn, but not for long: another template can be costly.
const MAX_UNORDERED_GAP_COUNT: usize = 8;
const TURN_TIMEOUT: Duration = Duration::from_secs(2);
/// The templates that one request scans for.
const MAX_TARGET_COUNT: usize = 32;
/// A request stops after this many scans of each row group in its window, because eviction undoes them.
const MAX_SCAN_COUNT: u64 = 3;
/// In addition, it may scan this many rows, for the edges.
const MAX_EDGE_SCAN_ROW_COUNT: u64 = 64 << 20;

struct Waiter {
    target: Arc<Target>,
    window: TimeSet,
    /// Shared by the waiters that can share scans. Held during a large one, so that they advance together.
    turn: Arc<tokio::sync::Mutex<()>>,
}

fn can_share_scans(left: &Target, right: &Target) -> bool {
    let (left_key, right_key) = (&left.template.key, &right.template.key);
    left.snapshot.id == right.snapshot.id
        && left_key.table == right_key.table
        && left_key.settings == right_key.settings
}

#[derive(Default)]
pub struct WaitingRequests(Mutex<Vec<Weak<Waiter>>>);

impl WaitingRequests {
    /// Returns a cover without gaps. If the future is dropped, the background fills a recurring template.
    pub async fn fill_window(
        &self,
        filler: &Arc<Filler>,
        target: &Arc<Target>,
        window: &TimeSet,
    ) -> Result<Cover> {
        let (template, tables) = (&target.template, &target.tables);
        let check_suspension = || {
            let demand = template.demand.lock();
            (demand.check_suspension(get_current_instant()))
                .map_err(|reason| Unsupported(reason.to_owned()))
        };
        check_suspension()?;
        let _pin = template.cells.pin_entries();
        let waiter = self.add_waiter(target, window);
        tokio::time::sleep(BATCHING_DELAY).await;
        let row_count: u64 = (tables.iter())
            .map(|table| table.tree.count_rows(window.get_hull(), u64::MAX))
            .sum();
        let mut row_budget = MAX_SCAN_COUNT * row_count + MAX_EDGE_SCAN_ROW_COUNT;
        let was_incomplete = template.demand.lock().is_incomplete;
        let mut turn = None;
        loop {
            let mut claim_end = pin!(template.cells.claim_end.notified());
            claim_end.as_mut().enable();
            let cover = template
                .cells
                .cover_window(tables, window, get_current_instant());
            if cover.gaps.is_empty() {
                template.demand.lock().is_incomplete &= was_incomplete;
                return Ok(cover);
            }
            check_suspension()?;
            template.demand.lock().is_incomplete |= !cover.gaps.iter().all(Gap::is_edge);
            let leaf_count = cover.gaps.iter().filter(|gap| !gap.is_edge()).count();
            let turn_guard = turn.take();
            if turn_guard.is_none()
                && leaf_count > MAX_UNORDERED_GAP_COUNT
                && template.cells.has_partials()
            {
                // The scans of others fill gaps meanwhile.
                turn = Some(tokio::time::timeout(TURN_TIMEOUT, waiter.turn.lock()).await);
                continue;
            }
            let claims = template.cells.claim_gaps(tables, cover.gaps, false);
            if claims.is_empty() {
                drop(turn_guard);
                // Without any claim, a scan has just ended.
                if template.cells.has_foreground_claims() {
                    claim_end.await;
                }
                continue;
            }
            let claimed_row_count: u64 = claims.iter().map(|claim| claim.gap.get_row_count()).sum();
            let create_error = || {
                Unsupported(
                    "its partial results are evicted faster than they are computed".to_owned(),
                )
            };
            row_budget = (row_budget
                .checked_sub(claimed_row_count)
                .ok_or_else(create_error))
            .inspect_err(|reason| {
                template
                    .demand
                    .lock()
                    .record_failure(reason.0.clone(), get_current_instant())
            })?;
            let (targets, claims) = self.add_other_claims(target, claims);
            let results = filler
                .scan_claims(&targets, claims, ScanPriority::Request)
                .await;
            results.into_iter().next().transpose()?;
        }
    }

    fn add_waiter(&self, target: &Arc<Target>, window: &TimeSet) -> Arc<Waiter> {
        let mut waiters = self.0.lock();
        waiters.retain(|waiter| waiter.strong_count() > 0);
        let peer = (waiters.iter().filter_map(Weak::upgrade))
            .find(|other| can_share_scans(target, &other.target));
        let waiter = Arc::new(Waiter {
            target: target.clone(),
            window: window.clone(),
            turn: peer.map_or_else(Arc::default, |peer| peer.turn.clone()),
        });
        waiters.push(Arc::downgrade(&waiter));
        waiter
    }

    /// Returns `target` and `claims` first, and then what other requests lack in the same row groups.
    fn add_other_claims(
        &self,
        target: &Arc<Target>,
        claims: Vec<Claim>,
    ) -> (Vec<Arc<Target>>, Vec<Vec<Claim>>) {
        let now = get_current_instant();
        let get_position = |target: &Target, gap: &Gap| {
            (target.tables[gap.table_index].table.clone(), gap.row_group)
        };
        let mut positions =
            Vec::from_iter(claims.iter().map(|claim| get_position(target, &claim.gap)));
        positions.sort();
        let (mut targets, mut claims) = (vec![target.clone()], vec![claims]);
        let waiters = Vec::from_iter(self.0.lock().iter().filter_map(Weak::upgrade));
        for Waiter {
            target: other,
            window,
            ..
        } in waiters.iter().map(|waiter| &**waiter)
        {
            let template = &other.template;
            if targets.len() < MAX_TARGET_COUNT
                && claims
                    .iter()
                    .map(|claims| estimate_edge_rows(claims))
                    .sum::<u64>()
                    < MAX_ROUND_EDGE_ROW_COUNT
                && can_share_scans(target, other)
                && !targets
                    .iter()
                    .any(|target| Arc::ptr_eq(&target.template, template))
                && template.demand.lock().check_suspension(now).is_ok()
            {
                let mut gaps = template.cells.cover_window(&other.tables, window, now).gaps;
                gaps.retain(|gap| positions.binary_search(&get_position(other, gap)).is_ok());
                claims.push(template.cells.claim_gaps(&other.tables, gaps, false));
                targets.push(other.clone());
            }
        }
        (targets, claims)
    }
}
