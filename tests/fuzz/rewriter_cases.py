"""Cases for the rewriters of the PostgreSQL port, and for long values on it and over HTTP."""

import json

from tests.fuzz import http_cases
from tests.fuzz.postgres_cases import (
    BINARY_LAYOUTS,
    ELEMENT_OIDS,
    create_extended_query,
    encode_string,
    run_session,
)
from tests.fuzz.rewritten_sql import (
    TYPES,
    generate_long_value,
    generate_rewritten_query,
    generate_value,
)

# DuckDB may need minutes for a generated statement. The port must still answer.
SET_TIMEOUT = (b"Q", encode_string("SET statement_timeout = '2s'"))
VALUE_QUERIES = [
    "SELECT $1",
    "SELECT $1::TYPE",
    "SELECT coalesce(sum(id * 0.5), $1) FROM events",
    "SELECT 0.50 UNION SELECT $1",
    "FROM events WHERE id = $1",
    "FROM events WHERE id * 0.5 = $1",
    "FROM events WHERE id * 0.5 = ANY($1)",
    "FROM events WHERE note = $1",
    "FROM events WHERE now() > $1",
    "SELECT now() + $1",
]


def generate_value_query(generator):
    return generator.choice(VALUE_QUERIES).replace("TYPE", generator.choice(TYPES))


def send_query(case, sql, oid, value):
    parameter = (oid, 0, value.encode()) if "$1" in sql else None
    messages = create_extended_query(sql, case.generator.randrange(2), parameter)
    return run_session(case, [SET_TIMEOUT, *messages])


def send_rewritten_query(case):
    generator = case.generator
    sql, oid = generate_rewritten_query(generator), generator.choice([0, 0, 0, 25, 1700])
    return send_query(case, sql, oid, generate_value(generator))


def send_long_postgres_value(case):
    generator = case.generator
    sql, value = generate_value_query(generator), generate_long_value(generator)
    if generator.random() < 0.4:
        literal = "'" + value.replace("'", "''") + "'"
        sql = sql.replace("$1", generator.choice([literal, literal, value]))
    oid = generator.choice([0, generator.choice([*BINARY_LAYOUTS, *ELEMENT_OIDS])])
    return send_query(case, sql, oid, value)


def send_long_http_value(case):
    generator = case.generator
    sql, value = generate_value_query(generator), generate_long_value(generator)
    parameter = generator.choice([json.dumps(value), value])
    body = f'{{"sql": {json.dumps(sql)}, "parameters": [{parameter}]}}'
    headers = {"content-type": "application/json", "statement-timeout": "2s"}
    return http_cases.is_success(http_cases.send_request(case, "POST", "/v1/sql", body, headers))
