"""Between commas, a column of numbers with three decimal places is loaded as fractions."""

import pytest

from tests.regressions.load_support import Loader, Refusal

FRACTIONS = "id,v\n1,12.500\n2,1.125\n"
ROWS = [("1", "12.500"), ("2", "1.125")]


@pytest.fixture
def loader(shared_cluster, tmp_path):
    return Loader(shared_cluster, tmp_path)


def test_values_are_fractions(loader):
    loader.check(None, FRACTIONS, ROWS)


def test_values_of_several_files_are_fractions(loader):
    files = [FRACTIONS, "id,v\n3,59.913\n"]
    loader.check(None, files, [*ROWS, ("3", "59.913")], "--mode", "replace")


def test_option_reads_digit_groups(loader):
    loader.check(None, FRACTIONS, [("1", "12500"), ("2", "1125")], "--decimal", "comma")


@pytest.mark.parametrize(
    "files",
    [
        [FRACTIONS + "3,800\n"],
        [FRACTIONS, "id,v\n3,800\n"],
        ["id,v\n3,800\n", FRACTIONS],
        ['id,v,price\n1,12.500,"1.234,50"\n'],
        [FRACTIONS.replace(",", ";")],
    ],
)
def test_sign_of_digit_groups_needs_the_option(loader, files):
    loader.check(None, files, Refusal("`decimal`"), "--mode", "replace")
