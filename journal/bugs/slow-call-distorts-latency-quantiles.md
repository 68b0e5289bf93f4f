# One slow call raises the reported latency quantiles for a minute

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that watched the status page in a browser
- Test: `tests/regressions/test_slow_call_distorts_latency_quantiles.py`

## Symptom

After 300 queries with a median of 0.070 ms, one query of 0.28 s made the median of `pagelayer_query_seconds` 0.40 ms. One that is only 300 times as slow as the median leaves it within a factor of 2.
In the browser, a query of 42 s raised the median from 0.22 ms to 60 ms. Writes and mounts did the same.

## Cause

`PrometheusBuilder::new()` (crates/cli/src/monitoring/mod.rs) uses the default sketch of metrics-util: 32,768 bins with a relative error of 0.0001. They span a factor of e^(0.0002 × 32,768), which is about 700, and smaller values fall into the lowest bin. Both measurements have that factor.

## Fix

The exporter has no setting for its sketch, so `MetricRecorder` keeps the summaries itself, in the same library's sketch with a relative error of 0.5%. The series and their window are unchanged. Histogram buckets were not chosen, because they would break users' queries of `quantile`.

## Cost

Quantiles are within 0.5% instead of 0.01%. Each sample takes a mutex of its series; speed was not measured.
