# `table restore` goes on after Ctrl-C or a cancellation, and discards later writes

- Id: writes-19
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested the operator's tools, and one that reviewed the design
- Test: `tests/regressions/test_table_restore_outlives_its_command.py`

## Symptom

The command exited with "interrupted by SIGINT", and the gateway replaced the table later. A restore that had waited 15 minutes committed although `statement cancel` had cancelled it.

## Cause

The command only dropped its call, and the RPC server runs each handler to its end. That server also closed a connection after 15 minutes without a new request, so the command sent a second copy, which waited for the first one's key.

## Fix

After a signal, the command cancels its statement and reports the restore's own result. A second signal, or 60 s without a result, reports an unknown outcome. The gateway also cancels a restore whose connection has closed, which covers SIGKILL.

A connection with a call in progress is not idle (`a_connection_with_a_call_in_progress_is_not_idle` in `crates/rpc/tests/transport.rs`). A copy that finds its key claimed shares the first one's outcome.

`restore`, `clone` and `recover` cannot be cancelled. After a signal they now say that the outcome is unknown; no test covers that message.

## Cost

A broken connection starts the copy again. Speed: not measured.
