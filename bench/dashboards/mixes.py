"""The three sets of dashboards."""

from typing import Any, NamedTuple

import numpy as np

from bench.dashboards import varied
from bench.freight import dashboards
from bench.freight.dashboards import Execute
from bench.freight.workload import Workload, get_zipf_weights
from harness.endpoints import Rows

MIX_NAMES = ["freight", "unique", "varied"]


class FreightDashboard(NamedTuple):
    workload: Workload
    dashboard: dashboards.Dashboard
    # Each query also returns this number, so that no two refreshes have a query in common.
    nonce: int | None

    def run(self, execute: Execute, _lag_seconds: int) -> Any:
        def execute_unique(sql: str) -> Rows:
            rows = execute(sql.replace(" FROM ", f", {self.nonce} FROM ", 1))
            return [row[:-1] for row in rows if row[-1] == self.nonce]

        row_counts, answers = dashboards.run_dashboard(
            execute if self.nonce is None else execute_unique, self.workload, self.dashboard
        )
        return row_counts, dashboards.compute_digest(answers)

    def is_correct(self, observation: Any, _clock_error_seconds: float = 0) -> bool:
        row_counts, digest = observation
        expected = dashboards.compute_expected_answers(self.workload, self.dashboard, row_counts)
        return bool(digest == dashboards.compute_digest(expected))


Dashboard = FreightDashboard | varied.VariedDashboard


def draw_dashboards(
    mix_name: str, workload: Workload, generator: np.random.Generator, count: int
) -> list[Dashboard]:
    if mix_name == "varied":
        choices = varied.create_dashboards(workload)
        ranks = generator.choice(len(choices), count, p=get_zipf_weights(len(choices)))
        return [choices[rank] for rank in ranks]
    return [
        FreightDashboard(
            workload,
            dashboards.draw_dashboard(workload, generator, 0),
            int(generator.integers(2**52)) if mix_name == "unique" else None,
        )
        for _ in range(count)
    ]
