//! Tells clients where a database's gateways are.

use pagelayer_rpc::protocol::metadata::{
    GatewayInfo, GetStatus, ListGateways, MetadataError, MetadataResult,
};

use super::Service;

impl Service {
    pub(super) async fn list_gateways(
        &self,
        ListGateways { database_name }: ListGateways,
    ) -> MetadataResult<Vec<GatewayInfo>> {
        let mut database = (self.get_status(GetStatus).await?.databases.into_iter())
            .find(|database| database.name == database_name)
            .ok_or_else(|| MetadataError::NotFound(format!("database {database_name}")))?;
        (database.gateways)
            .sort_by_key(|gateway| Some(&gateway.name) != database.active_gateway.as_ref());
        Ok(database.gateways)
    }
}
