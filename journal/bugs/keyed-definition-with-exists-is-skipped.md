# A keyed conditional definition is skipped if its key is reused after another `USE`

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_keyed_definition_with_exists_is_skipped.py`
- Known issue: If one key is reused for the commit of the same `IF EXISTS` or `IF NOT EXISTS` definition after another `USE`, and the transaction uses both schemas, the second commit is skipped as a duplicate. Use a new key for each write.

## Symptom

`CREATE TABLE totals AS FROM a.rates UNION FROM b.rates WHERE EXISTS (...)` commits with a key after `USE a`. After `USE b` the same commit is acknowledged as a duplicate.

## Cause

Since [retry-that-drops-an-index-is-refused](retry-that-drops-an-index-is-refused.md), a commit's tag omits the written schemas of conditional definitions. Any text that contained "exists" counted as one.

## Fix

Only the words `IF EXISTS` and `IF NOT EXISTS` count now, which fixes the reported statement.
The bug remains for those definitions: what they write depends on whether the first attempt has committed, so including it refused true retries. The search path cannot replace it, because a true retry with qualified names may have another one.

## Cost

None.
