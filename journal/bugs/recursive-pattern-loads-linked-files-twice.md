# `**` follows a link such as `latest`, and its files are stored twice

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested file loads
- Test: `tests/regressions/test_recursive_pattern_loads_linked_files_twice.py`

## Symptom

With `latest` as a link to one of the directories, `load t '**/*.csv'` stored that directory's rows twice.

## Cause

The walker of the glob library follows symbolic links under `**`.

## Fix

`**` follows no link to a directory that it lists anyway. The first fix followed no link at all, which [omitted files](recursive-pattern-omits-linked-directories.md). A link that the pattern names, or matches with `*`, is followed.

## Cost

Not measured.
