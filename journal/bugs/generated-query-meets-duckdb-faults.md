# A generated query met faults of DuckDB that the client's SQL did not

- Id: answers-3
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that followed the testers' leads
- Test: `tests/regressions/test_generated_query_meets_duckdb_faults.py`

## Symptom

From its third refresh on, `min(price) FILTER (...)` over a semi join on inequalities was -9223372036854775808. Two filters that differed only in 0.0 and -0.0 selected no rows.

## Cause

DuckDB's semi IEJoin loses the NULLs of its left input, and partial rows have NULLs that the table lacks.
DuckDB also takes the constants 0.0 and -0.0 for one expression, and the generated query put both filters on one scan.

## Fix

The analysis rejects a semi or anti join with any condition on both inputs but an equality. If a plan has several floating-point constants, the engine evaluates those that could be -0.0, and the analysis rejects the plan if one is.
Checking the literals would not do: `-0.0::DOUBLE` and `0e0 * -1` are calls in the unoptimized plan. DuckDB's source shows that it already tells 1 month from 30 days.

The first port of the semi join passed on 0.3.0: at 6,000 rows the fault needs the time bound.

## Cost

Those queries run in full. The evaluation is one more engine call. Not measured.
