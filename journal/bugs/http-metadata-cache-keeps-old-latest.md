# `latest` over HTTP stays old under DuckDB's metadata cache

- Id: answers-23
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the leads of earlier testers
- Test: `tests/regressions/test_http_metadata_cache_keeps_old_latest.py`

## Symptom

A job runs the guide's script three times in one instance, with a write and a seal before each. It counts 1 row each time.

## Cause

Confirmed for the option; the mechanism is inferred. DuckDB keeps the URL's ETag despite `Cache-Control: no-cache`. Its file cache, or a request with that tag in If-Match, gives the old id.

## Fix

The guide's script adds a random query string to the URL of `latest/snapshot_id`, so no cache of DuckDB has an entry for it. The test runs that page's script.
The server cannot cure a copy of the old script: with the option on, DuckDB sends it no request that would show the change. CHANGELOG.md has the step.

## Cost

One request for each run.
