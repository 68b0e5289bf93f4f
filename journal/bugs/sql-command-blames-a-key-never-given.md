# `pagelayer sql` refuses a script for a key that nobody gave

- Id: clients-36
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested file loads
- Test: `tests/regressions/test_sql_command_blames_a_key_never_given.py`
- Known issue: `pagelayer sql` refuses a script with several transactions, such as `BEGIN; ...; COMMIT; SELECT ...`, and blames an idempotency key that it added itself. Run one transaction per command.

## Symptom

The message is "the script has 2 transactions, but an idempotency key covers only one", and no option removes the key. HTTP and ADBC run the script.

## Cause

From reading: `run_with_retries` (crates/cli/src/gateway_connection.rs) always sends a random key.

## Fix

Not attempted yet. Run such a script without retries, or say that the command takes one transaction.

## Cost

Not measured.
