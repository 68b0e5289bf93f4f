//! Names and types.

use std::ptr::null_mut;

use libduckdb_sys::v2::*;
use pagelayer_engine_protocol::types::{EngineErrorKind, EngineResult, TableReference};

use super::{Connection, Owned, copy_string};

pub struct TypedName {
    pub name: String,
    /// As SQL.
    pub duckdb_type: String,
}

pub(super) fn get_fields(schema: &Owned<_duckdb_v2_schema>) -> EngineResult<Vec<TypedName>> {
    let mut fields = Vec::new();
    // SAFETY: the schema owns the names and types, and `text` has the capacity that is passed.
    unsafe {
        for index in 0..get!(duckdb_v2_schema_get_count(schema.handle))? {
            let mut name = duckdb_v2_str::default();
            let logical_type = get!(duckdb_v2_schema_get_field(schema.handle, index, &mut name))?;
            let length = get!(duckdb_v2_logical_type_to_text(logical_type, null_mut(), 0))?;
            let mut text = vec![0u8; length as usize + 1];
            get!(duckdb_v2_logical_type_to_text(
                logical_type,
                text.as_mut_ptr().cast(),
                length + 1
            ))?;
            let duckdb_type = String::from_utf8_lossy(&text[..length as usize]).into_owned();
            fields.push(TypedName {
                name: copy_string(name),
                duckdb_type,
            });
        }
    }
    Ok(fields)
}

pub(super) fn get_name_parts(name: &Owned<_duckdb_v2_qname>) -> EngineResult<Vec<String>> {
    // SAFETY: the name owns its parts.
    unsafe {
        (0..get!(duckdb_v2_qname_get_part_count(name.handle))?)
            .map(|index| {
                Ok(copy_string(get!(duckdb_v2_qname_get_part(
                    name.handle,
                    index
                ))?))
            })
            .collect()
    }
}

impl Connection {
    /// The catalog, schema and name of a base table, as they were spelled at its creation.
    pub fn find_table(&self, table: &TableReference) -> EngineResult<Option<Vec<String>>> {
        let Some(description) = self.describe_table(table)? else {
            return Ok(None);
        };
        // SAFETY: the description is alive, and the name is owned.
        unsafe {
            let resolved_name = get!(duckdb_v2_table_description_get_qname(description.handle))?;
            get_name_parts(&Owned::new(resolved_name, duckdb_v2_qname_destroy)).map(Some)
        }
    }

    pub(super) fn describe_table(
        &self,
        table: &TableReference,
    ) -> EngineResult<Option<Owned<_duckdb_v2_table_description>>> {
        let parts = [
            table.catalog.as_ref(),
            table.schema.as_ref(),
            Some(&table.name),
        ];
        let parts: Vec<duckdb_v2_str> = parts.into_iter().flatten().map(Into::into).collect();
        // SAFETY: the views outlive the call, and the names and the description are owned.
        unsafe {
            let name = Owned::new(
                get!(duckdb_v2_qname_create(parts.as_ptr(), parts.len() as u64))?,
                duckdb_v2_qname_destroy,
            );
            match get!(duckdb_v2_connection_describe_table(
                self.as_raw(),
                name.handle
            )) {
                Err(error) if error.kind == EngineErrorKind::NotFound => Ok(None),
                description => Ok(Some(Owned::new(
                    description?,
                    duckdb_v2_table_description_destroy,
                ))),
            }
        }
    }
}
