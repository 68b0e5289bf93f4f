//! The ADBC driver's first exchange: `GetSqlInfo` for transaction support, then `DoGet`.
//!
//! If either call fails, the driver stays in autocommit mode whatever its caller asks for. So only
//! the trailers of the `DoGet`, which arrive after the answer, give it its first [`ClientState`].
//! The driver may apply them late, so the connection remembers that state too, if the `DoGet` has no
//! deadline: its answer is then lost only with the connection.

use arrow_flight::sql::{Command, CommandGetSqlInfo, SqlInfo};
use arrow_flight::{FlightData, FlightInfo};
use futures::{StreamExt, stream};
use tonic::{Code, Status};

use super::ticket::Ticket;
use super::transaction::{ClientId, ClientState};
use super::{Call, ResponseStream, catalog, encode_rows, encode_schema};

pub(super) const DRIVER_NAME: &str = "ADBC Flight SQL Driver";
/// The driver fetches every endpoint in turn, and about 1 header update in 100 is overtaken by its
/// next request. Each repetition makes it less likely that a client with a fetch timeout is refused.
const ENDPOINT_COUNT: usize = 3;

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
    let ticket = Ticket::Negotiation(ClientId(call.sequencer.generate_id()));
    let rows = catalog::run_catalog_command(call, create_command()).await?;
    Ok(FlightInfo {
        schema: encode_schema(&rows.schema)?,
        endpoint: vec![ticket.to_endpoint(); ENDPOINT_COUNT],
        ..FlightInfo::new()
    })
}

pub(super) async fn create_answer(
    call: &Call,
    client_id: ClientId,
) -> Result<ResponseStream<FlightData>, Status> {
    let rows = catalog::run_catalog_command(call, create_command()).await?;
    if !call.has_deadline {
        let epoch = call.sequencer.get_epoch();
        call.session.set_negotiated_client(epoch, client_id);
    }
    let state = ClientState::Connected(client_id);
    // tonic sends the metadata of a stream's final status as trailers.
    let trailers =
        Status::with_metadata(Code::Ok, "", call.authorization.create_announcement(state)?);
    Ok(encode_rows(rows)
        .chain(stream::iter([Err(trailers)]))
        .boxed())
}
