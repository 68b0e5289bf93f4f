//! Finds the tables and other objects that a CREATE, ALTER or DROP changes.

use std::collections::BTreeSet;

use pagelayer_engine_protocol::constraints::CONSTRAINTS_SQL;
use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use super::index_types::check_index_types;
use super::macros::{check_macro_name, check_stored_expressions};
use super::plan::{Inspector, get_items, get_text};
use crate::catalog::{create_table_name, get_path};
use crate::writer::index_listing::{has_index, query_indexes};
use crate::writer::index_records::check_view_name;
use crate::writer::stored_types::check_stored_types;

/// A database's objects but indexes and macros: oid, type, catalog, schema, name, and the table that it is part of.
const OBJECTS_SQL: &str = "
    SELECT table_oid, 'TABLE_ENTRY', database_name, schema_name, table_name, table_name FROM system.main.duckdb_tables()
    UNION ALL SELECT view_oid, 'VIEW_ENTRY', database_name, schema_name, view_name, view_name FROM system.main.duckdb_views() WHERE NOT internal
    UNION ALL SELECT trigger_oid, 'TRIGGER_ENTRY', database_name, schema_name, trigger_name, table_name FROM system.main.duckdb_triggers()
    UNION ALL SELECT sequence_oid, 'SEQUENCE_ENTRY', database_name, schema_name, sequence_name, '' FROM system.main.duckdb_sequences()
    UNION ALL SELECT type_oid, 'TYPE_ENTRY', database_name, schema_name, type_name, '' FROM system.main.duckdb_types() WHERE NOT internal";

/// Can fail beside another transaction, so only a statement that names an index runs it.
const INDEXES_SQL: &str = "
    UNION ALL SELECT index_oid, 'INDEX_ENTRY', database_name, schema_name, index_name, table_name FROM system.main.duckdb_indexes()";

/// Takes 20 ms, and no object is dropped with a macro unless the macro or its schema is named.
const MACROS_SQL: &str = "
    UNION ALL SELECT function_oid, 'MACRO_ENTRY', database_name, schema_name, function_name, '' FROM system.main.duckdb_functions() WHERE NOT internal";

/// `None` for a table.
fn parse_object_type(entry_type: &str) -> EngineResult<Option<ObjectType>> {
    Ok(Some(match entry_type {
        "TABLE_ENTRY" | "ALTER_TABLE" => return Ok(None),
        "VIEW_ENTRY" | "ALTER_VIEW" => ObjectType::View,
        "INDEX_ENTRY" => ObjectType::Index,
        "TRIGGER_ENTRY" => ObjectType::Trigger,
        "SEQUENCE_ENTRY" => ObjectType::Sequence,
        "TYPE_ENTRY" => ObjectType::Type,
        "MACRO_ENTRY" | "TABLE_MACRO_ENTRY" => ObjectType::Macro,
        "SCHEMA_ENTRY" | "ALTER_SCHEMA" => ObjectType::Schema,
        _ => {
            return Err(EngineError::denied(format!(
                "clients may not change objects of type {entry_type}"
            )));
        }
    }))
}

impl Inspector<'_> {
    pub fn visit_definition(&mut self, operator: &str, info: &Value) -> EngineResult<()> {
        let type_keys = ["entry_catalog_type", "catalog_entry_type", "type"];
        let entry_type = type_keys.iter().find_map(|key| info[key].as_str());
        let object_type = parse_object_type(entry_type.unwrap_or_default())?;
        let mut path = get_path(info);
        self.check_path(&path)?;
        if object_type == Some(ObjectType::Schema) {
            path.push("");
            if path.len() > 3 {
                return Err(EngineError::invalid("nested schemas are not supported"));
            }
        }
        check_stored_expressions(self.connection, info)?;
        if operator == "CREATE_INDEX" {
            check_index_types(self.connection, info)?;
        }
        if operator == "CREATE_MACRO" && entry_type == Some("MACRO_ENTRY") {
            check_macro_name(self.connection, get_text(info, "name"))?;
        }
        if operator == "CREATE_VIEW" || operator == "ALTER" {
            let new_names = ["new_view_name", "new_table_name"].map(|key| info[key].as_str());
            (new_names.into_iter().flatten().chain(path.last().copied()))
                .try_for_each(check_view_name)?;
        }
        let names = self.resolve_path(&path)?;
        // It is logged even if the object is missing.
        self.analysis.writes_database |= !names.iter().any(TableName::is_temporary);
        let is_removal = operator == "DROP" || info["on_conflict"] == "REPLACE_ON_CONFLICT";
        let is_existing = is_removal || operator == "ALTER";
        if operator != "DROP" && !names.iter().any(TableName::is_temporary) {
            check_stored_types(self.connection, info)?;
        }
        for name in names {
            let base_table = get_path(&info["base_table"])
                .pop()
                .or(get_path(&info["extra_drop_info"]["base_table"]).pop());
            let foreign_keys = get_items(&info["constraints"])
                .iter()
                .chain([&info["constraint"]]);
            let related_names = [
                matches!(object_type, None | Some(ObjectType::View)).then_some(name.name.as_str()),
                base_table,
                info["table"].as_str(),
                info["new_table_name"].as_str(),
                info["new_view_name"].as_str(),
            ];
            // A foreign key is stored in both tables.
            let related_names = related_names
                .into_iter()
                .flatten()
                .chain(foreign_keys.filter_map(|constraint| constraint["table"].as_str()));
            for related_name in related_names {
                self.add_written_table(&[&name.catalog, &name.schema, related_name])?;
            }
            if let Some(owner) = info["owner_name"].as_str() {
                if !name.is_temporary() {
                    return Err(EngineError::invalid(format!(
                        "sequence {name} cannot have an owner, because DuckDB does not store OWNED BY: omit this statement, and drop the sequence after {owner}"
                    )));
                }
                let path = [&name.catalog, get_text(info, "owner_schema"), owner];
                self.add_written_table(&path)?;
            }
            if info["cascade"] == true && operator == "DROP"
                || is_existing && object_type == Some(ObjectType::Index)
            {
                self.add_dependents(object_type, &name)?;
            }
            if is_removal && object_type.is_none() {
                self.add_triggers(&name)?;
            }
            self.analysis
                .defined_objects
                .extend(object_type.map(|object_type| (object_type, name)));
        }
        if is_existing && matches!(object_type, None | Some(ObjectType::Schema))
            || info["cascade"] == true
        {
            self.add_referenced_tables()?;
        }
        // The binder keeps no plan of a trigger's body.
        for dependency in get_items(&info["dependencies"]["set"]) {
            let entry = &dependency["entry"];
            if operator == "CREATE_TRIGGER" && entry["type"] == "TABLE_ENTRY" {
                let path = [
                    &dependency["catalog"],
                    &entry["schema_path"][0],
                    &entry["name"],
                ];
                let path = path.map(|part| part.as_str().unwrap_or_default());
                if let Some((table, _)) = path[2].split_once(PARTITION_INFIX) {
                    return Err(EngineError::invalid(format!(
                        "table {table} is partitioned, so a trigger cannot read it: the trigger's dependency would prevent new partitions"
                    )));
                }
                self.add_read_table(&path);
            }
        }
        Ok(())
    }

    /// With IF EXISTS the binder leaves a missing object's path incomplete. Returns each name that
    /// it could resolve to.
    fn resolve_path(&mut self, path: &[&str]) -> EngineResult<Vec<TableName>> {
        let catalog = self.connection.get_catalog();
        Ok(match path {
            [_, _, _] => Vec::from_iter(create_table_name(path)),
            [qualifier, name] if qualifier.eq_ignore_ascii_case("temp") => {
                vec![TableName::new("temp", "main", name)]
            }
            [schema, name] if !schema.eq_ignore_ascii_case(catalog) => {
                vec![TableName::new(catalog, schema, name)]
            }
            [name] | [_, name] => {
                let sql = "SELECT unnest(system.main.current_schemas(false)) UNION SELECT 'main'";
                let schemas = self.connection.query_strings(sql, &[])?;
                Vec::from_iter(
                    schemas
                        .iter()
                        .map(|[schema]| TableName::new(catalog, schema, name)),
                )
            }
            _ => {
                self.analysis.writes_unknown_tables = true;
                Vec::new()
            }
        })
    }

    /// Adds what a DROP ... CASCADE of the object removes, and the table of each index and trigger.
    fn add_dependents(
        &mut self,
        root_type: Option<ObjectType>,
        root: &TableName,
    ) -> EngineResult<()> {
        let is_schema = root_type == Some(ObjectType::Schema);
        let rows = match root_type {
            Some(ObjectType::Index) if !has_index(self.connection, root)? => return Ok(()),
            Some(ObjectType::Index) => {
                query_indexes(self.connection, &[OBJECTS_SQL, INDEXES_SQL].concat())?
            }
            Some(ObjectType::Schema | ObjectType::Macro) => {
                (self.connection).query_strings(&[OBJECTS_SQL, MACROS_SQL].concat(), &[])?
            }
            _ => self.connection.query_strings(OBJECTS_SQL, &[])?,
        };
        let mut objects = Vec::new();
        for [oid, entry_type, catalog, schema, name, table] in rows {
            let create_name = |name| TableName::new(&catalog, &schema, name);
            objects.push((
                oid,
                parse_object_type(&entry_type)?,
                create_name(&name),
                create_name(&table),
            ));
        }
        let mut pending = Vec::new();
        for (oid, object_type, name, _) in &objects {
            let is_in_schema =
                is_schema && (&name.catalog, &name.schema) == (&root.catalog, &root.schema);
            // Two tables can have triggers with the same name, and no object depends on one.
            if is_in_schema
                || (*object_type == root_type
                    && name == root
                    && root_type != Some(ObjectType::Trigger))
            {
                pending.push(oid);
            }
        }
        // A table also takes the sequences that it owns with it.
        let sql = "SELECT objid, refobjid FROM system.main.duckdb_dependencies()
            UNION ALL SELECT refobjid, objid FROM system.main.duckdb_dependencies()
            WHERE deptype = 'a' AND objid IN (SELECT sequence_oid FROM system.main.duckdb_sequences())";
        let dependencies = self.connection.query_strings(sql, &[])?;
        let mut dropped_oids = BTreeSet::new();
        while let Some(oid) = pending.pop() {
            if dropped_oids.insert(oid) {
                let edges = dependencies.iter().filter(|[subject, _]| subject == oid);
                pending.extend(edges.map(|[_, dependent]| dependent));
            }
        }
        // An index depends on its table.
        let mut index_oids = dropped_oids.clone();
        for (oid, object_type, ..) in &objects {
            if *object_type != Some(ObjectType::Index) {
                index_oids.remove(oid);
            }
        }
        for [subject, dependent] in &dependencies {
            if index_oids.contains(dependent) {
                let tables = (objects.iter())
                    .filter(|(oid, object_type, ..)| oid == subject && object_type.is_none());
                (self.analysis.written_tables).extend(tables.map(|(.., table)| table.clone()));
            }
        }
        for (_, object_type, name, table) in objects
            .iter()
            .filter(|object| dropped_oids.contains(&object.0))
        {
            // DuckDB would leave the view, and each partition without the dependency.
            let is_whole_table =
                root.name.contains(PARTITION_INFIX) || (is_schema && name.schema == root.schema);
            if let Some((stem, _)) = name.name.split_once(PARTITION_INFIX)
                && !is_whole_table
            {
                return Err(EngineError::invalid(format!(
                    "table {stem} is partitioned, so CASCADE cannot drop it as a dependent: drop the table first"
                )));
            }
            self.analysis
                .defined_objects
                .extend(object_type.map(|object_type| (object_type, name.clone())));
            if !table.name.is_empty() {
                self.analysis.written_tables.push(table.clone());
            }
        }
        Ok(())
    }

    /// DuckDB drops the triggers of `table` with it, also without CASCADE.
    fn add_triggers(&mut self, table: &TableName) -> EngineResult<()> {
        let sql = "SELECT database_name, schema_name, table_name, trigger_name FROM system.main.duckdb_triggers()";
        for [catalog, schema, name, trigger] in self.connection.query_strings(sql, &[])? {
            if TableName::new(&catalog, &schema, &name) == *table {
                let trigger = TableName::new(&catalog, &schema, &trigger);
                (self.analysis.defined_objects).push((ObjectType::Trigger, trigger));
            }
        }
        Ok(())
    }

    /// Dropping or altering a table with a foreign key alters the table that the key references.
    fn add_referenced_tables(&mut self) -> EngineResult<()> {
        let sql = &format!(
            "SELECT database_name, schema_name, table_name, referenced_table
            FROM {CONSTRAINTS_SQL} WHERE referenced_table IS NOT NULL"
        );
        let written_tables = self.analysis.written_tables.clone();
        for [catalog, schema, name, referenced] in self.connection.query_strings(sql, &[])? {
            if written_tables.contains(&TableName::new(&catalog, &schema, &name)) {
                self.analysis
                    .written_tables
                    .push(TableName::new(&catalog, &schema, &referenced));
            }
        }
        Ok(())
    }
}
