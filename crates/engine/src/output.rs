//! Collects the results of the statements that one request runs to their end.

use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::types::{EngineError, EngineResult, StatementAnalysis};

use crate::duckdb::{Connection, Instance, Parameters, Signature, Statement};
use crate::interrupt::CallState;
use crate::memory::memory_ceiling::run_planning;

/// The most that a write with RETURNING, or a query with several parameter rows, may return.
const MAX_BUFFERED_RESULT_BYTES: usize = 1 << 30;

pub struct Output<'a> {
    instance: &'a Instance,
    connection: &'a Connection,
    calls: &'a CallState,
    /// `None` for the gateway's own queries.
    approved: Option<(&'a StatementAnalysis, Option<&'a Signature>)>,
    size_bytes: usize,
    /// The rows returned if the statements return rows, and otherwise the rows changed.
    pub row_count: u64,
    pub rows: Option<Rows>,
}

impl<'a> Output<'a> {
    pub fn new(
        instance: &'a Instance,
        connection: &'a Connection,
        calls: &'a CallState,
        approved: Option<(&'a StatementAnalysis, Option<&'a Signature>)>,
    ) -> Self {
        Self {
            instance,
            connection,
            calls,
            approved,
            size_bytes: 0,
            row_count: 0,
            rows: None,
        }
    }

    /// Returns this statement's part of `row_count`.
    pub fn run(&mut self, statement: &Statement, parameters: &Parameters) -> EngineResult<u64> {
        self.calls.check_interrupt()?;
        let previous_row_count = self.row_count;
        if (self.approved).is_none_or(|(analysis, _)| analysis.returns_rows) {
            let mut result = run_planning(|| match self.approved {
                Some((_, signature)) => {
                    (self.connection).start_checked(self.instance, statement, signature, parameters)
                }
                None => self.connection.start(statement, parameters),
            })?;
            let schema = result.get_schema()?;
            let rows = self.rows.get_or_insert_with(|| Rows::empty(schema));
            while let Some(batch) = result.fetch_batch()? {
                self.size_bytes += batch.get_array_memory_size();
                if self.size_bytes > MAX_BUFFERED_RESULT_BYTES {
                    return Err(EngineError::invalid(format!(
                        "the statement returns more than the limit of {MAX_BUFFERED_RESULT_BYTES} bytes for a write or a batch of parameters"
                    )));
                }
                self.row_count += batch.num_rows() as u64;
                rows.batches.push(batch);
            }
        } else {
            self.row_count +=
                run_planning(|| self.connection.start(statement, parameters))?.drain()?;
        }
        Ok(self.row_count - previous_row_count)
    }
}
