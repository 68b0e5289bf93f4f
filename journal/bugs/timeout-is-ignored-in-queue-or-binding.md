# Timeouts and cancellations are ignored in a queue, or while binding

- Id: availability-25
- Section: availability
- Rank: 3
- Status: open
- Found by: models that tested SQL on the gateway, followed other testers' leads, tested overload and resource limits and reviewed the design
- Test: `tests/regressions/test_timeout_is_ignored_in_queue_or_binding.py`
- Known issue: On a gateway, a statement timeout or `statement cancel` does not end a short write that is queued behind another, a slow bind, or a statement with tens of thousands of parameters. Set a timeout in the client too.

## Symptom

A queued UPDATE returned only when the table's lock was free. A statement that is slow to bind ran far beyond its timeout, and `statement list` did not show it. So did a DELETE with 24,000 parameters run beyond its timeout.

## Cause

`GroupCommit::enqueue_write` (crates/gateway/src/sequencer/request/group_commit.rs) awaits its reply without the cancellation. `Sequencer::describe` has no timeout or activity entry. `get_parameter_names` (crates/duckdb/src/statement.rs) makes DuckDB sort all parameters for each one, and ignores interrupts.

## Fix

Not attempted yet. Suggested: remove a cancelled write from its queue, run `describe` under `run_interruptibly` with an activity entry, and check for an interrupt in the loop over the parameters.

## Cost

Not measured.
