//! Accepts connections from the gateway, and serves each on its own thread.

use std::collections::BTreeMap;
use std::io::{self, BufReader, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, OnceLock};
use std::thread::{Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use pagelayer_core::encoding;
use pagelayer_engine_protocol::frame::{Frame, Rows, decode_frame};
use pagelayer_engine_protocol::messages::{ControlMessage, Reply, Request};
use pagelayer_engine_protocol::types::{EngineError, EngineErrorKind, EngineResult, ErrorCause};
use parking_lot::Mutex;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};

use crate::database::memory_limit::{MemoryReserve, ReserveKind};
use crate::database::{Database, EmptyInstances};
use crate::files::{FileReader, open_file};
use crate::interrupt::CallState;
use crate::memory::data_limit::raise_data_limit;
use crate::memory::memory_ceiling::{self, Activity};
use crate::memory::segments::SegmentPool;
use crate::reader::ReaderSession;
use crate::writer_session::Session;

/// DuckDB's parser and binder recurse. Only the pages that are touched take memory.
const STACK_BYTES: usize = 256 << 20;
/// How long the other calls wait for the reply of the call that has invalidated DuckDB.
const CRASH_CAUSE_TIMEOUT: Duration = Duration::from_secs(1);
/// The time that the gateway gets to read that reply first.
const CRASH_CAUSE_LEAD: Duration = Duration::from_millis(20);
/// After a frame of this size, another thread reads the next one. See journal/file-loading.md.
const READ_AHEAD_FRAME_BYTES: usize = 16 << 20;
/// An error must fit in the socket's buffer: the gateway may send the next frame before it reads.
const MAX_ERROR_BYTES: usize = 16 << 10;

static CRASH_CAUSE_SENT_AT: Mutex<Option<Instant>> = Mutex::new(None);
static EMPTY_INSTANCES: Mutex<Option<EmptyInstances>> = Mutex::new(None);
static DATABASE: OnceLock<Database> = OnceLock::new();
static SEGMENT_POOL: SegmentPool = SegmentPool::new();
static CONNECTIONS: Mutex<BTreeMap<u64, Arc<CallState>>> = Mutex::new(BTreeMap::new());

/// Returns when the gateway closes the control socket, as it does by exiting.
pub fn serve_control_socket(socket: impl AsFd) -> io::Result<()> {
    while let Some((message, descriptor)) = receive_control_message(&socket)? {
        match (message, descriptor) {
            (ControlMessage::Connect { connection_id }, Some(descriptor)) => {
                let calls = Arc::new(CallState::default());
                CONNECTIONS.lock().insert(connection_id, calls.clone());
                raise_data_limit();
                let socket = Arc::new(UnixStream::from(descriptor));
                let thread_socket = socket.clone();
                let thread = std::thread::Builder::new()
                    .name("connection".to_owned())
                    .stack_size(STACK_BYTES)
                    .spawn(move || {
                        // An error here means that the gateway dropped the connection.
                        let socket = &*thread_socket;
                        let reader = Mutex::new(BufReader::new(socket));
                        std::thread::scope(|scope| {
                            let _ = serve_connection(scope, &reader, socket, &calls);
                            // This ends a thread that reads ahead.
                            let _ = socket.shutdown(Shutdown::Both);
                        });
                        calls.close();
                        CONNECTIONS.lock().remove(&connection_id);
                    });
                if let Err(error) = thread {
                    CONNECTIONS.lock().remove(&connection_id);
                    // An error here means that the gateway dropped the connection.
                    let _ = refuse_connection(&socket, &error);
                }
            }
            (ControlMessage::Connect { .. }, None) => {
                return Err(io::Error::other(
                    "a connection arrived without its descriptor",
                ));
            }
            (
                ControlMessage::Interrupt {
                    connection_id,
                    call_number,
                },
                _,
            ) => {
                let calls = CONNECTIONS.lock().get(&connection_id).cloned();
                calls
                    .into_iter()
                    .for_each(|calls| calls.interrupt(call_number));
            }
        }
    }
    Ok(())
}

/// Answers the ping that the gateway sends on each new connection.
fn refuse_connection(mut socket: &UnixStream, cause: &io::Error) -> io::Result<()> {
    SEGMENT_POOL.read_segments(&mut socket)?;
    let error = EngineError::new(
        EngineErrorKind::ResourceExhausted,
        format!(
            "the engine cannot start a thread: {cause}; retry later, or raise the limit of tasks"
        ),
    );
    let frame = Frame::encode(&EngineResult::<Reply>::Err(error), &[]).map_err(io::Error::other)?;
    write_slices(&mut socket, &mut frame.as_slices())
}

fn receive_control_message(
    socket: impl AsFd,
) -> io::Result<Option<(ControlMessage, Option<OwnedFd>)>> {
    let mut bytes = [0; 64];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut ancillary = RecvAncillaryBuffer::new(&mut space);
    let length = rustix::io::retry_on_intr(|| {
        recvmsg(
            &socket,
            &mut [IoSliceMut::new(&mut bytes)],
            &mut ancillary,
            RecvFlags::CMSG_CLOEXEC,
        )
    })?
    .bytes;
    if length == 0 {
        return Ok(None);
    }
    let descriptor = ancillary.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    Ok(Some((
        encoding::decode(&bytes[..length]).map_err(io::Error::other)?,
        descriptor,
    )))
}

#[derive(Default)]
struct ConnectionState {
    session: Option<Session>,
    reader_session: Option<ReaderSession>,
    file_reader: Option<FileReader>,
    memory_reserve: Option<MemoryReserve<'static>>,
}

fn serve_connection<'scope>(
    scope: &'scope Scope<'scope, '_>,
    reader: &'scope Mutex<impl Read + Send>,
    mut socket: &UnixStream,
    calls: &Arc<CallState>,
) -> io::Result<()> {
    let read_frame = move || SEGMENT_POOL.read_segments(&mut *reader.lock());
    let mut read_ahead: Option<ScopedJoinHandle<_>> = None;
    let mut state = ConnectionState::default();
    for call_number in 1.. {
        let segments = match read_ahead.take() {
            Some(thread) => thread.join().expect("reading a frame does not panic"),
            None => read_frame(),
        }?;
        // The gateway sends a load's next rows while DuckDB inserts these.
        if segments
            .iter()
            .any(|bytes| bytes.len() >= READ_AHEAD_FRAME_BYTES)
        {
            raise_data_limit();
            read_ahead = (std::thread::Builder::new().spawn_scoped(scope, read_frame)).ok();
        }
        let (request, streams): (Request, _) = decode_frame(segments)?;
        // An interrupt inside these could leave a transaction open, or invalidate the database.
        let is_interruptible = !matches!(
            request,
            Request::Commit | Request::Rollback | Request::Checkpoint(_)
        );
        calls.set_running_call(is_interruptible.then_some(call_number));
        let result = handle_request_within_ceiling(&mut state, calls, request, streams);
        calls.set_running_call(None);
        let crash_error = pagelayer_duckdb::take_crash_error();
        let result = result.map_err(|error| match crash_error {
            Some(crash_error) if error.has_cause(ErrorCause::EarlierCrash) => EngineError {
                kind: error.kind,
                ..crash_error
            },
            _ => error,
        });

        let error = result.as_ref().err().cloned();
        let has_cause = |cause| error.as_ref().is_some_and(|error| error.has_cause(cause));
        if has_cause(ErrorCause::EarlierCrash) {
            wait_for_crash_cause();
        }
        let frame = result
            .and_then(|(reply, streams)| Ok(Frame::encode(&EngineResult::Ok(reply), &streams)?))
            .or_else(|error| Frame::encode(&EngineResult::<Reply>::Err(shorten_error(error)), &[]))
            .map_err(io::Error::other)?;
        let write_result = write_slices(&mut socket, &mut frame.as_slices());
        if has_cause(ErrorCause::Crash) {
            *CRASH_CAUSE_SENT_AT.lock() = Some(read_clock());
        }
        if let Some(error) = error.filter(EngineError::is_fatal) {
            crate::exit_with_error(&error);
        }
        write_result?;
    }
    Ok(())
}

/// Keeps the start and the end of the message, in which DuckDB may quote a value of any size.
fn shorten_error(mut error: EngineError) -> EngineError {
    let message = &mut error.message;
    if message.len() > MAX_ERROR_BYTES {
        let start = message.floor_char_boundary(MAX_ERROR_BYTES / 2);
        let end = message.ceil_char_boundary(message.len() - MAX_ERROR_BYTES / 2);
        message.replace_range(start..end, "...");
    }
    error
}

#[expect(clippy::disallowed_methods, reason = "the engine is not simulated")]
fn read_clock() -> Instant {
    Instant::now()
}

/// DuckDB fails other calls before it returns the error of the one that has invalidated it. Their
/// replies end the term, and without that error the gateway would suspect every running statement.
fn wait_for_crash_cause() {
    let started_at = read_clock();
    let is_recent = |sent_at: Instant| started_at.duration_since(sent_at) < CRASH_CAUSE_TIMEOUT;
    while read_clock() - started_at < CRASH_CAUSE_TIMEOUT {
        let is_sent = CRASH_CAUSE_SENT_AT.lock().is_some_and(is_recent);
        std::thread::sleep(CRASH_CAUSE_LEAD);
        if is_sent {
            return;
        }
    }
}

fn handle_request_within_ceiling(
    state: &mut ConnectionState,
    calls: &Arc<CallState>,
    request: Request,
    streams: Vec<Rows>,
) -> EngineResult<(Reply, Vec<Rows>)> {
    let activity = match request {
        Request::Split(_)
        | Request::ListSequenceArguments(_)
        | Request::Analyze(_)
        | Request::Execute(_)
        | Request::StoreQuery(..)
        | Request::FetchBatch
        | Request::Reader(_) => Activity::Statement,
        // The engine of a long query copies a table with this request.
        Request::ExecuteTrusted(_)
            if (DATABASE.get()).is_some_and(|database| database.writer.is_none()) =>
        {
            Activity::Statement
        }
        _ => Activity::Exempt,
    };
    let is_checkpoint = matches!(request, Request::Checkpoint(_) | Request::CheckFile);
    let is_append = matches!(request, Request::Append(_) | Request::RewriteLastRows(..));
    let refusal_count = memory_ceiling::get_refusal_count();
    let database = DATABASE.get();
    if let Some(database) = database.filter(|_| !matches!(request, Request::Ping)) {
        database.spill_limit.refresh(&database.instance);
    }
    let handle = || handle_request(state, calls, request, streams);
    let result = if is_checkpoint {
        memory_ceiling::run_checkpoint(handle)
    } else if is_append {
        memory_ceiling::run_write(handle)
    } else {
        memory_ceiling::run_activity(activity, handle)
    };
    if let (Some(database), Err(error)) = (database, &result) {
        database.spill_limit.record_error(error);
    }
    if memory_ceiling::get_refusal_count() != refusal_count
        && let Some(database) = DATABASE.get()
    {
        // After a failure the memory stays resident until the next refusal.
        let _ = memory_ceiling::run_activity(Activity::Exempt, || database.release_free_memory());
    }
    result
}

fn handle_request(
    state: &mut ConnectionState,
    calls: &Arc<CallState>,
    request: Request,
    mut streams: Vec<Rows>,
) -> EngineResult<(Reply, Vec<Rows>)> {
    calls.check_interrupt()?;
    match request {
        Request::Ping => {}
        Request::RaiseMemoryLimit => {
            let writer = DATABASE.get().and_then(|database| database.writer.as_ref());
            state.memory_reserve =
                writer.map(|writer| writer.memory_limit.reserve(ReserveKind::Seal));
        }
        Request::ReadFile(request) => {
            let reader = state.file_reader.insert(open_file(*request)?);
            let reply = Reply::FileOpened {
                header_line: reader.header_line,
            };
            return Ok((reply, vec![Rows::empty(reader.schema.clone())]));
        }
        Request::FetchBatch if let Some(reader) = &mut state.file_reader => {
            return Ok((Reply::Done, Vec::from_iter(reader.read_rows()?)));
        }
        Request::Initialize(settings) => {
            *EMPTY_INSTANCES.lock() = Some(EmptyInstances::create(settings)?);
        }
        Request::Open(options) => {
            let instances = EMPTY_INSTANCES.lock().take();
            let database = Database::open(&options, instances)?;
            set_database(database, options.memory_ceiling_bytes)?;
        }
        Request::OpenWorker {
            settings,
            memory_ceiling_bytes,
            slice_directory,
        } => set_database(
            Database::open_worker(&settings, &slice_directory)?,
            Some(memory_ceiling_bytes),
        )?,
        request => {
            let database = DATABASE
                .get()
                .ok_or_else(|| EngineError::fatal("no database is open"))?;
            if let Request::Reader(request) = request {
                let session = match &mut state.reader_session {
                    Some(session) => session,
                    session => session.insert(ReaderSession::new(database, calls.clone())?),
                };
                let (reply, streams) = (session.handle(request, streams))
                    .map_err(|error| crate::reader::contain_slice_error(database, error))?;
                return Ok((Reply::Reader(reply), streams));
            }
            let session = match &mut state.session {
                Some(session) => session,
                session => session.insert(Session::new(database, calls.clone())?),
            };
            return session.handle(request, streams.pop());
        }
    }
    Ok((Reply::Done, Vec::new()))
}

fn set_database(database: Database, memory_ceiling_bytes: Option<u64>) -> EngineResult<()> {
    (DATABASE.set(database)).map_err(|_| EngineError::fatal("a database is open already"))?;
    (memory_ceiling_bytes.map_or(Ok(()), memory_ceiling::set_ceiling)).map_err(EngineError::fatal)
}

fn write_slices(writer: &mut impl Write, mut slices: &mut [IoSlice]) -> io::Result<()> {
    while !slices.is_empty() {
        match writer.write_vectored(slices) {
            Ok(length) => IoSlice::advance_slices(&mut slices, length),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
