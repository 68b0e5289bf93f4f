# `LIMIT?` becomes an alias, so a DELETE of one batch deletes every row

- Id: clients-15
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_limit_marker_becomes_an_alias.py`
- Known issue: With `pagelayer.connect`, a `?` directly after a keyword, as in `FROM t LIMIT?`, is read as part of an alias, so the limit is dropped and a DELETE can remove every row. Write a space before `?`.

## Symptom

`DELETE FROM outbox WHERE id IN (SELECT id FROM outbox LIMIT?)` with 10 deletes all 100 rows.

## Cause

Inferred: `rename_parameters` (clients/python/src/pagelayer/dbapi/request.py) writes `LIMIT$1`, which is one identifier.

## Fix

Not attempted yet. Put spaces around each replaced marker.

## Cost

Not measured.
