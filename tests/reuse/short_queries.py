"""Generates row lists, lookups and percentiles: queries that a short scan can answer."""

from tests.reuse.queries import Query, split_items

SOURCES = ["events"] * 4 + ["partitioned", "selected", "combined", "archive.events"]
JOINS = ["{}"] * 6 + [
    "{} JOIN carriers ON carrier_id = carrier_key",
    "{} LEFT JOIN carriers ON carrier_id = carrier_key AND id < 2000",
    "carriers LEFT JOIN {} ON carrier_id = carrier_key AND id > 3000",
    "{} FULL JOIN carriers ON carrier_id = carrier_key",
    "{} ANTI JOIN carriers ON carrier_id = carrier_key AND id < 2500",
    "(FROM {} ORDER BY id DESC, batch LIMIT 3000)",
    "(SELECT * REPLACE (9000 - id AS id) FROM {})",
    "(FROM {0} WHERE id < 1000 UNION ALL FROM {0} WHERE id >= 3000)",
    "(SELECT * REPLACE (max(id) OVER (PARTITION BY width) AS id) FROM {})",
]
FILTERS = """true; true; true; width > 6; label = 'a' AND width = 3; is_late; carrier_id = 2
    id % 500 = 7; depot_id IN (1, 2); batch >= 2000; id < 3000 OR width = 1; NOT (id > 3500)
    id BETWEEN 1000 AND 4000; 3000 >= id; id::SMALLINT < 4000; id > 2500.5; id <> 4000"""
SORT_KEYS = ["time", "instant", "id"] * 3
SORT_KEYS += ["day", "time_s", "time_ms", "time_ns", "epoch_seconds", "batch", "carrier_id"]
DIRECTIONS = ["DESC"] * 4 + ["ASC", "DESC NULLS FIRST", "ASC NULLS FIRST"]
LOOKUPS = """id = {0}; id = {0}; {0} = id; id = '{0}'; id IN ({0}, {1}); id IN ({0}, NULL)
    id = {0} AND width > 2; id = {0} OR id = {1}; id = {0}::SMALLINT; id = {0}.0; batch = {0}
    id >= {0} AND id < {0} + 3; id = {0} AND id = {1}; depot_id = {0}"""
# DuckDB has one formula for a decimal fraction and another for the double in generated SQL.
PERCENTILES = """quantile_disc(id, 0.07); quantile_disc(id, 0.07::DOUBLE); median(charge)
    percentile_disc(0.29) WITHIN GROUP (ORDER BY id DESC); quantile_cont(charge, 0.95)
    quantile_disc(id, [0.14, 0.57])::VARCHAR; quantile_cont(width, 0.35)"""


def create_short_query(generator):
    random = generator.random
    generator.parameters = []
    source = random.choice(JOINS).format(random.choice(SOURCES))
    kind = random.choice(["rows", "rows", "rows", "lookup", "percentile"])
    if kind == "lookup":
        ids = [random.randrange(-5, generator.data.next_id + 5) for _ in range(2)]
        condition = random.choice(split_items(LOOKUPS)).format(*ids)
        sql = f"SELECT id, label, charge FROM {source} WHERE {condition}"
        return Query(sql, [], is_ordered=False)
    key, conditions = random.choice(SORT_KEYS), [f"({random.choice(split_items(FILTERS))})"]
    if random.random() < 0.7:
        column = key if key.startswith(("time", "instant", "day", "epoch")) else "time"
        conditions.append(generator.format_window(column))
    source += f" WHERE {' AND '.join(conditions)}"
    if kind == "percentile":
        sql = f"SELECT {random.choice(split_items(PERCENTILES))} FROM {source}"
        return Query(sql, generator.parameters, is_ordered=False)
    limit = random.choice(["1", "20", "20", "5 OFFSET 2100"])
    order = f"{key} {random.choice(DIRECTIONS)}, id, label, charge"
    sql = f"SELECT id, label, charge FROM {source} ORDER BY {order} LIMIT {limit}"
    return Query(sql, generator.parameters, is_ordered=True)
