//! The ADBC driver's first exchange: `GetSqlInfo` for transaction support, then `DoGet`.
//!
//! If either call fails, the driver stays in autocommit mode whatever its caller asks for. So only
//! the trailers of the `DoGet`, which arrive after the answer, give it its session id and its first
//! [`ClientState`].

use std::time::Duration;

use arrow_flight::sql::{Command, CommandGetSqlInfo, SqlInfo};
use arrow_flight::{FlightData, FlightInfo};
use futures::{StreamExt, stream};
use tonic::{Code, Status};

use super::ticket::Ticket;
use super::{Call, ResponseStream, catalog, encode_rows, encode_schema};
use crate::session::flight_state::ClientState;
use crate::session::{SessionHandle, SessionId};

pub(super) const DRIVER_NAME: &str = "ADBC Flight SQL Driver";
/// The driver fetches every endpoint in turn, and about 1 header update in 100 is overtaken by its
/// next request. So the answer is repeated, and while the header is missing, delayed by this long.
const ENDPOINT_DELAYS_MILLISECONDS: [u64; 4] = [0, 2, 50, 1000];

fn create_command() -> Command {
    Command::CommandGetSqlInfo(CommandGetSqlInfo {
        info: vec![SqlInfo::FlightSqlServerTransaction as u32],
    })
}

pub(super) fn is_negotiation(call: &Call, command: &Command) -> bool {
    call.is_adbc && *command == create_command()
}

/// Its tickets hold no state, so any gateway can answer them.
pub(super) async fn create_flight_info(call: &Call) -> Result<FlightInfo, Status> {
    let session_id = SessionId(call.backend.generate_session_id());
    let tickets =
        (0..ENDPOINT_DELAYS_MILLISECONDS.len()).map(|endpoint_index| Ticket::Negotiation {
            session_id,
            endpoint_index,
        });
    let rows = catalog::run_catalog_command(call, create_command()).await?;
    Ok(FlightInfo {
        schema: encode_schema(&rows.schema)?,
        endpoint: tickets.map(|ticket| ticket.to_endpoint()).collect(),
        ..FlightInfo::new()
    })
}

pub(super) async fn create_answer(
    call: &Call,
    session_id: SessionId,
    endpoint_index: usize,
) -> Result<ResponseStream<FlightData>, Status> {
    let rows = catalog::run_catalog_command(call, create_command()).await?;
    if call.client.authorization.session.is_some() {
        return Ok(encode_rows(rows));
    }
    if let Some(&delay) = ENDPOINT_DELAYS_MILLISECONDS
        .get(endpoint_index)
        .filter(|delay| **delay > 0)
    {
        tokio::time::sleep(Duration::from_millis(delay)).await;
    }
    let handle = SessionHandle {
        id: session_id,
        has_state: false,
    };
    // tonic sends the metadata of a stream's final status as trailers.
    let mut trailers = Status::new(Code::Ok, "");
    call.write_announcement(trailers.metadata_mut(), ClientState::Connected, handle);
    Ok(encode_rows(rows)
        .chain(stream::iter([Err(trailers)]))
        .boxed())
}
