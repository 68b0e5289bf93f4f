//! The monitoring port of every role.

use std::time::Duration;

use axum::middleware::from_fn_with_state;
use axum::routing::get;
use metrics_exporter_prometheus::PrometheusBuilder;
use pagelayer_core::Role;
use pagelayer_rpc::ProcessContext;
use pagelayer_rpc::http::{HTTP_ALPN_PROTOCOLS, require_role, serve_http};
use pagelayer_rpc::listener::Listener;
use tokio::task::JoinSet;

/// Installs the metrics recorder and, with `address`, serves it until the result is dropped.
pub async fn start(
    context: &ProcessContext,
    address: Option<&str>,
) -> anyhow::Result<JoinSet<std::convert::Infallible>> {
    let recorder = PrometheusBuilder::new().install_recorder()?;
    let mut tasks = JoinSet::new();
    tasks.spawn({
        let recorder = recorder.clone();
        async move {
            loop {
                tokio::time::sleep(Duration::from_secs(5)).await;
                recorder.run_upkeep();
            }
        }
    });
    if let Some(address) = address {
        let router = axum::Router::new()
            .route("/metrics", get(async move || recorder.render()))
            .route_layer(from_fn_with_state(
                (context.authenticator.clone(), Role::Reader),
                require_role,
            ))
            .route("/health", get(async || "ok\n"));
        tasks.spawn(serve_http(
            Listener::bind(address, &context.tls, HTTP_ALPN_PROTOCOLS).await?,
            router,
        ));
    }
    Ok(tasks)
}
