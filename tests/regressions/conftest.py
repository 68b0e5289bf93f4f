"""The fixtures of the support modules."""

from tests.regressions.postgres_support import connections

__all__ = ["connections"]
