//! A connection's buffers, and the two ways in which its client can cancel a statement.

use bytes::BytesMut;
use pagelayer_rpc::socket::Stream;
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage, ProtocolVersion};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::watch;

use super::error::{CONNECTION_FAILURE, Error, QUERY_CANCELED, Result, contain_panic};

pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
const READ_BYTES: usize = 8 << 10;
const MAX_KEPT_OUTPUT_BYTES: usize = 16 << 10;
const FLUSH_BYTES: usize = 128 << 10;

pub struct Wire {
    stream: Box<dyn Stream>,
    input: BytesMut,
    /// Holds only whole messages.
    pub output: Vec<u8>,
    /// Set by a `CancelRequest`.
    pub is_cancelled: watch::Sender<bool>,
}

impl Wire {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        Self {
            stream,
            input: BytesMut::new(),
            output: Vec::new(),
            is_cancelled: watch::Sender::new(false),
        }
    }

    pub async fn read_message(&mut self, max_bytes: usize) -> Result<PgWireFrontendMessage> {
        let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
        (
            context.awaiting_frontend_ssl,
            context.awaiting_frontend_startup,
        ) = (false, false);
        loop {
            if let [_, a, b, c, d, ..] = self.input[..] {
                let length = u32::from_be_bytes([a, b, c, d]) as usize;
                if length > max_bytes {
                    return Err(Error::new(
                        CONNECTION_FAILURE,
                        format!("a message has {length} bytes, above the limit of {max_bytes}"),
                    ));
                }
                let decode = || Ok(PgWireFrontendMessage::decode(&mut self.input, &context)?);
                let message = contain_panic(decode)
                    .map_err(|error| Error::new(CONNECTION_FAILURE, error.message))?;
                if let Some(message) = message {
                    return Ok(message);
                }
            }
            self.read_input().await?;
        }
    }

    async fn read_input(&mut self) -> Result<()> {
        self.input.reserve(READ_BYTES);
        match self.stream.read_buf(&mut self.input).await? {
            0 => Err(Error::new(
                CONNECTION_FAILURE,
                "the client closed the connection",
            )),
            _ => Ok(()),
        }
    }

    pub fn queue_message(&mut self, message: impl Message) -> Result<()> {
        let mut bytes = BytesMut::new();
        message.encode(&mut bytes)?;
        self.output.extend_from_slice(&bytes);
        Ok(())
    }

    pub async fn flush(&mut self) -> Result<()> {
        self.stream.write_all(&self.output).await?;
        self.output.clear();
        self.output.shrink_to(MAX_KEPT_OUTPUT_BYTES);
        Ok(self.stream.flush().await?)
    }

    pub async fn flush_if_full(&mut self) -> Result<()> {
        if self.output.len() >= FLUSH_BYTES {
            self.stream.write_all(&self.output).await?;
            self.output.clear();
        }
        Ok(())
    }

    /// Drops `work` if the client cancels or disconnects.
    pub async fn run_cancellable<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut is_cancelled = self.is_cancelled.subscribe();
        let disconnection = async {
            while self.input.len() < MAX_MESSAGE_BYTES {
                self.read_input().await?;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = async { drop(is_cancelled.wait_for(|is_cancelled| *is_cancelled).await) } => {
                Err(Error::new(QUERY_CANCELED, "the client cancelled the statement"))
            }
            result = work => result,
            result = disconnection => result,
        }
    }
}
