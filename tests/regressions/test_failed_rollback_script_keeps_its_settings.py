"""A script that fails as `not_applied` has not changed its session, also with a ROLLBACK."""

import pytest

from tests.regressions.outcome_support import check_one_of, create_schema
from tests.regressions.recover_support import call_gateway


@pytest.mark.parametrize("ending", ["ROLLBACK", "COMMIT"])
def test_search_path_is_restored(shared_cluster, ending):
    with create_schema(shared_cluster) as schema:
        new_session = {"pagelayer-session": "new"}
        reply_headers = call_gateway(shared_cluster, "/v1/sql", "USE main", new_session)[1]
        headers = {"pagelayer-session": reply_headers["pagelayer-session"]}
        script = f"BEGIN; USE {schema}; SELECT error('invalid'); {ending}"
        outcome = call_gateway(shared_cluster, "/v1/sql", script, headers)[2]["outcome"]
        reply = call_gateway(shared_cluster, "/v1/sql", "SELECT current_schema() AS name", headers)
        check_one_of((outcome, reply[2]["rows"]), ("not_applied", [{"name": "main"}]))
