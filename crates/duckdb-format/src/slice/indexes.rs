//! The indexes that a slice can keep: those of `PRIMARY KEY` and `UNIQUE` constraints on one column.
//! DuckDB scans no index of several columns.

use crate::blocks::{BlockSource, Pointer};
use crate::catalog::Table;
use crate::error::{Result, ensure, unsupported};
use crate::reader::Reader;
use crate::schema::{self, Class, Encoding};
use crate::writer::Serializer;

const UNIQUE_CONSTRAINT: u64 = 3;
const FOREIGN_KEY_CONSTRAINT: u64 = 4;
/// The `ForeignKeyType` of the table that another refers to. It has no index of its own.
const REFERENCED_TABLE: u64 = 0;
/// The `LogicalIndex` of a constraint that names its columns.
const NO_COLUMN_INDEX: u64 = u64::MAX;

pub struct KeyIndex {
    pub column_name: String,
    /// Where its `IndexStorageInfo` is serialized.
    storage: Pointer,
}

impl KeyIndex {
    /// Like DuckDB, assigns the stored indexes to the constraints in order.
    pub fn list(source: &dyn BlockSource, table: &Table) -> Result<Vec<Self>> {
        let keys = list_constraint_keys(&mut Reader::new(source, table.constraints), table)?;
        let (mut reader, mut indexes) = (Reader::new(source, table.indexes), Vec::new());
        reader.skip_fields(&[(103, schema::INTEGER_PAIRS)])?;
        let stored_count = reader.read_optional(104, Reader::read_unsigned)?;
        for key in keys.into_iter().take(stored_count as usize) {
            let storage = reader.get_pointer();
            let name = reader.read_optional(100, Reader::read_string)?;
            reader.skip_value(Encoding::Object(schema::INDEX_STORAGE))?;
            let is_of_key = name.starts_with("PRIMARY_") || name.starts_with("UNIQUE_");
            if let Some(column_name) = key.filter(|_| is_of_key) {
                indexes.push(Self {
                    column_name,
                    storage,
                });
            }
        }
        Ok(indexes)
    }
}

impl Table {
    /// The columns whose index [`crate::TableSelection::keeps_index`] can keep. `source` must read the
    /// snapshot of this table's catalog.
    pub fn list_indexed_keys(&self, source: &dyn BlockSource) -> Result<Vec<String>> {
        let indexes = KeyIndex::list(source, self)?.into_iter();
        Ok(indexes.map(|index| index.column_name).collect())
    }
}

/// Returns an element for each constraint that has an index: its column, if that is a key by itself.
fn list_constraint_keys(reader: &mut Reader, table: &Table) -> Result<Vec<Option<String>>> {
    let mut keys = Vec::new();
    for _ in 0..reader.read_optional(202, Reader::read_unsigned)? {
        ensure!(reader.read_boolean()?, "a constraint is null");
        let subclass = reader.expect_field(100)?.read_unsigned()?;
        if subclass == UNIQUE_CONSTRAINT {
            let _is_primary_key = reader.read_optional(200, Reader::read_boolean)?;
            let column_index = reader.expect_field(201)?.read_unsigned()?;
            let names =
                reader.read_optional(202, |reader| reader.read_list(Reader::read_string))?;
            let column = match (column_index, &names[..]) {
                (NO_COLUMN_INDEX, [name]) => table.find_column(name),
                _ => table.columns.get(column_index as usize),
            };
            keys.push(column.map(|column| column.name.clone()));
        } else if subclass == FOREIGN_KEY_CONSTRAINT {
            reader.skip_fields(&[(200, schema::STRINGS), (201, schema::STRINGS)])?;
            if reader.expect_field(202)?.read_unsigned()? != REFERENCED_TABLE {
                keys.push(None);
            }
        }
        let [_, fields] = (Class::Constraint.get_fields(subclass))
            .ok_or_else(|| unsupported!("subclass {subclass} of Constraint is unknown"))?;
        reader.skip_value(Encoding::Object(fields))?;
    }
    Ok(keys)
}

/// Writes the constraints of a `CreateTableInfo`: `UNIQUE` for each of `indexes`.
pub fn write_constraints(indexes: &[KeyIndex], catalog: &mut Serializer) {
    catalog
        .start_field(202)
        .write_unsigned(indexes.len() as u64);
    for index in indexes {
        catalog.write_boolean(true);
        catalog.start_field(100).write_unsigned(UNIQUE_CONSTRAINT);
        catalog.start_field(201).write_unsigned(NO_COLUMN_INDEX);
        catalog.start_field(202).write_unsigned(1);
        catalog.write_string(&index.column_name).end_object();
    }
}

/// Writes the `IndexStorageInfo`s of a table's catalog entry. They name only data blocks.
pub fn copy_storage(
    source: &dyn BlockSource,
    indexes: &[KeyIndex],
    catalog: &mut Serializer,
) -> Result<()> {
    catalog
        .start_field(104)
        .write_unsigned(indexes.len() as u64);
    indexes.iter().try_for_each(|index| {
        Reader::new(source, index.storage).copy_bytes(&mut catalog.bytes, |reader| {
            reader.skip_value(Encoding::Object(schema::INDEX_STORAGE))
        })
    })
}
