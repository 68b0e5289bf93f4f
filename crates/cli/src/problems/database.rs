//! The problems of one database's gateways and log.

use pagelayer_rpc::protocol::gateway::HaltCause;
use pagelayer_rpc::protocol::health::GatewayHealth;
use pagelayer_rpc::protocol::metadata::{ClusterStatus, ProcessKey, RESTART_WINDOW};

use super::nodes::{FREE_SPACE_REMEDY, is_disk_full};
use super::{MIN_RESTART_COUNT, Problem, Severity, format_command, format_duration};
use crate::observation::{DatabaseObservation, Observation};

const RECOVER_ARGUMENTS: &str = "recover --output-dir DIR";
const MIN_COPY_COUNT: usize = 2;

pub fn check_database(
    observation: &Observation,
    database: &DatabaseObservation,
    is_default: bool,
) -> impl Iterator<Item = Problem> {
    let needs_gateway = is_default || !database.gateways.is_empty();
    let problems = [
        check_active_gateway(database).filter(|_| needs_gateway),
        check_storage(&observation.status, database).filter(|_| needs_gateway),
        check_standby(database).filter(|_| is_default),
        check_restarts(observation, database),
        check_log_loss(database),
        check_log_replicas(&observation.status, database),
    ];
    let problems = problems.into_iter().flatten();
    (problems.chain(check_down_gateways(database))).chain(check_dropped_indexes(database))
}

fn check_dropped_indexes(database: &DatabaseObservation) -> Vec<Problem> {
    let name = &database.status.name;
    let gateways = database.gateways.values();
    let indexes = gateways.flat_map(|gateway| &gateway.dropped_indexes);
    let problems = indexes.map(|index| Problem {
        code: "index_dropped",
        severity: Severity::Warning,
        subject: format!("{name}.{}.{}", index.schema, index.name),
        message: format!(
            "index {:?}.{:?} of database {name} was dropped, because it could not be bound as it was created; if it was UNIQUE, its table accepts only deletes, unless release 0.3.0 dropped it",
            index.schema, index.name
        ),
        remedy: format!(
            "If it is UNIQUE and its rebuild lacked memory, raise --engine-memory-limit and restart the gateway. Otherwise create it again on a stored type or column. The view {:?}.{:?} has its statement and the cause; drop that view to accept writes without the index, and to clear this problem.",
            index.schema, index.view_name
        ),
    });
    problems.collect()
}

fn check_active_gateway(database: &DatabaseObservation) -> Option<Problem> {
    let name = &database.status.name;
    let holder = database.get_active_gateway();
    let holder = holder.and_then(|(name, gateway)| Some((name, gateway.health.as_ref()?)));
    let (code, cause, remedy) = match holder {
        None => (
            "no_active_gateway",
            "no gateway is active".to_owned(),
            "Start a gateway. If one runs, its log says why each of its terms ends.".to_owned(),
        ),
        Some((_, GatewayHealth::Serving(_))) => return None,
        Some((gateway_name, GatewayHealth::Inactive)) => (
            "gateway_recovering",
            format!("{gateway_name} is recovering"),
            "If this lasts, start the storage nodes that its log names.".to_owned(),
        ),
        Some((_, GatewayHealth::Halted(halt))) => (
            match halt.cause {
                HaltCause::Replay => "replay_rejected",
                HaltCause::Apply(_) => "apply_rejected",
                HaltCause::LostLog => return None,
            },
            halt.message.clone(),
            format!(
                "If the error names a limit such as memory, raise it and restart the gateways, which loses nothing. Otherwise run {}.",
                format_command(name, RECOVER_ARGUMENTS)
            ),
        ),
    };
    Some(Problem {
        code,
        severity: Severity::Critical,
        subject: name.clone(),
        message: format!("database {name} accepts no writes: {cause}"),
        remedy,
    })
}

fn check_down_gateways(database: &DatabaseObservation) -> Vec<Problem> {
    let database_name = &database.status.name;
    let term = database.get_active_gateway().zip(database.get_term());
    let gateways = database.gateways.iter();
    let down_gateways = gateways.filter(|(_, gateway)| gateway.health.is_none());
    let problems = down_gateways.map(|(name, gateway)| {
        let silence = gateway.report.as_ref().map(|report| report.age);
        let effect = match term {
            None => "no other gateway has taken over".to_owned(),
            Some(((active_name, _), term)) => {
                let duration = format_duration(term.serving_duration);
                match silence.is_some_and(|silence| term.serving_duration < silence) {
                    true => format!("{active_name} took over {duration} ago"),
                    false => format!(
                        "it cannot take over from {active_name}, which became active {duration} ago"
                    ),
                }
            }
        };
        Problem {
            code: "gateway_down",
            severity: Severity::Warning,
            subject: name.clone(),
            message: format!("{name} of database {database_name} is down; {effect}"),
            remedy: format!(
                "Restart it, so that it stands by. If it is gone for good, run {}.",
                format_command(database_name, &format!("node forget {name}"))
            ),
        }
    });
    problems.collect()
}

/// The gateways take over from each other, so their restarts count together.
fn check_restarts(observation: &Observation, database: &DatabaseObservation) -> Option<Problem> {
    let database_name = &database.status.name;
    let counts = database.gateways.keys().map(|name| {
        let key = ProcessKey::from_gateway_name(database_name, name);
        (name.as_str(), observation.count_restarts(&key))
    });
    let (names, counts): (Vec<_>, Vec<_>) = counts.filter(|(_, count)| *count > 0).unzip();
    let restart_count: u64 = counts.iter().sum();
    (restart_count >= MIN_RESTART_COUNT).then(|| Problem {
        code: "gateway_restarting",
        severity: Severity::Warning,
        subject: database_name.clone(),
        message: format!(
            "{} of database {database_name} restarted {restart_count} times in {}, and each restart of the active gateway interrupts writes",
            names.join(" and "),
            format_duration(RESTART_WINDOW)
        ),
        remedy: "Read the gateways' logs, which say why each term has ended.".to_owned(),
    })
}

fn check_standby(database: &DatabaseObservation) -> Option<Problem> {
    let ((active_name, _), name) = (database.get_active_gateway()?, &database.status.name);
    (database.gateways.len() == 1).then(|| Problem {
        code: "no_standby_gateway",
        severity: Severity::Warning,
        subject: name.clone(),
        message: format!(
            "database {name} has no standby gateway, so writes stop if {active_name} fails"
        ),
        remedy: "Start a second gateway on another host.".to_owned(),
    })
}

fn check_storage(status: &ClusterStatus, database: &DatabaseObservation) -> Option<Problem> {
    let nodes = &status.view.storage_nodes;
    let causes = nodes.iter().filter_map(|(node_id, node)| {
        let report = status.storage_reports.get(node_id);
        match node.is_up {
            true => (report.is_some_and(is_disk_full)).then(|| format!("{} is full", node.name)),
            false => Some(format!("{} is down", node.name)),
        }
    });
    let causes: Vec<_> = causes.collect();
    let is_refused = database.get_term().is_some_and(|term| term.is_disk_full);
    let name = &database.status.name;
    (is_refused || nodes.len() - causes.len() < MIN_COPY_COUNT).then(|| Problem {
        code: "writes_refused",
        severity: Severity::Critical,
        subject: name.clone(),
        message: format!(
            "writes to database {name} are refused, because fewer than {MIN_COPY_COUNT} storage nodes can store them{}{}",
            if causes.is_empty() { "" } else { ": " },
            causes.join(", ")
        ),
        remedy: match nodes.values().all(|node| node.is_up) {
            true => format!("{FREE_SPACE_REMEDY} Writes then resume by themselves."),
            false => "Start the storage nodes that are down, and free space on those that are full. Writes then resume by themselves.".to_owned(),
        },
    })
}

fn check_log_loss(database: &DatabaseObservation) -> Option<Problem> {
    let health = database.segments.iter().find(|health| health.is_lost)?;
    let name = &database.status.name;
    Some(Problem {
        code: "log_lost",
        severity: Severity::Critical,
        subject: name.clone(),
        message: format!(
            "database {name} may have lost acknowledged writes: more than one replica of log segment {} has lost records from position {} on",
            health.segment.header.segment_id, health.readable_end
        ),
        remedy: format!(
            "Start the storage nodes with their previous disks. If those are gone, start a gateway and run {}.",
            format_command(name, RECOVER_ARGUMENTS)
        ),
    })
}

fn check_log_replicas(status: &ClusterStatus, database: &DatabaseObservation) -> Option<Problem> {
    let nodes = status.view.storage_nodes.iter().filter(|(node_id, _)| {
        (database.segments.iter())
            .any(|health| !health.is_lost && health.incomplete_nodes.contains(node_id))
    });
    let names: Vec<_> = nodes.map(|(_, node)| node.name.as_str()).collect();
    (!names.is_empty()).then(|| Problem {
        code: "log_under_replicated",
        severity: Severity::Warning,
        subject: database.status.name.clone(),
        message: format!(
            "the log of database {} lacks its copy on {}",
            database.status.name,
            names.join(", ")
        ),
        remedy: "Start or replace those nodes, which then copy the log. Replace no other disk until this problem is gone.".to_owned(),
    })
}
