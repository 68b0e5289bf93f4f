//! Replaces the casts of TIMESTAMPTZ_NS in which DuckDB 2.0.1 ignores the session's time zone.
//!
//! Each becomes two of DuckDB's own casts, of which one applies the zone. That needs a connection, so
//! an index cannot use them.

use std::ptr::null_mut;

use libduckdb_sys::v2::*;
use pagelayer_engine_protocol::types::{EngineError, EngineResult};

use crate::error::report_result;
use crate::{Connection, Owned};

const TYPE_NAME: &str = "TIMESTAMPTZ_NS";
/// That of the replaced casts to the type, so that names bind to the same functions.
const IMPLICIT_CAST_COST: i64 = 124;
const EXPLICIT_CAST_COST: i64 = -1;

pub(super) fn register_casts(connection: &Connection) -> EngineResult<()> {
    for source in ["DATE", "TIMESTAMP", "TIMESTAMP_MS", "TIMESTAMP_S"] {
        register_cast(connection, source, TYPE_NAME, IMPLICIT_CAST_COST)?;
    }
    for target in ["TIMESTAMP_MS", "TIMESTAMP_S", "TIMETZ"] {
        register_cast(connection, TYPE_NAME, target, EXPLICIT_CAST_COST)?;
    }
    Ok(())
}

/// # Safety
/// `factory` is alive.
unsafe fn create_type(
    factory: duckdb_v2_factory_handle,
    name: &str,
) -> EngineResult<Owned<_duckdb_v2_logical_type>> {
    // SAFETY: the name outlives the call, and the new handle is owned.
    unsafe {
        let handle = get!(duckdb_v2_factory_create_type_from_text(
            factory,
            &name.into()
        ))?;
        Ok(Owned::new(handle, duckdb_v2_logical_type_destroy))
    }
}

fn register_cast(
    connection: &Connection,
    source_name: &str,
    target_name: &str,
    cost: i64,
) -> EngineResult<()> {
    let factory = connection.get_factory()?;
    // SAFETY: the handles outlive the calls, and registration copies the function.
    unsafe {
        let function = get!(duckdb_v2_cast_function_create(factory))?;
        let function = Owned::new(function, duckdb_v2_cast_function_destroy);
        let source = create_type(factory, source_name)?;
        let target = create_type(factory, target_name)?;
        call!(duckdb_v2_cast_function_set_source_type(
            function.handle,
            source.handle
        ))?;
        call!(duckdb_v2_cast_function_set_target_type(
            function.handle,
            target.handle
        ))?;
        call!(duckdb_v2_cast_function_set_implicit_cast_cost(
            function.handle,
            cost
        ))?;
        call!(duckdb_v2_cast_function_set_exec_callback(
            function.handle,
            Some(cast_vector)
        ))?;
        call!(duckdb_v2_connection_register_cast_function(
            connection.as_raw(),
            function.handle
        ))
    }
}

/// Casts the input to TIMESTAMPTZ, and that to the output's type.
unsafe extern "C" fn cast_vector(
    info: duckdb_v2_cast_function_exec_info_handle,
    context: duckdb_v2_context_handle,
    error: *mut duckdb_v2_error_info_handle,
) {
    // SAFETY: DuckDB passes live handles, and `chunk` owns the intermediate vector.
    let fill_output = || unsafe {
        if context.is_null() {
            return Err(EngineError::invalid(
                "this cast of a TIMESTAMPTZ_NS has no access to the time zone: cast the value to TIMESTAMPTZ first",
            ));
        }
        let factory = get!(duckdb_v2_context_get_factory(context))?;
        let input = get!(duckdb_v2_cast_function_exec_get_input(info))?;
        let output = get!(duckdb_v2_cast_function_exec_get_output(info))?;
        let mode = get!(duckdb_v2_cast_function_exec_get_mode(info))?;
        let intermediate_type = get!(duckdb_v2_factory_create_type_from_id(
            factory,
            DUCKDB_V2_LOGICAL_TYPE_ID::DUCKDB_V2_LOGICAL_TYPE_ID_TIMESTAMP_TZ,
            null_mut(),
            null_mut(),
            0
        ))?;
        let intermediate_type = Owned::new(intermediate_type, duckdb_v2_logical_type_destroy);
        let chunk = get!(duckdb_v2_data_chunk_create(
            factory,
            &intermediate_type.handle,
            1
        ))?;
        let chunk = Owned::new(chunk, duckdb_v2_data_chunk_destroy);
        let intermediate = get!(duckdb_v2_data_chunk_get_vector(chunk.handle, 0))?;
        let mut has_converted_all = true;
        for (source, target) in [(input, intermediate), (intermediate, output)] {
            let mut has_converted = false;
            call!(duckdb_v2_vector_cast(
                factory,
                source,
                target,
                mode,
                &mut has_converted,
                null_mut()
            ))?;
            has_converted_all &= has_converted;
        }
        // Only a TRY_CAST gets here after a failure, and it keeps the output with its NULLs.
        match has_converted_all {
            true => Ok(()),
            false => Err(EngineError::invalid(
                "Conversion Error: a value is out of the range of TIMESTAMPTZ_NS",
            )),
        }
    };
    // SAFETY: `error` is this callback's parameter.
    unsafe {
        match fill_output() {
            // DuckDB adds the prefix again.
            Err(ref failure)
                if let Some(reason) = failure.message.strip_prefix("Conversion Error: ") =>
            {
                duckdb_v2_error_info_set_code(
                    *error,
                    DUCKDB_V2_ERROR::DUCKDB_V2_ERROR_TYPE_CONVERSION,
                );
                duckdb_v2_error_info_set_text(*error, &reason.into());
            }
            result => report_result(error, result),
        }
    }
}
