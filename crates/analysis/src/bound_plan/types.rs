//! Converts serialized types and constants.

use std::sync::Arc;

use serde::Deserialize;

use super::json;
use crate::data_type::DataType;
use crate::error::{Result, Unsupported, require_support};
use crate::expression::{Expression, Kind};

const INTEGER_NAMES: [&str; 8] = [
    "TINYINT",
    "SMALLINT",
    "INTEGER",
    "BIGINT",
    "UTINYINT",
    "USMALLINT",
    "UINTEGER",
    "UBIGINT",
];

pub fn convert_type(serialized: &json::Type) -> Result<DataType> {
    let default_info = json::TypeInfo::default();
    let info = serialized.type_info.as_deref().unwrap_or(&default_info);
    require_support(info.collation.is_empty(), "a collation")?;
    let create_error = |name| Unsupported::from_construct(format!("the type {name}"));
    Ok(match &*serialized.id {
        "VARCHAR" if info.alias == "JSON" => DataType::Json,
        _ if !info.alias.is_empty() || info.extension_info.is_some() => {
            return Err(create_error(&*info.alias));
        }
        "BOOLEAN" => DataType::Boolean,
        "HUGEINT" => DataType::HugeInt,
        "DECIMAL" => DataType::Decimal {
            width: info.width,
            scale: info.scale,
        },
        "FLOAT" => DataType::Float,
        "DOUBLE" => DataType::Double,
        "VARCHAR" => DataType::Varchar,
        "UUID" => DataType::Uuid,
        "ENUM" => DataType::Enum(info.values.as_slice().into()),
        "DATE" => DataType::Date,
        "TIME" => DataType::Time,
        "TIMESTAMP_S" => DataType::TimestampSeconds,
        "TIMESTAMP_MS" => DataType::TimestampMilliseconds,
        "TIMESTAMP" => DataType::Timestamp,
        "TIMESTAMP_NS" => DataType::TimestampNanoseconds,
        "TIMESTAMP WITH TIME ZONE" => DataType::TimestampTz,
        "INTERVAL" => DataType::Interval,
        "LIST" => DataType::List(Arc::new(convert_type(&info.child_type)?)),
        "NULL" => DataType::Null,
        id => {
            let name = INTEGER_NAMES.into_iter().find(|name| *name == id);
            DataType::Integer(name.ok_or_else(|| create_error(id))?)
        }
    })
}

pub fn convert_constant(constant: &json::Constant) -> Result<Expression> {
    let data_type = convert_type(&constant.r#type)?;
    let parse_kind = || {
        let text = constant.value.as_ref()?.get();
        let text = match &data_type {
            _ if data_type.is_temporal() => return text.parse().ok().map(Kind::Time),
            DataType::Boolean | DataType::Integer(_) | DataType::Float | DataType::Double => {
                text.to_owned()
            }
            DataType::HugeInt => parse_integer(text)?.to_string(),
            DataType::Decimal { scale, .. } => format_decimal(parse_integer(text)?, *scale),
            DataType::Interval => format_interval(text)?,
            DataType::Varchar => {
                (serde_json::from_str::<String>(text).ok()).filter(|text| !text.contains('\0'))?
            }
            _ => return None,
        };
        Some(Kind::Constant(Some(text.into())))
    };
    let kind = if constant.is_null {
        Some(Kind::Constant(None))
    } else {
        parse_kind()
    };
    let create_error = || Unsupported::from_construct(format!("a constant of type {data_type}"));
    Ok(Expression::new(
        kind.ok_or_else(create_error)?,
        data_type,
        [],
    ))
}

fn parse_integer(text: &str) -> Option<i128> {
    #[derive(Deserialize)]
    struct Halves {
        upper: i64,
        lower: u64,
    }
    text.parse().ok().or_else(|| {
        let halves: Halves = serde_json::from_str(text).ok()?;
        Some(i128::from(halves.upper) << 64 | i128::from(halves.lower))
    })
}

fn format_interval(text: &str) -> Option<String> {
    #[derive(Default, Deserialize)]
    #[serde(default, deny_unknown_fields)]
    struct Interval {
        months: i32,
        days: i32,
        micros: i64,
    }
    let Interval {
        months,
        days,
        micros,
    } = serde_json::from_str(text).ok()?;
    Some(format!("{months} months {days} days {micros} microseconds"))
}

fn format_decimal(unscaled_value: i128, scale: u8) -> String {
    let digits = format!(
        "{:01$}",
        unscaled_value.unsigned_abs(),
        usize::from(scale) + 1
    );
    let (integer, fraction) = digits.split_at(digits.len() - usize::from(scale));
    format!(
        "{}{integer}.{fraction}",
        if unscaled_value < 0 { "-" } else { "" }
    )
}
