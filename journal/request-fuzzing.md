# Fuzzing requests

A timeout value aborted servers, and two result types ended shared engines. The fuzz targets covered parsers only, so `tests/fuzz` now sends requests to a running cluster.
It writes gRPC and PostgreSQL messages itself, since drivers validate what they send.

| Input | Cause | Fix |
| --- | --- | --- |
| `18446744073709551615s 1000ms` | humantime panics on the sum | One parser, term by term, up to 1000 years; clippy bans the other |
| `sum(1) EXPORT_STATE` | DuckDB leaves the Arrow format null for a HUGEINT with an alias | Check the exported schema before importing it |
| 61 nested lists | Arrow IPC decodes 64 nested tables, and the service took the error for a broken engine | Refuse more than 59 levels |
| `arrow.uuid` on a union (fuzzer) | DuckDB trusts the extension's name: SIGSEGV | Check storage types |
| 5,000 unclosed parentheses (fuzzer) | A failing parse takes quadratic memory outside the limit: 95 MB for 900 | Check the depth first |
| A dictionary of a dense union (fuzzer) | arrow-flight aligns only record batches, and arrow-ipc no union offsets: panic | Align and check each message, also inside a prepared statement's handle |
| A variable of 58 nested arrays (fuzzer) | The comparison that verifies a saved variable is exponential: over 1 GB at 20 levels | Compare sort keys, which agreed on 185 values. The first fix limited fixed-size arrays, and the fuzzer then found the same with lists |

Catching panics instead was rejected: release builds abort so that no process keeps its lease after a task has died, and it would not stop a SIGSEGV.

The first exit detector watched every child process. It reported the spare file reader, which exits after each load. The second read only the logs, and missed an idle engine
of a query service. It now does both, and a test kills each kind of engine to show that it notices.

## Rewriters and long values

The fuzzer had missed four aborts of 0.3.0's query service, because its texts had at most 5,000 characters, and few of its statements reached a rewriter of the PostgreSQL port.
Three cases now send values of up to 1.1 million characters, a grammar of casts, parameters, date and catalog functions, and chains with unusual spaces. The earlier cases and their seeds are unchanged.

| Command of `python -m tests.fuzz` | Build | Result |
| --- | --- | --- |
| `--seed 0 --seconds 30 --cases http_long_values postgres_long_values postgres_rewriters` | 0.3.0 | Case 67 aborts the service in `numeric::remove_exponent`, one of the four. `make test` runs these cases with that seed |
| `--seed 340000`, with every case, `postgres_long_values` twice and `postgres_rewriters` six times | 85ab03af, stopped after 14 minutes | No exit. Two requests had no reply in 60 s (seed 340000, case 216; seed 340001, case 1699): [a type inference ignored the timeout](bugs/type-inference-ignores-the-timeout.md) |
| The same, `--seconds 1800` | 775040e4 with that fix, built by `scripts/plant-bugs` with no bug enabled | 25,140 cases, 11,313 of them new ones, without an exit or a timeout. The port accepted 16% of the rewriters' statements |
