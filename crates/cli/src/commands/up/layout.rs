//! The processes of a local cluster and their command lines, as `cluster.json` lists them.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pagelayer_core::Token;
use serde::Serialize;

use super::Options;
use super::ports::PortReservations;
use crate::bundle::Bundle;

const METADATA_NODE_COUNT: usize = 3;
pub const MIN_STORAGE_NODE_COUNT: usize = 3;
const GATEWAY_COUNT: usize = 2;

#[derive(Serialize)]
pub struct ClusterLayout {
    pub config: PathBuf,
    pub database: String,
    pub token: Token,
    pub reader_token: Token,
    pub mounts: Vec<PathBuf>,
    pub gateways: Vec<GatewayLayout>,
    pub query_services: Vec<QueryServiceLayout>,
    pub processes: Vec<ProcessLayout>,
    /// Whether the directory had no storage node.
    #[serde(skip)]
    pub is_new: bool,
}

#[derive(Serialize)]
pub struct GatewayLayout {
    pub name: String,
    pub flight_uri: String,
    pub http_uri: String,
}

#[derive(Serialize)]
pub struct QueryServiceLayout {
    pub name: String,
    pub flight_uri: String,
    pub http_uri: String,
    /// Without the password, which is a token.
    pub postgres_uri: String,
}

#[derive(Serialize)]
pub struct ProcessLayout {
    pub name: String,
    pub role: &'static str,
    pub pid: u32,
    pub data_dir: PathBuf,
    pub command: Vec<String>,
    pub metrics_uri: String,
}

/// Writes the configuration in `directory`, keeping its credentials and settings if it has some.
pub fn prepare_layout(
    directory: &Path,
    database_name: Option<&str>,
    options: &Options,
    ports: &mut PortReservations,
) -> anyhow::Result<ClusterLayout> {
    let config_directory = directory.join("config");
    pagelayer_core::disk::create_private_directory(&config_directory)?;
    let mut bundle = if config_directory.join(Bundle::SERVER_FILE_NAME).exists() {
        Bundle::load(&config_directory)?
    } else {
        Bundle::generate(database_name)?
    };
    let database = bundle.server.database.clone();
    ensure!(
        database_name.is_none_or(|name| name == database),
        "--database differs from {database:?}, the database in {}",
        directory.display()
    );

    let existing_storage_count = (0..)
        .take_while(|index| directory.join(format!("storage-{index}")).exists())
        .count();
    let min_storage_count = existing_storage_count.max(MIN_STORAGE_NODE_COUNT);
    let storage_count = options.storage_nodes.map_or(min_storage_count, usize::from);
    ensure!(
        storage_count >= min_storage_count,
        "--storage-nodes is {storage_count}, but the data in {} needs at least {min_storage_count}",
        directory.display()
    );

    let query_count = options.query_services.unwrap_or(options.mounts.min(1));
    ensure!(
        query_count == 0 || options.mounts > 0,
        "--query-services is {query_count}, but a query service needs a mount and --mounts is 0"
    );

    let metadata_addresses =
        (0..METADATA_NODE_COUNT).map(|index| ports.reserve_port(&format!("metadata-{index}.rpc")));
    bundle.configure(
        &metadata_addresses.collect::<Result<Vec<_>, _>>()?,
        &options.settings,
    )?;
    bundle.save(&config_directory)?;

    let mut layout = ClusterLayout {
        config: config_directory.join(Bundle::ADMINISTRATOR_FILE_NAME),
        database,
        token: bundle.writer.token,
        reader_token: bundle.reader.token,
        query_services: Vec::new(),
        mounts: Vec::new(),
        gateways: Vec::new(),
        processes: Vec::new(),
        is_new: existing_storage_count == 0,
    };
    let executable = get_path_text(&std::env::current_exe()?)?;
    for (role, count, extra_arguments) in [
        ("metadata", METADATA_NODE_COUNT, &[][..]),
        ("storage", storage_count, &options.storage_arg),
        ("gateway", GATEWAY_COUNT, &options.gateway_arg),
        ("mount", usize::from(options.mounts), &options.mount_arg),
        ("query", usize::from(query_count), &options.query_arg),
    ] {
        let config_path = config_directory.join(match role {
            "query" if bundle.query.is_some() => Bundle::QUERY_FILE_NAME,
            "mount" | "query" => Bundle::READER_FILE_NAME,
            _ => Bundle::SERVER_FILE_NAME,
        });
        for index in 0..count {
            let name = format!("{role}-{index}");
            let data_dir = directory.join(&name);
            let mut command = vec![
                executable.clone(),
                "--config".to_owned(),
                get_path_text(&config_path)?,
                role.to_owned(),
            ];
            command.extend([
                "--name".to_owned(),
                name.clone(),
                "--data-dir".to_owned(),
                get_path_text(&data_dir)?,
            ]);
            let mut add_port = |flag: &str, port_name: &str| {
                let address = ports.reserve_port(&format!("{name}.{port_name}"))?;
                command.extend([flag.to_owned(), address.clone()]);
                anyhow::Ok(address)
            };
            let metrics_uri = format!(
                "http://{}/metrics",
                add_port("--metrics-listen", "metrics")?
            );
            if role != "metadata" {
                add_port("--listen", "rpc")?;
            }
            if role == "gateway" {
                let flight_uri = format!("grpc://{}", add_port("--flight-listen", "flight")?);
                let http_uri = format!("http://{}", add_port("--http-listen", "http")?);
                layout.gateways.push(GatewayLayout {
                    name: name.clone(),
                    flight_uri,
                    http_uri,
                });
            }
            if role == "query" {
                layout.query_services.push(QueryServiceLayout {
                    name: name.clone(),
                    flight_uri: format!("grpc://{}", add_port("--flight-listen", "flight")?),
                    http_uri: format!("http://{}", add_port("--http-listen", "http")?),
                    postgres_uri: format!(
                        "postgresql://reader@{}/{}",
                        add_port("--postgres-listen", "postgres")?,
                        layout.database
                    ),
                });
                // A local cluster has no load balancer to wait for.
                command.push("--shutdown-delay=0s".to_owned());
                command.push(get_path_text(&layout.mounts[index % layout.mounts.len()])?);
            }
            if role == "mount" {
                let mount_point = directory.join("mnt").join(index.to_string());
                command.push(get_path_text(&mount_point)?);
                layout.mounts.push(mount_point);
            }
            command.extend_from_slice(extra_arguments);
            layout.processes.push(ProcessLayout {
                name,
                role,
                pid: 0,
                data_dir,
                command,
                metrics_uri,
            });
        }
    }
    ports.save()?;
    Ok(layout)
}

fn get_path_text(path: &Path) -> anyhow::Result<String> {
    path.to_str()
        .map(str::to_owned)
        .with_context(|| format!("the path {} is not valid UTF-8", path.display()))
}
