# `table list` prints control characters

- Id: answers-41
- Section: answers
- Rank: 3
- Status: open
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_table_list_prints_control_characters.py`
- Known issue: `pagelayer table list` prints escape sequences and line breaks in table names as they are, so a writer can forge rows in an administrator's terminal. Use `--json`.

## Symptom

A name with ESC and a line break, which even a limited writer can create, erases its line and adds a row.

## Cause

Inferred: names do not pass through `summarize_sql` (crates/cli/src/output.rs), as the SQL in `statement list` does.

## Fix

Not attempted yet. Escape every cell in the table printer.

## Cost

Not measured.
