# `restore` rolls back session records and fences

- Id: writes-18
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that checked clients' histories, and one that followed other testers' leads
- Test: `tests/regressions/test_restore_forgets_sessions_and_fences.py`

## Symptom

After a `restore`, a rolled-back ADBC ingest was stored, a session that had run `USE` wrote to the wrong table, and a fenced attempt committed.

## Cause

These records are rows of the key table, which `restore` and `import` replace with the data.

## Fix

The first term after a replacement reads them from the previous snapshot, which the replaced term sealed last, and commits the missing ones before it serves. A term that crashes first leaves the log empty, so the next one repeats the step.

Putting the lineage into session ids was rejected: it does nothing for fences, whose ids clients choose, and it would end every connection at a restore and at the upgrade.

Two limits remain. A halted gateway cannot seal, so its unsealed records are lost ([recover-forgets-fences.md](recover-forgets-fences.md)). And a previous snapshot whose read fails is skipped with a warning, because damage to it may be the reason for the restore. [A slow one was skipped too](slow-restore-forgets-fences.md).

[A later fix](restore-of-a-damaged-database-forgets-fences.md) makes that safe.

## Cost

The first term after a replacement starts one more engine, and so can a failover of an idle database; not measured. No format or protocol change.
