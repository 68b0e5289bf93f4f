# A pooled connection kept one token's PIVOT values for the next

- Id: answers-12
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_pivot_values_stay_on_pooled_connection.py`

## Symptom

After any token's PIVOT on a gateway, a limited token read the column's distinct values with `enum_range`.

## Cause

DuckDB stores them in a temporary ENUM type, and never drops it. The gateway returned the connection to its pool.

## Fix

After a statement that DuckDB expands, the engine drops these types before that connection's next BEGIN, analysis or statement. Discarding the connection would not have covered the statements of several tokens in one group commit.

## Cost

One catalog query after such a statement; not measured.
