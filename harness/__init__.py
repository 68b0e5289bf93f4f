"""Cluster control for the tests, the benchmarks and the demo."""

from harness.cluster import Cluster
from harness.commands import CommandError
from harness.endpoints import Endpoints
from harness.tools import REPOSITORY_ROOT, run_python, wait_until

__all__ = ["REPOSITORY_ROOT", "Cluster", "CommandError", "Endpoints", "run_python", "wait_until"]
