//! Reads a table's definition in one database, and writes the SQL that creates it in another.

mod row_order;

use self::row_order::{DEPTH_COLUMN, RowOrder};
use crate::engine::{
    EngineConnection, EngineError, EngineResult, PARTITION_INFIX, PARTITION_OPTION,
    PROTECTED_SCHEMA, RESTORE_SOURCE_SETTING, TableName, TableReference,
    format_dependency_schemas_query, format_search_path_setting, quote_identifier, quote_string,
};

/// All of a table but its rows and its triggers.
pub struct TableCopy {
    /// As it was spelled at the table's creation.
    pub name: String,
    /// The quoted names of the stored columns.
    column_list: String,
    /// Returns the rows that [`Self::format_statements`] inserts.
    pub rows_sql: String,
    /// Why a copy cannot replace the table.
    pub unsupported_reason: Option<&'static str>,
    /// Of its hierarchy, if it has a foreign key to itself.
    pub max_depth: Option<u64>,
    /// The CREATE statement from its first parenthesis on.
    column_definitions: String,
    /// With the column's name, or `None` for the table.
    comments: Vec<(Option<String>, String)>,
    indexes: Vec<Index>,
    /// The schemas of the objects that its expressions name.
    dependency_schemas: Vec<String>,
    partition_max_rows: Option<u64>,
}

struct Index {
    name: String,
    is_unique: bool,
    /// In parentheses.
    expressions: String,
    comment: Option<String>,
}

impl TableCopy {
    /// Fails if the table is missing, or if SQL cannot express its definition.
    pub async fn read(
        connection: &mut dyn EngineConnection,
        table: &TableName,
    ) -> EngineResult<Self> {
        let summary = (connection.list_tables().await?.into_iter())
            .find(|other| TableName::new(&table.catalog, &other.schema, &other.name) == *table)
            .ok_or_else(|| EngineError::invalid("the snapshot has no such table"))?;
        (connection.check_unique_indexes(table).await).map_err(|error| match error.is_fatal() {
            true => error,
            false => EngineError::invalid(format!(
                "it lacks a UNIQUE index there, so the copy would accept duplicates: restore another snapshot, or read the rows from this one and load them. In the snapshot, {}",
                error.message
            )),
        })?;
        let description = connection.describe_table(&table.to_reference()).await?;
        let definition = description.expect("the table is listed").definition;
        let columns = definition.columns.iter();
        let columns = Vec::from_iter(columns.map(|column| quote_identifier(&column.name)));

        let plan = format!(
            "system.main.json_serialize_plan({}, skip_empty := true)",
            quote_string(&format!("FROM {}", table.to_sql()))
        );
        let sql =
            format!("SELECT unnest(system.main.json_extract({plan}, '$..returned_types[*]'))");
        let has_nested_collation = |[column_type]: &[String; 1]| {
            column_type.contains(r#""collation":""#)
                && !column_type.starts_with(r#"{"id":"VARCHAR""#)
        };
        if connection
            .query_strings(&sql)
            .await?
            .iter()
            .any(has_nested_collation)
        {
            return Err(EngineError::invalid(
                "it has a collation inside a nested type, which CREATE TABLE cannot express",
            ));
        }
        let [schema, name] = [&summary.schema, &summary.name].map(|text| quote_string(text));
        // All partitions have one definition.
        let stored_name = match summary.partition_max_rows {
            None => name,
            Some(_) => format!(
                "(SELECT system.main.concat(stem, '{PARTITION_INFIX}', partition_numbers[1])
                  FROM {PROTECTED_SCHEMA}.partitioned_tables WHERE schema_name = {schema} AND table_name = {name})"
            ),
        };
        let filter = format!(
            "WHERE database_name = system.main.current_database() AND schema_name = {schema} AND table_name = {stored_name}"
        );

        let sql = format!("SELECT sql FROM system.main.duckdb_tables() {filter}");
        let [statement] = (connection.query_strings(&sql).await?.pop())
            .ok_or_else(|| EngineError::invalid("the catalog does not list its definition"))?;
        let sql = format!(
            "SELECT '', comment FROM system.main.duckdb_tables() {filter} AND comment IS NOT NULL
             UNION ALL SELECT column_name, comment FROM system.main.duckdb_columns() {filter} AND comment IS NOT NULL"
        );
        let comments = connection.query_strings(&sql).await?.into_iter();
        let comments = comments.map(|[column, text]| (get_nonempty(column), text));
        let sql = format!(
            "SELECT index_name, is_unique, sql, comment FROM system.main.duckdb_indexes() {filter}"
        );
        let indexes = connection.query_strings(&sql).await?.into_iter();
        let indexes = indexes.map(|[name, is_unique, statement, comment]| Index {
            name,
            is_unique: is_unique == "true",
            expressions: strip_to_parenthesis(&statement),
            comment: get_nonempty(comment),
        });
        let column_list = columns.join(", ");
        let rows_sql = format!("SELECT {column_list} FROM {}", table.to_sql());
        let order = RowOrder::read(connection, &filter, &rows_sql).await?;
        let sql = format_dependency_schemas_query(&filter);
        Ok(Self {
            dependency_schemas: connection.query_strings::<1>(&sql).await?.concat(),
            column_list,
            max_depth: order.as_ref().map(|order| order.max_depth),
            rows_sql: order.map_or(rows_sql, |order| order.query),
            unsupported_reason: find_unsupported_reason(connection, table).await?,
            column_definitions: strip_to_parenthesis(&statement),
            comments: comments.collect(),
            indexes: indexes.collect(),
            partition_max_rows: summary.partition_max_rows,
            name: summary.name,
        })
    }

    /// The SET statement under which its expressions bind in the database of `connection`.
    /// `None` for the default search path.
    pub async fn create_search_path_setting(
        &self,
        connection: &mut dyn EngineConnection,
        table: &TableName,
    ) -> EngineResult<Option<String>> {
        if table.schema == "main" && self.dependency_schemas.iter().all(|name| name == "main") {
            return Ok(None);
        }
        // A column's type is copied as its definition, so the type's schema need not exist.
        let sql = "SELECT schema_name FROM system.main.duckdb_schemas()
            WHERE database_name = system.main.current_database()";
        let existing_schemas = connection.query_strings::<1>(sql).await?.concat();
        let mut schemas = self.dependency_schemas.clone();
        schemas.retain(|schema| existing_schemas.contains(schema));
        Ok(Some(format_search_path_setting(
            &table.catalog,
            &schemas,
            &table.schema,
        )))
    }

    /// The statements that create `table` with the rows of `source_sql`. Index names are unique in
    /// a schema, so each starts with `index_prefix`.
    pub fn format_statements(
        &self,
        table: &TableReference,
        source_sql: &str,
        index_prefix: &str,
    ) -> Vec<String> {
        let (table_sql, columns) = (table.to_sql(), &self.column_list);
        let source_setting = format!("{RESTORE_SOURCE_SETTING}{}", quote_string(source_sql));
        let has_restricted_type = self.column_definitions.contains("TIMESTAMPTZ_NS");
        let mut statements = Vec::from_iter(has_restricted_type.then(|| source_setting.clone()));
        statements.push(format!(
            "CREATE TABLE {table_sql} {}",
            self.column_definitions
        ));
        let insert = format!("INSERT INTO {table_sql} ({columns})");
        match self.max_depth {
            None => statements.push(format!("{insert} FROM {source_sql}")),
            Some(max_depth) => statements.extend((0..=max_depth).map(|depth| {
                format!("{insert} SELECT * EXCLUDE ({DEPTH_COLUMN}) FROM {source_sql} WHERE {DEPTH_COLUMN} = {depth}")
            })),
        }
        let format_comment =
            |object: String, text: &str| format!("COMMENT ON {object} IS {}", quote_string(text));
        for (column, text) in &self.comments {
            let object = match column {
                Some(column) => format!("COLUMN {table_sql}.{}", quote_identifier(column)),
                None => format!("TABLE {table_sql}"),
            };
            statements.push(format_comment(object, text));
        }
        if (self.indexes.iter()).any(|index| index.expressions.matches('(').count() > 1) {
            statements.push(source_setting);
        }
        for index in &self.indexes {
            let reference = TableReference {
                name: format!("{index_prefix}{}", index.name),
                ..table.clone()
            };
            statements.push(format!(
                "CREATE {}INDEX {} ON {table_sql} {}",
                if index.is_unique { "UNIQUE " } else { "" },
                quote_identifier(&reference.name),
                index.expressions
            ));
            let object = format!("INDEX {}", reference.to_sql());
            statements.extend(
                index
                    .comment
                    .as_ref()
                    .map(|text| format_comment(object, text)),
            );
        }
        statements.extend(self.partition_max_rows.map(|max_rows| {
            format!("ALTER TABLE {table_sql} SET ({PARTITION_OPTION} = {max_rows})")
        }));
        statements
    }
}

/// What would be lost if `table` were dropped and created again. `None` also if it is missing.
pub async fn find_unsupported_reason(
    connection: &mut dyn EngineConnection,
    table: &TableName,
) -> EngineResult<Option<&'static str>> {
    let description = connection.describe_table(&table.to_reference()).await?;
    let has_triggers = description.is_some_and(|table| table.definition.has_triggers);
    Ok(has_triggers.then_some("has a trigger"))
}

fn get_nonempty(text: String) -> Option<String> {
    (!text.is_empty()).then_some(text)
}

/// Removes the part of a CREATE statement that names the object, and the final semicolon.
fn strip_to_parenthesis(statement: &str) -> String {
    let mut is_quoted = false;
    let suffix = statement.trim_start_matches(|character| {
        is_quoted ^= character == '"';
        is_quoted || character != '('
    });
    suffix.trim_end_matches(';').to_owned()
}
