//! Reads the result of DuckDB's `json_serialize_plan` for an unoptimized plan.

mod calls;
mod json;
mod markers;
mod operators;
mod scalars;
mod types;

pub use self::markers::{format_marker, format_type};
use self::operators::Converter;
use crate::budget::Budget;
use crate::error::{Result, Unsupported, require_support};
use crate::plan::Plan;
use crate::relation::COLUMN_PREFIX;

/// Parsing takes about 5 ms for each MiB.
const MAX_JSON_BYTES: usize = 4 << 20;

/// The SQL of a serialized expression without columns. Every clock function gets the value
/// `now_microseconds`.
pub fn format_constant_expression(json: &str, now_microseconds: i64) -> Result<String> {
    let scalar = serde_json::from_str(json)
        .map_err(|_| Unsupported::from_construct("an expression that is not analysed"))?;
    let scope = scalars::Scope {
        columns: &[],
        now_microseconds,
        budget: &Budget::default(),
    };
    scope.convert_scalar(&scalar).to_sql()
}

impl Plan {
    /// Every clock function gets the value `now_microseconds`.
    pub fn parse(json: &str, output_names: Vec<String>, now_microseconds: i64) -> Result<Self> {
        require_support(json.len() <= MAX_JSON_BYTES, "a plan of more than 4 MiB")?;
        let document: json::Document = serde_json::from_str(json).map_err(|error| {
            let message = error.to_string();
            let cause = message.split([',', ':']).next().unwrap_or_default();
            Unsupported::from_construct(format!("a construct that is not analysed ({cause})"))
        })?;
        let [root] = document.plans;
        let budget = Budget::default();
        let mut converter = Converter::new(now_microseconds, &budget);
        let (mut relation, outputs) = converter.convert_operator(&root)?;
        require_support(outputs.len() == output_names.len(), "hidden result columns")?;
        // In ORDER BY, a name of the result would hide the generated column of that name.
        let is_generated_name = |name: &String| name.to_lowercase().starts_with(COLUMN_PREFIX);
        require_support(
            !output_names.iter().any(is_generated_name),
            "a reserved column name",
        )?;
        relation.remove_unused_columns(&outputs);
        Ok(Self {
            relation,
            outputs,
            output_names,
            column_names: converter.column_names,
        })
    }
}
