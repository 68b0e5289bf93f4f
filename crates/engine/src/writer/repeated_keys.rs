//! Finds, before a write runs, that its source has several rows for one row of its target.
//!
//! - An upsert would silently keep the first of them, so it is refused, as in PostgreSQL.
//! - An update in place could take each column from another of them. So such an UPDATE or MERGE
//!   deletes and inserts its rows, which takes one source row, or is refused if it cannot.
//!
//! journal/repeated-keys.md has the alternatives.

use std::collections::BTreeMap;
use std::ops::Range;

use pagelayer_engine_protocol::constraints::CONSTRAINTS_SQL;
use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use crate::catalog::{
    CATALOG_FILTER, create_table_name, get_items, get_path, list_columns, list_updated_definitions,
    read_definition, visit_nodes,
};
use crate::duckdb::{Connection, Parameters};
use crate::sql::clauses::{Modification, format_join, number_parameters};
use crate::sql::{Target, TokenCursor, unquote};
use crate::writer::equal_intervals::keeps_value;
use crate::writer::partition::Rewrite;

/// An operator of a plan that updates rows in place.
pub struct Update {
    pub table: TableName,
    /// It has a join, and assigns several columns or a struct.
    pub may_mix_rows: bool,
    /// It is a MERGE with several UPDATE actions for one kind of match.
    pub has_several_actions: bool,
}

impl Update {
    pub fn from_operator(node: &Value) -> Option<Self> {
        let columns = list_updated_definitions(node);
        let table =
            create_table_name(&get_path(&node["table_info"])).filter(|_| !columns.is_empty())?;
        let columns =
            (columns.into_iter().enumerate()).filter(|(position, _)| !keeps_value(node, *position));
        let columns = BTreeMap::from_iter(columns.map(|(_, column)| column));
        let is_struct = |column: &&Value| column["type"]["type_info"].get("child_types").is_some();
        let mut has_join = false;
        visit_nodes(&node["children"], &mut |node| {
            has_join |= node.get("join_type").is_some() || node["type"] == "LOGICAL_CROSS_PRODUCT";
        });
        let has_several_updates = |entry: &Value| {
            let actions = get_items(&entry["value"]).iter();
            actions
                .filter(|action| action.get("columns").is_some())
                .count()
                > 1
        };
        Some(Self {
            table,
            may_mix_rows: has_join && (columns.len() > 1 || columns.values().any(is_struct)),
            has_several_actions: get_items(&node["actions"]).iter().any(has_several_updates),
        })
    }
}

pub struct RepeatedKeyCheck {
    /// Has a row if a key repeats. `None` if no query can tell, so that one may repeat.
    query: Option<String>,
    /// `None` if the statement can delete and insert its rows instead.
    refusal: Option<String>,
}

impl RepeatedKeyCheck {
    /// `None` unless the statement in `cursor` is an upsert that updates, may have several rows, and
    /// has no write in its WITH clause.
    pub fn create_for_upsert(
        connection: &Connection,
        cursor: &TokenCursor,
    ) -> EngineResult<Option<Self>> {
        let verb = cursor.find_verb(0);
        let updates_rows = cursor.is_at(verb, &["insert", "or", "replace"])
            || (cursor.is_at(verb, &["insert"])
                && cursor.find_clause(verb, &["do", "update"]).is_some());
        // The query repeats the WITH clause, and so would run a write of that clause a second time.
        if !updates_rows || (0..verb).any(|index| cursor.is_write_verb(index)) {
            return Ok(None);
        }
        // The query lacks some of the statement's `?` markers.
        let sql = number_parameters(cursor);
        let cursor = &TokenCursor::new(connection, &sql)?;
        let Some((target, source)) =
            (cursor.find_target(cursor.find_verb(0))).zip(cursor.find_query_range())
        else {
            return Ok(None);
        };
        let rows = list_rows(cursor, source.clone());
        if rows.as_ref().is_some_and(|rows| rows.len() == 1) {
            return Ok(None);
        }
        let Some(path) = connection.find_table(&target.reference)? else {
            return Ok(None);
        };
        let key = read_conflict_key(connection, cursor, source.end, &path)?;
        let table = read_definition(connection, &path)?;
        let query = format_upsert_query(connection, cursor, &target, source, &table, &key)?;
        Ok(query.map(|query| Self {
            query: Some(query),
            refusal: Some(format!(
                "the upsert has several rows with the same key ({}) of table {}, and DuckDB would drop all but the first: keep one row of each key, as with QUALIFY row_number() OVER (PARTITION BY key ORDER BY version DESC) = 1, or send the rows as parameters of a one-row upsert, which applies them in order",
                key.join(", "),
                table.name.to_sql()
            )),
        }))
    }

    /// For the statement in `cursor`, which has or triggers a MERGE or an `UPDATE ... FROM`.
    /// `is_repeatable` says that it is its only write, and that no volatile function chooses its rows.
    pub fn create_for_join(
        connection: &Connection,
        cursor: &TokenCursor,
        table: &TableName,
        rewrite: Option<&Rewrite>,
        is_repeatable: bool,
        can_reinsert: bool,
    ) -> EngineResult<Self> {
        let has_row_ids = !(list_columns(connection, table)?.iter())
            .any(|name| name.eq_ignore_ascii_case("rowid"));
        let sql = number_parameters(cursor);
        let query = format_join_query(&TokenCursor::new(connection, &sql)?, rewrite)
            .filter(|_| is_repeatable && has_row_ids);
        let cause = match query {
            Some(_) => "several source rows match one row",
            None => "the gateway cannot check whether several source rows match one row",
        };
        Ok(Self {
            query,
            refusal: (!can_reinsert).then(|| format!(
                "{cause} of table {}, and DuckDB could store a mix of them, because a foreign key references the table or the MERGE has several WHEN MATCHED actions: store one source row for each key in a temporary table, and use that in a statement of its own",
                table.to_sql()
            )),
        })
    }

    pub fn may_reinsert_rows(&self) -> bool {
        self.refusal.is_none()
    }

    /// Returns whether the execution with `parameters` must delete and insert its rows.
    pub fn run(&self, connection: &Connection, parameters: &Parameters) -> EngineResult<bool> {
        if let Some(query) = &self.query {
            let result = connection.start(&connection.parse_one(query)?, parameters)?;
            if (result.collect_rows()?.batches.iter()).all(|batch| batch.num_rows() == 0) {
                return Ok(false);
            }
        }
        match &self.refusal {
            Some(message) => Err(EngineError::new(EngineErrorKind::Constraint, message)),
            None => Ok(true),
        }
    }
}

/// `None` unless the statement in `cursor` is an UPDATE or a MERGE.
fn format_join_query(cursor: &TokenCursor, rewrite: Option<&Rewrite>) -> Option<String> {
    let verb = cursor.find_verb(0);
    let target =
        (cursor.find_target(verb)).filter(|_| cursor.is_any_at(verb, &["update", "merge"]))?;
    let modification = Modification::parse(cursor, &target);
    let Modification {
        with_clause,
        alias,
        source,
        condition,
        ..
    } = &modification;
    let [source_sql, condition_sql] =
        [source, condition].map(|range| cursor.get_text(range.clone()));
    let row_filter = match modification.is_merge {
        true => format_join(cursor, source, source_sql, condition_sql),
        false => modification.row_filter.clone(),
    };
    let rows = match rewrite {
        Some(rewrite) => rewrite.format_row_query(&modification, &row_filter),
        None => format!(
            "{with_clause} SELECT 0, {alias}.rowid FROM {} AS {alias} {row_filter}",
            target.reference.to_sql()
        ),
    };
    Some(format!(
        "SELECT 1 FROM ({rows}) AS matches(number, id) GROUP BY number, id
            HAVING system.main.count(*) > 1 LIMIT 1"
    ))
}

/// The items of each row, if the query in `source` is the INSERT's own VALUES list.
fn list_rows(cursor: &TokenCursor, source: Range<usize>) -> Option<Vec<Vec<Range<usize>>>> {
    let start = (source.clone().find(|&index| !cursor[index].is("(")))
        .filter(|_| cursor.is_values_list(source.clone()))?;
    let rows = (cursor.iterate_level(start + 1))
        .take_while(|&index| index < source.end && cursor[index].is_any(&["(", ","]))
        .filter(|&index| cursor[index].is("("));
    Some(Vec::from_iter(rows.map(|index| {
        cursor.split_list(index + 1..cursor.skip_group(index) - 1)
    })))
}

fn list_names(cursor: &TokenCursor, open_index: usize) -> Vec<String> {
    let items = cursor.split_list(open_index + 1..cursor.skip_group(open_index) - 1);
    Vec::from_iter(items.iter().map(|item| unquote(&cursor[item.start])))
}

/// Without a conflict target at `clause_index`, DuckDB accepts only a table with one unique key.
fn read_conflict_key(
    connection: &Connection,
    cursor: &TokenCursor,
    clause_index: usize,
    path: &[String],
) -> EngineResult<Vec<String>> {
    if cursor.is_at(clause_index, &["on", "conflict", "("]) {
        return Ok(list_names(cursor, clause_index + 2));
    }
    let parameters = Vec::from_iter(path.iter().map(String::as_str));
    let sql = format!(
        "SELECT unnest(constraint_column_names) FROM {CONSTRAINTS_SQL} {CATALOG_FILTER}
            AND constraint_type IN ('PRIMARY KEY', 'UNIQUE')"
    );
    let mut key = connection.query_strings::<1>(&sql, &parameters)?.concat();
    if key.is_empty() {
        let sql =
            format!("SELECT sql FROM system.main.duckdb_indexes() {CATALOG_FILTER} AND is_unique");
        for [sql] in connection.query_strings(&sql, &parameters)? {
            let index = TokenCursor::new(connection, &sql)?;
            let words = index.iter().skip_while(|token| !token.is("("));
            key.extend(words.map(unquote));
        }
        let columns = list_columns(connection, &TableName::new(&path[0], &path[1], &path[2]))?;
        key.retain(|word| columns.iter().any(|name| name.eq_ignore_ascii_case(word)));
    }
    Ok(key)
}

/// `None` if a sequence or NULL is the default of a column of `key` that the statement omits.
fn format_upsert_query(
    connection: &Connection,
    cursor: &TokenCursor,
    target: &Target,
    source: Range<usize>,
    table: &TableDefinition,
    key: &[String],
) -> EngineResult<Option<String>> {
    let with_clause = cursor.get_text(0..target.verb_index);
    let query = cursor.get_text(source.clone());
    let find_in_head = |words: &[&str]| {
        (cursor.find_clause(target.name_range.end, words)).filter(|&index| index < source.start)
    };
    let is_by_name = find_in_head(&["by", "name"]).is_some();
    let names = match find_in_head(&["("]) {
        Some(index) => list_names(cursor, index),
        None if is_by_name => {
            let statement = connection.parse_one(&format!("{with_clause} FROM ({query})"))?;
            let columns = connection.bind(&statement)?.map(|bound| bound.columns);
            match columns.filter(|columns| columns[0].name != "unknown") {
                Some(columns) => Vec::from_iter(columns.into_iter().map(|column| column.name)),
                // The binder needs the values of the parameters.
                None => key.to_vec(),
            }
        }
        None => Vec::from_iter(table.columns.iter().map(|column| column.name.clone())),
    };
    let rows = list_rows(cursor, source);
    // For each column of the key, its value in each of `rows`, or its one expression.
    let (mut columns, mut groups) = (Vec::new(), Vec::new());
    for (number, name) in key.iter().enumerate() {
        let is_equal = |other: &String| other.eq_ignore_ascii_case(name);
        let Some(column) = table.columns.iter().find(|column| is_equal(&column.name)) else {
            return Ok(None);
        };
        let default = (column.default_expression.as_deref())
            .filter(|expression| !expression.contains("nextval("))
            .unwrap_or("NULL");
        let position = names.iter().position(is_equal);
        if position.is_none() && default == "NULL" {
            return Ok(None);
        }
        let name = quote_identifier(name);
        let format_item = |row: &Vec<Range<usize>>| {
            let item = position.and_then(|index| Some(cursor.get_text(row.get(index)?.clone())));
            item.filter(|text| {
                !text.eq_ignore_ascii_case("default") && !text.starts_with("nextval(")
            })
            .unwrap_or(default)
            .to_owned()
        };
        let values = match (&rows, position) {
            (Some(rows), _) => Vec::from_iter(rows.iter().map(format_item)),
            (None, Some(_)) if is_by_name => vec![name.clone()],
            (None, Some(index)) => vec![format!("#{}", index + 1)],
            (None, None) => vec![default.to_owned()],
        };
        let format_cast = |value| format!("CAST({value} AS {})", column.duckdb_type);
        columns.push(Vec::from_iter(values.iter().map(format_cast)));
        // The stored column lends its collation.
        groups.push(format!("coalesce(stored.{name}, source.k{number})"));
    }
    let Some(row_count) = columns.first().map(Vec::len) else {
        return Ok(None);
    };
    let keys = Vec::from_iter(
        (0..row_count)
            .map(|index| Vec::from_iter(columns.iter().map(|values| &*values[index])).join(", ")),
    );
    let keys = match rows {
        Some(_) => format!("VALUES ({})", keys.join("), (")),
        None => format!("SELECT {} FROM ({query})", keys[0]),
    };
    let aliases = Vec::from_iter((0..key.len()).map(|number| format!("k{number}")));
    Ok(Some(format!(
        "{with_clause} SELECT 1 FROM ({keys}) AS source({})
            LEFT JOIN (FROM {} LIMIT 0) AS stored ON false
            WHERE source.{} IS NOT NULL GROUP BY {} HAVING system.main.count(*) > 1 LIMIT 1",
        aliases.join(", "),
        table.name.to_sql(),
        aliases.join(" IS NOT NULL AND source."),
        groups.join(", ")
    )))
}
