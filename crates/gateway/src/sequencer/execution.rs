//! Runs a client's SQL under its statement timeout, and replies as soon as a large result begins.

use std::pin::pin;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::{FutureExt, StreamExt, future, stream};
use tokio_util::task::AbortOnDropHandle;

use super::Sequencer;
use super::api::{Description, Outcome, RequestContext, Rows};
use super::cancellation::Cancellation;
use super::error::{Result, SequencerError};
use super::rows::ResultSender;

impl Sequencer {
    /// Runs a statement, once for each row of `parameters`, or a script. Outside a transaction its
    /// writes are durable on return. A query may still be running: its error then ends its rows, and
    /// dropping them cancels it.
    pub async fn execute(
        &self,
        context: &RequestContext,
        sql: &str,
        parameters: Vec<RecordBatch>,
    ) -> Result<Outcome> {
        let fetch_timeout = self.0.runtime.options.transaction_idle_timeout;
        let (sender, mut early_rows) =
            ResultSender::new(context.transaction_id.is_some(), fetch_timeout);
        let mut execution = Box::pin(self.clone().execute_to_end(
            context.clone(),
            sql.to_owned(),
            parameters,
            sender,
        ));
        let (Rows { schema, batches }, execution) = tokio::select! {
            biased;
            result = &mut execution => match early_rows.try_recv() {
                Ok(rows) => (rows, future::ready(result).boxed()),
                Err(_) => return result,
            },
            Ok(rows) = &mut early_rows => (rows, execution.boxed()),
        };
        let execution = AbortOnDropHandle::new(tokio::spawn(execution));
        self.run_call(self.0.log.confirm_visible_state()).await?;
        let error = stream::once(execution).filter_map(async |result| match result {
            // A later attempt returned these rows, so the stream holds only a part of an earlier one's.
            Ok(Ok(Outcome { rows: Some(_), .. })) => Some(Err(SequencerError::Invalid(
                "the query was restarted after the client had received rows; run it again"
                    .to_owned(),
            ))),
            Ok(result) => result.err().map(Err),
            Err(error) => Some(Err(SequencerError::OutcomeUnknown(error.to_string()))),
        });
        let batches = batches.chain(error).boxed();
        Ok(Outcome {
            rows: Some(Rows { schema, batches }),
            ..Outcome::default()
        })
    }

    /// Binds `sql` without running it. A script of several statements has empty schemas.
    pub async fn describe(&self, context: &RequestContext, sql: &str) -> Result<Description> {
        let timeout =
            (context.principal.as_ref()).and_then(|principal| principal.statement_timeout);
        let (owned_context, owned_sql) = (context.clone(), sql.to_owned());
        // No interrupt ends a binding. It has no effect, so its task goes on after a cancellation.
        let binding = self.run_request(async move |parts, _| {
            parts.requests.describe(&owned_context, &owned_sql).await
        });
        let describe = async {
            let cancellation = super::activity::get_cancellation();
            cancel_after(timeout, &cancellation, cancellation.run(binding)).await?
        };
        let describe = self.0.activity.track_binding(context, sql, describe);
        self.run_call(describe).await
    }

    async fn execute_to_end(
        self,
        context: RequestContext,
        sql: String,
        parameters: Vec<RecordBatch>,
        sender: ResultSender,
    ) -> Result<Outcome> {
        let timeout =
            (context.principal.as_ref()).and_then(|principal| principal.statement_timeout);
        let (owned_context, owned_sql) = (context.clone(), sql.clone());
        let execution = self.run_request(async move |parts, cancellation| {
            let execution = parts.requests.execute_in_session(
                &owned_context,
                &owned_sql,
                parameters,
                sender,
                &cancellation,
            );
            cancel_after(timeout, &cancellation, execution).await
        });
        let execution = self.run_confirmed("execute", execution);
        self.0
            .activity
            .track_request(&context, &sql, execution)
            .await
    }
}

/// Runs `future` to its end, so that a commit that has started is reported as a success.
async fn cancel_after<T>(
    timeout: Option<Duration>,
    cancellation: &Cancellation,
    future: impl Future<Output = T>,
) -> T {
    let mut future = pin!(future);
    if let Some(timeout) = timeout {
        if let Ok(value) = tokio::time::timeout(timeout, &mut future).await {
            return value;
        }
        cancellation.cancel(SequencerError::Invalid(format!(
            "the statement was cancelled after its statement timeout of {timeout:?}, which its token or its statement-timeout header sets"
        )));
    }
    future.await
}
