"""Decides what follows each failed attempt of a call. It does no I/O, and reads no clock.

Invariants (I21):
- An unknown outcome becomes "not applied" only through the gateway's check of the key. That
  check fences the attempts so far, so later ones have another fence id.
- No attempt starts after the key of an earlier one may have expired.
"""

import enum
import math
from dataclasses import dataclass, field

# Gateways remember a key for an hour by default. They also check its age against their own setting.
MAXIMUM_KEY_AGE_SECONDS = 3300
# A call during which this many gateways or sessions have failed may be the cause.
MAXIMUM_FAILOVER_COUNT = 8
# A gateway that answers with an error gets this many attempts of a call before the others.
MAXIMUM_ANSWERED_ATTEMPT_COUNT = 4
# A session with state needs its connection. It counts as lost after this long without a gateway.
RECONNECT_TIMEOUT_SECONDS = 5


class Outcome(enum.StrEnum):
    APPLIED = enum.auto()
    NOT_APPLIED = enum.auto()
    UNKNOWN = enum.auto()


class Reason(enum.StrEnum):
    """The gateway's reason codes that the package acts on, and three of its own."""

    CANCELLED = enum.auto()
    CONFLICT = enum.auto()
    DENIED = enum.auto()
    GATEWAY_LOST = enum.auto()
    INTERRUPTED = enum.auto()
    INVALID = enum.auto()
    KEY_EXPIRED = enum.auto()
    KEY_REUSED = enum.auto()
    RESOURCE_EXHAUSTED = enum.auto()
    RESULT_LOST = enum.auto()
    SESSION_LOST = enum.auto()
    UNAUTHENTICATED = enum.auto()
    UNAVAILABLE = enum.auto()

    DRIVER_FAILED = enum.auto()
    NO_REPLY = enum.auto()
    TIMEOUT = enum.auto()


FAILOVER_REASONS = {Reason.INTERRUPTED, Reason.GATEWAY_LOST, Reason.SESSION_LOST}
OUTAGE_REASONS = {Reason.INTERRUPTED, Reason.GATEWAY_LOST, Reason.UNAVAILABLE, Reason.NO_REPLY}
# After GATEWAY_LOST, the next gateway in the list is likely the dead one.
SAME_GATEWAY_REASONS = {Reason.CONFLICT, Reason.RESOURCE_EXHAUSTED, Reason.GATEWAY_LOST}
RETRYABLE_REASONS = {Reason.TIMEOUT, *FAILOVER_REASONS, *OUTAGE_REASONS, *SAME_GATEWAY_REASONS}


@dataclass(frozen=True)
class Failure:
    """How one attempt has ended."""

    reason: str
    outcome: Outcome
    # The term of the gateway that answered.
    epoch: str | None = None
    # Whether the gateway has checked that no attempt with the key has committed.
    is_key_unused: bool = False
    # What the next fence id must start with, after a restore has lost the fences.
    required_fence_prefix: str = ""


class Action(enum.Enum):
    RETRY = enum.auto()
    RETRY_ON_NEXT_GATEWAY = enum.auto()
    FAIL = enum.auto()
    FAIL_SESSION = enum.auto()


@dataclass
class RetryState:
    """One call. Each `now` is in seconds, on a clock that also advances during a suspension."""

    # Counts from the first failure.
    timeout_seconds: float
    has_session_state: bool = False
    # Whether each attempt creates whatever state it needs beyond `has_session_state`.
    can_replace_session: bool = False
    # The start of the first attempt that may have committed.
    uncertain_since: float | None = None
    # Random. The count of key checks that found the key unused completes the fence id.
    fence_prefix: str = ""
    fence_count: int = 0
    attempt_count: int = 0
    timeout_count: int = 0
    # Of all attempts together.
    outcome: Outcome = Outcome.NOT_APPLIED
    reason: str | None = None
    _attempt_started_at: float = 0
    _failed_at: float | None = None
    _failovers: set[str | int] = field(default_factory=set)

    def start_attempt(self, now: float) -> None:
        self.attempt_count += 1
        self._attempt_started_at = now

    def get_key_age_seconds(self, now: float) -> int | None:
        return None if self.uncertain_since is None else math.ceil(now - self.uncertain_since)

    def get_fence_id(self) -> str:
        return f"{self.fence_prefix}-{self.fence_count}" if self.fence_count else self.fence_prefix

    def get_delay_seconds(self) -> float:
        return min(0.02 * self.attempt_count, 0.5)

    def record_failure(self, failure: Failure, now: float) -> Action:
        self.reason = reason = failure.reason
        self._update_outcome(failure)
        self.fence_count += failure.is_key_unused
        self.fence_prefix = failure.required_fence_prefix + self.fence_prefix
        self.timeout_count += reason == Reason.TIMEOUT
        if reason in FAILOVER_REASONS:
            # An ending term refuses many attempts.
            epoch = failure.epoch if reason == Reason.INTERRUPTED else None
            self._failovers.add(epoch or self.attempt_count)
        if self._failed_at is None:
            self._failed_at = now

        can_replace_session = self.can_replace_session and not self.has_session_state
        if reason == Reason.SESSION_LOST and not can_replace_session:
            return Action.FAIL_SESSION
        if reason not in RETRYABLE_REASONS:
            return Action.FAIL
        timeout_seconds = self.timeout_seconds
        if self.has_session_state and reason in OUTAGE_REASONS:
            timeout_seconds = min(timeout_seconds, RECONNECT_TIMEOUT_SECONDS)
        if (self.get_key_age_seconds(now) or 0) > MAXIMUM_KEY_AGE_SECONDS:
            self.reason = Reason.KEY_EXPIRED
        if (
            self.reason == Reason.KEY_EXPIRED
            or now - self._failed_at >= timeout_seconds
            or len(self._failovers) >= MAXIMUM_FAILOVER_COUNT
        ):
            is_unreachable = reason in OUTAGE_REASONS or reason == Reason.TIMEOUT
            return Action.FAIL_SESSION if self.has_session_state and is_unreachable else Action.FAIL
        if reason in SAME_GATEWAY_REASONS and self.attempt_count < MAXIMUM_ANSWERED_ATTEMPT_COUNT:
            return Action.RETRY
        return Action.RETRY_ON_NEXT_GATEWAY

    def _update_outcome(self, failure: Failure) -> None:
        if failure.outcome != Outcome.NOT_APPLIED and self.uncertain_since is None:
            self.uncertain_since = self._attempt_started_at
        if Outcome.APPLIED in (self.outcome, failure.outcome):
            self.outcome = Outcome.APPLIED
        elif self.uncertain_since is None or failure.is_key_unused:
            self.outcome = Outcome.NOT_APPLIED
        else:
            self.outcome = Outcome.UNKNOWN
