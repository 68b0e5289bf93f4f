//! Flight SQL.
//!
//! A statement runs, and commits, inside `GetFlightInfo`: ADBC returns to its caller after that
//! call, and sends `DoGet` only to fetch rows.

mod actions;
mod catalog;
mod fetch;
mod ipc;
mod jdbc;
mod negotiation;
mod session;
mod statement;
mod ticket;
mod transaction;
mod upload;

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use arrow_flight::encode::{DictionaryHandling, FlightDataEncoderBuilder};
use arrow_flight::error::FlightError;
use arrow_flight::flight_service_server::{FlightService, FlightServiceServer};
use arrow_flight::sql::{Any, Command};
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightInfo,
    HandshakeRequest, HandshakeResponse, PollInfo, PutResult, SchemaResult, Ticket,
};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use pagelayer_core::CommitSequence;
use pagelayer_rpc::http::{
    COMMIT_SEQUENCE_HEADER, DATABASE_HEADER, IDEMPOTENCY_KEY_HEADER, UploadArrival,
};
use prost::Message;
use tonic::{Request, Response, Status, Streaming};

use crate::session::Client;
use crate::{Backend, RequestContext, Rows, TransactionId};

/// The largest gRPC message, and so the largest record batch.
pub const MAX_MESSAGE_BYTES: usize = 256 * 1024 * 1024;
/// A command with bound parameters can exceed the message size that its client accepts.
const MAX_ECHOED_COMMAND_BYTES: usize = 64 * 1024;

/// The gateway that has the client's connection adds it to each request. Its value changes when the
/// client abandons a call.
pub const RESET_COUNT_HEADER: &str = "pagelayer-reset-count";

type ResponseStream<T> = BoxStream<'static, Result<T, Status>>;

/// The service. Each request needs a [`Backend`] and a [`Client`] in its extensions.
pub fn create_router() -> axum::Router {
    axum::Router::new().fallback_service(
        FlightServiceServer::new(Service).max_decoding_message_size(MAX_MESSAGE_BYTES),
    )
}

fn is_adbc(headers: &axum::http::HeaderMap) -> bool {
    let user_agent = headers
        .get("user-agent")
        .and_then(|value| value.to_str().ok());
    user_agent.is_some_and(|text| text.contains(negotiation::DRIVER_NAME))
}

/// What every handler needs from a request besides its message.
struct Call {
    java_client: Option<jdbc::JavaClient>,
    backend: Arc<dyn Backend>,
    client: Client,
    idempotency_key: Option<String>,
    is_adbc: bool,
    reset_count: Option<axum::http::HeaderValue>,
    /// A gateway sets the header of each request to its own database.
    database_name: Option<axum::http::HeaderValue>,
}

impl Call {
    fn split_request<T>(request: Request<T>) -> Result<(Self, T), Status> {
        let (call, message) = Self::split_unchecked_request(request)?;
        call.client.session.engine.check_usable()?;
        Ok((call, message))
    }

    /// Accepts a request whose session is lost.
    fn split_unchecked_request<T>(request: Request<T>) -> Result<(Self, T), Status> {
        let (metadata, mut extensions, message) = request.into_parts();
        // ADBC appends to a cursor's earlier values each time that the option is set.
        let idempotency_key = metadata
            .get_all(IDEMPOTENCY_KEY_HEADER)
            .iter()
            .next_back()
            .map(|key| key.to_str().map(str::to_owned))
            .transpose();
        let idempotency_key = idempotency_key.map_err(|_| {
            Status::invalid_argument("the idempotency-key header must be printable ASCII")
        })?;
        let (backend, client) = extensions
            .remove()
            .zip(extensions.remove())
            .ok_or_else(|| Status::internal("the request has no backend"))?;
        Ok((
            Self {
                java_client: jdbc::JavaClient::from_metadata(&metadata),
                backend,
                client,
                idempotency_key,
                is_adbc: is_adbc(metadata.as_ref()),
                reset_count: metadata.as_ref().get(RESET_COUNT_HEADER).cloned(),
                database_name: metadata.as_ref().get(DATABASE_HEADER).cloned(),
            },
            message,
        ))
    }

    fn create_context(
        &self,
        transaction_id: Option<TransactionId>,
    ) -> Result<RequestContext, Status> {
        let mut context = self.client.create_context(self.idempotency_key.clone());
        let transaction_id = match transaction_id {
            None => self.get_implicit_transaction()?,
            transaction_id => transaction_id,
        };
        if let Some(transaction_id) = transaction_id {
            let (transaction_id, owner) = self.find_transaction(transaction_id);
            context.transaction_id = Some(transaction_id);
            if let (Some(owner), None) = (owner, self.client.handle) {
                context.session = owner.engine.clone();
            }
        }
        Ok(context)
    }
}

fn create_invalid_status(error: impl std::fmt::Display) -> Status {
    Status::invalid_argument(error.to_string())
}

fn decode_command(bytes: &[u8]) -> Result<Command, Status> {
    Command::try_from(Any::decode(bytes).map_err(create_invalid_status)?)
        .map_err(create_invalid_status)
}

fn create_response<T>(message: T, commit_sequence: Option<CommitSequence>) -> Response<T> {
    let mut response = Response::new(message);
    if let Some(commit_sequence) = commit_sequence {
        response
            .metadata_mut()
            .insert(COMMIT_SEQUENCE_HEADER, commit_sequence.0.into());
    }
    response
}

/// The schema as an encapsulated IPC message.
fn encode_schema(schema: &SchemaRef) -> Result<bytes::Bytes, Status> {
    Ok(FlightInfo::new()
        .try_with_schema(schema)
        .map_err(create_invalid_status)?
        .schema)
}

fn encode_rows(rows: Rows) -> ResponseStream<FlightData> {
    let batches = rows
        .batches
        .map_err(|error| FlightError::from(Status::from(error)));
    let encoder = FlightDataEncoderBuilder::new()
        .with_dictionary_handling(DictionaryHandling::Resend)
        .with_schema(rows.schema);
    encoder.build(batches).map_err(Status::from).boxed()
}

struct Service;

#[tonic::async_trait]
impl FlightService for Service {
    type HandshakeStream = ResponseStream<HandshakeResponse>;
    type ListFlightsStream = ResponseStream<FlightInfo>;
    type DoGetStream = ResponseStream<FlightData>;
    type DoPutStream = ResponseStream<PutResult>;
    type DoExchangeStream = ResponseStream<FlightData>;
    type DoActionStream = ResponseStream<arrow_flight::Result>;
    type ListActionsStream = ResponseStream<ActionType>;

    /// Only opens a session: every call carries its token.
    async fn handshake(
        &self,
        request: Request<Streaming<HandshakeRequest>>,
    ) -> Result<Response<Self::HandshakeStream>, Status> {
        let (call, _) = Call::split_request(request)?;
        let mut response = Response::new(stream::iter([Ok(HandshakeResponse::default())]).boxed());
        call.offer_cookie(&mut response);
        Ok(response)
    }

    async fn list_flights(
        &self,
        _: Request<Criteria>,
    ) -> Result<Response<Self::ListFlightsStream>, Status> {
        Ok(Response::new(stream::empty().boxed()))
    }

    async fn get_flight_info(
        &self,
        request: Request<FlightDescriptor>,
    ) -> Result<Response<FlightInfo>, Status> {
        let (call, descriptor) = Call::split_request(request)?;
        let mut response = statement::get_flight_info(&call, &descriptor).await?;
        call.repeat_announcement(response.metadata_mut());
        // Arrow's C++ client, and so pyarrow, refuses a reply without a descriptor.
        let descriptor = match descriptor.cmd.len() <= MAX_ECHOED_COMMAND_BYTES {
            true => descriptor,
            false => FlightDescriptor::new_cmd(bytes::Bytes::new()),
        };
        Ok(response.map(|info| info.with_descriptor(descriptor)))
    }

    async fn poll_flight_info(
        &self,
        request: Request<FlightDescriptor>,
    ) -> Result<Response<PollInfo>, Status> {
        let response = self.get_flight_info(request).await?;
        Ok(response.map(|info| PollInfo {
            info: Some(info),
            progress: Some(1.0),
            ..PollInfo::default()
        }))
    }

    async fn get_schema(
        &self,
        request: Request<FlightDescriptor>,
    ) -> Result<Response<SchemaResult>, Status> {
        let (call, descriptor) = Call::split_request(request)?;
        let schema = statement::get_result_schema(&call, decode_command(&descriptor.cmd)?).await?;
        Ok(Response::new(SchemaResult {
            schema: encode_schema(&schema)?,
        }))
    }

    async fn do_get(
        &self,
        request: Request<Ticket>,
    ) -> Result<Response<Self::DoGetStream>, Status> {
        let (call, ticket) = Call::split_request(request)?;
        let ticket = ticket::Ticket::decode(&ticket.ticket)?;
        Ok(Response::new(ticket.fetch_rows(&call).await?))
    }

    async fn do_put(
        &self,
        mut request: Request<Streaming<FlightData>>,
    ) -> Result<Response<Self::DoPutStream>, Status> {
        let arrival = request.extensions_mut().remove::<UploadArrival>();
        let (call, messages) = Call::split_request(request)?;
        // Only the first message can name a transaction, and it may never arrive.
        let upload = async {
            drop(arrival);
            upload::handle_upload(&call, messages).await
        };
        let response = (call.run_in_transaction(call.get_announced_transaction(), upload)).await?;
        Ok(response.map(|app_metadata| stream::iter([Ok(PutResult { app_metadata })]).boxed()))
    }

    async fn do_exchange(
        &self,
        _: Request<Streaming<FlightData>>,
    ) -> Result<Response<Self::DoExchangeStream>, Status> {
        Err(Status::unimplemented(
            "DoExchange is not part of Flight SQL",
        ))
    }

    async fn do_action(
        &self,
        request: Request<Action>,
    ) -> Result<Response<Self::DoActionStream>, Status> {
        let (call, action) = Call::split_unchecked_request(request)?;
        let response = actions::run_action(&call, &action).await?;
        Ok(response
            .map(|body| stream::iter(body.map(|body| Ok(arrow_flight::Result { body }))).boxed()))
    }

    async fn list_actions(
        &self,
        _: Request<Empty>,
    ) -> Result<Response<Self::ListActionsStream>, Status> {
        let action_types = actions::ACTION_NAMES.map(|name| {
            Ok(ActionType {
                r#type: name.to_owned(),
                description: String::new(),
            })
        });
        Ok(Response::new(stream::iter(action_types).boxed()))
    }
}
