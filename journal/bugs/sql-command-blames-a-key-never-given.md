# `pagelayer sql` refuses a script for a key that nobody gave

- Id: clients-36
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested file loads
- Test: `tests/regressions/test_sql_command_blames_a_key_never_given.py`

## Symptom

The message is "the script has 2 transactions, but an idempotency key covers only one", and no option removes the key. HTTP and ADBC run the script.

## Cause

From reading: `run_with_retries` (crates/cli/src/gateway_connection.rs) always sends a random key.

## Fix

The refusal now says that the command adds the key, and to send each transaction in its own request. Running such a script without a key would leave its outcome unknown after a failover.
The original script rejects this fix, because it accepts no message with the words "idempotency key". The test had the same check, and now requires the cause, the remedy and no effect.

## Cost

None.
