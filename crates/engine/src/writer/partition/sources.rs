//! Stores the source of a MERGE, so that the search for the rows that it may change and the MERGE
//! itself read the same rows. Two evaluations of a query can choose different ones.

use std::ops::Range;

use pagelayer_engine_protocol::types::*;

use super::registry::find_partitioned_table;
use super::statement::Rewrite;
use crate::catalog::get_plan;
use crate::duckdb::{Connection, Parameters};
use crate::sql::clauses::{Modification, format_join};
use crate::sql::{TokenCursor, unquote};

/// The words that end an operand of a join.
const JOIN_KEYWORDS: &[&str] = &[
    "join", "on", "using", "inner", "left", "right", "full", "cross", "natural", "semi", "anti",
];

/// Their arguments decide their rows. A copy would lack their virtual columns and column aliases.
const REPEATABLE_FUNCTIONS: &[&str] = &[
    "generate_series",
    "json_each",
    "json_tree",
    "range",
    "repeat",
    "repeat_row",
    "unnest",
];

pub struct StoredSource {
    /// The statement, which reads `tables`.
    pub sql: String,
    /// Follows `FROM <partition> AS <alias>` in a query for a superset of the rows that it may change.
    pub row_filter: String,
    pub tables: Vec<String>,
}

/// An operand of the source's joins, or the whole source.
struct Operand {
    range: Range<usize>,
    alias: String,
}

impl StoredSource {
    /// `cursor` has the statement of `rewrite` on its staging table. If the source cannot be stored,
    /// the result has that statement, and selects all rows.
    pub fn create(
        connection: &Connection,
        rewrite: &Rewrite,
        cursor: &TokenCursor,
        modification: &Modification,
        parameters: &Parameters,
    ) -> EngineResult<Self> {
        let mut stored = Self {
            sql: cursor.sql.to_owned(),
            row_filter: String::new(),
            tables: Vec::new(),
        };
        let condition = get_repeatable_condition(rewrite, cursor, modification);
        if !modification.is_merge || modification.row_filter.is_empty() || condition.is_empty() {
            return Ok(stored);
        }
        let Some(operands) = list_unrepeatable_operands(connection, rewrite, cursor, modification)?
        else {
            return Ok(stored);
        };
        let (mut source, mut copied_end) = (String::new(), modification.source.start);
        for (index, Operand { range, alias }) in operands.into_iter().enumerate() {
            let table = format!("temp.main.{PROTECTED_SCHEMA}_source_{index}");
            let statement = connection.parse_one(&format!(
                "CREATE TEMP TABLE {table} AS {} SELECT * FROM {}",
                modification.with_clause,
                cursor.get_text(range.clone())
            ))?;
            connection.start(&statement, parameters)?.drain()?;
            let prefix = cursor.get_text(copied_end..range.start);
            source += &format!("{prefix} (FROM {table}) AS {} ", quote_identifier(&alias));
            copied_end = range.end;
            stored.tables.push(table);
        }
        source += cursor.get_text(copied_end..modification.source.end);
        stored.sql = format!(
            "{} {source} {}",
            cursor.get_text(0..modification.source.start),
            cursor.get_suffix(modification.source.end)
        );
        stored.row_filter = format_join(cursor, &modification.source, &source, &condition);
        Ok(stored)
    }
}

/// The join condition without its conjuncts that have a subquery. Empty if no other remains.
fn get_repeatable_condition(
    rewrite: &Rewrite,
    cursor: &TokenCursor,
    modification: &Modification,
) -> String {
    let Range { start, end } = modification.condition;
    if !rewrite.has_subquery(cursor, start..end) {
        return cursor.get_text(start..end).to_owned();
    }
    let (mut conjuncts, mut conjunct_start, mut between_count) = (Vec::new(), start + 1, 0);
    for index in (cursor.iterate_level(start + 1)).take_while(|&index| index < end) {
        if cursor[index - 1].is(".") {
            continue;
        } else if cursor[index].is("or") {
            return String::new();
        } else if cursor[index].is("between") {
            between_count += 1;
        } else if cursor[index].is("and") && between_count > 0 {
            between_count -= 1;
        } else if cursor[index].is("and") {
            conjuncts.push(conjunct_start..index);
            conjunct_start = index + 1;
        }
    }
    conjuncts.push(conjunct_start..end);
    conjuncts.retain(|range| !rewrite.has_subquery(cursor, range.clone()));
    let conjuncts = Vec::from_iter(conjuncts.into_iter().map(|range| cursor.get_text(range)));
    match conjuncts.is_empty() {
        true => String::new(),
        false => format!("ON {}", conjuncts.join(" AND ")),
    }
}

/// The operands other than tables. `None` if storing them does not make the source repeatable.
fn list_unrepeatable_operands(
    connection: &Connection,
    rewrite: &Rewrite,
    cursor: &TokenCursor,
    modification: &Modification,
) -> EngineResult<Option<Vec<Operand>>> {
    let source = modification.source.clone();
    let table_expressions = list_table_expressions(cursor);
    let names_table_expression = |mut range: Range<usize>| {
        range.any(|index| {
            !cursor.is_at(index + 1, &["."])
                && table_expressions.contains(&unquote(&cursor[index]).to_ascii_lowercase())
        })
    };
    let (mut operands, mut start) = (Vec::<Operand>::new(), source.start);
    // DuckDB evaluates a common table expression once for all of its readers.
    let mut reader_count = usize::from((source.end..cursor.len()).any(|index| {
        cursor.starts_subquery(index) && names_table_expression(index..cursor.skip_group(index))
    }));
    loop {
        // DuckDB numbers the names of several subqueries without an alias.
        let Some(operand) = parse_operand(cursor, start, source.end)
            .filter(|operand| operands.iter().all(|other| other.alias != operand.alias))
        else {
            return Ok(None);
        };
        let range = operand.range.clone();
        let join = (cursor.find_clause(range.end, &["join"])).filter(|&index| index < source.end);
        let gap = range.end..join.unwrap_or(source.end);
        if rewrite.has_subquery(cursor, gap.clone())
            || (cursor[gap].iter()).any(|token| token.is_any(&["asof", "positional", "nearest"]))
        {
            return Ok(None);
        }
        let is_reader = names_table_expression(range.clone());
        reader_count += usize::from(is_reader);
        let is_function = (cursor
            .iterate_level(start)
            .take_while(|&index| index < range.end))
        .find(|&index| cursor[index].is("("))
        .is_some_and(|index| {
            cursor.is_any_at(index - 1, REPEATABLE_FUNCTIONS)
                && (index - 1 == start || cursor.is_any_at(index - 2, &[".", ":"]))
        });
        if is_function {
            // Each binding evaluates a call in the arguments again, and the plan hides a volatile one.
            let has_nested_call = (cursor.iterate_level(start))
                .take_while(|&index| index < range.end)
                .filter(|&index| cursor[index].is("("))
                .any(|open| (open + 1..cursor.skip_group(open)).any(|index| cursor[index].is("(")));
            if has_nested_call || rewrite.has_subquery(cursor, range.clone()) {
                return Ok(None);
            }
        } else if is_reader || !is_table(connection, cursor, start)? {
            // The alias of the stored rows has no schema.
            let has_schema = |index: usize| {
                cursor.is_at(index - 1, &["."])
                    && cursor.is_at(index + 1, &["."])
                    && unquote(&cursor[index]).eq_ignore_ascii_case(&operand.alias)
            };
            if (range.end..cursor.len()).any(has_schema) {
                return Ok(None);
            }
            // A later operand may be lateral. It then has no plan of its own.
            let query = cursor.get_text(range.clone());
            let query = format!("{} SELECT * FROM {query}", modification.with_clause);
            if start != source.start && get_plan(connection, &query)?.is_none() {
                return Ok(None);
            }
            operands.push(operand);
        }
        match join {
            Some(index) => start = index + 1,
            None => return Ok((reader_count <= 1).then_some(operands)),
        }
    }
}

/// The lowercase names that the statement's own WITH clause defines.
fn list_table_expressions(cursor: &TokenCursor) -> Vec<String> {
    let start = cursor.skip(1, &["recursive"]);
    (cursor.split_list(start..cursor.find_verb(0)).into_iter())
        .map(|range| unquote(&cursor[range.start]).to_ascii_lowercase())
        .collect()
}

fn is_table(connection: &Connection, cursor: &TokenCursor, start: usize) -> EngineResult<bool> {
    match cursor.parse_name(start) {
        Some((name, end)) if !cursor[start].is("(") && !cursor.is_any_at(end, &["(", ":"]) => {
            Ok(connection.find_table(&name)?.is_some()
                || find_partitioned_table(connection, &name)?.is_some())
        }
        _ => Ok(false),
    }
}

/// Parses a name, a call or a subquery with its alias. `None` for any other operand, such as a join in
/// parentheses, whose tables keep their names, or a PIVOT.
fn parse_operand(cursor: &TokenCursor, start: usize, source_end: usize) -> Option<Operand> {
    let prefix_alias = (cursor.is_at(start + 1, &[":"])).then(|| unquote(&cursor[start]));
    let first = start + 2 * usize::from(prefix_alias.is_some());
    let (mut alias, mut end) = if cursor[first].is("(") {
        (None, first)
    } else {
        let (name, end) = cursor.parse_name(first)?;
        (Some(name.name), end)
    };
    while cursor.is_at(end, &["("]) {
        end = cursor.skip_group(end);
        // A VALUES list needs no parentheses of its own.
        end = cursor.skip(end, &[","]);
    }
    end = cursor.skip(end, &["with", "ordinality"]);
    let is_end = |index: usize| index >= source_end || cursor.is_any_at(index, JOIN_KEYWORDS);
    if prefix_alias.is_some() {
        alias = prefix_alias;
    } else if !is_end(end) && !cursor.is_any_at(end, &["asof", "positional"]) {
        end = cursor.skip(end, &["as"]);
        alias = Some(unquote(&cursor[end]));
        end = match cursor.is_at(end + 1, &["("]) {
            true => cursor.skip_group(end + 1),
            false => end + 1,
        };
    } else if cursor[first].is("(") {
        let inner = (first..end).find(|&index| !cursor[index + 1].is("("))?;
        let is_query = cursor.starts_subquery(inner)
            && cursor
                .find_clause(first + 1, &["join"])
                .is_none_or(|_| inner == first);
        alias = is_query.then(|| "unnamed_subquery".to_owned());
    }
    Some(Operand {
        range: start..end,
        alias: alias.filter(|_| is_end(end))?,
    })
}
