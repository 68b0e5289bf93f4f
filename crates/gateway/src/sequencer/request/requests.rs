//! Checks a client's request, and runs it in its explicit transaction or as writes of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use parking_lot::Mutex;

use super::duplicate::find_skipped_effects;
use super::explicit::ExplicitTransactions;
use super::script::{Block, create_blocks};
use super::search_path::add_search_path;
use super::session_scope::{create_missing_session_error, find_unkept_state};
use super::settings::SavedSettings;
use super::writer::Writer;
use crate::engine::{AnalyzedStatement, RowValues, ScriptStatement, StatementKind, TableReference};
use crate::sequencer::activity;
use crate::sequencer::api::{
    BatchStream, Description, IngestTarget, IngestedFiles, Outcome, RequestContext,
};
use crate::sequencer::append::Load;
use crate::sequencer::cancellation::Cancellation;
use crate::sequencer::catalog::Grant;
use crate::sequencer::commit::{CommitLog, KeyCheck, ValuesHash};
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::rows::{
    ResultSender, Spool, hash_parameters, prepare_parameters, prepare_rows,
};
use crate::sequencer::runtime::Runtime;
use crate::sequencer::session::{ConnectionLease, Session, SessionScope};
use crate::sequencer::transaction::{
    Operation, WriteRequest, analyze_within_grant, hash_operation,
};

const MAX_CACHED_SCRIPT_COUNT: usize = 1024;
const MAX_CACHED_SCRIPT_BYTES: usize = 4096;

pub struct Requests {
    runtime: Arc<Runtime>,
    log: Arc<CommitLog>,
    writer: Arc<Writer>,
    explicit: Arc<ExplicitTransactions>,
    /// The statements of recent scripts. A driver sends each twice: to prepare it, and to run it.
    scripts: Mutex<BTreeMap<String, Vec<ScriptStatement>>>,
}

impl Requests {
    pub fn new(
        runtime: &Arc<Runtime>,
        log: &Arc<CommitLog>,
        writer: &Arc<Writer>,
        explicit: &Arc<ExplicitTransactions>,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime: runtime.clone(),
            log: log.clone(),
            writer: writer.clone(),
            explicit: explicit.clone(),
            scripts: Mutex::default(),
        })
    }

    pub fn get_grant(&self, context: &RequestContext) -> Grant {
        Grant::new(context.principal.as_ref(), &self.log.protected.catalog)
            .with_catalog_access(context.may_read_catalog)
    }

    pub async fn ingest(
        &self,
        context: &RequestContext,
        target: IngestTarget,
        schema: SchemaRef,
        batches: BatchStream,
        files: Option<IngestedFiles>,
    ) -> Result<Outcome> {
        self.runtime.check_writable()?;
        let table = create_table_reference(&target)?;
        let mut spool = Spool::new(&self.runtime.spool_space, schema);
        // A transaction's key arrives only with its commit.
        if context.idempotency_key.is_some() || context.transaction_id.is_some() {
            spool.start_hashing();
        }
        let upload = spool.extend(prepare_rows(batches));
        activity::get_cancellation().run(upload).await??;
        let load = Load {
            table,
            mode: target.mode,
            is_positional: false,
            expected_schema: files.as_ref().map(|files| files.table_schema.clone()),
            rows: Arc::new(spool),
            grant: self.get_grant(context),
        };
        let session = context.session.clone();
        if let Some(id) = context.transaction_id {
            let (explicit, operations) = (self.explicit.clone(), vec![Operation::Load(load)]);
            return self
                .runtime
                .run_request(async move |cancellation| {
                    explicit
                        .run_in_transaction(id, &session, operations, &cancellation)
                        .await
                })
                .await;
        }
        let request = format!("ingest {} {}", load.table.to_sql(), load.rows.row_count());
        let key = context.idempotency_key.as_deref();
        let values_hash = match key {
            Some(key) => Some(self.hash_load(&session, key, &load).await?),
            None => None,
        };
        match self
            .log
            .keys
            .claim_for_files(key, &request, values_hash, files.map(|files| files.hash))
            .await?
        {
            KeyCheck::Duplicate(outcome) => {
                self.check_duplicate_ingest(context, &load.table, outcome)
            }
            KeyCheck::New(claim) => self.writer.commit_loads(session, vec![load], claim).await,
        }
    }

    async fn hash_load(&self, session: &Session, key: &str, load: &Load) -> Result<ValuesHash> {
        let operation = Operation::Load(load.clone());
        let values_hash = hash_operation(None, &operation)?;
        if !session.has_state() {
            return Ok(values_hash.into());
        }
        let (explicit, session, key) = (self.explicit.clone(), session.clone(), key.to_owned());
        let hash = async move {
            add_search_path(&explicit, &session, &key, &[operation], values_hash).await
        };
        self.runtime.run_task(hash).await
    }

    /// The outcome of the ingest that has committed the key of `context` for the same files.
    pub async fn find_loaded_files(
        &self,
        context: &RequestContext,
        target: &IngestTarget,
        file_hash: u64,
    ) -> Result<Option<Outcome>> {
        let Some(key) = &context.idempotency_key else {
            return Ok(None);
        };
        let table = create_table_reference(target)?;
        let outcome = self.log.keys.find_loaded_files(key, file_hash).await;
        (outcome.map(|outcome| self.check_duplicate_ingest(context, &table, outcome))).transpose()
    }

    fn check_duplicate_ingest(
        &self,
        context: &RequestContext,
        table: &TableReference,
        outcome: Outcome,
    ) -> Result<Outcome> {
        if let Some(restore) = &*self.writer.last_restore.lock()
            && let Some((sequence, version)) = outcome
                .commit_sequence
                .zip(self.writer.catalog.get_version())
            && !context.session.has_state()
            && restore.has_discarded(table, sequence, version)
        {
            return Err(SequencerError::KeyReused(format!(
                "`table restore` has discarded the ingest with this idempotency key from {}: use a new key",
                table.to_sql()
            )));
        }
        // The first attempt's session may have had another search path, and a single qualifier may name the catalog.
        let schema = (table.schema.as_deref())
            .filter(|schema| !schema.eq_ignore_ascii_case(&self.log.protected.catalog));
        (self.log.keys).check_not_discarded(None, &outcome, |restored| {
            restored.may_be(schema, &table.name)
        })?;
        Ok(outcome)
    }

    async fn split_script(
        &self,
        context: &RequestContext,
        sql: &str,
    ) -> Result<Vec<ScriptStatement>> {
        if let Some(statements) = self.scripts.lock().get(sql) {
            return Ok(statements.clone());
        }
        let script = sql.to_owned();
        let split = async move |lease: &mut ConnectionLease| Ok(lease.split(&script).await?);
        let statements = self
            .explicit
            .use_connection(context.transaction_id, &context.session, split)
            .await?;
        if sql.len() <= MAX_CACHED_SCRIPT_BYTES {
            let mut scripts = self.scripts.lock();
            if scripts.len() >= MAX_CACHED_SCRIPT_COUNT {
                scripts.clear();
            }
            scripts.insert(sql.to_owned(), statements.clone());
        }
        Ok(statements)
    }

    pub async fn execute_in_session(
        &self,
        context: &RequestContext,
        sql: &str,
        parameters: Vec<RecordBatch>,
        result_sender: ResultSender,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        let (session, statements) = (&context.session, self.split_script(context, sql).await?);
        if let Some(statement) = find_unkept_state(session.get_scope(), &statements) {
            // A session would not help a statement that writers may not run.
            return Err(match self.describe(context, &statement.sql).await {
                Err(error @ SequencerError::Denied(_)) => error,
                _ => create_missing_session_error(),
            });
        }
        // A script is not bound in advance, so any of its statements may change a temporary object.
        let changes_state = (statements.len() > 1 && session.has_state())
            || (statements.iter()).any(|statement| statement.creates_session_state);
        let execution = async {
            let keyed_statements = context.idempotency_key.as_ref().map(|_| statements.clone());
            let outcome = self
                .execute(
                    context,
                    sql,
                    statements,
                    parameters,
                    result_sender,
                    cancellation,
                )
                .await?;
            match keyed_statements.filter(|_| outcome.is_duplicate) {
                Some(statements) => self.answer_duplicate(context, statements, outcome).await,
                None => Ok(outcome),
            }
        };
        if !changes_state || session.get_scope() != SessionScope::Persistent {
            return execution.await;
        }
        let key = (context.idempotency_key.clone()).filter(|_| context.transaction_id.is_none());
        let previous_key = session.replace_state_key(key.clone());
        let result = execution.await;
        match &result {
            // A duplicate does not run, so the session has its state only from an earlier attempt.
            Ok(outcome) if outcome.is_duplicate && previous_key != key => session.close(),
            Ok(_) => {}
            Err(_) => drop(session.replace_state_key(None)),
        }
        result
    }

    /// Accounts for what `statements` have not done, because they were skipped as a duplicate.
    async fn answer_duplicate(
        &self,
        context: &RequestContext,
        statements: Vec<ScriptStatement>,
        mut outcome: Outcome,
    ) -> Result<Outcome> {
        let (session, keys) = (&context.session, &self.log.keys);
        let last = statements
            .iter()
            .rfind(|statement| statement.control_kind.is_none());
        outcome.are_rows_lost = last.is_some_and(|statement| statement.may_return_rows);
        // The caller decides for a session that has state.
        let may_lose_seed = session.get_scope() == SessionScope::Persistent
            && !session.has_state()
            && statements.iter().any(|statement| statement.may_return_rows);
        let key = context.idempotency_key.as_deref();
        if !may_lose_seed && keys.list_restored_tables(key, &outcome).is_empty() {
            return Ok(outcome);
        }
        let grant = self.get_grant(context);
        let analyze = async move |lease: &mut ConnectionLease| {
            find_skipped_effects(lease, &grant, &statements).await
        };
        let effects = self.explicit.use_connection(None, session, analyze).await?;
        keys.check_not_discarded(key, &outcome, |restored| effects.may_write(restored))?;
        if may_lose_seed && effects.sets_seed {
            session.close();
        }
        Ok(outcome)
    }

    pub async fn describe(&self, context: &RequestContext, sql: &str) -> Result<Description> {
        let grant = self.get_grant(context);
        grant.check_text(sql)?;
        let empty_schema = Arc::new(Schema::empty());
        let unbound = Description {
            parameter_schema: empty_schema.clone(),
            result_schema: empty_schema,
            is_query: false,
            may_write: true,
            returns_rows: false,
        };
        let Ok([statement]) = <[_; 1]>::try_from(self.split_script(context, sql).await?) else {
            return Ok(unbound);
        };
        // Binding would add only errors, which the execution reports. There they fail a transaction.
        let values = statement.row_insert.map(|insert| insert.values);
        if let (Some(RowValues::Literals(_)), None) = (values, context.transaction_id) {
            return Ok(unbound);
        }
        let analyze = async move |lease: &mut ConnectionLease| {
            analyze_within_grant(&mut **lease, &grant, &statement.sql).await
        };
        let result = self
            .explicit
            .use_connection(context.transaction_id, &context.session, analyze)
            .await;
        self.log.confirm_visible_state().await?;
        let key = context.idempotency_key.as_deref();
        let AnalyzedStatement {
            analysis,
            parameter_schema,
            result_schema,
        } = match result {
            // The first attempt may have dropped or created what the statement names.
            Err(SequencerError::Invalid(_))
                if key.is_some_and(|key| self.log.keys.is_committed(key)) =>
            {
                return Ok(unbound);
            }
            result => result?,
        };
        Ok(Description {
            parameter_schema,
            result_schema,
            may_write: analysis.writes_unknown_tables
                || !analysis.written_tables.is_empty()
                || analysis.kind == StatementKind::Definition,
            returns_rows: analysis.returns_rows,
            is_query: analysis.kind == StatementKind::Query && !analysis.writes_database,
        })
    }

    /// Runs `statements`, which are those of `sql`. The outcome is not yet confirmed.
    async fn execute(
        &self,
        context: &RequestContext,
        sql: &str,
        statements: Vec<ScriptStatement>,
        parameters: Vec<RecordBatch>,
        result_sender: ResultSender,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        let parameters = prepare_parameters(parameters)?;
        let is_keyed = context.idempotency_key.is_some() && context.transaction_id.is_none();
        let (keyed_sql, keyed_parameters) = match context.keyed_request.as_deref() {
            Some((sql, batch)) => (&**sql, std::slice::from_ref(batch)),
            None => (sql, &parameters[..]),
        };
        let values_hash = is_keyed
            .then(|| hash_parameters(keyed_parameters))
            .transpose()?;
        let parameter_row_count: usize = parameters.iter().map(RecordBatch::num_rows).sum();
        let key_request = format!("execute {parameter_row_count} {keyed_sql}");
        let inherited_path_count = (statements.iter())
            .filter(|statement| statement.control_kind.is_none())
            .take_while(|statement| !statement.sets_search_path)
            .count();
        let sets_state = (statements.iter()).any(|statement| statement.creates_session_state);
        let mut blocks = create_blocks(&self.get_grant(context), sql, statements, parameters)?;
        if let [block] = &mut blocks[..]
            && !block.is_explicit
            && let [Operation::Statement(statement)] = &mut block.operations[..]
        {
            statement.result_sender = Some(result_sender);
        }
        let session = &context.session;
        if let Some(id) = context.transaction_id {
            if blocks.iter().any(|block| block.is_explicit) {
                return Err(SequencerError::Invalid(
                    "BEGIN needs autocommit on: with autocommit off, use the driver's commit and rollback".to_owned(),
                ));
            }
            return self
                .explicit
                .run_in_transaction(id, session, blocks.remove(0).operations, cancellation)
                .await;
        }
        blocks.retain(|block| !block.operations.is_empty());
        let key = context.idempotency_key.as_deref();
        if key.is_some() && blocks.len() > 1 {
            return Err(SequencerError::Invalid(format!(
                "the script has {} transactions, but an idempotency key covers only one: send each in its own request; `pagelayer sql` always adds a key, for its retries",
                blocks.len()
            )));
        }
        let mut total = Outcome::default();
        let has_several_blocks = blocks.len() > 1;
        for (index, block) in blocks.into_iter().enumerate() {
            let Block {
                operations,
                ends_with_rollback,
                ..
            } = block;
            // An earlier transaction of the script stays committed. One that changes only the session
            // has no commit sequence.
            let has_committed = total.commit_sequence.is_some();
            let may_keep_state = index > 0 && session.get_scope() == SessionScope::Persistent;
            let convert_error = |error: SequencerError| {
                if has_committed || (may_keep_state && session.has_state()) {
                    error.with_unknown_outcome()
                } else {
                    error
                }
            };
            if ends_with_rollback {
                let dry_run = self.run_and_roll_back(session, operations, sets_state, cancellation);
                total.rows = dry_run.await.map_err(convert_error)?.rows;
                continue;
            }
            let values_hash = match key.zip(values_hash) {
                Some((key, hash)) => Some(
                    add_search_path(
                        &self.explicit,
                        session,
                        key,
                        &operations[..inherited_path_count],
                        hash,
                    )
                    .await?,
                ),
                None => None,
            };
            let claim = match cancellation
                .run(self.log.keys.claim(key, &key_request, values_hash))
                .await
                .map_err(convert_error)?
            {
                Ok(KeyCheck::Duplicate(outcome)) => return Ok(outcome),
                Ok(KeyCheck::New(claim)) => Ok(claim),
                Err(error) => Err(error),
            };
            let request = WriteRequest {
                operations,
                claim,
                cancellation: cancellation.clone(),
            };
            let result = self.writer.commit_statements(session, request).await;
            total.append(result.map_err(convert_error)?);
        }
        // The commit sequence may be older than the state that a later transaction has read.
        if has_several_blocks && total.commit_sequence.is_some() {
            let result = self.log.confirm_visible_state().await;
            result.map_err(SequencerError::with_unknown_outcome)?;
        }
        Ok(total)
    }

    /// If `operations` fail, also undoes their settings and variables, which a rollback keeps.
    async fn run_and_roll_back(
        &self,
        session: &Session,
        operations: Vec<Operation>,
        sets_state: bool,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        let (explicit, mut saved_settings) = (&self.explicit, None);
        if sets_state && session.get_scope() == SessionScope::Persistent {
            let save = async |lease: &mut ConnectionLease| SavedSettings::save(&mut **lease).await;
            saved_settings = Some(explicit.use_connection(None, session, save).await?);
        }
        let run = async {
            let id = explicit.begin_transaction()?;
            let result = (explicit.run_in_transaction(id, session, operations, cancellation)).await;
            explicit.rollback_transaction(id).await;
            result
        };
        let result = run.await;
        if let Some(settings) = saved_settings.filter(|_| session.has_state()) {
            let has_failed = result.is_err();
            let finish = async move |lease: &mut ConnectionLease| {
                if has_failed {
                    settings.restore(&mut **lease).await?;
                }
                settings.discard(&mut **lease).await
            };
            if explicit
                .use_connection(None, session, finish)
                .await
                .is_err()
            {
                session.close();
            }
        }
        result
    }
}

fn create_table_reference(target: &IngestTarget) -> Result<TableReference> {
    let mut table = TableReference {
        catalog: target.catalog.clone().filter(|name| !name.is_empty()),
        schema: target.schema.clone().filter(|name| !name.is_empty()),
        name: target.table.clone(),
    };
    if target.is_temporary {
        if let Some(catalog) = table
            .catalog
            .filter(|name| !name.eq_ignore_ascii_case("temp"))
        {
            return Err(SequencerError::Invalid(format!(
                "a temporary table cannot be in catalog {catalog:?}: leave the catalog unset"
            )));
        }
        table.catalog = Some("temp".to_owned());
        table.schema.get_or_insert_with(|| "main".to_owned());
    }
    Ok(table)
}
