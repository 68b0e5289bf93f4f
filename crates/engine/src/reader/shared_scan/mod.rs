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
use pagelayer_engine_protocol::shared_scan::{LOOKUP_ALIAS, Lookup, LookupJoin, SharedScan};
use pagelayer_engine_protocol::types::{EngineError, EngineResult};

use self::collector::Collector;
use self::plan::{LookupGroup, ScanPlan, SourceValue};
use self::values::ScanValues;
use super::ReaderSession;
use crate::duckdb::{Input, set_thread_inputs};

enum Collection<'a> {
    Complete(ScanValues<'a>),
    /// These sources have too many distinct values for lookups.
    Diverse(Vec<usize>),
}

fn format_join(scan: &SharedScan, join: &LookupJoin) -> String {
    let LookupJoin {
        table,
        select_list,
        alias,
        condition_sql,
    } = join;
    let renamed = scan.renamed_tables.iter().find(|(name, _)| name == table);
    let table = renamed.map_or(table, |(_, name)| name).to_sql();
    format!(" LEFT JOIN (SELECT {select_list} FROM {table}) AS {alias} ON {condition_sql}")
}

/// The row of the result for each input. `input_indexes` has the input of each row.
fn find_result_rows(input_indexes: &[u32], input_count: usize) -> EngineResult<Vec<u32>> {
    let mut rows = vec![None; input_count];
    for (&index, row) in input_indexes.iter().zip(0..) {
        rows[index as usize] = Some(row);
    }
    Option::from_iter(rows)
        .filter(|_| input_indexes.len() == input_count)
        .ok_or_else(|| EngineError::invalid("a joined table has several rows for one key"))
}

impl ReaderSession {
    pub(super) fn run_shared_scan(
        &mut self,
        scan: &SharedScan,
    ) -> EngineResult<(ReaderReply, Vec<Rows>)> {
        let result = self.compute_outputs(scan);
        self.executor.discard_result();
        result
    }

    fn compute_outputs(&mut self, scan: &SharedScan) -> EngineResult<(ReaderReply, Vec<Rows>)> {
        let mut diverse_columns = Vec::new();
        loop {
            let plan = ScanPlan::new(scan, &diverse_columns);
            let collection = self.collect_rows(scan, &plan)?;
            self.executor.discard_result();
            match collection {
                Collection::Diverse(indexes) => diverse_columns.extend(
                    (indexes.into_iter()).filter_map(|index| plan.find_lookup_column(index)),
                ),
                Collection::Complete(mut values) => {
                    for (group, lookups) in &plan.lookups {
                        self.run_lookups(scan, &mut values, group, lookups)?;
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
        let mut collector = Collector::new(scan, plan, &schema)?;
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
        scan: &SharedScan,
        values: &mut ScanValues<'a>,
        group: &LookupGroup,
        lookups: &BTreeSet<&'a Lookup>,
    ) -> EngineResult<()> {
        let ((field, inputs), mut indexes) = values.list_lookup_inputs(group)?;
        let input_count = inputs.len();
        let input_indexes = Arc::new(UInt32Array::from_iter_values(0..input_count as u32));
        let schema = Schema::new([field, Arc::new(Field::new("", DataType::UInt32, false))]);
        let input = RecordBatch::try_new(schema.into(), vec![inputs, input_indexes])?.into();
        let select_list = Vec::from_iter(lookups.iter().map(|lookup| &*lookup.sql)).join(", ");
        let source = format!("{} AS {LOOKUP_ALIAS}", format_input_table(0));
        let sql = format!("SELECT {select_list}, {LOOKUP_ALIAS}.c1 FROM {source}");
        self.calls.check_interrupt()?;
        match group.join {
            None => self.start_prepared_query(sql, vec![input], GeneratedOutput::Intermediate)?,
            // The name of its table differs in each slice, so no text recurs.
            Some(join) => {
                set_thread_inputs(vec![Input::register(input)?]);
                let sql = sql + &format_join(scan, join);
                self.start_generated_query(&sql, GeneratedOutput::Intermediate)?;
            }
        }
        let schema = self.result_schema.take().expect("a query has a schema");
        let (mut batches, mut size_bytes) = (Vec::new(), values.size_bytes);
        while let Some(batch) = self.executor.fetch_batch()? {
            size_bytes += batch.get_array_memory_size();
            check_scan_size(size_bytes)?;
            batches.push(batch);
        }
        self.end_prepared_query(true);
        let results = concat_batches(&schema, &batches)?;
        let input_indexes = results.column(lookups.len()).as_primitive::<UInt32Type>();
        let rows = find_result_rows(input_indexes.values(), input_count)?;
        (indexes.iter_mut()).for_each(|index| *index = rows[*index as usize]);
        for (index, &lookup) in lookups.iter().enumerate() {
            let value = SourceValue {
                source_index: group.source_index,
                lookup: Some(lookup),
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
