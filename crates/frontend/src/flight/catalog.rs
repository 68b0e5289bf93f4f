//! Flight SQL's catalog commands, answered from DuckDB's catalog. Names are passed as parameters.
//!
//! The queries run in the client's session, so that they see its transaction and its temporary tables.
//! They name no view, such as those of `information_schema`: a client's view can shadow its name.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema};
use arrow::error::ArrowError;
use arrow_flight::sql::metadata::{SqlInfoData, SqlInfoDataBuilder, XdbcTypeInfoDataBuilder};
use arrow_flight::sql::{Command, CommandGetTables, SqlInfo, SqlSupportedTransaction};
use futures::{StreamExt, TryStreamExt, stream};
use pagelayer_engine_protocol::constraints::CONSTRAINTS_SQL;
use tonic::Status;

use super::{Call, create_invalid_status};
use crate::{RequestContext, RequestError, Rows};
use pagelayer_engine_protocol::types::{
    PARTITION_INFIX, PROTECTED_SCHEMA, STAGING_PREFIX, TableName, quote_identifier,
};

/// In a table's schema, it marks a generated column.
const READ_ONLY_KEY: &str = "ARROW:FLIGHT:SQL:IS_READ_ONLY";
const TABLE_TYPES: [&str; 3] = ["LOCAL TEMPORARY", "TABLE", "VIEW"];

/// The catalog, schema and name of a table. `None` matches any.
type TableFilter = [Option<String>; 3];

pub(super) async fn run_catalog_command(call: &Call, command: Command) -> Result<Rows, Status> {
    let batch = match command {
        Command::CommandGetSqlInfo(command) => {
            command.into_builder(&create_sql_info(call)?).build()?
        }
        Command::CommandGetXdbcTypeInfo(command) => command
            .into_builder(&XdbcTypeInfoDataBuilder::new().build()?)
            .build()?,
        Command::CommandGetCatalogs(command) => {
            let mut builder = command.into_builder();
            for [catalog] in query_text(call, "SELECT current_database()", &[]).await? {
                builder.append(catalog);
            }
            builder.build()?
        }
        Command::CommandGetDbSchemas(command) => {
            let mut builder = command.into_builder();
            let sql = "SELECT database_name, schema_name FROM system.main.duckdb_schemas() WHERE database_name = current_database() AND schema_name <> $1";
            for [catalog, schema] in
                query_text(call, sql, &[Some(PROTECTED_SCHEMA.to_owned())]).await?
            {
                builder.append(catalog, schema);
            }
            builder.build()?
        }
        Command::CommandGetTableTypes(command) => {
            let mut builder = command.into_builder();
            TABLE_TYPES
                .into_iter()
                .for_each(|table_type| builder.append(table_type));
            builder.build()?
        }
        Command::CommandGetTables(command) => list_tables(call, command).await?,
        Command::CommandGetPrimaryKeys(command) => {
            list_primary_keys(
                call,
                [command.catalog, command.db_schema, Some(command.table)],
            )
            .await?
        }
        Command::CommandGetExportedKeys(command) => {
            list_foreign_keys(
                call,
                [command.catalog, command.db_schema, Some(command.table)],
                TableFilter::default(),
            )
            .await?
        }
        Command::CommandGetImportedKeys(command) => {
            list_foreign_keys(
                call,
                TableFilter::default(),
                [command.catalog, command.db_schema, Some(command.table)],
            )
            .await?
        }
        Command::CommandGetCrossReference(command) => {
            let referenced_table = [
                command.pk_catalog,
                command.pk_db_schema,
                Some(command.pk_table),
            ];
            list_foreign_keys(
                call,
                referenced_table,
                [
                    command.fk_catalog,
                    command.fk_db_schema,
                    Some(command.fk_table),
                ],
            )
            .await?
        }
        command => {
            return Err(Status::unimplemented(format!(
                "GetFlightInfo does not support {}",
                command.type_url()
            )));
        }
    };
    Ok(Rows {
        schema: batch.schema(),
        batches: stream::iter([Ok(batch)]).boxed(),
    })
}

fn create_sql_info(call: &Call) -> Result<SqlInfoData, Status> {
    let mut builder = SqlInfoDataBuilder::new();
    builder.append(SqlInfo::FlightSqlServerName, "pagelayer");
    builder.append(SqlInfo::FlightSqlServerVersion, env!("CARGO_PKG_VERSION"));
    builder.append(SqlInfo::FlightSqlServerArrowVersion, arrow::ARROW_VERSION);
    builder.append(
        SqlInfo::FlightSqlServerReadOnly,
        call.backend.is_read_only(),
    );
    builder.append(SqlInfo::FlightSqlServerSql, true);
    builder.append(SqlInfo::FlightSqlServerSubstrait, false);
    builder.append(
        SqlInfo::FlightSqlServerTransaction,
        SqlSupportedTransaction::Transaction as i32,
    );
    builder.append(
        SqlInfo::FlightSqlServerBulkIngestion,
        !call.backend.is_read_only(),
    );
    builder.append(SqlInfo::FlightSqlServerIngestTransactionsSupported, true);
    // The answer of the JDBC driver's `supportsTransactions`.
    builder.append(
        SqlInfo::SqlTransactionsSupported,
        call.java_client.is_none(),
    );
    builder.append(SqlInfo::SqlDdlCatalog, false);
    builder.append(SqlInfo::SqlDdlSchema, true);
    builder.append(SqlInfo::SqlDdlTable, true);
    builder.append(SqlInfo::SqlIdentifierQuoteChar, "\"");
    Ok(builder.build()?)
}

async fn list_tables(call: &Call, command: CommandGetTables) -> Result<RecordBatch, Status> {
    // To writers, a view of partitions is one table.
    let sql = r"FROM (
            SELECT database_name, schema_name AS table_schema, table_name, if(temporary, 'LOCAL TEMPORARY', 'TABLE')
            FROM system.main.duckdb_tables()
            UNION ALL SELECT database_name, schema_name, view_name, if(contains(sql, $4), 'TABLE', 'VIEW')
            FROM system.main.duckdb_views() WHERE NOT internal
        )
        WHERE table_schema <> $1 AND NOT contains(table_name, $4) AND NOT starts_with(table_name, $5)
            AND table_schema LIKE coalesce($2, '%') ESCAPE '\' AND table_name LIKE coalesce($3, '%') ESCAPE '\'";
    let parameters = [
        Some(PROTECTED_SCHEMA.to_owned()),
        command.db_schema_filter_pattern.clone(),
        command.table_name_filter_pattern.clone(),
        Some(PARTITION_INFIX.to_owned()),
        Some(STAGING_PREFIX.to_owned()),
    ];
    let mut builder = command.into_builder();
    let generated_columns = match builder.include_schema() {
        true => list_generated_columns(call).await?,
        false => BTreeSet::new(),
    };
    for [catalog, schema, table, table_type] in query_text(call, sql, &parameters).await? {
        let table_name = TableName::new(&catalog, &schema, &table);
        if !(call.backend).is_table_visible(&call.client.principal, &table_name) {
            continue;
        }
        let mut table_schema = Arc::new(Schema::empty());
        if builder.include_schema() {
            let sql = format!(
                "SELECT * FROM {}",
                [&catalog, &schema, &table]
                    .map(|name| quote_identifier(name))
                    .join(".")
            );
            // A view over a dropped table has no schema, and must not hide the other tables.
            match call.backend.describe(&create_context(call), &sql).await {
                Ok(description) => table_schema = description.result_schema,
                Err(RequestError::Invalid(_) | RequestError::Denied(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        let fields = table_schema.fields().iter().map(|field| {
            let mut field = field.as_ref().clone();
            if generated_columns.contains(&(table_name.clone(), field.name().clone())) {
                (field.metadata_mut()).insert(READ_ONLY_KEY.to_owned(), "1".to_owned());
            }
            field
        });
        let table_schema =
            Schema::new_with_metadata(Vec::from_iter(fields), table_schema.metadata().clone());
        builder.append(catalog, schema, table, table_type, &table_schema)?;
    }
    Ok(builder.build()?)
}

/// A partition's columns count as those of the view that names it.
async fn list_generated_columns(call: &Call) -> Result<BTreeSet<(TableName, String)>, Status> {
    let sql = r#"SELECT DISTINCT c.database_name, c.schema_name, coalesce(view_name, table_name), column_name
        FROM system.main.duckdb_columns() c LEFT JOIN system.main.duckdb_views() v
            ON v.schema_oid = c.schema_oid AND contains(table_name, $1)
            AND contains(replace(replace(sql, '"', ''), '.', ' '), ' ' || replace(replace(table_name, '"', ''), '.', ' '))
        WHERE is_generated"#;
    let rows = query_text(call, sql, &[Some(PARTITION_INFIX.to_owned())]).await?;
    Ok(BTreeSet::from_iter(rows.into_iter().map(
        |[catalog, schema, table, column]| (TableName::new(&catalog, &schema, &table), column),
    )))
}

async fn list_primary_keys(call: &Call, table: TableFilter) -> Result<RecordBatch, Status> {
    let sql = &format!("SELECT database_name, schema_name, table_name, unnest(constraint_column_names), constraint_name,
            unnest(range(1, len(constraint_column_names) + 1)) AS key_sequence
        FROM {CONSTRAINTS_SQL}
        WHERE constraint_type = 'PRIMARY KEY' AND database_name = coalesce($1, database_name) AND schema_name = coalesce($2, schema_name) AND table_name = $3
        ORDER BY 1, 2, 3, key_sequence");
    let fields = vec![
        Field::new("catalog_name", DataType::Utf8, true),
        Field::new("db_schema_name", DataType::Utf8, true),
        Field::new("table_name", DataType::Utf8, false),
        Field::new("column_name", DataType::Utf8, false),
        Field::new("key_name", DataType::Utf8, true),
        Field::new("key_sequence", DataType::Int32, false),
    ];
    query_batch(call, sql, &table, fields).await
}

async fn list_foreign_keys(
    call: &Call,
    referenced_table: TableFilter,
    referencing_table: TableFilter,
) -> Result<RecordBatch, Status> {
    // A DuckDB foreign key stays within its schema, and its rule is always NO ACTION (3).
    let sql = &format!("SELECT database_name, schema_name, referenced_table, unnest(referenced_column_names), database_name, schema_name, table_name,
            unnest(constraint_column_names), unnest(range(1, len(constraint_column_names) + 1)) AS key_sequence, constraint_name, NULL::VARCHAR, 3, 3
        FROM {CONSTRAINTS_SQL}
        WHERE constraint_type = 'FOREIGN KEY'
            AND database_name = coalesce($1, database_name) AND schema_name = coalesce($2, schema_name) AND referenced_table = coalesce($3, referenced_table)
            AND database_name = coalesce($4, database_name) AND schema_name = coalesce($5, schema_name) AND table_name = coalesce($6, table_name)
        ORDER BY 1, 2, 3, 7, constraint_name, key_sequence");
    let mut fields = Vec::new();
    for side in ["pk", "fk"] {
        for (name, is_nullable) in [
            ("catalog_name", true),
            ("db_schema_name", true),
            ("table_name", false),
            ("column_name", false),
        ] {
            fields.push(Field::new(
                format!("{side}_{name}"),
                DataType::Utf8,
                is_nullable,
            ));
        }
    }
    fields.push(Field::new("key_sequence", DataType::Int32, false));
    fields
        .extend(["fk_key_name", "pk_key_name"].map(|name| Field::new(name, DataType::Utf8, true)));
    fields.extend(
        ["update_rule", "delete_rule"].map(|name| Field::new(name, DataType::UInt8, false)),
    );
    query_batch(
        call,
        sql,
        &[referenced_table, referencing_table].concat(),
        fields,
    )
    .await
}

fn create_context(call: &Call) -> RequestContext {
    RequestContext {
        idempotency_key: None,
        ..(call.create_context(None)).unwrap_or_else(|_| call.client.create_context(None))
    }
}

/// Runs `sql` and returns its rows with the names and types of `fields`.
async fn query_batch(
    call: &Call,
    sql: &str,
    parameters: &[Option<String>],
    fields: Vec<Field>,
) -> Result<RecordBatch, Status> {
    let columns = parameters.iter().enumerate().map(|(index, value)| {
        (
            (index + 1).to_string(),
            Arc::new(StringArray::from(vec![value.clone()])) as ArrayRef,
        )
    });
    let parameters = if parameters.is_empty() {
        Vec::new()
    } else {
        vec![RecordBatch::try_from_iter(columns).map_err(create_invalid_status)?]
    };
    // The query returns only names.
    let context = RequestContext {
        may_read_catalog: true,
        ..create_context(call)
    };
    let rows = call
        .backend
        .execute(&context, sql, parameters)
        .await?
        .outcome
        .rows
        .ok_or_else(|| Status::internal("a catalog query returned no result"))?;
    let batches: Vec<_> = rows.batches.try_collect().await?;
    let convert_batches = || {
        let batch = arrow::compute::concat_batches(&rows.schema, &batches)?;
        let columns = batch
            .columns()
            .iter()
            .zip(&fields)
            .map(|(column, field)| cast(column, field.data_type()))
            .collect::<Result<_, ArrowError>>()?;
        RecordBatch::try_new(Arc::new(Schema::new(fields.clone())), columns)
    };
    convert_batches().map_err(|error| Status::internal(error.to_string()))
}

async fn query_text<const N: usize>(
    call: &Call,
    sql: &str,
    parameters: &[Option<String>],
) -> Result<Vec<[String; N]>, Status> {
    let batch = query_batch(
        call,
        sql,
        parameters,
        vec![Field::new("text", DataType::Utf8, false); N],
    )
    .await?;
    let get_row = |row_index| {
        std::array::from_fn(|column_index| {
            batch
                .column(column_index)
                .as_string::<i32>()
                .value(row_index)
                .to_owned()
        })
    };
    Ok((0..batch.num_rows()).map(get_row).collect())
}
