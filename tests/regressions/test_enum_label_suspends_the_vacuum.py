"""An ENUM with the label 'JSON' beside large values does not suspend the vacuum."""

from tests.regressions.availability_support import list_log_lines
from tests.regressions.test_failing_vacuum_causes_failovers import DOCUMENT, start_with_documents


def test_documents_that_are_apart_suspend_no_vacuum(start_cluster):
    cluster = start_with_documents(start_cluster, "TEXT, format ENUM('XML', 'JSON')")
    for _ in range(12):
        rows = f"SELECT if(range < 8, {DOCUMENT}, ''), 'XML' FROM range(2100)"
        cluster.execute(f"INSERT INTO documents {rows}")
        cluster.seal()
    assert not list_log_lines(cluster, "gateway", "vacuums are suspended")
