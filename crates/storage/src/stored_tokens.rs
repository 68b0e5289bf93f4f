//! Keeps the node's last list of tokens across a restart, so that it serves reads without a
//! metadata leader, as it would if it had kept running.
//!
//! The list can miss a revocation. So it holds no administrator token, and applies only while no
//! leader answers.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pagelayer_client::Cluster;
use pagelayer_core::disk::Disk;
use pagelayer_core::{Role, TokenRecord, encoding};

use crate::envelope::{self, Salt};
use crate::service::Service;

const FILE_NAME: &str = "tokens";
/// The file is never appended to or reused, so no earlier record can follow its own.
const SALT: Salt = Salt(1);
/// How long a node that starts waits for a leader's list before it uses the stored one.
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn run_token_storage(service: Arc<Service>, cluster: Cluster) {
    let (environment, mut views) = (&service.environment, cluster.subscribe_to_view());
    let first_view = views.wait_for(|view| !view.metadata_nodes.is_empty());
    if tokio::time::timeout(LEADER_TIMEOUT, first_view)
        .await
        .is_err()
    {
        let disk = service.disk.clone();
        match environment.run_blocking(move || read_tokens(&*disk)).await {
            Ok(records) => (cluster.context().authenticator).set_provisional_tokens(records),
            Err(error) => tracing::warn!(%error, "cannot read the stored tokens"),
        }
    }
    let mut stored_records = None;
    loop {
        let view = views.borrow_and_update().clone();
        let mut records = view.tokens.clone();
        records.retain(|record| !record.is_revoked && record.role != Role::Administrator);
        if !view.metadata_nodes.is_empty() && stored_records.as_ref() != Some(&records) {
            let disk = service.disk.clone();
            let write = move || replace_tokens(&*disk, &records).map(|()| records);
            stored_records = (environment.run_blocking(write).await)
                .inspect_err(|error| tracing::warn!(%error, "cannot store the tokens"))
                .ok();
        }
        if views.changed().await.is_err() {
            return;
        }
    }
}

fn read_tokens(disk: &dyn Disk) -> anyhow::Result<Vec<TokenRecord>> {
    if !disk.list()?.iter().any(|name| name == FILE_NAME) {
        return Ok(Vec::new());
    }
    let file = disk.open(FILE_NAME)?;
    let mut bytes = vec![0; file.size()? as usize];
    file.read_exact_at(&mut bytes, 0)?;
    let Some(body) = envelope::parse_record(&bytes, SALT)? else {
        anyhow::bail!("the file {FILE_NAME:?} does not match its checksum");
    };
    Ok(encoding::decode(body)?)
}

/// Removes the old list first, so that a full disk or a crash leaves no revoked token in it.
fn replace_tokens(disk: &dyn Disk, records: &Vec<TokenRecord>) -> io::Result<()> {
    match disk.remove(FILE_NAME) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        result => result.and_then(|()| disk.sync_directory())?,
    }
    if records.is_empty() {
        return Ok(());
    }
    let mut bytes = Vec::new();
    envelope::append_record(&mut bytes, |body| body.extend(encoding::encode(records)));
    SALT.apply(&mut bytes);
    let file = disk.open(FILE_NAME)?;
    file.write_all_at(&bytes, 0)?;
    file.sync()?;
    disk.sync_directory()
}
