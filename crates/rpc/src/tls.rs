//! TLS settings. A connection is plain only if it stays on loopback.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use pagelayer_core::config::TlsFiles;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::socket::{Stream, configure_socket};

/// The trust roots of a process and, for a server, its certificate.
#[derive(Clone, Default)]
pub struct Tls {
    client: Option<Arc<ClientConfig>>,
    server: Option<Arc<ServerConfig>>,
}

/// Returns the first certificate of a PEM file that has `public_key`, a `SubjectPublicKeyInfo` in DER.
pub fn find_certificate(
    path: &Path,
    public_key: &[u8],
) -> io::Result<Option<CertificateDer<'static>>> {
    Ok(read_certificates(path)?.into_iter().find(|certificate| {
        rustls::server::ParsedCertificate::try_from(certificate)
            .is_ok_and(|parsed| *parsed.subject_public_key_info() == *public_key)
    }))
}

impl Tls {
    pub fn load(files: Option<&TlsFiles>) -> io::Result<Self> {
        let Some(files) = files else {
            return Ok(Self::default());
        };
        let mut roots = RootCertStore::empty();
        for certificate in read_certificates(&files.ca_file)? {
            roots
                .add(certificate)
                .map_err(|error| create_file_error(&files.ca_file, error))?;
        }
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let server = match (&files.certificate_file, &files.key_file) {
            (Some(certificate_file), Some(key_file)) => {
                let key = PrivateKeyDer::from_pem_file(key_file)
                    .map_err(|error| create_file_error(key_file, error))?;
                let config = ServerConfig::builder_with_provider(provider)
                    .with_safe_default_protocol_versions()
                    .map_err(io::Error::other)?
                    .with_no_client_auth()
                    .with_single_cert(read_certificates(certificate_file)?, key);
                Some(Arc::new(config.map_err(|error| {
                    create_file_error(certificate_file, error)
                })?))
            }
            (None, None) => None,
            _ => {
                return Err(io::Error::other(
                    "tls.certificate_file and tls.key_file must be set together",
                ));
            }
        };
        Ok(Self {
            client: Some(Arc::new(client)),
            server,
        })
    }

    /// Whether clients must use TLS to reach `address` (`host:port`).
    pub fn is_required_for(address: &str) -> bool {
        let host = get_host(address);
        !(host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback()))
    }

    /// The settings for a listener on `address`; `None` on loopback.
    pub(crate) fn get_server_config(
        &self,
        address: SocketAddr,
        alpn_protocols: &[&str],
    ) -> io::Result<Option<Arc<ServerConfig>>> {
        if address.ip().is_loopback() {
            return Ok(None);
        }
        let config = self.server.as_deref().ok_or_else(|| {
            io::Error::other(format!("listening on {address} requires tls.certificate_file and tls.key_file in the configuration"))
        })?;
        let mut config = config.clone();
        config.alpn_protocols = alpn_protocols
            .iter()
            .map(|name| name.as_bytes().to_vec())
            .collect();
        Ok(Some(Arc::new(config)))
    }

    /// Connects to `address` (`host:port`), with TLS unless the host is a loopback address.
    pub async fn connect(
        &self,
        address: &str,
        alpn_protocols: &[&str],
    ) -> io::Result<Box<dyn Stream>> {
        let socket = TcpStream::connect(address).await?;
        configure_socket(&socket)?;
        if !Self::is_required_for(address) {
            return Ok(Box::new(socket));
        }
        let mut config = self
            .client
            .as_deref()
            .ok_or_else(|| {
                io::Error::other(
                    "a connection that leaves loopback requires tls.ca_file in the configuration",
                )
            })?
            .clone();
        config.alpn_protocols = alpn_protocols
            .iter()
            .map(|name| name.as_bytes().to_vec())
            .collect();
        let server_name =
            ServerName::try_from(get_host(address).to_owned()).map_err(io::Error::other)?;
        Ok(Box::new(
            TlsConnector::from(Arc::new(config))
                .connect(server_name, socket)
                .await?,
        ))
    }
}

/// The host of `host:port`, without the brackets of an IPv6 address.
pub fn get_host(address: &str) -> &str {
    address
        .rsplit_once(':')
        .map_or(address, |(host, _)| host)
        .trim_start_matches('[')
        .trim_end_matches(']')
}

fn read_certificates(path: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    let certificates =
        CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    match certificates.map_err(|error| create_file_error(path, error))? {
        certificates if certificates.is_empty() => {
            Err(create_file_error(path, "no PEM certificate found"))
        }
        certificates => Ok(certificates),
    }
}

fn create_file_error(path: &Path, error: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("TLS file {}: {error}", path.display()))
}
