//! The engine process of a query service: one read-only database, and [`ReaderRequest`]s.

use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::messages::{OpenOptions, Reply, Request};
use pagelayer_engine_protocol::reader::{ReaderReply, ReaderRequest};

use super::connection::{ProcessConnection, create_reply_error};
use super::process::EngineProcess;
use super::*;

/// Dropping it kills the process.
pub struct SnapshotEngine {
    launcher: ProcessLauncher,
    process: EngineProcess,
}

/// Dropping it interrupts its statement.
pub struct SnapshotConnection(ProcessConnection);

impl SnapshotEngine {
    pub fn spawn(options: EngineOptions) -> EngineResult<Self> {
        let launcher = ProcessLauncher::new(options);
        Ok(Self {
            process: launcher.spawn()?,
            launcher,
        })
    }

    /// `options` are DuckDB settings.
    pub async fn open_database(
        &self,
        database_file: PathBuf,
        spill_directory: PathBuf,
        uses_direct_io: bool,
        options: &[(&str, &str)],
    ) -> EngineResult<()> {
        let mut settings = self.launcher.prepare_instance(spill_directory).await?;
        settings.uses_direct_io = uses_direct_io;
        (settings.options).extend(
            options
                .iter()
                .map(|&(name, value)| (name.into(), value.into())),
        );
        let request = Request::Open(OpenOptions {
            database_file,
            is_read_only: true,
            storage_version: None,
            row_group_rows: None,
            vacuum_share: 0.0,
            is_fork: false,
            reopen_row_count: u64::MAX,
            settings,
        });
        let mut connection = self.process.open_connection().await?;
        connection.call(request, &[]).await.map(drop)
    }

    pub async fn connect(&self) -> EngineResult<SnapshotConnection> {
        self.process.open_connection().await.map(SnapshotConnection)
    }

    /// Also the id of its process group. `None` once it has exited.
    pub fn get_process_id(&self) -> Option<rustix::process::Pid> {
        self.process.get_id()
    }

    pub fn has_exited(&self) -> bool {
        self.process.has_exited()
    }

    /// The resident memory that no file backs.
    pub fn get_memory_bytes(&self) -> u64 {
        let read_page_count = || {
            let path = format!("/proc/{}/statm", self.process.get_id()?.as_raw_nonzero());
            let text = std::fs::read_to_string(path).ok()?;
            let mut counts = text.split(' ').skip(1).flat_map(str::parse::<u64>);
            counts.next()?.checked_sub(counts.next()?)
        };
        read_page_count().unwrap_or(0) * rustix::param::page_size() as u64
    }

    pub fn kill(&self) {
        self.process.kill();
    }
}

impl SnapshotConnection {
    pub async fn call(
        &mut self,
        request: ReaderRequest,
        parameters: Option<RecordBatch>,
    ) -> EngineResult<(ReaderReply, Vec<Rows>)> {
        let parameters = parameters.map(Rows::from);
        match self
            .0
            .call(Request::Reader(request), parameters.as_slice())
            .await?
        {
            (Reply::Reader(reply), streams) => Ok((reply, streams)),
            (reply, _) => Err(create_reply_error(reply)),
        }
    }
}
