"""DuckDB's exception classes for the gateway's errors."""

import contextlib
import re
from collections.abc import Iterator

import adbc_driver_flightsql.dbapi as flight_sql
import duckdb

from pagelayer.failures import OutcomeUnknownError, ResultLostError, SessionLostError, parse_failure
from pagelayer.retry import Reason

CLASSES_BY_PREFIX: dict[str, type[duckdb.Error]] = {
    "Binder": duckdb.BinderException,
    "Catalog": duckdb.CatalogException,
    "Constraint": duckdb.ConstraintException,
    "Conversion": duckdb.ConversionException,
    "Dependency": duckdb.DependencyException,
    "INTERNAL": duckdb.InternalException,
    "INTERRUPT": duckdb.InterruptException,
    "IO": duckdb.IOException,
    "Invalid Input": duckdb.InvalidInputException,
    "Invalid type": duckdb.InvalidTypeException,
    "Mismatch Type": duckdb.TypeMismatchException,
    "Not implemented": duckdb.NotImplementedException,
    "Out of Memory": duckdb.OutOfMemoryException,
    "Out of Range": duckdb.OutOfRangeException,
    "Parser": duckdb.ParserException,
    "Permission": duckdb.PermissionException,
    "Sequence": duckdb.SequenceException,
    "Serialization": duckdb.SerializationException,
    "Syntax": duckdb.SyntaxException,
    "TransactionContext": duckdb.TransactionException,
}
CLASSES_BY_REASON: dict[str, type[duckdb.Error]] = {
    Reason.CANCELLED: duckdb.InterruptException,
    Reason.CONFLICT: duckdb.TransactionException,
    Reason.DENIED: duckdb.PermissionException,
    Reason.INVALID: duckdb.InvalidInputException,
    Reason.RESOURCE_EXHAUSTED: duckdb.OperationalError,
    Reason.UNAUTHENTICATED: duckdb.PermissionException,
}
DRIVER_MESSAGE = re.compile(r"\[FlightSQL\] (.*) \([A-Za-z]+; ", re.DOTALL)


class ConnectionOutcomeUnknownError(OutcomeUnknownError, duckdb.ConnectionException):
    """No gateway answered in time, so the statement or commit may have taken effect."""


class InterruptOutcomeUnknownError(OutcomeUnknownError, duckdb.InterruptException):
    """`interrupt()` has stopped the wait for a statement that may have taken effect."""


class ConnectionResultLostError(ResultLostError, duckdb.ConnectionException):
    """The statement has taken effect, but the rows that it returned are lost."""


class ConnectionSessionLostError(SessionLostError, duckdb.ConnectionException):
    """The connection has lost its settings and temporary objects, and stays unusable."""


class FailoverError(duckdb.TransactionException):
    """The transaction was lost with its gateway. It has not committed, and never will."""


def convert_error(
    error: flight_sql.Error | OutcomeUnknownError | ResultLostError | SessionLostError,
) -> duckdb.Error:
    if isinstance(error, OutcomeUnknownError):
        return ConnectionOutcomeUnknownError(str(error), error.idempotency_key, error.reason)
    if isinstance(error, ResultLostError):
        return ConnectionResultLostError(str(error))
    if isinstance(error, SessionLostError):
        return ConnectionSessionLostError(
            error.cause, error.is_outcome_unknown, error.idempotency_key
        )
    match = DRIVER_MESSAGE.search(str(error))
    message = match[1] if match else str(error)
    error_class = CLASSES_BY_PREFIX.get(message.partition(" Error: ")[0])
    default_class = CLASSES_BY_REASON.get(parse_failure(error).reason, duckdb.ConnectionException)
    return (error_class or default_class)(message)


def is_engine_error(error: BaseException) -> bool:
    """Whether its message is one of DuckDB's, and not of the gateway or the driver."""
    return str(error).partition(" Error: ")[0] in CLASSES_BY_PREFIX


@contextlib.contextmanager
def convert_stream_errors() -> Iterator[None]:
    """pyarrow raises `OSError` for a local query that fails after its first rows."""
    try:
        yield
    except OSError as error:
        message = str(error).removeprefix("IOError: ")
        if error_class := CLASSES_BY_PREFIX.get(message.partition(" Error: ")[0]):
            raise error_class(message) from None
        raise


def create_unsupported_error(reason: str) -> duckdb.Error:
    return duckdb.NotImplementedException(f"Not implemented Error: {reason}")


def create_transaction_error(reason: str) -> duckdb.Error:
    return duckdb.TransactionException(f"TransactionContext Error: {reason}")
