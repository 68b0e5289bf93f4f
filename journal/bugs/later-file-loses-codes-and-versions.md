# A type that one file has decided strips the codes or merges the versions of another

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and file loads
- Test: `tests/regressions/test_later_file_loses_codes_and_versions.py`

## Symptom

`load t a.parquet b.parquet` stored the text `01067` of the second file as 1067, and so did a nested JSON key. `--mode replace` of a file with `1.10` and one with `1.1` stored 1.1 twice, although one file with both is refused.

## Cause

Only the top-level columns of text files were checked for codes. The check for versions saw one file at a time.

## Fix

Text from Parquet, Arrow and nested values is refused for an inferred numeric type if it has a leading zero or plus sign. With `--mode replace`, the check for versions covers the CSV files and directories of the whole commit.

## Cost

A later JSON file of the command that created its table has its nested columns checked once more. Speed was not measured.
