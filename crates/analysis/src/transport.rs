//! The types in which keys and states leave DuckDB.

use crate::data_type::DataType;
use crate::error::{Result, Unsupported};
use crate::expression::Expression;

/// The type in which a value passes through Arrow and back without a change.
pub fn get_transport_type(data_type: &DataType) -> Result<DataType> {
    use DataType::*;
    match data_type {
        HugeInt | Json | Uuid | Enum(_) | Time => Ok(Varchar),
        Interval | List(_) | Null => Err(Unsupported::from_construct(format!(
            "a group or an aggregate of type {data_type}"
        ))),
        _ => Ok(data_type.clone()),
    }
}

/// The SQL of `value` in its transport type.
pub fn encode_value(value: &Expression) -> Result<String> {
    // An unsupported expression names its own cause.
    value.to_sql()?;
    value
        .clone()
        .cast_to(&get_transport_type(&value.data_type)?)
        .to_sql()
}
