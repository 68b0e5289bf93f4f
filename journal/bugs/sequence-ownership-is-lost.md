# A failover or reopen loses `OWNED BY`, and a sequence that owns itself crashes the seal

- Id: writes-33
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations, and one that tried DuckDB's reported bugs on the cluster
- Test: `tests/regressions/test_sequence_ownership_is_lost.py`
- Known issue: `ALTER SEQUENCE ... OWNED BY` is lost at a failover or an engine reopen, so DROP TABLE keeps the sequence. If the owner is the sequence itself, the next seal crashes the engine. Drop sequences explicitly instead.

## Symptom

After a reopen or a failover, DROP TABLE of the owner keeps the sequence. After `ALTER SEQUENCE orders OWNED BY orders` without such a table, the next seal ends all sessions, in 4 of 4 attempts.

## Cause

DuckDB does not store the ownership. Inferred for the crash: the dependency cycle overflows the stack in DuckDB's `ReorderEntry`. The ALTER writes no WAL entry, so the crash comes in the seal, with no statement to quarantine.

## Fix

Not attempted yet. Refuse OWNED BY, or store it and apply it after each open. Refuse an owner that resolves to a sequence (`owner_name` in crates/engine/src/guard/definition.rs).

## Cost

Not measured.
