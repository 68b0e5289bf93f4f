# A command's error hides its commit and its key

- Id: clients-32
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested file loads, and one that checked clients' histories
- Test: `tests/regressions/test_command_error_hides_its_commit_and_key.py`

## Symptom

`load` of two files commits the first, and reports only "No space left on device", so a repetition stores it twice. A `table restore` that waits for a lock when the term ends exits with "outcome unknown", and its random key is lost.

## Cause

From reading: `load_inputs` (crates/cli/src/commands/load.rs) returns the error of `print_line` as it is. A waiting request fails with `MaybeApplied(Unavailable)`, which crates/frontend/src/error.rs maps to the final `Rejected`.

## Fix

If `load`, `sql` or `table restore` cannot print its report, the error says what has committed, and `load` adds its key. The gateway reports the reason `unavailable` to commands as `NotActive`, so they retry with the same key.

## Cost

Not measured.
