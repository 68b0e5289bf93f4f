//! The socket that passes new connections and interrupts to the engine process.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;

use pagelayer_core::encoding;
use pagelayer_engine_protocol::messages::ControlMessage;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use tokio::io::Interest;
use tokio::net::UnixDatagram;

pub(super) struct ControlSocket(pub UnixDatagram);

impl ControlSocket {
    pub(super) async fn send(
        &self,
        message: &ControlMessage,
        descriptor: Option<BorrowedFd<'_>>,
    ) -> io::Result<()> {
        let bytes = encoding::encode(message);
        let send_message = || {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let mut ancillary = SendAncillaryBuffer::new(&mut space);
            if descriptor.is_some() {
                ancillary.push(SendAncillaryMessage::ScmRights(descriptor.as_slice()));
            }
            rustix::net::sendmsg(
                &self.0,
                &[IoSlice::new(&bytes)],
                &mut ancillary,
                SendFlags::DONTWAIT | SendFlags::NOSIGNAL,
            )?;
            Ok(())
        };
        self.0.async_io(Interest::WRITABLE, send_message).await
    }
}
