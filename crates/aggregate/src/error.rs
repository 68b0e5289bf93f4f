//! The causes for which rows are not aggregated natively. None quotes a value.

use arrow::datatypes::DataType;
use arrow::error::ArrowError;

#[derive(Debug, thiserror::Error)]
pub enum AggregateError {
    #[error("an aggregate state exceeds the range of its type")]
    Overflow,
    #[error("values of the Arrow type {0} cannot be aggregated")]
    UnsupportedType(DataType),
    #[error("a text state is no value of its type")]
    InvalidText,
    #[error("a scan needs more than {0} bytes")]
    MemoryLimit(usize),
    #[error(transparent)]
    Arrow(#[from] ArrowError),
}

pub type Result<T> = std::result::Result<T, AggregateError>;
