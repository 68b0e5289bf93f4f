//! Divides an UPDATE, DELETE or MERGE into its clauses, such as those that run on each partition.

use std::ops::Range;

use pagelayer_engine_protocol::types::*;

use super::{Target, TokenCursor, is_number, unquote};

/// UPDATE, DELETE, TRUNCATE or MERGE.
pub struct Modification {
    pub is_merge: bool,
    pub only_deletes: bool,
    /// It has a subquery or another table.
    pub has_source: bool,
    pub with_clause: String,
    /// The statement's own alias, or else the table's name.
    pub alias: String,
    pub has_alias: bool,
    /// Follows `FROM <partition> AS <alias>` in a query for the rows that it may change.
    pub row_filter: String,
    /// The tokens after SET of an UPDATE. These ranges are adjacent, but for their keywords.
    pub assignments: Range<usize>,
    /// The tokens after FROM of an UPDATE, or after USING.
    pub source: Range<usize>,
    /// The tokens of the WHERE clause, or of the ON or USING clause of a MERGE, with its keyword.
    pub condition: Range<usize>,
}

impl Modification {
    pub fn parse(cursor: &TokenCursor, target: &Target) -> Self {
        let (verb, name_end) = (target.verb_index, target.name_range.end);
        let alias_index = cursor.skip(name_end, &["as"]);
        let clauses = ["set", "using", "where", "returning", "cascade", "restrict"];
        let alias = (cursor.get(alias_index))
            .filter(|token| alias_index > name_end || !token.is_any(&clauses));
        let start = alias_index + usize::from(alias.is_some());
        let find_clause = |words: &[&str]| cursor.find_clause(start, words);
        let returning = find_clause(&["returning"]);
        let end = returning.unwrap_or(cursor.len());
        let is_merge = cursor[verb].is("merge");
        let (assignments, source, condition);
        if is_merge {
            let join_end = find_clause(&["when"]).unwrap_or(end);
            // The source may be a join itself, so the last condition is the one of the MERGE.
            let is_condition =
                |&index: &usize| index < join_end && cursor[index].is_any(&["on", "using"]);
            let indexes = cursor.iterate_level(start).filter(is_condition);
            condition = indexes.last().unwrap_or(join_end)..join_end;
            (assignments, source) = (start..start, start + 1..condition.start);
        } else {
            condition = find_clause(&["where"]).unwrap_or(end)..end;
            let is_update = cursor[verb].is("update");
            let keyword = find_clause(&[if is_update { "from" } else { "using" }]);
            let keyword = keyword.filter(|index| *index < condition.start);
            source = keyword.map_or(condition.start, |index| index + 1)..condition.start;
            assignments = match is_update {
                true => start + 1..keyword.unwrap_or(condition.start),
                false => start..start,
            };
        }
        let [source_sql, condition_sql] =
            [&source, &condition].map(|range| cursor.get_text(range.clone()));
        let row_filter = match is_merge {
            true if find_clause(&["matched", "by", "source"]).is_some() => String::new(),
            true => format_join(cursor, &source, source_sql, condition_sql),
            false if source.is_empty() => condition_sql.to_owned(),
            false => format!(", {source_sql} {condition_sql}"),
        };
        Self {
            is_merge,
            only_deletes: cursor[verb].is_any(&["delete", "truncate"]) && returning.is_none(),
            has_source: verb > 0
                || (cursor[start..].iter())
                    .any(|token| token.is_any(&["select", "from", "using", "values"])),
            with_clause: cursor.get_text(0..verb).to_owned(),
            alias: quote_identifier(&alias.map_or_else(|| target.reference.name.clone(), unquote)),
            has_alias: alias.is_some(),
            row_filter,
            assignments,
            source,
            condition,
        }
    }

    /// The tokens from the target's alias to the end of the condition.
    pub fn get_expression_range(&self) -> Range<usize> {
        self.assignments.start..self.condition.end
    }
}

/// The join of a MERGE's target with `source_sql`, which stands for the tokens `source`.
pub fn format_join(
    cursor: &TokenCursor,
    source: &Range<usize>,
    source_sql: &str,
    condition_sql: &str,
) -> String {
    match (cursor.find_clause(source.start, &["join"])).is_some_and(|index| index < source.end) {
        true => format!("JOIN ({source_sql}) {condition_sql}"),
        false => format!("JOIN {source_sql} {condition_sql}"),
    }
}

/// The value of `SET (partition_max_rows = N)` at `index`. The inner `None` stands for `RESET`.
pub fn parse_option(cursor: &TokenCursor, index: usize) -> EngineResult<Option<Option<u64>>> {
    if cursor.is_at(index, &["reset", "(", PARTITION_OPTION, ")"]) && cursor.len() == index + 4 {
        return Ok(Some(None));
    }
    if !cursor.is_at(index, &["set", "(", PARTITION_OPTION]) {
        return Ok(None);
    }
    let value = cursor.get_text(index + 4..cursor.len() - 1);
    match value.replace('_', "").parse() {
        Ok(row_count @ 1..) => Ok(Some(Some(row_count))),
        _ => Err(EngineError::invalid(format!(
            "{PARTITION_OPTION} is {value:?}: expected a positive integer"
        ))),
    }
}

/// Replaces each `?` by its number, so that a clause keeps its parameters when it is copied.
pub fn number_parameters(cursor: &TokenCursor) -> String {
    let (mut numbered_sql, mut copied_end, mut last_number) = (String::new(), 0, 0);
    for (index, token) in (cursor.iter().enumerate()).filter(|(_, token)| token.is_any(&["?", "$"]))
    {
        let digits = (cursor.get(index + 1)).filter(|next| is_number(next));
        numbered_sql.push_str(&cursor.sql[copied_end..token.range.start]);
        numbered_sql.push_str(" $");
        match digits.and_then(|digits| digits.text.parse().ok()) {
            Some(number) => last_number = u64::max(last_number, number),
            None if token.is("?") => {
                last_number += 1;
                numbered_sql.push_str(&format!("{last_number} "));
            }
            None => {}
        }
        copied_end = token.range.end;
    }
    numbered_sql + &cursor.sql[copied_end..]
}

/// The text from token `start` on, split at each `[[catalog.]schema.]table` from token `scope_start`
/// on that qualifies one of `columns` or `*`. No other table may be in scope there.
pub fn split_at_qualifiers(
    cursor: &TokenCursor,
    start: usize,
    scope_start: usize,
    table: &TableName,
    columns: &[String],
) -> Vec<String> {
    let is_name = |index: usize, name: &str| {
        (cursor.get(index)).is_some_and(|token| unquote(token).eq_ignore_ascii_case(name))
    };
    let skip_qualifier = |index: usize, name: &str| {
        index + 2 * usize::from(is_name(index, name) && cursor.is_at(index + 1, &["."]))
    };
    let (mut parts, mut copied_end) = (Vec::new(), start);
    for index in (scope_start..cursor.len()).filter(|&index| !cursor[index - 1].is(".")) {
        let name_index = skip_qualifier(skip_qualifier(index, &table.catalog), &table.schema);
        let is_qualifier = |&name_index: &usize| {
            skip_qualifier(name_index, &table.name) > name_index
                && (cursor.is_at(name_index + 2, &["*"])
                    || columns.iter().any(|column| is_name(name_index + 2, column)))
        };
        if let Some(name_index) = [name_index, index].into_iter().find(is_qualifier) {
            parts.push(cursor.get_text(copied_end..index).to_owned());
            copied_end = name_index + 1;
        }
    }
    parts.push(cursor.get_suffix(copied_end).to_owned());
    parts
}
