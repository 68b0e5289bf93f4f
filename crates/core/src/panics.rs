//! A panic aborts the process, except inside [`contain_panic`].
//!
//! A panicked task would leave a process that holds its lease and makes no progress. But a panic
//! in the parsing or conversion of one request's data must fail only that request.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

#[derive(Debug, thiserror::Error)]
#[error("an internal error occurred while processing the request's data: {0}")]
pub struct ContainedPanic(String);

/// Each program calls it first.
pub fn install_abort_hook() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        if !IS_CONTAINED.get() {
            std::process::abort();
        }
    }));
}

/// `function` must change no state that outlives its request.
pub fn contain_panic<T>(function: impl FnOnce() -> T) -> Result<T, ContainedPanic> {
    let was_contained = IS_CONTAINED.replace(true);
    let result = catch_unwind(AssertUnwindSafe(function));
    IS_CONTAINED.set(was_contained);
    result.map_err(|payload| {
        let message = (payload.downcast_ref::<String>().map(String::as_str))
            .or(payload.downcast_ref::<&str>().copied());
        ContainedPanic(message.unwrap_or("unknown cause").to_owned())
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    const CHILD_VARIABLE: &str = "PAGELAYER_PANIC_TEST_CHILD";

    /// The hook is global, so the test runs itself in a child process.
    #[test]
    fn only_uncontained_panic_aborts() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            install_abort_hook();
            let error = contain_panic(|| panic!("index {}", 7)).unwrap_err();
            println!("{error}");
            let _ = std::thread::spawn(|| panic!("in another thread")).join();
            return;
        }
        let output = Command::new(std::env::current_exe().unwrap())
            .args(["only_uncontained_panic_aborts", "--nocapture"])
            .env(CHILD_VARIABLE, "1")
            .output()
            .unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("data: index 7"));
        assert_eq!(output.status.signal(), Some(libc::SIGABRT));
    }
}
