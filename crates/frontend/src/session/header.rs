//! The three headers that carry a session id.

use std::fmt;

use axum::http::{HeaderMap, HeaderValue, header};
use cookie::Cookie;

use super::registry::SessionId;

/// For HTTP. Its value is `new`, or the value in the reply to that request.
pub const SESSION_HEADER: &str = "pagelayer-session";
/// With this value of [`SESSION_HEADER`], a client of either protocol expects no state to outlast
/// its request.
pub const NO_SESSION: &str = "none";
/// The name that Arrow's own session middleware uses.
const COOKIE_NAME: &str = "arrow_flight_session_id";
const TRANSACTION_SEPARATOR: &str = ";transaction=";
const SESSION_SEPARATOR: &str = ";session=";
const STATE_SUFFIX: &str = ".stateful";

/// What a client sends to name its session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SessionHandle {
    pub id: SessionId,
    /// If set, a gateway that does not hold the session refuses the request.
    pub has_state: bool,
}

impl SessionHandle {
    pub fn parse(text: &str) -> Option<Self> {
        let id = text.strip_suffix(STATE_SUFFIX);
        Some(Self {
            id: SessionId(id.unwrap_or(text).parse().ok()?),
            has_state: id.is_some(),
        })
    }

    pub fn from_cookies(headers: &HeaderMap) -> Option<Self> {
        let values = headers.get_all(header::COOKIE).iter();
        let cookie = values
            .flat_map(|value| Cookie::split_parse(value.to_str().unwrap_or_default()).flatten())
            .find(|cookie| cookie.name() == COOKIE_NAME)?;
        Self::parse(cookie.value_trimmed())
    }

    pub fn to_header(self) -> HeaderValue {
        HeaderValue::try_from(self.to_string()).expect("a handle is ASCII")
    }

    /// The `set-cookie` value that stores `handle`, or deletes the cookie.
    pub fn create_cookie(handle: Option<Self>) -> HeaderValue {
        let cookie = match handle {
            Some(handle) => format!("{COOKIE_NAME}={handle}"),
            None => format!("{COOKIE_NAME}=closed; Max-Age=0"),
        };
        HeaderValue::try_from(cookie).expect("a handle is ASCII")
    }
}

impl fmt::Display for SessionHandle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let suffix = if self.has_state { STATE_SUFFIX } else { "" };
        write!(formatter, "{}{suffix}", self.id.0)
    }
}

/// The ADBC driver replaces its `authorization` header with the one in a reply, so a reply can
/// append values to the credentials.
#[derive(Clone, Default)]
pub struct Authorization {
    pub credentials: String,
    pub transaction: String,
    pub session: Option<SessionHandle>,
}

impl Authorization {
    pub fn parse(header: &HeaderValue) -> Self {
        let text = header.to_str().unwrap_or_default();
        let (credentials, rest) = text.split_once(TRANSACTION_SEPARATOR).unwrap_or((text, ""));
        let (transaction, session) = rest.split_once(SESSION_SEPARATOR).unwrap_or_default();
        Self {
            credentials: credentials.to_owned(),
            transaction: transaction.to_owned(),
            session: SessionHandle::parse(session),
        }
    }

    /// With OAuth, the echoed header follows the token's own.
    pub fn from_last_header(headers: &HeaderMap) -> Self {
        let header = headers.get_all(header::AUTHORIZATION).iter().next_back();
        header.map(Self::parse).unwrap_or_default()
    }

    /// The header that makes the driver send `transaction` and `session` with its later requests.
    pub fn create_header(&self, transaction: &str, session: SessionHandle) -> HeaderValue {
        let credentials = &self.credentials;
        let text = format!(
            "{credentials}{TRANSACTION_SEPARATOR}{transaction}{SESSION_SEPARATOR}{session}"
        );
        HeaderValue::try_from(text).expect("each part comes from a header, or is ASCII")
    }
}
