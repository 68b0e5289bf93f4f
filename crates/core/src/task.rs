//! Runs futures for threads outside the runtime, such as those of a FUSE server.

use std::task::{Context, Waker};

use tokio::runtime::Handle;

/// Polls `operation` on this thread, and moves it to `runtime` only if it has to wait.
pub fn poll_or_spawn(runtime: &Handle, operation: impl Future<Output = ()> + Send + 'static) {
    let _runtime_guard = runtime.enter();
    let mut operation = Box::pin(operation);
    let mut context = Context::from_waker(Waker::noop());
    if operation.as_mut().poll(&mut context).is_pending() {
        runtime.spawn(operation);
    }
}
