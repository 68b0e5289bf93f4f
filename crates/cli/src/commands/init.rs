//! `pagelayer init` and `pagelayer certificate`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pagelayer_core::config::TlsFiles;
use pagelayer_core::disk::create_private_directory;
use pagelayer_rpc::tls::{find_certificate, get_host};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData,
};

use crate::GlobalOptions;
use crate::bundle::{Bundle, SettingsOptions, write_private_file};
use crate::output::{format_table, print_line, print_report};

const AUTHORITY_CERTIFICATE_FILE_NAME: &str = "ca.pem";
const AUTHORITY_KEY_FILE_NAME: &str = "ca.key";

#[derive(clap::Args)]
pub struct Options {
    /// Directory for the files. It must be new or empty.
    #[arg(long, value_name = "DIR", default_value = "pagelayer-config")]
    output_dir: PathBuf,
    /// Addresses of the 3 or 5 metadata nodes, which are named metadata-0, metadata-1 and so on.
    #[arg(
        long,
        value_name = "HOST:PORT",
        value_delimiter = ',',
        default_value = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402"
    )]
    metadata: Vec<String>,
    /// Names or IP addresses of the storage nodes and gateways, for their certificate. `*.domain` is allowed.
    #[arg(long, value_name = "HOST", value_delimiter = ',')]
    server_hosts: Vec<String>,
    /// Names or IP addresses of the query hosts, whose mounts then serve new pages to each other.
    #[arg(long, value_name = "HOST", value_delimiter = ',')]
    query_hosts: Vec<String>,
    #[command(flatten)]
    settings: SettingsOptions,
}

#[derive(clap::Args)]
pub struct CertificateOptions {
    /// The directory that `init` wrote, with ca.pem and ca.key.
    #[arg(long, value_name = "DIR")]
    authority_dir: PathBuf,
    /// Names or IP addresses that the certificate is valid for.
    #[arg(long, value_name = "HOST", value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// Write PREFIX.pem and PREFIX.key.
    #[arg(long, value_name = "PREFIX")]
    output: PathBuf,
}

pub fn run(global: &GlobalOptions, options: &Options) -> anyhow::Result<()> {
    let directory = &options.output_dir;
    validate_metadata_addresses(&options.metadata)?;
    let mut bundle = Bundle::generate(global.database.as_deref())?;
    bundle.configure(&options.metadata, &options.settings)?;
    let metadata_hosts = options
        .metadata
        .iter()
        .map(|address| get_host(address).to_owned());
    let server_parameters = create_host_parameters(
        metadata_hosts
            .chain(options.server_hosts.iter().cloned())
            .collect(),
    )?;
    let query_host_parameters = create_host_parameters(options.query_hosts.clone())?;

    create_private_directory(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    ensure!(
        directory.read_dir()?.next().is_none(),
        "{} is not empty; init never overwrites a cluster's credentials",
        directory.display()
    );
    write_authority(directory, &bundle.server.cluster_id)?;
    let create_tls_files = |stem: Option<&str>| {
        Some(TlsFiles {
            ca_file: AUTHORITY_CERTIFICATE_FILE_NAME.into(),
            certificate_file: stem.map(|stem| format!("{stem}.pem").into()),
            key_file: stem.map(|stem| format!("{stem}.key").into()),
        })
    };
    write_host_certificate(directory, &server_parameters, &directory.join("server"))?;
    let query_host_stem = (!options.query_hosts.is_empty()).then_some("query-host");
    if let Some(stem) = query_host_stem {
        write_host_certificate(directory, &query_host_parameters, &directory.join(stem))?;
    }
    bundle.server.tls = create_tls_files(Some("server"));
    bundle.reader.tls = create_tls_files(query_host_stem);
    if let Some(config) = &mut bundle.query {
        config.tls = create_tls_files(query_host_stem);
    }
    bundle.administrator.tls = create_tls_files(None);
    bundle.writer.tls = create_tls_files(None);
    bundle.save(directory)?;

    let query_host_files = match query_host_stem {
        Some(_) => "ca.pem query-host.pem query-host.key",
        None => "ca.pem",
    };
    let holders = [
        (
            "server",
            "metadata nodes, storage nodes, gateways",
            Bundle::SERVER_FILE_NAME,
            "ca.pem server.pem server.key",
        ),
        (
            "reader",
            "query hosts",
            Bundle::READER_FILE_NAME,
            query_host_files,
        ),
        (
            "query",
            "query services",
            Bundle::QUERY_FILE_NAME,
            query_host_files,
        ),
        ("writer", "ingest jobs", Bundle::WRITER_FILE_NAME, "ca.pem"),
        (
            "administrator",
            "operators",
            Bundle::ADMINISTRATOR_FILE_NAME,
            "ca.pem",
        ),
    ];
    let report: serde_json::Map<_, _> = holders
        .iter()
        .map(|(kind, _, file_name, _)| {
            (
                format!("{kind}_config"),
                serde_json::json!(directory.join(file_name)),
            )
        })
        .collect();
    print_report(global.json, &report, || {
        let rows = holders.map(|(_, hosts, file_name, tls_files)| {
            [hosts.to_owned(), format!("{file_name} {tls_files}")]
        });
        format!(
            "Wrote {}. Keep ca.key offline.\n\n{}",
            directory.display(),
            format_table(["COPY TO", "FILES"], rows)
        )
    })
}

pub fn issue_certificate(options: &CertificateOptions) -> anyhow::Result<()> {
    write_host_certificate(
        &options.authority_dir,
        &create_host_parameters(options.hosts.clone())?,
        &options.output,
    )?;
    print_line(&format!(
        "Wrote {0}.pem and {0}.key",
        options.output.display()
    ))
}

fn validate_metadata_addresses(addresses: &[String]) -> anyhow::Result<()> {
    ensure!(
        matches!(addresses.len(), 3 | 5),
        "--metadata has {} addresses: expected 3 or 5",
        addresses.len()
    );
    for (index, address) in addresses.iter().enumerate() {
        let port = address
            .rsplit_once(':')
            .and_then(|(_, port)| port.parse::<std::num::NonZeroU16>().ok());
        ensure!(
            port.is_some(),
            "--metadata address {address:?} has no port: expected HOST:PORT"
        );
        ensure!(
            !addresses[..index].contains(address),
            "--metadata lists {address:?} twice"
        );
    }
    Ok(())
}

fn create_host_parameters(hosts: Vec<String>) -> anyhow::Result<CertificateParams> {
    for host in &hosts {
        let name = host.strip_prefix("*.").unwrap_or(host);
        let is_name = !name.is_empty()
            && name
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
        ensure!(
            is_name || host.parse::<std::net::IpAddr>().is_ok(),
            "invalid host {host:?}: expected a DNS name or an IP address, without a port"
        );
    }
    let mut parameters = CertificateParams::new(hosts)?;
    parameters
        .distinguished_name
        .push(DnType::CommonName, "pagelayer host");
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    parameters.use_authority_key_identifier_extension = true;
    Ok(parameters)
}

fn write_authority(directory: &Path, cluster_id: &str) -> anyhow::Result<()> {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(
        DnType::CommonName,
        format!("pagelayer cluster {cluster_id}"),
    );
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    let key = KeyPair::generate()?;
    write_private_file(
        &directory.join(AUTHORITY_KEY_FILE_NAME),
        &key.serialize_pem(),
    )?;
    write_private_file(
        &directory.join(AUTHORITY_CERTIFICATE_FILE_NAME),
        &parameters.self_signed(&key)?.pem(),
    )
}

fn write_host_certificate(
    authority_directory: &Path,
    parameters: &CertificateParams,
    output_prefix: &Path,
) -> anyhow::Result<()> {
    let [key_path, certificate_path] = [AUTHORITY_KEY_FILE_NAME, AUTHORITY_CERTIFICATE_FILE_NAME]
        .map(|name| authority_directory.join(name));
    let key_text = std::fs::read_to_string(&key_path)
        .with_context(|| format!("cannot read {}", key_path.display()))?;
    let authority_key = KeyPair::from_pem(&key_text)?;
    // The file holds two authorities during a change of authority.
    let certificate =
        find_certificate(&certificate_path, &authority_key.subject_public_key_info())?
            .with_context(|| {
                format!(
                    "no certificate in {} belongs to {}",
                    certificate_path.display(),
                    key_path.display()
                )
            })?;
    let issuer = Issuer::from_ca_cert_der(&certificate, authority_key)?;
    let key_path = output_prefix.with_added_extension("key");
    ensure!(!key_path.exists(), "{} already exists", key_path.display());
    let key = KeyPair::generate()?;
    write_private_file(&key_path, &key.serialize_pem())?;
    write_private_file(
        &output_prefix.with_added_extension("pem"),
        &parameters.signed_by(&key, &issuer)?.pem(),
    )
}
