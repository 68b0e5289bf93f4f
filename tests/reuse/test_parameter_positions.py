"""A short run of the comparison with parameters in every position."""

from tests.reuse.parameter_positions import compare_queries


def test_generated_queries_match_duckdb(start_cluster):
    counts = compare_queries(start_cluster, seed=1, query_count=300)
    assert counts["incremental"] > counts.total() / 4, counts
