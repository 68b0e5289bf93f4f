//! Runs futures in tasks of their own.

use std::task::{Context, Waker};

use tokio::runtime::Handle;
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;

/// Starts `work` on another core. Dropping the result cancels it.
pub fn run_in_task<T: Send + 'static, E: From<JoinError> + Send + 'static>(
    work: impl Future<Output = Result<T, E>> + Send + 'static,
) -> impl Future<Output = Result<T, E>> {
    let task = AbortOnDropHandle::new(tokio::spawn(work));
    async { task.await? }
}

/// Polls `operation` on this thread, and moves it to `runtime` only if it has to wait. It is for
/// threads outside the runtime, such as those of a FUSE server.
pub fn poll_or_spawn(runtime: &Handle, operation: impl Future<Output = ()> + Send + 'static) {
    let _runtime_guard = runtime.enter();
    let mut operation = Box::pin(operation);
    let mut context = Context::from_waker(Waker::noop());
    if operation.as_mut().poll(&mut context).is_pending() {
        runtime.spawn(operation);
    }
}
