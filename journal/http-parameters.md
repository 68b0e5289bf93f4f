# The type of an array or object over HTTP

## Problem

JSON has no types, and DuckDB's JSON is text. Beside a JSON parameter, DuckDB casts a list to JSON and compares the texts, and `x IN ?` tests for a substring.
Release 0.3.1 inferred a type for each marker from up to 35 descriptions of variants of the statement, and counted the casts in their bound plans. Each correction moved the fault:
[three](bugs/http-insert-select-changes-the-value.md) [wrong](bugs/http-update-changes-kept-values.md) [results](bugs/http-assigned-comparison-compares-text.md) were still open, each a regression of another fix.
The cause was the same in all: in `coalesce(?, x)` DuckDB infers the type of `x`, which need not be the type that the value is meant for.

## Decision

The tokens around a marker decide, and only [five uses](../docs/reference/values.md#json-and-text-results) are accepted (`crates/frontend/src/http/usage.rs`). The list is one of accepted forms, so a form that it misses is a refusal, not a wrong result.
A compared column's type takes one description, in which only the compared markers remain. The engine no longer counts casts.

| Option | Result |
| --- | --- |
| One more case for each open bug | Not built. The last two such cases had each reopened an earlier bug |
| `cast_to_type(?::JSON, column)`, without any description | Not built. A cast rounds, so `ids = ?` with `[1.4, 2]` would [match `[1, 2]` again](bugs/json-list-parameter-is-rounded.md) |
| A field of the request that declares types | Not built. It says what a cast says, and 0.3.1 would refuse it during an upgrade |
| Refusing strings in compared rows too | Not built. `(id, time) IN ((?, ?), (?, ?))` is the usual lookup of composite keys, and its rewrite needs no description. Only a string that meets several rows is refused |

## Cost

Statements such as `SET ids = coalesce(?, ids)` and `tags = [?]`, which 0.3.1 ran correctly, need a cast. The retry of a committed write skips the rule, so it stays a duplicate after an upgrade.
A long integer is text beside a text column only if it is directly compared with it, or DuckDB describes that type. Speed was not measured.
