//! How an engine process has ended.

use std::fmt;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use pagelayer_engine_protocol::messages::{ERROR_EXIT_STATUS, HOST_FAILURE_EXIT_STATUS};
use rustix::process::Signal;

/// `None` if the status is unknown.
#[derive(Clone, Copy, Debug, Default)]
pub struct EngineExit(pub Option<ExitStatus>);

impl EngineExit {
    /// Whether the engine has reported an error of its own.
    pub fn is_reported_error(self) -> bool {
        self.0.and_then(|status| status.code()) == Some(ERROR_EXIT_STATUS)
    }

    pub fn is_host_failure(self) -> bool {
        self.0.and_then(|status| status.code()) == Some(HOST_FAILURE_EXIT_STATUS)
    }

    /// SIGKILL comes from an operator or from the kernel's out-of-memory killer, not from an input.
    pub fn is_kill(self) -> bool {
        self.has_signal(&[Signal::KILL])
    }

    pub fn is_fault(self) -> bool {
        self.has_signal(&[
            Signal::SEGV,
            Signal::ABORT,
            Signal::BUS,
            Signal::FPE,
            Signal::ILL,
        ])
    }

    fn has_signal(self, signals: &[Signal]) -> bool {
        let number = self.0.and_then(|status| status.signal());
        signals.iter().any(|signal| number == Some(signal.as_raw()))
    }
}

impl fmt::Display for EngineExit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(status) => write!(formatter, "the engine exited ({status})"),
            None => formatter.write_str("the engine exited"),
        }
    }
}
