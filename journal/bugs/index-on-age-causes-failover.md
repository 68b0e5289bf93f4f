# An index on `age(t)` is accepted, and a DELETE from its table causes a failover

- Id: new
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tried DuckDB's public bug reports on the cluster
- Test: `tests/regressions/test_index_on_age_causes_failover.py`

## Symptom

After `CREATE INDEX ... (epoch(age(placed_at)))` on a TIMESTAMP column, an INSERT fails as a conflict. A DELETE ends the term with `FATAL Error: Binder Error: Cannot use "age" in this context`, and is then quarantined.
A bare `age(t)` is refused because of its type, and so is any such key on a TIMESTAMPTZ column.

## Cause

Inferred from the message: `age` with one argument needs a client context, and DuckDB computes the keys at the commit without one. An error while it removes index entries is fatal.

## Fix

Such an index is refused. The functions that take a client context at execution were listed from DuckDB's source and tried: `levenshtein`, `editdist3` and `damerau_levenshtein` fail in the same way, and are refused too.
An engine drops an existing one when it opens the database, and reports `index_dropped`.

## Cost

Not measured.
