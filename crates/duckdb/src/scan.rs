//! The table functions that scan an [`Input`](super::Input) without copying it.

use std::ffi::c_void;
use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::array::{Array, RecordBatch, StructArray};
use arrow::datatypes::Schema;
use arrow::ffi::{FFI_ArrowArray, FFI_ArrowSchema};
use libduckdb_sys::v2::*;
use pagelayer_engine_protocol::types::{EngineError, EngineResult};

use super::error::report_result;
use super::input::{
    InputRows, PARALLEL_FUNCTION_NAME, Parts, REQUEST_FUNCTION_NAME, SERIAL_FUNCTION_NAME,
    find_input, find_request_input,
};
use super::{Connection, Owned};

const VECTOR_ROW_COUNT: u64 = 2048;

pub(super) fn register_functions(connection: &Connection) -> EngineResult<()> {
    register_function(connection, SERIAL_FUNCTION_NAME)?;
    register_function(connection, REQUEST_FUNCTION_NAME)?;
    register_function(connection, PARALLEL_FUNCTION_NAME)
}

fn register_function(connection: &Connection, name: &str) -> EngineResult<()> {
    let factory = connection.get_factory()?;
    // SAFETY: the handles outlive the calls, and registration copies the function.
    unsafe {
        let function = Owned::new(
            get!(duckdb_v2_table_function_create(factory))?,
            duckdb_v2_table_function_destroy,
        );
        let id_type = get!(duckdb_v2_factory_create_type_from_text(
            factory,
            &"BIGINT".into()
        ))?;
        let id_type = Owned::new(id_type, duckdb_v2_logical_type_destroy);
        let signature = get!(duckdb_v2_table_function_get_signature(function.handle))?;
        let kind =
            DUCKDB_V2_FUNCTION_PARAMETER_KIND::DUCKDB_V2_FUNCTION_PARAMETER_KIND_POSITIONAL_ONLY;
        call!(duckdb_v2_function_signature_add_parameter(
            signature,
            &"id".into(),
            id_type.handle,
            null_mut(),
            kind
        ))?;
        call!(duckdb_v2_table_function_set_name(
            function.handle,
            &name.into()
        ))?;
        call!(duckdb_v2_table_function_set_bind_callback(
            function.handle,
            Some(if name == REQUEST_FUNCTION_NAME {
                bind::<true>
            } else {
                bind::<false>
            })
        ))?;
        call!(duckdb_v2_table_function_set_init_global_callback(
            function.handle,
            Some(initialize_scan)
        ))?;
        call!(duckdb_v2_table_function_set_init_local_callback(
            function.handle,
            Some(initialize_thread)
        ))?;
        call!(duckdb_v2_table_function_set_exec_callback(
            function.handle,
            Some(produce_chunk)
        ))?;
        if name == PARALLEL_FUNCTION_NAME {
            call!(duckdb_v2_table_function_set_partition_data_callback(
                function.handle,
                Some(report_part_index)
            ))?;
        }
        call!(duckdb_v2_connection_register_table_function(
            connection.as_raw(),
            function.handle
        ))
    }
}

fn into_opaque<T: Send>(value: T) -> duckdb_v2_opaque {
    unsafe extern "C" fn destroy<T>(pointer: *mut c_void) {
        // SAFETY: DuckDB passes the pointer from `Box::into_raw` back once.
        drop(unsafe { Box::from_raw(pointer.cast::<T>()) });
    }
    duckdb_v2_opaque {
        ptr: Box::into_raw(Box::new(value)).cast(),
        destroy: Some(destroy::<T>),
        equals: None,
    }
}

struct Importer(Owned<_duckdb_v2_arrow_importer>);

impl Importer {
    /// # Safety
    /// `context` has a transaction and outlives the importer.
    unsafe fn create(context: duckdb_v2_context_handle, schema: &Schema) -> EngineResult<Self> {
        let mut schema = FFI_ArrowSchema::try_from(schema)?;
        // SAFETY: both types are the C data interface's `ArrowSchema`, and the importer is owned.
        unsafe {
            let importer = get!(duckdb_v2_arrow_importer_create(
                context,
                (&raw mut schema).cast(),
                VECTOR_ROW_COUNT
            ))?;
            Ok(Self(Owned::new(importer, duckdb_v2_arrow_importer_destroy)))
        }
    }

    fn append(&self, batch: &RecordBatch) -> EngineResult<()> {
        let mut array = FFI_ArrowArray::new(&StructArray::from(batch.clone()).into_data());
        // SAFETY: the array has the importer's schema. The importer takes it and clears `release`.
        unsafe {
            call!(duckdb_v2_arrow_importer_append(
                self.0.handle,
                (&raw mut array).cast(),
                true,
                true
            ))
        }
    }

    fn take_chunk(&self) -> EngineResult<Option<Owned<_duckdb_v2_data_chunk>>> {
        // SAFETY: the importer is alive, and the chunk is owned.
        unsafe {
            let chunk = get!(duckdb_v2_arrow_importer_next_chunk(self.0.handle))?;
            Ok((!chunk.is_null()).then(|| Owned::new(chunk, duckdb_v2_data_chunk_destroy)))
        }
    }
}

struct Scan {
    column_count: u64,
    parts: Parts,
    next_part_index: AtomicUsize,
}

struct ThreadScan {
    importer: Importer,
    part_index: usize,
    remaining_batches: std::vec::IntoIter<RecordBatch>,
}

unsafe extern "C" fn bind<const IS_REQUEST_INPUT: bool>(
    info: duckdb_v2_function_bind_info_handle,
    output: duckdb_v2_table_function_bind_info_handle,
    context: duckdb_v2_context_handle,
    error: *mut duckdb_v2_error_info_handle,
) {
    // SAFETY: DuckDB passes live handles. The schema owns the column types.
    let declare_columns = || unsafe {
        let id = Owned::new(
            get!(duckdb_v2_function_bind_get_arg_value(info, 0))?,
            duckdb_v2_value_destroy,
        );
        let id = get!(duckdb_v2_value_get_bigint(id.handle))?;
        let rows = if IS_REQUEST_INPUT {
            find_request_input(id)
        } else {
            find_input(id)
        };
        let rows =
            rows.ok_or_else(|| EngineError::invalid(format!("input {id} is not registered")))?;
        if IS_REQUEST_INPUT || rows.is_replaceable {
            // It decides the join order.
            let row_count = (rows.parts.lock())
                .iter()
                .flatten()
                .map(|batch| batch.num_rows() as u64)
                .sum();
            call!(duckdb_v2_table_function_bind_set_cardinality(
                output,
                row_count,
                !rows.is_replaceable
            ))?;
        }
        let importer = Importer::create(context, &rows.schema)?;
        let schema = Owned::new(
            get!(duckdb_v2_arrow_importer_get_schema(importer.0.handle))?,
            duckdb_v2_schema_destroy,
        );
        for index in 0..rows.schema.fields().len() as u64 {
            let column_type = get!(duckdb_v2_schema_get_field(
                schema.handle,
                index,
                &mut duckdb_v2_str::default()
            ))?;
            call!(duckdb_v2_table_function_bind_add_result_column(
                output,
                &(&format!("c{index}")).into(),
                column_type
            ))?;
        }
        call!(duckdb_v2_function_bind_set_bind_data(
            info,
            &mut into_opaque(rows)
        ))
    };
    // SAFETY: `error` is this callback's parameter.
    unsafe { report_result(error, declare_columns()) };
}

unsafe extern "C" fn initialize_scan(
    info: duckdb_v2_table_function_init_global_info_handle,
    _context: duckdb_v2_context_handle,
    error: *mut duckdb_v2_error_info_handle,
) {
    // SAFETY: the bind data is what `bind` stored.
    let store_scan = || unsafe {
        let rows = &*get!(duckdb_v2_table_function_init_global_get_bind_data(info))?
            .cast::<Arc<InputRows>>();
        let parts = rows.parts.lock().clone();
        call!(duckdb_v2_table_function_init_global_set_max_threads(
            info,
            parts.len().max(1) as u64
        ))?;
        let scan = Scan {
            column_count: rows.schema.fields().len() as u64,
            parts,
            next_part_index: AtomicUsize::new(0),
        };
        call!(duckdb_v2_table_function_init_global_set_global_state(
            info,
            &mut into_opaque(scan)
        ))
    };
    // SAFETY: `error` is this callback's parameter.
    unsafe { report_result(error, store_scan()) };
}

unsafe extern "C" fn initialize_thread(
    info: duckdb_v2_table_function_init_local_info_handle,
    context: duckdb_v2_context_handle,
    error: *mut duckdb_v2_error_info_handle,
) {
    // SAFETY: the bind data is what `bind` stored, and the context outlives its query.
    let store_importer = || unsafe {
        let rows = &*get!(duckdb_v2_table_function_init_local_get_bind_data(info))?
            .cast::<Arc<InputRows>>();
        let importer = Importer::create(context, &rows.schema)?;
        call!(duckdb_v2_table_function_init_local_set_local_state(
            info,
            &mut into_opaque(ThreadScan {
                importer,
                part_index: 0,
                remaining_batches: Vec::new().into_iter()
            })
        ))
    };
    // SAFETY: `error` is this callback's parameter.
    unsafe { report_result(error, store_importer()) };
}

unsafe extern "C" fn produce_chunk(
    info: duckdb_v2_table_function_exec_info_handle,
    _context: duckdb_v2_context_handle,
    error: *mut duckdb_v2_error_info_handle,
) {
    // SAFETY: the states are what the initializers stored. Both chunks have the declared columns,
    // and a referencing vector keeps the source's buffers alive.
    let fill_output = || unsafe {
        let scan = &*get!(duckdb_v2_table_function_exec_get_global_state(info))?.cast::<Scan>();
        let thread =
            &mut *get!(duckdb_v2_table_function_exec_get_local_state(info))?.cast::<ThreadScan>();
        let chunk = loop {
            if let Some(chunk) = thread.importer.take_chunk()? {
                break chunk;
            }
            if let Some(batch) = thread.remaining_batches.next() {
                thread.importer.append(&batch)?;
                continue;
            }
            let part_index = scan.next_part_index.fetch_add(1, Ordering::Relaxed);
            let Some(part) = scan.parts.get(part_index) else {
                return Ok(());
            };
            (thread.part_index, thread.remaining_batches) = (part_index, part.clone().into_iter());
        };
        let output = get!(duckdb_v2_table_function_exec_get_output_chunk(info))?;
        for index in 0..scan.column_count {
            let source = get!(duckdb_v2_data_chunk_get_vector(chunk.handle, index))?;
            call!(duckdb_v2_vector_reference(
                get!(duckdb_v2_data_chunk_get_vector(output, index))?,
                source
            ))?;
        }
        let row_count = get!(duckdb_v2_data_chunk_get_size(chunk.handle))?;
        call!(duckdb_v2_vector_set_size(
            get!(duckdb_v2_data_chunk_get_vector(output, 0))?,
            row_count
        ))
    };
    // SAFETY: `error` is this callback's parameter.
    unsafe { report_result(error, fill_output()) };
}

unsafe extern "C" fn report_part_index(
    info: duckdb_v2_table_function_partition_data_info_handle,
    _context: duckdb_v2_context_handle,
    error: *mut duckdb_v2_error_info_handle,
) {
    // SAFETY: the local state is what `initialize_thread` stored.
    let set_index = || unsafe {
        let thread = &*get!(duckdb_v2_table_function_partition_data_get_local_state(
            info
        ))?
        .cast::<ThreadScan>();
        call!(duckdb_v2_table_function_partition_data_set_batch_index(
            info,
            thread.part_index as u64
        ))
    };
    // SAFETY: `error` is this callback's parameter.
    unsafe { report_result(error, set_index()) };
}
