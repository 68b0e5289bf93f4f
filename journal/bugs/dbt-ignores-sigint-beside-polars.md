# With Polars installed, Ctrl-C does not stop dbt

- Id: clients-37
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_dbt_ignores_sigint_beside_polars.py`
- Known issue: If Polars is installed, Ctrl-C does not stop `dbt run` with the plugin: the running models are built and committed first. Cancel them with `pagelayer statement cancel`, or run dbt without Polars.

## Symptom

The running models are committed 11 to 29 s after the signal. dbt on a local file stops after 1.1 s.

## Cause

`import pagelayer` imports ADBC, which imports Polars. Polars installs a SIGINT handler with `SA_RESTART`, so dbt's main thread stays in its wait for the models.

## Fix

Not attempted yet. After importing ADBC, restore the earlier handler if Polars was not yet imported.

## Cost

Not measured.
