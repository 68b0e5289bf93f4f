# When `pagelayer.connect` may split a statement

## The problem

Release 0.2.0 moved part of a statement to the other DuckDB unless it knew a reason not to. Ten reproductions showed wrong values:
`NO` from a CSV file stored as `false`, two values of `now()`, `filename` bound to the outer table, views that kept their first source.
A copy of rows lacks more than it seems: virtual columns, collations, the file's text, the clock, and the names of the session.

## The decision

There are two splits. The query that feeds a write runs on the other side, or a table is replaced by a copy of its rows.
Each has conditions that are read from DuckDB's syntax tree (`tree.py`) or asked of its binder (`equivalence.py`). The rest is refused.

| Question | Options | Choice |
| --- | --- | --- |
| CSV inserts | Always cast to the target's types; copy the optimizer's rule; run the same INSERT on a local table | The local table. The first guess, always casting, is wrong: DuckDB itself stores `false` for `NO` after a WHERE, LIMIT, ORDER BY, CTE, ON CONFLICT or an omitted column. Of 15 forms tried, 3 kept the text |
| A CSV file in a statement on the gateway | Ask the local planner with empty tables; decide from the tree | The tree, because empty tables change the plan. An explicit cast is evaluated inside and outside the scan, and is accepted if the rows are equal |
| `now()` | Replace the text; temporary macros; evaluate on the gateway | The gateway, which keeps the statement retryable. Macros with the gateway's time serve statements that must run locally. Replacing text would rename columns |
| Virtual columns | A list of names; ask the binder | The binder, with one LATERAL query, because extensions add their own |
| MERGE and PIVOT, which have no serialized tree | Blank the other clauses, keeping byte offsets; replace token for token | Tokens. Blanking hid the subqueries of WHEN clauses |
| Signals | Mask SIGINT; a helper thread; order the steps | Order. Any handler can raise, and a join can be interrupted too. A flag is set before BEGIN, and every later call clears it by rolling back. That missed the driver's own steps, so [a helper thread was added](bugs/signal-repeats-or-misreports-a-write.md) |

## What the generated jobs found after the first version

- One more subquery around `read_csv` changes how DuckDB parses the file, so a relation now keeps DuckDB's own SQL.
- Arrow loses the tag of a UNION with a NULL member, and GEOMETRY arrived as a BLOB. Both were on the first list of exact types.
- A transaction could write both the cluster and an attached file, with two commits. DuckDB refuses that.
- After a lost reply, a session with state that had used a transaction was refused for 120 s on each call. An empty transaction before the retry ends that.

## What is not proven

The rule for CSV files in a statement on the gateway assumes that the optimizer keeps a join, and a filter on a column.
A filter on only a Hive partition column is removed, and a cast then reaches the scan: a review found `false` stored for `NO`. Such a source is now found by `EXPLAIN`, and refused. Triggers on a target were not examined.
The cost of the local table and of the extra catalog queries was not measured.
