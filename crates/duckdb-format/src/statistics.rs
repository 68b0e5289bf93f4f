//! The statistics of segments and tables. Their layout depends on the column's type.

use crate::error::{Result, ensure, unsupported};
use crate::objects::{DepthLimit, read_type};
use crate::reader::Reader;
use crate::schema::{self, Encoding};
use crate::types::{ColumnType, PhysicalType, ScalarType, type_id};

/// Conservative limits of an integer, `DATE` or `TIMESTAMP` column, in its stored unit. They also
/// cover deleted rows. `min > max` means that every value is NULL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    pub min: i64,
    pub max: i64,
    pub may_have_null: bool,
}

impl Bounds {
    pub const EMPTY: Self = Self {
        min: i64::MAX,
        max: i64::MIN,
        may_have_null: false,
    };

    pub fn merge(self, other: Self) -> Self {
        Self {
            min: self.min.min(other.min),
            max: self.max.max(other.max),
            may_have_null: self.may_have_null || other.may_have_null,
        }
    }
}

/// Reads a `BaseStatistics`. `column_type` is `None` for a validity mask, whose bounds are empty.
pub fn read_statistics(
    reader: &mut Reader,
    column_type: Option<&ColumnType>,
    limit: DepthLimit,
) -> Result<Option<Bounds>> {
    Ok(read_flags_and_bounds(reader, column_type, limit)?.1)
}

/// The flags say whether the column may have a NULL, and whether it may have another value.
fn read_flags_and_bounds(
    reader: &mut Reader,
    column_type: Option<&ColumnType>,
    limit: DepthLimit,
) -> Result<([bool; 2], Option<Bounds>)> {
    reader.expect_field(100)?;
    let may_have_null = match column_type {
        // The values' flag only repeats their mask's, and DuckDB sets it when it rewrites old metadata.
        Some(_) => reader.read_unrecorded(Reader::read_boolean)?,
        None => reader.read_boolean()?,
    };
    let may_have_value = reader.expect_field(101)?.read_boolean()?;
    let _distinct_count = reader.expect_field(102)?.read_unsigned()?;
    reader.expect_field(103)?;
    let bounds = match column_type {
        Some(column_type) => read_type_statistics(reader, column_type, limit.enter_type()?)?,
        None => Some(Bounds::EMPTY),
    };
    reader.end_object()?;
    reader.end_object()?;
    let bounds = bounds.map(|bounds| Bounds {
        may_have_null,
        ..bounds
    });
    Ok(([may_have_null, may_have_value], bounds))
}

fn read_type_statistics(
    reader: &mut Reader,
    column_type: &ColumnType,
    limit: DepthLimit,
) -> Result<Option<Bounds>> {
    let skip_child = |reader: &mut Reader, child: &ColumnType| {
        read_statistics(reader, Some(child), limit).map(drop)
    };
    match column_type.get_physical_type()? {
        PhysicalType::Scalar(scalar_type) => {
            let read = |reader: &mut Reader| read_bound(reader, column_type.id, scalar_type);
            let (min, max) = (
                reader.read_optional(200, read)?,
                reader.read_optional(201, read)?,
            );
            return Ok(min.zip(max).and_then(|(min, max)| convert_bounds(min, max)));
        }
        PhysicalType::String => {
            reader.skip_fields(schema::STRING_STATISTICS)?;
            if column_type.id == type_id::GEOMETRY {
                reader.skip_fields(schema::GEOMETRY_STATISTICS)?;
            }
        }
        PhysicalType::List(child) | PhysicalType::Array(child) => {
            skip_child(reader.expect_field(200)?, child)?
        }
        PhysicalType::Struct(_) if column_type.id == type_id::VARIANT => {
            let _shredding_state = reader.expect_field(200)?.read_unsigned()?;
            skip_child(reader.expect_field(225)?, &column_type.to_unshredded_type())?;
            if reader.accept_field(230)? {
                let shredded_type = read_type(reader, limit)?;
                skip_child(reader.expect_field(235)?, &shredded_type)?;
            }
        }
        PhysicalType::Struct(children) => reader
            .expect_field(200)?
            .read_parallel_list(children, skip_child)?,
    }
    Ok(None)
}

fn convert_bounds(min: i128, max: i128) -> Option<Bounds> {
    if min > max {
        return Some(Bounds::EMPTY);
    }
    Some(Bounds {
        min: min.try_into().ok()?,
        max: max.try_into().ok()?,
        may_have_null: false,
    })
}

fn read_bound(reader: &mut Reader, id: u8, scalar_type: ScalarType) -> Result<Option<i128>> {
    use type_id::*;
    let mut bound = None;
    if reader.expect_field(100)?.read_boolean()? {
        reader.expect_field(101)?;
        match id {
            TINYINT..=DATE | TIMESTAMP_SEC..=TIMESTAMP_NS | TIMESTAMP_TZ | TIMESTAMP_TZ_NS => {
                bound = Some(reader.read_signed()?.into());
            }
            UTINYINT..=UBIGINT => bound = Some(reader.read_unsigned()?.into()),
            _ => reader.skip_scalar(scalar_type)?,
        }
    }
    reader.end_object()?;
    Ok(bound)
}

/// Reads a `ColumnStatistics`: one column's element of a `TableStatistics`.
pub fn read_column_statistics(
    reader: &mut Reader,
    column_type: &ColumnType,
) -> Result<([bool; 2], Option<Bounds>)> {
    ensure!(reader.read_boolean()?, "a column has no statistics");
    let bounds = read_flags_and_bounds(
        reader.expect_field(100)?,
        Some(column_type),
        DepthLimit::MAX,
    )?;
    reader.skip_fields(schema::DISTINCT_STATISTICS)?;
    reader.end_object().map(|()| bounds)
}

/// Reads a `TableStatistics`. Returns each stored column's flags and bounds, and skips the sample of the rows.
pub fn read_table_statistics(
    reader: &mut Reader,
    column_types: &[&ColumnType],
) -> Result<Vec<([bool; 2], Option<Bounds>)>> {
    let (limit, mut bounds) = (DepthLimit::MAX, Vec::new());
    reader
        .expect_field(100)?
        .read_parallel_list(column_types, |reader, column_type| {
            read_column_statistics(reader, column_type).map(|column| bounds.push(column))
        })?;
    if reader.accept_nullable(101)? {
        reader.skip_fields(schema::RESERVOIR_SAMPLE)?;
        if reader.accept_nullable(201)? {
            let _row_count = reader.expect_field(100)?.read_unsigned()?;
            let types = (reader.expect_field(101)?).read_list(|reader| read_type(reader, limit))?;
            reader
                .expect_field(102)?
                .read_parallel_list(&types, |reader, vector_type| {
                    skip_vector(reader, vector_type, limit)
                })?;
            reader.end_object()?;
        }
        reader.end_object()?;
    }
    reader.end_object().map(|()| bounds)
}

fn skip_vector(reader: &mut Reader, vector_type: &ColumnType, limit: DepthLimit) -> Result<()> {
    use Encoding::{Blob, Boolean, Varint};
    const FLAT: u64 = 0;
    const CONSTANT: u64 = 2;
    const DICTIONARY: u64 = 3;
    const SEQUENCE: u64 = 4;
    let limit = limit.enter_type()?;
    let skip_child = |reader: &mut Reader, child: &ColumnType| skip_vector(reader, child, limit);
    match reader.read_optional(90, Reader::read_unsigned)? {
        FLAT | CONSTANT => {}
        DICTIONARY => reader.skip_fields(&[(91, Blob), (92, Varint)])?,
        SEQUENCE => return reader.skip_value(Encoding::Object(&[(91, Varint), (92, Varint)])),
        other => return Err(unsupported!("the vector type {other} is unknown")),
    }
    // The format of geometries, and the validity mask.
    reader.skip_fields(&[(99, Varint), (100, Boolean), (101, Blob)])?;
    match vector_type.get_physical_type()? {
        PhysicalType::Scalar(_) => reader.expect_field(102)?.skip_blob()?,
        PhysicalType::String => reader.skip_fields(&[
            (102, schema::STRINGS),
            (107, Varint),
            (108, Blob),
            (109, Blob),
        ])?,
        PhysicalType::Struct(children) => reader
            .expect_field(103)?
            .read_parallel_list(children, skip_child)?,
        PhysicalType::List(child) => {
            reader.skip_fields(&[(104, Varint), (105, schema::INTEGER_PAIRS)])?;
            skip_child(reader.expect_field(106)?, child)?;
        }
        PhysicalType::Array(child) => {
            let _size = reader.expect_field(103)?.read_unsigned()?;
            skip_child(reader.expect_field(104)?, child)?;
        }
    }
    reader.end_object()
}
