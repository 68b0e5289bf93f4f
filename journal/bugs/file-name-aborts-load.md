# A file name that is not UTF-8 aborts `load`

- Id: clients-35
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested file loads
- Test: `tests/regressions/test_file_name_aborts_load.py`

## Symptom

`pagelayer load t '*.csv'` panicked if any name in the directory was not UTF-8.

## Cause

The walker of glob 0.3.4 unwraps the name when it skips hidden files. Without that option it would silently skip such a name.

## Fix

The command walks the directories itself, and uses the library only to match names.

## Cost

Not measured.
