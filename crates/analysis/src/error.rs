//! The reason for which a query runs as its original SQL.

/// Users see the text as the explanation of a full execution.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[error("{0}")]
pub struct Unsupported(pub String);

pub type Result<T> = std::result::Result<T, Unsupported>;

impl Unsupported {
    /// `construct` completes "the query uses".
    pub fn from_construct(construct: impl std::fmt::Display) -> Self {
        Self(format!("the query uses {construct}"))
    }
}

/// Fails unless `is_supported`. `construct` completes "the query uses".
pub fn require_support(is_supported: bool, construct: &str) -> Result<()> {
    match is_supported {
        true => Ok(()),
        false => Err(Unsupported::from_construct(construct)),
    }
}
