"""A CSV row above the size limit is an error, and is never skipped."""

import gzip

import pytest

from tests.regressions.load_support import Loader, Refusal


@pytest.mark.parametrize("following_rows", ["", "\n3,c\n"], ids=["last", "inner"])
def test_an_oversized_row_is_refused(shared_cluster, tmp_path, following_rows):
    text = f"id,note\n1,a\n2,{'b' * (80 << 20)}{following_rows}"
    contents = gzip.compress(text.encode(), compresslevel=1)
    Loader(shared_cluster, tmp_path).check(None, contents, Refusal("the limit is 16777216"))
