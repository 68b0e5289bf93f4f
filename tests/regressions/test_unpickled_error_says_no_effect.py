"""An error that crosses a process boundary keeps its outcome, its key and its message."""

import pickle

import pytest
from pagelayer import OutcomeUnknownError, SessionLostError
from pagelayer.dbapi.errors import convert_error

ERRORS = [
    SessionLostError("failover", True, "key"),
    OutcomeUnknownError("unknown", "key", "timeout"),
]


@pytest.mark.parametrize("error", [*ERRORS, *map(convert_error, ERRORS)])
def test_pickling_keeps_the_outcome(error):
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))
    assert copy.idempotency_key == "key"
