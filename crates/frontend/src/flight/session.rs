//! A session's pending results, and the actions on a session.

use std::collections::BTreeMap;

use axum::http::header;
use bytes::Bytes;
use prost::Message;
use tokio::time::Instant;
use tonic::Response;

use super::Call;
use super::transaction::format_begin_key;
use crate::session::flight_state::{ClientState, ResultId};
use crate::session::{ClientSession, SessionHandle, SessionId, SessionKey, format_state_key};
use crate::{Rows, SessionScope};

/// Beyond this many results that were not fetched, the oldest is dropped.
pub(super) const MAX_PENDING_RESULT_COUNT: usize = 64;
/// The same limit for all clients of one token that send no session id.
const MAX_ANONYMOUS_RESULT_COUNT: usize = 1024;
const CLOSE_STATUS_CLOSED: i32 = 1;

/// These three messages are from Flight.proto. arrow-flight does not define them.
#[derive(Message)]
struct CloseSessionResult {
    #[prost(int32, tag = "1")]
    status: i32,
}

#[derive(Message)]
struct GetSessionOptionsResult {
    #[prost(btree_map = "string, message", tag = "1")]
    session_options: BTreeMap<String, SessionOptionValue>,
}

#[derive(PartialEq, Message)]
struct SessionOptionValue {
    #[prost(string, optional, tag = "1")]
    string_value: Option<String>,
    #[prost(bool, optional, tag = "2")]
    bool_value: Option<bool>,
}

impl Call {
    /// Keeps `rows` for `DoGet`.
    pub(super) fn store_result(&self, result_id: ResultId, rows: Rows) {
        let (client, token_name) = (&self.client, &self.client.principal.token_name);
        let (session, max_count) = match client.handle {
            Some(_) => (client.session.clone(), MAX_PENDING_RESULT_COUNT),
            None => (
                (client.sessions).get_or_insert(token_name, SessionKey::Anonymous, || {
                    ClientSession::new(self.backend.create_session(SessionScope::Request))
                }),
                MAX_ANONYMOUS_RESULT_COUNT,
            ),
        };
        let mut results = session.flight.pending_results.lock();
        results.push_back((
            result_id,
            Instant::now(),
            client.connection_id.clone(),
            client.connection_id.start_use(),
            rows,
        ));
        if results.len() > max_count {
            results.pop_front();
        }
    }

    pub(super) fn take_result(&self, result_id: ResultId) -> Option<Rows> {
        let (client, token_name) = (&self.client, &self.client.principal.token_name);
        client.session.flight.take_result(result_id).or_else(|| {
            let session = client.sessions.get(token_name, SessionKey::Anonymous)?;
            session.flight.take_result(result_id)
        })
    }

    /// Gives a client without a session the cookie of a new one. Only short calls may do so: the
    /// reply to a long one could replace the cookie of a session that has state by then.
    pub(super) fn offer_cookie<T>(&self, response: &mut Response<T>) {
        if self.client.handle.is_none() && !self.is_adbc {
            let handle = SessionHandle {
                id: SessionId(self.backend.generate_session_id()),
                has_state: false,
            };
            set_cookie(response, Some(handle));
        }
    }

    pub(super) async fn close_session(&self) -> Response<Option<Bytes>> {
        let announcement = self.client.session.flight.last_announcement.lock().clone();
        if let Some(ClientState::Open(transaction_id)) = announcement.map(|last| last.state) {
            let (transaction_id, context) = self.take_transaction(transaction_id);
            // It fails only when the term ends, which rolls back too.
            drop(
                self.backend
                    .rollback_transaction(&context, transaction_id)
                    .await,
            );
        }
        self.client.close_session();
        if let Some(SessionHandle { id, .. }) = self.client.handle {
            let token_name = &self.client.principal.token_name;
            for key in [format_state_key(token_name, id), format_begin_key(id)] {
                self.backend.release_session_key(&key);
            }
        }
        let result = CloseSessionResult {
            status: CLOSE_STATUS_CLOSED,
        };
        let mut response = Response::new(Some(result.encode_to_vec().into()));
        set_cookie(&mut response, None);
        response
    }

    /// The option `has_state` tells a client whether a new session can replace this one, and
    /// `database` which database to name in its later requests.
    pub(super) fn get_session_options(&self) -> Response<Option<Bytes>> {
        let has_state = SessionOptionValue {
            string_value: None,
            bool_value: Some(self.client.session.engine.has_state()),
        };
        let mut session_options = BTreeMap::from([("has_state".to_owned(), has_state)]);
        if let Some(Ok(name)) = self.database_name.as_ref().map(|name| name.to_str()) {
            let database = SessionOptionValue {
                string_value: Some(name.to_owned()),
                bool_value: None,
            };
            session_options.insert("database".to_owned(), database);
        }
        let result = GetSessionOptionsResult { session_options };
        Response::new(Some(result.encode_to_vec().into()))
    }
}

fn set_cookie<T>(response: &mut Response<T>, handle: Option<SessionHandle>) {
    let cookie = SessionHandle::create_cookie(handle);
    (response.metadata_mut().as_mut()).insert(header::SET_COOKIE, cookie);
}
