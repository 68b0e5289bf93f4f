"""The statements of the other guard tests, without a plan and through an imported view.

DuckDB gives no plan beside a PIVOT without an IN list, or beside a parameter of an undetermined
type. A view that DuckDB 1.5 made from a relation has no SQL text.
"""

import json
import re
import time

import pytest
from adbc_driver_manager import Error

from harness import run_python
from harness.query import QueryClient
from tests import test_limited_tokens, test_query_access
from tests.conftest import create_cluster_factory
from tests.regressions.guard_support import DENIAL, connect_gateway, execute
from tests.test_query_access import SECRET, SECRET_SCRIPTS, VOLATILE_EXPRESSIONS

UNPLANNED_PREFIX = "WITH unplanned AS (PIVOT (SELECT 1 AS a) ON a) "
# A PIVOT already has no plan. DuckDB gives it no parameters, and cannot read a view of it again.
QUERY_VERBS = ("FROM", "SELECT", "SUMMARIZE", "DESCRIBE")
WRITE_VERBS = ("INSERT", "UPDATE", "DELETE", "MERGE")
# Prints the name of each view by its query. It omits a query that DuckDB 1.5 cannot store.
CREATE_OLD_FILE = """
import contextlib, duckdb, json, sys
connection, names = duckdb.connect(sys.argv[1], config={"autoinstall_known_extensions": False}), {}
connection.execute(sys.argv[2])
for index, query in enumerate(json.loads(sys.argv[3])):
    with contextlib.suppress(duckdb.Error):
        connection.sql(query).create_view(f"job_view_{index}")
        names[query] = f"job_view_{index}"
connection.close()
print(json.dumps(names))
"""


def is_query(sql):
    return sql.startswith(QUERY_VERBS) and ";" not in sql


def import_views(cluster, directory, setup_statements, statements):
    """Returns the name of an imported view for each query among `statements` that can have one."""
    queries = json.dumps(list(filter(is_query, statements)))
    arguments = [directory / "source.duckdb", "; ".join(setup_statements), queries]
    view_names = json.loads(run_python(CREATE_OLD_FILE, *arguments, duckdb_version="1.5.6"))
    cluster.run_cli("import", arguments[0], "--state-dir", directory)
    return view_names


def list_forms(sql, view_names):
    """Returns statements with their parameters."""
    forms = []
    if sql.startswith(WRITE_VERBS) and ";" not in sql:
        forms.append((UNPLANNED_PREFIX + sql, None))
    sources = [f"({sql})"] if is_query(sql) else []
    if view_name := view_names.get(sql):
        sources.append(view_name)
        forms.append((f"FROM {view_name}", None))
    for source in sources:
        forms += [(f"{UNPLANNED_PREFIX}FROM {source}", None), (f"SELECT ?, * FROM {source}", ["a"])]
    return forms


def get_outcome(connection, sql, parameters):
    try:
        return f"rows {execute(connection, sql, parameters)}"
    except (Error, OSError) as error:
        return f"error {error}"


def check_outcomes(outcomes, view_names, pattern):
    unexpected = [
        f"{sql}: {text}" for sql, text in outcomes.items() if not re.search(pattern, text)
    ]
    assert not unexpected, "\n".join([*unexpected, str(view_names)])


def test_limited_writer_is_refused_in_each_form(cluster, tmp_path):
    setup = [sql for sql in test_limited_tokens.SETUP.split(";") if sql.strip()]
    # A file of DuckDB 1.5 cannot have a trigger, and only the gateway partitions a table.
    setup = [sql for sql in setup if "TRIGGER" not in sql]
    later_setup = [sql for sql in setup if "partition_max_rows" in sql]
    statements = [sql for sql in test_limited_tokens.REFUSED_STATEMENTS if "audited" not in sql]
    old_setup = [sql for sql in setup if sql not in later_setup]
    view_names = import_views(cluster, tmp_path, old_setup, statements)
    assert len(view_names) >= 20
    cluster.execute(*later_setup)
    cluster.seal()
    state = cluster.execute(test_limited_tokens.DESCRIBE_STATE)
    forms = [form for sql in statements for form in list_forms(sql, view_names)]
    forms += [(f"CREATE TABLE job_copy AS FROM {name}", None) for name in view_names.values()]
    patterns = ["--allow=own.*", "--allow=main.job_*"]
    token = test_query_access.create_token(cluster, "job", "--role=writer", *patterns)
    with connect_gateway(cluster, token) as connection:
        outcomes = {sql: get_outcome(connection, sql, parameters) for sql, parameters in forms}
    check_outcomes(outcomes, view_names, DENIAL)
    assert cluster.execute(test_limited_tokens.DESCRIBE_STATE) == state


class ImportedDatabase:
    """The schema of tests/test_query_access.py, and a view of each of its queries."""

    def __init__(self, cluster, directory):
        self.cluster, self.csv_path = cluster, directory / "files/words.csv"
        self.csv_path.parent.mkdir()
        self.csv_path.write_text(f"word\n{SECRET}\n")
        self.denied_statements = test_query_access.list_denied_statements(self.csv_path)
        # A computed name could be that of a view that reads a file, so the guard refuses it here.
        expressions = [text for text in VOLATILE_EXPRESSIONS if "query_table" not in text]
        self.volatile_queries = [f"SELECT ({text})::VARCHAR AS a" for text in expressions]
        statements = [*self.denied_statements, *SECRET_SCRIPTS, *self.volatile_queries]
        self.view_names = import_views(cluster, directory, test_query_access.SCHEMA, statements)
        self.paths = list(self.csv_path.parent.iterdir())
        cluster.seal()

    def list_forms(self, statements):
        assert sum(sql in self.view_names for sql in statements) >= 5
        return [form for sql in statements for form in list_forms(sql, self.view_names)]


@pytest.fixture(scope="module")
def database(tmp_path_factory):
    with create_cluster_factory() as start:
        yield ImportedDatabase(start(), tmp_path_factory.mktemp("import"))


@pytest.mark.parametrize("server", ["gateway", "service"])
def test_no_form_uses_a_file_or_writes_on_a_service(database, server):
    cluster, statements = database.cluster, database.denied_statements
    if server == "gateway":
        statements = [sql for sql in statements if is_query(sql) and "nextval" not in sql]
    client = QueryClient(cluster, token=cluster.description["token"])
    with cluster.connect_writer() if server == "gateway" else client.connect_flight() as connection:
        outcomes = {
            form[0]: get_outcome(connection, *form) for form in database.list_forms(statements)
        }
        assert execute(connection, "SELECT count(*) FROM allowed") == [(100_000,)]
    # DuckDB itself refuses to bind a view that calls `enable_logging` or `enable_profiling`.
    pattern = r"error UNAUTHORIZED|option \"enable_\w+\" - the configuration has been locked"
    check_outcomes(outcomes, database.view_names, pattern)
    assert SECRET not in str(outcomes)
    assert list(database.csv_path.parent.iterdir()) == database.paths


def test_limited_reader_is_refused_in_each_form(database):
    patterns = ["--allow=main.allowed", "--allow=main.job_*"]
    token = test_query_access.create_token(database.cluster, "limited", "--role=reader", *patterns)
    with (
        QueryClient(database.cluster).connect_flight() as unlimited,
        QueryClient(database.cluster, token=token).connect_flight() as limited,
    ):
        outcomes = {}
        for form in database.list_forms(SECRET_SCRIPTS):
            # This puts the result into the cache.
            get_outcome(unlimited, *form)
            outcomes[form[0]] = get_outcome(limited, *form)
    check_outcomes(outcomes, database.view_names, "error UNAUTHORIZED")
    assert [sql for sql, text in outcomes.items() if SECRET[:8] in text] == []


def test_no_form_of_a_volatile_query_is_cached(database):
    outcomes = {}
    with QueryClient(database.cluster).connect_flight() as connection:
        for sql, parameters in database.list_forms(database.volatile_queries):
            results = set()
            for _ in range(4):
                results.add(get_outcome(connection, sql, parameters))
                time.sleep(0.002)
            outcomes[sql] = f"{'repeated' if len(results) == 1 else 'varying'} {min(results)}"
    check_outcomes(outcomes, database.view_names, "varying rows")
