# The analysis of a query, or a burst of joins, fails queries for memory

- Id: availability-30
- Section: availability
- Rank: 3
- Status: open
- Found by: models that tested the query service's answers and tested the previous round
- Test: `tests/regressions/test_analysis_or_burst_exhausts_query_memory.py`
- Known issue: A query service can fail queries for memory in a burst of joins, or while it analyzes a partitioned table with a very large ENUM. Limit concurrent joins, and send `pagelayer-reuse: off` for such a table.

## Symptom

Recurring aggregations failed with a limit of 2 GiB on 20 partitions with an ENUM of 100,000 labels that they did not read. Of 200 concurrent short joins, some ran out of memory.

## Cause

`json_serialize_plan` writes every label for each partition, and `MAX_JSON_BYTES` is checked only after the clients' engine has built that text (crates/engine/src/reader/plan.rs). Every admitted query runs at once.

## Fix

Not attempted yet. Suggested: estimate the plan's size from the catalog before serializing, and do not repeat an analysis that ran out of memory. None was suggested for the burst.

The test of the analysis is not strict, because a query must allocate while the analysis runs. It failed in 3 of 3 runs on a loaded machine.

## Cost

Not measured.
