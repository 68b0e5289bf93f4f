# `range(nextval('s'))` stores other rows than DuckDB

- Id: writes-37
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_sequence_advances_in_each_binding.py`
- Known issue: `nextval` in a table function's argument, as in `range(nextval('s'))`, advances the sequence several times, so the statement gets other rows than in DuckDB. Fetch the value first, and pass it as a parameter.

## Symptom

`CREATE TABLE numbers AS FROM range(nextval('s'))` stores 3 rows; DuckDB stores 1.

## Cause

Inferred: the gateway binds the statement several times (crates/engine/src/guard/mod.rs), and each binding advances the sequence.

## Fix

Not attempted yet. Refuse the form.

## Cost

Not measured.
