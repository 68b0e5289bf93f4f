# Another token's failed allocation arrives as a value

- Id: answers-21
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_failed_allocation_arrives_as_a_value.py`

## Symptom

One token repeats a query whose parser memory overruns the budget. Within 45 calls, another token's query succeeds with `Allocation failure` as its value. The test cannot force the race, so its mark is not strict.

## Cause

The service lowers RLIMIT_DATA of the whole engine (crates/engine-client/src/process.rs), and both serializing functions of DuckDB catch every exception.

## Fix

The engine's allocation functions count every failure. A statement that reaches `json_serialize_sql` or `json_serialize_plan` fails with "Out of Memory Error" if the count changes while it runs.
The engine's own calls of both functions fail on such a value too: the check for rounded decimals had passed without a plan.
The query is not repeated, because the one that overruns gets the same error. So the original script, which also counts errors, can still fail, and the test now accepts that error.

## Cost

Such a statement can fail although its own allocations succeeded. Speed not measured.
