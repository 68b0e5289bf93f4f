# A JDBC script or a pipeline read several snapshots

- Id: answers-7
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the PostgreSQL port
- Test: `tests/regressions/test_pipeline_reads_several_snapshots.py`

## Symptom

Two counts before one Sync were 2 and 3. `SET LOCAL snapshot` succeeded there, and was ignored.

## Cause

Only a simple Query message opened an implicit transaction.

## Fix

Before a portal runs outside a transaction, the connection reads up to two messages ahead. Unless Sync follows, it opens an implicit transaction, which ends at Sync or becomes explicit at BEGIN.
Opening one for every statement would be simpler, but a single CREATE TEMP TABLE would then succeed and vanish. Describing a statement opens none, because asyncpg prepares without a Sync.

## Cost

A single statement is unchanged. A pipeline holds its snapshot until Sync. Not measured.
