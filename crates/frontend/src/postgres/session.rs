//! A connection's settings and transaction, and its calls to the backend.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::SchemaRef;
use futures::TryStreamExt;
use pagelayer_engine_protocol::types::quote_string;
use pagelayer_rpc::Principal;
use pgwire::messages::response::TransactionStatus;

use super::activity::Registration;
use super::binding::{Binder, ProbeCache, fill_cast_types};
use super::catalog::{
    Action, ActionRunner, CatalogQuery, CatalogStore, SessionState, may_be_catalog_query,
};
use super::datetime_functions::translate_calls;
use super::error::*;
use super::parameters::Parameter;
use super::session_user::replace_session_user;
use super::settings::{REUSE, SNAPSHOT_ID, Settings, parse_timeout};
use super::tokens::{is_any, tokenize_sql};
use super::types::Type;
use super::zone::{convert_zone, normalize_zone};
use crate::{Backend, ClientOrigin, RequestContext, Rows, SessionScope};

/// A transaction forgets its older savepoints.
const MAX_SAVEPOINT_COUNT: usize = 256;

struct Savepoint {
    name: String,
    settings: Settings,
    replaced_settings: BTreeMap<String, String>,
}

#[derive(Default)]
struct Transaction {
    /// It ends with its script or its pipeline.
    is_implicit: bool,
    /// A statement may have created a temporary object, or set the seed.
    may_have_temporary_objects: bool,
    has_failed: bool,
    /// A statement may have changed a temporary object after a savepoint.
    has_changes: bool,
    has_savepoint: bool,
    /// The values that `SET LOCAL` replaced.
    replaced_settings: BTreeMap<String, String>,
    /// What a rollback restores.
    initial_settings: Option<Settings>,
    /// The newest is first.
    savepoints: VecDeque<Savepoint>,
}

pub struct Session {
    backend: Arc<dyn Backend>,
    principal: Principal,
    database_name: String,
    catalogs: Arc<CatalogStore>,
    registration: Registration,
    context: RequestContext,
    probes: ProbeCache,
    pub settings: Settings,
    default_settings: Settings,
    transaction: Transaction,
}

impl Session {
    pub fn new(
        backend: Arc<dyn Backend>,
        principal: Principal,
        database_name: String,
        catalogs: Arc<CatalogStore>,
        registration: Registration,
        origin: ClientOrigin,
    ) -> Self {
        let context = RequestContext {
            may_read_catalog: false,
            origin,
            principal: Some(principal.clone()),
            session: backend.create_session(SessionScope::Persistent),
            transaction_id: None,
            idempotency_key: None,
            snapshot: None,
            may_reuse: true,
            input_tables: Vec::new(),
            keyed_request: None,
        };
        Self {
            backend,
            principal,
            database_name,
            catalogs,
            registration,
            context,
            probes: ProbeCache::default(),
            settings: Settings::new(),
            default_settings: Settings::new(),
            transaction: Transaction::default(),
        }
    }

    pub async fn set_defaults(&mut self, settings: Vec<(String, String)>) -> Result<()> {
        for (name, value) in settings {
            self.change_setting(&name, Some(&value), false).await?;
        }
        self.default_settings = self.settings.clone();
        Ok(())
    }

    /// `name` is in lowercase. Without a value, it restores the value of the connection's start.
    pub async fn change_setting(
        &mut self,
        name: &str,
        value: Option<&str>,
        is_local: bool,
    ) -> Result<()> {
        let value = value
            .unwrap_or(self.default_settings.get_value(name))
            .to_owned();
        let value = if name == "timezone" {
            normalize_zone(value)
        } else {
            value
        };
        let is_changed = contain_panic(|| self.settings.check_change(name, &value))?;
        if !is_local {
            self.transaction.replaced_settings.remove(name);
        }
        if !is_changed || (is_local && self.context.transaction_id.is_none()) {
            return Ok(());
        }
        match name {
            "statement_timeout" => {
                let timeouts = parse_timeout(&value)?
                    .into_iter()
                    .chain(self.principal.statement_timeout);
                self.context.principal = Some(Principal {
                    statement_timeout: timeouts.min(),
                    ..self.principal.clone()
                });
            }
            "timezone" => {
                self.forward_setting(name, &contain_panic(|| convert_zone(&value))?)
                    .await?
            }
            "snapshot" => {
                self.release_implicit_snapshot().await?;
                self.forward_setting(name, &value).await?
            }
            REUSE => self.forward_setting(name, &value).await?,
            // Tools name PostgreSQL's default schemas, which usually do not exist.
            "search_path" if self.forward_setting(name, &value).await.is_err() => {
                let remove_schemas = |names: &[&str]| {
                    let is_kept = |schema: &&str| !names.contains(&schema.trim().trim_matches('"'));
                    Vec::from_iter(value.split(',').filter(is_kept)).join(",")
                };
                let schemas = remove_schemas(&["$user", "pg_catalog"]);
                match self.forward_setting(name, &schemas).await {
                    // Class 42 has the missing and the denied objects.
                    Err(error) if error.code.starts_with("42") => {
                        let schemas = remove_schemas(&["$user", "pg_catalog", "public"]);
                        self.forward_setting(name, &schemas).await?;
                    }
                    result => result?,
                }
            }
            _ => {}
        }
        if is_local {
            let entry = self.transaction.replaced_settings.entry(name.to_owned());
            entry.or_insert(self.settings.get_value(name).to_owned());
        }
        self.settings.set_value(name, value);
        Ok(())
    }

    /// The backend's transaction keeps its first snapshot, so an implicit transaction continues in a
    /// new one. That would drop temporary objects, so with those the backend refuses the change.
    async fn release_implicit_snapshot(&mut self) -> Result<()> {
        if self.transaction.is_implicit
            && !self.transaction.may_have_temporary_objects
            && let Some(id) = self.context.transaction_id.take()
        {
            self.backend.rollback_transaction(&self.context, id).await?;
            self.begin_implicit_transaction().await?;
        }
        Ok(())
    }

    async fn forward_setting(&self, name: &str, value: &str) -> Result<()> {
        let sql = format!("SET {name} = {}", quote_string(value));
        self.backend
            .execute(&self.context, &sql, Vec::new())
            .await?;
        Ok(())
    }

    pub async fn reset_settings(&mut self) -> Result<()> {
        self.transaction.replaced_settings.clear();
        self.restore_settings(&self.default_settings.clone()).await
    }

    /// Also removes the state that only the backend has, such as variables.
    pub async fn discard_state(&mut self) -> Result<()> {
        if self.context.transaction_id.is_some() {
            return Err(Error::new(
                ACTIVE_TRANSACTION,
                "DISCARD ALL cannot run inside a transaction",
            ));
        }
        self.context.session = self.backend.create_session(SessionScope::Persistent);
        let initial_settings = Settings::new();
        for name in ["timezone", "snapshot", "search_path", REUSE] {
            let value = initial_settings.get_value(name).to_owned();
            self.settings.set_value(name, value);
        }
        self.reset_settings().await
    }

    pub fn get_status(&self) -> TransactionStatus {
        match self.context.transaction_id {
            None => TransactionStatus::Idle,
            Some(_) if self.transaction.has_failed => TransactionStatus::Error,
            Some(_) => TransactionStatus::Transaction,
        }
    }

    pub fn record_idle(&self) {
        let application_name = self.settings.get_value("application_name");
        (self.registration.entry).record_idle(self.get_status(), application_name);
    }

    pub fn record_failure(&mut self) {
        self.transaction.has_failed = self.context.transaction_id.is_some();
    }

    pub fn check_not_failed(&self) -> Result<()> {
        match self.transaction.has_failed {
            true => Err(Error::new(
                IN_FAILED_TRANSACTION,
                "a statement of this transaction has failed: run ROLLBACK",
            )),
            false => Ok(()),
        }
    }

    pub fn has_implicit_transaction(&self) -> bool {
        self.transaction.is_implicit
    }

    pub async fn begin_implicit_transaction(&mut self) -> Result<()> {
        self.begin_transaction().await?;
        self.transaction.is_implicit = true;
        Ok(())
    }

    /// In a transaction, it only makes that explicit.
    pub async fn begin_transaction(&mut self) -> Result<()> {
        if self.context.transaction_id.is_none() {
            self.context.transaction_id =
                Some(self.backend.begin_transaction(&self.context).await?);
        }
        (self.transaction.initial_settings).get_or_insert_with(|| self.settings.clone());
        self.transaction.is_implicit = false;
        Ok(())
    }

    /// A transaction writes nothing, so a commit differs from a rollback only in the settings.
    pub async fn end_transaction(&mut self, is_commit: bool) -> Result<()> {
        let transaction = std::mem::take(&mut self.transaction);
        if let Some(id) = self.context.transaction_id.take() {
            self.backend.rollback_transaction(&self.context, id).await?;
        }
        let mut settings = (transaction.initial_settings.filter(|_| !is_commit))
            .unwrap_or_else(|| self.settings.clone());
        for (name, value) in transaction
            .replaced_settings
            .into_iter()
            .filter(|_| is_commit)
        {
            settings.set_value(&name, value);
        }
        self.restore_settings(&settings).await
    }

    async fn restore_settings(&mut self, settings: &Settings) -> Result<()> {
        let mut failed_names = Vec::new();
        for name in Settings::list_changeable_names() {
            let value = settings.get_value(&name);
            if value != self.settings.get_value(&name)
                && self
                    .change_setting(&name, Some(value), false)
                    .await
                    .is_err()
            {
                failed_names.push(name);
            }
        }
        // The schemas of `search_path` may exist only in the restored snapshot.
        for name in failed_names {
            self.change_setting(&name, Some(settings.get_value(&name)), false)
                .await?;
        }
        Ok(())
    }

    pub fn record_savepoint(&mut self, name: &str) {
        let transaction = &mut self.transaction;
        transaction.has_savepoint = self.context.transaction_id.is_some();
        if transaction.has_savepoint {
            transaction.savepoints.truncate(MAX_SAVEPOINT_COUNT - 1);
            transaction.savepoints.push_front(Savepoint {
                name: name.to_owned(),
                settings: self.settings.clone(),
                replaced_settings: transaction.replaced_settings.clone(),
            });
        }
    }

    fn find_savepoint(&self, name: &str) -> Option<usize> {
        (self.transaction.savepoints.iter()).position(|savepoint| savepoint.name == name)
    }

    pub fn release_savepoint(&mut self, name: &str) {
        if let Some(index) = self.find_savepoint(name) {
            self.transaction.savepoints.drain(..=index);
        }
    }

    pub async fn rollback_to_savepoint(&mut self, name: &str) -> Result<()> {
        if !self.transaction.has_savepoint {
            return Err(Error::new(
                NO_ACTIVE_TRANSACTION,
                "no transaction with a savepoint is open",
            ));
        }
        if self.transaction.has_changes {
            return Err(Error::new(
                FEATURE_NOT_SUPPORTED,
                "a savepoint cannot undo changes to temporary objects: run ROLLBACK",
            ));
        }
        let index = self.find_savepoint(name).ok_or_else(|| {
            let message = format!(
                "the savepoint {name:?} is not among the transaction's last {MAX_SAVEPOINT_COUNT}"
            );
            Error::new(INVALID_SAVEPOINT, message)
        })?;
        self.transaction.savepoints.drain(..index);
        let savepoint = &self.transaction.savepoints[0];
        let (settings, replaced_settings) = (
            savepoint.settings.clone(),
            savepoint.replaced_settings.clone(),
        );
        self.restore_settings(&settings).await?;
        self.transaction.replaced_settings = replaced_settings;
        self.transaction.has_failed = false;
        Ok(())
    }

    /// Returns DuckDB's SQL, the context with its input tables, and the catalog query if it is one.
    async fn translate_sql<'s>(
        &self,
        sql: &'s str,
    ) -> Result<(Cow<'s, str>, RequestContext, Option<CatalogQuery>)> {
        let (tokens, mut context) = (tokenize_sql(sql), self.context.clone());
        let mut sql =
            contain_panic(|| translate_calls(&tokens))?.map_or(Cow::Borrowed(sql), Cow::Owned);
        let replace_user = |sql: Cow<'s, str>| {
            replace_session_user(&sql, &self.principal.token_name).map_or(sql, Cow::Owned)
        };
        if !may_be_catalog_query(&tokens) {
            return Ok((replace_user(sql), context, None));
        }
        let settings = self.settings.list_values();
        let state = SessionState {
            database_name: self.database_name.clone(),
            principal: self.principal.clone(),
            process_id: self.registration.entry.process_id,
            settings: (settings.map(|(name, value)| (name.to_owned(), value.to_owned()))).collect(),
            connections: self.registration.registry.clone(),
        };
        let prepare = CatalogQuery::prepare(&self.catalogs, &*self.backend, &context, &state, &sql);
        let mut catalog_query = Box::pin(prepare).await?;
        if let Some(query) = &mut catalog_query {
            sql = std::mem::take(&mut query.sql).into();
            context.input_tables = std::mem::take(&mut query.input_tables);
        } else {
            sql = replace_user(sql);
        }
        Ok((sql, context, catalog_query))
    }

    pub async fn execute_sql(
        &mut self,
        sql: &str,
        parameters: &[Parameter],
    ) -> Result<Option<Rows>> {
        self.registration.entry.record_statement(sql);
        let (translated, context, catalog_query) = self.translate_sql(sql).await?;
        if let Some(CatalogQuery {
            empty_schema: Some(schema),
            ..
        }) = catalog_query
        {
            return Ok(Some(Rows {
                schema,
                batches: Box::pin(futures::stream::empty()),
            }));
        }
        let reply = self
            .create_binder(&context)
            .execute_sql(&translated, parameters)
            .await?;
        if let Some(snapshot_id) = reply.snapshot_id {
            self.settings
                .set_value(SNAPSHOT_ID, snapshot_id.0.to_string());
        }
        let has_word = |word| tokenize_sql(sql).iter().any(|token| token.is(word));
        self.transaction.has_changes |= self.transaction.has_savepoint
            && (reply.outcome.rows.is_none() || has_word("returning"));
        if self.transaction.is_implicit {
            let is_setting = || is_any(tokenize_sql(sql).first(), "set reset use");
            self.transaction.may_have_temporary_objects |=
                (reply.outcome.rows.is_none() && !is_setting()) || has_word("setseed");
        }
        if reply.outcome.rows.is_none() && (has_word("use") || has_word("schema")) {
            self.reload_search_path().await?;
        }
        match (reply.outcome.rows, catalog_query) {
            (Some(rows), Some(query)) => query.convert_rows(rows, self).await.map(Some),
            (rows, _) => Ok(rows),
        }
    }

    /// DuckDB's `USE`, `SET schema` and `RESET schema` change it too.
    async fn reload_search_path(&mut self) -> Result<()> {
        let sql = "SELECT system.main.current_setting('search_path')";
        // In the transaction, this query would pin the snapshot.
        let context = RequestContext {
            transaction_id: None,
            ..self.context.clone()
        };
        let reply = self.backend.execute(&context, sql, Vec::new()).await?;
        if let Some(mut rows) = reply.outcome.rows
            && let Some(batch) = rows.batches.try_next().await?
        {
            let value = batch.column(0).as_string::<i32>().value(0);
            self.transaction.replaced_settings.remove("search_path");
            self.settings.set_value("search_path", value.to_owned());
        }
        Ok(())
    }

    /// Fills in the undeclared `types`, and returns the schema of the rows, if there are any.
    pub async fn describe_sql(
        &mut self,
        sql: &str,
        types: &mut [Option<Type>],
    ) -> Result<Option<SchemaRef>> {
        fill_cast_types(sql, types)?;
        let (sql, context, catalog_query) = self.translate_sql(sql).await?;
        if let Some(CatalogQuery {
            empty_schema: schema @ Some(_),
            ..
        }) = catalog_query
        {
            return Ok(schema);
        }
        let schema = self
            .create_binder(&context)
            .describe_sql(&sql, types)
            .await?;
        Ok(match catalog_query {
            Some(query) => schema.map(|schema| query.convert_schema(&schema)),
            None => schema,
        })
    }

    fn create_binder<'a>(&'a mut self, context: &'a RequestContext) -> Binder<'a> {
        Binder {
            backend: &*self.backend,
            context,
            probes: &mut self.probes,
        }
    }
}

impl ActionRunner for Session {
    async fn run_action(
        &mut self,
        action: Action,
        arguments: &[Option<&str>],
    ) -> Result<Option<String>> {
        let create_error = || {
            Error::new(
                INVALID_PARAMETER_VALUE,
                format!("the call has invalid arguments: {arguments:?}"),
            )
        };
        match (action, arguments) {
            (Action::SetConfig, [Some(name), value, is_local]) => {
                let name = name.to_ascii_lowercase();
                self.change_setting(&name, *value, matches!(is_local, Some("true" | "t")))
                    .await?;
                Ok(Some(self.settings.get_value(&name).to_owned()))
            }
            (Action::SetConfig, _) => Err(create_error()),
            (_, [None]) => Ok(None),
            (_, [Some(process_id)]) => {
                let process_id = process_id.parse().map_err(|_| create_error())?;
                let connection =
                    (self.registration.registry).find_visible(&self.principal, process_id);
                match &connection {
                    Some(connection) if action == Action::CancelBackend => {
                        connection.cancel_statement()
                    }
                    Some(connection) => connection.termination.notify_one(),
                    None => {}
                }
                Ok(Some(connection.is_some().to_string()))
            }
            _ => Err(create_error()),
        }
    }
}
