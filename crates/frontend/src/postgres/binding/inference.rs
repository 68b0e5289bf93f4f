//! Asks DuckDB's binder for the types of slots.

use std::collections::{BTreeMap, BTreeSet};

use arrow::datatypes::{DataType, TimeUnit};

use super::probe::Probe;
use super::template::{Context, Slot, Template};
use crate::postgres::casts::{FloatScale, rewrite_casts};
use crate::postgres::error::{Result, contain_panic};
use crate::postgres::parameters::Parameter;
use crate::postgres::tokens::{TokenKind, tokenize_sql};
use crate::postgres::types::{Scalar, Type};
use crate::{Backend, Description, RequestContext, RequestError};

/// The most descriptions that one statement's inference may request.
const MAX_CALL_COUNT: usize = 256;
/// For fewer slots, a bisection takes about as many descriptions as [`Inference::are_unused`] saves.
const MIN_UNUSED_SLOT_COUNT: usize = 4;
/// A column that no table has.
const MISSING_COLUMN: &str = "__pagelayer_missing_column";

/// A slot for which DuckDB infers nothing gets the first of these with which the statement binds.
/// Like PostgreSQL, this prefers text, and then float8 among the numbers.
const PREFERRED_TYPES: [Type; 7] = [
    Type::TEXT,
    Type::Scalar(Scalar::Float8),
    Type::Scalar(Scalar::Int8),
    Type::Scalar(Scalar::Int4),
    Type::Scalar(Scalar::TimestampTz),
    Type::Scalar(Scalar::Interval),
    Type::Array(Scalar::Text),
];

pub struct Inference<'a> {
    pub backend: &'a dyn Backend,
    pub context: &'a RequestContext,
    pub template: &'a Template<'a>,
    pub probe: &'a Probe,
    /// The result so far, by the index of the slot.
    pub types: BTreeMap<usize, Type>,
    /// The indexes of the slots for which DuckDB infers a timestamp of nanoseconds.
    pub nanosecond_indexes: BTreeSet<usize>,
    pub call_count: usize,
}

/// A constant of `value_type`. It is the same for all values, so that the backend can cache the
/// description. A number is not NULL, with which DuckDB would drop the type of a function's result.
pub fn format_sample(value_type: Option<Type>) -> Result<String> {
    use Scalar::*;
    let operand = match value_type {
        Some(Type::Scalar(Int2 | Int4 | Int8 | Float4 | Float8 | Numeric)) => "'1'",
        Some(value_type) if value_type.is_string() => "CAST(NULL AS VARCHAR)",
        _ => "NULL",
    };
    Parameter::create_null(value_type).format_cast(operand)
}

impl Inference<'_> {
    /// Returns the types of the slots at `indexes`, except those that have none with which the
    /// statement binds.
    pub async fn infer_types(&mut self, indexes: Vec<usize>) -> Result<BTreeMap<usize, Type>> {
        // DuckDB stops at the first parameter that it cannot infer, so this bisects the rest.
        let (mut groups, mut unresolved) = (vec![indexes], Vec::new());
        while let Some(mut group) = groups.pop()
            && self.call_count < MAX_CALL_COUNT
        {
            let slot_count = group.len();
            let is_bound = self.probe_slots(&group, false).await?;
            group.retain(|index| !self.types.contains_key(index));
            if slot_count == 1 {
                // Text would always bind there, so it is right only if the other branches have no type.
                let may_choose_type = |index: &usize| match self.template.slots[*index].context {
                    Context::SetColumn { has_position } => has_position && is_bound,
                    _ => true,
                };
                unresolved.extend(group.into_iter().filter(may_choose_type));
            } else if group.len() < slot_count || !self.are_unused(&group).await? {
                let halves = [group.split_off(group.len() / 2), group];
                groups.extend(halves.into_iter().filter(|half| !half.is_empty()));
            }
        }
        let slots = &self.template.slots;
        unresolved.retain(|index| {
            slots[*index].parameter_index.is_some() || slots[*index].context == Context::Arithmetic
        });
        // A slot can fail only because a later one has no type yet, so there is a second pass.
        for index in unresolved.repeat(unresolved.len().min(2)) {
            if !self.types.contains_key(&index) && self.call_count < MAX_CALL_COUNT {
                let copies = self.list_copies(index, &unresolved);
                if copies.len() > 1 {
                    self.probe_slots(&copies, true).await?;
                    self.choose_preferred_type(&copies).await?;
                }
                self.choose_preferred_type(&[index]).await?;
            }
        }
        Ok(std::mem::take(&mut self.types))
    }

    /// The untyped slots among `candidates` that have the value of the slot at `index`, sorted.
    /// An expression matches its copy in GROUP BY only if their slots are equal.
    fn list_copies(&self, index: usize, candidates: &[usize]) -> Vec<usize> {
        let Template { tokens, slots, .. } = self.template;
        let get_text = |index: usize| tokens[slots[index].token_index].text;
        if !tokens.iter().any(|token| token.is("group")) {
            return Vec::new();
        }
        let mut copies = candidates.to_vec();
        copies
            .retain(|other| get_text(*other) == get_text(index) && !self.types.contains_key(other));
        copies.sort_unstable();
        copies
    }

    /// `None` if the statement does not bind, or after [`MAX_CALL_COUNT`] calls.
    async fn describe_sql(&mut self, sql: String) -> Result<Option<Description>> {
        self.call_count += 1;
        if self.call_count > MAX_CALL_COUNT {
            return Ok(None);
        }
        let sql = contain_panic(|| rewrite_casts(sql, FloatScale::Full))?.sql;
        match self.backend.describe(self.context, &sql).await {
            Ok(description) => Ok(Some(description)),
            Err(RequestError::Invalid(_)) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// A constant for a slot that is not being inferred. A string adapts to its context, as NULL does.
    fn format_other_slot(&self, index: usize, slot: &Slot) -> Result<String> {
        let value_type = self.types.get(&index).copied().or(slot.value.value_type);
        format_sample(value_type.filter(|value_type| !value_type.is_string()))
    }

    /// Whether the slots at `indexes` are literals that DuckDB never binds, as in an unused CTE.
    async fn are_unused(&mut self, indexes: &[usize]) -> Result<bool> {
        let is_literal = |index: &usize| self.template.slots[*index].parameter_index.is_none();
        if indexes.len() < MIN_UNUSED_SLOT_COUNT || !indexes.iter().all(is_literal) {
            return Ok(false);
        }
        let sql = self.format_probe(indexes, |_| MISSING_COLUMN.to_owned())?;
        Ok(self.describe_sql(sql).await?.is_some())
    }

    /// `format_slot` receives a position in `indexes`, which are sorted.
    fn format_probe(
        &self,
        indexes: &[usize],
        format_slot: impl Fn(usize) -> String,
    ) -> Result<String> {
        let (slots, mut sql) = (&self.template.slots, String::new());
        for token in tokenize_sql(&self.probe.sql) {
            sql += token.prefix;
            match token.kind {
                TokenKind::Parameter(number) if usize::from(number) <= slots.len() => {
                    let index = usize::from(number) - 1;
                    sql += &match indexes.binary_search(&index) {
                        Ok(position) => format_slot(position),
                        Err(_) if self.probe.changes_type(index, slots[index].context) => {
                            "NULL".to_owned()
                        }
                        Err(_) => self.format_other_slot(index, &slots[index])?,
                    };
                }
                _ => sql += token.text,
            }
        }
        Ok(sql)
    }

    /// `indexes` are sorted, and are one parameter if `is_shared`. Returns whether the probe binds.
    async fn probe_slots(&mut self, indexes: &[usize], is_shared: bool) -> Result<bool> {
        let slots = &self.template.slots;
        let get_number = |position: usize| if is_shared { 1 } else { position + 1 };
        let sql = self.format_probe(indexes, |position| format!("${}", get_number(position)))?;
        let Some(description) = self.describe_sql(sql).await? else {
            return Ok(false);
        };
        for field in description.parameter_schema.fields() {
            if *field.data_type() != DataType::Null
                && let Ok(number @ 1..) = field.name().parse::<usize>()
                && let Some(typed_indexes) = is_shared
                    .then_some(indexes)
                    .or(indexes.get(number - 1..number))
            {
                let inferred = match Type::from_field(field) {
                    // DuckDB casts both its own syntax and JSON from a string to a nested type.
                    Type::Scalar(Scalar::Json) if field.data_type().is_nested() => Type::TEXT,
                    inferred => inferred,
                };
                for &index in typed_indexes {
                    let converted = self
                        .probe
                        .convert_type(index, slots[index].context, inferred);
                    self.types.insert(index, converted);
                    if let DataType::Timestamp(TimeUnit::Nanosecond, _) = field.data_type() {
                        self.nanosecond_indexes.insert(index);
                    }
                }
            }
        }
        Ok(true)
    }

    /// Gives the slots at `indexes`, which are sorted and have one value, one type, unless they have one.
    async fn choose_preferred_type(&mut self, indexes: &[usize]) -> Result<()> {
        let (slots, index) = (&self.template.slots, indexes[0]);
        if self.types.contains_key(&index) {
            return Ok(());
        }
        let (slot, parameter_index) = (&slots[index], slots[index].parameter_index);
        // As in `$1 IS NULL OR id = $1`.
        let other_type = (self.types.iter())
            .find(|(other, _)| {
                parameter_index.is_some() && slots[**other].parameter_index == parameter_index
            })
            .map(|(_, other_type)| *other_type);
        let context_type = match slot.context {
            Context::Arithmetic => Some(Type::Scalar(Scalar::Numeric)),
            Context::Array => Some(Type::Array(Scalar::Text)),
            Context::ListOrString
                if slot.value.value_type.is_none() && slot.value.is_ambiguous() =>
            {
                Some(Type::Array(Scalar::Text))
            }
            _ => None,
        };
        for candidate in other_type
            .into_iter()
            .chain(context_type)
            .chain(PREFERRED_TYPES)
            .filter(|candidate| slot.value.convert_to(*candidate).is_some())
        {
            let sql = self.template.format_sql(|other, slot| {
                match indexes.binary_search(&other).is_ok() {
                    true => format_sample(Some(candidate)),
                    false => self.format_other_slot(other, slot),
                }
            })?;
            if self.describe_sql(sql).await?.is_some() {
                self.types
                    .extend(indexes.iter().map(|index| (*index, candidate)));
                break;
            }
        }
        Ok(())
    }
}
