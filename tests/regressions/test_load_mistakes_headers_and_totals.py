"""A load takes no row of data for the header, and no row of totals for data."""

import pytest

from tests.regressions.load_support import Loader, Refusal


@pytest.fixture
def loader(shared_cluster, tmp_path):
    return Loader(shared_cluster, tmp_path)


ROWS = "customer,pieces\nAcme,10\nDelta,20\nOrion,5\n"


@pytest.mark.parametrize("definition", [None, "customer VARCHAR, pieces INTEGER"])
@pytest.mark.parametrize(
    "last_rows", ["Total,35", "Grand total:,35", ",35", "Subtotal,35\nTotal,35"]
)
def test_a_row_of_totals_is_refused(loader, definition, last_rows):
    loader.check(definition, f"{ROWS}{last_rows}\n", Refusal("'35' is the sum"))


@pytest.mark.parametrize("last_row", ["Total,36", "Baltic,35", ",36"])
def test_a_similar_row_is_data(loader, last_row):
    loader.check(None, f"{ROWS}{last_row}\n", [("4",)], columns="count(*)")


@pytest.mark.parametrize("name", ["ports.csv", "day=2027-01-08/ports.csv"])
@pytest.mark.parametrize("first_row", ["Hamburg,Germany", "Kansas City,Missouri"])
def test_a_first_row_like_the_others_is_the_header(loader, name, first_row):
    result = loader.load(loader.write_file(name, f"{first_row}\nAntwerp,Belgium\n"))
    assert "taken as the header" in result.stdout
    assert loader.get_rows(f'"{first_row.split(",")[0]}"') == [("Antwerp",)]


@pytest.mark.parametrize("header", ["hafen,staat", "Port Name,Flag", "HAFEN,STAAT"])
def test_a_first_row_unlike_the_others_is_the_header(loader, header):
    path = loader.write_file("day=2027-01-08/ports.csv", f"{header}\nAntwerp,Belgium\n")
    assert "taken as the header" in loader.load(path).stdout
    assert loader.get_rows() == [("Antwerp", "Belgium", "2027-01-08")]
