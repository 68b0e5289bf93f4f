# `--mode replace` reads times without an offset as UTC if the first file has offsets

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_replace_reads_local_times_as_utc.py`

## Symptom

A first file with `2027-01-08 10:30:00+02` and a second with `2027-01-08 10:30:00` give a TIMESTAMPTZ column whose values are two hours apart. In one file, or in the other order, they stay text, as the manual says. 0.3.0 did the same.

## Cause

`needs_wider_type` (crates/loader/src/common_types.rs:142) has no case for mixed offsets, and the trial read succeeds, because TIMESTAMPTZ reads a value without an offset as UTC. The [fix that keeps the first type](replace-combines-types-with-loss.md) overrides the VARCHAR of `find_common_type`.

## Fix

A first type of TIMESTAMPTZ is widened to VARCHAR if a later text file has any other type than that or DATE, also inside a list or struct. A later file of only dates keeps the type, as in 0.3.0.

## Cost

Not measured.
