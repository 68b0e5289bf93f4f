# A filter on a generated date or hour matches wrong rows on the gateway

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of time zones
- Test: `tests/regressions/test_generated_time_column_misses_the_workaround.py`

## Symptom

In `America/New_York`, a DELETE by a generated hour removed 8 rows instead of 4, and one by a generated day missed the 25th hour.

## Cause

The guard records the suspect words of a table's generated columns under the table's name (`crates/engine/src/guard/expansion.rs`), but the target of an UPDATE, DELETE or MERGE is another kind of reference. The words also lacked `date_trunc`.

## Fix

The words include `date_trunc`, and a write's target reaches them too.

## Cost

A write to such a table is bound once more if it reads a table: outside UTC for a date or `date_trunc`, and in each zone for `extract`. Not measured.
