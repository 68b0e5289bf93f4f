# A load refuses ordinary files

- Id: clients-33
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested file loads
- Test: `tests/regressions/test_load_refuses_ordinary_files.py`
- Known issue: For a new table, `load` refuses a CSV column of prices such as `3.5` and `12.50`, because they could be versions. Set `--decimal point`, or create the table first.

## Symptom

Refused were: a second pandas CSV file or JSON file with an optional nested key, several ISO timestamp spellings, a large CSV file with multi-line values, files of `pzstd`, and the prices 3.5 and 12.50 in a new column. An object with 12,000 keys ran out of memory.

## Cause

Existing and new tables had different rules; any text that starts with a year skipped the rewriting; DuckDB's threads guess where a row starts; only one zstd magic number was known; and each key became a struct field.

## Fix

Fixed: both kinds of table share the JSON conversion and the name `column0`. Only plain ISO spellings skip the rewriting. A file with multi-line values is split on one thread. Skippable frames are recognized. More than 10,000 nested keys are refused with the advice to create a MAP column.

Open: 3.5 beside 12.50 has the same shape as the versions 1.9 and 1.10, which the manual promises to refuse. No fix can serve both. gzip with trailing zero padding is still refused.

## Cost

A CSV file with multi-line values is split on one thread. Its time was not measured.
