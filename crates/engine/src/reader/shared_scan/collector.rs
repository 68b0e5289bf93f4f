//! Codes the batches of a shared scan's statement, and keeps the arguments of its states.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Int64Type, Schema};
use pagelayer_aggregate::{
    Codes, ColumnBuilder, Dictionary, Equality, Result, Span, SpanDictionary,
};
use pagelayer_engine_protocol::shared_scan::SharedScan;

use super::plan::{Argument, MeasurePlan, ScanPlan, Source};

/// Beyond these, a lookup takes longer than an evaluation for each row.
const MAX_LOOKUP_VALUE_COUNT: usize = 16_384;
const MAX_LOOKUP_BYTES: usize = 4 << 20;
/// A vacuum can leave any gap between the rowids of two row groups.
const MAX_RESERVED_ROW_COUNT: u64 = 1 << 18;
/// A span and its entry in a hash table.
const SPAN_BYTES: usize = 96;

enum Coder {
    RowGroups,
    Values(usize, Dictionary),
    Spans(usize, SpanDictionary),
}

/// What each code of a source stands for.
pub enum Distinct {
    Values(ArrayRef),
    Spans(Vec<Span>),
}

pub struct CollectedRows {
    pub row_count: usize,
    pub sources: Vec<Codes>,
    /// One for each source.
    pub distinct: Vec<Distinct>,
    /// By the index of their column.
    pub arguments: BTreeMap<usize, ArrayRef>,
}

pub struct Collector<'a> {
    row_group_ends: &'a [u64],
    row_id_index: Option<usize>,
    row_count: usize,
    /// Each source, with the codes of the rows.
    sources: Vec<(Coder, Vec<u32>)>,
    arguments: BTreeMap<usize, ColumnBuilder>,
}

fn read_stored_values(column: &ArrayRef) -> Result<Int64Array> {
    let options = CastOptions {
        safe: false,
        ..CastOptions::default()
    };
    let values = cast_with_options(column, &DataType::Int64, &options)?;
    Ok(values.as_primitive().clone())
}

impl<'a> Collector<'a> {
    pub fn new(scan: &'a SharedScan, plan: &ScanPlan, schema: &Schema) -> Result<Self> {
        let create_coder = |(source_index, source): (usize, &Source)| match *source {
            Source::RowGroups => Coder::RowGroups,
            Source::Values(index) => Coder::Values(index, Dictionary::new(Equality::Bitwise)),
            Source::Spans(index) => {
                let limits = plan.span_limits[&source_index];
                let spans = SpanDictionary::new(limits.bucket_shift, limits.granule_seconds);
                Coder::Spans(index, spans)
            }
        };
        let row_count = scan
            .row_group_ends
            .last()
            .map_or(0, |end| end - scan.first_row_id);
        let capacity = row_count.min(MAX_RESERVED_ROW_COUNT) as usize;
        let coders = plan.sources.iter().enumerate().map(create_coder);
        let arguments = plan.measures.iter().filter_map(|measure| match measure {
            MeasurePlan::Count(Some(Argument::Column(index)))
            | MeasurePlan::Merge(_, Argument::Column(index)) => Some(*index),
            _ => None,
        });
        let create_builder = |index| {
            Ok((
                index,
                ColumnBuilder::new(schema.field(index).data_type(), capacity)?,
            ))
        };
        let mut collector = Self {
            row_group_ends: &scan.row_group_ends,
            row_id_index: plan.columns.get_index_of(&*scan.row_id_sql),
            row_count: 0,
            sources: coders
                .map(|coder| (coder, Vec::with_capacity(capacity)))
                .collect(),
            arguments: Result::from_iter(arguments.map(create_builder))?,
        };
        // A dictionary takes its type from its first column.
        collector.add_batch(&RecordBatch::new_empty(schema.clone().into()))?;
        Ok(collector)
    }

    /// The runs of rows that are in one row group, each with that row group's index.
    fn list_runs(&self, batch: &RecordBatch) -> Vec<(u32, Range<usize>)> {
        let Some(row_id_index) = self.row_id_index else {
            return vec![(0, 0..batch.num_rows())];
        };
        let row_ids = batch.column(row_id_index).as_primitive::<Int64Type>();
        let (ends, row_ids, mut runs, mut row) = (self.row_group_ends, row_ids.values(), vec![], 0);
        while let Some(&row_id) = row_ids.get(row) {
            let index = ends.partition_point(|&end| end <= row_id as u64);
            let range = index.checked_sub(1).map_or(0, |previous| ends[previous])..ends[index];
            let is_inside = |row_id: &&i64| range.contains(&(**row_id as u64));
            let length = row_ids[row..].iter().take_while(is_inside).count();
            runs.push((index as u32, row..row + length));
            row += length;
        }
        runs
    }

    pub fn add_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        let runs = self.list_runs(batch);
        self.row_count += batch.num_rows();
        for (coder, codes) in &mut self.sources {
            match coder {
                Coder::RowGroups => {
                    for (row_group_index, rows) in &runs {
                        codes.extend(std::iter::repeat_n(*row_group_index, rows.len()));
                    }
                }
                Coder::Values(index, dictionary) => {
                    dictionary.encode(batch.column(*index), codes)?
                }
                Coder::Spans(index, spans) => {
                    let times = read_stored_values(batch.column(*index))?;
                    for (row_group_index, rows) in &runs {
                        spans.encode(
                            *row_group_index,
                            &times.slice(rows.start, rows.len()),
                            codes,
                        );
                    }
                }
            }
        }
        for (&index, builder) in &mut self.arguments {
            builder.append_column(batch.column(index))?;
        }
        Ok(())
    }

    /// The sources with too many distinct values for a lookup.
    pub fn list_diverse_sources(&self) -> impl Iterator<Item = usize> {
        let is_diverse = |dictionary: &Dictionary| {
            dictionary.get_code_count() > MAX_LOOKUP_VALUE_COUNT
                || dictionary.get_size_bytes() > MAX_LOOKUP_BYTES
        };
        (0..self.sources.len()).filter(move |&index| {
            matches!(&self.sources[index].0, Coder::Values(_, dictionary) if is_diverse(dictionary))
        })
    }

    pub fn get_size_bytes(&self) -> usize {
        let measure_source = |(coder, codes): &(Coder, Vec<u32>)| {
            size_of_val(&codes[..])
                + match coder {
                    Coder::RowGroups => 0,
                    Coder::Values(_, dictionary) => dictionary.get_size_bytes(),
                    Coder::Spans(_, dictionary) => dictionary.spans.len() * SPAN_BYTES,
                }
        };
        self.arguments
            .values()
            .map(ColumnBuilder::get_size_bytes)
            .sum::<usize>()
            + self.sources.iter().map(measure_source).sum::<usize>()
    }

    pub fn finish(self) -> Result<CollectedRows> {
        let (mut sources, mut all_distinct) = (Vec::new(), Vec::new());
        for (coder, codes) in self.sources {
            let distinct = match coder {
                Coder::RowGroups => {
                    let create_span = |row_group_index| Span {
                        row_group_index,
                        times: None,
                    };
                    Distinct::Spans(
                        (0..self.row_group_ends.len() as u32)
                            .map(create_span)
                            .collect(),
                    )
                }
                Coder::Values(_, mut dictionary) => Distinct::Values(dictionary.get_values()?),
                Coder::Spans(_, dictionary) => Distinct::Spans(dictionary.spans),
            };
            let code_count = match &distinct {
                Distinct::Values(values) => values.len(),
                Distinct::Spans(spans) => spans.len(),
            };
            sources.push(Codes { codes, code_count });
            all_distinct.push(distinct);
        }
        let arguments =
            (self.arguments.into_iter()).map(|(index, builder)| Ok((index, builder.finish()?)));
        Ok(CollectedRows {
            row_count: self.row_count,
            sources,
            distinct: all_distinct,
            arguments: Result::from_iter(arguments)?,
        })
    }
}
