//! The types of a table's columns, as the catalog has resolved them.

pub use libduckdb_sys::v2::DUCKDB_V2_LOGICAL_TYPE_ID as TypeId;
use libduckdb_sys::v2::*;
use pagelayer_engine_protocol::types::{EngineResult, TableReference};

use super::{Connection, Owned, copy_string};

pub struct ResolvedType {
    pub id: TypeId,
    /// The alias if there is one, and otherwise the name of `id`.
    pub name: String,
    /// The item type of a LIST or an ARRAY, or the field types of a STRUCT.
    pub children: Vec<ResolvedType>,
}

impl Connection {
    /// Includes generated columns.
    pub fn get_column_types(&self, table: &TableReference) -> EngineResult<Vec<ResolvedType>> {
        let Some(description) = self.describe_table(table)? else {
            return Ok(Vec::new());
        };
        // SAFETY: the description is alive, and each column is owned and owns its type.
        unsafe {
            let handle = description.handle;
            (0..get!(duckdb_v2_table_description_get_column_count(handle))?)
                .map(|index| {
                    let column = get!(duckdb_v2_table_description_get_column(handle, index))?;
                    let column = Owned::new(column, duckdb_v2_column_description_destroy);
                    resolve_type(get!(duckdb_v2_column_description_get_type(column.handle))?)
                })
                .collect()
        }
    }
}

/// # Safety
/// `logical_type` is alive.
unsafe fn resolve_type(logical_type: duckdb_v2_logical_type_handle) -> EngineResult<ResolvedType> {
    // SAFETY: the parameters that are read are types, and each value and its type are owned.
    unsafe {
        let id = get!(duckdb_v2_logical_type_get_id(logical_type))?;
        let child_count = match id {
            TypeId::DUCKDB_V2_LOGICAL_TYPE_ID_LIST | TypeId::DUCKDB_V2_LOGICAL_TYPE_ID_ARRAY => 1,
            TypeId::DUCKDB_V2_LOGICAL_TYPE_ID_STRUCT => {
                get!(duckdb_v2_logical_type_get_param_count(logical_type))?
            }
            _ => 0,
        };
        let resolve_child = |index| {
            let value = get!(duckdb_v2_logical_type_get_param(
                logical_type,
                index,
                &mut duckdb_v2_str::default()
            ))?;
            let value = Owned::new(value, duckdb_v2_value_destroy);
            let child = get!(duckdb_v2_value_get_type(value.handle))?;
            let child = Owned::new(child, duckdb_v2_logical_type_destroy);
            resolve_type(child.handle)
        };
        Ok(ResolvedType {
            id,
            name: copy_string(get!(duckdb_v2_logical_type_get_name(logical_type))?),
            children: (0..child_count)
                .map(resolve_child)
                .collect::<EngineResult<_>>()?,
        })
    }
}
