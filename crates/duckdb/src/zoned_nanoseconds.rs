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
        register_cast::<false>(connection, source, TYPE_NAME, IMPLICIT_CAST_COST)?;
    }
    for target in ["TIMESTAMP_MS", "TIMESTAMP_S"] {
        register_cast::<true>(connection, TYPE_NAME, target, EXPLICIT_CAST_COST)?;
    }
    register_cast::<false>(connection, TYPE_NAME, "TIMETZ", EXPLICIT_CAST_COST)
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

fn register_cast<const ROUNDS_TO_ODD: bool>(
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
            Some(cast_vector::<ROUNDS_TO_ODD>)
        ))?;
        call!(duckdb_v2_connection_register_cast_function(
            connection.as_raw(),
            function.handle
        ))
    }
}

/// Replaces each rounded value in `microseconds` with the odd one of the two that enclose the value
/// in `nanoseconds`. That is never a midpoint of a coarser unit, so a second rounding is exact.
///
/// # Safety
/// The handles are alive. `microseconds` is the result of a cast of `nanoseconds` to TIMESTAMPTZ.
unsafe fn round_to_odd(
    factory: duckdb_v2_factory_handle,
    nanoseconds: duckdb_v2_vector_handle,
    microseconds: duckdb_v2_vector_handle,
) -> EngineResult<()> {
    // SAFETY: both types are stored as i64, and both vectors have at least `row_count` flat values.
    unsafe {
        let input_type = get!(duckdb_v2_vector_get_logical_type(nanoseconds))?;
        let input_type = Owned::new(input_type, duckdb_v2_logical_type_destroy);
        let chunk = get!(duckdb_v2_data_chunk_create(factory, &input_type.handle, 1))?;
        let chunk = Owned::new(chunk, duckdb_v2_data_chunk_destroy);
        let flat_input = get!(duckdb_v2_data_chunk_get_vector(chunk.handle, 0))?;
        call!(duckdb_v2_vector_reference(flat_input, nanoseconds))?;
        call!(duckdb_v2_vector_flatten(flat_input))?;
        let mut row_count = get!(duckdb_v2_vector_get_size(flat_input))? as usize;
        match get!(duckdb_v2_vector_get_vector_type(microseconds))? {
            DUCKDB_V2_VECTOR_TYPE::DUCKDB_V2_VECTOR_TYPE_CONSTANT => row_count = row_count.min(1),
            _ => call!(duckdb_v2_vector_flatten(microseconds))?,
        }
        let inputs = get!(duckdb_v2_vector_get_data_mutable(flat_input))?.cast::<i64>();
        let outputs = get!(duckdb_v2_vector_get_data_mutable(microseconds))?.cast::<i64>();
        for index in 0..row_count {
            let value = inputs.add(index).read();
            let is_infinite = value.unsigned_abs() == i64::MAX as u64;
            if value % 1000 != 0 && !is_infinite {
                outputs.add(index).write(value.div_euclid(1000) | 1);
            }
        }
    }
    Ok(())
}

/// Casts the input to TIMESTAMPTZ, and that to the output's type.
unsafe extern "C" fn cast_vector<const ROUNDS_TO_ODD: bool>(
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
            if ROUNDS_TO_ODD && target == intermediate {
                round_to_odd(factory, input, intermediate)?;
            }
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
