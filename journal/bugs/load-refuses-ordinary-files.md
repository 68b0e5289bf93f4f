# A load refuses ordinary files

- Id: clients-33
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested file loads
- Test: `tests/regressions/test_load_refuses_ordinary_files.py`

## Symptom

Refused were: a second pandas CSV file or JSON file with an optional nested key, several ISO timestamp spellings, a large CSV file with multi-line values, files of `pzstd`, and the prices 3.5 and 12.50 in a new column. An object with 12,000 keys ran out of memory.

## Cause

Existing and new tables had different rules; any text that starts with a year skipped the rewriting; DuckDB's threads guess where a row starts; only one zstd magic number was known; and each key became a struct field.

## Fix

Fixed: both kinds of table share the JSON conversion and the name `column0`. Only plain ISO spellings skip the rewriting. A file with multi-line values is split on one thread. Skippable frames are recognized. More than 10,000 nested keys are refused with the advice to create a MAP column.

Zeros after a gzip member are skipped.

The prices 3.5 and 12.50 stay refused on purpose, with the advice `--decimal point`. The file `3.5`, `12.50` has the same bytes whether it holds prices or versions. As DOUBLE, the versions 12.50 and 12.5 would be equal; as text, the price 3.5 would exceed 12.50. Every type is silently wrong for one of the two, so only the refusal is right for both.

## Cost

A CSV file with multi-line values is split on one thread. Its time was not measured.
