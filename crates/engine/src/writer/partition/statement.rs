//! Recognizes a statement whose target is a partitioned table.

use pagelayer_engine_protocol::types::*;

use super::registry::{PartitionedTable, find_partitioned_table, find_table, has_registry};
use crate::catalog::{create_table_name, resolve_new_table};
use crate::duckdb::Connection;
use crate::sql::clauses::{Modification, number_parameters, parse_option, split_at_qualifiers};
use crate::sql::{Target, TokenCursor, is_string, unquote};
use crate::writer::equal_intervals::IntervalUpdate;

pub enum PartitionStatement {
    /// `ALTER TABLE ... SET (partition_max_rows = N)`, or `RESET`. The table may be plain.
    Configure {
        table: TableReference,
        max_row_count: Option<u64>,
    },
    Rewrite(Box<Rewrite>),
}

/// The guard sets the flags from the plan.
pub struct Rewrite {
    pub table: PartitionedTable,
    pub action: Action,
    /// Its qualifiers name each partition.
    reference: TableReference,
    /// The text before the table's name.
    prefix: String,
    /// The text after the table's name, split where that name qualifies a column.
    suffix_parts: Vec<String>,
    /// For an INSERT, the bytes of its query in the first of `suffix_parts`.
    query_range: Option<std::ops::Range<usize>>,
    /// Whether the statement also reads the table.
    pub reads_table: bool,
    pub is_volatile: bool,
    /// Whether `get_row_query` is volatile.
    pub has_volatile_filter: bool,
    /// For a modification, the tokens that name a macro which may expand to a subquery.
    pub subquery_macros: Vec<String>,
    /// Its columns are those of the newest partition.
    pub interval_update: Option<IntervalUpdate>,
}

pub enum Action {
    Insert,
    Modify(Modification),
    /// ALTER, COMMENT and ANALYZE.
    ApplyToEach,
    Rename(String),
    Drop,
    Replace,
}

impl Rewrite {
    /// The statement on the table `name` in the partitioned table's schema.
    pub fn get_sql(&self, name: String) -> String {
        let mut suffix = self
            .suffix_parts
            .join(&format!(" {}", quote_identifier(&name)));
        // DuckDB scans the branches of the view one after another, so the scan of the newest
        // partition would see the rows that the earlier branches have inserted. A sort consumes its
        // whole input first; a MATERIALIZED common table expression does not.
        if let Some(range) = self.query_range.clone().filter(|_| self.reads_table) {
            let query = format!(
                "SELECT * FROM ({}) ORDER BY system.main.row_number() OVER ()",
                &suffix[range.clone()]
            );
            suffix.replace_range(range, &query);
        }
        format!(
            "{} {} {suffix}",
            self.prefix,
            TableReference {
                name,
                ..self.reference.clone()
            }
            .to_sql()
        )
    }

    pub fn get_newest_sql(&self) -> String {
        self.get_sql(self.table.get_newest_reference().name)
    }

    /// For a modification, the query for the partition number and rowid of each row that it may change.
    pub fn get_row_query(&self) -> Option<String> {
        match &self.action {
            Action::Modify(modification) => {
                Some(self.format_row_query(modification, &modification.row_filter))
            }
            _ => None,
        }
    }

    /// The query for the partition number and rowid of each row that `row_filter` selects.
    pub fn format_row_query(&self, modification: &Modification, row_filter: &str) -> String {
        let Modification {
            with_clause, alias, ..
        } = modification;
        let branches = self.table.numbers.iter().map(|number| {
            let partition = self.table.get_partition_sql(number);
            format!("SELECT {number} AS number, {alias}.rowid AS id FROM {partition} AS {alias} {row_filter}")
        });
        format!(
            "{with_clause} {}",
            Vec::from_iter(branches).join(" UNION ALL ")
        )
    }

    /// Whether the tokens `range` of the statement in `cursor` may have a subquery, also in a macro.
    pub fn has_subquery(&self, cursor: &TokenCursor, mut range: std::ops::Range<usize>) -> bool {
        range.any(|index| {
            cursor.starts_subquery(index)
                || (cursor.is_at(index + 1, &["("])
                    && (self.subquery_macros.iter()).any(|name| name == cursor[index].text))
        })
    }

    /// Takes what `get_newest_sql` reads.
    pub fn set_read_tables(&mut self, tables: &[TableName], reads_unknown_tables: bool) {
        // UPDATE and DELETE scan their target, so only another partition reveals the view.
        let newest = self.table.get_newest_reference().name;
        let reveals_view = |name: &TableName| {
            self.table.has_partition(name)
                && (self.table.numbers.len() == 1 || !newest.eq_ignore_ascii_case(&name.name))
        };
        self.reads_table = reads_unknown_tables || tables.iter().any(reveals_view);
    }
}

fn create_refusal(table: &PartitionedTable, reason: &str) -> EngineError {
    EngineError::invalid(format!(
        "table {} is partitioned, so {reason}; ALTER TABLE ... RESET ({PARTITION_OPTION}) makes it a plain table",
        table.name
    ))
}

fn find_target_table(
    connection: &Connection,
    cursor: &TokenCursor,
    target: &Target,
) -> EngineResult<Option<PartitionedTable>> {
    let reference = &target.reference;
    if cursor[target.verb_index].is("create")
        && !cursor.is_any_at(cursor.find_object_type(), &["index", "trigger"])
    {
        return match cursor.is_at(1, &["or", "replace"])
            && cursor.is_any_at(cursor.find_object_type(), &["table", "view"])
            && !cursor.creates_session_state()
        {
            true => find_table(connection, &resolve_new_table(connection, reference)?),
            false => Ok(None),
        };
    }
    match connection.find_table(reference)?.is_none() && has_registry(connection)? {
        true => find_partitioned_table(connection, reference),
        false => Ok(None),
    }
}

pub fn find_statement(
    connection: &Connection,
    cursor: &TokenCursor,
) -> EngineResult<Option<PartitionStatement>> {
    let nested_writes = cursor
        .find_nested_verbs()
        .filter(|&verb| cursor.is_write_verb(verb));
    for target in nested_writes.filter_map(|verb| cursor.find_target(verb)) {
        if let Some(table) = find_target_table(connection, cursor, &target)? {
            return Err(create_refusal(&table, "a WITH clause cannot write to it"));
        }
    }
    let Some(target) = cursor.find_target(cursor.find_verb(0)) else {
        return Ok(None);
    };
    if cursor[0].is("create") && cursor.is_at(cursor.find_object_type(), &["trigger"]) {
        let mut indexes = cursor.iterate_level(target.name_range.end);
        let verb = indexes.find(|&index| cursor.is_write_verb(index));
        if let Some(target) = verb.and_then(|verb| cursor.find_target(verb))
            && let Some(table) = find_target_table(connection, cursor, &target)?
        {
            return Err(create_refusal(&table, "a trigger cannot write to it"));
        }
    }
    if cursor.is_at(0, &["alter", "table"])
        && let Some(max_row_count) = parse_option(cursor, target.name_range.end)?
    {
        return Ok(Some(PartitionStatement::Configure {
            table: target.reference,
            max_row_count,
        }));
    }
    let Some(table) = find_target_table(connection, cursor, &target)? else {
        return Ok(None);
    };
    let numbered_sql = number_parameters(cursor);
    let rewrite = create_rewrite(
        connection,
        &TokenCursor::new(connection, &numbered_sql)?,
        table,
    )?;
    Ok(Some(PartitionStatement::Rewrite(Box::new(rewrite))))
}

/// An ALTER keeps the qualifiers of `reference`, because DuckDB searches for its types in the schema
/// that the statement names. They must then find the partitions of `table`.
fn check_qualifiers(
    connection: &Connection,
    table: &PartitionedTable,
    reference: &TableReference,
) -> EngineResult<()> {
    for number in &table.numbers {
        let partition = TableReference {
            name: table.get_partition_name(number),
            ..reference.clone()
        };
        let name = connection
            .find_table(&partition)?
            .and_then(|path| create_table_name(&path));
        if name.is_some_and(|name| !table.has_partition(&name)) {
            return Err(create_refusal(
                table,
                "ALTER must name its schema while the search path has another table's partitions of that name",
            ));
        }
    }
    Ok(())
}

fn create_rewrite(
    connection: &Connection,
    cursor: &TokenCursor,
    table: PartitionedTable,
) -> EngineResult<Rewrite> {
    let target = (cursor.find_target(cursor.find_verb(0)))
        .expect("numbering the parameters keeps the target");
    let name_end = target.name_range.end;
    let refuse = |reason| Err(create_refusal(&table, reason));
    let has_token = |words: &[&str]| cursor[name_end..].iter().any(|token| token.is_any(words));
    let has_rowid = (cursor.iter())
        .any(|token| !is_string(token) && unquote(token).eq_ignore_ascii_case("rowid"));
    let action = match cursor[target.verb_index].text.to_ascii_lowercase().as_str() {
        "alter" | "drop" | "create" | "comment"
            if cursor.is_at(cursor.find_object_type(), &["view"])
                || cursor.is_at(1, &["on", "view"]) =>
        {
            return refuse("it is a table to writers, not a view");
        }
        "create" if cursor.is_at(cursor.find_object_type(), &["table"]) => Action::Replace,
        "create" => return refuse("it cannot have an index or a trigger"),
        "alter"
            if cursor.is_at(name_end, &["add"])
                && has_token(&["primary", "unique", "references"]) =>
        {
            return refuse("it cannot have a key");
        }
        "alter" if cursor.is_at(name_end, &["rename", "to"]) => {
            Action::Rename(unquote(&cursor[name_end + 2]))
        }
        "drop" => Action::Drop,
        "insert" | "update" | "delete" | "merge" | "alter" if has_rowid => {
            return refuse("it has no rowid");
        }
        "insert" => Action::Insert,
        // The statement runs once for each partition.
        "update" | "delete" | "merge" | "truncate"
            if (cursor.find_nested_verbs()).any(|verb| cursor.is_write_verb(verb)) =>
        {
            return refuse(
                "an UPDATE, DELETE or MERGE of it cannot have a write in its WITH clause",
            );
        }
        "update" | "delete" | "merge" | "truncate" => {
            Action::Modify(Modification::parse(cursor, &target))
        }
        _ => Action::ApplyToEach,
    };
    // From this token on, the statement has no other table in scope.
    let scope_start = match &action {
        Action::Modify(modification) if modification.has_alias => None,
        Action::Modify(modification) if !modification.has_source => Some(name_end),
        Action::ApplyToEach => cursor.find_clause(name_end, &["using"]),
        _ => cursor.find_returning_clause(),
    };
    let mut suffix_parts = vec![cursor.get_suffix(name_end).to_owned()];
    if let Some(start) =
        scope_start.filter(|&start| cursor[start..].iter().any(|token| token.is(".")))
    {
        let query =
            connection.parse_one(&format!("FROM {}", table.get_newest_reference().to_sql()))?;
        let columns = connection
            .bind(&query)?
            .into_iter()
            .flat_map(|signature| signature.columns);
        let columns = Vec::from_iter(columns.map(|column| column.name));
        suffix_parts = split_at_qualifiers(cursor, name_end, start, &table.get_name(), &columns);
    }
    let prefix = cursor.get_text(0..target.name_range.start).to_owned();
    if let Action::Modify(Modification {
        has_alias: false,
        alias,
        ..
    }) = &action
    {
        // An alias has no schema. Parsing again gives the row filter the short qualifiers too.
        let suffix = suffix_parts.join(&format!(" {alias}"));
        let sql = format!("{prefix} {alias} AS {alias} {suffix}");
        return create_rewrite(connection, &TokenCursor::new(connection, &sql)?, table);
    }
    let query_range = (cursor.find_query_range())
        .filter(|range| matches!(action, Action::Insert) && !cursor.is_values_list(range.clone()))
        .map(|range| {
            let offset = cursor[name_end].range.start;
            cursor[range.start].range.start - offset..cursor[range.end - 1].range.end - offset
        });
    let reference = match action {
        Action::ApplyToEach if cursor[0].is("alter") => {
            check_qualifiers(connection, &table, &target.reference)?;
            target.reference
        }
        _ => table.get_newest_reference(),
    };
    Ok(Rewrite {
        table,
        reference,
        action,
        prefix,
        suffix_parts,
        query_range,
        reads_table: false,
        is_volatile: false,
        has_volatile_filter: false,
        subquery_macros: Vec::new(),
        interval_update: None,
    })
}
