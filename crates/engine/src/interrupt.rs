//! Delivers an interrupt to the call that it was meant for, and to no later one.

use std::sync::Arc;
use std::time::Duration;

use pagelayer_engine_protocol::types::{EngineError, EngineErrorKind, EngineResult};
use parking_lot::Mutex;

use crate::duckdb::InterruptHandle;
use crate::memory::data_limit::raise_data_limit;

/// DuckDB clears an interrupt when a statement starts, and one call can run several.
const REPEAT_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct CallState(Mutex<InterruptState>);

#[derive(Default)]
struct InterruptState {
    /// The number of the call in progress, if it may be interrupted.
    running_call: Option<u64>,
    last_interrupted_call: u64,
    is_repeating: bool,
    handle: Option<InterruptHandle>,
}

impl InterruptState {
    fn is_interrupted(&self) -> bool {
        self.running_call
            .is_some_and(|call_number| call_number <= self.last_interrupted_call)
    }
}

impl CallState {
    pub fn set_interrupt_handle(&self, handle: InterruptHandle) {
        self.0.lock().handle = Some(handle);
    }

    pub fn set_running_call(&self, call_number: Option<u64>) {
        self.0.lock().running_call = call_number;
    }

    /// Keeps interrupts from DuckDB during `work`. [`Self::check_interrupt`] reports them afterwards.
    pub fn run_uninterrupted<T>(&self, work: impl FnOnce() -> T) -> T {
        let handle = self.0.lock().handle.take();
        let result = work();
        self.0.lock().handle = handle;
        result
    }

    /// Releases the DuckDB connection, so that its transaction ends now.
    pub fn close(&self) {
        let handle = self.0.lock().handle.take();
        drop(handle);
    }

    pub fn check_interrupt(&self) -> EngineResult<()> {
        if self.0.lock().is_interrupted() {
            return Err(EngineError::new(
                EngineErrorKind::Interrupted,
                "the statement was interrupted",
            ));
        }
        Ok(())
    }

    pub fn interrupt_running_call(self: &Arc<Self>) {
        let running_call = self.0.lock().running_call;
        if let Some(call_number) = running_call {
            self.clone().interrupt(call_number);
        }
    }

    pub fn interrupt(self: Arc<Self>, call_number: u64) {
        let mut state = self.0.lock();
        state.last_interrupted_call = state.last_interrupted_call.max(call_number);
        if !state.is_interrupted() || std::mem::replace(&mut state.is_repeating, true) {
            return;
        }
        drop(state);
        raise_data_limit();
        let calls = self.clone();
        let thread = std::thread::Builder::new().spawn(move || {
            loop {
                let mut state = calls.0.lock();
                state.is_repeating = state.is_interrupted();
                if !state.is_repeating {
                    return;
                }
                state.handle.iter().for_each(InterruptHandle::interrupt);
                drop(state);
                std::thread::sleep(REPEAT_INTERVAL);
            }
        });
        if thread.is_err() {
            // The gateway repeats its interrupt.
            let mut state = self.0.lock();
            state.is_repeating = false;
            if state.is_interrupted() {
                state.handle.iter().for_each(InterruptHandle::interrupt);
            }
        }
    }
}
