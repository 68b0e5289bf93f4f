//! Starts a storage node.

use std::sync::Arc;

use anyhow::Context;
use pagelayer_client::Cluster;
use pagelayer_core::BootId;
use pagelayer_core::disk::{Disk, LocalDisk};
use pagelayer_rpc::{ProcessContext, Router};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::directory::{Directory, FileName};
use crate::log::LogStore;
use crate::options::{NodeOptions, Options};
use crate::pages::PageStore;
use crate::reconciliation::{inherit_open_segments, run_reconciliation};
use crate::service::Service;
use crate::{maintenance, membership, stored_tokens};

/// A running node. Dropping it stops its background work; everything that it has acknowledged is
/// already durable.
pub struct StorageNode {
    service: Arc<Service>,
    router: Router,
    is_unregistered: bool,
    /// The boot ids of the `Member` files.
    member_boot_ids: Vec<BootId>,
    tasks: Vec<AbortOnDropHandle<()>>,
    membership_task: Option<AbortOnDropHandle<anyhow::Error>>,
}

impl StorageNode {
    /// The handlers to serve at [`NodeOptions::address`].
    pub fn router(&self) -> Router {
        self.router.clone()
    }

    pub fn boot_id(&self) -> BootId {
        self.service.boot_id
    }

    /// Returns once the cluster has refused, removed or replaced this node.
    pub async fn wait_for_failure(&mut self) -> anyhow::Error {
        let Some(task) = &mut self.membership_task else {
            return std::future::pending().await;
        };
        let error = task.await.unwrap_or_else(anyhow::Error::from);
        self.membership_task = None;
        error
    }

    fn spawn_task(&mut self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.push(AbortOnDropHandle::new(tokio::spawn(task)));
    }
}

/// Runs `pagelayer storage` until shutdown.
pub async fn run(context: ProcessContext, options: Options) -> anyhow::Result<()> {
    let disk = Arc::new(LocalDisk::open_directory(&options.data_dir)?);
    let (listener, address) = options.listen.bind(&context.tls).await?;
    let mut node = start(context.clone(), disk, options.to_node_options(&address))
        .await
        .with_context(|| format!("cannot start from {}", options.data_dir.display()))?;
    let _server = context.serve(listener, node.router());
    tokio::select! {
        biased;
        () = context.shutdown.cancelled() => Ok(()),
        error = node.wait_for_failure() => Err(error),
    }
}

/// Like [`open`], and then joins the cluster in the background.
pub async fn start(
    context: ProcessContext,
    disk: Arc<dyn Disk>,
    options: NodeOptions,
) -> anyhow::Result<StorageNode> {
    let mut node = open(context.clone(), disk, options.clone()).await?;
    let (service, cluster) = (node.service.clone(), Cluster::connect(&context));
    node.spawn_task(stored_tokens::run_token_storage(
        service.clone(),
        cluster.clone(),
    ));
    let is_new_disk = service.log.start_joining();
    let (is_unregistered, boot_ids) = (node.is_unregistered, node.member_boot_ids.clone());
    let membership = async move {
        if is_new_disk && let Err(error) = inherit_open_segments(&service, &cluster).await {
            return anyhow::Error::new(error).context("cannot initialize the data directory");
        }
        let registration = match is_unregistered {
            true => membership::register_new_node(&service, &cluster, &options).await,
            false => membership::register_known_node(&service, &cluster, &options, &boot_ids).await,
        };
        let node_id = match registration {
            Ok(node_id) => node_id,
            Err(error) => return error,
        };
        context.mark_joined();
        tracing::info!(name = options.name, %node_id, address = options.address, "storage node has registered");
        let reconciliation = run_reconciliation(
            service.clone(),
            cluster.clone(),
            node_id,
            options.repair_rate,
        );
        let _reconciliation_task = AbortOnDropHandle::new(tokio::spawn(reconciliation));
        membership::send_heartbeats(service, cluster, node_id, &options).await
    };
    node.membership_task = Some(AbortOnDropHandle::new(tokio::spawn(membership)));
    Ok(node)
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
    let directory = Directory::new(disk.clone(), environment.clone());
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
        router: service.create_router(options.name, context.authenticator.clone()),
        is_unregistered: files.contains(&FileName::Unregistered),
        member_boot_ids: (files.iter())
            .filter_map(|file| match file {
                FileName::Member(boot_id) => Some(*boot_id),
                _ => None,
            })
            .collect(),
        service: service.clone(),
        tasks: vec![writer_task],
        membership_task: None,
    };
    node.spawn_task(maintenance::run_reclamation(
        service.clone(),
        options.repair_rate,
    ));
    node.spawn_task(maintenance::run_scrubber(service, options.scrub_rate));
    Ok(node)
}
