//! Computes many aggregations of the same rows.
//!
//! A *cube* groups rows by all attributes of several aggregations, those of their conditions too. The
//! rows of a group are then alike for each of them, so they read the cube instead, or a cube of that.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::nullif;
use arrow::datatypes::Int64Type;

use crate::arrays::{VALUE_BYTES, measure_values, take_rows};
use crate::attributes::{Attribute, Codes};
use crate::error::{AggregateError, Result};
use crate::groups::{Groups, KeyBuilder};
use crate::packing::{Cube, Packer};
use crate::states::{MergeFunction, merge_states};

/// A cube of fewer rows costs more than it saves.
const MIN_CUBE_INPUT_ROW_COUNT: usize = 256;

/// For the rows of a scan. Its cubes and its outputs can take about as much again.
const MAX_SCAN_BYTES: usize = 96 << 20;

/// `size_bytes` is the memory of a scan's rows.
pub fn check_scan_size(size_bytes: usize) -> Result<()> {
    match size_bytes <= MAX_SCAN_BYTES {
        true => Ok(()),
        false => Err(AggregateError::MemoryLimit(MAX_SCAN_BYTES)),
    }
}

/// What the rows contribute to a state.
pub enum Measure {
    /// 1 for each row, or for each that is not NULL.
    Count(Option<NullBuffer>),
    Merge(MergeFunction, ArrayRef),
}

#[derive(Clone, Copy)]
pub struct State {
    pub measure_index: usize,
    /// The index of a condition. Only the rows that meet it contribute.
    pub filter_index: Option<usize>,
}

/// `keys` and `conditions` are indexes of attributes.
#[derive(Clone)]
pub struct Aggregation {
    pub keys: Vec<usize>,
    pub conditions: Vec<usize>,
    pub states: Vec<State>,
    pub max_row_count: usize,
}

#[derive(Debug)]
pub enum Outcome {
    /// The columns of each key, and then the states as [`merge_states`] returns them.
    Columns(Vec<ArrayRef>),
    /// More than its `max_row_count` rows, or more than `max_output_bytes` by itself.
    TooLarge,
    /// The other aggregations have used up `max_output_bytes`.
    Postponed,
}

/// The rows of a scan.
pub struct ScannedRows {
    pub row_count: usize,
    /// Each has a code for each row.
    pub sources: Vec<Codes>,
    pub attributes: Vec<Attribute>,
    pub measures: Vec<Measure>,
}

/// A source in a cube.
#[derive(Default)]
struct Dimension {
    /// For each row.
    codes: Vec<u32>,
    /// For each code, one of the source's codes that have the same attributes.
    source_codes: Vec<u32>,
}

/// The scanned rows, or a cube of them.
struct Relation {
    row_count: usize,
    /// One for each source. It is empty unless an attribute needs it.
    dimensions: Vec<Dimension>,
    /// One for each measure. The scanned rows have none.
    states: Vec<Option<ArrayRef>>,
}

impl Relation {
    fn get_attribute_code(&self, attribute: &Attribute, row: usize) -> u32 {
        let dimension = &self.dimensions[attribute.source_index];
        attribute.get_code(dimension.source_codes[dimension.codes[row] as usize])
    }

    /// Also returns, for each source that has any of `attributes`, the groups of its codes.
    fn group_rows<'a>(
        &self,
        attributes: impl Iterator<Item = (&'a Attribute, Option<&'a Codes>)>,
    ) -> (Groups, Vec<Option<Groups>>) {
        let mut builders = Vec::from_iter(self.dimensions.iter().map(|_| None));
        for (attribute, recoding) in attributes {
            let source_codes = &self.dimensions[attribute.source_index].source_codes;
            let builder = builders[attribute.source_index]
                .get_or_insert_with(|| KeyBuilder::new(source_codes.len()));
            let codes = source_codes.iter().map(|&code| attribute.get_code(code));
            match recoding {
                None => builder.add_codes(codes, attribute.codes.code_count),
                Some(Codes {
                    codes: table,
                    code_count,
                }) => {
                    builder.add_codes(codes.map(|code| table[code as usize]), *code_count);
                }
            }
        }
        let code_groups = Vec::from_iter(
            builders
                .into_iter()
                .map(|item| item.map(KeyBuilder::finish)),
        );
        let mut builder = KeyBuilder::new(self.row_count);
        for (dimension, groups) in self.dimensions.iter().zip(&code_groups) {
            let Some(Groups { ids, first_rows }) = groups else {
                continue;
            };
            let codes = dimension.codes.iter().copied();
            match first_rows.len() == ids.len() {
                true => builder.add_codes(codes, ids.len()),
                false => builder.add_codes(codes.map(|code| ids[code as usize]), first_rows.len()),
            }
        }
        (builder.finish(), code_groups)
    }
}

fn count_rows(groups: &Groups, nulls: Option<&NullBuffer>) -> ArrayRef {
    let mut counts = vec![0i64; groups.first_rows.len()];
    match nulls {
        None => groups.ids.iter().for_each(|&id| counts[id as usize] += 1),
        Some(nulls) => {
            (nulls.valid_indices()).for_each(|row| counts[groups.ids[row] as usize] += 1)
        }
    }
    Arc::new(Int64Array::from(counts))
}

struct Aggregator<'a> {
    attributes: &'a [Attribute],
    measures: &'a [Measure],
    aggregations: &'a [Aggregation],
    /// The attributes of each aggregation.
    attribute_sets: Vec<Vec<usize>>,
    outcomes: Vec<Outcome>,
    max_output_bytes: usize,
    output_bytes: usize,
}

impl Aggregator<'_> {
    fn aggregate_separately(&mut self, input: &Relation, members: &[usize]) -> Result<()> {
        (members.iter()).try_for_each(|&member| self.aggregate_member(input, member))
    }

    fn aggregate_members(&mut self, input: &Relation, members: &[usize]) -> Result<()> {
        if input.row_count < MIN_CUBE_INPUT_ROW_COUNT || members.len() == 1 {
            return self.aggregate_separately(input, members);
        }
        let dimensions = (input.dimensions.iter()).map(|item| (&*item.codes, &*item.source_codes));
        let packer = Packer::new(input.row_count, dimensions, self.attributes);
        for cube in packer.pack_cubes(members, &self.attribute_sets) {
            if let [member] = *cube.members {
                self.aggregate_member(input, member)?;
                continue;
            }
            let rows = self.build_cube(input, &cube)?;
            // After a wrong estimate, the same members could be packed together again.
            match rows.row_count <= input.row_count / 2 || cube.members.len() < members.len() {
                true => self.aggregate_members(&rows, &cube.members)?,
                false => self.aggregate_separately(&rows, &cube.members)?,
            }
        }
        Ok(())
    }

    /// Only the rows in `selection` contribute.
    fn merge_measure(
        &self,
        input: &Relation,
        index: usize,
        groups: &Groups,
        selection: Option<BooleanBuffer>,
    ) -> Result<ArrayRef> {
        let measure = &self.measures[index];
        let (function, values) = match (measure, &input.states[index]) {
            (Measure::Count(nulls), None) => {
                let selection = selection.map(NullBuffer::new);
                let nulls = NullBuffer::union(nulls.as_ref(), selection.as_ref());
                return Ok(count_rows(groups, nulls.as_ref()));
            }
            (Measure::Count(_), Some(counts)) => (&MergeFunction::Sum, counts),
            (Measure::Merge(function, values), states) => {
                (function, states.as_ref().unwrap_or(values))
            }
        };
        let merge = |values| merge_states(function, values, &groups.ids, groups.first_rows.len());
        let Some(selection) = selection else {
            return merge(values);
        };
        let states = merge(&nullif(values, &BooleanArray::from(!&selection))?)?;
        Ok(match measure {
            // The count of no rows is 0.
            Measure::Count(_) => {
                let counts = states.as_primitive::<Int64Type>().iter();
                Arc::new(Int64Array::from_iter_values(
                    counts.map(Option::unwrap_or_default),
                ))
            }
            Measure::Merge(..) => states,
        })
    }

    fn build_cube(&self, input: &Relation, cube: &Cube) -> Result<Relation> {
        let attributes = cube.attributes.iter().map(|&index| &self.attributes[index]);
        let (groups, code_groups) = input.group_rows(attributes.map(|item| (item, None)));
        let create_dimension = |(dimension, code_groups): (&Dimension, Option<Groups>)| {
            let Groups { ids, first_rows } = code_groups?;
            let get_code = |&row: &u32| ids[dimension.codes[row as usize] as usize];
            let get_source_code = |&code: &u32| dimension.source_codes[code as usize];
            Some(Dimension {
                codes: groups.first_rows.iter().map(get_code).collect(),
                source_codes: first_rows.iter().map(get_source_code).collect(),
            })
        };
        let dimensions = input.dimensions.iter().zip(code_groups);
        let mut states = vec![None; self.measures.len()];
        for &member in &cube.members {
            for &State { measure_index, .. } in &self.aggregations[member].states {
                if states[measure_index].is_none() {
                    let merged = self.merge_measure(input, measure_index, &groups, None)?;
                    states[measure_index] = Some(merged);
                }
            }
        }
        Ok(Relation {
            row_count: groups.first_rows.len(),
            dimensions: Vec::from_iter(
                dimensions.map(|item| create_dimension(item).unwrap_or_default()),
            ),
            states,
        })
    }

    fn aggregate_member(&mut self, input: &Relation, member: usize) -> Result<()> {
        if self.output_bytes > self.max_output_bytes {
            return Ok(());
        }
        let (aggregation, attributes) = (&self.aggregations[member], self.attributes);
        let list_attributes =
            |indexes: &'_ [usize]| Vec::from_iter(indexes.iter().map(|&index| &attributes[index]));
        let (keys, conditions) = (
            list_attributes(&aggregation.keys),
            list_attributes(&aggregation.conditions),
        );
        // The rows that fail a condition form groups of their own, which are then omitted.
        let grouped = keys.iter().chain(&conditions);
        let (groups, _) =
            input.group_rows(grouped.map(|&item| (item, item.grouping_codes.as_ref())));
        let meets = |condition, row| input.get_attribute_code(condition, row) == 1;
        let is_selected = |row: u32| conditions.iter().all(|item| meets(item, row as usize));
        let group_ids = (0..).zip(&groups.first_rows);
        let kept_ids =
            Vec::from_iter(group_ids.filter_map(|(id, &row)| is_selected(row).then_some(id)));
        self.outcomes[member] = Outcome::TooLarge;
        if kept_ids.len() > aggregation.max_row_count {
            return Ok(());
        }
        let mut size_bytes = aggregation.states.len() * kept_ids.len() * VALUE_BYTES;
        let mut columns = Vec::new();
        for key in keys {
            let rows = kept_ids.iter().map(|&id| groups.first_rows[id as usize]);
            let codes = Vec::from_iter(rows.map(|row| input.get_attribute_code(key, row as usize)));
            for column in &key.columns {
                size_bytes += measure_values(column, &codes);
                if size_bytes > self.max_output_bytes {
                    return Ok(());
                }
                columns.push(take_rows(column, &codes)?);
            }
        }
        for state in &aggregation.states {
            let selection = (state.filter_index).map(|index| {
                BooleanBuffer::collect_bool(input.row_count, |row| meets(&attributes[index], row))
            });
            let states = self.merge_measure(input, state.measure_index, &groups, selection)?;
            size_bytes +=
                (states.as_string_opt::<i32>()).map_or(0, |texts| texts.value_data().len());
            columns.push(match kept_ids.len() == states.len() {
                true => states,
                false => take_rows(&states, &kept_ids)?,
            });
        }
        self.output_bytes += size_bytes;
        self.outcomes[member] = Outcome::Columns(columns);
        Ok(())
    }
}

impl ScannedRows {
    /// Returns an outcome for each aggregation, and not only postponed ones. Their columns take about
    /// twice `max_output_bytes` at most.
    pub fn aggregate(
        self,
        mut aggregations: Vec<Aggregation>,
        max_output_bytes: usize,
    ) -> Result<Vec<Outcome>> {
        let is_row_count = |measure: &Measure| matches!(measure, Measure::Count(None));
        let row_count_index = self.measures.iter().position(is_row_count);
        let is_always_true = Vec::from_iter(self.attributes.iter().map(Attribute::is_always_true));
        for aggregation in &mut aggregations {
            aggregation
                .conditions
                .retain(|&index| !is_always_true[index]);
            for State { measure_index, .. } in &mut aggregation.states {
                let is_equal = is_row_count(&self.measures[*measure_index]);
                *measure_index = row_count_index
                    .filter(|_| is_equal)
                    .unwrap_or(*measure_index);
            }
        }
        let list_attributes = |aggregation: &Aggregation| {
            let mut indexes = [&*aggregation.keys, &aggregation.conditions].concat();
            indexes.extend(
                aggregation
                    .states
                    .iter()
                    .filter_map(|state| state.filter_index),
            );
            indexes.sort_unstable();
            indexes.dedup();
            indexes
        };
        let mut aggregator = Aggregator {
            attributes: &self.attributes,
            measures: &self.measures,
            aggregations: &aggregations,
            attribute_sets: aggregations.iter().map(list_attributes).collect(),
            outcomes: aggregations.iter().map(|_| Outcome::Postponed).collect(),
            max_output_bytes,
            output_bytes: 0,
        };
        let create_dimension = |source: Codes| Dimension {
            codes: source.codes,
            source_codes: (0..source.code_count as u32).collect(),
        };
        let rows = Relation {
            row_count: self.row_count,
            dimensions: self.sources.into_iter().map(create_dimension).collect(),
            states: vec![None; self.measures.len()],
        };
        aggregator.aggregate_members(&rows, &Vec::from_iter(0..aggregations.len()))?;
        Ok(aggregator.outcomes)
    }
}
