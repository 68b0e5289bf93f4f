//! A table function through which the engine's own SQL scans Arrow batches without copying them.

use std::collections::BTreeMap;
use std::ffi::c_void;
use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering};

use arrow::array::{Array, RecordBatch, StructArray};
use arrow::datatypes::Schema;
use arrow::ffi::{FFI_ArrowArray, FFI_ArrowSchema};
use libduckdb_sys::v2::*;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::types::{EngineError, EngineResult};
use parking_lot::Mutex;

use super::error::report_result;
use super::{Connection, Owned};
use crate::normalize::normalize_rows;

const FUNCTION_NAME: &str = "pagelayer_input";
const VECTOR_ROW_COUNT: u64 = 2048;

static INPUTS: Mutex<BTreeMap<i64, Arc<Rows>>> = Mutex::new(BTreeMap::new());
static NEXT_INPUT_ID: AtomicI64 = AtomicI64::new(0);

/// Rows that SQL can scan until this is dropped. The columns are named `c0`, `c1` and so on.
pub struct Input(i64);

impl Input {
    pub fn register(rows: Rows) -> EngineResult<Self> {
        if rows.schema.fields().is_empty() {
            return Err(EngineError::invalid("the input has no columns"));
        }
        let id = NEXT_INPUT_ID.fetch_add(1, Ordering::Relaxed);
        let rows = Arc::new(normalize_rows(rows)?);
        INPUTS.lock().insert(id, rows);
        Ok(Self(id))
    }

    pub fn to_sql(&self) -> String {
        format!("system.main.{FUNCTION_NAME}({})", self.0)
    }
}

impl Drop for Input {
    fn drop(&mut self) {
        let rows = INPUTS.lock().remove(&self.0);
        drop(rows);
    }
}

pub(super) fn register_function(connection: &Connection) -> EngineResult<()> {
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
            &FUNCTION_NAME.into()
        ))?;
        call!(duckdb_v2_table_function_set_bind_callback(
            function.handle,
            Some(bind)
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
    rows: Arc<Rows>,
    next_batch_index: AtomicUsize,
}

unsafe extern "C" fn bind(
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
        let rows = INPUTS.lock().get(&id).cloned();
        let rows =
            rows.ok_or_else(|| EngineError::invalid(format!("input {id} is not registered")))?;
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
        let rows =
            &*get!(duckdb_v2_table_function_init_global_get_bind_data(info))?.cast::<Arc<Rows>>();
        let scan = Scan {
            rows: rows.clone(),
            next_batch_index: AtomicUsize::new(0),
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
        let rows =
            &*get!(duckdb_v2_table_function_init_local_get_bind_data(info))?.cast::<Arc<Rows>>();
        let importer = Importer::create(context, &rows.schema)?;
        call!(duckdb_v2_table_function_init_local_set_local_state(
            info,
            &mut into_opaque(importer)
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
        let importer =
            &*get!(duckdb_v2_table_function_exec_get_local_state(info))?.cast::<Importer>();
        let chunk = loop {
            if let Some(chunk) = importer.take_chunk()? {
                break chunk;
            }
            match scan
                .rows
                .batches
                .get(scan.next_batch_index.fetch_add(1, Ordering::Relaxed))
            {
                Some(batch) if batch.num_rows() > 0 => importer.append(batch)?,
                Some(_) => {}
                None => return Ok(()),
            }
        };
        let output = get!(duckdb_v2_table_function_exec_get_output_chunk(info))?;
        for index in 0..scan.rows.schema.fields().len() as u64 {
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
