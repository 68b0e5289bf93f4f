# Timeouts and cancellations are ignored in a queue, or while binding

- Id: availability-25
- Section: availability
- Rank: 3
- Status: fixed
- Found by: models that tested SQL on the gateway, followed other testers' leads, tested overload and resource limits and reviewed the design
- Test: `tests/regressions/test_timeout_is_ignored_in_queue_or_binding.py`

## Symptom

A queued UPDATE returned only when the table's lock was free. A statement that is slow to bind ran far beyond its timeout, and `statement list` did not show it. So did a DELETE with 24,000 parameters run beyond its timeout.

## Cause

`GroupCommit::enqueue_write` (crates/gateway/src/sequencer/request/group_commit.rs) awaits its reply without the cancellation. `Sequencer::describe` has no timeout or activity entry. `get_parameter_names` (crates/duckdb/src/statement.rs) makes DuckDB sort all parameters for each one, and ignores interrupts.

## Fix

- A cancelled write leaves its group commit queue, or the group that waits for the table's lock.
- A prepare ends at its timeout or cancellation, and is listed after 1 s. Listing it at once would give a short statement two ids.
- No interrupt ends DuckDB's binder, so the binding goes on in the engine. A statement that is still binding 1 s after its cancellation loses its connection, unless that has session state.
- `get_parameter_names` reads only the first and the last name of positional parameters.

In an open transaction, or a session with state, an execution still waits for the binder, as it does for one long call of a scalar function: the locks and the state must outlast the engine call.

## Cost

One timer for each prepare. Not measured.
