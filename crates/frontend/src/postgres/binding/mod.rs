//! Gives each parameter a type, and describes or runs its statement. See journal/postgres-values.md.
//!
//! - The type is the declared one, or else that of the parameter's cast, or else the one that
//!   DuckDB's binder infers from the context.
//! - Inference takes a backend call, so an execution uses it only for a value that DuckDB could
//!   read differently from PostgreSQL, or after DuckDB has refused the statement without it.
//! - No inferred type is kept here, because the next snapshot can have another schema. The backend
//!   caches descriptions by catalog.

mod inference;
mod probe;
mod rows;
mod set_operations;
mod template;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, SchemaRef};
use pagelayer_engine_protocol::reader::EXACT_DECIMALS_COMMENT;

use self::inference::{Inference, format_sample};
use self::probe::Probe;
use self::template::{Context, Slot, Template};
use super::casts::{FloatScale, RewrittenSql, rewrite_casts};
use super::error::{
    Error, INDETERMINATE_DATATYPE, PROGRAM_LIMIT_EXCEEDED, QUERY_CANCELED, Result, contain_panic,
};
use super::like::add_escape_clauses;
use super::parameters::{Parameter, create_value_error};
use super::types::{Scalar, Type, VARIABLE_SCALE_KEY};
use crate::{Backend, Reply, RequestContext};

const MAX_CACHED_BYTES: usize = 256 << 10;

/// Receives a value and its placeholder.
type ParameterFormat = fn(&Parameter, &str) -> Result<String>;

/// What a connection knows of the statements whose types it has inferred, by [`Template::format_key`].
#[derive(Default)]
pub struct ProbeCache {
    entries: BTreeMap<String, CacheEntry>,
    size_bytes: usize,
    /// An entry may have `needs_all_types`.
    has_retried_entry: bool,
}

struct CacheEntry {
    probe: Arc<Probe>,
    /// DuckDB has refused the statement with untyped parameters, and run it with inferred types.
    needs_all_types: bool,
}

impl ProbeCache {
    fn needs_all_types(&self, template: &Template) -> bool {
        self.has_retried_entry
            && (self.entries.get(&template.format_key())).is_some_and(|entry| entry.needs_all_types)
    }

    fn get_or_insert(&mut self, template: &Template) -> Result<&mut CacheEntry> {
        let key = template.format_key();
        if (self.entries.get(&key)).is_some_and(|entry| !entry.probe.is_valid_for(template)) {
            self.entries.remove(&key);
        }
        if self.size_bytes > MAX_CACHED_BYTES && !self.entries.contains_key(&key) {
            *self = Self::default();
        }
        Ok(match self.entries.entry(key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let probe = Arc::new(Probe::new(template)?);
                self.size_bytes += entry.key().len() + probe.sql.len();
                entry.insert(CacheEntry {
                    probe,
                    needs_all_types: false,
                })
            }
        })
    }
}

/// The backend applies the timeout to each call, and one inference can make hundreds.
async fn apply_statement_timeout<T>(
    backend: &dyn Backend,
    context: &RequestContext,
    inference: impl Future<Output = Result<T>>,
) -> Result<T> {
    let principal = context.principal.as_ref();
    let timeouts = (principal.and_then(|principal| principal.statement_timeout)).into_iter();
    let Some(timeout) = timeouts.chain(backend.get_statement_timeout()).min() else {
        return inference.await;
    };
    tokio::time::timeout(timeout, inference).await.map_err(|_| {
        let message = format!(
            "the query exceeded its statement timeout of {timeout:?} while the types of its parameters were inferred: cast them"
        );
        Error::new(QUERY_CANCELED, message)
    })?
}

pub struct Binder<'a> {
    pub backend: &'a dyn Backend,
    pub context: &'a RequestContext,
    pub probes: &'a mut ProbeCache,
}

impl Binder<'_> {
    pub async fn execute_sql(&mut self, sql: &str, parameters: &[Parameter]) -> Result<Reply> {
        match self
            .execute_with_scale(sql, parameters, FloatScale::Full)
            .await
        {
            Err(error)
                if error.is_product_overflow() && create_template(sql, parameters)?.is_query() =>
            {
                self.execute_with_scale(sql, parameters, FloatScale::Reduced)
                    .await
            }
            result => result,
        }
    }

    async fn execute_with_scale(
        &mut self,
        sql: &str,
        parameters: &[Parameter],
        float_scale: FloatScale,
    ) -> Result<Reply> {
        let template = create_template(sql, parameters)?;
        let needs_all_types = self.probes.needs_all_types(&template);
        let error = match self
            .bind_and_execute(template, needs_all_types, float_scale)
            .await
        {
            Err(error) if !needs_all_types && error.is_type_mismatch() => error,
            result => return result,
        };
        let template = create_template(sql, parameters)?;
        if !template.is_query()
            || template
                .slots
                .iter()
                .all(|slot| slot.value.value_type.is_some())
        {
            return Err(error);
        }
        let reply = self
            .bind_and_execute(create_template(sql, parameters)?, true, float_scale)
            .await?;
        self.probes.get_or_insert(&template)?.needs_all_types = true;
        self.probes.has_retried_entry = true;
        Ok(reply)
    }

    async fn bind_and_execute(
        &mut self,
        mut template: Template<'_>,
        needs_all_types: bool,
        float_scale: FloatScale,
    ) -> Result<Reply> {
        let needs_type = |slot: &Slot| {
            slot.needs_inference() || (needs_all_types && slot.value.value_type.is_none())
        };
        self.infer_types(&mut template, needs_type).await?;
        let (
            RewrittenSql {
                mut sql,
                has_numeric_cast,
            },
            values,
        ) = format_statement(&template, float_scale, |value, number| {
            value.format_cast(number)
        })?;
        if has_numeric_cast || (template.slots.iter()).any(|slot| slot.value.has_decimal_places()) {
            sql += EXACT_DECIMALS_COMMENT;
        }
        let columns = (1_u32..)
            .zip(&values)
            .map(|(number, value)| (number.to_string(), value.to_array(), true));
        let batches = match values.is_empty() {
            true => Vec::new(),
            false => vec![RecordBatch::try_from_iter_with_nullable(columns)?],
        };
        let mut reply = self.backend.execute(self.context, &sql, batches).await?;
        mark_schema(
            &template,
            has_numeric_cast,
            reply.outcome.rows.as_mut().map(|rows| &mut rows.schema),
        );
        Ok(reply)
    }

    /// Converts the value of each slot for which `needs_type` holds, and of each untyped array.
    async fn infer_types(
        &mut self,
        template: &mut Template<'_>,
        needs_type: impl Fn(&Slot) -> bool,
    ) -> Result<()> {
        let indexes = Vec::from_iter(
            (0..template.slots.len()).filter(|index| needs_type(&template.slots[*index])),
        );
        if !indexes.is_empty() {
            if u16::try_from(template.slots.len()).is_err() {
                let message = format!(
                    "type inference is limited to statements with {} uses of parameters",
                    u16::MAX
                );
                return Err(Error::new(PROGRAM_LIMIT_EXCEEDED, message));
            }
            let mut inference = Inference {
                backend: self.backend,
                context: self.context,
                template,
                probe: &self.probes.get_or_insert(template)?.probe.clone(),
                types: BTreeMap::new(),
                nanosecond_indexes: BTreeSet::new(),
                call_count: 0,
            };
            let sources =
                BTreeSet::from_iter(indexes.iter().map(|index| template.get_type_source(*index)));
            let types = inference.infer_types(Vec::from_iter(sources));
            let types = apply_statement_timeout(self.backend, self.context, types).await?;
            let nanosecond_indexes = inference.nanosecond_indexes;
            for index in indexes {
                let source = template.get_type_source(index);
                match (types.get(&source), template.slots[index].parameter_index) {
                    (Some(inferred), _) => {
                        let slot = &mut template.slots[index];
                        let is_string = slot.value.is_string();
                        convert_slot(slot, *inferred)?;
                        slot.value.has_nanosecond_context =
                            is_string && nanosecond_indexes.contains(&source);
                    }
                    // DuckDB has found no operand to whose precision it would round the value.
                    (None, _) if template.slots[index].needs_inference_only_for_precision() => {}
                    (None, Some(index)) => {
                        return Err(self.explain_missing_type(template, index).await?);
                    }
                    (None, None) => check_has_position(template, index)?,
                }
            }
        }
        for slot in &mut template.slots {
            if slot.context == Context::Array && slot.value.value_type.is_none() {
                convert_slot(slot, Type::Array(Scalar::Text))?;
            }
        }
        Ok(())
    }

    /// Fails with the statement's own error, such as a missing table, if it has one.
    async fn explain_missing_type(
        &self,
        template: &Template<'_>,
        parameter_index: usize,
    ) -> Result<Error> {
        let formats: [ParameterFormat; 2] = [
            |value, number| value.format_cast(number),
            |value, _| format_sample(value.value_type),
        ];
        for format in formats {
            let (rewritten, _) = format_statement(template, FloatScale::Full, format)?;
            self.backend.describe(self.context, &rewritten.sql).await?;
        }
        let message = format!(
            "could not determine the type of parameter ${}: cast it",
            parameter_index + 1
        );
        Ok(Error::new(INDETERMINATE_DATATYPE, message))
    }

    /// Fills in the undeclared `types`, and returns the schema of the rows, if there are any.
    pub async fn describe_sql(
        &mut self,
        sql: &str,
        types: &mut [Option<Type>],
    ) -> Result<Option<SchemaRef>> {
        let is_untyped = |slot: &Slot| slot.value.value_type.is_none();
        let mut template = create_template(sql, &create_nulls(types))?;
        self.infer_types(&mut template, is_untyped).await?;
        // A use that accepts a string, such as `$1 IS NULL`, usually accepts every type.
        template.slots.sort_by_key(|slot| slot.value.is_string());
        for slot in &template.slots {
            if let Some(index) = slot.parameter_index {
                types[index] = types[index].or(slot.value.value_type);
            }
        }
        for unused_type in types.iter_mut() {
            unused_type.get_or_insert(Type::TEXT);
        }
        let mut template = create_template(sql, &create_nulls(types))?;
        self.infer_types(&mut template, is_untyped).await?;
        match self.describe_result(&template, FloatScale::Full).await {
            Err(error) if error.is_product_overflow() => {
                self.describe_result(&template, FloatScale::Reduced).await
            }
            result => result,
        }
    }

    /// DuckDB gives no result types if a parameter has no cast and no inferred type, or if a function
    /// needs its value. So this tries casts of the strings, and then constants.
    async fn describe_result(
        &self,
        template: &Template<'_>,
        float_scale: FloatScale,
    ) -> Result<Option<SchemaRef>> {
        let formats: [ParameterFormat; 4] = [
            |value, number| value.format_cast(number),
            |value, number| match value.is_string() {
                true => Ok(format!("CAST({number} AS VARCHAR)")),
                false => value.format_cast(number),
            },
            |value, _| format_sample(value.value_type),
            |value, _| format_sample(value.value_type.filter(|_| !value.is_string())),
        ];
        let mut best: Option<(usize, Option<SchemaRef>)> = None;
        for format in formats {
            let (rewritten, values) = format_statement(template, float_scale, format)?;
            let mut description = match self.backend.describe(self.context, &rewritten.sql).await {
                Err(crate::RequestError::Invalid(_)) if best.is_some() => continue,
                result => result?,
            };
            mark_schema(
                template,
                rewritten.has_numeric_cast,
                Some(&mut description.result_schema),
            );
            let fields = description.result_schema.fields();
            let typed_count = (fields.iter())
                .filter(|field| *field.data_type() != DataType::Null)
                .count();
            let is_complete = values.is_empty() || typed_count == fields.len().max(1);
            if best
                .as_ref()
                .is_none_or(|(count, _)| typed_count > *count || *count == 0)
            {
                best = Some((
                    typed_count,
                    description
                        .returns_rows
                        .then_some(description.result_schema),
                ));
            }
            if is_complete {
                break;
            }
        }
        Ok(best.and_then(|(_, schema)| schema))
    }
}

/// Gives each undeclared parameter whose first use has a cast that type. `sql` is the client's text:
/// the translation of a catalog query replaces types such as `oid`.
pub fn fill_cast_types(sql: &str, types: &mut [Option<Type>]) -> Result<()> {
    let mut is_first_use = vec![true; types.len()];
    for slot in create_template(sql, &create_nulls(types))?.slots {
        if let Some(index) = slot.parameter_index
            && std::mem::take(&mut is_first_use[index])
        {
            types[index] = types[index].or(slot.value.value_type);
        }
    }
    Ok(())
}

/// The scale of a numeric parameter or cast depends on the values, and so can that of a result column.
fn mark_schema(template: &Template, has_numeric_cast: bool, schema: Option<&mut SchemaRef>) {
    let is_numeric = |slot: &Slot| {
        slot.parameter_index.is_some()
            && matches!(
                slot.value.value_type,
                Some(Type::Scalar(Scalar::Numeric) | Type::Array(Scalar::Numeric))
            )
    };
    if let Some(schema) = schema
        && (has_numeric_cast || template.slots.iter().any(is_numeric))
    {
        Arc::make_mut(schema)
            .metadata
            .insert(VARIABLE_SCALE_KEY.to_owned(), String::new());
    }
}

/// Refuses the literal at `slot_index` if it could silently make a column of a set operation text.
fn check_has_position(template: &Template, slot_index: usize) -> Result<()> {
    let slot = &template.slots[slot_index];
    if slot.context
        != (Context::SetColumn {
            has_position: false,
        })
    {
        return Ok(());
    }
    let text = template.tokens[slot.token_index].text;
    let message = format!("could not determine the type of {text:.100} between two *: cast it");
    Err(Error::new(INDETERMINATE_DATATYPE, message))
}

fn create_nulls(types: &[Option<Type>]) -> Vec<Parameter> {
    Vec::from_iter(types.iter().copied().map(Parameter::create_null))
}

/// Applies the casts. An undeclared parameter has the type of its first cast in all of its uses.
fn create_template<'a>(sql: &'a str, parameters: &[Parameter]) -> Result<Template<'a>> {
    let mut template = contain_panic(|| Template::new(sql, parameters))?;
    let mut first_contexts = vec![None; parameters.len()];
    for slot in &mut template.slots {
        let Some(index) = slot.parameter_index else {
            continue;
        };
        if let Context::Cast(target) = *first_contexts[index].get_or_insert(slot.context)
            && slot.value.value_type.is_none()
        {
            convert_slot(slot, target)?;
        }
        if let Context::Cast(target) = slot.context {
            convert_slot(slot, target)?;
        }
    }
    Ok(template)
}

/// A literal that is not PostgreSQL's input for `target` keeps its meaning in DuckDB, except that a
/// fraction is not rounded to an integer.
fn convert_slot(slot: &mut Slot, target: Type) -> Result<()> {
    use Scalar::{Int2, Int4, Int8, Numeric};
    match (
        contain_panic(|| Ok(slot.value.convert_to(target)))?,
        slot.parameter_index,
    ) {
        (Some(value), _) => slot.value = value,
        (None, Some(index)) => return Err(create_value_error(index, Some(target), false)),
        (None, None) => match target {
            Type::Scalar(Int2 | Int4 | Int8) => convert_slot(slot, Type::Scalar(Numeric))?,
            Type::Array(Int2 | Int4 | Int8) => convert_slot(slot, Type::Array(Numeric))?,
            _ => {}
        },
    }
    Ok(())
}

/// Returns DuckDB's SQL and the values of its parameters, which are numbered without gaps.
fn format_statement<'t>(
    template: &'t Template,
    float_scale: FloatScale,
    format_parameter: ParameterFormat,
) -> Result<(RewrittenSql, Vec<&'t Parameter>)> {
    let (mut values, mut numbers) = (Vec::new(), BTreeMap::new());
    let sql = template.format_sql(|index, slot| {
        let value = &template.slots[index].value;
        let Some(parameter_index) = slot.parameter_index else {
            return match value.is_string() {
                true => Ok(template.tokens[slot.token_index].text.to_owned()),
                false => value.format_cast(&value.format_literal()),
            };
        };
        // Equal uses share a number, so that an expression still matches its copy in GROUP BY.
        let type_oid = value
            .value_type
            .filter(|_| !value.is_string())
            .map(Type::get_oid);
        let number = numbers
            .entry((parameter_index, type_oid))
            .or_insert_with(|| {
                values.push(value);
                values.len()
            });
        format_parameter(value, &format!("${number}"))
    })?;
    let has_backslash =
        |number| (values.get(usize::from(number) - 1)).is_none_or(|value| value.has_backslash());
    let rewrite = || rewrite_casts(add_escape_clauses(sql, has_backslash)?, float_scale);
    Ok((contain_panic(rewrite)?, values))
}
