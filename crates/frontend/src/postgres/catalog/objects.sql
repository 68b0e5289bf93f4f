-- One row for each schema, table and view: its schema, its name, and its description as JSON.
-- $1 is the protected schema, $2 the infix of partitions and $3 the prefix of staging tables.
-- DuckDB's own OIDs differ between snapshots, so an object's OID comes from its rank by name.
WITH objects AS (
    SELECT database_name, schema_name, '' AS name, oid AS id, 'n' AS kind, comment, NULL AS sql
    FROM system.main.duckdb_schemas()
    UNION ALL
    SELECT database_name, schema_name, table_name, table_oid, 'r', comment, NULL
    FROM system.main.duckdb_tables()
    UNION ALL
    SELECT database_name, schema_name, view_name, view_oid, if(contains(sql, $2), 'r', 'v'), comment,
        if(contains(sql, $2), NULL, regexp_replace(sql, '^CREATE VIEW ("[^"]*"|[^"])*? AS ', ''))
    FROM system.main.duckdb_views()
    WHERE NOT internal
), table_columns AS (
    SELECT table_oid AS id, list({
        _number: column_index, _column: column_name, _type: data_type, _is_nullable: is_nullable,
        _default: column_default, _column_comment: comment
    } ORDER BY column_index) AS column_list
    FROM system.main.duckdb_columns()
    WHERE database_name = current_database()
    GROUP BY id
), table_constraints AS (
    SELECT table_oid AS id, list({
        _constraint: constraint_name, _constraint_type: lower(constraint_type[1]),
        _text: constraint_text, _keys: constraint_column_indexes,
        _referenced_table: referenced_table, _referenced_columns: referenced_column_names
    } ORDER BY constraint_index) AS constraint_list
    FROM system.main.duckdb_constraints()
    WHERE constraint_type <> 'NOT NULL'
    GROUP BY id
)
SELECT schema_name, name, to_json({
    _oid: 16384 + 1024 * row_number() OVER (ORDER BY schema_name, name),
    _schema_oid: 16384 + 1024 * rank() OVER (ORDER BY schema_name),
    _schema: schema_name, _name: name, _kind: kind, _comment: comment, _sql: sql,
    _columns: column_list, _constraints: constraint_list
})::VARCHAR
FROM objects LEFT JOIN table_columns USING (id) LEFT JOIN table_constraints USING (id)
WHERE database_name = current_database() AND schema_name <> $1
    AND NOT contains(name, $2) AND NOT starts_with(name, $3)
