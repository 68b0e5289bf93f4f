"""Generates row lists, lookups and percentiles: queries that a short scan can answer."""

from random import Random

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
ROW_LIST_COUNT = 4


def format_filtered_source(generator, random, key):
    """`random` chooses all but the window's bounds."""
    source = random.choice(JOINS).format(random.choice(SOURCES))
    conditions = [f"({random.choice(split_items(FILTERS))})"]
    if random.random() < 0.8:
        if key.startswith(("time", "instant", "day", "epoch")):
            conditions.append(generator.format_window(key))
        else:
            conditions.append(f"id <= {generator.random.randrange(generator.data.next_id + 500)}")
    return f"{source} WHERE {' AND '.join(conditions)}"


def create_row_list(generator):
    """Until rows are added, a few lists recur with other windows, and so can share a result."""
    random = Random(f"{generator.data.next_id} {generator.random.randrange(ROW_LIST_COUNT)}")
    key, limit = random.choice(SORT_KEYS), random.choice(["1", "20", "20", "5 OFFSET 2100"])
    order = f"{key} {random.choice(DIRECTIONS)}, id, label, charge"
    source = format_filtered_source(generator, random, key)
    return f"SELECT id, label, charge FROM {source} ORDER BY {order} LIMIT {limit}"


def create_lookup(generator):
    random = generator.random
    ids = [random.randrange(-5, generator.data.next_id + 5) for _ in range(2)]
    source = random.choice(JOINS).format(random.choice(SOURCES))
    condition = random.choice(split_items(LOOKUPS)).format(*ids)
    return f"SELECT id, label, charge FROM {source} WHERE {condition}"


def create_percentile(generator):
    random = generator.random
    source = format_filtered_source(generator, random, random.choice(SORT_KEYS))
    return f"SELECT {random.choice(split_items(PERCENTILES))} FROM {source}"


def create_short_query(generator):
    generator.parameters = []
    create_sql = generator.random.choice([create_row_list] * 3 + [create_lookup, create_percentile])
    sql = create_sql(generator)
    return Query(sql, generator.parameters, is_ordered=create_sql is create_row_list)
