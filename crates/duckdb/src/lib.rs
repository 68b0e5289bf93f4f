//! A safe wrapper around the parts of DuckDB's C API, version 2, that the engine uses. All of the
//! engine's calls into DuckDB are in this crate.

/// Calls a C API function, whose last parameter receives the error, and returns an `EngineResult`.
macro_rules! call {
    ($function:ident($($argument:expr),* $(,)?)) => {{
        let mut error_info = std::ptr::null_mut();
        let code = libduckdb_sys::v2::$function($($argument,)* &mut error_info);
        $crate::error::check_code(code, error_info)
    }};
}

/// Like `call!`, for a function with one output parameter before the error, and returns that.
macro_rules! get {
    ($function:ident($($argument:expr),* $(,)?)) => {{
        let mut output = std::mem::MaybeUninit::zeroed();
        call!($function($($argument,)* output.as_mut_ptr())).map(|()| output.assume_init())
    }};
}

pub mod cast;
mod catalog;
mod connection;
mod constraints;
mod error;
mod exported_schema;
mod input;
mod input_checks;
mod instance;
mod interval_export;
pub mod map_extensions;
mod normalize;
mod prepared;
mod resolved_type;
mod result;
mod scan;
mod statement;
mod zoned_nanoseconds;

use std::path::Path;

use pagelayer_engine_protocol::types::{EngineError, EngineResult};

pub use catalog::TypedName;
pub use connection::{Connection, InterruptHandle, Parameters};
pub use error::take_crash_error;
pub use input::{Input, set_request_inputs, set_thread_inputs};
pub use instance::Instance;
use libduckdb_sys::v2::{DUCKDB_V2_ERROR, duckdb_v2_str};
pub use normalize::{convert_rows, normalize_rows};
pub use prepared::PreparedQuery;
pub use resolved_type::{ResolvedType, TypeId};
pub use result::QueryResult;
pub use statement::{Signature, Statement, StatementType, Token, TokenType};

/// The rows in each Arrow batch of a result.
const BATCH_ROW_COUNT: u64 = 8192;

/// How far the threads of a query may run ahead of the caller that fetches its rows.
pub const STREAMING_SETTING: &str = "max_streaming_buffer_size";

pub fn convert_path(path: &Path) -> EngineResult<&str> {
    path.to_str()
        .ok_or_else(|| EngineError::invalid(format!("path {} is not UTF-8", path.display())))
}

/// A handle that is destroyed on drop.
struct Owned<T> {
    handle: *mut T,
    destroy: unsafe extern "C" fn(*mut *mut T) -> DUCKDB_V2_ERROR,
}

impl<T> Owned<T> {
    /// # Safety
    /// The caller owns `handle`, and `destroy` is its destructor.
    unsafe fn new(
        handle: *mut T,
        destroy: unsafe extern "C" fn(*mut *mut T) -> DUCKDB_V2_ERROR,
    ) -> Self {
        Self { handle, destroy }
    }
}

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        // SAFETY: the contract of `new`.
        unsafe { (self.destroy)(&mut self.handle) };
    }
}

// SAFETY: no DuckDB handle is bound to the thread that created it.
unsafe impl<T> Send for Owned<T> {}

/// # Safety
/// The owner of `view` is alive.
unsafe fn copy_string(view: duckdb_v2_str) -> String {
    if view.len == 0 {
        return String::new();
    }
    // SAFETY: a non-empty view points to `len` bytes.
    let bytes = unsafe { std::slice::from_raw_parts(view.ptr.cast(), view.len as usize) };
    String::from_utf8_lossy(bytes).into_owned()
}
