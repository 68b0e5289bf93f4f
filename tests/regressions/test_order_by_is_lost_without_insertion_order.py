"""The gateway's sorted rows stay sorted with `preserve_insertion_order = false`."""

import pandas as pd
import pytest

from tests.clients.support import connect

QUERY = "SELECT (hash(range) % 10000000)::BIGINT AS weight FROM range(1000000) ORDER BY weight"


@pytest.mark.parametrize("form", ["config", "SET", "SET GLOBAL", "PRAGMA"])
def test_rows_stay_sorted(shared_cluster, tmp_path, form):
    config = {"preserve_insertion_order": False} if form == "config" else {}
    with connect(shared_cluster, threads=4, **config) as connection:
        if not config:
            connection.execute(f"{form} preserve_insertion_order = false")
        connection.execute(f"COPY ({QUERY}) TO '{tmp_path}/sorted.csv'")
        frames = [connection.execute(QUERY).df(), connection.sql(QUERY).df()]
    for frame in [*frames, pd.read_csv(tmp_path / "sorted.csv")]:
        assert frame["weight"].is_monotonic_increasing
