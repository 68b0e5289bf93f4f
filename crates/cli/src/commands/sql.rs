//! `pagelayer sql`.

use std::time::Duration;

use anyhow::anyhow;
use arrow::array::RecordBatch;
use arrow_flight::FlightDescriptor;
use arrow_flight::decode::FlightRecordBatchStream;
use arrow_flight::error::FlightError;
use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::sql::{CommandStatementQuery, ProstMessageExt};
use axum::body::Body;
use axum::http::HeaderValue;
use comfy_table::LineStyle;
use comfy_table::presets::ASCII_FULL_CONDENSED;
use futures::TryStreamExt;
use pagelayer_gateway::{NO_SESSION, SESSION_HEADER};
use pagelayer_rpc::http::{COMMIT_SEQUENCE_HEADER, STATEMENT_TIMEOUT_HEADER};
use pagelayer_values::{json, text};
use prost::Message;
use tonic::{Code, Status};

use crate::context::CommandContext;
use crate::gateway_connection::{AttemptError, GatewayConnection, run_with_retries};
use crate::output::print_line;
use crate::retry::Refusal;

#[derive(clap::Args)]
pub struct Options {
    /// The SQL, or `-` to read it from standard input. Several statements run as one transaction,
    /// unless they have their own BEGIN and COMMIT.
    #[arg(allow_hyphen_values = true)]
    statement: String,
    /// Apply the statement only once for this key, however often the command runs within the
    /// gateway's --idempotency-key-retention.
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// Cancel the statement after this time, such as 30s [default: the token's timeout].
    #[arg(long, value_name = "DURATION", value_parser = pagelayer_core::parse_duration)]
    statement_timeout: Option<Duration>,
}

pub struct StatementResult {
    batches: Vec<RecordBatch>,
    row_count: Option<i64>,
    pub commit_sequence: Option<u64>,
}

pub async fn run(context: &CommandContext, options: Options) -> anyhow::Result<()> {
    let sql = if options.statement == "-" {
        std::io::read_to_string(std::io::stdin())?
    } else {
        options.statement
    };
    let result = execute_with_timeout(
        context,
        &sql,
        options.idempotency_key.as_deref(),
        options.statement_timeout,
    )
    .await?;
    let output = if context.is_json {
        format_json(&result)
    } else {
        format_text(&result)
    };
    (output.and_then(|text| print_line(&text))).map_err(|error| match result.commit_sequence {
        Some(sequence) => error.context(format!(
            "the write committed at sequence {sequence}, but its rows cannot be printed"
        )),
        None => error,
    })
}

impl StatementResult {
    /// The rows as text, with `NULL` for a missing value.
    pub fn format_rows(&self) -> anyhow::Result<Vec<Vec<String>>> {
        let mut rows = Vec::new();
        for batch in &self.batches {
            text::check_schema(batch.schema_ref())?;
            for row_index in 0..batch.num_rows() {
                let cells = text::format_row(batch, row_index)?.into_iter();
                rows.push(Vec::from_iter(
                    cells.map(|cell| cell.unwrap_or_else(|| "NULL".to_owned())),
                ));
            }
        }
        Ok(rows)
    }
}

pub async fn execute_with_retries(
    context: &CommandContext,
    sql: &str,
    idempotency_key: Option<&str>,
) -> anyhow::Result<StatementResult> {
    execute_with_timeout(context, sql, idempotency_key, None).await
}

async fn execute_with_timeout(
    context: &CommandContext,
    sql: &str,
    idempotency_key: Option<&str>,
    timeout: Option<Duration>,
) -> anyhow::Result<StatementResult> {
    let timeout_header = timeout
        .map(|timeout| HeaderValue::try_from(format!("{}ms", timeout.as_millis())))
        .transpose()?;
    let attempt = async |connection| {
        execute_statement(connection, sql, timeout_header.clone())
            .await
            .map_err(classify_error)
    };
    run_with_retries(
        context,
        |gateway| &gateway.flight_uri,
        idempotency_key,
        attempt,
    )
    .await
}

async fn execute_statement(
    connection: GatewayConnection,
    sql: &str,
    timeout_header: Option<HeaderValue>,
) -> Result<StatementResult, Status> {
    let service = tower::service_fn(move |mut request: axum::http::Request<tonic::body::Body>| {
        let no_session = HeaderValue::from_static(NO_SESSION);
        request.headers_mut().insert(SESSION_HEADER, no_session);
        if let Some(value) = timeout_header.clone() {
            request
                .headers_mut()
                .insert(STATEMENT_TIMEOUT_HEADER, value);
        }
        connection.clone().send(request.map(Body::new))
    });
    let mut client = FlightServiceClient::new(service).max_decoding_message_size(usize::MAX);
    let command = CommandStatementQuery {
        query: sql.to_owned(),
        transaction_id: None,
    };
    let (metadata, info, _) = client
        .get_flight_info(FlightDescriptor::new_cmd(command.as_any().encode_to_vec()))
        .await?
        .into_parts();
    let mut batches = Vec::new();
    for ticket in info
        .endpoint
        .into_iter()
        .filter_map(|endpoint| endpoint.ticket)
    {
        let mut stream = FlightRecordBatchStream::new_from_flight_data(
            client
                .do_get(ticket)
                .await?
                .into_inner()
                .map_err(FlightError::from),
        );
        while let Some(batch) = stream.try_next().await? {
            batches.push(batch);
        }
        batches.extend(stream.schema().cloned().map(RecordBatch::new_empty));
    }
    let commit_sequence = metadata
        .get(COMMIT_SEQUENCE_HEADER)
        .and_then(|value| value.to_str().ok()?.parse().ok());
    Ok(StatementResult {
        batches,
        row_count: (info.total_records >= 0).then_some(info.total_records),
        commit_sequence,
    })
}

fn classify_error(status: Status) -> AttemptError {
    let is_transport_error = std::error::Error::source(&status).is_some();
    let error = anyhow!("{}", status.message());
    if is_transport_error {
        return AttemptError::NoReply(error);
    }
    let is_retryable = matches!(status.code(), Code::Unavailable | Code::Aborted);
    AttemptError::Refused(
        error,
        Refusal::new(status.metadata().as_ref(), is_retryable),
    )
}

fn format_json(result: &StatementResult) -> anyhow::Result<String> {
    // The rows stay text, so that wide integers and decimals keep every digit.
    let mut chunks = Vec::new();
    for batch in &result.batches {
        json::check_schema(batch.schema_ref())?;
        if batch.num_rows() > 0 {
            chunks.push(json::format_rows(batch)?);
        }
    }
    let rows = chunks.join(",");
    let (row_count, commit_sequence) = (
        serde_json::json!(result.row_count),
        serde_json::json!(result.commit_sequence),
    );
    Ok(format!(
        r#"{{"rows":[{rows}],"row_count":{row_count},"commit_sequence":{commit_sequence}}}"#
    ))
}

fn format_text(result: &StatementResult) -> anyhow::Result<String> {
    let mut lines = Vec::new();
    if let Some(batch) = result.batches.first() {
        let mut table = comfy_table::Table::new();
        table
            .load_style(ASCII_FULL_CONDENSED.header_separator(LineStyle::new('+', '-', '+', '+')))
            .set_header(batch.schema_ref().fields().iter().map(|field| field.name()))
            .add_rows(result.format_rows()?);
        lines.push(table.to_string());
    }
    if let Some(commit_sequence) = result.commit_sequence {
        let changed_rows = result
            .row_count
            .filter(|count| *count > 0)
            .map(|count| format!(", {count} row(s) changed"));
        lines.push(format!(
            "committed at sequence {commit_sequence}{}",
            changed_rows.unwrap_or_default()
        ));
    }
    Ok(if lines.is_empty() {
        "OK".to_owned()
    } else {
        lines.join("\n")
    })
}
