# With Polars installed, Ctrl-C does not stop dbt

- Id: clients-37
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_dbt_ignores_sigint_beside_polars.py`

## Symptom

The running models are committed 11 to 29 s after the signal. dbt on a local file stops after 1.1 s.

## Cause

`import pagelayer` imports ADBC, which imports Polars. Polars installs a SIGINT handler with `SA_RESTART`, so dbt's main thread stays in its wait for the models.

## Fix

After importing ADBC, writer.py calls `signal.siginterrupt`, which removes `SA_RESTART` and so restores Python's default. The handler of Polars stays, so its own queries remain interruptible.

## Cost

None.
