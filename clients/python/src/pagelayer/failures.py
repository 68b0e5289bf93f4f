"""The codes in an ADBC error, and the exceptions for a call that may have had an effect."""

import re
from typing import Any

import adbc_driver_flightsql.dbapi as flight_sql

from pagelayer.retry import Failure, Outcome, Reason

NO_REPLY = Failure(Reason.NO_REPLY, Outcome.UNKNOWN)
INVALID = Failure(Reason.INVALID, Outcome.NOT_APPLIED)
# For an error without codes: one of the driver or of a proxy.
FAILURES_BY_GRPC_CODE = {
    None: INVALID,
    "Aborted": Failure(Reason.CONFLICT, Outcome.NOT_APPLIED),
    "Canceled": NO_REPLY,
    "DeadlineExceeded": Failure(Reason.TIMEOUT, Outcome.UNKNOWN),
    "FailedPrecondition": Failure(Reason.SESSION_LOST, Outcome.NOT_APPLIED),
    "Internal": NO_REPLY,
    "InvalidArgument": INVALID,
    "NotFound": Failure(Reason.RESULT_LOST, Outcome.APPLIED),
    "PermissionDenied": Failure(Reason.DENIED, Outcome.NOT_APPLIED),
    # The driver also reports a reply that is too large in this way.
    "ResourceExhausted": Failure(Reason.RESOURCE_EXHAUSTED, Outcome.UNKNOWN),
    "Unauthenticated": Failure(Reason.UNAUTHENTICATED, Outcome.NOT_APPLIED),
    "Unavailable": NO_REPLY,
    "Unimplemented": INVALID,
}


class OutcomeUnknownError(Exception):
    """The call may have taken effect.

    Repeating it with `idempotency_key` is safe, unless `reason` is "key_expired".
    """

    def __init__(
        self, message: str, idempotency_key: str | None = None, reason: str | None = None
    ) -> None:
        super().__init__(message)
        self.idempotency_key, self.reason = idempotency_key, reason


class ResultLostError(Exception):
    """The statement has taken effect, but the rows that it returned are lost."""


class SessionLostError(Exception):
    """The settings and temporary objects are gone. Every call fails until `Writer.close()`.

    If `is_outcome_unknown`, the call may have taken effect: repeat it with `idempotency_key`, after
    creating the state again. Otherwise it had no effect.
    """

    def __init__(
        self, cause: str, is_outcome_unknown: bool = False, idempotency_key: str | None = None
    ) -> None:
        effect = "may have taken effect" if is_outcome_unknown else "had no effect"
        super().__init__(
            f"the session lost its settings and temporary objects, and the call {effect}: "
            f"call close(), and create them again ({cause})"
        )
        self.cause, self.is_outcome_unknown = cause, is_outcome_unknown
        self.idempotency_key = idempotency_key

    def __reduce__(self) -> tuple[Any, ...]:
        """The default would pass the message as `cause`, and so say that the call had no effect."""
        return type(self), (self.cause, self.is_outcome_unknown, self.idempotency_key), vars(self)


def parse_failure(error: flight_sql.Error) -> Failure:
    # The driver puts a reply's headers and trailers here.
    headers = {decode_text(name): decode_text(value) for name, value in error.details}
    if "pagelayer-reason" not in headers:
        unknown = Failure(Reason.DRIVER_FAILED, Outcome.UNKNOWN)
        return FAILURES_BY_GRPC_CODE.get(parse_grpc_code(error), unknown)
    return Failure(
        headers["pagelayer-reason"],
        Outcome(headers["pagelayer-outcome"]),
        headers.get("pagelayer-epoch"),
        headers.get("idempotency-key-state") == "unused",
        headers.get("idempotency-fence-prefix", ""),
    )


def decode_text(text: str | bytes) -> str:
    return text if isinstance(text, str) else text.decode(errors="replace")


def parse_grpc_code(error: flight_sql.Error) -> str | None:
    """ADBC omits `vendor_code` if a reply has headers, but appends the code's name to a message."""
    message = str(error)
    codes = re.findall(r" \(([A-Za-z]+); ", message) or re.findall(r"code = (\w+) desc", message)
    return codes[-1] if codes else None
