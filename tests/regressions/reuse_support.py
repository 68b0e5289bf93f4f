"""A cluster whose query service reuses whatever it can."""

import contextlib

from tests.reuse.checker import open_checker
from tests.reuse.clients import HttpSession
from tests.reuse.runner import CLUSTER_ARGUMENTS


@contextlib.contextmanager
def open_reuse_checker(start_cluster, *statements, session_class=HttpSession):
    """Fails at the end if any checked query has differed from embedded DuckDB."""
    cluster = start_cluster(
        *CLUSTER_ARGUMENTS, "--query-arg=--reuse-min-rows=0", "--query-arg=--warm-up-time=0s"
    )
    with open_checker(cluster, session_class) as checker:
        checker.apply_statements(*statements)
        yield checker
