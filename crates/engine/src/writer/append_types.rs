//! Decides which columns may take the append path (I14, journal/append-types.md).
//!
//! A type is listed only if every value of it passes through Arrow and back exactly, and DuckDB's
//! importer refuses none. tests/test_ingest_equivalence.py checks each against embedded DuckDB.

use crate::duckdb::ResolvedType;
use crate::duckdb::TypeId::{self, *};

/// With the name that the type has without an alias. Old databases store the aliases of user types.
const SCALAR_TYPES: &[(TypeId, &str)] = &[
    (DUCKDB_V2_LOGICAL_TYPE_ID_BOOLEAN, "BOOLEAN"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_TINYINT, "TINYINT"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_SMALLINT, "SMALLINT"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_INTEGER, "INTEGER"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_BIGINT, "BIGINT"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_HUGEINT, "HUGEINT"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_UTINYINT, "UTINYINT"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_USMALLINT, "USMALLINT"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_UINTEGER, "UINTEGER"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_UBIGINT, "UBIGINT"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_UHUGEINT, "UHUGEINT"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_FLOAT, "FLOAT"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_DOUBLE, "DOUBLE"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_DECIMAL, "DECIMAL"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_DATE, "DATE"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_TIME, "TIME"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_TIME_NS, "TIME_NS"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_TIME_TZ, "TIME WITH TIME ZONE"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_TIMESTAMP_SEC, "TIMESTAMP_S"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_TIMESTAMP_MS, "TIMESTAMP_MS"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_TIMESTAMP, "TIMESTAMP"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_TIMESTAMP_NS, "TIMESTAMP_NS"),
    (
        DUCKDB_V2_LOGICAL_TYPE_ID_TIMESTAMP_TZ,
        "TIMESTAMP WITH TIME ZONE",
    ),
    (DUCKDB_V2_LOGICAL_TYPE_ID_TIMESTAMP_TZ_NS, "TIMESTAMPTZ_NS"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_UUID, "UUID"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_VARCHAR, "VARCHAR"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_VARCHAR, "JSON"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_BLOB, "BLOB"),
    (DUCKDB_V2_LOGICAL_TYPE_ID_ENUM, "ENUM"),
];

/// An insert pins about 1 MiB of blocks for each stored column. The rest is left to other work.
const COLUMN_MEMORY_BYTES: u64 = 4 << 20;
/// A commit and a checkpoint hold copies of a vector of 2,048 rows.
const ROWS_IN_MEMORY: u64 = 8 * 2048;

/// The largest mean row size of an append, or 0 if a table with these columns takes none.
pub fn get_max_row_bytes(columns: &[ResolvedType], memory_limit_bytes: u64) -> u64 {
    // `Caster` checks the range of an INTERVAL only if it is a column.
    let is_listed_column = |column: &ResolvedType| {
        (column.id, &column.name[..]) == (DUCKDB_V2_LOGICAL_TYPE_ID_INTERVAL, "INTERVAL")
            || is_listed(column, false)
    };
    let is_supported = columns.iter().all(is_listed_column)
        && count_stored_columns(columns) * COLUMN_MEMORY_BYTES <= memory_limit_bytes;
    if is_supported {
        memory_limit_bytes / ROWS_IN_MEMORY
    } else {
        0
    }
}

fn is_listed(column: &ResolvedType, is_in_list: bool) -> bool {
    let has_listed_children = |is_in_list| {
        !column.children.is_empty()
            && (column.children.iter()).all(|child| is_listed(child, is_in_list))
    };
    match (column.id, &column.name[..]) {
        (DUCKDB_V2_LOGICAL_TYPE_ID_LIST, "LIST") => has_listed_children(true),
        (DUCKDB_V2_LOGICAL_TYPE_ID_STRUCT, "STRUCT") => has_listed_children(is_in_list),
        // A NULL takes the array's whole size, and the row count does not bound a list's NULLs.
        (DUCKDB_V2_LOGICAL_TYPE_ID_ARRAY, "ARRAY") => !is_in_list && has_listed_children(false),
        scalar => SCALAR_TYPES.contains(&scalar),
    }
}

fn count_stored_columns(columns: &[ResolvedType]) -> u64 {
    let counts = (columns.iter()).map(|column| 1 + count_stored_columns(&column.children));
    counts.sum()
}
