//! Token checks. Every request is checked, so a revocation also stops open connections.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pagelayer_core::{Role, TablePattern, Token, TokenRecord};
use parking_lot::RwLock;
use tokio::sync::watch;

use crate::RpcError;

/// The holder of a valid token.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Principal {
    pub token_name: String,
    pub role: Role,
    /// `None` for all tables.
    pub allowed_tables: Option<Arc<[TablePattern]>>,
    /// The token's, or the request's if that is shorter.
    pub statement_timeout: Option<std::time::Duration>,
}

/// What a limited token needs to find its gateway, to seal and for `status`. None of them returns a page, a
/// value of a table or another token's SQL, or pins a snapshot.
const LIMITED_TOKEN_METHODS: [&str; 10] = [
    "gateway.seal",
    "metadata.get_active_gateway",
    "metadata.get_format_levels",
    "metadata.get_gateway_silence",
    "metadata.get_latest",
    "metadata.get_status",
    "metadata.list_gateways",
    "metadata.list_snapshots",
    "metadata.watch_cluster",
    "storage.get_report",
];

impl Principal {
    /// Whether it may see and cancel the queries of the token `token_name`.
    pub fn may_inspect_token(&self, token_name: &str) -> bool {
        self.role == Role::Administrator || self.token_name == token_name
    }

    /// Refuses a limited token. `request` names what was refused.
    pub fn check_unlimited(&self, request: &str) -> Result<(), RpcError> {
        match self.allowed_tables {
            None => Ok(()),
            Some(_) => Err(RpcError::Denied(format!(
                "token {:?} is limited to some tables, but {request} requires a token for all tables",
                self.token_name
            ))),
        }
    }

    pub(crate) fn check_method(&self, method: &str) -> Result<(), RpcError> {
        if self.allowed_tables.is_none() || LIMITED_TOKEN_METHODS.contains(&method) {
            return Ok(());
        }
        self.check_unlimited(&format!("the request {method}"))
    }
}

/// The known tokens, by hash. Clones share them.
#[derive(Clone, Default)]
pub struct Authenticator {
    tokens: Arc<RwLock<BTreeMap<String, TokenRecord>>>,
    /// Unknown tokens that are accepted, and known ones that are revoked, only until the cluster's
    /// tokens are loaded.
    provisional_tokens: Arc<RwLock<Vec<TokenRecord>>>,
    revoked_names: watch::Sender<BTreeSet<String>>,
    has_cluster_tokens: Arc<AtomicBool>,
}

impl Authenticator {
    pub fn new(bootstrap_records: &[TokenRecord]) -> Self {
        let authenticator = Self::default();
        authenticator.insert_tokens(bootstrap_records);
        authenticator
    }

    /// Adds the tokens of a cluster view, and applies its revocations.
    pub fn update_tokens(&self, records: &[TokenRecord]) {
        self.insert_tokens(records);
        self.has_cluster_tokens.store(true, Ordering::Release);
    }

    /// Until it is true, an unknown token may be valid.
    pub(crate) fn has_cluster_tokens(&self) -> bool {
        self.has_cluster_tokens.load(Ordering::Acquire)
    }

    /// Applies `records` until the first [`Self::update_tokens`].
    pub fn set_provisional_tokens(&self, records: Vec<TokenRecord>) {
        *self.provisional_tokens.write() = records;
    }

    /// Like [`Self::update_tokens`], for a view that may be old. A revoked token never becomes
    /// valid again.
    pub fn insert_tokens(&self, records: &[TokenRecord]) {
        let mut tokens = self.tokens.write();
        for record in records {
            tokens
                .entry(record.hash.clone())
                .or_insert_with(|| record.clone())
                .is_revoked |= record.is_revoked;
            if record.is_revoked {
                (self.revoked_names).send_if_modified(|names| names.insert(record.name.clone()));
            }
        }
    }

    pub fn is_revoked(&self, token_name: &str) -> bool {
        self.revoked_names.borrow().contains(token_name)
    }

    pub async fn wait_for_revocation(&self, token_name: &str) {
        let mut names = self.revoked_names.subscribe();
        drop(names.wait_for(|names| names.contains(token_name)).await);
    }

    pub fn authorize(&self, token: &Token, required_role: Role) -> Result<Principal, RpcError> {
        self.authorize_hash(&token.hash(), required_role)
    }

    /// Checks the value of an HTTP or gRPC `authorization` header.
    pub fn authorize_header(
        &self,
        header: Option<&str>,
        required_role: Role,
    ) -> Result<Principal, RpcError> {
        match header.and_then(|header| header.split_once(' ')) {
            Some((scheme, secret)) if scheme.eq_ignore_ascii_case("bearer") => {
                self.authorize(&Token::from_secret(secret.trim()), required_role)
            }
            _ => Err(RpcError::Denied(
                "expected the header `authorization: Bearer TOKEN`".to_owned(),
            )),
        }
    }

    /// The holder of the token `token_name`, for which another process has checked the secret.
    pub fn find_principal(&self, token_name: &str) -> Option<Principal> {
        let has_name = |record: &&TokenRecord| record.name == token_name;
        let token_hash = self.tokens.read().values().find(has_name)?.hash.clone();
        self.authorize_hash(&token_hash, Role::Reader).ok()
    }

    pub(crate) fn authorize_hash(
        &self,
        token_hash: &str,
        required_role: Role,
    ) -> Result<Principal, RpcError> {
        let is_loading = !self.has_cluster_tokens();
        let (tokens, provisional_tokens) = (self.tokens.read(), self.provisional_tokens.read());
        let is_match = |record: &&TokenRecord| is_loading && record.hash == token_hash;
        let provisional = provisional_tokens.iter().find(is_match);
        let record = (provisional.filter(|record| record.is_revoked))
            .or(tokens.get(token_hash))
            .or(provisional);
        let reason = match record {
            None => "unknown token".to_owned(),
            Some(record) if record.is_revoked => format!("token {:?} is revoked", record.name),
            Some(record) if !record.role.includes(required_role) => {
                format!(
                    "token {:?} has the role {}, but the request requires {required_role}",
                    record.name, record.role
                )
            }
            Some(record) => {
                return Ok(Principal {
                    token_name: record.name.clone(),
                    role: record.role,
                    allowed_tables: record.allowed_tables.as_deref().map(Arc::from),
                    statement_timeout: record.statement_timeout,
                });
            }
        };
        Err(RpcError::Denied(reason))
    }
}
