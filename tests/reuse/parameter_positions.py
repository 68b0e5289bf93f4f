"""Compares queries that have parameters in every position with embedded DuckDB.

Run `python -m tests.reuse.parameter_positions SEED QUERY_COUNT` for a long run.
"""

import itertools
import re
import sys
from collections import Counter
from random import Random

import duckdb

from tests.conftest import create_cluster_factory
from tests.reuse.checker import open_checker
from tests.reuse.results import CONFIGURATION
from tests.reuse.runner import CLUSTER_ARGUMENTS

# No column has a NULL, because DuckDB's semi join on inequalities loses it in the reference too.
DEFINITIONS = """
CREATE TABLE events AS SELECT range AS id, range % 1100 AS lane, lane % 10 AS width,
    lane % 7 AS height, ['a', 'b', 'a,b', 'it''s', ''][lane % 5 + 1] AS label,
    TIMESTAMP '2027-01-01' + to_minutes(range) AS time FROM range(4400);
CREATE TABLE tariffs AS SELECT range AS tariff, range % 9 AS max_width, range % 4 AS min_height
    FROM range(1010)"""
VALUES = {
    "number": list(range(9)),
    "text": ["a", "b", "a,b", "it's", "?", "$1"],
    "time": ["2027-01-01 00:02:00", "2027-01-02 03:04:05"],
    "unit": ["day", "hour"],
}
# <kind> is a parameter with one of the VALUES of that kind.
SOURCES = ["events"] * 8 + [
    "imported_events",
    "(SELECT * REPLACE (width + <number> AS width) FROM events)",
    "events JOIN tariffs ON lane = tariff + <number>",
    "events SEMI JOIN tariffs ON lane = tariff AND max_width > <number>",
    "events SEMI JOIN tariffs ON width < max_width AND height > min_height "
    "AND (lane + tariff) % 2 = 0",
    "events ANTI JOIN tariffs ON width + <number> < max_width",
]
FILTERS = [
    *("label IN <text>", "label NOT IN <text>", "label IN (<text>)", "label IN (<text>, <text>)"),
    *("width BETWEEN <number> AND <number>", "label LIKE <text> || '%'", "<number> < height"),
    *("width IN [<number>, <number>]", "label IS DISTINCT FROM <text>", "id > -<number>"),
    *("position(<text> IN label) > 0", "width IN (SELECT max_width - <number> FROM tariffs)"),
    *("substring(label FROM <number> FOR <number>) <> ''", "label[<number>] = <text>"),
]
GROUPS = [
    *("label", "width // (<number> + 1)", "date_trunc(<unit>, time)", "coalesce(label, <text>)"),
    *("CASE height WHEN <number> THEN <text> ELSE label END", "label IN <text>"),
]
AGGREGATES = [
    *("count(*)", "sum(width * <number>)", "min(id) FILTER (height = <number>)", "max(<text>)"),
    *("count(*) FILTER (label IN <text>) + <number>", "max(time) + INTERVAL (<number>) DAY"),
]
WRAPPERS = [
    "{}",
    "{} HAVING count(*) > <number>",
    "WITH totals AS ({}) SELECT *, <text> AS note FROM totals",
    "FROM ({}) SELECT *, <number> AS extra",
    "SELECT *, <number> AS extra, count(*) OVER recent AS total FROM ({}) "
    "WINDOW recent AS (ORDER BY key ROWS <number> PRECEDING)",
    "FROM ({}) QUALIFY rank() OVER (ORDER BY key) > <number>",
]


def generate_query(random):
    choose, parameters = random.choice, []
    template = choose(WRAPPERS).format(
        f"SELECT {choose(GROUPS)} AS key, {choose(AGGREGATES)} AS result FROM {choose(SOURCES)} "
        f"WHERE time >= <time> AND {choose(FILTERS)} GROUP BY 1"
    )
    is_numbered, numbers = random.random() < 0.5, itertools.count(1)

    def add_parameter(match):
        # The service does not analyse most queries in which two parameters are equal.
        unused_values = [value for value in VALUES[match[1]] if value not in parameters]
        parameters.append(choose(unused_values or VALUES[match[1]]))
        return f"${next(numbers)}" if is_numbered else "?"

    return re.sub(r"<(\w+)>", add_parameter, template), parameters


def compare_queries(start_cluster, seed, query_count):
    """Fails at a difference. Returns how often each kind of execution occurred."""
    cluster = start_cluster(*CLUSTER_ARGUMENTS, "--query-arg=--reuse-min-rows=0")
    path = cluster.directory / "source.duckdb"
    with duckdb.connect(path, config=CONFIGURATION) as connection:
        connection.execute(DEFINITIONS)
        connection.table("events").filter("height < 5").create_view("imported_events")
    cluster.run_cli("import", path)
    random, counts = Random(seed), Counter()
    with open_checker(cluster) as checker:
        checker.apply_statements()
        for _ in range(query_count // 2):
            execution = checker.check_recurring_query(*generate_query(random))
            counts[execution[:90]] += 1
    return counts


if __name__ == "__main__":
    with create_cluster_factory() as start:
        print(compare_queries(start, int(sys.argv[1]), int(sys.argv[2])).most_common())
