//! A query that is planned once, and whose inputs are replaced for each execution.

use std::ptr::null;

use libduckdb_sys::v2::*;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::types::{EngineError, EngineResult};

use super::input::with_thread_inputs;
use super::result::Source;
use super::{
    BATCH_ROW_COUNT, Connection, Input, InterruptHandle, Owned, QueryResult, Signature,
    StatementType,
};

/// It has a connection of its own, so any thread can run it.
pub struct PreparedQuery {
    handle: Owned<_duckdb_v2_prepared_statement>,
    connection: Connection,
    inputs: Vec<Input>,
    pub signature: Signature,
}

impl PreparedQuery {
    /// `sql` reads its inputs by the ids -1, -2 and so on. The rows of `inputs` give only their
    /// types, and the estimates for the join order.
    pub fn new(connection: Connection, sql: &str, inputs: &[Rows]) -> EngineResult<Self> {
        let inputs = inputs.iter().cloned().map(Input::register_replaceable);
        let mut inputs = EngineResult::<Vec<_>>::from_iter(inputs)?;
        let statement = connection.parse_one(sql)?;
        if statement.get_type()? != StatementType::DUCKDB_V2_STATEMENT_TYPE_SELECT {
            return Err(EngineError::invalid("a prepared query must be a SELECT"));
        }
        let (handle, signature) = with_thread_inputs(&mut inputs, || {
            let signature = (connection.bind(&statement)?)
                .ok_or_else(|| EngineError::invalid("the query has no result types"))?;
            // SAFETY: both handles are alive, and the new one is owned.
            let handle = unsafe {
                let handle = get!(duckdb_v2_prepared_statement_create(
                    connection.as_raw(),
                    statement.as_raw(),
                    false
                ))?;
                Owned::new(handle, duckdb_v2_prepared_statement_destroy)
            };
            EngineResult::Ok((handle, signature))
        })?;
        Ok(Self {
            handle,
            connection,
            inputs,
            signature,
        })
    }

    /// Whether its results need the check of [`Connection::start_checked`], which it lacks.
    pub fn may_return_interval(&self) -> bool {
        self.signature.may_return_interval()
    }

    pub fn get_interrupt_handle(&self) -> InterruptHandle {
        self.connection.get_interrupt_handle()
    }

    /// Fails unless `inputs` have the types that it was prepared with. The previous result must have
    /// been dropped.
    pub fn start(&mut self, inputs: Vec<Rows>) -> EngineResult<QueryResult> {
        if inputs.len() != self.inputs.len() {
            return Err(EngineError::invalid(format!(
                "the prepared query has {} inputs, but got {}",
                self.inputs.len(),
                inputs.len()
            )));
        }
        for (input, rows) in self.inputs.iter().zip(inputs) {
            input.replace_rows(rows)?;
        }
        // DuckDB binds a query with a time zone function again for each execution.
        // SAFETY: the statement is alive, and the new handle is owned.
        let result = with_thread_inputs(&mut self.inputs, || unsafe {
            get!(duckdb_v2_prepared_statement_execute_arrow(
                self.handle.handle,
                null(),
                null(),
                0,
                BATCH_ROW_COUNT
            ))
            .map(|handle| Owned::new(handle, duckdb_v2_arrow_result_destroy))
        })?;
        let converts_types = self.connection.converts_results();
        Ok(QueryResult::new(Source::Arrow(result), converts_types))
    }

    /// Frees the rows of the last execution.
    pub fn clear_inputs(&self) {
        self.inputs.iter().for_each(Input::clear_rows);
    }
}
