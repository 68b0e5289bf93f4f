"""Times dashboards on a mount and on a local copy of the same snapshot, in turn, without load.

This isolates the cost of a cached refresh through the mount.
"""

import argparse
import dataclasses
import time

import numpy as np

from bench.freight import clients, floor_copy
from bench.freight.dashboards import draw_dashboard
from bench.freight.records import Refresh, Result
from bench.reads.load import FreightLoad, print_figures, summarize_refreshes
from harness import Cluster


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python -m bench.reads.same_snapshot", description=__doc__
    )
    parser.add_argument("--refreshes", type=int, default=1000)
    arguments = parser.parse_args()
    with Cluster(database="freight") as cluster:
        load = FreightLoad(cluster)
        period = load.run([], 15).period
        cluster.seal()
        mount = load.create_source(0, 4)
        copy = dataclasses.replace(mount, directory=cluster.directory / "copy" / mount.database)
        floor_copy.copy_latest_snapshot(mount, copy)
        for is_long_lived in (True, False):
            sources = [
                dataclasses.replace(one, is_long_lived=is_long_lived) for one in (mount, copy)
            ]
            generator = np.random.default_rng(load.workload.seed)
            refreshes: list[list[Refresh]] = [[], []]
            for count in range(arguments.refreshes):
                dashboard = draw_dashboard(load.workload, generator, 0)
                # The second of a pair finds the CPU's caches warm, so the order alternates.
                for index in (count % 2, 1 - count % 2):
                    refreshes[index].append(
                        clients.time_refresh(
                            sources[index], load.workload, dashboard, "warm", time.time()
                        )
                    )
            print_figures(
                Result(load.workload, period, [*refreshes[0], *refreshes[1]]),
                long_lived=is_long_lived,
                mount=summarize_refreshes(refreshes[0]),
                floor=summarize_refreshes(refreshes[1]),
            )


if __name__ == "__main__":
    main()
