# `--mode replace` refuses a later JSON file whose values the first file's type holds

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_replace_refuses_a_mixed_json_list.py`

## Symptom

A regression: after a file with `["x"]`, one with `[1,"a"]` was refused for its mixed types. 0.3.0 stored it as `VARCHAR[]`.

## Cause

The inference of each file's types failed by itself.

## Fix

Mixed values decide no type. If an earlier file has decided it, they are checked as for an existing table; otherwise the error stays.

Two other differences from 0.3.0 stay on purpose. `-2.5` with a later `+3` is VARCHAR, as in one file, because `+3` may be a code whose sign a number would drop. For the title `Week,12`, see [the entry on title words](load-drops-first-row-with-a-title-word.md).

## Cost

Not measured.
