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
  **Wrong guess:** the literal's offset identifies that cast. A view's constants have offsets in the view's own text, so with 600 dashboards a time got a view's cast to BIGINT, and the proof failed.
  A cast to DATE would have passed it at midnight, and given wrong answers later. Only a comparison's direct operand now gets a cast, found by its position and its text, and only if all matches agree.
- An integer literal takes any type that holds it, so the key has its range class. Decimal and negative literals are no holes.

**Wrong guess:** the request's own optimized plan shows an average's formula. If the statistics rule out its window, the optimizer removes the aggregation, and the next window would get the wrong formula.
The marked query is optimized instead. The formula then depends only on the tables' NULL flags, which are compared for each snapshot.

In `epoch_ms(now()) - 3600000`, DuckDB folds the first operand, and the marked plan keeps it. Integers that derive from a time are therefore evaluated like times, which also makes that filter a window. A folded DOUBLE or text fails the proof, and such a query is bound for each request.

The service's lexer is its own, because DuckDB's needs a call to an engine. It gives up on backslashes, dollar quotes and Unicode spaces, and the syntax tree must have a literal with exactly the bytes that it found.

## Bounds

A statement with a time zone function binds again at each execution, so preparing the bounds gains nothing. Evaluating each distinct value would still cost one statement for each refresh, and one for each panel with `now()`.
One statement therefore evaluates an expression at both ends of each minute of an hour. Two ends do not prove the values between them: `time_bucket` with a width just below a minute looks like a shift.
So each step is classified as a move or a truncation, and its own ends must show that. An ISO literal is split before its minutes, and DuckDB still parses it.

## The clock in a definition

No marker can enclose a `now()` in a view. Temporary macros with the clock functions' names can, because DuckDB resolves a view's functions in the temporary schema first. They exist only on a private connection.
They would miss `system.main.now()`, and would hide a user's macro of such a name, so those two cases are bound for each request.

## Statements around a panel

Drivers prepare each text, and the PostgreSQL port describes a probe for each literal with fractional seconds. Descriptions were kept for one snapshot, so each seal still needed its engine. They now have the plan's key.
So do `BEGIN`, `COMMIT`, a `SET` of a literal, and the split of a script that starts with one. A text with both parameters and a sliding literal is still described for each value, because its description has no plan's key.

## Measurements

On four cores of a machine with a load average above 100, so the figures are CPU time.

| What | Method | Result |
| --- | --- | --- |
| From a request to its completed plan | `perf` on `panels --quick --jobs 12 --rows-per-second 8000`, at 40 refreshes a second, one run | 0.044 ms a panel: the key 0.008, filling the holes 0.013, times and checks 0.017 |
| Bindings | The same run | 306 in the first view, 2 in the second, and none for 1,606 panels over three seals |
| Statements for bounds | The same | 3 for those 1,606 panels |
| A first request, service and engines | 150 panels of the mix on empty tables, serially | 13 to 15 ms, against 9.6 in 0.3.1 (one run). It includes the proof and the other changes of the refresh path |
| The PostgreSQL port's rewriting | `perf` on those panels, three alternating runs | 42 to 47 µs a panel before, 24 to 29 after |
| A panel that is cached by its text | The service's CPU for those panels | 0.11 to 0.26 ms before, 0.13 to 0.19 after, and 0.11 to 0.14 in 0.3.1. The noise exceeds the differences |

The port's gain comes from keying its probes without their literals, and from comparing words as bytes. Proving holes only at a text's second miss would spare one-off queries about 4 ms, but each dashboard would then be bound twice.

Under load, the service spent 0.85 ms on a panel. About 0.13 of that was glibc's allocator, and 0.09 printing and decomposing the filled plan, which could be kept for each plan.

Each of the planted faults in the key, the markers, the NULL flags and the hour tables was found. Omitting an integer's range class changed no answer, because the narrower cast fails and the client's SQL runs; a test counts the bindings instead.
