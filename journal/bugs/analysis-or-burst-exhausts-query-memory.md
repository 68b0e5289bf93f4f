# The analysis of a query, or a burst of joins, fails queries for memory

- Id: availability-30
- Section: availability
- Rank: 3
- Status: fixed
- Found by: models that tested the query service's answers and tested the previous round
- Test: `tests/regressions/test_analysis_or_burst_exhausts_query_memory.py`

## Symptom

Recurring aggregations failed with a limit of 2 GiB on 20 partitions with an ENUM of 100,000 labels that they did not read. Of 200 concurrent short joins, some ran out of memory.

## Cause

`json_serialize_plan` writes every label for each partition, and `MAX_JSON_BYTES` is checked only after the clients' engine has built that text (crates/engine/src/reader/plan.rs). Every admitted query runs at once.

## Fix

The engine refuses to serialize a plan for reuse if the column types of the tables that the query reaches exceed 4 MiB when serialized (crates/engine/src/reader/plan_size.rs). It measures one partition of each table, once.
The guard still serializes the plan of a limited token's query, and so does the check for rounded decimals.

A query that runs out of memory before its first rows, beside at least eight others, waits until they have ended, for at most 10 s. It then runs again, one at a time (crates/query/src/sharing/memory_retry.rs).

## Cost

In such a burst, a query that can never fit fails later, after up to two more attempts and 60 s in their queue. Speed not measured.
