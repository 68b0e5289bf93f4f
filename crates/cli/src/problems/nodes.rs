//! The problems of metadata nodes, storage nodes and mounts.

use bytesize::ByteSize;
use pagelayer_rpc::protocol::metadata::{ClusterView, StorageReport};

use super::{Problem, Severity, format_duration};
use crate::observation::{MetadataOutage, Observation};

pub const FREE_SPACE_REMEDY: &str = "Free space on the disk, or add a storage node. `pagelayer lease list` shows the space that pins and tags hold.";

pub fn is_disk_full(report: &StorageReport) -> bool {
    report.is_disk_full()
}

pub fn check_metadata_outage(outage: &MetadataOutage) -> Problem {
    let silent_nodes = outage.nodes.iter().filter(|(_, is_up)| !is_up);
    let names: Vec<_> = silent_nodes.map(|(node, _)| node.name.as_str()).collect();
    let cause = match names.as_slice() {
        [] => format!("every metadata node answers, but {}", outage.reason),
        [name] => format!("{name} does not answer, and {}", outage.reason),
        names => format!("{} do not answer", names.join(" and ")),
    };
    Problem {
        code: "no_metadata_leader",
        severity: Severity::Critical,
        subject: "metadata".to_owned(),
        message: format!(
            "the metadata nodes have no leader, so seals, failover and new opens of `latest` wait: {cause}"
        ),
        remedy: "Start the missing metadata nodes, or repair the network between them.".to_owned(),
    }
}

pub fn check_nodes(observation: &Observation) -> Vec<Problem> {
    let status = &observation.status;
    let metadata_problems = (status.unreachable_metadata_nodes.iter()).map(|name| Problem {
        code: "metadata_node_down",
        severity: Severity::Warning,
        subject: name.clone(),
        message: format!("{name} is down, so the metadata quorum has one vote less to spare"),
        remedy: "Restart it. If its disk is lost, start it with an empty directory.".to_owned(),
    });
    let mount_problems = observation.list_mounts().filter_map(|(name, _, silence)| {
        Some(Problem {
            code: "mount_down",
            severity: Severity::Critical,
            subject: name.clone(),
            message: format!(
                "mount {name} is down, so queries on its host wait or fail: it last reported {} ago",
                format_duration(silence?)
            ),
            remedy: format_restart_remedy(name),
        })
    });
    let problems = metadata_problems.chain(check_storage_nodes(observation));
    let lost_counts = (observation.lost_page_counts.iter()).map(|counts| counts.named_count);
    let lost_page_count = lost_counts.max().unwrap_or(0);
    let page_problem = (lost_page_count > 0).then(|| Problem {
        code: "pages_lost",
        severity: Severity::Warning,
        subject: "storage".to_owned(),
        message: format!(
            "no storage node has a valid copy of at least {lost_page_count} pages, so reads of them fail"
        ),
        remedy: "Check the storage nodes' logs for read errors, and replace no disk. Then run `pagelayer verify` for the affected snapshots, and restore another snapshot or a backup. Untag the affected ones, so that they are deleted.".to_owned(),
    });
    let problems = problems
        .chain(page_problem)
        .chain(check_failure_domains(&status.view));
    problems.chain(mount_problems).collect()
}

/// A node that changes its failure domain keeps its placement groups until another can take them.
fn check_failure_domains(view: &ClusterView) -> Option<Problem> {
    let mut pairs = (view.placement.iter()).flat_map(|[a, b, c]| [(a, b), (a, c), (b, c)]);
    let (first, second) = pairs.find_map(|(first_id, second_id)| {
        let pair = (view.storage_nodes.get(first_id)).zip(view.storage_nodes.get(second_id));
        pair.filter(|(first, second)| first.failure_domain == second.failure_domain)
    })?;
    Some(Problem {
        code: "failure_domain_shared",
        severity: Severity::Warning,
        subject: "storage".to_owned(),
        message: format!(
            "{} and {} hold copies of the same pages, and are both in failure domain {}",
            first.name, second.name, first.failure_domain
        ),
        remedy: "Run storage nodes in at least three failure domains, and wait until the copies have moved.".to_owned(),
    })
}

pub fn format_restart_remedy(name: &str) -> String {
    format!("Restart it. If its host is gone for good, run `pagelayer node forget {name}`.")
}

fn check_storage_nodes(observation: &Observation) -> impl Iterator<Item = Problem> {
    let status = &observation.status;
    (status.view.storage_nodes.iter()).filter_map(|(node_id, node)| {
        let name = &node.name;
        let (code, message, remedy) = match status.storage_reports.get(node_id) {
            _ if !node.is_up => (
                "storage_node_down",
                format!("{name} is down, so its pages have one copy less"),
                "Restart it. If its disk is lost, start it with an empty directory, or run `pagelayer node remove`.",
            ),
            _ if let Some(error) = observation.unreachable_nodes.get(node_id) => (
                "storage_node_unreachable",
                format!("{name} sends heartbeats, but answers no request at {}: {error}", node.address),
                "Check its firewall, its --advertise-host and its certificate, or stop it.",
            ),
            Some(report) if is_disk_full(report) => (
                "disk_full",
                format!(
                    "the disk of {name} is full, with {} left, so it stores no copy of new writes",
                    ByteSize(report.available_bytes)
                ),
                FREE_SPACE_REMEDY,
            ),
            report => (
                "pages_under_replicated",
                format!(
                    "{name} is catching up, and lacks its copy of {} pages",
                    report?.missing_page_count.filter(|count| *count > 0)?
                ),
                "Wait until it has copied them, or raise its --repair-rate. Replace no other disk meanwhile.",
            ),
        };
        Some(Problem {
            code,
            severity: Severity::Warning,
            subject: name.clone(),
            message,
            remedy: remedy.to_owned(),
        })
    })
}
