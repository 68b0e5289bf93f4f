# An acknowledged update from `'1 month'` to `'30 days'` is not stored

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the gateway's commit and takeover path
- Test: `tests/regressions/test_update_to_an_equal_interval_is_lost.py`

## Symptom

A column held `'1 month'`. An `UPDATE`, an `INSERT OR REPLACE` and a `MERGE` each set it to `'30 days'`, and were acknowledged. The gateway and the next snapshot still had `'1 month'`,
so `DATE '2027-02-01' + term` gave March 1 instead of March 3. No fault is needed, and 0.3.0 does the same. An `UPDATE` with `RETURNING` stored the value.

A differential test found it, because the gateway and an in-memory DuckDB skipped different updates.

## Cause

DuckDB skips the in-place update of a value that equals the stored one, while its vector has no other update. Intervals are equal if their lengths are, with 30 days to a month and 24 hours to a day.

[The rules for the WAL](../wal-replay.md) know this, and `updates_replay_exactly` in `crates/engine/src/writer/replay.rs` checkpoints such an update. That keeps a replay equal to the engine, but the engine has already skipped the value.
The manual admits only the sign of a zero.

## Fix

A statement whose plan updates an `INTERVAL` in place, also inside a struct, runs with DuckDB's `debug_force_update_to_del_and_insert` (`Fault::EqualInterval` in `planner_faults.rs`). So does an update
without a plan, if it names such a column or may set unnamed ones. The commit is still checkpointed.

That is impossible for a table that a foreign key references, because DuckDB refuses to delete a referenced row, and for a `MERGE` with several `WHEN MATCHED` actions, which [would repeat rows](interval-merge-repeats-rows.md).
The skip applies only to a vector without updates. So `equal_intervals.rs` first adds a microsecond to the column, and subtracts it again, in the statement's transaction. For an `UPDATE` or `MERGE` without a volatile expression,
it selects the rows with the statement's own join and filter. Otherwise it takes all rows. A source that chooses other rows each time, as an unordered `LIMIT` may, could still reach a vector without updates; that was not observed.

The statement is refused if those two updates are impossible or visible: the interval is inside a struct or a union, no other value passes a `CHECK`, or the table has an `UPDATE` trigger.
With a `CHECK` on the column, each row gets a value that passes it: a microsecond more or less, or the column's minimum or maximum.

Setting NULL first does not help, because DuckDB compares with the stored value and its stored validity. One row for each vector would be cheaper, but SQL does not show where vectors begin.

The test of triggers found a third case. An `INSERT` of literal rows reused the analysis of its template without the workarounds, so its trigger's update was lost on any table. Such a statement now gets its own analysis.

[What remains of this](interval-update-of-a-referenced-table-is-refused.md) is open.

## Cost

Rows that are deleted and inserted move to the end of their table or partition, and all of their columns are written. An upsert into a referenced table that sets an `INTERVAL` updates that whole column twice.
The three refused cases worked in 0.3.0, unless the intervals were equal. Not measured.
