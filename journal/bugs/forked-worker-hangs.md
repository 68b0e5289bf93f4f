# Forked workers hang

- Id: clients-23
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_forked_worker_hangs.py`

## Symptom

Workers of `multiprocessing.Pool` give no answer in 150 s, although the guide promises an error after 120 s. The test waits only 20 s, because a worker that can connect, or detects the fork, needs no timeout.

## Cause

Inferred: ADBC's Flight SQL driver is a Go library, whose runtime threads do not survive `fork()`. `_open_connection` (clients/python/src/pagelayer/writer.py) does not check the process id.

## Fix

forks.py records the process that loads the driver. In a fork of it, `connect` and each call of a `Writer` or of an inherited connection that needs a gateway raise `RuntimeError`, which names the `spawn` start method. `Writer.close()` leaves the parent's session alone there. A fork before the first connection works. A driver that the program has loaded itself, without the package, is not noticed.

## Cost

None.
