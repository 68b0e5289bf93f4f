"""Compares generated bounds with embedded DuckDB, around the change of a zone's offset."""

import datetime
import os
from collections import Counter
from random import Random

import pytest

from tests.reuse.checker import open_checker
from tests.reuse.queries import split_items

EXPRESSION_COUNT = int(os.environ.get("PAGELAYER_BOUND_EXPRESSIONS", "20"))
# Each zone changes its offset at this UTC time.
CHANGES = [
    ("America/New_York", datetime.datetime(2026, 11, 1, 6)),
    ("Europe/Berlin", datetime.datetime(2026, 3, 29, 1)),
    ("Australia/Lord_Howe", datetime.datetime(2026, 4, 4, 15)),
]
INPUTS = ["TIMESTAMPTZ '{:%FT%T.%f}Z'", "'{}+00'::TIMESTAMPTZ", "TIMESTAMP '{}'", "$1::TIMESTAMPTZ"]
STEPS = """{} + INTERVAL 30 SECOND; {} - INTERVAL '90.5 seconds'; INTERVAL 1 HOUR + {}
    {} - INTERVAL 1 DAY + INTERVAL 24 HOUR; {} + INTERVAL 1 MONTH - INTERVAL 1 MONTH
    {}::TIMESTAMP; {}::TIMESTAMPTZ; {}::TIMESTAMP; {}::TIMESTAMPTZ; {}::TIMESTAMP_S::TIMESTAMP
    {} AT TIME ZONE 'Asia/Kolkata'; date_trunc('minute', {}); date_trunc('hour', {})
    date_trunc('second', {}); time_bucket(INTERVAL '59.999999 seconds', {})
    time_bucket(INTERVAL 90 SECOND, {}); make_timestamp(epoch_us({}) - 7000000)"""


def create_bound(random):
    bound = random.choice(INPUTS)
    for step in random.choices(split_items(STEPS), k=random.randint(0, 3)):
        bound = step.replace("{}", f"({bound})")
    return bound


@pytest.mark.parametrize(("zone", "change"), CHANGES)
def test_bound_equals_that_of_duckdb(reuse_cluster, zone, change):
    random, executions = Random(zone), Counter()
    with open_checker(reuse_cluster) as checker:
        checker.apply_statements(
            f"""CREATE OR REPLACE TABLE ticks AS SELECT range AS instant FROM range(
                TIMESTAMPTZ '{change}Z' - INTERVAL 12 HOUR,
                TIMESTAMPTZ '{change}Z' + INTERVAL 12 HOUR, INTERVAL '1.7 seconds')"""
        )
        checker.session.change_setting("TimeZone", zone)
        for _ in range(EXPRESSION_COUNT):
            sql = f"SELECT count(*) FROM ticks WHERE instant >= {create_bound(random)}"
            for _ in range(6):
                offset_seconds = random.choice([-3600, 0, 0, 3600]) + random.uniform(-100, 100)
                time = change + datetime.timedelta(seconds=offset_seconds)
                parameters = [f"{time}Z"] * ("$1" in sql)
                executions[checker.check_query(sql.format(time), parameters)] += 1
    assert executions["incremental"] + executions["cached"] > executions.total() * 0.7, executions
