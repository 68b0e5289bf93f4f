"""Keeps dlt from repeating a load job that may have taken effect.

dlt repeats a job after each `duckdb.ConnectionException`, which other programs rely on catching.
"""

import traceback

import duckdb

from pagelayer.failures import OutcomeUnknownError, ResultLostError, SessionLostError

# It converts each error to one of dlt's, so a program never catches the original class.
DLT_CLIENT_MODULE = "dlt.destinations.impl.duckdb.sql_client"


class TerminalOutcomeUnknownError(OutcomeUnknownError, duckdb.ProgrammingError):
    """dlt takes a `duckdb.ProgrammingError` for terminal, and fails the load."""


def raise_terminal_error_in_dlt(
    error: OutcomeUnknownError | ResultLostError | SessionLostError,
) -> None:
    """Replaces `error` if dlt has made the call, and that may have taken effect."""
    if isinstance(error, SessionLostError) and not error.is_outcome_unknown:
        return
    module_names = (frame.f_globals.get("__name__") for frame, _ in traceback.walk_stack(None))
    if DLT_CLIENT_MODULE in module_names:
        raise TerminalOutcomeUnknownError(
            "the outcome is unknown, so loading this package again could store its rows twice: "
            f"first check whether the table has them ({error})",
            getattr(error, "idempotency_key", None),
            getattr(error, "reason", None),
        ) from error
