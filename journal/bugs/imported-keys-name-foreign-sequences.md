# After `backup restore` or `import`, old commit sequences make retries hang or lie

- Id: writes-17
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that checked clients' histories, and one that tested the operator's tools
- Test: `tests/regressions/test_imported_keys_name_foreign_sequences.py`

## Symptom

In a new cluster, a repeated write got no reply. After a later `table restore`, a stored write was reported as discarded.

## Cause

The imported key table held the old cluster's commit sequences, while the new log started at 1.

## Fix

Before it commits an import, the gateway opens the uploaded files in a second engine, and gives the new snapshot a sequence no lower than any key's. The command has no DuckDB, and a backup's manifest would not cover `import`.
Renumbering the keys instead would have lost their order relative to the records of table restores. A file that the gateway cannot open is now refused.

A database that 0.3.0 has imported keeps foreign sequences until those keys expire. A duplicate above the end of the log is answered with the newest snapshot's sequence (checked once with a database that 0.3.0 imported).
A `table restore` in that period can still misjudge those keys.

## Cost

An import starts one more engine, which replays the file's WAL; not measured. No format or protocol change.
