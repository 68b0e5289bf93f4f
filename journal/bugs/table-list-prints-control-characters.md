# `table list` prints control characters

- Id: answers-41
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_table_list_prints_control_characters.py`

## Symptom

A name with ESC and a line break, which even a limited writer can create, erases its line and adds a row.

## Cause

Inferred: names do not pass through `summarize_sql` (crates/cli/src/output.rs), as the SQL in `statement list` does.

## Fix

The table printer of all commands escapes control characters in every cell.

## Cost

None.
