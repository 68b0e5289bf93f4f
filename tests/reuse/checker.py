"""Compares given queries with embedded DuckDB."""

import contextlib
import itertools
import re

from tests.reuse.clients import HttpSession
from tests.reuse.results import Reference


class Checker:
    def __init__(self, cluster, session_class=HttpSession):
        self.cluster, self.session = cluster, session_class(cluster)
        self.reference, self.differences = None, []
        self.limits = itertools.count(100_000)

    def apply_statements(self, *statements):
        self.cluster.execute(*statements)
        if self.reference:
            self.reference.connection.close()
        self.reference = Reference(self.cluster, self.cluster.seal())

    def check_query(self, sql, parameters=(), is_ordered=False):
        """Records a difference, and returns how the query ran."""
        session, reference = self.session, self.reference
        reference_sql, numbers = sql, itertools.count(1)
        if "WINDOW" in sql:
            # DuckDB would number the markers of that clause first.
            reference_sql = re.sub(r"\?", lambda _: f"${next(numbers)}", sql)
        expected = reference.run_query(reference_sql, parameters, session.settings)
        actual = session.run_query(sql, parameters)
        if difference := session.compare_results(reference, expected, actual, is_ordered):
            context = f"{actual.execution}, {session.settings}, {parameters}"
            self.differences.append(f"{sql:.500} ({context}): {difference}")
        return actual.execution

    def check_recurring_query(self, sql, parameters=()):
        """Another LIMIT avoids the cached result, but shares the partial results."""
        self.check_query(f"{sql} LIMIT {next(self.limits)}", parameters)
        return self.check_query(f"{sql} LIMIT {next(self.limits)}", parameters)

    def close(self):
        self.session.close()
        if self.reference:
            self.reference.connection.close()


@contextlib.contextmanager
def open_checker(cluster, session_class=HttpSession):
    """Fails at the end if any query has differed."""
    with contextlib.closing(Checker(cluster, session_class)) as checker:
        yield checker
    assert not checker.differences, "\n".join(checker.differences)
