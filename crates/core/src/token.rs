//! Bearer tokens and roles.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::TablePattern;

const MAX_PATTERN_COUNT: usize = 64;

/// The variant order is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Reader,
    Writer,
    Administrator,
    /// A reader that may also report statements, and exchange queries, results and cancel requests
    /// with query services.
    #[serde(rename = "query-service")]
    QueryService,
}

impl Role {
    pub const ALL: [Self; 4] = [
        Self::Reader,
        Self::Writer,
        Self::Administrator,
        Self::QueryService,
    ];

    /// Whether it has all rights of `other`.
    pub fn includes(self, other: Self) -> bool {
        self == other || self == Self::Administrator || other == Self::Reader
    }

    pub const fn name(self) -> &'static str {
        match self {
            Self::Reader => "reader",
            Self::Writer => "writer",
            Self::Administrator => "administrator",
            Self::QueryService => "query-service",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl std::str::FromStr for Role {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::ALL
            .into_iter()
            .find(|role| role.name() == text)
            .ok_or_else(|| {
                format!(
                    "invalid role {text:?}: expected reader, writer, administrator or query-service"
                )
            })
    }
}

/// A secret. It has no `Display`, and `Debug` hides it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Token(String);

impl Token {
    /// Draws 256 bits from the operating system's generator.
    #[allow(
        clippy::disallowed_methods,
        reason = "a secret must not come from a seeded generator"
    )]
    pub fn generate() -> Self {
        Self(format!("plt_{}", hex::encode(rand::random::<[u8; 32]>())))
    }

    pub fn from_secret(secret: impl Into<String>) -> Self {
        Self(secret.into())
    }

    pub fn expose_secret(&self) -> &str {
        &self.0
    }

    /// The hexadecimal BLAKE3 hash, which is all that servers store.
    pub fn hash(&self) -> String {
        blake3::hash(self.0.as_bytes()).to_hex().to_string()
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(..)")
    }
}

/// What servers know of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredRecord", into = "StoredRecord")]
pub struct TokenRecord {
    pub name: String,
    pub role: Role,
    pub hash: String,
    pub is_revoked: bool,
    /// `None` for all tables. A token with patterns is a *limited token*.
    pub allowed_tables: Option<Vec<TablePattern>>,
    /// How long each of its SQL requests may run.
    pub statement_timeout: Option<Duration>,
}

/// postcard is positional, so the patterns are in a variant of the role instead of a new field.
#[derive(Serialize, Deserialize)]
struct StoredRecord {
    name: String,
    role: StoredRole,
    hash: String,
    #[serde(default)]
    is_revoked: bool,
}

/// The variant order is part of the stored format.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum StoredRole {
    Reader,
    Writer,
    Administrator,
    Limited(Role, Vec<TablePattern>),
    WithTimeout(Role, Option<Vec<TablePattern>>, Duration),
    #[serde(rename = "query-service")]
    QueryService,
}

impl From<TokenRecord> for StoredRecord {
    fn from(record: TokenRecord) -> Self {
        let role = match (record.role, record.allowed_tables) {
            (role, patterns) if let Some(timeout) = record.statement_timeout => {
                StoredRole::WithTimeout(role, patterns, timeout)
            }
            (Role::Reader, None) => StoredRole::Reader,
            (Role::Writer, None) => StoredRole::Writer,
            (Role::Administrator, None) => StoredRole::Administrator,
            (Role::QueryService, None) => StoredRole::QueryService,
            (role, Some(patterns)) => StoredRole::Limited(role, patterns),
        };
        Self {
            name: record.name,
            role,
            hash: record.hash,
            is_revoked: record.is_revoked,
        }
    }
}

impl From<StoredRecord> for TokenRecord {
    fn from(record: StoredRecord) -> Self {
        let (role, allowed_tables, statement_timeout) = match record.role {
            StoredRole::Reader => (Role::Reader, None, None),
            StoredRole::Writer => (Role::Writer, None, None),
            StoredRole::Administrator => (Role::Administrator, None, None),
            // Releases 0.3.0 and 0.3.1 stored a query service's role in the second form.
            StoredRole::QueryService
            | StoredRole::WithTimeout(Role::Reader, None, Duration::ZERO) => {
                (Role::QueryService, None, None)
            }
            StoredRole::Limited(role, patterns) => (role, Some(patterns), None),
            StoredRole::WithTimeout(role, patterns, timeout) => (role, patterns, Some(timeout)),
        };
        Self {
            name: record.name,
            role,
            hash: record.hash,
            is_revoked: record.is_revoked,
            allowed_tables,
            statement_timeout,
        }
    }
}

impl TokenRecord {
    pub fn new(name: &str, role: Role, token: &Token) -> Self {
        Self {
            name: name.to_owned(),
            role,
            hash: token.hash(),
            is_revoked: false,
            allowed_tables: None,
            statement_timeout: None,
        }
    }

    pub fn validate_allowed_tables(&self) -> Result<(), String> {
        match &self.allowed_tables {
            Some(_) if self.role == Role::Administrator => Err(
                "a token with the role administrator cannot be limited to tables: it can create other tokens".to_owned(),
            ),
            Some(patterns) if patterns.len() > MAX_PATTERN_COUNT => Err(format!(
                "the token has {} table patterns, but the limit is {MAX_PATTERN_COUNT}",
                patterns.len()
            )),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode};

    #[test]
    fn query_service_token_decodes_from_both_stored_forms() {
        let record = TokenRecord::new("query", Role::QueryService, &Token::generate());
        let reader = TokenRecord {
            role: Role::Reader,
            statement_timeout: Some(Duration::ZERO),
            ..record.clone()
        };
        assert_eq!(decode::<TokenRecord>(&encode(&reader)).unwrap(), record);
        assert_eq!(decode::<TokenRecord>(&encode(&record)).unwrap(), record);
    }

    #[test]
    fn query_service_role_neither_includes_a_writers_nor_is_included_in_it() {
        let role = Role::QueryService;
        assert_eq!(
            Role::ALL.map(|other| role.includes(other)),
            [true, false, false, true]
        );
        assert_eq!(
            Role::ALL.map(|other| other.includes(role)),
            [false, false, true, true]
        );
    }
}
