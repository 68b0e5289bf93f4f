# A failover or reopen loses `OWNED BY`, and a sequence that owns itself crashes the seal

- Id: writes-33
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the documented limitations, and one that tried DuckDB's reported bugs on the cluster
- Test: `tests/regressions/test_sequence_ownership_is_lost.py`

## Symptom

After a reopen or a failover, DROP TABLE of the owner keeps the sequence. After `ALTER SEQUENCE orders OWNED BY orders` without such a table, the next seal ends all sessions, in 4 of 4 attempts.

## Cause

DuckDB does not store the ownership. Inferred for the crash: the dependency cycle overflows the stack in DuckDB's `ReorderEntry`. The ALTER writes no WAL entry, so the crash comes in the seal, with no statement to quarantine.

## Fix

`OWNED BY` is refused for a stored sequence. Storing it would need a new table in the file, which every rename, drop, restore and reopen would have to follow. No file can hold an ownership, so no database is locked out.
`table restore` no longer checks for an owned sequence.

## Cost

A script that has the statement fails until it is removed.
