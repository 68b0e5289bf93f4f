# An error shows another token's SQL

- Id: answers-26
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_checkpoint_error_shows_other_tokens_sql.py`

## Symptom

A token that is limited to `staging.*` gets "its latest statement is: UPDATE salaries SET account = '...'".

## Cause

crates/gateway/src/sequencer/transaction/admission.rs quotes the blocker's statement without checking who reads the error.

## Fix

The error has the blocker's statement id. It has the SQL only if the caller passes `may_inspect_token`.
The text now comes from the blocker's own activity entry, because a group commit runs several tokens' writes in one transaction.

## Cost

None.
