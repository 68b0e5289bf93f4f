# Keeping bound plans, with proven holes

## Problem

A dashboard's text differs in each request: in its time literals, its parameters, a comment, or only in the value of `now()`. So each panel passed the guard, was bound, serialized and parsed again, and had its bounds evaluated.
That took about 9 ms of an incremental panel's 31 ms of CPU, and it needed the engine of the newest snapshot, which each seal replaces.

## Proving a hole

| Option | Result |
| --- | --- |
| Bind two texts, and compare the plans | Misses a literal that a macro folds to one value for both, such as `abs(year(day) - 2020)` |
| Replace the literal by a parameter | DuckDB types a parameter by other rules than a literal, so the plan is not the client's |
| Find the constant in the client's plan by its position | DuckDB folds `now()` and zoned casts in a function's arguments, and `TIMESTAMP '…'` has no position |
| Replace `now()` by a marker | A macro or an alias can be named `today`, and can equal the clock at the time of the proof |
| **Enclose the constant in a volatile `CASE`, and keep that plan** | Chosen. The binder cannot use the value, and the plan shows what the enclosed text resolved to |

The marked plan, filled with the request's values, must equal the request's own. A marker alone is not enough, for these reasons:

- It binds in `LIMIT` and in a select list, where a literal names the column. So only operands of WHERE comparisons are marked, in DuckDB's syntax tree.
- `date_part` accepts a volatile part, but chooses its result type by a constant one. So no hole may give a function a text or an interval.
- A marker is no untyped literal. It gets the cast that DuckDB chose for the literal.
- An integer literal takes any type that holds it, so the key has its range class. Decimal and negative literals are no holes.

**Wrong guess:** the request's own optimized plan shows an average's formula. If the statistics rule out its window, the optimizer removes the aggregation, and the next window would get the wrong formula.
The marked query is optimized instead. The formula then depends only on the tables' NULL flags, which are compared for each snapshot.

In `epoch_ms(now()) - 3600000`, DuckDB folds the first operand, and the marked plan keeps it. Integers that derive from a time are therefore evaluated like times, which also makes that filter a window. A folded DOUBLE or text fails the proof, and such a query is bound for each request.

The service's lexer is its own, because DuckDB's needs a call to an engine. It gives up on backslashes, dollar quotes and Unicode spaces, and the syntax tree must have a literal with exactly the bytes that it found.

## Bounds

A statement with a time zone function binds again at each execution, so preparing the bounds gains nothing. Evaluating each distinct value would still cost one statement for each refresh, and one for each panel with `now()`.
One statement therefore evaluates an expression at both ends of each minute of an hour. Two ends do not prove the values between them: `time_bucket` with a width just below a minute looks like a shift.
So each step is classified as a move or a truncation, and its own ends must show that. An ISO literal is split before its minutes, and DuckDB still parses it.

