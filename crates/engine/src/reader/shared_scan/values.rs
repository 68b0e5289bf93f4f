//! Turns the collected rows and the results of the lookups into the outputs of a shared scan.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use pagelayer_aggregate::*;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::shared_scan::OutputStatus;
use rustc_hash::FxHashMap;

use super::collector::{CollectedRows, Distinct};
use super::plan::{
    Argument, AttributePlan, LookupGroup, MeasurePlan, ScanPlan, Source, SourceValue,
};

/// For one output, and about for a reply.
const MAX_OUTPUT_BYTES: usize = 32 << 20;
const MAX_DECIMAL_WIDTH: u8 = 38;

/// A field has the metadata by which DuckDB imports the values again.
type Column = (FieldRef, ArrayRef);

pub struct ScanValues<'a> {
    plan: &'a ScanPlan<'a>,
    /// Those of [`ScanPlan::columns`], without names.
    fields: Vec<FieldRef>,
    rows: CollectedRows,
    /// Each has a value for each code of its source.
    lookup_results: FxHashMap<SourceValue<'a>, Column>,
    pub size_bytes: usize,
}

/// DuckDB names a column by its whole expression, so its schema is larger than most results.
fn remove_name(field: &FieldRef) -> FieldRef {
    let unnamed = Field::new("", field.data_type().clone(), true);
    Arc::new(unnamed.with_metadata(field.metadata().clone()))
}

fn create_field(data_type: DataType) -> FieldRef {
    Arc::new(Field::new("", data_type, true))
}

fn get_sum_type(addend_type: &DataType) -> DataType {
    use DataType::*;
    match addend_type {
        Float64 => Float64,
        Decimal32(_, scale) | Decimal64(_, scale) | Decimal128(_, scale) => {
            Decimal128(MAX_DECIMAL_WIDTH, *scale)
        }
        _ => Decimal128(MAX_DECIMAL_WIDTH, 0),
    }
}

impl<'a> ScanValues<'a> {
    pub fn new(
        plan: &'a ScanPlan,
        schema: &Schema,
        rows: CollectedRows,
        size_bytes: usize,
    ) -> Self {
        Self {
            plan,
            fields: schema.fields().iter().map(remove_name).collect(),
            rows,
            lookup_results: FxHashMap::default(),
            size_bytes,
        }
    }

    fn get_source_field(&self, source_index: usize) -> FieldRef {
        match self.plan.sources[source_index] {
            Source::Values(index) | Source::Spans(index) => self.fields[index].clone(),
            Source::RowGroups => create_field(DataType::Int64),
        }
    }

    fn get_spans(&self, source_index: usize) -> &[Span] {
        match &self.rows.distinct[source_index] {
            Distinct::Spans(spans) => spans,
            Distinct::Values(_) => unreachable!("the plan takes times only from spans"),
        }
    }

    /// The values for which `group` is evaluated, and the index among them for each code of the source.
    pub fn list_lookup_inputs(&self, group: &LookupGroup) -> Result<(Column, Vec<u32>)> {
        let field = self.get_source_field(group.source_index);
        if let Distinct::Values(values) = &self.rows.distinct[group.source_index] {
            return Ok(((field, values.clone()), (0..values.len() as u32).collect()));
        }
        let granule_seconds = match group.is_by_minute {
            true => Some(MINUTE_SECONDS),
            false => self.plan.span_limits[&group.source_index].granule_seconds,
        };
        let get_start =
            |(time, _)| granule_seconds.map_or(time, |seconds| get_granule(time, seconds).0);
        let spans = self.get_spans(group.source_index).iter();
        let starts: ArrayRef = Arc::new(Int64Array::from_iter(
            spans.map(|span| span.times.map(get_start)),
        ));
        let (mut dictionary, mut indexes) = (Dictionary::new(Equality::Bitwise), Vec::new());
        dictionary.encode(&starts, &mut indexes)?;
        let times = convert_states(&dictionary.get_values()?, field.data_type())?;
        Ok(((field, times), indexes))
    }

    /// `indexes` has the row of `result` for each code of the source.
    pub fn add_lookup_result(
        &mut self,
        value: SourceValue<'a>,
        (field, result): Column,
        indexes: &[u32],
    ) -> Result<()> {
        let result = self.take_within_limit(&result, indexes)?;
        self.lookup_results
            .insert(value, (remove_name(&field), result));
        Ok(())
    }

    fn take_within_limit(&mut self, values: &ArrayRef, indexes: &[u32]) -> Result<ArrayRef> {
        self.size_bytes += measure_values(values, indexes);
        check_scan_size(self.size_bytes)?;
        take_rows(values, indexes)
    }

    /// It has a value for each code of the source.
    fn get_source_values(&self, value: SourceValue<'a>) -> Column {
        match (value.lookup, &self.rows.distinct[value.source_index]) {
            (None, Distinct::Values(values)) => {
                (self.get_source_field(value.source_index), values.clone())
            }
            _ => self.lookup_results[&value].clone(),
        }
    }

    /// It has a value for each row.
    fn get_argument(&mut self, argument: Argument<'a>) -> Result<Column> {
        match argument {
            Argument::Column(index) => Ok((
                self.fields[index].clone(),
                self.rows.arguments[&index].clone(),
            )),
            Argument::Lookup(value) => {
                let (field, values) = self.get_source_values(value);
                let codes = std::mem::take(&mut self.rows.sources[value.source_index].codes);
                let values = self.take_within_limit(&values, &codes);
                self.rows.sources[value.source_index].codes = codes;
                Ok((field, values?))
            }
        }
    }

    /// Also returns the fields of its output columns.
    fn create_attribute(&self, plan: &AttributePlan<'a>) -> Result<(Attribute, Vec<FieldRef>)> {
        Ok(match *plan {
            AttributePlan::Key(value) => {
                let (field, values) = self.get_source_values(value);
                (
                    Attribute::from_key(value.source_index, &values)?,
                    vec![field],
                )
            }
            AttributePlan::Condition(value) => {
                let (_, values) = self.get_source_values(value);
                (
                    Attribute::from_condition(value.source_index, &values)?,
                    Vec::new(),
                )
            }
            AttributePlan::Buckets {
                source_index,
                bucket_shift,
            } => {
                let spans = self.get_spans(source_index);
                let attribute = Attribute::from_buckets(source_index, spans, bucket_shift);
                let fields = vec![create_field(DataType::Int64); attribute.count_columns()];
                (attribute, fields)
            }
            AttributePlan::TimeRange {
                source_index,
                times,
            } => {
                let spans = self.get_spans(source_index);
                (
                    Attribute::from_time_range(source_index, spans, times),
                    Vec::new(),
                )
            }
        })
    }

    /// Also returns the field of its state.
    fn create_measure(&mut self, plan: &MeasurePlan<'a>) -> Result<(Measure, FieldRef)> {
        Ok(match *plan {
            MeasurePlan::Count(argument) => {
                let column = argument.map(|item| self.get_argument(item)).transpose()?;
                let nulls = column.and_then(|(_, values)| values.logical_nulls());
                let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
                (Measure::Count(nulls), create_field(DataType::Int64))
            }
            MeasurePlan::Merge(function, argument) => {
                let (mut field, values) = self.get_argument(argument)?;
                if *function == MergeFunction::Sum {
                    field = create_field(get_sum_type(values.data_type()));
                }
                (Measure::Merge(function.clone(), values), field)
            }
        })
    }

    /// Returns the status of each output, and the rows of the complete ones.
    pub fn compute_outputs(mut self) -> Result<(Vec<OutputStatus>, Vec<Rows>)> {
        let plan = self.plan;
        let attributes = plan
            .attributes
            .iter()
            .map(|item| self.create_attribute(item));
        let (attributes, key_fields): (Vec<_>, Vec<_>) = Result::from_iter(attributes)?;
        let measures = plan.measures.iter().map(|item| self.create_measure(item));
        let (measures, state_fields): (Vec<_>, Vec<_>) = Result::from_iter(measures)?;
        let rows = ScannedRows {
            row_count: self.rows.row_count,
            sources: self.rows.sources,
            attributes,
            measures,
        };
        let outcomes = rows.aggregate(plan.aggregations.clone(), MAX_OUTPUT_BYTES)?;
        let (mut statuses, mut streams) = (Vec::new(), Vec::new());
        for (outcome, aggregation) in outcomes.into_iter().zip(&plan.aggregations) {
            statuses.push(match outcome {
                Outcome::TooLarge => OutputStatus::TooLarge,
                Outcome::Postponed => OutputStatus::Postponed,
                Outcome::Columns(mut columns) => {
                    let keys = aggregation
                        .keys
                        .iter()
                        .flat_map(|&index| &key_fields[index]);
                    let mut fields = Vec::from_iter(keys.cloned());
                    for (column, state) in
                        columns[fields.len()..].iter_mut().zip(&aggregation.states)
                    {
                        let field = &state_fields[state.measure_index];
                        *column = convert_states(column, field.data_type())?;
                        fields.push(field.clone());
                    }
                    streams
                        .push(RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?.into());
                    OutputStatus::Complete
                }
            });
        }
        Ok((statuses, streams))
    }
}
