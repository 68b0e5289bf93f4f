# An error shows another token's SQL

- Id: answers-26
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_checkpoint_error_shows_other_tokens_sql.py`
- Known issue: If an open transaction blocks a statement that needs a checkpoint, such as CREATE SEQUENCE, the error quotes that transaction's latest SQL with its literals, even to a limited token. Pass secret values as parameters.

## Symptom

A token that is limited to `staging.*` gets "its latest statement is: UPDATE salaries SET account = '...'".

## Cause

crates/gateway/src/sequencer/transaction/admission.rs quotes the blocker's statement without checking who reads the error.

## Fix

Not attempted yet. Give the statement's id and token, and its text only under `may_inspect_token`. The manual's wording must change with it.

## Cost

Not measured.
