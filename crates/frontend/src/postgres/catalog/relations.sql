_pg_relations AS (FROM _pg_objects WHERE _kind <> 'n')

_pg_columns AS (
    SELECT * EXCLUDE (_base, _is_array),
        coalesce(if(_is_array, _array_oid, _type_oid), 114) AS _column_type_oid,
        coalesce(
            65536 * TRY_CAST(regexp_extract(_type, '^DECIMAL\((\d+)', 1) AS INTEGER)
                + TRY_CAST(regexp_extract(_type, '(\d+)\)', 1) AS INTEGER) + 4,
            -1
        ) AS _modifier
    FROM (
        SELECT *, suffix(_type, ']') AS _is_array,
            regexp_replace(_type, '(?s)(\(.*\))?(\[\d*\])?$', '') AS _base
        FROM (SELECT _oid, unnest(_columns, max_depth := 2) FROM _pg_relations)
    ) LEFT JOIN _pg_types ON list_contains(_duckdb_types, _base)
)

_pg_constraints AS (
    SELECT *, _oid + 2 * _index AS _constraint_oid, _oid + 2 * _index + 1 AS _index_oid,
        list_transform(_keys, lambda k: (k + 1)::SMALLINT) AS _key_numbers
    FROM (
        SELECT _oid, _schema_oid, _schema, generate_subscripts(_constraints, 1) AS _index,
            unnest(_constraints, max_depth := 2)
        FROM _pg_relations
    )
)

pg_am AS (SELECT 403 AS oid, 'art' AS amname, 'i' AS amtype)

pg_namespace AS (
    SELECT _oid AS oid, _schema AS nspname, 10 AS nspowner, NULL::TEXT[] AS nspacl
    FROM (SELECT _oid, _schema FROM _pg_objects WHERE _kind = 'n' UNION ALL SELECT 11, 'pg_catalog')
)

pg_class AS (
    SELECT _oid AS oid, _name AS relname, _schema_oid AS relnamespace, 0 AS reltype, 0 AS reloftype,
        10 AS relowner, if(_kind = 'i', 403, 0) AS relam, 0 AS relfilenode,
        0 AS reltablespace, 0 AS relpages,
        -1::FLOAT AS reltuples, 0 AS reltoastrelid, _has_index AS relhasindex, false AS relisshared,
        'p' AS relpersistence, _kind AS relkind, _check_count AS relchecks, false AS relhasrules,
        false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity,
        false AS relforcerowsecurity, true AS relispopulated, 'd' AS relreplident,
        false AS relispartition, NULL::TEXT[] AS relacl, NULL::TEXT[] AS reloptions,
        NULL::TEXT AS relpartbound
    FROM (
        SELECT _oid, _name, _schema_oid, _kind, _constraints IS NOT NULL AS _has_index,
            coalesce(len(list_filter(_constraints, lambda c: c._constraint_type = 'c')), 0) AS _check_count
        FROM _pg_relations
        UNION ALL
        SELECT _index_oid, _constraint, _schema_oid, 'i', false, 0
        FROM _pg_constraints WHERE _constraint_type IN ('p', 'u')
    )
)

pg_attribute AS (
    SELECT _oid AS attrelid, _column AS attname, _column_type_oid AS atttypid, -1 AS attstattarget,
        if(_column_type_oid = _type_oid, _size, -1) AS attlen, _number AS attnum, 0 AS attndims,
        _modifier AS atttypmod, 'p' AS attstorage, '' AS attcompression,
        NOT _is_nullable AS attnotnull, _default IS NOT NULL AS atthasdef, '' AS attidentity,
        '' AS attgenerated, false AS attisdropped, true AS attislocal, 0 AS attinhcount,
        0 AS attcollation, NULL::TEXT[] AS attacl, NULL::TEXT[] AS attoptions,
        NULL::TEXT[] AS attfdwoptions
    FROM _pg_columns
)

pg_attrdef AS (
    SELECT _oid + _number AS oid, _oid AS adrelid, _number AS adnum, _default AS adbin
    FROM _pg_columns WHERE _default IS NOT NULL
)

pg_description AS (
    SELECT _oid AS objoid, 1259 AS classoid, 0 AS objsubid, _comment AS description
    FROM _pg_relations WHERE _comment IS NOT NULL
    UNION ALL
    SELECT _oid, 1259, _number, _column_comment FROM _pg_columns WHERE _column_comment IS NOT NULL
)

pg_type AS (
    SELECT if(_is_array, _array_oid, _type_oid) AS oid, if(_is_array, '_', '') || _type_name AS typname,
        11 AS typnamespace, 10 AS typowner, if(_is_array, -1, _size) AS typlen, 'b' AS typtype,
        if(_is_array, 'A', 'U') AS typcategory, true AS typisdefined, ',' AS typdelim, 0 AS typrelid,
        if(_is_array, _type_oid, 0) AS typelem, if(_is_array, 0, _array_oid) AS typarray,
        _prefix || 'in' AS typinput, _prefix || 'out' AS typoutput, _prefix || 'recv' AS typreceive,
        _prefix || 'send' AS typsend, false AS typnotnull, 0 AS typbasetype, -1 AS typtypmod,
        0 AS typndims, 0 AS typcollation, NULL::TEXT AS typdefault
    FROM (
        SELECT *, CASE
            WHEN _is_array THEN 'array_'
            WHEN _type_oid < 1082 AND _type_name <> 'json' THEN _type_name
            ELSE _type_name || '_'
        END AS _prefix
        FROM _pg_types, (VALUES (false), (true)) AS kinds(_is_array)
    )
)

pg_constraint AS (
    SELECT c._constraint_oid AS oid, c._constraint AS conname, c._schema_oid AS connamespace,
        c._constraint_type AS contype, false AS condeferrable, false AS condeferred,
        true AS convalidated, c._oid AS conrelid, 0 AS contypid, 0 AS conparentid,
        coalesce(r._oid, 0) AS confrelid, 'a' AS confupdtype, 'a' AS confdeltype,
        's' AS confmatchtype, c._key_numbers AS conkey,
        list_transform(c._referenced_columns, lambda n:
            list_position(list_transform(r._columns, lambda a: lower(a._column)), lower(n))
        ) AS confkey,
        CASE c._constraint_type
            WHEN 'c' THEN 0
            WHEN 'f' THEN (
                SELECT min(k._index_oid) FROM _pg_constraints k
                WHERE k._oid = r._oid AND k._constraint_type IN ('p', 'u')
            )
            ELSE c._index_oid
        END AS conindid
    FROM _pg_constraints c LEFT JOIN _pg_relations r
        ON r._schema_oid = c._schema_oid AND lower(r._name) = lower(c._referenced_table)
)

pg_index AS (
    SELECT _index_oid AS indexrelid, _oid AS indrelid, len(_keys) AS indnatts,
        len(_keys) AS indnkeyatts, true AS indisunique, false AS indnullsnotdistinct,
        _constraint_type = 'p' AS indisprimary, false AS indisexclusion, false AS indisclustered,
        true AS indisvalid, false AS indisreplident, _key_numbers AS indkey,
        list_transform(_keys, lambda k: 0) AS indclass,
        trim(repeat('0 ', len(_keys))) AS indoption, NULL::TEXT AS indexprs, NULL::TEXT AS indpred
    FROM _pg_constraints WHERE _constraint_type IN ('p', 'u')
)

pg_tables AS (
    SELECT _schema AS schemaname, _name AS tablename, 'pagelayer' AS tableowner
    FROM _pg_relations WHERE _kind = 'r'
)

pg_views AS (
    SELECT _schema AS schemaname, _name AS viewname, 'pagelayer' AS viewowner, _sql AS definition
    FROM _pg_relations WHERE _kind = 'v'
)

pg_database AS (
    SELECT 1 AS oid, current_database() AS datname, 10 AS datdba, 6 AS encoding,
        'c' AS datlocprovider, false AS datistemplate, true AS datallowconn, -1 AS datconnlimit,
        0 AS dattablespace, 'C' AS datcollate, 'C' AS datctype, NULL::TEXT AS daticulocale,
        NULL::TEXT[] AS datacl
)
