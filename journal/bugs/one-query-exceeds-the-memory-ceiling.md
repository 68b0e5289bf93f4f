# One query passes an engine's memory ceiling

- Id: availability-11
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that reproduced the admitted limits
- Test: `tests/regressions/test_one_query_exceeds_the_memory_ceiling.py`
- Known issue: A query that builds a very long list of structs with many fields passes the engine's memory ceiling. A query service then ends other queries with it, and a gateway can exhaust its host. Avoid such lists.

## Symptom

`list_resize` of a struct with 24 fields took a gateway's engine past 3,600 MiB under a ceiling of 2,536 MiB. On a query service it ended the engine with another token's query.

## Cause

The ceiling compares the resident size, and the 24 buffers are allocated before any is touched.

## Fix

Not attempted yet. Suggested: count large allocations that are not touched yet.

## Cost

Not measured.
