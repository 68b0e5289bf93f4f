"""A directory whose key is percent-encoded fills the column of the decoded name."""

import pytest

from tests.regressions.load_support import Loader


@pytest.fixture
def loader(shared_cluster, tmp_path):
    return Loader(shared_cluster, tmp_path)


@pytest.mark.parametrize("definition", [None, 'id INTEGER, "ship day" DATE, "Empfänger" VARCHAR'])
def test_keys_are_decoded(loader, definition):
    if definition:
        loader.create_table(definition)
    loader.load(loader.write_file("ship%20day=2027-01-08/Empf%C3%A4nger=Acme/a.csv", "id\n1\n"))
    columns = "COLUMNS('^(id|ship day|Empfänger)$')"
    assert loader.get_rows(columns) == [("1", "2027-01-08", "Acme")]
