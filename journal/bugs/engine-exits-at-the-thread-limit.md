# The gateway's engine exits if it cannot start a thread

- Id: new
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that read the engine while it tested overload
- Test: `tests/regressions/test_engine_exits_at_the_thread_limit.py`

## Symptom

A new session makes the engine print `Resource temporarily unavailable (os error 11)` and exit with status 75, which ends the term and every session. A burst of 2,000 queries had 2,261 threads.
The test makes the thread's start fail with a limit on the engine's address space, because RLIMIT_NPROC does not apply to root. An attempt with an unprivileged gateway failed, as the test machine has no `fusermount3`. `TasksMax` itself was not tried.

## Cause

`serve_control_socket` (crates/engine/src/server.rs) starts a thread for each connection, and returns the error of `spawn`, which ends the process.

## Fix

The engine refuses only that connection. The gateway pings each new connection, tries again for 5 s, and then fails the request with `resource_exhausted`.
An interrupt and a vacuum, whose failed thread starts were panics, now do without their threads.

The number of connections is still not bounded. A seal or an apply that gets no connection for 5 s can still end the term. Neither that nor the two other threads has a test.

## Cost

One more round trip for each new engine connection. Not measured.
