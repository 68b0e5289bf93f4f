"""With `--mode replace`, a later JSON file may mix types that the first file's type holds."""

import pytest

from tests.regressions.load_support import Loader, Refusal


@pytest.mark.parametrize(
    ("first", "expected"),
    [
        ('["x"]', [("[x]",), ("[1, a]",)]),
        ("[7]", Refusal('"tags"')),
        ("null", Refusal("differ in type")),
        ("[]", Refusal("differ in type")),
    ],
)
def test_first_file_decides_a_mixed_list(shared_cluster, tmp_path, first, expected):
    files = [f'{{"tags": {first}}}\n', '{"tags": [1, "a"]}\n']
    Loader(shared_cluster, tmp_path).check(None, files, expected, "--mode", "replace")
