# A keyed conditional definition is skipped if its key is reused after another `USE`

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_keyed_definition_with_exists_is_skipped.py`

## Symptom

`CREATE TABLE totals AS FROM a.rates UNION FROM b.rates WHERE EXISTS (...)` commits with a key after `USE a`. After `USE b` the same commit is acknowledged as a duplicate.

## Cause

Since [retry-that-drops-an-index-is-refused](retry-that-drops-an-index-is-refused.md), a commit's tag omits the written schemas of conditional definitions. Any text that contained "exists" counted as one.

## Fix

At first, only the words `IF EXISTS` and `IF NOT EXISTS` counted, which fixed the reported statement but not those definitions. What they write depends on whether the first attempt has committed, so including it refused true retries.

The exception is gone. A commit is a duplicate if [its search paths or its bound plans are equal](keyed-transaction-with-other-sources-is-skipped.md).

## Cost

A transaction whose conditional definition binds differently in the retry is confirmed only under the same search path.
