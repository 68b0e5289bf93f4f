//! Lists what the outputs of a shared scan need, each distinct item once.

use std::collections::{BTreeMap, BTreeSet};

use indexmap::IndexSet;
use pagelayer_aggregate::{Aggregation, MINUTE_SECONDS, MergeFunction, State, unite_granules};
use pagelayer_engine_protocol::shared_scan::*;
use rustc_hash::{FxBuildHasher, FxHashMap};

type Set<T> = IndexSet<T, FxBuildHasher>;

/// What gives each row a code. A number is an index into [`ScanPlan::columns`].
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Source {
    RowGroups,
    Values(usize),
    Spans(usize),
}

/// The values of a source, or the results of a lookup for those.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SourceValue<'a> {
    pub source_index: usize,
    pub lookup: Option<&'a Lookup>,
}

#[derive(PartialEq, Eq, Hash)]
pub enum AttributePlan<'a> {
    Key(SourceValue<'a>),
    Condition(SourceValue<'a>),
    Buckets {
        source_index: usize,
        bucket_shift: Option<u32>,
    },
    TimeRange {
        source_index: usize,
        times: (i64, i64),
    },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Argument<'a> {
    Column(usize),
    Lookup(SourceValue<'a>),
}

#[derive(PartialEq, Eq, Hash)]
pub enum MeasurePlan<'a> {
    Count(Option<Argument<'a>>),
    Merge(&'a MergeFunction, Argument<'a>),
}

/// The lookups that one statement evaluates.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct LookupGroup<'a> {
    pub source_index: usize,
    /// They are constant within each minute, so they need fewer evaluations than the source has codes.
    pub is_by_minute: bool,
    isolated_sql: Option<&'a str>,
    pub join: Option<&'a LookupJoin>,
}

#[derive(Clone, Copy)]
pub struct SpanLimits {
    pub bucket_shift: u32,
    pub granule_seconds: Option<u32>,
}

impl Default for SpanLimits {
    fn default() -> Self {
        Self {
            bucket_shift: i64::BITS - 1,
            granule_seconds: None,
        }
    }
}

#[derive(Default)]
pub struct ScanPlan<'a> {
    /// The select list.
    pub columns: Set<&'a str>,
    /// For the `WHERE` clause.
    pub common_conditions: Set<&'a str>,
    pub sources: Set<Source>,
    /// By the index of a [`Source::Spans`].
    pub span_limits: BTreeMap<usize, SpanLimits>,
    /// Sorted, so that equal sets of templates find their prepared statements.
    pub lookups: BTreeMap<LookupGroup<'a>, BTreeSet<&'a Lookup>>,
    pub attributes: Set<AttributePlan<'a>>,
    /// The first counts all rows.
    pub measures: Set<MeasurePlan<'a>>,
    /// One for each output.
    pub aggregations: Vec<Aggregation>,
    /// The columns whose expressions are evaluated for each row.
    row_columns: Vec<&'a str>,
}

fn list_common_conditions(outputs: &[SharedOutput]) -> Set<&str> {
    let sets = outputs.iter().map(|output| {
        let conditions = output.template.conditions.iter();
        let needs_lookup = |item: &ScanValue| item.lookup.as_ref().is_some_and(Lookup::is_required);
        Set::from_iter(
            conditions
                .filter(|item| !needs_lookup(item))
                .map(|item| &*item.row_sql),
        )
    });
    sets.reduce(|left, right| &left & &right)
        .unwrap_or_default()
}

/// The columns that would be coded for one expression. That takes longer than its evaluation.
fn list_columns_with_one_use(outputs: &[SharedOutput]) -> Vec<&str> {
    let mut only_uses = FxHashMap::default();
    for ScanTemplate {
        conditions,
        keys,
        states,
        ..
    } in outputs.iter().map(|output| &*output.template)
    {
        let filters = states.iter().filter_map(|state| state.filter.as_ref());
        let arguments = states.iter().filter_map(|state| match &state.function {
            ScanFunction::Count(value) => value.as_ref(),
            ScanFunction::Merge(_, value) => Some(value),
        });
        let arguments = arguments.filter(|value| value.lookup.is_some());
        for value in conditions
            .iter()
            .chain(keys)
            .chain(filters)
            .chain(arguments)
        {
            let lookup = value.lookup.as_ref();
            let column_sql = lookup.map_or(&value.row_sql, |lookup| &lookup.column_sql);
            let only_use = only_uses.entry(&**column_sql).or_insert(lookup);
            *only_use = only_use.filter(|_| *only_use == lookup);
        }
    }
    only_uses.retain(|_, only_use| only_use.is_some());
    only_uses.into_keys().collect()
}

impl<'a> ScanPlan<'a> {
    /// `diverse_columns` have too many distinct values for lookups.
    pub fn new(scan: &'a SharedScan, diverse_columns: &[&'a str]) -> Self {
        let mut plan = Self {
            row_columns: [diverse_columns, &list_columns_with_one_use(&scan.outputs)].concat(),
            ..Self::default()
        };
        if scan.applies_common_conditions {
            plan.common_conditions = list_common_conditions(&scan.outputs);
        }
        plan.measures.insert(MeasurePlan::Count(None));
        // Late rows give times the most rare codes, so their sources come first (see `KeyBuilder`).
        for sql in
            (scan.outputs.iter()).filter_map(|output| output.template.time_column_sql.as_ref())
        {
            plan.add_source(Source::Spans, sql);
        }
        plan.aggregations = Vec::from_iter(scan.outputs.iter().map(|item| plan.add_output(item)));
        if scan.row_group_ends.len() > 1 || plan.columns.is_empty() {
            plan.columns.insert(&scan.row_id_sql);
        }
        plan
    }

    /// The column of the source, if a plan with it in `diverse_columns` has fewer lookups.
    pub fn find_lookup_column(&self, source_index: usize) -> Option<&'a str> {
        let is_replaceable = |group: &LookupGroup| {
            group.source_index == source_index
                && group.isolated_sql.is_none()
                && group.join.is_none()
        };
        match self.sources[source_index] {
            Source::Values(index) if self.lookups.keys().any(is_replaceable) => {
                Some(self.columns[index])
            }
            _ => None,
        }
    }

    fn add_source(&mut self, create_source: fn(usize) -> Source, sql: &'a str) -> usize {
        let source = create_source(self.columns.insert_full(sql).0);
        self.sources.insert_full(source).0
    }

    fn add_lookup(&mut self, value: &'a ScanValue) -> Option<SourceValue<'a>> {
        let lookup = value.lookup.as_ref()?;
        let source_index = match lookup.granule_seconds {
            Some(seconds) => {
                let index = self.add_source(Source::Spans, &lookup.column_sql);
                let granule = &mut self.span_limits.entry(index).or_default().granule_seconds;
                *granule = Some(unite_granules(granule.unwrap_or(seconds), seconds));
                index
            }
            None if self.row_columns.contains(&&*lookup.column_sql) && !lookup.is_required() => {
                return None;
            }
            None => self.add_source(Source::Values, &lookup.column_sql),
        };
        let group = LookupGroup {
            source_index,
            is_by_minute: lookup.granule_seconds == Some(MINUTE_SECONDS),
            isolated_sql: lookup.is_isolated.then_some(&lookup.sql),
            join: lookup.join.as_deref(),
        };
        self.lookups.entry(group).or_default().insert(lookup);
        Some(SourceValue {
            source_index,
            lookup: Some(lookup),
        })
    }

    fn add_value(&mut self, value: &'a ScanValue) -> SourceValue<'a> {
        self.add_lookup(value).unwrap_or_else(|| SourceValue {
            source_index: self.add_source(Source::Values, &value.row_sql),
            lookup: None,
        })
    }

    fn add_attribute(&mut self, attribute: AttributePlan<'a>) -> usize {
        self.attributes.insert_full(attribute).0
    }

    fn add_condition(&mut self, condition: &'a ScanValue) -> usize {
        let value = self.add_value(condition);
        self.add_attribute(AttributePlan::Condition(value))
    }

    fn add_argument(&mut self, value: &'a ScanValue) -> Argument<'a> {
        match self.add_lookup(value) {
            Some(value) => Argument::Lookup(value),
            None => Argument::Column(self.columns.insert_full(&value.row_sql).0),
        }
    }

    fn add_state(&mut self, state: &'a ScanState) -> State {
        let measure = match &state.function {
            ScanFunction::Count(value) => {
                MeasurePlan::Count(value.as_ref().map(|value| self.add_argument(value)))
            }
            ScanFunction::Merge(function, value) => {
                MeasurePlan::Merge(function, self.add_argument(value))
            }
        };
        State {
            measure_index: self.measures.insert_full(measure).0,
            filter_index: state.filter.as_ref().map(|item| self.add_condition(item)),
        }
    }

    fn add_output(&mut self, output: &'a SharedOutput) -> Aggregation {
        let template = &*output.template;
        let values = Vec::from_iter(template.keys.iter().map(|key| self.add_value(key)));
        let mut conditions = Vec::new();
        for condition in &template.conditions {
            if !self.common_conditions.contains(&*condition.row_sql) {
                conditions.push(self.add_condition(condition));
            }
        }
        let buckets = match &template.time_column_sql {
            Some(sql) => {
                let (source_index, times) = (self.add_source(Source::Spans, sql), output.times);
                let limits = self.span_limits.entry(source_index).or_default();
                limits.bucket_shift = limits.bucket_shift.min(output.bucket_shift);
                conditions.push(self.add_attribute(AttributePlan::TimeRange {
                    source_index,
                    times,
                }));
                AttributePlan::Buckets {
                    source_index,
                    bucket_shift: Some(output.bucket_shift),
                }
            }
            // A span also tells the row group, and adds no dimension to a cube that has times.
            None => AttributePlan::Buckets {
                source_index: (values.iter().map(|value| value.source_index))
                    .find(|index| self.span_limits.contains_key(index))
                    .unwrap_or_else(|| self.sources.insert_full(Source::RowGroups).0),
                bucket_shift: None,
            },
        };
        let keys = std::iter::once(buckets).chain(values.into_iter().map(AttributePlan::Key));
        Aggregation {
            keys: keys.map(|key| self.add_attribute(key)).collect(),
            conditions,
            states: (template.states.iter().map(|state| self.add_state(state))).collect(),
            max_row_count: output.max_row_count,
        }
    }
}
