# Any spill refuses scripts that create a sequence, and a late sequence fails other clients' commits

- Id: new
- Section: writes
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_spill_refuses_scripts_with_a_new_sequence.py`
- Known issue: While the gateway's engine has spilled any data, it refuses a transaction that creates and uses a sequence after a change, a foreign key or `CASCADE`. Such a statement cannot spill itself, and while it runs, another client's commit that must spill fails without effect. Create sequences in an earlier transaction.

## Symptom

- While a session holds a spilled temporary table, a small script with `REFERENCES`, `CREATE SEQUENCE` and an insert is refused on each retry.
- `DROP TABLE ... CASCADE; CREATE OR REPLACE SEQUENCE ...; CREATE TABLE ... AS SELECT nextval(...) ... ORDER BY` cannot sort more than the memory limit.
- Another client's COMMIT fails with "failed to offload data block", and its transaction is rolled back.

No data was wrong. These are regressions of [nextval-around-a-large-update](nextval-around-a-large-update.md).

## Cause

`may_write_large_undo_data` (`crates/gateway/src/sequencer/transaction/sequence_undo.rs`) goes by keywords, even if the undo data is a few bytes. The spill limit (`crates/engine/src/database/spill_limit.rs`) applies to the whole engine, and is exact only while nothing is spilled.

## Fix

None was built. Undoing the earlier fix would bring back wrong values and crashes.
Accepting `REFERENCES`, `CASCADE` or a small `DELETE` needs the size of the transaction's undo data. An estimate that is too low lets DuckDB write to freed memory, and two earlier estimates were.
Raising the memory limit instead of the spill limit's 0 would prevent the eviction beside spilled data too. It was rejected on paper: every statement of the engine could then grow without a bound.

## Cost

None.
