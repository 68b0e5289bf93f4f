# A job that runs again after its key has expired stores its write twice

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that listed the documents' promises
- Test: `tests/regressions/test_rerun_after_the_key_retention_writes_twice.py`

## Symptom

With a retention of 1 s, a keyed `INSERT` was repeated after its key had expired, and the table had both rows. P1 promises without a time limit that a retry with the same key does not repeat a write.

## Cause

The gateway forgets a key after the retention. A new process does not know when the first attempt began, so it sends no `idempotency-key-age`, and its request equals a first attempt with a new key.

## Left open in 0.3.1

None is possible with bounded storage. A key is any text, so the gateway can tell an old one from a new one only by remembering it. Nothing below was built.

| Option | Why it is no fix |
| --- | --- |
| Keeping every key, in memory as now | At `--max-idempotency-keys`, all keyed writes would be refused for good |
| A filter of the expired keys | It fills up, and then refuses new keys |
| A time in each key | It would not cover the user's own keys, such as a file's name, which are those of a rerun |
| Keeping users' keys only in the database file | The file grows without a bound, and each keyed append would need a query. Jobs that use a key again on the next day, as 0.3.0 allows, would lose that write silently |

## Fix

The gateway keeps the newest million expired keys that clients have chosen, and refuses a write with one. [The decision](../repeated-writes.md) has the options.

## Cost

A job that uses a key again on purpose gets an error.
