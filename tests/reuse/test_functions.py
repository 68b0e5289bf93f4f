"""Each allowed function and cast keeps its result when its bound form is printed and bound again.

PAGELAYER_REUSE_CALLS=100000 checks every overload instead of a sample.
"""

import os
from random import Random

from harness import REPOSITORY_ROOT
from tests.reuse.checker import open_checker

CALL_COUNT = int(os.environ.get("PAGELAYER_REUSE_CALLS", "300"))
FUNCTIONS_PATH = REPOSITORY_ROOT / "crates/analysis/src/deterministic_functions.txt"
TIMES = ["'2026-03-29 02:30:01.234567'", "'1969-12-31 23:59:59.5'", "'2001-02-03'"]
UNSIGNED_TYPES = ["UTINYINT", "USMALLINT", "UINTEGER", "UBIGINT"]
TIME_TYPES = ["DATE", "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS"]
LITERALS = {
    **{name: ["2", "-3", "1"] for name in ["TINYINT", "SMALLINT", "INTEGER", "BIGINT", "HUGEINT"]},
    **{name: ["2", "0", "7"] for name in UNSIGNED_TYPES},
    **dict.fromkeys([*TIME_TYPES, "TIMESTAMP WITH TIME ZONE"], TIMES),
    "BOOLEAN": ["true", "false", "true"],
    "DECIMAL(4,1)": ["0.5", "-999.9", "12.3"],
    "DECIMAL(18,6)": ["0.25", "123456789012.654321", "-1.000001"],
    "DECIMAL(38,10)": ["0.75", "12345678901234567890.0123456789", "-7.1"],
    "FLOAT": ["0.1", "-2.5", "3e10"],
    "DOUBLE": ["0.3", "1e-7", "-0e0"],
    "VARCHAR": ["'day'", "'%Y'", "'a,É''b'", "'Asia/Kolkata'", "'$.a'", "'sum'", "'DESC'", "'i'"],
    "JSON": ["'{\"a\": [1, 2.50]}'", "'\"day\"'", "'3'"],
    "UUID": [f"'0190163d-8694-739b-aea5-966c26f8ad9{digit}'" for digit in range(3)],
    "ENUM('year', 'day', '1')": ["'day'", "'year'", "'1'"],
    "TIME": ["'01:02:03.5'", "'24:00:00'", "'00:00:00'"],
    "INTERVAL": ["'90 minutes'", "'1 month'", "'-1 day 3 microseconds'"],
    "INTEGER[]": ["[3, 1, NULL]", "[]", "[2]"],
    "DOUBLE[]": ["[0.5, 0.25]", "[1, 0]", "[0.1, 0.9]"],
    "VARCHAR[]": ["['day', 'year']", "['%Y']", "['']"],
}
LIST_OVERLOADS = """SELECT DISTINCT function_name, function_type, parameter_types, varargs
    FROM duckdb_functions() WHERE function_type IN ('scalar', 'aggregate', 'macro', 'window')
    ORDER BY ALL"""


def create_samples(checker):
    columns = ", ".join(f'"{name}" {name}' for name in LITERALS)
    rows = [", ".join(values[index] for values in LITERALS.values()) for index in range(3)]
    checker.apply_statements(
        f"CREATE OR REPLACE TABLE samples (id INTEGER, {columns})",
        *(f"INSERT INTO samples VALUES ({index}, {row})" for index, row in enumerate(rows)),
        "INSERT INTO samples (id) VALUES (3)",
    )


def generate_argument(random, parameter_type):
    name = parameter_type or ""
    matches = [other for other in LITERALS if other.partition("(")[0] == name]
    similar = [other for other in LITERALS if other.endswith("]") or not name.endswith("]")]
    name = random.choice(matches or similar)
    literal = random.choice(LITERALS[name])
    forms = [f'"{name}"', literal, f"CAST({literal} AS {name})", "NULL"]
    return random.choices(forms, [12, 5, 4, 1])[0]


def generate_call(random, name, kind, parameter_types, variadic_type):
    types = parameter_types + [variadic_type] * (random.randrange(3) if variadic_type else 0)
    call = f'"{name}"({", ".join(generate_argument(random, item) for item in types)})'
    if kind == "window" or (kind == "aggregate" and random.random() < 0.3):
        return f"{call} OVER (ORDER BY id)"
    return call


def test_functions_and_casts_survive_printing(reuse_cluster):
    # mode() may return any of several equally frequent values.
    random, names = Random(1), set(FUNCTIONS_PATH.read_text().split()) - {"mode"}
    with open_checker(reuse_cluster) as checker:
        create_samples(checker)
        checker.session.change_setting("TimeZone", "Europe/Berlin")
        overloads = checker.reference.connection.execute(LIST_OVERLOADS).fetchall()
        calls = {generate_call(random, *item) for item in overloads * 5 if item[0] in names}
        calls |= {
            f"{random.choice(['CAST', 'TRY_CAST'])}({generate_argument(random, left)} AS {right})"
            for left in LITERALS
            for right in LITERALS
        }
        forms = ["{} + {}", "{} * {} * {}", "{} % {}", "{} / {}", "{} < {}", "{} IN ({}, {})"]
        forms += ["coalesce({}, {})", "if(id = 1, {}, {})", "{} BETWEEN {} AND {}"]
        calls |= {
            form.format(*(generate_argument(random, name) for _ in range(3)))
            for form in forms * 50
            for name in (None, "DECIMAL")
        }
        sample, printed_count = random.sample(sorted(calls), min(CALL_COUNT, len(calls))), 0
        for call in sample:
            # The service runs the printed plan, to convert this bound instead of the column.
            sql = f"""SELECT {call} FROM samples SEMI JOIN
                (FROM samples WHERE "TIMESTAMP" > TIMESTAMPTZ '2020-01-01') ON true"""
            types = checker.reference.run_query(sql).duckdb_types
            # The service exports these types in its own way.
            if types and not any(name in types[0] for name in ("UHUGE", "BIT", "TIME WITH", "NUM")):
                execution = checker.check_query(sql)
                printed_count += "no aggregation" in execution or execution == "incremental"
        print(f"{printed_count} of {len(sample)} calls ran as printed")
        assert printed_count > len(sample) / 3
