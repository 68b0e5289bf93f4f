//! The loopback ports of a local cluster.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};
use std::path::{Path, PathBuf};

use tokio::net::TcpSocket;

use crate::bundle::write_private_file;

/// Holds each port with a socket that is bound but not listening. The kernel then gives the port to
/// no other socket that asks for a free one, also while its process is down, and the process can
/// still listen on it through `SO_REUSEADDR`.
pub struct PortReservations {
    path: PathBuf,
    ports: BTreeMap<String, u16>,
    sockets: Vec<(TcpSocket, UnixDatagram)>,
}

impl PortReservations {
    /// Reads the ports of the previous run, so that clients keep their URIs where possible.
    pub fn load(directory: &Path) -> Self {
        let path = directory.join("ports.json");
        let ports = std::fs::read(&path)
            .ok()
            .and_then(|bytes| serde_json::from_slice(&bytes).ok())
            .unwrap_or_default();
        Self {
            path,
            ports,
            sockets: Vec::new(),
        }
    }

    /// Returns the address of the port called `name`.
    pub fn reserve_port(&mut self, name: &str) -> std::io::Result<String> {
        let (socket, lock) =
            (bind_port(self.ports.get(name).copied().unwrap_or(0))).or_else(|_| bind_port(0))?;
        let address = socket.local_addr()?;
        self.ports.insert(name.to_owned(), address.port());
        self.sockets.push((socket, lock));
        Ok(address.to_string())
    }

    pub fn save(&self) -> anyhow::Result<()> {
        write_private_file(&self.path, &serde_json::to_string_pretty(&self.ports)?)
    }
}

/// Also returns a lock of the port. `SO_REUSEADDR` alone would let a cluster that asks for its
/// previous port take one that another cluster has reserved since.
fn bind_port(port: u16) -> std::io::Result<(TcpSocket, UnixDatagram)> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(SocketAddr::from((Ipv4Addr::LOCALHOST, port)))?;
    let lock_name = format!("pagelayer-port-{}", socket.local_addr()?.port());
    let lock = UnixDatagram::bind_addr(&net::SocketAddr::from_abstract_name(lock_name)?)?;
    Ok((socket, lock))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn previous_port_is_reused_unless_another_cluster_has_reserved_it() {
        let directory = tempfile::tempdir().unwrap();
        let mut first = PortReservations::load(directory.path());
        let address = first.reserve_port("rpc").unwrap();
        first.save().unwrap();
        let reserve_again = || PortReservations::load(directory.path()).reserve_port("rpc");
        assert_ne!(reserve_again().unwrap(), address);
        // Keeps the kernel from assigning the port to another process.
        let (_socket, _) = first.sockets.remove(0);
        assert_eq!(reserve_again().unwrap(), address);
    }
}
