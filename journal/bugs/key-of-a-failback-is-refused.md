# The retry of a write that 0.3.0 committed during a failback is refused

- Id: new
- Section: writes
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_key_of_a_failback_is_refused.py`
- Known issue: If a gateway of 0.3.0 serves again after a newer one has sealed, a newer one refuses the retry of a keyed write after `USE` or `SET` that 0.3.0 has committed or sealed, with `key_reused` and the outcome `unknown`. Check the tables before you use a new key.

## Symptom

A new gateway seals, 0.3.0 takes over and commits a keyed write after `USE sales`, and a new gateway takes over again. It refuses the retry, and tells the client to check the tables. No row is repeated.

## Cause

[Keys of 0.3.0](key-of-an-earlier-release-is-refused.md) are known only up to the first seal of a newer gateway. A later one equals the key of the same statement without `USE`, which must be refused.

## Fix

None was built. 0.3.0 leaves no record of its term in the keys, so every key of a newer gateway would need a mark. With [an extension](load-retry-is-refused-after-a-failback.md) as that mark, the key table would double.

## Cost

None.
