"""Lists the crash points in the source code, so that a new one is tested without registration."""

import functools
import re

from harness import REPOSITORY_ROOT


@functools.cache
def find_crash_points(*groups):
    """Returns the names `<group>.<step>` for these groups, sorted."""
    pattern = re.compile(rf'\.crash_point\(\s*"((?:{"|".join(groups)})\.[^"]+)"')
    paths = REPOSITORY_ROOT.glob("crates/*/src/**/*.rs")
    names = sorted({name for path in paths for name in pattern.findall(path.read_text())})
    assert {name.partition(".")[0] for name in names} == set(groups)
    return names
