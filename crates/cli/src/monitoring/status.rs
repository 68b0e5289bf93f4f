//! The cluster's state for the status page, and its problems for Prometheus.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use metrics_exporter_prometheus::PrometheusBuilder;
use pagelayer_rpc::protocol::metadata::MetadataError;
use serde::Deserialize;

use super::Monitor;
use crate::observation::{MetadataOutage, observe_cluster};
use crate::problems::{check_metadata_outage, list_problems};
use crate::status_report::{OutageReport, collect_status};

/// Long enough for an election.
const LEADER_TIMEOUT: Duration = Duration::from_millis(1500);
/// Covers a leader that is lost after its first reply.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
pub struct StatusParameters {
    database: Option<String>,
}

async fn run_with_timeout<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let result = tokio::time::timeout(RESPONSE_TIMEOUT, work).await;
    result.map_err(|_| anyhow::anyhow!("the cluster did not answer within {RESPONSE_TIMEOUT:?}"))?
}

pub async fn get_status(
    State(monitor): State<Arc<Monitor>>,
    axum::Extension(viewer): axum::Extension<pagelayer_rpc::Principal>,
    Query(parameters): Query<StatusParameters>,
) -> Response {
    let name = (parameters.database.as_deref()).unwrap_or(monitor.get_database_name());
    let collection = collect_status(monitor.get_cluster(), name, LEADER_TIMEOUT, Some(&viewer));
    let error = match run_with_timeout(collection).await {
        Ok(report) => return Json(report).into_response(),
        Err(error) => error,
    };
    if let Some(outage) = error.downcast_ref::<MetadataOutage>() {
        let report = Json(OutageReport::from(outage));
        return (StatusCode::SERVICE_UNAVAILABLE, report).into_response();
    }
    let status = match error.downcast_ref() {
        Some(MetadataError::NotFound(_)) => StatusCode::NOT_FOUND,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    };
    (status, format!("{error:#}")).into_response()
}

pub async fn render_problems(State(monitor): State<Arc<Monitor>>) -> Response {
    let name = &monitor.context.config.database;
    let observation = observe_cluster(monitor.get_cluster(), name, LEADER_TIMEOUT);
    let problems = match run_with_timeout(observation).await {
        Ok(observation) => list_problems(&observation, name),
        Err(error) => match error.downcast_ref() {
            Some(outage) => vec![check_metadata_outage(outage)],
            None => return (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}")).into_response(),
        },
    };
    // A recorder never removes a series, so each scrape has its own.
    let recorder = PrometheusBuilder::new().build_recorder();
    metrics::with_local_recorder(&recorder, || {
        metrics::gauge!("pagelayer_problem_count").set(problems.len() as f64);
        for problem in problems {
            let (code, severity) = (problem.code, problem.severity.get_name());
            metrics::gauge!("pagelayer_problem", "code" => code, "severity" => severity, "subject" => problem.subject).set(1);
        }
    });
    let headers = [(header::CONTENT_TYPE, "text/plain; version=0.0.4")];
    (headers, recorder.handle().render()).into_response()
}
