# A load rounds values to types from another file or another moment

- Id: clients-12
- Section: clients
- Rank: 1
- Status: fixed
- Found by: a model that tested file loads
- Test: `tests/regressions/test_load_rounds_values_to_other_types.py`

## Symptom

Of two concurrent first loads, one stored 8 for 7.5 and dropped times of day. `--mode replace` of several files stored `01067` as 1067 and 2.375 as 2.4, and dropped a struct field.

## Cause

The table was looked up once, before the parsing, and the commit cast as INSERT does. The types of a new table came from the first file alone.

## Fix

A load carries the column types for which its values were checked. The append path, the statement path and a staged load compare them with the table that they write, and fail with a conflict, which the command retries. With several files in one commit, each file's types are inferred, combined, and then checked against every file. In the default mode each file is its own commit, so a later code such as `01067` is refused for a column that the same command made numeric. A later command treats that column like any other numeric one. The first version described the protected staging table, which denied every staged append of a file; the test of the staged path caught that.

## Cost

With several files and a new table, text is read once more. An HTTP client can get 409 and must retry. The reply gains `is_new_table`, and the command sends a header that older gateways ignore. Speed was not measured.
