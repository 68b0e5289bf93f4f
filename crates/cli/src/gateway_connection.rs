//! Writes through the active gateway, with retries across failover.

use std::time::Duration;

use anyhow::anyhow;
use axum::body::Body;
use axum::http::{HeaderValue, Request, Response, StatusCode, Version, header};
use hyper::body::Incoming;
use hyper::client::conn::http2::SendRequest;
use pagelayer_core::Token;
use pagelayer_gateway::http::ErrorReply;
use pagelayer_rpc::http::IDEMPOTENCY_KEY_HEADER;
use pagelayer_rpc::protocol::metadata::{GatewayInfo, GetActiveGateway};
use pagelayer_rpc::tls::Tls;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::context::CommandContext;

/// How long to keep retrying after the first failure.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
/// A request during which this many terms have ended may be their cause.
const MAX_FAILOVER_COUNT: u32 = 8;
const FAILOVER_MESSAGE: &str = "outcome unknown: ";
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const GATEWAY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub enum AttemptError {
    /// The gateway was lost, or reported a conflict.
    Retryable(anyhow::Error),
    Final(anyhow::Error),
}

/// An HTTP/2 connection that adds the token and the idempotency key to each request.
#[derive(Clone)]
pub struct GatewayConnection {
    sender: SendRequest<Body>,
    origin: String,
    authorization: HeaderValue,
    idempotency_key: HeaderValue,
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
        Ok(self.sender.send_request(request).await?)
    }

    /// Sends `request` to the HTTP endpoint, and parses the reply.
    pub async fn call_json<T: DeserializeOwned>(
        self,
        request: Request<Body>,
    ) -> Result<T, AttemptError> {
        let response = self.send(request).await.map_err(AttemptError::Retryable)?;
        let status = response.status();
        let body = axum::body::to_bytes(Body::new(response.into_body()), usize::MAX)
            .await
            .map_err(|error| AttemptError::Retryable(error.into()))?;
        if status.is_success() {
            return serde_json::from_slice(&body)
                .map_err(|error| AttemptError::Final(error.into()));
        }
        let error = match serde_json::from_slice::<ErrorReply>(&body) {
            Ok(reply) => anyhow!(reply.error),
            Err(_) => anyhow!("the gateway replied with status {status}"),
        };
        Err(match status {
            StatusCode::SERVICE_UNAVAILABLE | StatusCode::CONFLICT => {
                AttemptError::Retryable(error)
            }
            _ => AttemptError::Final(error),
        })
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
    let (started_at, mut deadline, mut failover_count) = (Instant::now(), None, 0);
    loop {
        let result = match context
            .cluster
            .call(GetActiveGateway { database_id })
            .await?
        {
            None => {
                (context
                    .cluster
                    .check_gateway_exists(database_id, started_at))
                .await?;
                Err(AttemptError::Retryable(anyhow!(
                    "database {} has no active gateway",
                    context.database_name
                )))
            }
            Some(gateway) => {
                let connect_and_attempt = async {
                    let uri = get_uri(&gateway);
                    let address = uri.split_once("://").map_or(uri, |(_, address)| address);
                    let sender = pagelayer_rpc::http::connect_http2(&process.tls, address).await;
                    let sender = sender.map_err(|error| {
                        AttemptError::Retryable(anyhow!("cannot connect to {uri}: {error}"))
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
                        idempotency_key: idempotency_key.clone(),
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
                    () = wait_until_replaced => Err(AttemptError::Retryable(anyhow!("{} was replaced", gateway.name))),
                }
            }
        };
        match result {
            Ok(value) => return Ok(value),
            Err(AttemptError::Final(error)) => return Err(error),
            Err(AttemptError::Retryable(error))
                if Instant::now() > *deadline.get_or_insert(Instant::now() + RETRY_TIMEOUT) =>
            {
                return Err(error.context(format!("no success after {RETRY_TIMEOUT:?} of retries; repeat the command with --idempotency-key {key_text}")));
            }
            Err(AttemptError::Retryable(error)) => {
                failover_count += u32::from(error.to_string().starts_with(FAILOVER_MESSAGE));
                if failover_count == MAX_FAILOVER_COUNT {
                    return Err(error.context(format!("the gateway failed during {MAX_FAILOVER_COUNT} attempts; unless this request is the cause, repeat the command with --idempotency-key {key_text}")));
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}
