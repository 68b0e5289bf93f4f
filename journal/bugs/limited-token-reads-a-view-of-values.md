# A limited token reads a view outside its patterns

- Id: answers-30
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_limited_token_reads_a_view_of_values.py`
- Known issue: A limited token can read any view that scans no table, such as one over `VALUES`, even outside its patterns. Keep confidential rows in tables.

## Symptom

A token for `main.events` reads `hr.bonus_rates`. The same rows in a table are refused.

## Cause

crates/frontend/src/grant.rs checks only the scanned tables of the plan, in which views are expanded.

## Fix

Not attempted yet. Check the names of the reached views too.

## Cost

Not measured.
