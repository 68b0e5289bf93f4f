//! A query service's connection to an engine.

use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::messages::{Reply, Request};
use pagelayer_engine_protocol::reader::{ReaderReply, ReaderRequest};

use super::connection::{ProcessConnection, create_reply_error};
use super::quarantine::CallKind;
use super::*;

/// Dropping it interrupts its statement.
pub struct ReaderConnection(ProcessConnection);

impl ReaderConnection {
    /// `process` has the role [`EngineRole::Service`].
    pub async fn open(process: &EngineProcess) -> EngineResult<Self> {
        process.open_connection().await.map(Self)
    }

    /// Its calls are never suspects of a crash, and are never refused.
    pub async fn open_without_quarantine(process: &EngineProcess) -> EngineResult<Self> {
        let mut connection = Self::open(process).await?;
        connection.0.quarantine = None;
        Ok(connection)
    }

    /// The quarantine identifies later generated statements by `name`, because their texts never
    /// recur. Fails if it refuses that name.
    pub fn start_background_query(&mut self, name: &str) -> EngineResult<()> {
        if let Some(quarantine) = &self.0.quarantine {
            self.0.rewritten_query =
                Some(quarantine.admit_statement(CallKind::Background, name, None)?);
        }
        Ok(())
    }

    /// The quarantine identifies later generated statements by the client's query from which they
    /// derive. Fails if it refuses to rewrite that query.
    pub fn start_rewritten_query(&mut self, client_sql: &str) -> EngineResult<()> {
        if let Some(quarantine) = &self.0.quarantine {
            self.0.rewritten_query =
                Some(quarantine.admit_statement(CallKind::Rewrite, client_sql, None)?);
        }
        Ok(())
    }

    /// Later calls belong to another query.
    pub fn end_query(&mut self) {
        self.0.rewritten_query = None;
    }

    pub async fn call(
        &mut self,
        request: ReaderRequest,
        streams: &[Rows],
    ) -> EngineResult<(ReaderReply, Vec<Rows>)> {
        match self.0.call(Request::Reader(request), streams).await? {
            (Reply::Reader(reply), streams) => Ok((reply, streams)),
            (reply, _) => Err(create_reply_error(reply)),
        }
    }
}
