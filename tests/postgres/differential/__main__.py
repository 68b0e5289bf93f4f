"""Compares generated parameters and drivers' SQL on a query service and on PostgreSQL."""

import argparse

from harness.postgres import run_postgres_server
from tests.conftest import create_cluster_factory

from .cases import Table
from .common_types import CommonTypeTable
from .comparison import compare_drivers

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--schemas", type=int, default=20)
parser.add_argument("--queries", type=int, default=100, help="for each driver and schema")
parser.add_argument(
    "--common-types", action="store_true", help="only set operations, CASE and COALESCE"
)
options = parser.parse_args()
table_class = CommonTypeTable if options.common_types else Table
with run_postgres_server() as uri, create_cluster_factory() as start_cluster:
    report = compare_drivers(
        start_cluster(), uri, options.seed, options.schemas, options.queries, table_class
    )
for name, refusals in report.refusals.items():
    for refusal in refusals:
        print(f"refused: {name}: {refusal}")
for difference in report.differences:
    print(f"different: {difference}")
for name, query_count in report.query_counts.items():
    print(f"{name}: {query_count} queries, {len(report.refusals[name])} refused")
print(f"{report.query_counts.total()} queries, {len(report.differences)} different")
report.check_limits()
