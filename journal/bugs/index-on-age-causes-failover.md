# An index on `age(t)` is accepted, and a DELETE from its table causes a failover

- Id: new
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tried DuckDB's public bug reports on the cluster
- Test: `tests/regressions/test_index_on_age_causes_failover.py`
- Known issue: An index whose key calls `age` with one argument, such as `epoch(age(t))`, is accepted. Its table then refuses inserts, and a DELETE causes a failover. Drop the index.

## Symptom

After `CREATE INDEX ... (epoch(age(placed_at)))` on a TIMESTAMP column, an INSERT fails as a conflict. A DELETE ends the term with `FATAL Error: Binder Error: Cannot use "age" in this context`, and is then quarantined.
A bare `age(t)` is refused because of its type, and so is any such key on a TIMESTAMPTZ column.

## Cause

Inferred from the message: `age` with one argument needs a client context, and DuckDB computes the keys at the commit without one. An error while it removes index entries is fatal.

## Fix

Not attempted yet. Suggested: refuse index keys that call `age` with one argument.

## Cost

Not measured.
