//! `pagelayer lease`.

use std::time::Duration;

use anyhow::Context;
use pagelayer_core::LeaseId;
use pagelayer_rpc::protocol::metadata::{ListLeases, RevokeLease};

use crate::context::CommandContext;
use crate::pin_report::{collect_pins, format_pins};

/// Long enough to scan the index of a 20 TB database.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show who pins which snapshots, since when, and how many bytes that holds.
    List,
    /// Refuse a lease's renewals. Its readers fail, and its pins end, when it expires.
    Revoke {
        /// An id from `lease list`.
        lease_id: LeaseId,
    },
}

pub async fn run(context: &CommandContext, command: Command) -> anyhow::Result<()> {
    let (cluster, database_id) = (&context.cluster, context.find_database().await?);
    match command {
        Command::List => {
            let report = collect_pins(cluster, database_id, MEASUREMENT_TIMEOUT).await?;
            context.print_report(&report.leases, || format_pins(&report))
        }
        Command::Revoke { lease_id } => {
            let find_lease = async || {
                let leases = cluster.call(ListLeases { database_id }).await?;
                anyhow::Ok(leases.into_iter().find(|lease| lease.lease_id == lease_id))
            };
            // The request is idempotent, so it would accept an ended lease, or another database's.
            let lease = find_lease().await?.with_context(|| {
                format!("database {} has no lease {lease_id}", context.database_name)
            })?;
            cluster.call(RevokeLease { lease_id }).await?;
            let expires_in = find_lease().await?.map(|lease| lease.expires_in);
            let expires_in_seconds = expires_in.unwrap_or_default().as_secs_f64();
            let report = serde_json::json!({
                "lease_id": lease_id,
                "holder": lease.holder,
                "expires_in_seconds": expires_in_seconds,
            });
            context.print_report(&report, || {
                format!(
                    "revoked lease {lease_id} of {}; its pins end in {expires_in_seconds:.0} s",
                    lease.holder.escape_debug()
                )
            })
        }
    }
}
