//! Refuses requests while the list of tokens may lack an old revocation.
//!
//! The mount's lease does not cover that: the mount may reach the metadata nodes while this process
//! cannot.

use std::convert::Infallible;
use std::time::Duration;

use pagelayer_client::Cluster;
use pagelayer_frontend::{RequestError, Result};
use pagelayer_rpc::Principal;
use pagelayer_rpc::protocol::metadata::GetLeaseDuration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

/// The default of `lease_duration`. A leader of release 0.3.0 does not report it.
const DEFAULT_LEASE_DURATION: Duration = Duration::from_secs(60);
const REFRESHES_PER_LEASE: u32 = 4;
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a request waits for a refresh, as after a pause of this process.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(5);

pub struct TokenExpiry {
    cluster: Cluster,
    expires_at: watch::Sender<Instant>,
}

impl TokenExpiry {
    /// `cluster` has just loaded the tokens.
    pub fn new(cluster: Cluster) -> Self {
        Self {
            cluster,
            expires_at: watch::Sender::new(Instant::now() + DEFAULT_LEASE_DURATION),
        }
    }

    pub async fn refresh_tokens(&self) -> Infallible {
        let mut lease_duration = DEFAULT_LEASE_DURATION;
        loop {
            let started_at = Instant::now();
            if self.cluster.refresh_view().await.is_ok() {
                let call = self
                    .cluster
                    .call_with_timeout(GetLeaseDuration, CALL_TIMEOUT);
                lease_duration = call.await.unwrap_or(lease_duration);
                // An outage that starts just before the next refresh still has a whole lease.
                let interval = lease_duration / REFRESHES_PER_LEASE;
                (self.expires_at).send_replace(started_at + interval + lease_duration);
                sleep_until(started_at + interval).await;
            } else {
                sleep_until(started_at + CALL_TIMEOUT).await;
            }
        }
    }

    pub async fn check_principal(&self, principal: Option<&Principal>) -> Result<()> {
        let is_current = |expires_at: &Instant| Instant::now() < *expires_at;
        if is_current(&self.expires_at.borrow()) {
            return Ok(());
        }
        let mut receiver = self.expires_at.subscribe();
        if (timeout(REFRESH_TIMEOUT, receiver.wait_for(is_current)).await).is_err() {
            return Err(RequestError::Unavailable(
                "this query service has not reached the metadata leader for lease_duration, so it cannot check the token".to_owned(),
            ));
        }
        match principal.map(|principal| &principal.token_name) {
            Some(name) if self.cluster.context().authenticator.is_revoked(name) => Err(
                RequestError::Unauthenticated(format!("token {name:?} is revoked")),
            ),
            _ => Ok(()),
        }
    }
}
