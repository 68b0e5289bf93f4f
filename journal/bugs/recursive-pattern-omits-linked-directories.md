# `**` silently omits the files below a linked directory

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_recursive_pattern_omits_linked_directories.py`
- Known issue: A pattern with `**` in `load` silently omits directories that are symbolic links, which 0.3.0 loaded. Name such a directory in a pattern of its own.

## Symptom

A regression, though a documented one. With `exports/2025` as a link to another volume, `load t 'exports/**/*.csv'` loaded both years on 0.3.0. It now succeeds with one, without a warning; with `--mode replace` the other year's rows would disappear.

## Cause

`expand_pattern` (crates/cli/src/file_patterns.rs:39) follows no link, to avoid loading a directory twice.

## Fix

Not attempted yet. Follow a link unless its canonical target is visited anyway, or print a warning for each link that is skipped.

## Cost

Not measured.
