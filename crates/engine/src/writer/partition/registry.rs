//! The protected table that lists the partitioned tables.

use pagelayer_engine_protocol::types::*;

use crate::catalog::resolve_view;
use crate::duckdb::Connection;

const REGISTRY_NAME: &str = "partitioned_tables";
const FORMAT_VERSION: &str = "1";

#[derive(Clone, Debug)]
pub struct PartitionedTable {
    pub catalog: String,
    pub schema: String,
    /// As it was spelled at its creation.
    pub name: String,
    /// The start of the partitions' names. It stays when the table is renamed.
    pub stem: String,
    pub max_row_count: u64,
    /// Oldest first. Never empty.
    pub numbers: Vec<u64>,
}

impl PartitionedTable {
    pub fn get_name(&self) -> TableName {
        TableName::new(&self.catalog, &self.schema, &self.name)
    }

    pub fn get_partition_name(&self, suffix: impl std::fmt::Display) -> String {
        format!("{}{PARTITION_INFIX}{suffix}", self.stem)
    }

    /// An object in the table's schema.
    pub fn get_reference(&self, name: String) -> TableReference {
        TableReference {
            catalog: Some(self.catalog.clone()),
            schema: Some(self.schema.clone()),
            name,
        }
    }

    pub fn get_view_sql(&self) -> String {
        self.get_reference(self.name.clone()).to_sql()
    }

    pub fn get_partition_sql(&self, suffix: impl std::fmt::Display) -> String {
        self.get_reference(self.get_partition_name(suffix)).to_sql()
    }

    pub fn get_newest_number(&self) -> u64 {
        *self.numbers.last().expect("a table has a partition")
    }

    pub fn get_newest_reference(&self) -> TableReference {
        self.get_reference(self.get_partition_name(self.get_newest_number()))
    }

    pub fn get_newest_path(&self) -> [String; 3] {
        let name = self.get_partition_name(self.get_newest_number());
        [self.catalog.clone(), self.schema.clone(), name]
    }

    pub fn has_partition(&self, table: &TableName) -> bool {
        let stem = table
            .name
            .rsplit_once(PARTITION_INFIX)
            .map(|(stem, _)| stem);
        table.schema.eq_ignore_ascii_case(&self.schema)
            && stem.is_some_and(|stem| stem.eq_ignore_ascii_case(&self.stem))
    }

    /// Whether the view of this name reads the newest partition. In a database that release 0.3.0
    /// wrote, the row of a dropped table can have the stem of another table's partitions.
    fn has_view(&self, connection: &Connection) -> EngineResult<bool> {
        let sql = "SELECT 1 FROM system.main.duckdb_views()
            WHERE database_name = $1 AND schema_name = $2 AND view_name = $3
                AND system.main.contains(system.main.replace(sql, '\"', ''), $4)";
        let partition = (self.get_partition_name(self.get_newest_number())).replace('"', "");
        connection.has_rows(sql, &[&self.catalog, &self.schema, &self.name, &partition])
    }

    pub fn insert_row(&self, connection: &Connection) -> EngineResult<()> {
        let registry = get_registry(&self.catalog).to_sql();
        if connection
            .find_table(&get_registry(&self.catalog))?
            .is_none()
        {
            connection.run(&format!(
                "CREATE SCHEMA IF NOT EXISTS {}.{PROTECTED_SCHEMA};
                 CREATE TABLE {registry} (format_version INTEGER, key VARCHAR, schema_name VARCHAR, table_name VARCHAR,
                     stem VARCHAR, max_rows UBIGINT, partition_numbers UBIGINT[])",
                quote_identifier(&self.catalog)
            ))?;
        }
        let texts = [
            &create_key(&self.get_name()),
            &self.schema,
            &self.name,
            &self.stem,
        ]
        .map(|text| quote_string(text));
        let row = format!(
            "{FORMAT_VERSION}, {}, {}, {:?}",
            texts.join(", "),
            self.max_row_count,
            self.numbers
        );
        // An earlier row with this name or this stem is stale: DROP SCHEMA has removed its table.
        let [key, schema, _, stem] = &texts;
        connection
            .run(&format!(
                "DELETE FROM {registry} WHERE key = {key} OR (schema_name = {schema} AND stem = {stem});
                INSERT INTO {registry} VALUES ({row})"
            ))
            .map(drop)
    }

    pub fn delete_row(&self, connection: &Connection) -> EngineResult<()> {
        let key = quote_string(&create_key(&self.get_name()));
        connection
            .run(&format!(
                "DELETE FROM {} WHERE key = {key}",
                get_registry(&self.catalog).to_sql()
            ))
            .map(drop)
    }
}

fn get_registry(catalog: &str) -> TableReference {
    TableName::new(catalog, PROTECTED_SCHEMA, REGISTRY_NAME).to_reference()
}

fn create_key(table: &TableName) -> String {
    TableReference {
        catalog: None,
        ..table.to_reference()
    }
    .to_sql()
}

pub fn has_registry(connection: &Connection) -> EngineResult<bool> {
    Ok(connection
        .find_table(&get_registry(connection.get_catalog()))?
        .is_some())
}

/// The rows for which the SQL `condition` holds, if their tables still exist.
pub fn list_tables(
    connection: &Connection,
    condition: &str,
) -> EngineResult<Vec<PartitionedTable>> {
    if !has_registry(connection)? {
        return Ok(Vec::new());
    }
    let sql = format!(
        "SELECT format_version, schema_name, table_name, stem, max_rows, partition_numbers::VARCHAR,
            system.main.count_star() OVER (PARTITION BY system.main.lower(schema_name), system.main.lower(stem)) > 1
        FROM {} QUALIFY {condition}",
        get_registry(connection.get_catalog()).to_sql()
    );
    let mut tables = Vec::new();
    for row in connection.query_strings(&sql, &[])? {
        let [version, schema, name, stem, max_rows, numbers, shares_stem] = row;
        if version != FORMAT_VERSION {
            return Err(EngineError::invalid(format!(
                "partitioned table {name} has format version {version}, but this release supports version {FORMAT_VERSION}"
            )));
        }
        let numbers: Vec<u64> = serde_json::from_str(&numbers).unwrap_or_default();
        let (Ok(max_row_count), false) = (max_rows.parse(), numbers.is_empty()) else {
            return Err(EngineError::invalid(format!(
                "the registry row of partitioned table {name} is malformed"
            )));
        };
        let table = PartitionedTable {
            catalog: connection.get_catalog().to_owned(),
            schema,
            name,
            stem,
            max_row_count,
            numbers,
        };
        if connection
            .find_table(&table.get_newest_reference())?
            .is_some()
            && (shares_stem == "false" || table.has_view(connection)?)
        {
            tables.push(table);
        }
    }
    Ok(tables)
}

pub fn find_table(
    connection: &Connection,
    name: &TableName,
) -> EngineResult<Option<PartitionedTable>> {
    if name.is_temporary() {
        return Ok(None);
    }
    Ok(list_tables(
        connection,
        &format!("key = {}", quote_string(&create_key(name))),
    )?
    .pop())
}

/// Replaces each partition in `names` by its table.
pub fn replace_partition_names(
    connection: &Connection,
    names: &mut [TableName],
) -> EngineResult<()> {
    if !names.iter().any(|name| name.name.contains(PARTITION_INFIX)) {
        return Ok(());
    }
    let tables = list_tables(connection, "true")?;
    for name in names.iter_mut() {
        if let Some(table) = tables.iter().find(|table| table.has_partition(name)) {
            *name = table.get_name();
        }
    }
    Ok(())
}

/// The partitioned table that `table` names, given that it names no plain table.
pub fn find_partitioned_table(
    connection: &Connection,
    table: &TableReference,
) -> EngineResult<Option<PartitionedTable>> {
    match resolve_view(connection, table)? {
        Some(name) => find_table(connection, &name),
        None => Ok(None),
    }
}
