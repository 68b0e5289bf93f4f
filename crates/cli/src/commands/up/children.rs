//! Starts, watches and stops the processes of a local cluster.

use std::fs::OpenOptions;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::Context;
use futures::future::{join_all, select_all};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tokio::process::{Child, Command};

use super::layout::ProcessLayout;

const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const CRASH_POINT_VARIABLE: &str = "PAGELAYER_CRASH_POINT_DIR";

struct RunningProcess {
    name: String,
    role: &'static str,
    child: Child,
}

pub struct Children {
    log_directory: PathBuf,
    running: Vec<RunningProcess>,
}

impl Children {
    pub fn new(log_directory: PathBuf) -> Self {
        Self {
            log_directory,
            running: Vec::new(),
        }
    }

    pub fn get_log_path(&self, name: &str) -> PathBuf {
        self.log_directory.join(format!("{name}.log"))
    }

    /// Starts `process` and sets its `pid`.
    pub fn spawn(&mut self, process: &mut ProcessLayout) -> anyhow::Result<()> {
        let log_file = OpenOptions::new()
            .create(true)
            .append(true)
            .open(self.get_log_path(&process.name))?;
        let mut command = Command::new(&process.command[0]);
        // In its own process group, a child does not get the terminal's SIGINT, so `stop` sets the order.
        command
            .args(&process.command[1..])
            .stdin(Stdio::null())
            .stdout(log_file.try_clone()?)
            .stderr(log_file)
            .process_group(0);
        if let Some(directory) = std::env::var_os(CRASH_POINT_VARIABLE) {
            command.env(
                CRASH_POINT_VARIABLE,
                Path::new(&directory).join(&process.name),
            );
        }
        // SAFETY: the closure makes one system call and touches no shared state.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::TERM))?)) };
        let child = command
            .spawn()
            .with_context(|| format!("cannot start {}", process.name))?;
        process.pid = child.id().context("a new child has a pid")?;
        self.running.push(RunningProcess {
            name: process.name.clone(),
            role: process.role,
            child,
        });
        Ok(())
    }

    /// Returns the name and status of the next process that exits.
    pub async fn wait_for_exit(&mut self) -> anyhow::Result<(String, ExitStatus)> {
        if self.running.is_empty() {
            return std::future::pending().await;
        }
        let (status, index, _) = select_all(
            self.running
                .iter_mut()
                .map(|process| Box::pin(process.child.wait())),
        )
        .await;
        Ok((self.running.remove(index).name, status?))
    }

    /// Stops each role before the roles that it depends on.
    pub async fn stop(&mut self) {
        for roles in [
            &["query"][..],
            &["mount", "gateway"],
            &["storage"],
            &["metadata"],
        ] {
            let processes = self
                .running
                .iter_mut()
                .filter(|process| roles.contains(&process.role));
            join_all(processes.map(|process| stop_process(&mut process.child))).await;
        }
    }
}

async fn stop_process(child: &mut Child) {
    if let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid as i32)) {
        // These fail only if the child has exited. SIGCONT lets a stopped child handle SIGTERM.
        let _ = kill_process(pid, Signal::TERM);
        let _ = kill_process(pid, Signal::CONT);
    }
    if tokio::time::timeout(STOP_TIMEOUT, child.wait())
        .await
        .is_err()
    {
        let _ = child.kill().await;
    }
}
