"""A title with a label and a value is ignored directly above a header of two columns."""

import pytest

from tests.regressions.load_support import Loader
from tests.regressions.outcome_support import WrongOutcomeError, check_outcome

DAY_ROWS = "customer,day\nAcme,2026-01-01\nExport Ltd,2026-01-02\n"


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="the title fits both columns")
@pytest.mark.parametrize(
    ("definition", "contents"),
    [
        ("name VARCHAR, pieces INTEGER", "Report year,2026\nname,pieces\nAcme,1\nOrion,2\n"),
        ("customer TEXT, day DATE", f"Generated,2026-01-05\n{DAY_ROWS}"),
        ("customer TEXT, day DATE", f"Printed on,2026-01-05\n{DAY_ROWS}"),
    ],
    ids=["Report year", "Generated", "Printed on"],
)
def test_title_is_ignored(shared_cluster, tmp_path, definition, contents):
    loader = Loader(shared_cluster, tmp_path)
    loader.create_table(definition)
    result = loader.load(loader.write_file("rows.csv", contents))
    check_outcome("looks like data" not in result.stderr, result.stderr)
    assert loader.get_rows() == [tuple(line.split(",")) for line in contents.splitlines()[2:]]
