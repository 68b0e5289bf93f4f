//! Identifies the process behind a request, which FUSE names only by its thread id.

use std::path::Path;

/// The thread id of every caller outside the mount's PID namespace.
pub const UNKNOWN_THREAD_ID: u32 = 0;

/// A process id with its start time, which tells it from a later process with the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ProcessId {
    pub pid: u32,
    pub start_ticks: u64,
}

impl ProcessId {
    pub fn from_thread_id(thread_id: u32) -> Option<Self> {
        let status = read_process_file(thread_id, "status")?;
        let field = status.lines().find_map(|line| line.strip_prefix("Tgid:"))?;
        let pid = field.trim().parse().ok()?;
        // The command name, in parentheses, may contain anything. Field 22 is the start time.
        let statistics = read_process_file(pid, "stat")?;
        let mut fields = statistics.rsplit_once(") ")?.1.split(' ');
        let start_ticks = fields.nth(19)?.parse().ok()?;
        Some(Self { pid, start_ticks })
    }

    /// Returns the name of its program, without the arguments, which may hold secrets.
    pub fn read_command(self) -> Option<String> {
        Some(read_process_file(self.pid, "comm")?.trim_end().to_owned())
    }

    pub fn is_running(self) -> bool {
        Self::from_thread_id(self.pid) == Some(self)
    }
}

fn read_process_file(thread_id: u32, name: &str) -> Option<String> {
    let bytes = std::fs::read(format!("/proc/{thread_id}/{name}")).ok()?;
    Some(String::from_utf8_lossy(&bytes).into_owned())
}

pub fn is_thread_running(thread_id: u32) -> bool {
    Path::new(&format!("/proc/{thread_id}")).exists()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_of_one_process_have_the_same_process_id() {
        let get_own_id = || ProcessId::from_thread_id(rustix::thread::gettid().as_raw_pid() as u32);
        let process = std::thread::spawn(get_own_id).join().unwrap().unwrap();
        assert_eq!(Some(process), get_own_id());
        assert_eq!(process.pid, std::process::id());
        assert!(process.is_running());
        let start_ticks = process.start_ticks + 1;
        assert!(
            !ProcessId {
                start_ticks,
                ..process
            }
            .is_running()
        );
        assert_eq!(ProcessId::from_thread_id(UNKNOWN_THREAD_ID), None);
    }
}
