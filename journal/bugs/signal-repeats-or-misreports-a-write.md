# Ctrl-C runs a write again, or makes a call misreport a stored one

- Id: clients-3
- Section: clients
- Rank: 1
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_signal_repeats_or_misreports_a_write.py`

## Symptom

SIGINT during a DELETE raised nothing: the statement started again and committed. A repeated `commit()` said "rolled back" for a stored transaction. After a signal, a later INSERT raised `RuntimeError` although it was stored.

## Cause

On the main thread, ADBC replaces the SIGINT handler, cancels the call, and raises only its own `Canceled`, which the package retried. If the call succeeds anyway, the signal is lost.
Outside the driver, a handler could raise between any two steps of the package or of ADBC's `Cursor.close`. [Ordering those steps](../connect-splits.md) had covered only the package's own.

## Fix

The main thread's gateway calls run on a worker thread (`cancellation.py`), where no handler runs and ADBC installs none. If a handler raises, the main thread cancels the call, waits for its end and raises that exception.
A cancelled write is then fenced with a failing retry of its key, so that it cannot commit afterwards. A second signal ends the wait, and a lock makes later calls wait instead.

The same kind was fixed in these places:

- A failed commit keeps its error until the next statement. Before, a second `commit()` returned normally, also after `OutcomeUnknownError`.
- A writer remembers every key with an unknown outcome, not only the last. A repeat before `close()` said "had no effect".
- `interrupt()` raises an `OutcomeUnknownError` unless the key is known to be unused.
- A signal can skip the exit of a generator's context manager, which the garbage collector then ran during a later transaction. Those exits now ignore `GeneratorExit`.

`tests/regressions/signal_job.py` sends SIGINT and SIGTERM at seeded times to eleven kinds of write, and compares each outcome with the rows.
Its first long runs lost about one signal in 2,000. The cause is DuckDB's: it discards any exception of a Python function that it evaluates as a constant, also without this package. The job now passes that function a column, and then passed four runs of 1,100 signals.

## Cost

Each gateway call of the main thread costs two thread switches. A cancelled call commits one fence.
On a machine with a load average above 60, the medians of 1,000 `SELECT 1` were 8.1, 6.6 and 5.4 ms before, and 8.1, 5.6 and 5.5 ms after, in alternating runs. The noise hides the cost.
