//! Attaches slices to the workers (journal/slices.md).
//!
//! - I29: an attached slice holds its snapshot, and the mount reads that snapshot's pages for it.
//! - Every slice that a worker has attached is detached after its last handle is dropped, also if
//!   its caller was cancelled.

mod cache;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use pagelayer_analysis::{Result, Unsupported};
use pagelayer_duckdb_format::Slice;
use pagelayer_engine_protocol::reader::ReaderRequest;
use pagelayer_engine_protocol::types::TableName;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

pub use self::cache::SliceCache;
use crate::engines::{Instance, Settings};
pub use crate::snapshot::SliceTable;
use crate::snapshot::{MountedSlice, Snapshot, format_slice_table};

/// Each takes a file descriptor in the service and one in its worker.
const MAX_SLICE_COUNT: usize = 2048;

pub struct Slices {
    permits: Arc<Semaphore>,
    next_number: AtomicU64,
}

/// Any connection of its worker can read it. Drop it after an error of a statement: a mount that has
/// restarted, or whose lease has ended, fails every further read.
#[derive(Clone)]
pub struct AttachedSlice(Arc<Attachment>);

struct Attachment {
    catalog_name: String,
    tables: Vec<TableName>,
    /// A slice does not keep its worker from being closed.
    worker: Weak<Instance>,
    /// Released after the worker has detached the slice.
    resources: Option<(MountedSlice, Arc<Snapshot>, OwnedSemaphorePermit)>,
}

impl Default for Slices {
    fn default() -> Self {
        Self {
            permits: Arc::new(Semaphore::new(MAX_SLICE_COUNT)),
            next_number: AtomicU64::new(0),
        }
    }
}

impl Slices {
    /// Each table may appear once. After an error, use the snapshot's engine.
    pub async fn open_slice(
        &self,
        snapshot: &Arc<Snapshot>,
        tables: Vec<SliceTable>,
        worker: &Arc<Instance>,
    ) -> Result<AttachedSlice> {
        let started_at = Instant::now();
        let result = self.attach_slice(snapshot, tables, worker).await;
        match &result {
            Ok(_) => metrics::histogram!("pagelayer_query_slice_open_seconds")
                .record(started_at.elapsed()),
            Err(error) => {
                tracing::debug!(%error, snapshot_id = %snapshot.id, "a slice was refused");
                metrics::counter!("pagelayer_query_slice_refusals_total").increment(1);
            }
        }
        result
    }

    async fn attach_slice(
        &self,
        snapshot: &Arc<Snapshot>,
        tables: Vec<SliceTable>,
        worker: &Arc<Instance>,
    ) -> Result<AttachedSlice> {
        let permit = (self.permits.clone().try_acquire_owned())
            .map_err(|_| Unsupported(format!("{MAX_SLICE_COUNT} slices are open")))?;
        let names = Vec::from_iter(tables.iter().map(|table| table.table.clone()));
        if let Some(index) = (0..names.len()).find(|index| names[..*index].contains(&names[*index]))
        {
            return Err(Unsupported(format!(
                "a slice has table {} twice",
                names[index]
            )));
        }
        let mounted = snapshot.mount_slice(tables).await;
        let mounted = mounted.map_err(|error| Unsupported(error.to_string()))?;
        let catalog_name = format!("slice_{}", self.next_number.fetch_add(1, Ordering::Relaxed));
        let request = ReaderRequest::AttachSlice {
            catalog_name: catalog_name.clone(),
            path: mounted.path.clone(),
        };
        let (worker, secret_name) = (worker.clone(), mounted.name.to_string());
        let attachment = Attachment {
            catalog_name,
            tables: names,
            worker: Arc::downgrade(&worker),
            resources: Some((mounted, snapshot.clone(), permit)),
        };
        // In a task, so that a cancelled caller's detachment cannot overtake the attachment.
        let task = tokio::spawn(async move {
            let result = send_request(&worker, request, &attachment.tables).await;
            result.map(|()| AttachedSlice(Arc::new(attachment)))
        });
        (task.await.map_err(|error| Unsupported(error.to_string()))?)
            .map_err(|error| Unsupported(error.to_string().replace(&secret_name, "")))
    }
}

/// A crash of the worker makes the quarantine refuse slices of `tables` (I22).
async fn send_request(
    worker: &Arc<Instance>,
    request: ReaderRequest,
    tables: &[TableName],
) -> pagelayer_frontend::Result<()> {
    let mut connection = worker.connect(&Settings::default()).await?;
    if !tables.is_empty() {
        let names = Vec::from_iter(tables.iter().map(TableName::to_sql));
        connection.start_background_query(&format!("a slice of {}", names.join(", ")))?;
    }
    connection.call(request, &[]).await?;
    connection.release();
    Ok(())
}

impl AttachedSlice {
    /// The name by which generated SQL reads `table`, which must be one of the slice's.
    pub fn get_table_name(&self, table: &TableName) -> TableName {
        let index = self.0.tables.iter().position(|other| other == table);
        let name = format_slice_table(index.expect("table is in the slice"));
        TableName::new(&self.0.catalog_name, Slice::SCHEMA_NAME, &name)
    }

    /// False once its snapshot is known to have lost its lease.
    fn has_lease(&self) -> bool {
        (self.0.resources.as_ref())
            .is_some_and(|(_, snapshot, _)| snapshot.get_lease_error().is_none())
    }

    /// False also for the process that has replaced its worker.
    pub fn is_usable(&self, worker: &Arc<Instance>) -> bool {
        std::ptr::eq(self.0.worker.as_ptr(), Arc::as_ptr(worker)) && self.has_lease()
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        let (Some(worker), Ok(runtime)) =
            (self.worker.upgrade(), tokio::runtime::Handle::try_current())
        else {
            return;
        };
        let catalog_name = std::mem::take(&mut self.catalog_name);
        let resources = self.resources.take();
        runtime.spawn(async move {
            let request = ReaderRequest::DetachSlice { catalog_name };
            if let Err(error) = send_request(&worker, request, &[]).await {
                tracing::debug!(%error, "cannot detach a slice");
            }
            drop(resources);
        });
    }
}
