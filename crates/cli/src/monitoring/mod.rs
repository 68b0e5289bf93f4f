//! The monitoring port of every role: metrics, health checks and the status page.

mod activity;
mod readiness;
mod recorder;
mod status;

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use axum::extract::State;
use axum::http::header;
use axum::middleware::from_fn_with_state;
use axum::response::IntoResponse;
use axum::routing::get;
use pagelayer_client::Cluster;
use pagelayer_core::{Role, Timestamp};
use pagelayer_rpc::ProcessContext;
use pagelayer_rpc::http::{HTTP_ALPN_PROTOCOLS, require_role, serve_http};
use pagelayer_rpc::listener::Listener;
use tokio::task::JoinSet;

use self::readiness::ReadinessCache;
use self::recorder::MetricRecorder;

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'";

pub enum ProcessRole {
    Metadata,
    Storage,
    Gateway {
        database_name: Option<String>,
    },
    Mount {
        mount_point: PathBuf,
    },
    Query {
        database_name: Option<String>,
        mount_point: PathBuf,
    },
}

impl ProcessRole {
    fn get_name(&self) -> &'static str {
        match self {
            Self::Metadata => "metadata",
            Self::Storage => "storage",
            Self::Gateway { .. } => "gateway",
            Self::Mount { .. } => "mount",
            Self::Query { .. } => "query",
        }
    }
}

struct Monitor {
    context: ProcessContext,
    name: String,
    role: ProcessRole,
    recorder: Arc<MetricRecorder>,
    cluster: OnceLock<Cluster>,
    readiness: ReadinessCache,
    started_at: Timestamp,
    viewer_clients: status::ViewerClients,
}

impl Monitor {
    fn get_cluster(&self) -> &Cluster {
        self.cluster.get_or_init(|| Cluster::connect(&self.context))
    }

    /// Metadata and storage nodes are members of the cluster, and have heartbeats instead.
    fn sends_reports(&self) -> bool {
        !matches!(self.role, ProcessRole::Metadata | ProcessRole::Storage)
    }

    fn get_database_name(&self) -> &str {
        match &self.role {
            ProcessRole::Gateway {
                database_name: Some(name),
            }
            | ProcessRole::Query {
                database_name: Some(name),
                ..
            } => name,
            _ => &self.context.config.database,
        }
    }
}

pub struct Monitoring {
    monitor: Arc<Monitor>,
    tasks: JoinSet<Infallible>,
}

impl Monitoring {
    /// Reports a shutdown on request, after which the process does not count as down.
    pub async fn stop(mut self) {
        self.tasks.shutdown().await;
        if self.monitor.sends_reports() {
            activity::report_stop(&self.monitor).await;
        }
    }
}

/// Installs the metrics recorder and, with `address`, serves it until the result is dropped.
pub async fn start(
    context: &ProcessContext,
    name: String,
    role: ProcessRole,
    address: Option<&str>,
) -> anyhow::Result<Monitoring> {
    let recorder = MetricRecorder::install()?;
    let version = env!("CARGO_PKG_VERSION");
    metrics::gauge!("pagelayer_process_info", "name" => name.clone(), "role" => role.get_name(), "version" => version).set(1);
    tracing::info!(name, role = role.get_name(), version, "starting");
    let started_at = context.environment.wall_time();
    metrics::gauge!("process_start_time_seconds").set(started_at.0 as f64 / 1e6);
    let monitor = Arc::new(Monitor {
        context: context.clone(),
        name,
        role,
        recorder,
        cluster: OnceLock::new(),
        readiness: ReadinessCache::default(),
        started_at,
        viewer_clients: Default::default(),
    });
    let mut tasks = JoinSet::new();
    if monitor.sends_reports() {
        tasks.spawn(activity::report_activity(monitor.clone()));
    }
    if let ProcessRole::Metadata = monitor.role {
        // With an empty directory, only the leader's view tells it the tokens that its peers use.
        monitor.get_cluster();
    }
    if let Some(address) = address {
        let listener = Listener::bind(address, &context.tls, HTTP_ALPN_PROTOCOLS).await?;
        tasks.spawn(serve_http(listener, create_router(monitor.clone())));
    }
    Ok(Monitoring { monitor, tasks })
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
        .route("/metrics/problems", get(status::render_problems))
        .route("/status.json", get(status::get_status))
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
        .route(
            "/charts.js",
            serve_asset("text/javascript; charset=utf-8", include_str!("charts.js")),
        )
        .route(
            "/elements.js",
            serve_asset(
                "text/javascript; charset=utf-8",
                include_str!("elements.js"),
            ),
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
