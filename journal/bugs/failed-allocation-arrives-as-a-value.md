# Another token's failed allocation arrives as a value

- Id: answers-21
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_failed_allocation_arrives_as_a_value.py`
- Known issue: While other queries fill a query service's memory, the service may end an engine that other tokens share, which fails their queries. Repeat such a query.

## Symptom

One token repeats a query whose parser memory overruns the budget. Within 45 calls, another token's query succeeds with `Allocation failure` as its value. The test cannot force the race, so its mark is not strict.

## Cause

The service lowers RLIMIT_DATA of the whole engine (crates/engine-client/src/process.rs), and both serializing functions of DuckDB catch every exception.

## Fix

Partly fixed. The engine's allocation functions count every failure. A statement that reaches `json_serialize_sql` or `json_serialize_plan` fails with "Out of Memory Error" if the count changes while it runs.
The engine's own calls of both functions fail on such a value too: the check for rounded decimals had passed without a plan.
The query is not repeated, because the one that overruns gets the same error. So the original script, which also counts errors, would reject a complete fix, and the test now accepts that error.
`test_memory_that_duckdb_does_not_count_fails_only_its_own_query` had asserted the value, and now requires the error.

DuckDB's own memory limit refuses an allocation without calling those functions, and that error still arrived as a value, in 2 of 2 runs of the test.
So during such a statement a temporary macro `json_serialize_sql` raises the error that the value holds (crates/engine/src/guard/planner_faults.rs). Clients cannot call `json_serialize_plan`. The test now always fails on a wrong value.

A call with the qualifier `system` bypasses the macro, so it is refused, also in a view or a macro. Removing the qualifier instead would rename a result column, and would not reach into a view.

Still open, without a wrong value: in the first run with the macro, the service ended the engine for its memory, which failed the other token's queries with another error. The test's mark covers only such errors.
DuckDB does not count its parser's memory, so only an engine for each token would prevent that, which is a redesign.

## Cost

Such a statement can fail although its own allocations succeeded. A qualified call, which worked, now always fails. Speed not measured.
