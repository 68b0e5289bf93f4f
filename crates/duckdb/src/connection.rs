//! Runs statements on a DuckDB connection.

use std::marker::PhantomData;
use std::ptr::{null, null_mut};
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::DataType;
use libduckdb_sys::v2::*;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::types::{EngineError, EngineResult, quote_string};

use super::error::report_result;
use super::interval_export::IntervalExport;
use super::result::Source;
use super::{BATCH_ROW_COUNT, Input, Instance, Owned, QueryResult, Signature, Statement, catalog};

struct SharedHandle(Owned<_duckdb_v2_connection>);

// SAFETY: only `InterruptHandle` uses it from a second thread, which DuckDB permits.
unsafe impl Sync for SharedHandle {}

pub struct Connection {
    shared: Arc<SharedHandle>,
    catalog: String,
    converts_results: bool,
    not_sync: PhantomData<std::cell::Cell<()>>,
}

#[derive(Clone)]
pub struct InterruptHandle(Arc<SharedHandle>);

impl InterruptHandle {
    /// Has no effect between statements.
    pub fn interrupt(&self) {
        // SAFETY: this function may be called from any thread while the connection is alive.
        unsafe { duckdb_v2_connection_interrupt(self.0.0.handle, null_mut()) };
    }
}

struct Value(Owned<_duckdb_v2_value>);

/// The values of one execution, by parameter name.
#[derive(Default)]
pub struct Parameters {
    names: Rc<[String]>,
    values: Vec<Value>,
}

impl Connection {
    pub(super) fn new(
        handle: Owned<_duckdb_v2_connection>,
        catalog: String,
        converts_results: bool,
    ) -> Self {
        Self {
            shared: Arc::new(SharedHandle(handle)),
            catalog,
            converts_results,
            not_sync: PhantomData,
        }
    }

    pub(super) fn as_raw(&self) -> duckdb_v2_connection_handle {
        self.shared.0.handle
    }

    pub(super) fn get_factory(&self) -> EngineResult<duckdb_v2_factory_handle> {
        // SAFETY: the connection is alive.
        unsafe { get!(duckdb_v2_connection_get_factory(self.as_raw())) }
    }

    pub(super) fn converts_results(&self) -> bool {
        self.converts_results
    }

    /// The name of the attached database.
    pub fn get_catalog(&self) -> &str {
        &self.catalog
    }

    pub fn get_interrupt_handle(&self) -> InterruptHandle {
        InterruptHandle(self.shared.clone())
    }

    /// Starts `statement`, which runs as its result is read. It may use only some of `parameters`.
    pub fn start(
        &self,
        statement: &Statement,
        parameters: &Parameters,
    ) -> EngineResult<QueryResult> {
        self.execute(statement, parameters, None)
    }

    /// Like `start`, for a client's statement: an INTERVAL that Arrow cannot hold is always an error.
    pub fn start_checked(
        &self,
        instance: &Instance,
        statement: &Statement,
        signature: Option<&Signature>,
        parameters: &Parameters,
    ) -> EngineResult<QueryResult> {
        if signature.is_some_and(|signature| !signature.may_return_interval()) {
            return self.start(statement, parameters);
        }
        // The exported types name the time zone.
        let sql = "SELECT system.main.current_setting('TimeZone')";
        let time_zone = quote_string(&self.query_value(sql, &[])?.unwrap_or_default());
        let context_connection = instance.connect()?;
        context_connection.run(&format!("SET SESSION TimeZone = {time_zone}"))?;
        self.execute(statement, parameters, Some(context_connection))
    }

    fn execute(
        &self,
        statement: &Statement,
        parameters: &Parameters,
        context_connection: Option<Connection>,
    ) -> EngineResult<QueryResult> {
        let parameter_names = statement.get_parameter_names()?;
        let mut values = Vec::new();
        for (index, name) in parameter_names.iter().enumerate() {
            let position = match parameters.names.get(index) {
                Some(other) if other == name => Some(index),
                _ => parameters
                    .names
                    .iter()
                    .position(|other| other.eq_ignore_ascii_case(name)),
            };
            let position = position
                .ok_or_else(|| EngineError::invalid(format!("parameter ${name} has no value")))?;
            values.push(&parameters.values[position]);
        }
        let names: Vec<duckdb_v2_str> = parameter_names.iter().map(Into::into).collect();
        let handles: Vec<_> = values.iter().map(|value| value.0.handle).collect();
        let (names, handles) = if values.is_empty() {
            (null(), null())
        } else {
            (names.as_ptr(), handles.as_ptr())
        };
        // SAFETY: both arrays have `values.len()` live elements, and the new handle is owned.
        let source = unsafe {
            let (connection, statement, count) =
                (self.as_raw(), statement.as_raw(), values.len() as u64);
            match context_connection {
                Some(context_connection) => {
                    let handle = get!(duckdb_v2_statement_execute(
                        connection, statement, names, handles, count
                    ))?;
                    let result = Owned::new(handle, duckdb_v2_result_destroy);
                    Source::Chunks(Box::new(IntervalExport::new(result, context_connection)))
                }
                None => {
                    let handle = get!(duckdb_v2_statement_execute_arrow(
                        connection,
                        statement,
                        names,
                        handles,
                        count,
                        BATCH_ROW_COUNT
                    ))?;
                    Source::Arrow(Owned::new(handle, duckdb_v2_arrow_result_destroy))
                }
            }
        };
        Ok(QueryResult::new(source, self.converts_results))
    }

    /// Runs the statements of `sql`, and returns the changed row count of the last.
    pub fn run(&self, sql: &str) -> EngineResult<u64> {
        let mut changed_row_count = 0;
        for statement in self.parse(sql)? {
            changed_row_count = self.start(&statement, &Parameters::default())?.drain()?;
        }
        Ok(changed_row_count)
    }

    pub fn query(&self, sql: &str) -> EngineResult<Rows> {
        self.start(&self.parse_one(sql)?, &Parameters::default())?
            .collect_rows()
    }

    /// Runs a query with text parameters, and returns its rows as text.
    pub fn query_text(
        &self,
        sql: &str,
        parameters: &[&str],
    ) -> EngineResult<Vec<Vec<Option<String>>>> {
        let factory = self.get_factory()?;
        let mut values = Vec::new();
        for &parameter in parameters {
            // SAFETY: the text outlives the call, and the new handle is owned.
            values.push(Value(unsafe {
                Owned::new(
                    get!(duckdb_v2_value_create_varchar(factory, &parameter.into()))?,
                    duckdb_v2_value_destroy,
                )
            }));
        }
        let parameters = Parameters {
            names: (1..=values.len())
                .map(|number| number.to_string())
                .collect(),
            values,
        };
        let mut rows = Vec::new();
        for batch in self
            .start(&self.parse_one(sql)?, &parameters)?
            .collect_rows()?
            .batches
        {
            let first_row_index = rows.len();
            rows.resize(first_row_index + batch.num_rows(), Vec::new());
            for column in batch.columns() {
                let column = arrow::compute::cast(column, &DataType::Utf8)?;
                for (row, text) in rows[first_row_index..]
                    .iter_mut()
                    .zip(column.as_string::<i32>())
                {
                    row.push(text.map(str::to_owned));
                }
            }
        }
        Ok(rows)
    }

    /// Like `query_text`, for a query with `N` columns. NULL becomes the empty string.
    pub fn query_strings<const N: usize>(
        &self,
        sql: &str,
        parameters: &[&str],
    ) -> EngineResult<Vec<[String; N]>> {
        let convert = |mut row: Vec<Option<String>>| {
            std::array::from_fn(|index| row[index].take().unwrap_or_default())
        };
        Ok(Vec::from_iter(
            self.query_text(sql, parameters)?.into_iter().map(convert),
        ))
    }

    /// The first value of a query's first row, as text. `None` if it is NULL or there is no row.
    pub fn query_value(&self, sql: &str, parameters: &[&str]) -> EngineResult<Option<String>> {
        Ok(self
            .query_text(sql, parameters)?
            .into_iter()
            .flatten()
            .next()
            .flatten())
    }

    pub fn has_rows(&self, sql: &str, parameters: &[&str]) -> EngineResult<bool> {
        Ok(!self.query_text(sql, parameters)?.is_empty())
    }

    /// Converts each row of `batch` to the parameters of `statement`, by position. Without a batch
    /// there is one execution without parameters.
    pub fn convert_parameters(
        &self,
        statement: &Statement,
        batch: Option<RecordBatch>,
    ) -> EngineResult<Vec<Parameters>> {
        let Some(batch) = batch.filter(|batch| batch.num_columns() > 0) else {
            return Ok(vec![Parameters::default()]);
        };
        let names: Rc<[String]> = statement.get_parameter_names()?.into();
        if names.len() != batch.num_columns() {
            return Err(EngineError::invalid(format!(
                "the statement has {} parameters, but {} values were bound",
                names.len(),
                batch.num_columns()
            )));
        }
        let column_count = batch.num_columns() as u64;
        let input = Input::register(batch.into())?;
        let statement = self.parse_one(&format!("FROM {}", input.to_sql()))?;
        let mut rows = Vec::new();
        // SAFETY: each vector is used while its chunk is alive, with indexes below the chunk's sizes.
        unsafe {
            let result = get!(duckdb_v2_statement_execute(
                self.as_raw(),
                statement.as_raw(),
                null(),
                null(),
                0
            ))?;
            let result = Owned::new(result, duckdb_v2_result_destroy);
            loop {
                let chunk = get!(duckdb_v2_result_fetch_chunk(result.handle))?;
                if chunk.is_null() {
                    return Ok(rows);
                }
                let chunk = Owned::new(chunk, duckdb_v2_data_chunk_destroy);
                for row_index in 0..get!(duckdb_v2_data_chunk_get_size(chunk.handle))? {
                    let mut row = Vec::new();
                    for column_index in 0..column_count {
                        let vector =
                            get!(duckdb_v2_data_chunk_get_vector(chunk.handle, column_index))?;
                        let value = get!(duckdb_v2_vector_get_value(vector, row_index))?;
                        row.push(Value(Owned::new(value, duckdb_v2_value_destroy)));
                    }
                    rows.push(Parameters {
                        names: names.clone(),
                        values: row,
                    });
                }
            }
        }
    }

    /// Makes `FROM 'path'` fail before DuckDB's own replacement scans open the file.
    pub fn deny_file_references(&self) -> EngineResult<()> {
        unsafe extern "C" fn deny_path(
            info: duckdb_v2_replacement_scan_info_handle,
            _context: duckdb_v2_context_handle,
            error: *mut duckdb_v2_error_info_handle,
        ) {
            // SAFETY: DuckDB passes live handles, and the name is owned.
            unsafe {
                let parts = get!(duckdb_v2_replacement_scan_get_name(info)).and_then(|name| {
                    catalog::get_name_parts(&Owned::new(name, duckdb_v2_qname_destroy))
                });
                let result = parts.and_then(|parts| match parts.iter().find(|part| part.contains(['/', '\\', '*'])) {
                    Some(path) => Err(EngineError::denied(format!(
                        "no table is named '{path}', and clients may not read the server's files"
                    ))),
                    None => Ok(()),
                });
                report_result(error, result);
            }
        }
        self.register_replacement_scan(Some(deny_path))
    }

    pub(super) fn register_replacement_scan(
        &self,
        callback: duckdb_v2_replacement_scan_callback_fn,
    ) -> EngineResult<()> {
        // SAFETY: the connection is alive, and registration copies the scan.
        unsafe {
            let scan = Owned::new(
                get!(duckdb_v2_replacement_scan_create(self.get_factory()?))?,
                duckdb_v2_replacement_scan_destroy,
            );
            call!(duckdb_v2_replacement_scan_set_callback(
                scan.handle,
                callback
            ))?;
            call!(duckdb_v2_connection_register_replacement_scan(
                self.as_raw(),
                scan.handle
            ))
        }
    }
}
