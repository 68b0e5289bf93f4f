//! The catalog: every definition in a database, and where each table's row groups are listed.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::blocks::{BlockSource, Pointer};
use crate::error::{Result, ensure, unsupported};
use crate::fingerprint::Fingerprint;
use crate::header::Header;
use crate::objects::{DepthLimit, read_type};
use crate::reader::Reader;
use crate::schema::Encoding::{Blob, Boolean, Varint};
use crate::schema::{self, Fields};
use crate::types::ColumnType;

pub(crate) const TABLE_ENTRY: u64 = 1;
const SEQUENCE_ENTRY: u64 = 6;

#[derive(Debug)]
pub struct Catalog {
    /// Covers every definition. It omits data, statistics and the counters of sequences.
    pub digest: Fingerprint,
    pub tables: Vec<Arc<Table>>,
    /// By schema and name in lower case, without the tables of nested schemas.
    table_indexes: FxHashMap<[String; 2], usize>,
}

#[derive(Debug)]
pub struct Table {
    /// The schema's name, after the names of any schemas that contain it.
    pub schema_path: Vec<String>,
    pub name: String,
    pub columns: Vec<ColumnDefinition>,
    /// Includes the deleted rows that no vacuum has removed.
    pub row_count: u64,
    /// Covers the whole definition.
    pub digest: Fingerprint,
    /// The start of the statistics and row groups. Equal pointers recur with other data.
    pub pointer: Pointer,
    pub(crate) next_row_id: u64,
    /// Where the constraints and the indexes are serialized, in the snapshot of this catalog only.
    pub(crate) constraints: Pointer,
    pub(crate) indexes: Pointer,
}

#[derive(Debug)]
pub struct ColumnDefinition {
    pub name: String,
    pub column_type: ColumnType,
    pub is_generated: bool,
    /// Covers the name, the whole type, and the expression of a generated column.
    pub digest: Fingerprint,
    /// Where the type is serialized, in the snapshot of this catalog only.
    pub(crate) type_pointer: Pointer,
}

impl Catalog {
    pub fn read(source: &dyn BlockSource, header: &Header) -> Result<Self> {
        let (mut digests, mut tables) = (Vec::new(), Vec::new());
        if let Some(start) = header.catalog {
            let mut reader = Reader::new(source, start);
            digests =
                (reader.expect_field(100)?).read_list(|reader| read_entry(reader, &mut tables))?;
            reader.end_object()?;
        }
        // The order of the entries has no effect on queries.
        digests.sort_unstable();
        digests.push(Fingerprint::compute(header.storage_version.as_bytes()));
        let mut table_indexes = FxHashMap::default();
        for (index, table) in tables.iter().enumerate() {
            if let [schema] = &table.schema_path[..] {
                let key = [schema, &table.name].map(|name| name.to_ascii_lowercase());
                let is_unique = table_indexes.insert(key, index).is_none();
                ensure!(
                    is_unique,
                    "schema {schema:?} has two tables named {:?}",
                    table.name
                );
            }
        }
        Ok(Self {
            digest: Fingerprint::combine(digests),
            tables,
            table_indexes,
        })
    }

    /// Like DuckDB, ignores the case of ASCII letters. `schema` is a top-level schema.
    pub fn find_table(&self, schema: &str, name: &str) -> Option<&Arc<Table>> {
        let index = self
            .table_indexes
            .get(&[schema, name].map(str::to_ascii_lowercase))?;
        Some(&self.tables[*index])
    }
}

impl Table {
    /// Like DuckDB, ignores the case of ASCII letters.
    pub fn find_column(&self, name: &str) -> Option<&ColumnDefinition> {
        (self.columns.iter()).find(|column| column.name.eq_ignore_ascii_case(name))
    }

    /// The columns that are not generated, in the order of a row group's pointers.
    pub fn list_stored_columns(&self) -> impl Iterator<Item = &ColumnDefinition> {
        self.columns.iter().filter(|column| !column.is_generated)
    }

    /// Returns the column and its index in [`Self::list_stored_columns`].
    pub fn find_stored_column(&self, name: &str) -> Result<(usize, &ColumnDefinition)> {
        let mut columns = self.list_stored_columns().enumerate();
        (columns.find(|(_, column)| column.name.eq_ignore_ascii_case(name)))
            .ok_or_else(|| unsupported!("table {:?} has no stored column {name:?}", self.name))
    }
}

/// Returns the digest of the entry's `CreateInfo`, and adds a table to `tables`.
fn read_entry(reader: &mut Reader, tables: &mut Vec<Arc<Table>>) -> Result<Fingerprint> {
    reader.record_bytes().clear();
    let catalog_type = reader.expect_field(99)?.read_unsigned()?;
    ensure!(
        reader.accept_nullable(100)? && reader.expect_field(100)?.read_unsigned()? == catalog_type,
        "a catalog entry of type {catalog_type} has no definition of that type"
    );
    let _catalog_name = reader.read_optional(101, Reader::read_string)?;
    let schema = reader.read_optional(102, Reader::read_string)?;
    reader.skip_fields(schema::ENTRY_OPTIONS)?;
    // They follow from the definitions, and their order changes when DuckDB restarts.
    skip_unrecorded(reader, schema::ENTRY_DEPENDENCIES)?;
    let _extension_name = reader.read_optional(110, Reader::read_string)?;
    let mut path = Vec::new();
    if reader.accept_field(111)? {
        path = reader.read_optional(100, |reader| reader.read_list(Reader::read_string))?;
        reader.end_object()?;
    }
    let digest = if catalog_type == TABLE_ENTRY {
        let table = read_table(reader, schema, &path)?;
        let digest = table.digest;
        tables.push(Arc::new(table));
        digest
    } else {
        skip_definition(reader, catalog_type)?;
        Fingerprint::compute(reader.record_bytes())
    };
    reader.end_object()?;
    Ok(digest)
}

fn skip_unrecorded(reader: &mut Reader, fields: Fields) -> Result<()> {
    reader.read_unrecorded(|reader| reader.skip_fields(fields))
}

fn skip_definition(reader: &mut Reader, catalog_type: u64) -> Result<()> {
    if catalog_type == SEQUENCE_ENTRY {
        // `nextval` changes the usage count (201), the start (205) and the last value (207).
        reader.skip_fields(&[(200, Blob)])?;
        skip_unrecorded(reader, &[(201, Varint)])?;
        reader.skip_fields(&[(202, Varint), (203, Varint), (204, Varint)])?;
        skip_unrecorded(reader, &[(205, Varint)])?;
        reader.skip_fields(&[(206, Boolean)])?;
        skip_unrecorded(reader, &[(207, schema::Encoding::Nullable(&Varint))])?;
    } else {
        let fields = schema::get_entry_fields(catalog_type)
            .ok_or_else(|| unsupported!("the catalog entry type {catalog_type} is unknown"))?;
        reader.skip_fields(fields)?;
    }
    reader.end_object()
}

/// `path` is the catalog, the schemas and the name. If it is empty, the table is in `schema`.
fn read_table(reader: &mut Reader, schema: String, path: &[String]) -> Result<Table> {
    let name = reader.read_optional(200, Reader::read_string)?;
    let (schema_path, name) = match path {
        [] => (vec![schema], name),
        [_catalog, schemas @ .., name] if !schemas.is_empty() => (schemas.to_vec(), name.clone()),
        _ => return Err(unsupported!("the table name {path:?} has no schema")),
    };
    let columns = (reader.expect_field(201)?.expect_field(100)?).read_list(read_column)?;
    reader.end_object()?;
    let constraints = reader.get_pointer();
    reader.skip_fields(schema::TABLE_OPTIONS)?;
    reader.end_object()?;
    let digest = Fingerprint::compute(reader.record_bytes());
    let pointer = reader.expect_field(101)?.read_pointer()?;
    let row_count = reader.expect_field(102)?.read_unsigned()?;
    let indexes = reader.get_pointer();
    reader.skip_fields(schema::TABLE_INDEXES)?;
    let next_row_id = reader.read_optional(105, |reader| reader.read_unsigned().map(Some))?;
    Ok(Table {
        schema_path,
        name,
        columns,
        row_count,
        digest,
        pointer,
        next_row_id: next_row_id.unwrap_or(row_count),
        constraints,
        indexes,
    })
}

fn read_column(reader: &mut Reader) -> Result<ColumnDefinition> {
    let start = reader.record_bytes().len();
    let name = reader.read_optional(100, Reader::read_string)?;
    let type_pointer = reader.expect_field(101)?.get_pointer();
    let column_type = read_type(reader, DepthLimit::MAX)?;
    let type_end = reader.record_bytes().len();
    reader.skip_fields(&[(102, schema::EXPRESSION)])?;
    let is_generated = reader.expect_field(103)?.read_boolean()?;
    let bytes = reader.record_bytes();
    // The expression of a stored column is its default, which does not affect stored rows.
    let end = if is_generated { bytes.len() } else { type_end };
    let digest = Fingerprint::compute(&bytes[start..end]);
    reader.skip_fields(schema::COLUMN_OPTIONS)?;
    reader.end_object()?;
    Ok(ColumnDefinition {
        name,
        column_type,
        is_generated,
        digest,
        type_pointer,
    })
}
