//! The simple and the extended query protocol.
//!
//! A portal runs when it is first described or executed, so a query takes one backend call and its
//! description always matches its rows.
//!
//! The statements of one Query message, or before one Sync, run in an implicit transaction, and so
//! read one snapshot until they select another. A single statement needs none.

use std::any::Any;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use parking_lot::Mutex;
use pgwire::messages::PgWireFrontendMessage as Frontend;
use pgwire::messages::data::ParameterDescription;
use pgwire::messages::extendedquery::{
    Bind, BindComplete, CloseComplete, Parse, ParseComplete, PortalSuspended,
    TARGET_TYPE_BYTE_STATEMENT,
};
use pgwire::messages::response::{
    CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus,
};
use pgwire::messages::startup::ParameterStatus;

use super::command::Command;
use super::description::check_columns;
use super::error::*;
use super::foreign_data::ForeignDataDetector;
use super::parameters::{Parameter, create_value_error, list_declared_types};
use super::portal::{OpenResult, queue_description};
use super::session::Session;
use super::tokens::{Token, iterate_tokens, tokenize_sql};
use super::types::{Formats, Type};
use super::wire::{MAX_MESSAGE_BYTES, Wire};
use crate::Backend;
use crate::drain::{Drain, STOPPING_MESSAGE};

const MAX_STATEMENT_COUNT: usize = 4096;
const MAX_STATEMENT_BYTES: usize = 64 << 20;
const MAX_PORTAL_COUNT: usize = 64;
/// The tokens of a shorter text are not charged to a budget.
const MIN_CHARGED_SQL_BYTES: usize = 64 << 10;
/// How long a stopping service waits for the next statement of a transaction without a cursor.
const DRAIN_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

struct Statement {
    command: Command,
    size_bytes: usize,
    parameter_types: Mutex<Vec<Option<Type>>>,
    /// The columns of its first description. A client may rely on them for every execution.
    described_schema: OnceLock<SchemaRef>,
}

impl Statement {
    fn record_description(&self, schema: Option<&SchemaRef>) {
        if let Some(schema) = schema {
            self.described_schema.get_or_init(|| schema.clone());
        }
    }
}

struct Portal {
    statement: Arc<Statement>,
    parameters: Vec<Parameter>,
    formats: Formats,
    has_run: bool,
    result: Option<OpenResult>,
    lifetime: Lifetime,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lifetime {
    Transaction,
    /// A cursor WITH HOLD whose transaction is still open.
    SessionAfterCommit,
    Session,
}

impl Portal {
    fn from_command(command: Command) -> Self {
        let statement = Statement {
            command,
            size_bytes: 0,
            parameter_types: Mutex::default(),
            described_schema: OnceLock::new(),
        };
        Self::new(Arc::new(statement), Vec::new(), Formats::default())
    }

    fn new(statement: Arc<Statement>, parameters: Vec<Parameter>, formats: Formats) -> Self {
        Self {
            statement,
            parameters,
            formats,
            has_run: false,
            result: None,
            lifetime: Lifetime::Transaction,
        }
    }
}

pub struct Connection<'a> {
    wire: &'a mut Wire,
    session: Session,
    backend: &'a dyn Backend,
    token_name: &'a str,
    statements: BTreeMap<String, Arc<Statement>>,
    /// Also holds the cursors. A portal that fails is removed.
    portals: BTreeMap<String, Portal>,
    foreign_data_detector: ForeignDataDetector,
    /// At most two messages, which `is_last_statement` has read ahead.
    next_messages: VecDeque<Frontend>,
}

fn create_missing_portal_error(name: &str) -> Error {
    Error::new(
        INVALID_CURSOR_NAME,
        format!(
            "the portal or cursor {name:?} does not exist; without WITH HOLD, each ends with its transaction"
        ),
    )
}

impl<'a> Connection<'a> {
    pub fn new(
        wire: &'a mut Wire,
        session: Session,
        backend: &'a dyn Backend,
        token_name: &'a str,
    ) -> Self {
        Self {
            wire,
            session,
            backend,
            token_name,
            statements: BTreeMap::new(),
            portals: BTreeMap::new(),
            foreign_data_detector: ForeignDataDetector::default(),
            next_messages: VecDeque::new(),
        }
    }

    pub async fn serve_messages(mut self, drain: &Drain) -> Result<()> {
        loop {
            self.send_ready().await?;
            let mut message = self.read_first_message(drain).await?;
            self.wire.is_cancelled.send_replace(false);
            let mut has_failed = false;
            loop {
                let is_simple_query = match message {
                    Frontend::Terminate(_) => return Ok(()),
                    Frontend::Sync(_) => break,
                    Frontend::Query(_) => !has_failed,
                    _ => false,
                };
                if !has_failed && let Err(error) = self.handle_message(message).await {
                    has_failed = true;
                    self.report_error(error).await?;
                }
                if is_simple_query {
                    break;
                }
                self.wire.flush_if_full().await?;
                message = match self.next_messages.pop_front() {
                    Some(message) => message,
                    None => self.wire.read_message(MAX_MESSAGE_BYTES).await?,
                };
            }
            if self.session.has_implicit_transaction()
                && let Err(error) = self.end_transaction(true).await
            {
                self.report_error(error).await?;
            }
        }
    }

    /// Fails if the connection must close.
    async fn report_error(&mut self, error: Error) -> Result<()> {
        if error.is_fatal() {
            return Err(error);
        }
        self.session.record_failure();
        self.wire.queue_message(error.to_response("ERROR"))?;
        self.wire.flush().await
    }

    /// Whether Sync follows the current message, or follows the Execute of `described_portal`.
    /// A client gets no reply before its Sync or Flush, so it does not wait for one meanwhile.
    async fn is_last_statement(&mut self, described_portal: Option<&str>) -> Result<bool> {
        for index in 0..2 {
            if self.next_messages.len() == index {
                let message = self.wire.read_message(MAX_MESSAGE_BYTES).await?;
                self.next_messages.push_back(message);
            }
            match &self.next_messages[index] {
                Frontend::Sync(_) => return Ok(true),
                Frontend::Execute(execute)
                    if described_portal == Some(execute.name.as_deref().unwrap_or_default()) => {}
                _ => break,
            }
        }
        Ok(false)
    }

    fn may_begin_implicitly(&self, portal: &Portal) -> bool {
        use Command::*;
        self.session.get_status() == TransactionStatus::Idle
            && !portal.has_run
            && !matches!(
                portal.statement.command,
                Empty | Begin | Commit | Rollback | DiscardAll
            )
    }

    async fn end_transaction(&mut self, is_commit: bool) -> Result<()> {
        let is_commit = is_commit && self.session.check_not_failed().is_ok();
        self.close_portals(is_commit);
        self.session.end_transaction(is_commit).await
    }

    /// Closes those that end with the transaction.
    fn close_portals(&mut self, is_commit: bool) {
        self.portals.retain(|_, portal| {
            if is_commit && portal.lifetime == Lifetime::SessionAfterCommit {
                portal.lifetime = Lifetime::Session;
            }
            portal.lifetime == Lifetime::Session
        });
    }

    async fn read_first_message(&mut self, drain: &Drain) -> Result<Frontend> {
        let idle_timeout = match self.session.get_status() {
            TransactionStatus::Idle => Duration::ZERO,
            _ if self.portals.keys().all(String::is_empty) => DRAIN_IDLE_TIMEOUT,
            _ => Duration::MAX,
        };
        let shutdown = async {
            drain.has_started.cancelled().await;
            tokio::time::sleep(idle_timeout).await;
        };
        tokio::select! {
            biased;
            message = self.wire.read_message(MAX_MESSAGE_BYTES) => message,
            () = shutdown => Err(Error::new(ADMIN_SHUTDOWN, STOPPING_MESSAGE)),
        }
    }

    async fn send_ready(&mut self) -> Result<()> {
        let status = self.session.get_status();
        self.session.record_idle();
        if status == TransactionStatus::Idle {
            self.close_portals(true);
        }
        for (name, value) in self.session.settings.take_unreported() {
            self.wire
                .queue_message(ParameterStatus::new(name.to_owned(), value))?;
        }
        self.wire.queue_message(ReadyForQuery::new(status))?;
        self.wire.flush().await
    }

    async fn handle_message(&mut self, message: Frontend) -> Result<()> {
        match message {
            Frontend::Query(query) => self.run_script(&query.query).await,
            Frontend::Parse(parse) => contain_panic(|| self.prepare_statement(parse)),
            Frontend::Bind(bind) => contain_panic(|| self.bind_portal(bind)),
            Frontend::Describe(describe) if describe.target_type == TARGET_TYPE_BYTE_STATEMENT => {
                self.describe_statement(describe.name).await
            }
            Frontend::Describe(describe) => {
                let (name, mut portal) = self.take_portal(describe.name)?;
                if self.may_begin_implicitly(&portal)
                    && !self.is_last_statement(Some(&name)).await?
                {
                    self.session.begin_implicit_transaction().await?;
                }
                let schema = self.describe_portal(&mut portal).await?;
                queue_description(self.wire, schema.as_deref(), &portal.formats)?;
                self.insert_portal(name, portal)
            }
            Frontend::Execute(execute) => {
                let (name, mut portal) = self.take_portal(execute.name)?;
                if self.may_begin_implicitly(&portal) && !self.is_last_statement(None).await? {
                    self.session.begin_implicit_transaction().await?;
                }
                let max_row_count = if execute.max_rows > 0 {
                    execute.max_rows as usize
                } else {
                    usize::MAX
                };
                self.execute_portal(&mut portal, max_row_count).await?;
                self.insert_portal(name, portal)
            }
            Frontend::Close(close) => {
                let name = close.name.unwrap_or_default();
                match close.target_type {
                    TARGET_TYPE_BYTE_STATEMENT => drop(self.statements.remove(&name)),
                    _ => drop(self.portals.remove(&name)),
                }
                self.wire.queue_message(CloseComplete::new())
            }
            Frontend::Flush(_) => self.wire.flush().await,
            _ => Err(Error::new(
                CONNECTION_FAILURE,
                "expected a message of the simple or extended query protocol",
            )),
        }
    }

    /// Charges the tokens of `sql`, of which a rewrite holds two copies.
    fn reserve_tokens(&self, sql: &str) -> Result<Option<Box<dyn Any + Send>>> {
        if sql.len() < MIN_CHARGED_SQL_BYTES {
            return Ok(None);
        }
        let size_bytes = 2 * size_of::<Token>() * iterate_tokens(sql).count();
        Ok(Some(
            (self.backend).reserve_memory(self.token_name, size_bytes as u64)?,
        ))
    }

    async fn run_script(&mut self, sql: &str) -> Result<()> {
        let mut commands = contain_panic(|| {
            let _charge = self.reserve_tokens(sql)?;
            self.foreign_data_detector.check_query(sql)?;
            Result::<Vec<_>>::from_iter(
                (tokenize_sql(sql).split(|token| token.is(";")))
                    .filter(|tokens| !tokens.is_empty())
                    .map(Command::parse),
            )
        })?;
        if commands.is_empty() {
            commands.push(Command::Empty);
        }
        let is_script = commands.len() > 1;
        for command in commands {
            let mut portal = Portal::from_command(command);
            if is_script && self.may_begin_implicitly(&portal) {
                self.session.begin_implicit_transaction().await?;
            }
            if let Some(schema) = self.describe_portal(&mut portal).await? {
                queue_description(self.wire, Some(&schema), &portal.formats)?;
            }
            self.execute_portal(&mut portal, usize::MAX).await?;
            self.wire.flush_if_full().await?;
        }
        Ok(())
    }

    fn prepare_statement(&mut self, parse: Parse) -> Result<()> {
        let name = parse.name.unwrap_or_default();
        self.statements.remove(&name);
        let _charge = self.reserve_tokens(&parse.query)?;
        let tokens = tokenize_sql(&parse.query);
        let sum_bytes = || {
            self.statements
                .values()
                .map(|statement| statement.size_bytes)
                .sum::<usize>()
        };
        if !name.is_empty()
            && (self.statements.len() >= MAX_STATEMENT_COUNT || sum_bytes() > MAX_STATEMENT_BYTES)
        {
            let message = format!(
                "a connection can have {MAX_STATEMENT_COUNT} prepared statements, of {MAX_STATEMENT_BYTES} bytes in all"
            );
            return Err(Error::new(PROGRAM_LIMIT_EXCEEDED, message));
        }
        let end = tokens
            .iter()
            .rposition(|token| !token.is(";"))
            .map_or(0, |index| index + 1);
        if tokens[..end].iter().any(|token| token.is(";")) {
            return Err(Error::new(
                FEATURE_NOT_SUPPORTED,
                "a prepared statement cannot hold several statements",
            ));
        }
        let statement = Statement {
            command: Command::parse(&tokens[..end])?,
            size_bytes: name.len() + parse.query.len(),
            parameter_types: list_declared_types(&tokens, &parse.type_oids)?.into(),
            described_schema: OnceLock::new(),
        };
        self.statements.insert(name, Arc::new(statement));
        self.wire.queue_message(ParseComplete::new())
    }

    fn get_statement(&self, name: Option<String>) -> Result<Arc<Statement>> {
        let name = name.unwrap_or_default();
        let statement = self.statements.get(&name).cloned();
        statement.ok_or_else(|| {
            Error::new(
                INVALID_STATEMENT_NAME,
                format!("the prepared statement {name:?} does not exist"),
            )
        })
    }

    fn bind_portal(&mut self, bind: Bind) -> Result<()> {
        let statement = self.get_statement(bind.statement_name)?;
        let (types, formats) = (
            statement.parameter_types.lock().clone(),
            Formats(bind.parameter_format_codes),
        );
        if types.len() != bind.parameters.len() {
            return Err(Error::new(
                PROTOCOL_VIOLATION,
                format!(
                    "Bind has {} parameters, expected {}",
                    bind.parameters.len(),
                    types.len()
                ),
            ));
        }
        let parameters = bind
            .parameters
            .iter()
            .enumerate()
            .map(|(index, bytes)| match bytes {
                Some(bytes) => {
                    let is_binary = formats.is_binary(index);
                    Parameter::decode(types[index], bytes, is_binary)
                        .ok_or_else(|| create_value_error(index, types[index], is_binary))
                }
                None => Ok(Parameter::create_null(types[index])),
            });
        let portal = Portal::new(
            statement,
            parameters.collect::<Result<_>>()?,
            Formats(bind.result_column_format_codes),
        );
        self.insert_portal(bind.portal_name.unwrap_or_default(), portal)?;
        self.wire.queue_message(BindComplete::new())
    }

    fn insert_portal(&mut self, name: String, portal: Portal) -> Result<()> {
        if self.portals.len() >= MAX_PORTAL_COUNT && !name.is_empty() {
            return Err(Error::new(
                PROGRAM_LIMIT_EXCEEDED,
                format!("a connection can have {MAX_PORTAL_COUNT} portals and cursors"),
            ));
        }
        self.portals.insert(name, portal);
        Ok(())
    }

    fn take_portal(&mut self, name: Option<String>) -> Result<(String, Portal)> {
        let name = name.unwrap_or_default();
        self.portals
            .remove_entry(&name)
            .ok_or_else(|| create_missing_portal_error(&name))
    }

    async fn describe_statement(&mut self, name: Option<String>) -> Result<()> {
        let statement = self.get_statement(name)?;
        let mut types = statement.parameter_types.lock().clone();
        let schema = match &statement.command {
            Command::Sql(sql) => {
                self.wire
                    .run_cancellable(self.session.describe_sql(sql, &mut types))
                    .await?
            }
            command => {
                self.describe_portal(&mut Portal::from_command(command.clone()))
                    .await?
            }
        };
        let oids = types
            .iter()
            .map(|declared| declared.unwrap_or(Type::TEXT).get_oid());
        self.wire
            .queue_message(ParameterDescription::new(oids.collect()))?;
        *statement.parameter_types.lock() = types;
        statement.record_description(schema.as_ref());
        queue_description(self.wire, schema.as_deref(), &Formats::default())
    }

    async fn describe_portal(&mut self, portal: &mut Portal) -> Result<Option<SchemaRef>> {
        self.open_result(portal).await?;
        let result = match &portal.statement.command {
            Command::Fetch { cursor, .. } => self
                .portals
                .get(cursor)
                .and_then(|cursor| cursor.result.as_ref()),
            _ => portal.result.as_ref(),
        };
        let schema = result.map(|result| result.schema.clone());
        portal.statement.record_description(schema.as_ref());
        Ok(schema)
    }

    async fn run_sql(&mut self, sql: &str, parameters: &[Parameter]) -> Result<Option<OpenResult>> {
        let rows = self
            .wire
            .run_cancellable(self.session.execute_sql(sql, parameters))
            .await?;
        rows.map(OpenResult::new).transpose()
    }

    async fn open_result(&mut self, portal: &mut Portal) -> Result<()> {
        let command = &portal.statement.command;
        if !matches!(
            command,
            Command::Commit | Command::Rollback | Command::RollbackToSavepoint(_) | Command::Empty
        ) {
            self.session.check_not_failed()?;
        }
        if !std::mem::replace(&mut portal.has_run, true) {
            portal.result = match command {
                Command::Sql(sql) => self.run_sql(sql, &portal.parameters).await?,
                Command::Show(name) => Some(OpenResult::from_text(
                    name,
                    self.session.settings.get_value(name),
                )?),
                _ => None,
            };
        }
        Ok(())
    }

    async fn execute_portal(&mut self, portal: &mut Portal, max_row_count: usize) -> Result<()> {
        let is_undescribed = !portal.has_run;
        self.open_result(portal).await?;
        let tag = match (&mut portal.result, &portal.statement.command) {
            (Some(result), _) => {
                if is_undescribed && let Some(described) = portal.statement.described_schema.get() {
                    contain_panic(|| check_columns(described, &result.schema))?;
                }
                match result
                    .send_rows(self.wire, &portal.formats, max_row_count)
                    .await?
                {
                    row_count if row_count == max_row_count => {
                        return self.wire.queue_message(PortalSuspended::new());
                    }
                    row_count => format!("SELECT {row_count}"),
                }
            }
            (None, Command::Empty) => return self.wire.queue_message(EmptyQueryResponse::new()),
            (None, command) => {
                self.run_command(command, &portal.parameters, &portal.formats)
                    .await?
            }
        };
        self.wire.queue_message(CommandComplete::new(tag))
    }

    /// Finishes a command that has no result of its own, and returns its tag.
    async fn run_command(
        &mut self,
        command: &Command,
        parameters: &[Parameter],
        formats: &Formats,
    ) -> Result<String> {
        let create_rowless_error = || {
            Error::new(
                FEATURE_NOT_SUPPORTED,
                "COPY needs a statement that returns rows",
            )
        };
        let tag = match command {
            Command::Empty | Command::Sql(_) => "OK",
            Command::Unlisten => "UNLISTEN",
            Command::Copy(sql, options) => {
                let mut result = self
                    .run_sql(sql, parameters)
                    .await?
                    .ok_or_else(create_rowless_error)?;
                return Ok(format!(
                    "COPY {}",
                    result.copy_rows(self.wire, options).await?
                ));
            }
            Command::Begin => self.session.begin_transaction().await.and(Ok("BEGIN"))?,
            Command::Commit | Command::Rollback => {
                let is_commit =
                    matches!(command, Command::Commit) && self.session.check_not_failed().is_ok();
                self.end_transaction(is_commit).await?;
                if is_commit { "COMMIT" } else { "ROLLBACK" }
            }
            Command::Savepoint(name) => {
                self.session.record_savepoint(name);
                "SAVEPOINT"
            }
            Command::ReleaseSavepoint(name) => {
                self.session.release_savepoint(name);
                "RELEASE"
            }
            Command::RollbackToSavepoint(name) => {
                self.session.rollback_to_savepoint(name).await?;
                "ROLLBACK"
            }
            Command::Set {
                name,
                value,
                is_local,
            } => {
                self.session
                    .change_setting(name, value.as_deref(), *is_local)
                    .await?;
                "SET"
            }
            Command::Show(_) => "SHOW",
            Command::ResetAll => self.session.reset_settings().await.and(Ok("RESET"))?,
            Command::DiscardAll => {
                self.session.discard_state().await?;
                self.statements.clear();
                self.portals.clear();
                "DISCARD ALL"
            }
            Command::Deallocate(name) => {
                self.statements
                    .retain(|key, _| name.as_ref().is_some_and(|name| name != key));
                if name.is_some() {
                    "DEALLOCATE"
                } else {
                    "DEALLOCATE ALL"
                }
            }
            Command::Declare {
                cursor,
                sql,
                is_held,
            } => {
                let mut portal = Portal::from_command(Command::Sql(sql.clone()));
                portal.parameters = parameters.to_vec();
                if *is_held {
                    portal.lifetime = Lifetime::SessionAfterCommit;
                }
                self.open_result(&mut portal).await?;
                self.insert_portal(cursor.clone(), portal)?;
                "DECLARE CURSOR"
            }
            Command::Fetch { cursor, row_count } => {
                let (name, mut portal) = self.take_portal(Some(cursor.clone()))?;
                let result = portal
                    .result
                    .as_mut()
                    .ok_or_else(|| create_missing_portal_error(cursor))?;
                let row_count = result.fetch_rows(self.wire, formats, *row_count).await?;
                self.portals.insert(name, portal);
                return Ok(format!("FETCH {row_count}"));
            }
            Command::Close(name) => {
                self.portals
                    .retain(|key, _| name.as_ref().is_some_and(|name| name != key));
                "CLOSE CURSOR"
            }
        };
        Ok(tag.to_owned())
    }
}
