//! The CPU priorities of engines (journal/query-service.md, journal/query-admission.md).

use std::sync::LazyLock;
use std::time::Duration;

use pagelayer_engine_client::EngineProcess;
use rustix::process::{RawPid, getpriority_process, setpriority_pgrp, setpriority_process};
use tokio::time::Instant;

use super::threads::{has_runnable_thread, list_thread_ids, read_cpu_time};

const LOWEST_PRIORITY: i32 = 19;
/// A thread gets a tenth of the weight of a normal one, so other programs cannot starve it.
const LOW_PRIORITY_INCREMENT: i32 = 10;
/// A third of the normal weight. Publications and first views wait for these scans.
const SCAN_PRIORITY_INCREMENT: i32 = 5;
const POLICY_INTERVAL: Duration = Duration::from_secs(1);
/// A bulk engine that gets less CPU time in a `POLICY_INTERVAL` may be starving.
const MIN_BULK_CPU_TIME: Duration = Duration::from_millis(400);
/// It is not if it has no runnable thread in this many samples, because it waits for a client or a page.
const MIN_BLOCKED_SAMPLE_COUNT: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EngineClass {
    Interactive,
    /// Computes partial results.
    Scan,
    /// Runs heavy work at a lower priority. The queries of one engine share DuckDB's worker threads
    /// and memory, so only a second process can isolate them.
    Bulk,
}

/// The service's nice value, if it may return to it: that takes `RLIMIT_NICE` or `CAP_SYS_NICE`.
static NORMAL_PRIORITY: LazyLock<Option<i32>> = LazyLock::new(|| {
    // Linux has a nice value for each thread.
    let probe = std::thread::Builder::new().spawn(|| {
        let priority = getpriority_process(None)?;
        setpriority_process(None, LOWEST_PRIORITY)?;
        setpriority_process(None, priority).map(|()| priority)
    });
    probe.ok()?.join().ok()?.ok()
});

pub fn can_change_priority() -> bool {
    NORMAL_PRIORITY.is_some()
}

/// Applies to the engine's threads, except one that is being created. A failure costs only time.
pub fn set_priority(engine: &EngineProcess, class: EngineClass, is_background: bool) {
    let priority = match class {
        EngineClass::Bulk => getpriority_process(None)
            .ok()
            .map(|priority| priority + LOW_PRIORITY_INCREMENT),
        EngineClass::Scan => getpriority_process(None)
            .ok()
            .map(|priority| priority + SCAN_PRIORITY_INCREMENT),
        EngineClass::Interactive if is_background => {
            NORMAL_PRIORITY.map(|priority| priority + LOW_PRIORITY_INCREMENT)
        }
        EngineClass::Interactive => *NORMAL_PRIORITY,
    };
    if let Some((group_id, priority)) = engine.get_id().zip(priority) {
        let _ = setpriority_pgrp(Some(group_id), priority);
    }
}

/// Gives the calling thread a bulk engine's nice value, and keeps it from preempting other threads.
pub fn lower_thread_priority() {
    let _ = rustix::process::nice(LOW_PRIORITY_INCREMENT);
    set_policy(rustix::thread::gettid().as_raw_pid(), libc::SCHED_BATCH);
}

/// Keeps the thread's nice value. A failure costs only time.
fn set_policy(thread_id: RawPid, policy: libc::c_int) {
    // SAFETY: `sched_param` holds only integers, and the call only reads it.
    unsafe { libc::sched_setscheduler(thread_id, policy, &std::mem::zeroed()) };
}

/// The scheduling policy of a bulk engine.
///
/// A nice value only limits a thread's share: a waking thread still waits for its time slice, or
/// queues on another core. Under `SCHED_IDLE` it is preempted at once, and its core counts as idle.
/// Other programs can starve it then, so it alternates with `SCHED_BATCH` on a saturated host.
pub struct BulkPolicy {
    policy: libc::c_int,
    interval_start: Instant,
    /// The engine's total at `interval_start`.
    cpu_time: Duration,
    /// Since `interval_start`.
    blocked_sample_count: u32,
}

impl BulkPolicy {
    pub fn new(now: Instant) -> Self {
        Self {
            policy: libc::SCHED_IDLE,
            interval_start: now,
            cpu_time: Duration::ZERO,
            blocked_sample_count: 0,
        }
    }

    fn choose_policy(
        &mut self,
        cpu_time: Duration,
        is_runnable: bool,
        now: Instant,
    ) -> libc::c_int {
        self.blocked_sample_count += u32::from(!is_runnable);
        if now - self.interval_start >= POLICY_INTERVAL {
            let is_starving = cpu_time < self.cpu_time + MIN_BULK_CPU_TIME
                && self.blocked_sample_count < MIN_BLOCKED_SAMPLE_COUNT;
            self.policy = match is_starving {
                true => libc::SCHED_BATCH,
                false => libc::SCHED_IDLE,
            };
            (
                self.interval_start,
                self.cpu_time,
                self.blocked_sample_count,
            ) = (now, cpu_time, 0);
        }
        self.policy
    }

    /// Call it several times a second.
    pub fn apply_policy(&mut self, engine: &EngineProcess) {
        let policy = match read_cpu_time(engine) {
            // Leaving `SCHED_IDLE` takes the same permission as lowering a nice value.
            Some(cpu_time) if can_change_priority() => {
                self.choose_policy(cpu_time, has_runnable_thread(engine), Instant::now())
            }
            _ => libc::SCHED_BATCH,
        };
        for thread_id in engine.get_id().into_iter().flat_map(list_thread_ids) {
            set_policy(thread_id, policy);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_starving_engine_leaves_the_idle_policy() {
        let (mut now, mut cpu_time) = (Instant::now(), Duration::ZERO);
        let mut policy = BulkPolicy::new(now);
        for (used_milliseconds, blocked_count, expected) in [
            (900, 0, libc::SCHED_IDLE),
            (20, 0, libc::SCHED_BATCH),
            (50, 2, libc::SCHED_BATCH),
            (400, 0, libc::SCHED_IDLE),
            (200, 3, libc::SCHED_IDLE),
            (20, 0, libc::SCHED_BATCH),
            (0, 10, libc::SCHED_IDLE),
        ] {
            cpu_time += Duration::from_millis(used_milliseconds);
            for index in 0..10 {
                now += POLICY_INTERVAL / 10;
                policy.choose_policy(cpu_time, index >= blocked_count, now);
            }
            assert_eq!(policy.policy, expected);
        }
    }
}
