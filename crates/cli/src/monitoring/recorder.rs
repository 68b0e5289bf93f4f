//! Keeps the metrics of the process, and renders them in Prometheus's text format.
//!
//! The exporter keeps the counters and gauges. Its summaries cannot be configured, and raise each
//! quantile to 1/700 of the maximum, so this module keeps those.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use metrics::{Counter, Gauge, Histogram, HistogramFn, Key, KeyName, Metadata, SharedString, Unit};
use metrics_exporter_prometheus::formatting::{write_metric_line, write_type_line};
use metrics_exporter_prometheus::{LabelSet, PrometheusBuilder, PrometheusRecorder};
use metrics_util::storage::Summary;
use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;

const QUANTILES: [f64; 7] = [0.0, 0.5, 0.9, 0.95, 0.99, 0.999, 1.0];
const RELATIVE_ERROR: f64 = 0.005;
/// They span a factor of e^(2 * RELATIVE_ERROR * MAX_BIN_COUNT), which is above 10^17.
const MAX_BIN_COUNT: u32 = 4096;
const MIN_VALUE: f64 = 1e-9;
/// Quantiles cover the sketches that were started within `WINDOW_DURATION`.
const WINDOW_DURATION: Duration = Duration::from_secs(60);
const SKETCH_DURATION: Duration = Duration::from_secs(20);

fn create_sketch() -> Summary {
    Summary::new(RELATIVE_ERROR, MAX_BIN_COUNT, MIN_VALUE)
}

#[derive(Default)]
struct SummaryState {
    sum: f64,
    count: u64,
    /// With their start times, oldest first.
    sketches: VecDeque<(Instant, Summary)>,
}

#[derive(Default)]
struct RollingSummary(Mutex<SummaryState>);

impl HistogramFn for RollingSummary {
    fn record(&self, value: f64) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        state.sum += value;
        state.count += 1;
        let sketches = &mut state.sketches;
        if (sketches.back()).is_none_or(|(started_at, _)| now - *started_at >= SKETCH_DURATION) {
            sketches.retain(|(started_at, _)| now - *started_at < WINDOW_DURATION);
            sketches.push_back((now, create_sketch()));
        }
        sketches.back_mut().expect("a sketch exists").1.add(value);
    }
}

impl RollingSummary {
    fn write_lines(&self, text: &mut String, key: &Key) {
        let (mut merged, state) = (create_sketch(), self.0.lock());
        for (started_at, sketch) in &state.sketches {
            if started_at.elapsed() < WINDOW_DURATION {
                merged.merge(sketch).expect("the parameters are equal");
            }
        }
        let totals = [("sum", state.sum), ("count", state.count as f64)];
        drop(state);
        let labels = LabelSet::from_key_and_global(key, &Default::default());
        let mut write_line = |suffix, label: Option<(&'static str, f64)>, value: f64| {
            write_metric_line(text, key.name(), suffix, &labels, label, value, None);
        };
        for quantile in QUANTILES {
            let value = merged.quantile(quantile).unwrap_or(0.0);
            write_line(None, Some(("quantile", quantile)), value);
        }
        for (suffix, value) in totals {
            write_line(Some(suffix), None, value);
        }
    }
}

pub struct MetricRecorder {
    exporter: PrometheusRecorder,
    /// Sorted by name first, as the text format requires.
    summaries: RwLock<BTreeMap<Key, Arc<RollingSummary>>>,
}

impl MetricRecorder {
    pub fn install() -> anyhow::Result<Arc<Self>> {
        let recorder = Arc::new(Self {
            exporter: PrometheusBuilder::new().build_recorder(),
            summaries: RwLock::default(),
        });
        metrics::set_global_recorder(recorder.clone())?;
        Ok(recorder)
    }

    pub fn render(&self) -> String {
        let (mut text, summaries) = (self.exporter.handle().render(), self.summaries.read());
        let mut previous_name = None;
        for (key, summary) in summaries.iter() {
            if previous_name.replace(key.name()) != Some(key.name()) {
                write_type_line(&mut text, key.name(), None, None, "summary");
            }
            summary.write_lines(&mut text, key);
        }
        text
    }
}

/// No metric of this program has a description.
impl metrics::Recorder for MetricRecorder {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, key: &Key, metadata: &Metadata<'_>) -> Counter {
        self.exporter.register_counter(key, metadata)
    }

    fn register_gauge(&self, key: &Key, metadata: &Metadata<'_>) -> Gauge {
        self.exporter.register_gauge(key, metadata)
    }

    fn register_histogram(&self, key: &Key, _: &Metadata<'_>) -> Histogram {
        let summary = self.summaries.read().get(key).cloned();
        let insert_summary = || {
            self.summaries
                .write()
                .entry(key.clone())
                .or_default()
                .clone()
        };
        Histogram::from_arc(summary.unwrap_or_else(insert_summary))
    }
}
