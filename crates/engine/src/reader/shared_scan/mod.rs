//! Computes the partial rows of many templates in one pass (docs/internals/incremental-refresh.md).
//!
//! - I27: DuckDB evaluates every expression: for each row in the scan's statement, or for each distinct
//!   value of its column in a *lookup*.
//! - Any error fails all outputs. The service finds the template that has caused it.

mod collector;
mod plan;
mod values;

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, UInt32Array};
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Field, Schema, UInt32Type};
use pagelayer_aggregate::check_scan_size;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::reader::{GeneratedOutput, ReaderReply, format_input_table};
use pagelayer_engine_protocol::shared_scan::SharedScan;
use pagelayer_engine_protocol::types::{EngineError, EngineResult};

use self::collector::Collector;
use self::plan::{LookupGroup, ScanPlan, SourceValue};
use self::values::ScanValues;
use super::ReaderSession;

enum Collection<'a> {
    Complete(ScanValues<'a>),
    /// These sources have too many distinct values for lookups.
    Diverse(Vec<usize>),
}

impl ReaderSession {
    pub(super) fn run_shared_scan(
        &mut self,
        scan: &SharedScan,
    ) -> EngineResult<(ReaderReply, Vec<Rows>)> {
        let mut diverse_columns = Vec::new();
        loop {
            let plan = ScanPlan::new(scan, &diverse_columns);
            let collection = self.collect_rows(scan, &plan);
            self.executor.discard_result();
            match collection? {
                Collection::Diverse(indexes) => diverse_columns.extend(
                    (indexes.into_iter()).filter_map(|index| plan.find_lookup_column(index)),
                ),
                Collection::Complete(mut values) => {
                    for (group, expressions) in &plan.lookups {
                        self.run_lookups(&mut values, group, expressions)?;
                    }
                    let (statuses, streams) = values.compute_outputs()?;
                    return Ok((ReaderReply::SharedScan(statuses), streams));
                }
            }
        }
    }

    fn collect_rows<'a>(
        &mut self,
        scan: &SharedScan,
        plan: &'a ScanPlan,
    ) -> EngineResult<Collection<'a>> {
        let select_list = Vec::from_iter(plan.columns.iter().copied()).join(", ");
        let mut sql = format!("SELECT {select_list} FROM {}", scan.source_sql);
        sql.extend(
            plan.common_conditions
                .iter()
                .flat_map(|condition| [" AND ", condition]),
        );
        self.calls.check_interrupt()?;
        self.start_generated_query(&sql, GeneratedOutput::Intermediate)?;
        let schema = self.result_schema.take().expect("a query has a schema");
        let mut collector = Collector::new(scan, plan);
        collector.add_batch(&RecordBatch::new_empty(schema.clone()))?;
        while let Some(batch) = self.executor.fetch_batch()? {
            collector.add_batch(&batch)?;
            let mut indexes = Vec::from_iter(collector.list_diverse_sources());
            indexes.retain(|&index| plan.find_lookup_column(index).is_some());
            if !indexes.is_empty() {
                return Ok(Collection::Diverse(indexes));
            }
            check_scan_size(collector.get_size_bytes())?;
        }
        let size_bytes = collector.get_size_bytes();
        let values = ScanValues::new(plan, &schema, collector.finish()?, size_bytes);
        Ok(Collection::Complete(values))
    }

    fn run_lookups<'a>(
        &mut self,
        values: &mut ScanValues<'a>,
        group: &LookupGroup,
        expressions: &BTreeSet<&'a str>,
    ) -> EngineResult<()> {
        let ((field, inputs), indexes) = values.list_lookup_inputs(group)?;
        let row_numbers = UInt32Array::from_iter_values(0..inputs.len() as u32);
        let schema = Schema::new([field, Arc::new(Field::new("", DataType::UInt32, false))]);
        let input =
            RecordBatch::try_new(schema.into(), vec![inputs, Arc::new(row_numbers.clone())])?;
        let select_list = Vec::from_iter(expressions.iter().copied()).join(", ");
        let sql = format!("SELECT {select_list}, c1 FROM {}", format_input_table(0));
        self.calls.check_interrupt()?;
        self.start_prepared_query(sql, vec![input.into()], GeneratedOutput::Intermediate)?;
        let schema = self.result_schema.take().expect("a query has a schema");
        let (mut batches, mut size_bytes) = (Vec::new(), values.size_bytes);
        while let Some(batch) = self.executor.fetch_batch()? {
            size_bytes += batch.get_array_memory_size();
            check_scan_size(size_bytes)?;
            batches.push(batch);
        }
        self.end_prepared_query(true);
        let results = concat_batches(&schema, &batches)?;
        if results
            .column(expressions.len())
            .as_primitive::<UInt32Type>()
            != &row_numbers
        {
            return Err(EngineError::invalid("a lookup has reordered its rows"));
        }
        for (index, &sql) in expressions.iter().enumerate() {
            let value = SourceValue {
                source_index: group.source_index,
                lookup_sql: Some(sql),
            };
            let result = (
                schema.fields()[index].clone(),
                results.column(index).clone(),
            );
            values.add_lookup_result(value, result, &indexes)?;
        }
        Ok(())
    }
}
