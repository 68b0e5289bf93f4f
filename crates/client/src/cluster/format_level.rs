//! Tells the writer of a stored format whether the cluster permits it (I34).

use pagelayer_core::FormatLevel;
use pagelayer_rpc::protocol::metadata::GetFormatLevels;
use pagelayer_rpc::{Request, RpcError};

use super::Cluster;
use crate::{ClientError, Result};

impl Cluster {
    /// Returns a level that the cluster has reached, and so keeps for good. After it has returned
    /// `NEWEST` it sends no request. Until then each call asks all metadata nodes, for up to 1 s.
    pub async fn fetch_format_level(&self) -> Result<FormatLevel> {
        let known_level = *self.0.format_level.lock();
        if known_level >= FormatLevel::NEWEST {
            return Ok(known_level);
        }
        let replies = (self.call_metadata_nodes(&self.context().rpc, &GetFormatLevels)).await;
        let (mut highest_level, mut last_error) = (None, None);
        for (_, reply) in replies {
            match reply {
                Ok(levels) => highest_level = highest_level.max(Some(levels.cluster_level)),
                Err(error) if error == RpcError::unknown_method(GetFormatLevels::METHOD) => {
                    highest_level = highest_level.max(Some(FormatLevel::INITIAL));
                }
                Err(error) => last_error = Some(error),
            }
        }
        if let (None, Some(error)) = (highest_level, last_error) {
            return Err(error.into());
        }
        let mut known_level = self.0.format_level.lock();
        *known_level = highest_level.unwrap_or_default().max(*known_level);
        Ok(*known_level)
    }

    /// Fails with `Rejected` if the cluster is below `required_level`. `feature` starts the message.
    pub async fn require_format_level(
        &self,
        required_level: FormatLevel,
        feature: &str,
    ) -> Result<()> {
        let level = self.fetch_format_level().await?;
        if level >= required_level {
            return Ok(());
        }
        Err(ClientError::Rejected(format!(
            "{feature} requires format level {required_level}, but the cluster has level {level}: upgrade every server, and then run `pagelayer raise-format-level`"
        )))
    }
}
