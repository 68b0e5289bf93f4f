# Over JDBC, `? * ?` with two small longs overflows

- Id: new
- Section: answers
- Rank: 3
- Status: open
- Found by: a model that read the Flight SQL front end
- Test: `tests/test_jdbc.py`
- Known issue: Over JDBC, an integer parameter that fits 32 bits is an INTEGER, so `? * ?` can fail with an overflow. Write `?::BIGINT`.

## Symptom

With 100000 twice, the statement fails with an overflow of INT32. The test imitates the driver's calls.

## Cause

The driver sends `setInt` and `setLong` alike. `narrow_integers` (crates/frontend/src/flight/jdbc.rs) makes each that fits an INTEGER, because functions such as `round` take no BIGINT.

## Fix

No rule is right for both calls, because the request does not say which one the program made. Narrowing only where a BIGINT fails to bind would change the result types of working `setInt` statements, such as `? + 1`. So it was not attempted.
Idempotency keys cover the narrowed values, so another rule would also refuse retries across an upgrade.

## Cost

None.
