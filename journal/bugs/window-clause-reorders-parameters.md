# A `?` in a WINDOW clause takes the value of an earlier `?`

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_window_clause_reorders_parameters.py`

## Symptom

`SELECT sum(id) OVER w FROM t WHERE id >= ? WINDOW w AS (ORDER BY id ROWS ? PRECEDING)` with `[3, 1]` filters by 1, and sums 3 preceding rows. Stock DuckDB 2.0.1 gives the same.

## Cause

DuckDB numbers the markers while it transforms the tree, and transforms WINDOW first. In 15 statements that cover the other clauses, the numbers followed the text.

## Fix

The engine and the package's readers write `$1`, `$2` and so on before they parse a text that has the word `window` (`number_parameters` in crates/duckdb/src/statement.rs). A stock connection keeps DuckDB's order.

The original script of answers-1 for a named window now rejects this fix. It passes its values in DuckDB's order and expects stock DuckDB's answer, 2,783,200. The service binds them in the order of the text, and gives 8,496,480, which is 93% of the 9,136,000 rows in the window, as `weight > 6` demands.

## Cost

A program that passed its values in DuckDB's order must now pass them in that of the text. Speed not measured.
