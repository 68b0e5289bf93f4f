"""Fixtures that start clusters, and print their logs when a test fails."""

import contextlib

import pytest

from harness import Cluster

# Tests seal on demand, so the timer is slow and publication is fast.
DEFAULT_OPTIONS = {"seal_interval": "1h", "publication_delay": "50ms"}

running_clusters: list[Cluster] = []


@contextlib.contextmanager
def create_cluster_factory():
    with contextlib.ExitStack() as stack:

        def start(*arguments, **options):
            merged = {**DEFAULT_OPTIONS, **options}
            options = {name: value for name, value in merged.items() if value is not None}
            cluster = stack.enter_context(Cluster(*arguments, **options))
            running_clusters.append(cluster)
            stack.callback(running_clusters.remove, cluster)
            return cluster

        yield start


@pytest.fixture
def start_cluster():
    """A function that takes the arguments of `Cluster` and starts one for this test."""
    with create_cluster_factory() as start:
        yield start


@pytest.fixture
def cluster(start_cluster):
    """A new cluster for this test."""
    return start_cluster()


@pytest.fixture(scope="session")
def shared_cluster():
    """One cluster for all tests of a worker that inject no faults. Use `table_name` with it."""
    with create_cluster_factory() as start:
        yield start()


@pytest.fixture
def table_name(request):
    """An SQL identifier that no other test uses."""
    return "".join(character if character.isalnum() else "_" for character in request.node.nodeid)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    report = yield
    if report.failed:
        for cluster in running_clusters:
            report.sections.append((f"logs of {cluster.directory}", cluster.format_logs()))
    return report
