"""The optimizer rules of DuckDB that are known to return wrong rows."""

import duckdb

# With the first version of DuckDB that has each.
FAULTY_OPTIMIZERS = {
    # It takes a row group's statistics for values that exist, also after a DELETE or an UPDATE, so
    # ORDER BY with LIMIT returns wrong rows.
    "row_group_pruner": (1, 5),
    # It can lose the scale of a decimal sum.
    "partial_aggregate_pushdown": (2, 0),
}
DUCKDB_VERSION = tuple(int(part) for part in duckdb.__version__.split(".")[:2])


def add_faulty_optimizers(disabled_optimizers: str) -> str:
    """Extends a value of DuckDB's setting `disabled_optimizers`."""
    names = [name for name, version in FAULTY_OPTIMIZERS.items() if version <= DUCKDB_VERSION]
    return ",".join(filter(None, [disabled_optimizers, *names]))
