//! Confirms that an HTTP/2 peer has read the frames that a server has queued.
//!
//! A peer processes frames in order, so its acknowledgment of a PING confirms all earlier ones. hyper
//! has no API for that, so [`DeliveryTracker`] adds the PING to hyper's output. It depends on two
//! properties of hyper, which the tests check:
//!
//! - A poll of the connection writes every queued frame that needs no flow-control window, and ends
//!   with a flush, unless the stream blocks.
//! - A flush occurs only between frames.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, BytesMut};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::oneshot;

use crate::socket::Stream;

const PREFACE_BYTES: usize = 24;
const FRAME_HEADER_BYTES: usize = 9;
const PING_HEADER: [u8; FRAME_HEADER_BYTES] = [0, 0, 8, PING_TYPE, 0, 0, 0, 0, 0];
const HEADERS_TYPE: u8 = 1;
const RST_STREAM_TYPE: u8 = 3;
const PING_TYPE: u8 = 6;
const ACK_FLAG: u8 = 1;
const PING_PAYLOAD_BYTES: usize = 8;
/// Differs from the payloads of hyper's own PINGs. At most one PING with it is unacknowledged.
const PING_PAYLOAD: [u8; PING_PAYLOAD_BYTES] = *b"delivery";
/// With more output queued than this, a PING waits until the peer has read some.
const MAX_BUFFERED_BYTES: usize = 16 * 1024 * 1024;

/// Belongs to one server connection.
#[derive(Clone, Default)]
pub struct DeliveryTracker(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    connection_waker: AtomicWaker,
    reset_count: AtomicU64,
}

#[derive(Default)]
struct State {
    /// Their frames may still be in hyper's queue, so they need the next PING.
    queued_waiters: Vec<oneshot::Sender<()>>,
    /// Their frames precede the unacknowledged PING.
    pinged_waiters: Vec<oneshot::Sender<()>>,
    /// Whether the current poll writes to `output`. A download that saturates the stream would
    /// otherwise block every poll, and so delay the PING until its end.
    is_buffering: bool,
    /// Precedes all later output.
    output: BytesMut,
    /// Whether the last output operation was a complete flush.
    is_flushed: bool,
    is_closed: bool,
}

impl State {
    fn needs_ping(&self) -> bool {
        !self.queued_waiters.is_empty() && self.pinged_waiters.is_empty() && self.output.is_empty()
    }

    fn has_buffer_space(&self) -> bool {
        self.is_buffering && self.output.len() < MAX_BUFFERED_BYTES
    }
}

impl DeliveryTracker {
    /// Returns once the peer has read each HEADERS frame that was queued before this call. The
    /// connection must use HTTP/2.
    pub async fn confirm_delivery(&self) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.0.state.lock();
            if state.is_closed {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            state.queued_waiters.push(sender);
        }
        self.0.connection_waker.wake();
        (receiver.await).map_err(|_| io::ErrorKind::ConnectionAborted.into())
    }

    /// How often the peer has reset its newest stream, as it does when a call times out or is cancelled.
    /// hyper does not report that if the server has ended the stream already.
    pub fn get_reset_count(&self) -> u64 {
        self.0.reset_count.load(Ordering::SeqCst)
    }

    /// Serves `router` as [`crate::http::serve_http_connection`] does.
    pub async fn serve_connection(
        self,
        stream: Box<dyn Stream>,
        router: axum::Router,
    ) -> io::Result<()> {
        let stream = TrackedStream {
            stream,
            shared: self.0.clone(),
            scanner: AckScanner::default(),
            has_read_ack: false,
        };
        let mut connection = pin!(crate::http::serve_http_connection(Box::new(stream), router));
        poll_fn(|context| {
            self.0.connection_waker.register(context.waker());
            // This poll may miss the frames of a waiter that arrives during it.
            let waiter_count = {
                let mut state = self.0.state.lock();
                // The stream limit then bounds them, even if the peer acknowledges no PING.
                state.queued_waiters.retain(|waiter| !waiter.is_closed());
                (state.is_buffering, state.is_flushed) = (state.needs_ping(), false);
                state.queued_waiters.len()
            };
            let result = connection.as_mut().poll(context);
            let state = &mut *self.0.state.lock();
            if state.is_buffering && state.is_flushed && !state.is_closed {
                (state.pinged_waiters).extend(state.queued_waiters.drain(..waiter_count));
                state.output.put_slice(&PING_HEADER);
                state.output.put_slice(&PING_PAYLOAD);
            }
            let needs_poll = match state.is_buffering {
                true => !state.output.is_empty(),
                false => state.needs_ping(),
            };
            if needs_poll {
                context.waker().wake_by_ref();
            }
            result
        })
        .await
    }
}

struct TrackedStream {
    stream: Box<dyn Stream>,
    shared: Arc<Shared>,
    scanner: AckScanner,
    has_read_ack: bool,
}

impl TrackedStream {
    /// Precedes each output operation on `stream`.
    fn poll_write_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.shared.state.lock();
        state.is_flushed = false;
        while !state.output.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &state.output))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => state.output.advance(byte_count),
            }
        }
        state.output = BytesMut::new();
        Poll::Ready(Ok(()))
    }
}

impl Drop for TrackedStream {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        state.is_closed = true;
        state.queued_waiters.clear();
        state.pinged_waiters.clear();
    }
}

impl AsyncRead for TrackedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // hyper has now processed the previous read, including any RST_STREAM before the ACK.
        if std::mem::take(&mut self.has_read_ack) {
            for waiter in self.shared.state.lock().pinged_waiters.drain(..) {
                waiter.send(()).ok();
            }
        }
        let start = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.has_read_ack = self.scanner.find_ack(&buffer.filled()[start..]);
        (self.shared.reset_count).store(self.scanner.reset_count, Ordering::SeqCst);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TrackedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.shared.state.lock();
        if state.has_buffer_space() {
            state.is_flushed = false;
            (slices.iter()).for_each(|slice| state.output.put_slice(slice));
            return Poll::Ready(Ok(slices.iter().map(|slice| slice.len()).sum()));
        }
        drop(state);
        ready!(self.poll_write_output(context))?;
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.shared.state.lock().has_buffer_space() {
            ready!(self.poll_write_output(context))?;
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        }
        self.shared.state.lock().is_flushed = true;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_write_output(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// Follows the frame boundaries of a client's bytes.
struct AckScanner {
    skipped_byte_count: usize,
    /// The current frame's header, and its payload if it is an ACK of a PING.
    frame: Vec<u8>,
    newest_stream_id: u32,
    reset_count: u64,
}

impl Default for AckScanner {
    fn default() -> Self {
        Self {
            skipped_byte_count: PREFACE_BYTES,
            frame: Vec::new(),
            newest_stream_id: 0,
            reset_count: 0,
        }
    }
}

impl AckScanner {
    /// Whether an ACK with [`PING_PAYLOAD`] ends within `bytes`.
    fn find_ack(&mut self, mut bytes: &[u8]) -> bool {
        let mut has_ack = false;
        loop {
            let byte_count = self.skipped_byte_count.min(bytes.len());
            self.skipped_byte_count -= byte_count;
            let Some((&byte, rest)) = bytes[byte_count..].split_first() else {
                return has_ack;
            };
            bytes = rest;
            self.frame.push(byte);
            if self.frame.len() < FRAME_HEADER_BYTES {
                continue;
            }
            let (header, payload) = self.frame.split_at(FRAME_HEADER_BYTES);
            if header[..4] != PING_HEADER[..4] || header[4] & ACK_FLAG == 0 {
                let stream_id = (&header[5..]).get_u32();
                match header[3] {
                    HEADERS_TYPE => self.newest_stream_id = self.newest_stream_id.max(stream_id),
                    RST_STREAM_TYPE if stream_id == self.newest_stream_id => self.reset_count += 1,
                    _ => {}
                }
                self.skipped_byte_count = (&header[..3]).get_uint(3) as usize;
                self.frame.clear();
            } else if payload.len() == PING_PAYLOAD_BYTES {
                has_ack |= payload == PING_PAYLOAD;
                self.frame.clear();
            }
        }
    }
}

#[cfg(test)]
mod tests;
