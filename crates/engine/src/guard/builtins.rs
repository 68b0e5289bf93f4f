//! What the guard knows of DuckDB's settings, functions, pragmas and operators.

/// The settings that a writer may change for its own connection.
pub const SESSION_SETTINGS: [&str; 4] = ["timezone", "calendar", "schema", "search_path"];

/// Table functions that read nothing but their arguments.
pub const PURE_TABLE_FUNCTIONS: &[&str] = &[
    "generate_series",
    "icu_calendar_names",
    "json_each",
    "json_tree",
    "pagelayer_request_input",
    "pg_timezone_names",
    "range",
    "repeat",
    "repeat_row",
    "summary",
    "test_all_types",
    "unnest",
];

/// Table functions whose arguments decide their row count. In another, `nextval` only skips values.
pub const COUNTED_TABLE_FUNCTIONS: &[&str] = &["generate_series", "range", "repeat", "repeat_row"];

/// Table functions that read only the database.
pub const CATALOG_TABLE_FUNCTIONS: &[&str] = &[
    "duckdb_columns",
    "duckdb_constraints",
    "duckdb_databases",
    "duckdb_dependencies",
    "duckdb_functions",
    "duckdb_indexes",
    "duckdb_keywords",
    "duckdb_memory",
    "duckdb_schemas",
    "duckdb_sequences",
    "duckdb_settings",
    "duckdb_table_sample",
    "duckdb_tables",
    "duckdb_triggers",
    "duckdb_types",
    "duckdb_variables",
    "duckdb_views",
    "pragma_collations",
    "pragma_database_size",
    "pragma_metadata_info",
    "pragma_platform",
    "pragma_show",
    "pragma_storage_info",
    "pragma_table_info",
    "pragma_version",
];

/// Scalar functions that write to the log or bind SQL text.
pub const DENIED_SCALAR_FUNCTIONS: [&str; 2] = ["json_serialize_plan", "write_log"];

/// The built-in functions whose result differs between two calls in one transaction.
pub const VOLATILE_FUNCTIONS: &[&str] = &[
    "current_query",
    "current_query_id",
    "currval",
    "gen_random_uuid",
    "nextval",
    "random",
    "setseed",
    "setval",
    "uuid",
    "uuidv4",
    "uuidv7",
];

pub const READ_ONLY_PRAGMAS: &[&str] = &[
    "collations",
    "database_list",
    "database_size",
    "functions",
    "metadata_info",
    "platform",
    "show",
    "show_databases",
    "show_tables",
    "show_tables_expanded",
    "storage_info",
    "table_info",
    "version",
];

/// Table functions that the binder replaces by the table or the query that their argument spells.
pub const TEXT_TABLE_FUNCTIONS: &[&str] = &["query", "query_table"];

/// The functions that make a large value of small constants. DuckDB cannot interrupt every call on one.
pub const GENERATING_FUNCTIONS: &[&str] = &[
    "array_resize",
    "bitstring",
    "generate_series",
    "list_resize",
    "lpad",
    "range",
    "repeat",
    "rpad",
];

pub const STRPTIME_NAMES: [&str; 2] = ["strptime", "try_strptime"];

/// The words of which an interval with months or days needs one, unless it is a difference of times.
pub const INTERVAL_WORDS: &[&str] = &[
    "age",
    "getvariable",
    "interval",
    "to_centuries",
    "to_days",
    "to_decades",
    "to_millennia",
    "to_months",
    "to_quarters",
    "to_weeks",
    "to_years",
];

pub const SEQUENCE_FUNCTIONS: &[&str] = &["currval", "nextval", "setval"];

/// The functions that the binder looks up by name for `a[i]`, `a[i:j]`, `a.b`, `a -> b` and `[a]`.
pub const IMPLICIT_FUNCTIONS: [&str; 8] = [
    "array_extract",
    "array_slice",
    "json_extract",
    "list_value",
    "map_extract_value",
    "struct_extract",
    "union_extract",
    "variant_extract",
];

/// DuckDB keeps a pointer to the binding connection in these. An index outlives that connection.
pub const CONNECTION_BOUND_FUNCTIONS: &[&str] = &[
    "array_grade_up",
    "array_reverse_sort",
    "array_sort",
    "grade_up",
    "list_grade_up",
    "list_reverse_sort",
    "list_sort",
];

/// The operators that only transform their input, without the prefix `LOGICAL_`.
pub const PURE_OPERATORS: &[&str] = &[
    "AGGREGATE_AND_GROUP_BY",
    "ANY_JOIN",
    "ASOF_JOIN",
    "COMPARISON_JOIN",
    "CROSS_PRODUCT",
    "CTE_REF",
    "DELIM_GET",
    "DELIM_JOIN",
    "DEPENDENT_JOIN",
    "DISTINCT",
    "DUMMY_SCAN",
    "EMPTY_RESULT",
    "EXCEPT",
    "EXPRESSION_GET",
    "FILTER",
    "INTERSECT",
    "JOIN",
    "LIMIT",
    "MATERIALIZED_CTE",
    "ORDER_BY",
    "PIVOT",
    "POSITIONAL_JOIN",
    "PROJECTION",
    "RECURSIVE_CTE",
    "SECURE_VIEW",
    "TOP_N",
    "TRIGGER",
    "UNION",
    "UNNEST",
    "WINDOW",
];
