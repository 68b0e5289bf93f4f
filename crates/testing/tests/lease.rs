//! Leases against the real metadata service, under a paused clock.

use std::time::Duration;

use pagelayer_client::{ClientError, Cluster, Lease, LeaseOptions};
use pagelayer_core::config::Settings;
use pagelayer_core::{DatabaseId, Environment, SnapshotId, SnapshotSelector};
use pagelayer_metadata::testing::create_paused_environment;
use pagelayer_rpc::protocol::metadata::{ListLeases, ListSnapshots, MetadataError, RevokeLease};
use pagelayer_testing::{SyntheticDatabase, TestCluster, wait_until};
use tokio::time::sleep;

const LEASE_DURATION: Duration = Duration::from_secs(10);

struct Fixture {
    /// Shared by every process of the reader's host.
    environment: Environment,
    cluster: TestCluster,
    writer: Cluster,
    reader: Cluster,
    database: SyntheticDatabase,
    database_id: DatabaseId,
}

fn connect_reader(cluster: &TestCluster, environment: &Environment, address: &str) -> Cluster {
    let mut context = cluster.create_context(address);
    context.environment = environment.clone();
    Cluster::connect(&context)
}

impl Fixture {
    /// Starts with snapshot 1 published. Only pins retain older snapshots.
    async fn start() -> Self {
        let settings = Settings {
            lease_duration: LEASE_DURATION,
            retention: Duration::ZERO,
            gateway_lease_duration: Duration::from_secs(3600),
            ..Settings::default()
        };
        let cluster = TestCluster::start_with(1, 3, settings).await;
        let environment = create_paused_environment();
        let writer = cluster.connect("writer").await;
        let reader = connect_reader(&cluster, &environment, "reader");
        let database = SyntheticDatabase::create(&writer, "freight", 4096)
            .await
            .unwrap();
        let database_id = database.latest.database_id;
        let mut fixture = Self {
            environment,
            cluster,
            writer,
            reader,
            database,
            database_id,
        };
        fixture.publish_snapshot().await;
        fixture
    }

    async fn publish_snapshot(&mut self) {
        let id = self.database.seal([0]).await.unwrap().0;
        wait_until("the snapshot is published", async || {
            self.list_retained().await.contains(&id)
        })
        .await;
    }

    async fn list_retained(&self) -> Vec<u64> {
        let database_id = self.database_id;
        let listing = self
            .writer
            .call(ListSnapshots { database_id })
            .await
            .unwrap();
        listing.snapshots.iter().map(|record| record.id.0).collect()
    }

    async fn wait_until_retained(&self, expected: &[u64]) {
        let description = format!("exactly {expected:?} are retained");
        wait_until(&description, async || {
            self.list_retained().await == expected
        })
        .await;
    }

    async fn acquire_pins_latest(&self) -> Lease {
        let options = LeaseOptions {
            holder: "reader".to_owned(),
            peer_address: None,
            pins_latest: true,
        };
        Lease::acquire(&self.reader, self.database_id, options)
            .await
            .unwrap()
    }

    fn isolate_reader(&self, is_isolated: bool) {
        for node in &self.cluster.metadata.config.metadata_nodes {
            self.cluster
                .network
                .set_blocked("reader", &node.address, is_isolated);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn pin_outlives_the_floor_and_a_deleted_snapshot_cannot_be_pinned() {
    let mut fixture = Fixture::start().await;
    let lease = fixture.acquire_pins_latest().await;
    let pin = lease.pin(SnapshotId(1)).await.unwrap();
    fixture.publish_snapshot().await;
    fixture.publish_snapshot().await;
    sleep(3 * LEASE_DURATION).await;
    assert_eq!(fixture.list_retained().await, [1, 2, 3]);

    lease.raise_min_pinned_id(SnapshotId(3));
    fixture.wait_until_retained(&[1, 3]).await;
    let error = lease.pin(SnapshotId(2)).await.err();
    assert_eq!(error, Some(ClientError::SnapshotGone("2".to_owned())));
    assert_eq!(pin.check(), Ok(()));
    drop(pin);
    fixture.wait_until_retained(&[3]).await;
}

#[tokio::test(start_paused = true)]
async fn isolated_holder_stops_before_the_cluster_expires_its_lease() {
    let mut fixture = Fixture::start().await;
    let (pin, _) = Lease::pin_snapshot(
        &fixture.reader,
        fixture.database_id,
        "reader",
        SnapshotSelector::Latest,
    )
    .await
    .unwrap();
    fixture.publish_snapshot().await;
    fixture.isolate_reader(true);
    let database_id = fixture.database_id;
    wait_until("the cluster has expired the lease", async || {
        fixture
            .writer
            .call(ListLeases { database_id })
            .await
            .unwrap()
            .is_empty()
    })
    .await;
    let expected = Err(MetadataError::LeaseEnded(pin.lease().id()).into());
    assert_eq!(pin.check(), expected);
    fixture.isolate_reader(false);
    sleep(LEASE_DURATION).await;
    assert_eq!(pin.check(), expected);
    fixture.wait_until_retained(&[2]).await;
}

#[tokio::test(start_paused = true)]
async fn short_partition_does_not_end_the_lease_and_revocation_does() {
    let fixture = Fixture::start().await;
    let lease = fixture.acquire_pins_latest().await;
    fixture.isolate_reader(true);
    sleep(LEASE_DURATION / 2).await;
    fixture.isolate_reader(false);
    sleep(2 * LEASE_DURATION).await;
    assert!(lease.get_remaining_time().is_ok());
    fixture
        .writer
        .call(RevokeLease {
            lease_id: lease.id(),
        })
        .await
        .unwrap();
    sleep(LEASE_DURATION / 2).await;
    assert!(lease.get_remaining_time().is_err());
}

#[tokio::test(start_paused = true)]
async fn resumed_lease_keeps_its_pins() {
    let mut fixture = Fixture::start().await;
    let lease = fixture.acquire_pins_latest().await;
    let _pin = lease.pin(SnapshotId(1)).await.unwrap();
    fixture.publish_snapshot().await;
    fixture.publish_snapshot().await;
    fixture.isolate_reader(true);
    let successor = connect_reader(&fixture.cluster, &fixture.environment, "successor");
    let (_, pins) = Lease::resume(
        &successor,
        lease.credentials(),
        SnapshotId(3),
        &[SnapshotId(1)],
    )
    .await
    .unwrap();
    sleep(3 * LEASE_DURATION).await;
    assert_eq!(fixture.list_retained().await, [1, 3]);
    assert_eq!(pins[0].check(), Ok(()));
    drop(pins);
    fixture.wait_until_retained(&[3]).await;
}
