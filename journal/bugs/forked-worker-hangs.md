# Forked workers hang

- Id: clients-23
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_forked_worker_hangs.py`
- Known issue: In a forked process, a new `pagelayer.connect` or `Writer` hangs without a timeout if the parent has ever connected. Use multiprocessing's `spawn` start method, or connect only after the fork.

## Symptom

Workers of `multiprocessing.Pool` give no answer in 150 s, although the guide promises an error after 120 s. The test waits only 20 s, because a worker that can connect, or detects the fork, needs no timeout.

## Cause

Inferred: ADBC's Flight SQL driver is a Go library, whose runtime threads do not survive `fork()`. `_open_connection` (clients/python/src/pagelayer/writer.py) does not check the process id.

## Fix

Not attempted yet. Record the process id at the first connection, and raise an error that names `spawn` in a forked child.

## Cost

Not measured.
