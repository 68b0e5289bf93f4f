//! Writes through the active gateway, with retries across failover.

use std::time::Duration;

use anyhow::anyhow;
use axum::body::Body;
use axum::http::{HeaderValue, Request, Response, StatusCode, Version, header};
use hyper::body::Incoming;
use hyper::client::conn::http2::SendRequest;
use pagelayer_core::Token;
use pagelayer_gateway::http::ErrorReply;
use pagelayer_gateway::{DATABASE_HEADER, FENCE_HEADER, KEY_AGE_HEADER};
use pagelayer_rpc::http::IDEMPOTENCY_KEY_HEADER;
use pagelayer_rpc::protocol::metadata::{GatewayInfo, GetActiveGateway};
use pagelayer_rpc::tls::Tls;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::context::CommandContext;
pub use crate::retry::AttemptError;
use crate::retry::{Refusal, RetryState};

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const GATEWAY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// An HTTP/2 connection that adds the token and the idempotency key to each request.
#[derive(Clone)]
pub struct GatewayConnection {
    sender: SendRequest<Body>,
    origin: String,
    authorization: HeaderValue,
    database_name: HeaderValue,
    idempotency_key: HeaderValue,
    fence_id: HeaderValue,
    uncertain_since: Option<Instant>,
}

impl GatewayConnection {
    /// Sends `request`, whose URI needs only a path and a query. It may have its own key.
    pub async fn send(mut self, mut request: Request<Body>) -> anyhow::Result<Response<Incoming>> {
        *request.uri_mut() = format!(
            "{}{}",
            self.origin,
            request
                .uri()
                .path_and_query()
                .map_or("/", |path| path.as_str())
        )
        .parse()?;
        *request.version_mut() = Version::HTTP_2;
        request
            .headers_mut()
            .insert(header::AUTHORIZATION, self.authorization);
        request
            .headers_mut()
            .entry(IDEMPOTENCY_KEY_HEADER)
            .or_insert(self.idempotency_key);
        request
            .headers_mut()
            .insert(DATABASE_HEADER, self.database_name);
        request.headers_mut().insert(FENCE_HEADER, self.fence_id);
        if let Some(time) = self.uncertain_since {
            let age_seconds = time.elapsed().as_secs() + 1;
            request
                .headers_mut()
                .insert(KEY_AGE_HEADER, age_seconds.into());
        }
        Ok(self.sender.send_request(request).await?)
    }

    /// Sends `request` to the HTTP endpoint, and parses the reply.
    pub async fn call_json<T: DeserializeOwned>(
        self,
        request: Request<Body>,
    ) -> Result<T, AttemptError> {
        let response = self.send(request).await.map_err(AttemptError::NoReply)?;
        let status = response.status();
        let is_retryable = matches!(
            status,
            StatusCode::SERVICE_UNAVAILABLE | StatusCode::CONFLICT
        );
        let refusal = Refusal::new(response.headers(), is_retryable);
        let body = axum::body::to_bytes(Body::new(response.into_body()), usize::MAX)
            .await
            .map_err(|error| AttemptError::NoReply(error.into()))?;
        if status.is_success() {
            return serde_json::from_slice(&body)
                .map_err(|error| AttemptError::Final(error.into()));
        }
        let error = match serde_json::from_slice::<ErrorReply>(&body) {
            Ok(reply) => anyhow!(reply.error),
            Err(_) => anyhow!("the gateway replied with status {status}"),
        };
        Err(AttemptError::Refused(error, refusal))
    }
}

pub fn generate_idempotency_key() -> String {
    Token::generate().hash()[..32].to_owned()
}

/// Runs `attempt` on a connection to the active gateway's port `get_uri` until it succeeds or fails
/// for good. All attempts share `idempotency_key` (random by default), so the write applies once.
pub async fn run_with_retries<T>(
    context: &CommandContext,
    get_uri: fn(&GatewayInfo) -> &str,
    idempotency_key: Option<&str>,
    mut attempt: impl AsyncFnMut(GatewayConnection) -> Result<T, AttemptError>,
) -> anyhow::Result<T> {
    let process = context.cluster.context();
    let mut authorization =
        HeaderValue::try_from(format!("Bearer {}", process.config.token.expose_secret()))?;
    authorization.set_sensitive(true);
    let key_text = idempotency_key.map_or_else(generate_idempotency_key, str::to_owned);
    let idempotency_key = HeaderValue::try_from(&key_text)
        .map_err(|_| anyhow!("the idempotency key must be printable ASCII"))?;
    let database_id = context.find_database().await?;
    let database_name = HeaderValue::try_from(&context.database_name)?;
    let (started_at, mut state) = (Instant::now(), RetryState::default());
    let fence_prefix = generate_idempotency_key();
    loop {
        let attempt_started_at = Instant::now();
        let fence_id = HeaderValue::try_from(format!(
            "{}{fence_prefix}-{}",
            state.required_fence_prefix, state.fence_count
        ))?;
        let result = match context.cluster.call(GetActiveGateway { database_id }).await {
            Err(error) => Err(AttemptError::Final(error.into())),
            Ok(None) => {
                let check = context
                    .cluster
                    .check_gateway_exists(database_id, started_at);
                Err(match check.await {
                    Err(error) => AttemptError::Final(error.into()),
                    Ok(()) => AttemptError::NotSent(anyhow!(
                        "database {} has no active gateway",
                        context.database_name
                    )),
                })
            }
            Ok(Some(gateway)) => {
                let connect_and_attempt = async {
                    let uri = get_uri(&gateway);
                    let address = uri.split_once("://").map_or(uri, |(_, address)| address);
                    let sender = pagelayer_rpc::http::connect_http2(&process.tls, address).await;
                    let sender = sender.map_err(|error| {
                        AttemptError::NotSent(anyhow!("cannot connect to {uri}: {error}"))
                    })?;
                    let origin = format!(
                        "{}://{address}",
                        if Tls::is_required_for(address) {
                            "https"
                        } else {
                            "http"
                        }
                    );
                    attempt(GatewayConnection {
                        sender,
                        origin,
                        authorization: authorization.clone(),
                        database_name: database_name.clone(),
                        idempotency_key: idempotency_key.clone(),
                        fence_id,
                        uncertain_since: state.uncertain_since,
                    })
                    .await
                };
                // A paused gateway never answers.
                let wait_until_replaced = async {
                    loop {
                        tokio::time::sleep(GATEWAY_CHECK_INTERVAL).await;
                        if matches!(context.cluster.call(GetActiveGateway { database_id }).await, Ok(Some(active)) if active != gateway)
                        {
                            break;
                        }
                    }
                };
                tokio::select! {
                    result = connect_and_attempt => result,
                    () = wait_until_replaced => Err(AttemptError::NoReply(anyhow!("{} was replaced", gateway.name))),
                }
            }
        };
        match result {
            Ok(value) => return Ok(value),
            Err(error) => state.record_failure(error, attempt_started_at, &key_text)?,
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
