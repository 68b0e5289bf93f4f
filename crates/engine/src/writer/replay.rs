//! Lists the changes that DuckDB replays exactly from its WAL (I13). The gateway
//! acknowledges any other only once a checkpoint holds it.
//!
//! Deletes always replay exactly. Add a kind here only together with its statements in
//! tests/test_wal_replay.py and tests/replay.
//!
//! DuckDB misreads an *extended* row group, which has new rows after compressed ones, until the next
//! checkpoint (journal/wal-replay.md). So no statement and no vacuum may meet one that has a struct.

use pagelayer_engine_protocol::constraints::CONSTRAINTS_SQL;
use pagelayer_engine_protocol::types::{EngineResult, TableName};
use serde_json::Value;

use crate::catalog::{
    FIRST_UNCOMMITTED_ROW_ID, INDEXED_TABLES_SQL, create_table_name, get_items, get_path,
    list_columns, list_updated_definitions, query_number,
};
use crate::duckdb::Connection;
use crate::writer::index_listing::has_index;
use crate::writer::partition;

/// Whether every WAL entry of the DDL statement with this plan is of a listed kind.
pub fn replays_exactly(connection: &Connection, plan: &Value) -> EngineResult<bool> {
    let info = &plan["info"];
    let path = get_path(info);
    let is_relation = |key: &str| info[key] == "TABLE_ENTRY" || info[key] == "VIEW_ENTRY";
    let is_listed = match plan["type"].as_str().unwrap_or_default() {
        "LOGICAL_VACUUM" => return Ok(true),
        "LOGICAL_CREATE_SCHEMA" => return Ok(info["on_conflict"] != "REPLACE_ON_CONFLICT"),
        // These two write no entry. Jobs run them each time that they start.
        "LOGICAL_DROP" if path.len() == 1 && info["type"] != "TRIGGER_ENTRY" => return Ok(true),
        _ if info["on_conflict"] == "IGNORE_ON_CONFLICT" && exists(connection, info, &path)? => {
            return Ok(true);
        }
        // A replay does not bind it. A scalar macro could shadow a function that a replay binds.
        "LOGICAL_CREATE_MACRO" if info["type"] == "TABLE_MACRO_ENTRY" => {
            return Ok(path.len() == 3 && !has_macro_dependencies(connection, &path)?);
        }
        "LOGICAL_CREATE_TABLE" | "LOGICAL_CREATE_VIEW" => {
            let mut dependencies = get_items(&info["dependencies"]["set"]).iter();
            dependencies.all(|dependency| dependency["entry"]["type"] == "SCHEMA_ENTRY")
        }
        "LOGICAL_DROP" => is_relation("type"),
        "LOGICAL_ALTER" => match info["type"].as_str().unwrap_or_default() {
            "ALTER_TABLE" => {
                is_listed_table_change(info) || has_no_effect(connection, info, &path)?
            }
            "ALTER_VIEW" => info["alter_view_type"] == "RENAME_VIEW",
            "SET_COMMENT" => is_relation("entry_catalog_type"),
            // A replay knows only the columns that a view had when it was last stored.
            // `NewViews` has the exception.
            "SET_COLUMN_COMMENT" => info["catalog_entry_type"] == "TABLE_ENTRY",
            _ => false,
        },
        _ => false,
    };
    Ok(is_listed
        && !has_dependencies(connection, &path)?
        && !(plan["type"] == "LOGICAL_ALTER" && may_call_functions(connection, &path)?))
}

/// Whether `IF EXISTS` or `IF NOT EXISTS` skips the statement with this plan.
pub fn is_skipped(connection: &Connection, plan: &Value) -> EngineResult<bool> {
    let (info, path) = (&plan["info"], get_path(&plan["info"]));
    if info["on_conflict"] == "IGNORE_ON_CONFLICT" {
        if exists(connection, info, &path)? {
            return Ok(true);
        }
        // This finds a name in another case too, and a partitioned table, which is a view.
        let table = create_table_name(&path).filter(|_| info["type"] == "TABLE_ENTRY");
        return table.map_or(Ok(false), |table| {
            Ok(!list_columns(connection, &table)?.is_empty())
        });
    }
    Ok(plan["type"] == "LOGICAL_ALTER"
        && info["type"] == "ALTER_TABLE"
        && has_no_effect(connection, info, &path)?)
}

/// Whether the table at `path` has a generated column, a check, or a default that is not a literal.
/// The replay of an `ALTER` binds them again, without the session's variables and temporary macros.
pub fn may_call_functions(connection: &Connection, path: &[&str]) -> EngineResult<bool> {
    let sql = &format!(
        "SELECT 1 FROM (
            SELECT database_name, schema_name, table_name FROM system.main.duckdb_columns()
                WHERE is_generated OR system.main.contains(column_default, '(') UNION ALL
            SELECT database_name, schema_name, table_name FROM {CONSTRAINTS_SQL}
                WHERE constraint_type = 'CHECK'
        ) WHERE database_name = $1 AND system.main.lower(schema_name) = system.main.lower($2)
            AND system.main.lower(table_name) = system.main.lower($3)"
    );
    Ok(path.len() == 3 && connection.has_rows(sql, path)?)
}

/// None of these evaluates an expression or replaces the table's row groups. After a column is added
/// or dropped, the next insert would extend the last row group.
fn is_listed_table_change(info: &Value) -> bool {
    matches!(
        info["alter_table_type"].as_str(),
        Some("RENAME_TABLE" | "RENAME_COLUMN" | "SET_NOT_NULL" | "DROP_NOT_NULL")
    )
}

/// Whether `IF EXISTS` or `IF NOT EXISTS` skips this `ALTER TABLE`. A plan is used only with the catalog
/// that it was made for, and no other transaction changes that catalog's snapshot.
fn has_no_effect(connection: &Connection, info: &Value, path: &[&str]) -> EngineResult<bool> {
    let skips_missing_table = info["if_not_found"] == "RETURN_NULL";
    let Some(table) = create_table_name(path) else {
        // Only a missing table has an incomplete path.
        return Ok(skips_missing_table && path.len() < 3);
    };
    let columns = list_columns(connection, &table)?;
    if columns.is_empty() {
        return Ok(skips_missing_table);
    }
    // DuckDB ignores the case of ASCII letters only.
    let has_column = |name: &str| (columns.iter()).any(|column| column.eq_ignore_ascii_case(name));
    Ok(match info["alter_table_type"].as_str() {
        Some("ADD_COLUMN") if info["if_column_not_exists"] == true => {
            info["new_column"]["name"].as_str().is_some_and(has_column)
        }
        Some("REMOVE_COLUMN") if info["if_column_exists"] == true => {
            (info["removed_column"].as_str()).is_some_and(|name| !has_column(name))
        }
        _ => false,
    })
}

/// Whether the object that a `CREATE ... IF NOT EXISTS` names exists.
fn exists(connection: &Connection, info: &Value, path: &[&str]) -> EngineResult<bool> {
    let (function, column) = match info["type"].as_str().unwrap_or_default() {
        "TABLE_ENTRY" => ("duckdb_tables", "table_name"),
        "SEQUENCE_ENTRY" => ("duckdb_sequences", "sequence_name"),
        "INDEX_ENTRY" => {
            return create_table_name(path).map_or(Ok(false), |name| has_index(connection, &name));
        }
        "TYPE_ENTRY" => ("duckdb_types", "type_name"),
        _ => return Ok(false),
    };
    let sql = format!(
        "SELECT 1 FROM system.main.{function}() WHERE database_name = $1 AND schema_name = $2 AND {column} = $3"
    );
    Ok(path.len() == 3 && connection.has_rows(&sql, path)?)
}

/// Whether the table or view at `path` has or uses an index, a trigger, a foreign key, a sequence,
/// a macro or a named type. A replay would bind or drop those again.
fn has_dependencies(connection: &Connection, path: &[&str]) -> EngineResult<bool> {
    let [catalog, schema, name] = path else {
        // Only a missing table stays unresolved.
        return Ok(false);
    };
    let sql = "SELECT 1 FROM system.main.duckdb_dependencies() LIMIT 1";
    if !connection.has_rows(sql, &[])? {
        return Ok(false);
    }
    let sql = "SELECT 1 FROM (
            SELECT database_name, schema_name, table_name, table_oid FROM system.main.duckdb_tables() UNION ALL
            SELECT database_name, schema_name, view_name, view_oid FROM system.main.duckdb_views()
        ) JOIN system.main.duckdb_dependencies() ON table_oid IN (objid, refobjid)
        WHERE database_name = $1 AND system.main.lower(schema_name) = system.main.lower($2)
            AND system.main.lower(table_name) = system.main.lower($3)";
    connection.has_rows(sql, &[catalog, schema, name])
}

/// Whether a macro at `path` exists, and uses or is used by another object, such as a trigger.
fn has_macro_dependencies(connection: &Connection, path: &[&str]) -> EngineResult<bool> {
    let sql = "SELECT 1 FROM system.main.duckdb_functions()
        JOIN system.main.duckdb_dependencies() ON function_oid IN (objid, refobjid)
        WHERE database_name = $1 AND system.main.lower(schema_name) = system.main.lower($2)
            AND system.main.lower(function_name) = system.main.lower($3)";
    connection.has_rows(sql, path)
}

/// The types that DuckDB may store with `DICT_FSST`, which keeps NULL among the values.
const STRING_TYPES: [&str; 6] = ["VARCHAR", "BLOB", "BIT", "BIGNUM", "GEOMETRY", "VARIANT"];

pub fn updates_interval_in_place(node: &Value) -> bool {
    (list_updated_definitions(node).iter())
        .any(|(_, column)| column["type"].to_string().contains("INTERVAL"))
}

/// Whether the in-place updates of this `UPDATE` or `MERGE` operator replay exactly.
pub fn updates_replay_exactly(connection: &Connection, node: &Value) -> EngineResult<bool> {
    let table = &node["table_info"];
    let constraints = get_items(&table["constraints"]);
    let updated_columns = list_updated_definitions(node);
    // A replay skips a value that equals the stored one, as '30 days' equals '1 month'.
    if updates_interval_in_place(node) {
        return Ok(false);
    }
    let updates_nullable_string = (updated_columns.iter()).any(|(index, column)| {
        let is_not_null = |item: &Value| item["type"] == "NOT_NULL" && item["index"] == *index;
        let type_text = column["type"].to_string();
        STRING_TYPES.iter().any(|name| type_text.contains(name))
            && (column["type"]["id"] != "VARCHAR" || !constraints.iter().any(is_not_null))
    });
    let has_keys =
        (constraints.iter()).any(|item| item["type"] == "UNIQUE" || item["type"] == "FOREIGN_KEY");
    Ok(!(updates_nullable_string && extends_row_groups(connection, &get_path(table), has_keys)?))
}

/// For a statement without a plan, which may update any column of the table at `path`.
pub fn all_updates_replay_exactly(connection: &Connection, path: &[&str]) -> EngineResult<bool> {
    let sql = "SELECT 1 FROM system.main.duckdb_columns() WHERE database_name = $1
        AND system.main.lower(schema_name) = system.main.lower($2)
        AND system.main.lower(table_name) = system.main.lower($3)
        AND system.main.contains(data_type, 'INTERVAL')";
    Ok(!connection.has_rows(sql, path)?
        && !extends_row_groups(connection, path, true)?
        && !inserts_need_checkpoint(connection, path)?)
}

/// Whether a replay adds rows to a checkpointed row group of the table at `path`. It then loses an
/// update from NULL to a string in the vector that has both kinds of rows (journal/wal-replay.md).
fn extends_row_groups(
    connection: &Connection,
    path: &[&str],
    has_keys: bool,
) -> EngineResult<bool> {
    // `DICT_FSST` exists from version 1.3. From 2.0 on, keys let DuckDB start a new row group.
    let sql = format!(
        "SELECT 1 FROM {INDEXED_TABLES_SQL} WHERE database_name = $1
            AND system.main.lower(schema_name) = system.main.lower($2)
            AND system.main.lower(table_name) = system.main.lower($3)
        UNION ALL SELECT 1 FROM system.main.duckdb_databases() WHERE database_name = $1
            AND {has_keys} AND tags['storage_version'] BETWEEN 'v1.3' AND 'v2'"
    );
    Ok(path.len() != 3 || connection.has_rows(&sql, path)?)
}

/// The types that DuckDB stores as a struct, with their `data_type_id`.
const STRUCT_TYPES: [(&str, u8); 3] = [("STRUCT", 100), ("UNION", 107), ("TUPLE", 110)];

/// Whether this write operator may extend a row group that has a struct.
pub fn may_extend_structs(connection: &Connection, node: &Value) -> EngineResult<bool> {
    let may_insert = match node["type"].as_str().unwrap_or_default() {
        "LOGICAL_DELETE" => false,
        "LOGICAL_UPDATE" => node["update_is_del_and_insert"] == true,
        _ => true,
    };
    let table = &node["table_info"];
    let has_struct = (get_items(&table["columns"]["columns"]).iter())
        .any(|column| (STRUCT_TYPES.iter()).any(|(name, _)| column["type"]["id"] == *name));
    Ok(may_insert && has_struct && inserts_need_checkpoint(connection, &get_path(table))?)
}

/// Whether an insert into the table at `path` extends a row group that has a struct. Before storage
/// version 2.0, each insert into a table with a key or an index extends its last row group.
pub fn inserts_need_checkpoint(connection: &Connection, path: &[&str]) -> EngineResult<bool> {
    let sql = "SELECT 1 FROM system.main.duckdb_databases()
        WHERE database_name = $1 AND tags['storage_version'] < 'v2'";
    if !connection.has_rows(sql, &[path.first().unwrap_or(&connection.get_catalog())])? {
        return Ok(false);
    }
    let sql = format!(
        "SELECT 1 FROM system.main.duckdb_columns() WHERE data_type_id IN {:?} AND table_oid IN (
            SELECT table_oid FROM system.main.duckdb_tables() WHERE index_count > 0 AND database_name = $1
                AND system.main.lower(schema_name) = system.main.lower($2)
                AND system.main.lower(table_name) = system.main.lower($3)
        )",
        STRUCT_TYPES.map(|(_, id)| id)
    );
    Ok(path.len() != 3 || connection.has_rows(&sql, path)?)
}

/// The most rows that the connection's transaction has inserted into `name`, or into one of its
/// partitions. 0 if it is no table.
pub fn count_uncommitted_rows(connection: &Connection, name: &TableName) -> EngineResult<u64> {
    let (tables, columns) = if connection.find_table(&name.to_reference())?.is_some() {
        (vec![name.to_sql()], list_columns(connection, name)?)
    } else if let Some(table) = partition::find_table(connection, name)? {
        let partitions = (table.numbers.iter()).map(|number| table.get_partition_sql(number));
        let newest_name = table.get_newest_reference().name;
        let newest_partition = TableName::new(&name.catalog, &name.schema, &newest_name);
        (
            partitions.collect(),
            list_columns(connection, &newest_partition)?,
        )
    } else {
        return Ok(0);
    };
    // A column of this name hides the row id, so every row counts.
    let filter = match (columns.iter()).any(|column| column.eq_ignore_ascii_case("rowid")) {
        true => String::new(),
        false => format!("WHERE rowid >= {FIRST_UNCOMMITTED_ROW_ID}"),
    };
    let mut max_row_count = 0;
    for table in tables {
        let sql = format!("SELECT system.main.count(*) FROM {table} {filter}");
        max_row_count = max_row_count.max(query_number(connection, &sql)?);
    }
    Ok(max_row_count)
}
