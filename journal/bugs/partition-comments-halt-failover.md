# The comments that the gateway copies to a new partition cannot be replayed, and halt the database

- Id: writes-7
- Section: writes
- Rank: 1
- Status: fixed
- Found by: two models: one tested SQL on the gateway, and one followed its leads
- Test: `tests/regressions/test_partition_comments_halt_failover.py`

## Symptom

A partitioned table had a column comment, and a check or generated column that names a user's type. After a staged load, or a roll whose checkpoint was refused, a failover halted the database
with "Type with name status does not exist". Seals beside a transaction failed too, and cancelled that transaction.

## Cause

The gateway runs `COMMENT ON COLUMN` on each new partition. Its replay binds the table's expressions again, before the database is attached. A client's comment on such a table is checkpointed, but the gateway's own was not.

## Fix

Before a replay, the engine removes the comments on partitions' columns from the WAL. Afterwards it copies them from the table's view, whose own comments replay without binding a table.

Checkpointing the gateway's own DDL was the proposal. It would not have started a database that 0.3.0 left halted, it would have made staged loads fail beside long transactions, and a roll
cannot be undone when DuckDB refuses its checkpoint. The other entries of a roll, a merge or an attach create, rename or drop tables and views, and DuckDB binds no expression for those.

The test opens a killed cluster of 0.3.0 on which that release halts.

## Cost

A replay reads the WAL's entry headers once more, and rewrites the WAL if it has such a comment. Not measured. No checkpoint is added, and no format changes.
