//! The threads of a process, as `/proc` shows them. A process that has exited has none.

use std::time::Duration;

use pagelayer_engine_client::EngineProcess;
use rustix::process::{Pid, RawPid};

pub fn list_thread_ids(process_id: Pid) -> impl Iterator<Item = RawPid> {
    let entries = std::fs::read_dir(format!("/proc/{process_id}/task"));
    (entries.into_iter().flatten().flatten())
        .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

pub fn has_runnable_thread(engine: &EngineProcess) -> bool {
    count_runnable_threads(engine.get_id().as_slice(), 1) > 0
}

/// Counts the threads that run or wait for a core, up to `max_count`.
pub fn count_runnable_threads(process_ids: &[Pid], max_count: usize) -> usize {
    let paths = process_ids.iter().flat_map(|process_id| {
        list_thread_ids(*process_id)
            .map(move |thread_id| format!("/proc/{process_id}/task/{thread_id}/stat"))
    });
    // The state follows the thread's name, which is in parentheses.
    let is_runnable =
        |text: &String| (text.rsplit_once(") ")).is_some_and(|(_, fields)| fields.starts_with('R'));
    (paths.flat_map(std::fs::read_to_string).filter(is_runnable))
        .take(max_count)
        .count()
}

/// The user and system time of all threads. `None` once the process has exited.
pub fn read_cpu_time(engine: &EngineProcess) -> Option<Duration> {
    let (process_id, mut clock_id) = (engine.get_id()?.as_raw_pid(), 0);
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: each call writes only to its last argument, which is valid.
    let is_read = unsafe {
        libc::clock_getcpuclockid(process_id, &mut clock_id) == 0
            && libc::clock_gettime(clock_id, &mut time) == 0
    };
    is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}
