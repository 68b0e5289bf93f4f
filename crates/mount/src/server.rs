//! Starts, runs and stops a mount process.

use std::convert::Infallible;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use pagelayer_client::{Cluster, PageCache};
use pagelayer_core::disk::LocalDisk;
use pagelayer_core::mount_table::unmount_all_below;
use pagelayer_rpc::{ProcessContext, Router};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use crate::Options;
use crate::filesystem::Filesystem;
use crate::memory::{INDEX_SHARE_DIVISOR, enforce_memory_budget, wait_for_growth};
use crate::namespace::Namespace;
use crate::pages::PageSource;
use crate::resume::restore_state;
use crate::resume_table::{MountHeader, ResumeTable};
use crate::services::Services;
use crate::session::{
    can_resume, claim_mount_point, mount_session, resolve_mount_point, resume_session,
};
use crate::spill::SpillDirectories;
use crate::supervisor::{Attachment, Supervisor, get_mount_key};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);
/// The supervisor waits for the lease duration, after which no open file can resume, or for this.
const MIN_SUPERVISOR_TIMEOUT: Duration = Duration::from_secs(10);

/// Serves the mount until `context.shutdown` is cancelled or the file system is unmounted.
pub async fn run(context: ProcessContext, options: Options) -> anyhow::Result<()> {
    pagelayer_core::validate_name("mount", &options.name).map_err(anyhow::Error::msg)?;
    let description = format!("mount point {}", options.mount_point.display());
    let group_id = options.group.as_deref().map(find_group_id).transpose()?;
    if let Some(parent) = std::path::absolute(&options.mount_point)?.parent() {
        std::fs::create_dir_all(parent).context(description.clone())?;
    }
    let mount_point = resolve_mount_point(&options.mount_point).context(description.clone())?;
    let cluster_id = context.config.cluster_id.clone();
    let resume_state =
        claim_mount_point(&mount_point, &cluster_id, group_id).context(description.clone())?;
    // Must outlive every early return: dropping a record would clear it.
    let mut resume_state = std::mem::ManuallyDrop::new(resume_state);
    let _data_directory_lock = LocalDisk::open_directory(&options.data_dir)?;

    let (table, spill_secret) = match &*resume_state {
        Some(resume_state) => (resume_state.table.clone(), resume_state.header.spill_secret),
        None => (ResumeTable::create()?, context.environment.random_u64()),
    };
    let spill = SpillDirectories::open(
        &choose_spill_root(&options, &mount_point),
        group_id,
        spill_secret,
    )?;
    let cluster = Cluster::connect(&context);
    cluster.limit_chunk_cache((options.memory_cache_size.as_u64() / INDEX_SHARE_DIVISOR) as usize);
    let (pages, _peer_server) = start_page_source(&cluster, &options).await?;
    let services = Arc::new(Services::new(options, cluster, pages, table.clone()));
    let namespace = Arc::new(Namespace::new(services.clone(), spill));
    let filesystem = Filesystem::new(namespace.clone(), group_id);

    let session = match &*resume_state {
        Some(resume_state) => resume_session(
            filesystem.clone(),
            &resume_state.fuse_device,
            &resume_state.header,
        ),
        None => {
            crate::readers::record_lock_support();
            mount_session(filesystem.clone(), &mount_point, group_id)
        }
    };
    let session = session.context(description)?;
    services.notifier.get_or_init(|| session.notifier());
    let (kernel_minor_version, kernel_capabilities) =
        *filesystem.0.kernel_offer.get().context("no FUSE_INIT")?;
    table.write_header(&MountHeader {
        cluster_id,
        group_id,
        spill_secret,
        kernel_minor_version,
        kernel_capabilities,
    })?;
    let mut supervision = Supervision {
        mount_point: mount_point.clone(),
        timeout: context
            .config
            .settings
            .lease_duration
            .max(MIN_SUPERVISOR_TIMEOUT),
        fuse_device: session.as_fd().try_clone_to_owned()?,
        table,
        supervisor: None,
    };
    let mut records = Vec::new();
    if let Some(resume_state) = resume_state.take() {
        (supervision.supervisor, records) = (Some(resume_state.supervisor), resume_state.records);
    }

    let serve = async {
        restore_state(&namespace, records).await;
        let (result_sender, session_result) = oneshot::channel();
        std::thread::spawn(move || result_sender.send(session.run()));
        tracing::info!(mount_point = %mount_point.display(), "serving");
        let maintain = async {
            loop {
                if can_resume(kernel_capabilities) {
                    supervision.restart_if_exited();
                }
                let namespace = namespace.clone();
                context
                    .environment
                    .run_blocking(move || namespace.remove_abandoned_state())
                    .await;
                let pages = services.pages.clone();
                let budget_bytes = services.options.memory_cache_size.as_u64();
                let enforce = move || enforce_memory_budget(&pages.cache, budget_bytes);
                context.environment.run_blocking(enforce).await;
                let growth = wait_for_growth(budget_bytes, &services.misses);
                let _ = tokio::time::timeout(MAINTENANCE_INTERVAL, growth).await;
            }
        };
        tokio::select! {
            biased;
            result = session_result => anyhow::Ok(result??),
            () = maintain => Ok(()),
        }
    };
    let result = tokio::select! {
        biased;
        () = context.shutdown.cancelled() => unmount_all_below(&mount_point).map_err(Into::into),
        result = serve => result,
    };
    if let Some(supervisor) = supervision.supervisor {
        supervisor.stop();
    }
    release_leases(&namespace).await;
    if let Err(error) = namespace.spill.remove_all() {
        tracing::warn!(%error, "cannot remove the spill directories");
    }
    result
}

async fn start_page_source(
    cluster: &Cluster,
    options: &Options,
) -> anyhow::Result<(Arc<PageSource>, Option<AbortOnDropHandle<Infallible>>)> {
    let (context, cache) = (cluster.context(), open_cache(cluster, options));
    if options.no_peers || !options.listen.is_reachable(&context.config) {
        return Ok((
            Arc::new(PageSource::new(cluster.clone(), cache, None)),
            None,
        ));
    }
    let (listener, address) = options.listen.bind(&context.tls).await?;
    let pages = Arc::new(PageSource::new(cluster.clone(), cache, Some(address)));
    let mut router = Router::new(context.authenticator.clone());
    pages.add_routes(&mut router);
    Ok((pages, Some(context.serve(listener, router))))
}

fn open_cache(cluster: &Cluster, options: &Options) -> PageCache {
    let (memory_bytes, disk_bytes) = (
        options.memory_cache_size.as_u64(),
        options.disk_cache_size.as_u64(),
    );
    let environment = &cluster.context().environment;
    LocalDisk::open_directory(&options.data_dir.join("cache"))
        .and_then(|disk| PageCache::open(environment, memory_bytes, Arc::new(disk), disk_bytes))
        .unwrap_or_else(|error| {
            tracing::warn!(%error, "running without a disk cache");
            PageCache::new(memory_bytes)
        })
}

/// Unmounts `mount_point`, and stops the supervisor that a killed mount process left there.
pub fn unmount(mount_point: &Path) -> io::Result<()> {
    let mount_point = match resolve_mount_point(mount_point) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    if let Attachment::Attached(supervisor, _) = Supervisor::attach(&mount_point)? {
        supervisor.stop();
    }
    unmount_all_below(&mount_point)
}

struct Supervision {
    mount_point: PathBuf,
    timeout: Duration,
    fuse_device: OwnedFd,
    table: ResumeTable,
    supervisor: Option<Supervisor>,
}

impl Supervision {
    fn restart_if_exited(&mut self) {
        if self.supervisor.as_ref().is_none_or(Supervisor::has_exited) {
            let descriptors = [self.fuse_device.as_fd(), self.table.file().as_fd()];
            self.supervisor = Supervisor::spawn(&self.mount_point, self.timeout, descriptors)
                .inspect_err(|error| tracing::warn!(%error, "cannot start the supervisor"))
                .ok();
        }
    }
}

/// Files that are still open fail from here on, also where the kernel has their pages.
async fn release_leases(namespace: &Namespace) {
    let databases = namespace.list_started_databases();
    let pools: Vec<_> = databases
        .iter()
        .filter_map(|database| database.get_current_pool())
        .collect();
    pools.iter().for_each(|pool| pool.retire_all());
    join_all(pools.iter().map(|pool| pool.lease.release())).await;
}

fn choose_spill_root(options: &Options, mount_point: &Path) -> PathBuf {
    match (&options.spill_dir, &options.group) {
        (Some(directory), _) => directory.join(get_mount_key(mount_point)),
        // Members of the group cannot enter the data directory.
        (None, Some(_)) => Path::new("/var/tmp").join(get_mount_key(mount_point)),
        (None, None) => options.data_dir.join("spill"),
    }
}

fn find_group_id(group: &str) -> anyhow::Result<u32> {
    if let Ok(group_id) = group.parse() {
        return Ok(group_id);
    }
    let entry = nix::unistd::Group::from_name(group)?;
    Ok(entry
        .with_context(|| format!("--group {group:?}: no such group"))?
        .gid
        .as_raw())
}
