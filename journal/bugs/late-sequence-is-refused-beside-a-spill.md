# A transaction that first uses a sequence after a change is refused beside a spill

- Id: new
- Section: writes
- Rank: 3
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_late_sequence_is_refused_beside_a_spill.py`
- Known issue: While the gateway's engine spills, a transaction with autocommit off is refused a sequence that it first uses after a change, if that sequence was busy or the database has over 48. Call `nextval` before the first change, or send the transaction as one script.

## Symptom

With 49 sequences, a transaction updated a row, called `nextval`, updated more than the memory limit, and was refused the next `nextval`. The manual of 0.3.0 has no such limit.

## Cause

The gateway prepares the undo entries of at most 48 sequences that no statement is using. DuckDB can evict the entry of any other, and would then write to freed memory. This remains after [an earlier fix](nextval-around-a-large-update.md).

## Fix

None. The earlier entry has three attempts and the rejected options. Without the refusal, the transaction can store wrong values.

## Cost

None.
