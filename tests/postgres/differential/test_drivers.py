"""A short run of `make differential-postgres`."""

from .common_types import CommonTypeTable
from .comparison import compare_drivers


def test_drivers_get_the_values_of_postgresql(cluster, reference_uri):
    compare_drivers(cluster, reference_uri, seed=1, schema_count=4, query_count=40).check_limits()


def test_values_keep_their_digits_in_a_common_type(cluster, reference_uri):
    compare_drivers(cluster, reference_uri, 1, 2, 30, CommonTypeTable).check_limits()
