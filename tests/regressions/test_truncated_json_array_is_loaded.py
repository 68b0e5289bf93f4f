"""A JSON array is loaded whole, or refused."""

import pytest

from tests.regressions.load_support import Loader, Refusal


@pytest.fixture
def loader(shared_cluster, tmp_path):
    return Loader(shared_cluster, tmp_path)


TEXT = '[{"id": 1, "tags": [2]},\n {"id": 2, "tags": []} ]'


def test_every_prefix_is_refused(loader):
    loader.create_table("id INTEGER, tags INTEGER[]")
    statuses = {
        loader.post(TEXT[:length].encode(), "text/plain")[0] for length in range(1, len(TEXT))
    }
    assert (statuses, loader.get_rows()) == ({400}, [])


@pytest.mark.parametrize("separator", ["", "\n"])
def test_concatenated_arrays_are_refused(loader, separator):
    loader.check(None, TEXT + separator + TEXT, Refusal("JSON"))
