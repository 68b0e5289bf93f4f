# The retry of an HTTP write with an array or a long number is refused after the upgrade

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that fixed query answers, from reading
- Test: `tests/regressions/test_http_retry_is_refused_after_the_upgrade.py`

## Symptom

A write that 0.3.0 has committed with a key gets `key_reused` and `not_applied` from a newer gateway, which invites a second write. It needs `IN ?` with an array, a compared array, or a number of over 15 digits.

## Cause

The key covered the SQL and the parameters after the HTTP front end had rewritten them, and that rewriting has changed since 0.3.0.

## Fix

The key covers the client's SQL, and the parameters in one fixed form, which is that of 0.3.0 (crates/frontend/src/http/keyed_request.rs). The test retries 21 writes on data that 0.3.0 wrote.

The key of a Flight SQL commit had the same fault for a statement whose `?` markers are numbered beside a WINDOW clause. It covers the client's text too (`keyed_sql` in crates/gateway/src/sequencer/request/script.rs).

## Cost

One more description for some keyed writes with a long number.
