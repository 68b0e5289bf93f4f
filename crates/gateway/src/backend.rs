//! The sequencer as the backend of the front ends.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use pagelayer_core::{CommitSequence, Epoch};
use pagelayer_frontend::{
    Backend, BatchStream, Description, IngestTarget, KeyLifetime, KeyPin, Outcome, Reply,
    RequestContext, RequestError, Result, Session, SessionScope, TransactionId,
};
use pagelayer_rpc::Principal;

use crate::engine::TableName;
use crate::sequencer::{self, Sequencer};

pub fn convert_context(context: &RequestContext) -> Result<sequencer::RequestContext> {
    if let Some(snapshot) = &context.snapshot {
        return Err(RequestError::Invalid(format!(
            "a gateway cannot read the snapshot {snapshot:?}: send the request to a query service"
        )));
    }
    Ok(sequencer::RequestContext {
        principal: context.principal.clone(),
        may_read_catalog: context.may_read_catalog,
        session: context.get_session::<sequencer::Session>().clone(),
        transaction_id: context.transaction_id,
        idempotency_key: context.idempotency_key.clone(),
        keyed_request: context.keyed_request.clone(),
    })
}

impl Session for sequencer::Session {
    fn has_state(&self) -> bool {
        self.has_state()
    }

    fn check_usable(&self) -> Result<()> {
        self.check_usable()
    }

    fn close(&self) {
        self.close();
    }
}

#[async_trait]
impl Backend for Sequencer {
    fn create_session(&self, scope: SessionScope) -> Arc<dyn Session> {
        Arc::new(sequencer::Session::new(scope))
    }

    fn generate_id(&self) -> u64 {
        self.generate_id()
    }

    fn is_table_visible(&self, principal: &Principal, table: &TableName) -> bool {
        let context = sequencer::RequestContext {
            principal: Some(principal.clone()),
            ..Default::default()
        };
        self.get_grant(&context).check_tables([table]).is_ok()
    }

    async fn describe(&self, context: &RequestContext, sql: &str) -> Result<Description> {
        self.describe(&convert_context(context)?, sql).await
    }

    async fn execute(
        &self,
        context: &RequestContext,
        sql: &str,
        parameters: Vec<RecordBatch>,
    ) -> Result<Reply> {
        let context = convert_context(context)?;
        Ok(Reply {
            outcome: self.execute(&context, sql, parameters).await?,
            snapshot_id: None,
            execution: None,
        })
    }

    async fn begin_transaction(&self, _: &RequestContext) -> Result<TransactionId> {
        self.begin_transaction().await
    }

    async fn commit_transaction(
        &self,
        context: &RequestContext,
        transaction_id: TransactionId,
    ) -> Result<Option<CommitSequence>> {
        self.commit_transaction(transaction_id, context.idempotency_key.clone())
            .await
    }

    async fn rollback_transaction(
        &self,
        _: &RequestContext,
        transaction_id: TransactionId,
    ) -> Result<()> {
        self.rollback_transaction(transaction_id).await
    }

    fn start_request(&self, transaction_id: TransactionId) {
        self.start_request(transaction_id);
    }

    async fn finish_request(&self, transaction_id: TransactionId, error: Option<RequestError>) {
        self.finish_request(transaction_id, error).await;
    }

    fn is_read_only(&self) -> bool {
        false
    }

    async fn ingest(
        &self,
        context: &RequestContext,
        target: IngestTarget,
        schema: SchemaRef,
        batches: BatchStream,
    ) -> Result<Outcome> {
        self.ingest(&convert_context(context)?, target, schema, batches)
            .await
    }

    fn get_epoch(&self) -> Epoch {
        self.get_epoch()
    }

    async fn record_key(&self, key: String, lifetime: KeyLifetime) -> Result<()> {
        self.record_key(key, lifetime).await
    }

    fn has_session_key(&self, key: &str) -> bool {
        self.has_session_key(key)
    }

    fn release_session_key(&self, key: &str) {
        self.release_session_key(key);
    }

    fn generate_session_id(&self) -> u64 {
        let id = self.generate_id();
        (self.get_fact_loss()).map_or(id, |loss| loss.tag_session_id(id))
    }

    fn may_lack_session_keys(&self, session_id: u64) -> bool {
        (self.get_fact_loss()).is_some_and(|loss| loss.tag_session_id(session_id) != session_id)
    }

    fn get_fence_prefix(&self) -> Option<String> {
        let loss = self.get_fact_loss()?;
        (self.has_key(&loss.format_key())).then(|| loss.format_fence_prefix())
    }

    fn pin_key(&self, key: &str, age: Duration) -> Result<KeyPin> {
        self.pin_key(key, age)
    }

    async fn is_key_unused(&self, context: &RequestContext, key: &str) -> Result<bool> {
        self.is_key_unused(context.get_session(), key).await
    }

    fn has_key(&self, key: &str) -> bool {
        self.has_key(key)
    }
}
