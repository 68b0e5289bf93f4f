# `**` silently omits the files below a linked directory

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_recursive_pattern_omits_linked_directories.py`

## Symptom

A regression, though a documented one. With `exports/2025` as a link to another volume, `load t 'exports/**/*.csv'` loaded both years on 0.3.0. It now succeeds with one, without a warning; with `--mode replace` the other year's rows would disappear.

## Cause

`expand_pattern` (crates/cli/src/file_patterns.rs:39) follows no link, to avoid loading a directory twice.

## Fix

`**` follows links after it has listed the real directories. It skips a link whose target it has listed, or whose target contains the link.

## Cost

Not measured.
