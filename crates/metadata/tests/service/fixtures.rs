//! A cluster with a database, and builders of requests.

use std::time::Duration;

use pagelayer_core::config::Settings;
use pagelayer_core::*;
use pagelayer_metadata::testing::TestCluster;
use pagelayer_rpc::memory::MemoryNetwork;
use pagelayer_rpc::protocol::metadata::*;

pub const DATABASE_ID: DatabaseId = DatabaseId(1);

pub async fn start_cluster(member_count: usize, settings: Settings) -> TestCluster {
    let cluster = TestCluster::start(&MemoryNetwork::default(), member_count, settings).await;
    assert_eq!(create_database(&cluster, "freight").await, Ok(DATABASE_ID));
    cluster
}

pub async fn create_database(cluster: &TestCluster, name: &str) -> MetadataResult<DatabaseId> {
    let name = name.to_owned();
    cluster.call(CreateDatabase { name }).await
}

pub async fn list_databases(cluster: &TestCluster) -> MetadataResult<Vec<String>> {
    let status = cluster.call(GetStatus).await?;
    Ok(status.view.databases.into_keys().collect())
}

pub async fn sleep_seconds(seconds: f64) {
    tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
}
