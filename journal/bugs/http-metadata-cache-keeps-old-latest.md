# `latest` over HTTP stays old under DuckDB's metadata cache

- Id: answers-23
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the leads of earlier testers
- Test: `tests/regressions/test_http_metadata_cache_keeps_old_latest.py`
- Known issue: With DuckDB's `enable_http_metadata_cache` on, `latest/snapshot_id` over HTTP keeps giving one instance the first id that it read, without an error. Leave that option off.

## Symptom

A job runs the guide's script three times in one instance, with a write and a seal before each. It counts 1 row each time.

## Cause

Confirmed for the option; the mechanism is inferred. DuckDB keeps the URL's ETag despite `Cache-Control: no-cache`. Its file cache, or a request with that tag in If-Match, gives the old id.

## Fix

Not attempted yet. Add a unique query string to the URL in docs/guide/reading.md. The test runs that page's script, so it follows such a change.

## Cost

Not measured.
