# A publication waits 1.75 times `--warm-up-time`

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that compared the documents' promises
- Test: `tests/query/test_warm_up.py`

## Symptom

The changelog and the help call `--warm-up-time` a hard limit. With a limit of 4 s and a paused mount, the service asked the publication to wait for 7.0 s.

## Cause

`prepare_snapshot` (`crates/query/src/warming.rs`) waited three quarters more while the engine was still opening. That was added on purpose, for databases with thousands of tables.

## Fix

The second wait is gone.

## Cost

With about 4,000 tables, whose open takes 0.8 s, a query directly after a publication should now wait up to 0.375 s longer. That follows from the limits, and was not measured. `--warm-up-time=875ms` restores the earlier wait.
