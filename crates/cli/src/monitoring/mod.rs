//! The monitoring port of every role: metrics, health checks and the status page.

mod activity;
mod readiness;

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::{StatusCode, header};
use axum::middleware::from_fn_with_state;
use axum::response::IntoResponse;
use axum::routing::get;
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use pagelayer_client::Cluster;
use pagelayer_core::Role;
use pagelayer_rpc::ProcessContext;
use pagelayer_rpc::http::{HTTP_ALPN_PROTOCOLS, require_role, serve_http};
use pagelayer_rpc::listener::Listener;
use serde::Deserialize;
use tokio::task::JoinSet;

use self::readiness::ReadinessCache;
use crate::status_report::{StatusReport, collect_status};

const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(8);
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'";

pub enum ProcessRole {
    Metadata,
    Storage,
    Gateway { database_name: Option<String> },
    Mount { mount_point: PathBuf },
}

impl ProcessRole {
    fn get_name(&self) -> &'static str {
        match self {
            Self::Metadata => "metadata",
            Self::Storage => "storage",
            Self::Gateway { .. } => "gateway",
            Self::Mount { .. } => "mount",
        }
    }
}

struct Monitor {
    context: ProcessContext,
    name: String,
    role: ProcessRole,
    recorder: PrometheusHandle,
    cluster: OnceLock<Cluster>,
    readiness: ReadinessCache,
}

impl Monitor {
    fn get_cluster(&self) -> &Cluster {
        self.cluster.get_or_init(|| Cluster::connect(&self.context))
    }

    fn get_database_name(&self) -> &str {
        match &self.role {
            ProcessRole::Gateway {
                database_name: Some(name),
            } => name,
            _ => &self.context.config.database,
        }
    }
}

/// Installs the metrics recorder and, with `address`, serves it until the result is dropped.
pub async fn start(
    context: &ProcessContext,
    name: String,
    role: ProcessRole,
    address: Option<&str>,
) -> anyhow::Result<JoinSet<Infallible>> {
    let recorder = PrometheusBuilder::new().install_recorder()?;
    let version = env!("CARGO_PKG_VERSION");
    metrics::gauge!("pagelayer_process_info", "name" => name.clone(), "role" => role.get_name(), "version" => version).set(1);
    tracing::info!(name, role = role.get_name(), version, "starting");
    let started_at = context.environment.wall_time();
    metrics::gauge!("process_start_time_seconds").set(started_at.0 as f64 / 1e6);
    let monitor = Arc::new(Monitor {
        context: context.clone(),
        name,
        role,
        recorder: recorder.clone(),
        cluster: OnceLock::new(),
        readiness: ReadinessCache::default(),
    });
    let mut tasks = JoinSet::new();
    tasks.spawn(async move {
        loop {
            tokio::time::sleep(UPKEEP_INTERVAL).await;
            recorder.run_upkeep();
        }
    });
    if !matches!(monitor.role, ProcessRole::Metadata | ProcessRole::Storage) {
        tasks.spawn(activity::report_activity(monitor.clone()));
    }
    if let Some(address) = address {
        let listener = Listener::bind(address, &context.tls, HTTP_ALPN_PROTOCOLS).await?;
        tasks.spawn(serve_http(listener, create_router(monitor)));
    }
    Ok(tasks)
}

fn create_router(monitor: Arc<Monitor>) -> axum::Router {
    let serve_asset = |content_type: &'static str, body: &'static str| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        get(async move || (headers, body))
    };
    let access = (monitor.context.authenticator.clone(), Role::Reader);
    axum::Router::new()
        .route("/metrics", get(render_metrics))
        .route("/status.json", get(get_status))
        .route_layer(from_fn_with_state(access, require_role))
        .route("/health", get(async || "ok\n"))
        .route("/ready", get(readiness::get_readiness))
        .route(
            "/",
            serve_asset("text/html; charset=utf-8", include_str!("status.html")),
        )
        .route(
            "/status.css",
            serve_asset("text/css", include_str!("status.css")),
        )
        .route(
            "/status.js",
            serve_asset("text/javascript; charset=utf-8", include_str!("status.js")),
        )
        .with_state(monitor)
}

async fn render_metrics(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    let memory_sizes = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    if let Some(Ok(page_count)) = memory_sizes.split(' ').nth(1).map(str::parse::<f64>) {
        let resident_bytes = page_count * rustix::param::page_size() as f64;
        metrics::gauge!("process_resident_memory_bytes").set(resident_bytes);
    }
    let headers = [(header::CONTENT_TYPE, "text/plain; version=0.0.4")];
    (headers, monitor.recorder.render())
}

#[derive(Deserialize)]
struct StatusParameters {
    database: Option<String>,
}

async fn get_status(
    State(monitor): State<Arc<Monitor>>,
    Query(parameters): Query<StatusParameters>,
) -> Result<Json<StatusReport>, (StatusCode, String)> {
    let name = (parameters.database.as_deref()).unwrap_or(monitor.get_database_name());
    let collection = collect_status(monitor.get_cluster(), name);
    let reason = match tokio::time::timeout(STATUS_TIMEOUT, collection).await {
        Ok(Ok(report)) => return Ok(Json(report)),
        Ok(Err(error)) => format!("{error:#}"),
        Err(_) => format!("no metadata leader answered within {STATUS_TIMEOUT:?}"),
    };
    Err((StatusCode::SERVICE_UNAVAILABLE, reason))
}
