"""`load` ignores the title rows that a spreadsheet has padded with delimiters."""

import pytest

from tests.regressions.load_support import Loader


@pytest.mark.parametrize(
    ("definition", "contents"),
    [
        (None, "Monthly report,,\nname,pieces,pallets\nAcme,1,2\nOrion,,\n"),
        ("name VARCHAR, pieces INTEGER", "Monthly report,\nname,pieces\nAcme,1\nOrion,\n"),
        (
            "name VARCHAR, day DATE, pieces INTEGER",
            "Exported,2026-01-05,\n,,\nname,day,pieces\nAcme,2026-01-01,1\nOrion,2026-01-01,\n",
        ),
        (
            "name VARCHAR, day DATE, pieces INTEGER",
            "Exported,2026-01-05,\nname,day,pieces\nAcme,2026-01-01,1\nOrion,2026-01-01,\n",
        ),
        (
            "name VARCHAR, pieces INTEGER, pallets INTEGER",
            "Report year,2026,\nname,pieces,pallets\nAcme,1,3\nOrion,2,4\n",
        ),
        (None, "Shipments,,\nname,pieces,pallets\nAcme,,\nOrion,,\n"),
    ],
    ids=["new_table", "existing_table", "above_empty_row", "date", "number", "sparse_rows"],
)
def test_a_title_row_is_ignored(shared_cluster, tmp_path, definition, contents):
    Loader(shared_cluster, tmp_path).check(
        definition, contents, [("Acme",), ("Orion",)], columns="name"
    )
