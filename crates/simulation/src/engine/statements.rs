//! The SQL that the workload sends. A writer's table has one column, `id`.

use pagelayer_gateway::engine::{StatementAnalysis, StatementKind, TableName};

use super::files::Row;
use super::rows::get_integer;

#[derive(Clone, Copy)]
pub enum Statement<'a> {
    /// Reads two tables, which may be the same.
    Select([&'a str; 2]),
    InsertValue {
        table: &'a str,
        id: u64,
    },
    Delete(&'a str),
    Rebuild(&'a str),
    /// Only analyzed, for an ingest that replaces the table.
    Drop(&'a str),
    Copy {
        source: &'a str,
        target: &'a str,
    },
    Rename {
        old_name: &'a str,
        new_name: &'a str,
    },
}

impl<'a> Statement<'a> {
    pub fn parse(sql: &'a str) -> Option<Self> {
        Some(match sql.split_whitespace().collect::<Vec<_>>()[..] {
            ["FROM", first, "UNION", "ALL", "FROM", second] => Self::Select([first, second]),
            ["INSERT", "INTO", table, "SELECT", id] => Self::InsertValue {
                table,
                id: id.parse().ok()?,
            },
            ["DELETE", "FROM", table, "WHERE", "id", ..] => Self::Delete(table),
            [
                "CREATE",
                "OR",
                "REPLACE",
                "TABLE",
                table,
                "AS",
                "FROM",
                source,
            ] if source == table => Self::Rebuild(table),
            ["DROP", "TABLE", name] => Self::Drop(name.rsplit('.').next()?.trim_matches('"')),
            ["INSERT", "INTO", target, "FROM", source] => Self::Copy { source, target },
            ["ALTER", "TABLE", old_name, "RENAME", "TO", new_name] => {
                Self::Rename { old_name, new_name }
            }
            _ => return None,
        })
    }

    pub fn analyze(self) -> StatementAnalysis {
        let (kind, read_tables, written_tables) = match self {
            Self::Select(tables) => (StatementKind::Query, tables.to_vec(), vec![]),
            Self::InsertValue { table, .. } => (StatementKind::Insert, vec![], vec![table]),
            Self::Delete(table) => (StatementKind::Modify, vec![table], vec![table]),
            Self::Rebuild(table) => (StatementKind::CreateTableAs, vec![table], vec![table]),
            Self::Drop(table) => (StatementKind::Definition, vec![], vec![table]),
            Self::Copy { source, target } => (StatementKind::Insert, vec![source], vec![target]),
            Self::Rename { old_name, new_name } => {
                (StatementKind::Definition, vec![], vec![old_name, new_name])
            }
        };
        StatementAnalysis {
            needs_checkpoint: false,
            is_skipped: false,
            updates_in_place: false,
            repeats_write: false,
            sets_sequences: false,
            sequence_arguments: Vec::new(),
            kind,
            written_tables: written_tables.into_iter().map(create_name).collect(),
            writes_unknown_tables: false,
            referencing_tables: Vec::new(),
            defined_objects: Vec::new(),
            read_tables: read_tables.into_iter().map(create_name).collect(),
            used_definitions: Vec::new(),
            fallback_tables: Vec::new(),
            reads_unknown_tables: false,
            reads_unknown_rows: false,
            writes_database: kind != StatementKind::Query,
            uses_temporary_objects: false,
            uses_sequences: false,
            used_sequences: Some(Vec::new()),
            uses_connection_state: false,
            binding_hash: 0,
            returns_rows: kind == StatementKind::Query,
            source_query: None,
        }
    }
}

pub fn create_name(name: &str) -> TableName {
    TableName::new("freight", "main", name)
}

/// The unqualified name that follows `keyword`.
pub fn parse_name_after(sql: &str, keyword: &str) -> String {
    let mut words = sql.split_whitespace().skip_while(|word| *word != keyword);
    let name = words.nth(1).and_then(|name| name.rsplit('.').next());
    let name = name.unwrap_or_else(|| panic!("the model engine cannot parse {sql:?}"));
    name.trim_matches('"').to_owned()
}

/// Evaluates a WHERE clause: comparisons of a column with a number, joined by AND and OR.
pub fn matches_condition(condition: &str, row: &Row) -> bool {
    let matches_comparison = |comparison: &str| {
        let [column, operator, number] = comparison.split_whitespace().collect::<Vec<_>>()[..]
        else {
            panic!("the model engine cannot parse {condition:?}");
        };
        if column == "system.main.mod(clock_seconds,2)" {
            return get_integer(row, 4).is_multiple_of(2);
        }
        let column_index = match column {
            "id" | "lineage" | "hash_high" => 0,
            "log_position" => 3,
            "clock_seconds" => 4,
            _ => panic!("the model engine has no column {column:?}"),
        };
        let (value, number) = (
            get_integer(row, column_index),
            number.parse().expect("a number"),
        );
        match operator {
            "=" => value == number,
            "<>" => value != number,
            "<" => value < number,
            _ => panic!("the model engine has no operator {operator:?}"),
        }
    };
    (condition.split(" OR ")).any(|term| term.split(" AND ").all(matches_comparison))
}
