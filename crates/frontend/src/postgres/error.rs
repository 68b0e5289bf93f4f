//! Errors with PostgreSQL's SQLSTATE codes.

use std::io;

use arrow::error::ArrowError;
use pgwire::error::PgWireError;
use pgwire::messages::response::ErrorResponse;

use crate::RequestError;

pub const CONNECTION_FAILURE: &str = "08006";
pub const PROTOCOL_VIOLATION: &str = "08P01";
pub const FEATURE_NOT_SUPPORTED: &str = "0A000";
pub const DATA_EXCEPTION: &str = "22000";
pub const NUMERIC_VALUE_OUT_OF_RANGE: &str = "22003";
pub const INVALID_PARAMETER_VALUE: &str = "22023";
pub const ACTIVE_TRANSACTION: &str = "25001";
pub const INVALID_SAVEPOINT: &str = "3B001";
pub const NO_ACTIVE_TRANSACTION: &str = "25P01";
pub const IN_FAILED_TRANSACTION: &str = "25P02";
pub const INVALID_STATEMENT_NAME: &str = "26000";
pub const INVALID_AUTHORIZATION: &str = "28000";
pub const INVALID_PASSWORD: &str = "28P01";
pub const INVALID_CURSOR_NAME: &str = "34000";
pub const INVALID_CATALOG_NAME: &str = "3D000";
pub const INDETERMINATE_DATATYPE: &str = "42P18";
pub const SYNTAX_ERROR: &str = "42601";
pub const UNDEFINED_TABLE: &str = "42P01";
pub const PROGRAM_LIMIT_EXCEEDED: &str = "54000";
pub const QUERY_CANCELED: &str = "57014";
const INVALID_TEXT_REPRESENTATION: &str = "22P02";
const BINDER_ERROR: &str = "42000";
const UNDEFINED_FUNCTION: &str = "42883";
pub const ADMIN_SHUTDOWN: &str = "57P01";
const INTERNAL_ERROR: &str = "XX000";
const IDLE_SESSION_TIMEOUT: &str = "57P05";

/// The start of a DuckDB message, and its code. The first match applies.
const MESSAGE_CODES: [(&str, &str); 16] = [
    ("Parser Error", SYNTAX_ERROR),
    ("Catalog Error: Table Function", UNDEFINED_FUNCTION),
    ("Catalog Error: Table", UNDEFINED_TABLE),
    // From a cast to regclass.
    ("Invalid Input Error: relation \"", UNDEFINED_TABLE),
    ("Catalog Error: Scalar Function", UNDEFINED_FUNCTION),
    ("Catalog Error: Schema", "3F000"),
    ("Catalog Error", "42704"),
    ("Binder Error: Referenced column", "42703"),
    ("Binder Error: No function matches", UNDEFINED_FUNCTION),
    ("Binder Error", BINDER_ERROR),
    ("Conversion Error", INVALID_TEXT_REPRESENTATION),
    ("Out of Range Error", NUMERIC_VALUE_OUT_OF_RANGE),
    ("Invalid Input Error: Division by zero", "22012"),
    ("Constraint Error", "23000"),
    ("Permission Error", "42501"),
    ("Not implemented Error", FEATURE_NOT_SUPPORTED),
];

#[derive(Debug)]
pub struct Error {
    pub code: &'static str,
    pub message: String,
    /// The function that reports this error in PostgreSQL, if drivers check it.
    pub routine: Option<&'static str>,
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    pub fn new(code: &'static str, message: impl ToString) -> Self {
        let message = message.to_string();
        Self {
            code,
            message,
            routine: None,
        }
    }

    /// Whether other types of the statement's parameters could avoid it.
    pub fn is_type_mismatch(&self) -> bool {
        [
            INVALID_TEXT_REPRESENTATION,
            BINDER_ERROR,
            UNDEFINED_FUNCTION,
        ]
        .contains(&self.code)
    }

    /// Whether a product of decimals has more digits than a DECIMAL.
    pub fn is_product_overflow(&self) -> bool {
        ["Overflow in multiplication of DECIMAL", "Needed scale"]
            .iter()
            .any(|text| self.code == NUMERIC_VALUE_OUT_OF_RANGE && self.message.contains(text))
    }

    /// Whether the connection must close.
    pub fn is_fatal(&self) -> bool {
        [CONNECTION_FAILURE, IDLE_SESSION_TIMEOUT].contains(&self.code)
    }

    pub fn to_response(&self, severity: &str) -> ErrorResponse {
        let message = &self.message[..self.message.floor_char_boundary(8000)];
        let mut fields = vec![
            (b'S', severity.to_owned()),
            (b'V', severity.to_owned()),
            (b'C', self.code.to_owned()),
            (b'M', message.replace('\0', "\\0")),
        ];
        fields.extend(self.routine.map(|routine| (b'R', routine.to_owned())));
        ErrorResponse::new(fields)
    }
}

/// For the parsing, rewriting and conversion of one connection's data: a panic fails the statement.
pub fn contain_panic<T>(function: impl FnOnce() -> Result<T>) -> Result<T> {
    pagelayer_core::panics::contain_panic(function)
        .map_err(|panic| Error::new(INTERNAL_ERROR, panic))?
}

fn get_sqlstate(error: &RequestError) -> &'static str {
    match error {
        RequestError::OutcomeUnknown(_)
        | RequestError::GatewayLost(_)
        | RequestError::KeyExpired(_)
        | RequestError::Unavailable(_)
        | RequestError::Halted(_)
        | RequestError::ResultLost(_) => "58000",
        RequestError::Conflict(_) => "40001",
        RequestError::SessionLost => IDLE_SESSION_TIMEOUT,
        RequestError::ReadOnly(_) => "25006",
        RequestError::Denied(_) => "42501",
        RequestError::Unauthenticated(_) => INVALID_AUTHORIZATION,
        RequestError::ResourceExhausted(_) => "53000",
        RequestError::Cancelled(_) => QUERY_CANCELED,
        RequestError::KeyReused(_) => DATA_EXCEPTION,
        RequestError::Invalid(message) => (MESSAGE_CODES.iter())
            .find(|(prefix, _)| message.starts_with(prefix))
            .map_or(DATA_EXCEPTION, |(_, code)| code),
        RequestError::MaybeApplied(cause) | RequestError::Applied(cause) => get_sqlstate(cause),
    }
}

impl From<RequestError> for Error {
    fn from(error: RequestError) -> Self {
        Self::new(get_sqlstate(&error), error)
    }
}

impl From<ArrowError> for Error {
    fn from(error: ArrowError) -> Self {
        Self::new(DATA_EXCEPTION, error)
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::new(CONNECTION_FAILURE, error)
    }
}

impl From<PgWireError> for Error {
    fn from(error: PgWireError) -> Self {
        Self::new(CONNECTION_FAILURE, error)
    }
}
