//! Converts errors between DuckDB and the protocol. DuckDB's codes are coarse, so this module also
//! reads its messages. Callers decide by the resulting kind and cause.

use std::cell::Cell;

use libduckdb_sys::v2::DUCKDB_V2_ERROR::*;
use libduckdb_sys::v2::*;
use pagelayer_engine_protocol::types::{EngineError, EngineErrorKind, EngineResult, ErrorCause};

use super::{Owned, copy_string};

/// The beginnings of DuckDB's messages for a lack of memory or of spill space.
const ALLOCATION_ERRORS: [&str; 5] = [
    "could not allocate",
    "failed to allocate",
    "failed to pin",
    "failed to offload",
    "Allocation failure",
];

/// # Safety
/// `error_info` is null, or is owned by the caller and passes to this function.
pub(super) unsafe fn check_code(
    code: DUCKDB_V2_ERROR,
    error_info: duckdb_v2_error_info_handle,
) -> EngineResult<()> {
    if code == DUCKDB_V2_ERROR_NONE {
        return Ok(());
    }
    // SAFETY: the text is copied before its owner is destroyed.
    let message = unsafe {
        let error_info = Owned::new(error_info, duckdb_v2_error_info_destroy);
        let mut text = duckdb_v2_str::default();
        duckdb_v2_error_info_get_text(error_info.handle, &mut text);
        copy_string(text)
    };
    let error = EngineError {
        kind: classify_error(code, &message),
        cause: find_cause(&message),
        message,
    };
    if error.has_cause(ErrorCause::Crash) {
        CRASH_ERROR.set(Some(error.clone()));
    }
    Err(error)
}

thread_local! {
    static CRASH_ERROR: Cell<Option<EngineError>> = const { Cell::new(None) };
}

/// Returns the error with which DuckDB has blamed a call of this thread for its invalidation. The
/// calls that clean up after that one fail with [`ErrorCause::EarlierCrash`], and may hide it.
pub fn take_crash_error() -> Option<EngineError> {
    CRASH_ERROR.take()
}

fn find_cause(message: &str) -> Option<ErrorCause> {
    let (error_type, reason) = message.split_once(" Error: ")?;
    let has_allocation_error = || ALLOCATION_ERRORS.iter().any(|text| reason.contains(text));
    Some(match error_type {
        "Conversion" => ErrorCause::Conversion,
        "FATAL" if reason.contains("has been invalidated") => ErrorCause::EarlierCrash,
        "FATAL" if has_allocation_error() => ErrorCause::MemoryCrash,
        "IO" if reason.starts_with("Checkpoint failed") && has_allocation_error() => {
            ErrorCause::MemoryCrash
        }
        "FATAL" | "INTERNAL" => ErrorCause::Crash,
        "Catalog" if reason.starts_with("Cannot CHECKPOINT: an index") => ErrorCause::UnboundIndex,
        "Catalog" if reason.starts_with("Type with name") => ErrorCause::MissingType,
        "TransactionContext" if reason.starts_with("Failed to commit: ") => {
            ErrorCause::FailedCommit
        }
        "Out of Memory" if !reason.starts_with("Allocation failure") => ErrorCause::MemoryLimit,
        _ if reason.contains("no transaction is active") => ErrorCause::NoTransaction,
        _ if reason.ends_with("attached in read-only mode!") => ErrorCause::ReadOnly,
        _ => return None,
    })
}

/// Messages can quote a writer's values, so only their fixed beginnings decide that one is fatal.
fn classify_error(code: DUCKDB_V2_ERROR, message: &str) -> EngineErrorKind {
    let reason = message
        .split_once("Error: ")
        .map_or(message, |(_, reason)| reason);
    let reason = reason.strip_prefix("Failed to commit: ").unwrap_or(reason);
    let first_line = reason.lines().next().unwrap_or_default();
    let is_file_error = [
        "Could not write",
        "Could not read",
        "Could not fsync",
        "Could not truncate",
        "Cannot open file",
    ]
    .iter()
    .any(|prefix| reason.starts_with(prefix));
    let is_memory_error = (ALLOCATION_ERRORS.iter()).any(|prefix| reason.starts_with(prefix));
    let is_spill_error = first_line.contains("duckdb_temp_");
    match code {
        DUCKDB_V2_ERROR_RUNTIME_FATAL => EngineErrorKind::Fatal,
        DUCKDB_V2_ERROR_IO_GENERAL | DUCKDB_V2_ERROR_DATABASE_TRANSACTION if is_file_error => {
            if is_spill_error {
                EngineErrorKind::ResourceExhausted
            } else {
                EngineErrorKind::Fatal
            }
        }
        DUCKDB_V2_ERROR_RUNTIME_INTERRUPT => EngineErrorKind::Interrupted,
        DUCKDB_V2_ERROR_RESOURCE_OUT_OF_MEMORY => EngineErrorKind::ResourceExhausted,
        DUCKDB_V2_ERROR_CONFIGURATION_PERMISSION => EngineErrorKind::Denied,
        DUCKDB_V2_ERROR_DATABASE_CONSTRAINT => EngineErrorKind::Constraint,
        DUCKDB_V2_ERROR_DATABASE_TRANSACTION
            if reason.starts_with("Current transaction is aborted") =>
        {
            EngineErrorKind::Invalid
        }
        DUCKDB_V2_ERROR_DATABASE_TRANSACTION if is_memory_error => {
            EngineErrorKind::ResourceExhausted
        }
        // Also a key that a concurrent transaction committed first: a retry reports or merges it.
        DUCKDB_V2_ERROR_DATABASE_TRANSACTION => EngineErrorKind::Conflict,
        DUCKDB_V2_ERROR_DATABASE_CATALOG if first_line.contains("already exists") => {
            EngineErrorKind::AlreadyExists
        }
        DUCKDB_V2_ERROR_DATABASE_CATALOG if reason.starts_with("Table with name") => {
            EngineErrorKind::NotFound
        }
        _ => EngineErrorKind::Invalid,
    }
}

/// Reports the result of a callback to DuckDB.
///
/// # Safety
/// `slot` is the callback's error parameter.
pub(super) unsafe fn report_result(
    slot: *mut duckdb_v2_error_info_handle,
    result: EngineResult<()>,
) {
    let Err(error) = result else { return };
    let code = match error.kind {
        EngineErrorKind::Denied => DUCKDB_V2_ERROR_CONFIGURATION_PERMISSION,
        EngineErrorKind::ResourceExhausted => DUCKDB_V2_ERROR_RESOURCE_OUT_OF_MEMORY,
        _ => DUCKDB_V2_ERROR_INPUT_INVALID,
    };
    // SAFETY: DuckDB passes callbacks a slot that holds a live handle.
    unsafe {
        duckdb_v2_error_info_set_code(*slot, code);
        duckdb_v2_error_info_set_text(*slot, &(&error.message).into());
    }
}
