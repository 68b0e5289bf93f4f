import pytest

from harness.query import QueryClient
from tests.conftest import create_cluster_factory

DEFINITIONS = """
CREATE TABLE numbers AS SELECT range AS id, range % 3 AS kind FROM range(100);
CREATE SCHEMA sales;
CREATE TABLE sales.numbers AS SELECT 7 AS id;
CREATE SEQUENCE counter;
CREATE MACRO twice(x) AS 2 * x;
CREATE VIEW doubled AS SELECT twice(id) AS id FROM numbers;
CREATE MACRO get_clock() AS epoch_us(now());
CREATE VIEW clock AS SELECT get_clock() AS value;
CREATE MACRO read_clock() AS TABLE FROM clock;
CREATE VIEW sales.leak AS FROM main.numbers;
CREATE TABLE stamped (id INTEGER, value AS (epoch_us(now())));
INSERT INTO stamped VALUES (1)
"""


@pytest.fixture(scope="package")
def loaded_cluster():
    """A cluster with `DEFINITIONS`, for tests that neither write nor inject faults."""
    with create_cluster_factory() as start:
        cluster = start()
        cluster.execute(*DEFINITIONS.split(";"))
        cluster.seal()
        yield cluster


@pytest.fixture
def client(loaded_cluster):
    return QueryClient(loaded_cluster)


@pytest.fixture
def session(loaded_cluster):
    return QueryClient(loaded_cluster, has_session=True)
