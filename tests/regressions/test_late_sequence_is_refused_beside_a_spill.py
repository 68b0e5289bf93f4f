"""A transaction may first call `nextval` after a change, also if the engine spills."""

import pytest
from adbc_driver_manager import Error

from tests.regressions import test_nextval_around_a_large_update as nextval_tests
from tests.regressions.guard_support import execute
from tests.regressions.outcome_support import WrongOutcomeError, check_outcome
from tests.regressions.test_nextval_around_a_large_update import INSERT, LARGE_UPDATE, SMALL_UPDATE

rates_cluster = nextval_tests.rates_cluster


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the sequence's undo entry can be evicted"
)
def test_transaction_that_names_the_sequence_late_succeeds(rates_cluster):
    nextval_tests.create_other_sequences(rates_cluster)
    with rates_cluster.connect_writer(autocommit=False) as connection:
        try:
            for sql in ["UPDATE events SET id = 2", INSERT, SMALL_UPDATE, LARGE_UPDATE, INSERT]:
                execute(connection, sql)
        except Error as error:
            check_outcome(False, error)
