//! Divides a request into its shape and the values that may be holes (I28).
//!
//! The shape has everything that DuckDB's binder sees, apart from those values: the rest of the text,
//! each value's type, the catalog, the settings with the variables, and the grant.

use std::hash::{Hash, Hasher};

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::*;
use arrow::ipc::writer::StreamWriter;
use pagelayer_analysis::HoleValue;
use pagelayer_duckdb_format::Fingerprint;
use pagelayer_engine_protocol::reader::{EXACT_DECIMALS_COMMENT, HoleCandidate, HoleSource};

use super::lexer::lex_text;
use crate::execute::Query;

/// Further literals and parameters are part of the shape.
const MAX_CANDIDATE_COUNT: usize = u128::BITS as usize;
/// Seconds since 1970 passed it in 2001.
const MIN_EPOCH_VALUE: i64 = 1_000_000_000;
const MAX_TEXT_BYTES: usize = 1024;
/// DuckDB gives an integer literal any type that holds it.
const INTEGER_LIMITS: [i64; 6] = [
    i8::MAX as i64,
    u8::MAX as i64,
    i16::MAX as i64,
    u16::MAX as i64,
    i32::MAX as i64,
    u32::MAX as i64,
];
const DAY_NANOSECONDS: i64 = 86_400_000_000_000;

/// The candidates that are holes, with a bit for each index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct HoleSet(u128);

impl FromIterator<usize> for HoleSet {
    fn from_iter<T: IntoIterator<Item = usize>>(indexes: T) -> Self {
        Self(indexes.into_iter().fold(0, |bits, index| bits | 1 << index))
    }
}

impl HoleSet {
    pub fn contains(self, index: usize) -> bool {
        self.0 >> index & 1 == 1
    }
}

/// Collects what a value hashes, for a hash without collisions.
struct KeyWriter(Vec<u8>);

impl Hasher for KeyWriter {
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn finish(&self) -> u64 {
        unreachable!("only the bytes are used")
    }
}

pub struct Shape<'a> {
    pub digest: Fingerprint,
    pub candidates: Vec<HoleCandidate>,
    /// One for each candidate.
    pub values: Vec<HoleValue<'a>>,
}

fn looks_like_time(value: HoleValue) -> bool {
    match value {
        HoleValue::Text(text) => matches!(
            text.as_bytes(),
            [
                b'0'..=b'9',
                b'0'..=b'9',
                b'0'..=b'9',
                b'0'..=b'9',
                b'-',
                b'0'..=b'9',
                b'0'..=b'9',
                b'-',
                ..
            ]
        ),
        HoleValue::Integer(value) => value >= MIN_EPOCH_VALUE,
        HoleValue::Time { .. } => true,
    }
}

/// `None` unless the parameter may be a hole.
fn read_parameter<'a>(field: &Field, column: &'a dyn Array) -> Option<HoleValue<'a>> {
    fn read_integer<T: ArrowPrimitiveType<Native: Into<i64>>>(column: &dyn Array) -> i64 {
        column.as_primitive::<T>().value(0).into()
    }
    let create_time = |value: i64, unit| {
        value
            .checked_mul(unit)
            .map(|nanoseconds| HoleValue::Time { nanoseconds })
    };
    if !field.metadata().is_empty() || column.is_null(0) {
        return None;
    }
    let value = match column.data_type() {
        DataType::Utf8 => HoleValue::Text(column.as_string::<i32>().value(0)),
        DataType::LargeUtf8 => HoleValue::Text(column.as_string::<i64>().value(0)),
        DataType::Int8 => HoleValue::Integer(read_integer::<Int8Type>(column)),
        DataType::Int16 => HoleValue::Integer(read_integer::<Int16Type>(column)),
        DataType::Int32 => HoleValue::Integer(read_integer::<Int32Type>(column)),
        DataType::Int64 => HoleValue::Integer(read_integer::<Int64Type>(column)),
        DataType::Date32 => create_time(read_integer::<Date32Type>(column), DAY_NANOSECONDS)?,
        DataType::Timestamp(unit, _) => match unit {
            TimeUnit::Second => {
                create_time(read_integer::<TimestampSecondType>(column), 1_000_000_000)?
            }
            TimeUnit::Millisecond => {
                create_time(read_integer::<TimestampMillisecondType>(column), 1_000_000)?
            }
            TimeUnit::Microsecond => {
                create_time(read_integer::<TimestampMicrosecondType>(column), 1000)?
            }
            TimeUnit::Nanosecond => {
                create_time(read_integer::<TimestampNanosecondType>(column), 1)?
            }
        },
        _ => return None,
    };
    match value {
        HoleValue::Text(text) if text.contains('\0') => None,
        // Before 1970, and at the ends of the range, a time's text need not convert back to it.
        HoleValue::Integer(..0)
        | HoleValue::Time {
            nanoseconds: ..0 | i64::MAX,
        } => None,
        _ => Some(value),
    }
}

impl<'a> Shape<'a> {
    /// `None` if no plan of `query` may be cached.
    pub fn from_query(query: &'a Query, catalog_digest: Fingerprint) -> Option<Self> {
        let (sql, mut key) = (
            &*query.key.sql,
            KeyWriter(Vec::with_capacity(query.key.sql.len() + 512)),
        );
        let needs_exact_decimals = sql.ends_with(EXACT_DECIMALS_COMMENT);
        (
            catalog_digest,
            &query.key.settings,
            &query.key.allowed_tables,
            query.grant.has_catalog_exception(),
            needs_exact_decimals,
        )
            .hash(&mut key);
        let (mut candidates, mut values) = (Vec::new(), Vec::new());
        // Returns what the shape has instead of the value, if it becomes a candidate.
        let mut add_candidate = |source, value| {
            let is_time = looks_like_time(value);
            let class = match value {
                // The check for rounded decimals counts a text's decimal places.
                HoleValue::Text(text)
                    if text.len() > MAX_TEXT_BYTES || (needs_exact_decimals && !is_time) =>
                {
                    return None;
                }
                HoleValue::Text(_) => b's',
                HoleValue::Time { .. } => b't',
                HoleValue::Integer(value) => {
                    b'0' + INTEGER_LIMITS.partition_point(|limit| *limit < value) as u8
                }
            };
            (values.len() < MAX_CANDIDATE_COUNT).then(|| {
                candidates.push(HoleCandidate {
                    index: values.len(),
                    source,
                    is_time,
                });
                values.push(value);
                (class, is_time)
            })
        };
        if let Some(batch) = query
            .parameters
            .as_ref()
            .filter(|batch| batch.num_columns() > 0)
        {
            if batch.num_rows() != 1 {
                return None;
            }
            for (index, (field, column)) in batch
                .schema_ref()
                .fields()
                .iter()
                .zip(batch.columns())
                .enumerate()
            {
                let class = read_parameter(field, column)
                    .and_then(|value| add_candidate(HoleSource::Parameter(index), value));
                let encoded = match class {
                    Some(_) => Vec::new(),
                    None => encode_batch(&batch.project(&[index]).ok()?)?,
                };
                (b'p', field, class, encoded).hash(&mut key);
            }
        }
        let (body, literals) = lex_text(sql).map_or((0..sql.len(), Vec::new()), |text| {
            (text.body, text.literals)
        });
        let mut start = body.start;
        for (range, value) in literals {
            if let Some(class) = add_candidate(HoleSource::Literal(range.clone()), value) {
                (b'l', &sql[start..range.start], class).hash(&mut key);
                start = range.end;
            }
        }
        (b'e', &sql[start..body.end]).hash(&mut key);
        let digest = Fingerprint::compute(&key.0);
        Some(Self {
            digest,
            candidates,
            values,
        })
    }

    /// Identifies the shape together with the values that are not in `holes`.
    pub fn compute_key(&self, holes: HoleSet) -> Fingerprint {
        let mut key = KeyWriter(Vec::with_capacity(256));
        (self.digest, holes).hash(&mut key);
        let fixed_values = self
            .values
            .iter()
            .enumerate()
            .filter(|(index, _)| !holes.contains(*index));
        fixed_values.for_each(|(_, value)| value.hash(&mut key));
        Fingerprint::compute(&key.0)
    }
}

fn encode_batch(batch: &RecordBatch) -> Option<Vec<u8>> {
    let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref()).ok()?;
    writer.write(batch).ok()?;
    writer.into_inner().ok()
}

#[cfg(test)]
mod tests {
    use pagelayer_frontend::Grant;

    use super::*;

    fn compute_key(sql: &str, holes: &[usize]) -> Fingerprint {
        let query = Query::new(sql.to_owned(), [].into(), None, Grant::default()).unwrap();
        let shape = Shape::from_query(&query, Fingerprint::default()).unwrap();
        shape.compute_key(holes.iter().copied().collect())
    }

    #[test]
    fn key_omits_only_holes_and_outer_comments() {
        let key = compute_key("FROM t WHERE a = 100 LIMIT 5", &[0]);
        assert_eq!(
            key,
            compute_key("-- user 7\nFROM t WHERE a = 127 LIMIT 5 /* trace */", &[0])
        );
        for other in [
            "FROM t WHERE a = 100 LIMIT 6",
            "FROM t WHERE a = 128 LIMIT 5",
            "FROM t WHERE a = '100' LIMIT 5",
            "FROM t WHERE a = 100.0 LIMIT 5",
            &format!("FROM t WHERE a = 100 LIMIT 5{EXACT_DECIMALS_COMMENT}"),
        ] {
            assert_ne!(key, compute_key(other, &[0]), "{other}");
        }
    }
}
