# Faults of DuckDB from public reports

Eighteen reports reproduced on 0.3.1, and DuckDB has no release with their fixes. [Two are about writes](repeated-keys.md), two about the PostgreSQL port, and eleven are [known issues](bugs/README.md): four of them ran with each optimizer rule disabled, and no cheap rule avoided one. The others are faults of the binder or meanings of functions.
The other three get a workaround only in a statement whose words and plan suggest the fault. The query service declines to generate SQL for such a plan, because generated SQL runs without the guard.

## `row_number()` over a join

The report has a window on one side of the join. Comparing the rule on and off, over generated queries on 12 kinds of input, showed that a plain scan with a filter on an unselected column fails too: 41 wrong results for two such inputs. So any join of two scans below the window is a trigger.

| Option | Result |
| --- | --- |
| Disable `top_n_window_elimination` always | The latest row of 1,000 keys in 10 million rows, without a join, took 1.23 s instead of 0.055 s (embedded, 3 threads, one run) |
| `enable_optimizer = false` for the connection | It loses filter pushdown and hash joins too |
| **Disable the rule while that statement starts** | The setting is global, so a counter restores it. Another latest-row query that is planned meanwhile is slower, but right |

## `strptime` with a list

It was also an hour off with `%z` in every format, whenever today has daylight saving time. A single format takes another code path, so a temporary macro tries each format by itself.

## An interval with a negative part

DuckDB adds the time part first if any part is negative, so that also affects `time - INTERVAL '1 month 1 second'`. The macro gives the order of TIMESTAMP and of PostgreSQL.

| Option | Result |
| --- | --- |
| Replace the operator through the C API | It would cover everything without a plan, but must reimplement ICU's arithmetic for every `now() - INTERVAL` |
| Refuse | `'1 day -1 second'` and INTERVAL columns are common, and nearly always right |
| A macro with a typed overload | The binder finds no type for an aggregate, and chose the overload for `sum(a) + sum(b)` |
| **A macro with `CASE WHEN typeof(...)`** | Each operand is copied four times, so a chain of more than 7 operators is refused. One of 7 took 3.4 to 4.2 s to bind on a busy machine |

To keep the plan off a dashboard's path, a statement is a suspect only if it has both an interval and a `+` or `-` before something other than a number or a literal of one unit.
A wrong guess: that the unoptimized plan shows every call. The binder folds a function's constant arguments, so `date_trunc('day', now() + INTERVAL '1 month -1 second')` has no addition. Such a literal is therefore a trigger by itself.

## LIKE on the PostgreSQL port

Only a pattern that may have a backslash gets an `ESCAPE` clause, so that DuckDB still turns other patterns into prefixes.

## Superset

Its dialect follows the SQLAlchemy backend's name, so `clients/superset` registers a backend and an engine specification. It is a distribution of its own, because the `pagelayer` package would add DuckDB and ADBC to Superset's pinned environment.
