"""The column types of generated programs. Trailing spaces tell one type's value formulas apart."""

# ruff: noqa: E501

# Each maps the BIGINT expression {n} to a value.
SIMPLE_TYPES = {
    "INTEGER": "({n})::INTEGER",
    "BIGINT": "({n}) * 1000003",
    "BOOLEAN": "({n}) % 2 = 1",
    "DOUBLE": "({n}) / 4",
    "VARCHAR": "CASE WHEN {n} = 0 THEN '' ELSE 'v' || ({n}) END",
    "VARCHAR ": "repeat('long text ', 3) || ({n})",
    "DECIMAL(18,2)": "(({n}) / 4)::DECIMAL(18,2)",
    "TIMESTAMP": "make_timestamp(({n}) * 1000000)",
}
OTHER_TYPES = {
    "TINYINT": "(127 - ({n}) % 256)::TINYINT",
    "UTINYINT": "(({n}) % 256)::UTINYINT",
    "HUGEINT": "({n})::HUGEINT << 70",
    "INTEGER ": "CASE ({n}) % 3 WHEN 0 THEN 2147483647 WHEN 1 THEN -2147483648 ELSE 0 END::INTEGER",
    "FLOAT": "sqrt({n})::FLOAT",
    "DOUBLE ": "CASE ({n}) % 5 WHEN 0 THEN 'inf'::DOUBLE WHEN 1 THEN 'nan'::DOUBLE ELSE sqrt({n}) END",
    "DATE": "DATE '1970-01-01' + ({n})::INTEGER",
    "UUID": "md5(({n})::VARCHAR)::UUID",
    "BLOB": "encode(repeat('b', ({n}) % 20))",
    "TIMETZ": "('0' || ({n}) % 5 || ':00:00+0' || ({n}) % 3)::TIMETZ",
    "TIMESTAMP_NS": "make_timestamp_ns({n})",
    "INTERVAL": "CASE WHEN ({n}) % 2 = 0 THEN to_days((30 * (({n}) // 2))::INTEGER) ELSE to_months((({n}) // 2)::INTEGER) END",
    "VARCHAR COLLATE NOCASE": "CASE WHEN ({n}) % 2 = 0 THEN 'a' ELSE 'A' END || (({n}) // 2)",
    "VARCHAR  ": "CASE WHEN ({n}) % 97 = 1 THEN repeat(md5(({n})::VARCHAR), 200) ELSE md5(({n})::VARCHAR) END",
    "JSON": "json_object('k', {n})",
    "BIT": "({n})::INTEGER::BIT",
    "BIGNUM": "({n})::BIGNUM",
    "ENUM('a','b','c')": "['a','b','c'][1 + ({n}) % 3]",
    "DECIMAL(38,5)": "({n})::DECIMAL(38,5)",
    "STRUCT(a INTEGER, b VARCHAR)": "{{'a': nullif(({n}) % 4, 3)::INTEGER, 'b': 's' || nullif(({n}) % 5, 1)}}",
    "STRUCT(a STRUCT(x BIGINT, y VARCHAR), b BOOLEAN)": "{{'a': CASE WHEN ({n}) % 3 > 0 THEN {{'x': {n}, 'y': 'y' || nullif(({n}) % 4, 2)}} END, 'b': ({n}) % 2 = 0}}",
    "VARCHAR[]": "list_resize(['e' || ({n}), NULL, 'f'], ({n}) % 4)",
    "INTEGER[2]": "[({n})::INTEGER, nullif(({n}) % 3, 1)::INTEGER]",
    "STRUCT(a INTEGER, l INTEGER[])[]": "[{{'a': ({n})::INTEGER, 'l': range(({n}) % 3)}}, NULL]",
    "MAP(VARCHAR, BIGINT)": "map(['k' || ({n})], [nullif(({n}) % 3, 0)])",
    "UNION(i BIGINT, s VARCHAR)": "CASE WHEN ({n}) % 2 = 0 THEN ({n})::BIGINT::UNION(i BIGINT, s VARCHAR) ELSE ('u' || ({n}))::UNION(i BIGINT, s VARCHAR) END",
}
NEW_TYPES = {
    "VARIANT": "CASE WHEN ({n}) % 2 = 0 THEN ({n})::VARIANT ELSE {{'k': 'v' || ({n})}}::VARIANT END",
    "GEOMETRY": "('POINT(' || ({n}) || ' 1)')::GEOMETRY",
}
TYPES = SIMPLE_TYPES | OTHER_TYPES | NEW_TYPES
COMPRESSIONS = {
    "VARCHAR": ["zstd", "uncompressed", "dict_fsst"],
    "INTEGER": ["rle", "bitpacking", "uncompressed"],
    "DOUBLE": ["alp", "alprd", "rle"],
    "BIGINT": ["rle", "bitpacking"],
}
