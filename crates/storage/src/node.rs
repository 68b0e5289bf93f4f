//! Starts a storage node.

use std::sync::Arc;

use pagelayer_core::BootId;
use pagelayer_core::disk::Disk;
use pagelayer_rpc::{ProcessContext, Router};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::directory::Directory;
use crate::log::LogStore;
use crate::maintenance;
use crate::options::NodeOptions;
use crate::pages::PageStore;
use crate::service::Service;

/// A running node. Dropping it stops its background work; everything that it has acknowledged is
/// already durable.
pub struct StorageNode {
    service: Arc<Service>,
    router: Router,
    tasks: Vec<AbortOnDropHandle<()>>,
}

impl StorageNode {
    /// The handlers to serve at [`NodeOptions::address`].
    pub fn router(&self) -> Router {
        self.router.clone()
    }

    pub fn boot_id(&self) -> BootId {
        self.service.boot_id
    }

    fn spawn_task(&mut self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.push(AbortOnDropHandle::new(tokio::spawn(task)));
    }
}

/// Recovers the data on `disk` and serves it, without contacting the metadata service.
pub async fn open(
    context: ProcessContext,
    disk: Arc<dyn Disk>,
    options: NodeOptions,
) -> anyhow::Result<StorageNode> {
    options.validate()?;
    let started_at = Instant::now();
    let environment = context.environment.clone();
    let boot_id = BootId(environment.random_u64());
    let directory = Directory {
        disk: disk.clone(),
        environment: environment.clone(),
    };
    let (log_directory, config, name) = (
        directory.clone(),
        context.config.clone(),
        options.name.clone(),
    );
    let (files, log) = environment
        .run_blocking(move || {
            let files = log_directory.claim(&config.cluster_id, &name)?;
            let log = LogStore::open(log_directory, &files, boot_id)?;
            anyhow::Ok((files, log))
        })
        .await?;
    let (pages, writer_task) = PageStore::open(directory, &files, options.segment_bytes).await?;
    tracing::info!(
        name = options.name,
        page_count = pages.get_usage().page_count,
        elapsed = ?started_at.elapsed(),
        "storage node has loaded its data"
    );

    let service = Arc::new(Service::new(environment, disk, boot_id, pages, log));
    let mut node = StorageNode {
        router: service.create_router(context.authenticator.clone()),
        service: service.clone(),
        tasks: vec![writer_task],
    };
    node.spawn_task(maintenance::run_reclamation(
        service.clone(),
        options.repair_rate,
    ));
    node.spawn_task(maintenance::run_scrubber(service, options.scrub_rate));
    Ok(node)
}
