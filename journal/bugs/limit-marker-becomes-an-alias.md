# `LIMIT?` becomes an alias, so a DELETE of one batch deletes every row

- Id: clients-15
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_limit_marker_becomes_an_alias.py`

## Symptom

`DELETE FROM outbox WHERE id IN (SELECT id FROM outbox LIMIT?)` with 10 deletes all 100 rows.

## Cause

`rename_parameters` (clients/python/src/pagelayer/dbapi/request.py) writes `LIMIT$1`, which is one identifier.

## Fix

A replaced marker gets a space on each side on which it touches a word.

## Cost

Not measured.
