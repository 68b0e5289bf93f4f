//! Many mounts on real storage nodes in one process. The clock is paused and requests take no time,
//! so the duration of a read is exactly the sum of the timeouts that it waited for.

use futures::future::join_all;
use pagelayer_testing::{SyntheticDatabase, TestCluster, get_storage_name};
use tokio::time::Instant;

use super::*;

const MOUNT_COUNT: usize = 70;

struct Fixture {
    cluster: TestCluster,
    database: SyntheticDatabase,
    mounts: BTreeMap<String, Arc<PageSource>>,
}

impl Fixture {
    async fn start() -> Self {
        let cluster = TestCluster::start().await;
        let client = cluster.connect("writer").await;
        let database = SyntheticDatabase::create(&client, "db", 64).await.unwrap();
        let addresses = Vec::from_iter((0..MOUNT_COUNT).map(|index| format!("mount-{index}")));
        let mut mounts = BTreeMap::new();
        for address in &addresses {
            let client = cluster.connect(address).await;
            let mut router = Router::new(client.context().authenticator.clone());
            let source = Arc::new(PageSource::new(client, PageCache::new(1 << 20), None));
            source.add_routes(&mut router);
            cluster.network.bind(address, router);
            let distribution = source.get_distribution(database.latest.database_id);
            (distribution.peers.lock()).set_members(address, addresses.clone());
            mounts.insert(address.clone(), source);
        }
        Self {
            cluster,
            database,
            mounts,
        }
    }

    fn get_distribution(&self, address: &str) -> Arc<Distribution> {
        self.mounts[address].get_distribution(self.database.latest.database_id)
    }

    async fn write_old_page(&self) -> PageRef {
        let page = self.database.pages.write(Bytes::from("page")).await;
        self.database
            .pages
            .wait_replicated(Duration::from_secs(9))
            .await;
        page
    }

    /// Only the roots of the page's tree can reach storage afterwards.
    async fn write_new_page(&self) -> PageRef {
        let page = self.write_old_page().await;
        for address in self.mounts.keys() {
            self.get_distribution(address)
                .add_new_pages(page.id..=page.id);
            self.set_storage_blocked(address, self.list_path(address, page).len() > 1);
        }
        page
    }

    fn set_storage_blocked(&self, address: &str, is_blocked: bool) {
        for node_name in (0..3).map(get_storage_name) {
            (self.cluster.network).set_blocked(address, &node_name, is_blocked);
        }
    }

    /// Returns the mount and its ancestors.
    fn list_path(&self, address: &str, page: PageRef) -> Vec<String> {
        let get_parent = |address: &String| {
            let distribution = self.get_distribution(address);
            let parent = distribution
                .peers
                .lock()
                .choose_parent(Stripe::from_page(&page));
            Some(parent?.address.to_string())
        };
        std::iter::successors(Some(address.to_owned()), get_parent).collect()
    }

    fn find_longest_path(&self, page: PageRef) -> Vec<String> {
        let paths = self
            .mounts
            .keys()
            .map(|address| self.list_path(address, page));
        paths.max_by_key(Vec::len).unwrap()
    }

    fn set_paused(&self, address: &str, is_paused: bool) {
        for other in self.mounts.keys() {
            self.cluster.network.set_blocked(other, address, is_paused);
        }
    }

    async fn time_load(&self, address: &str, page: PageRef, priority: ReadPriority) -> Duration {
        let started_at = Instant::now();
        let load = self.mounts[address].load(self.database.latest.database_id, page, priority);
        assert_eq!(load.await.unwrap(), "page");
        started_at.elapsed()
    }

    async fn time_all_loads(
        &self,
        page: PageRef,
        priority: ReadPriority,
        failed: &str,
    ) -> Duration {
        let addresses = self.mounts.keys().filter(|address| *address != failed);
        let loads = addresses.map(|address| self.time_load(address, page, priority));
        join_all(loads).await.into_iter().max().unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn one_paused_peer_delays_readers_by_one_hedge_and_only_roots_read_storage() {
    for level in 1..4 {
        let fixture = Fixture::start().await;
        let page = fixture.write_new_page().await;
        let failed = &fixture.find_longest_path(page)[level];
        fixture.set_paused(failed, true);
        let duration = fixture.time_all_loads(page, ReadPriority::Demand, failed);
        assert_eq!(duration.await, BACKUP_HEDGE_DELAY);
    }
}

#[tokio::test(start_paused = true)]
async fn dead_peer_delays_no_read_and_only_roots_read_storage() {
    for level in 1..4 {
        let fixture = Fixture::start().await;
        let page = fixture.write_new_page().await;
        let failed = &fixture.find_longest_path(page)[level];
        fixture.cluster.network.unbind(failed);
        let duration = fixture.time_all_loads(page, ReadPriority::Demand, failed);
        assert_eq!(duration.await, Duration::ZERO);
    }
}

#[tokio::test(start_paused = true)]
async fn reader_asks_storage_when_every_peer_is_paused() {
    let fixture = Fixture::start().await;
    let page = fixture.write_new_page().await;
    let reader = &fixture.find_longest_path(page)[0];
    fixture.set_storage_blocked(reader, false);
    (fixture.mounts.keys()).for_each(|address| fixture.set_paused(address, true));
    let duration = fixture.time_load(reader, page, ReadPriority::Demand);
    assert_eq!(duration.await, STORAGE_HEDGE_DELAY);
}

#[tokio::test(start_paused = true)]
async fn prefetch_bypasses_only_the_paused_peer_and_only_until_it_answers() {
    let fixture = Fixture::start().await;
    let page = fixture.write_new_page().await;
    let path = fixture.find_longest_path(page);
    fixture.set_paused(&path[2], true);
    let duration = fixture.time_all_loads(page, ReadPriority::Prefetch, &path[2]);
    assert!(duration.await < Duration::from_secs(1));
    sleep(Duration::from_secs(60)).await;
    let bypass = fixture.list_path(&path[0], page);
    assert!(bypass[1] == path[1] && !bypass.contains(&path[2]));
    fixture.set_paused(&path[2], false);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(fixture.list_path(&path[0], page), path);
}

#[tokio::test(start_paused = true)]
async fn paused_parent_is_excluded_although_a_hedge_has_answered_the_reader() {
    let fixture = Fixture::start().await;
    let page = fixture.write_new_page().await;
    let path = fixture.find_longest_path(page);
    fixture.set_paused(&path[1], true);
    fixture
        .time_load(&path[0], page, ReadPriority::Demand)
        .await;
    sleep(Duration::from_secs(1)).await;
    assert_ne!(fixture.list_path(&path[0], page)[1], path[1]);
}

#[tokio::test(start_paused = true)]
async fn old_page_comes_from_storage_until_it_is_popular() {
    let fixture = Fixture::start().await;
    let page = fixture.write_old_page().await;
    let path = fixture.find_longest_path(page);
    let is_cached = |address: &String| fixture.mounts[address].cache.contains(&page);
    fixture
        .time_load(&path[1], page, ReadPriority::Demand)
        .await;
    assert!(!is_cached(&path[2]));

    let client = fixture.cluster.connect("other-mounts").await;
    let reads = (0..100).map(|_| client.read_unpopular_page(page, ReadPriority::Demand));
    let served = join_all(reads).await.into_iter().filter_map(Result::unwrap);
    assert_eq!(served.count(), 1);
    fixture
        .time_load(&path[2], page, ReadPriority::Demand)
        .await;
    assert!(is_cached(&path[3]));
}

#[tokio::test(start_paused = true)]
async fn index_chunks_reach_the_page_cache_from_which_peers_are_served() {
    let mut fixture = Fixture::start().await;
    fixture.database.seal(0..10).await.unwrap();
    let (source, snapshot) = (&fixture.mounts["mount-0"], &fixture.database.latest);
    let client = source.create_index_client(snapshot.database_id);
    let reader = snapshot.open_reader(&client).await.unwrap();
    snapshot.verify_blocks(&reader, 0..10).await.unwrap();
    assert!(source.cache.contains(&reader.manifest().layers[0].root));
}
