# The gateway's engine exits if it cannot start a thread

- Id: new
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that read the engine while it tested overload
- Test: `tests/regressions/test_engine_exits_at_the_thread_limit.py`
- Known issue: If the gateway's engine cannot start a thread, as when a burst of queries reaches systemd's `TasksMax`, it exits and causes a failover. Raise `TasksMax`, and send queries to a query service.

## Symptom

A new session makes the engine print `Resource temporarily unavailable (os error 11)` and exit with status 75, which ends the term and every session. A burst of 2,000 queries had 2,261 threads.
The test makes the thread's start fail with a limit on the engine's address space, because RLIMIT_NPROC does not apply to root. An attempt with an unprivileged gateway failed, as the test machine has no `fusermount3`. `TasksMax` itself was not tried.

## Cause

`serve_control_socket` (crates/engine/src/server.rs) starts a thread for each connection, and returns the error of `spawn`, which ends the process.

## Fix

Not attempted yet. Suggested: refuse only that connection, with an error that the gateway reports as an overload, and bound the number of connections.

## Cost

Not measured.
