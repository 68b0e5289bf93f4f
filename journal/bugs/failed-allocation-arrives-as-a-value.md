# Another token's failed allocation arrives as a value

- Id: answers-21
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_failed_allocation_arrives_as_a_value.py`
- Known issue: While one query overruns a query service's memory, allocations of other queries can fail too, and `json_serialize_sql` then returns "Allocation failure" as its value. Check that function's `error` field.

## Symptom

One token repeats a query whose parser memory overruns the budget. Within 45 calls, another token's query succeeds with `Allocation failure` as its value. The test cannot force the race, so its mark is not strict.

## Cause

Inferred: the service lowers RLIMIT_DATA of the whole engine (crates/engine-client/src/process.rs), and the function catches the exception.

## Fix

Not attempted yet. Fail or repeat each query that ran while an allocation was refused.

## Cost

Not measured.
