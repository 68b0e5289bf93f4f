//! Prefixes each log line with the simulated time and the running host.

use std::cell::RefCell;

use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

thread_local! {
    static POSITION: RefCell<(String, u64)> = const { RefCell::new((String::new(), 0)) };
}

pub fn set_position(host_name: &str, now_ms: u64) {
    POSITION.with_borrow_mut(|(name, time_ms)| {
        host_name.clone_into(name);
        *time_ms = now_ms;
    });
}

struct PositionFormat;

impl FormatTime for PositionFormat {
    fn format_time(&self, writer: &mut Writer<'_>) -> std::fmt::Result {
        POSITION.with_borrow(|(name, time_ms)| write!(writer, "{time_ms:>6} ms {name:<10}"))
    }
}

pub fn enable_logging(filter: &str) {
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(filter))
        .with_timer(PositionFormat)
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
}
