//! PostgreSQL's system catalog. DuckDB's own `pg_catalog` lacks relations and functions that drivers
//! need, has other type OIDs than the results, and lists internal tables.
//!
//! A query that names the catalog gets each relation that it uses as a common table expression.
//! Those of relations.sql derive from `_pg_types`, and from `_pg_objects`: a literal with the
//! objects that the token may see. Each may use only those above it.

mod rewrite;

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use futures::TryStreamExt;
use pagelayer_core::SnapshotId;
use pagelayer_engine_protocol::types::{
    PARTITION_INFIX, PROTECTED_SCHEMA, STAGING_PREFIX, TableName, quote_string,
};

use self::rewrite::rewrite_query;
use super::error::Result;
use super::settings::Settings;
use super::tokens::{TokenKind, join_tokens, strip_phrase, tokenize_sql};
use super::types::DEFINITIONS;
use crate::{Backend, RequestContext, SessionScope};

const SETTINGS_NAME: &str = "pg_settings";
const OBJECTS_NAME: &str = "_pg_objects";
/// The structure of the JSON of objects.sql.
const OBJECTS_STRUCTURE: &str = r#"[{
    "_oid": "BIGINT", "_schema_oid": "BIGINT", "_schema": "TEXT", "_name": "TEXT", "_kind": "TEXT",
    "_comment": "TEXT", "_sql": "TEXT",
    "_columns": [{"_number": "SMALLINT", "_column": "TEXT", "_type": "TEXT",
        "_is_nullable": "BOOLEAN", "_default": "TEXT", "_column_comment": "TEXT"}],
    "_constraints": [{"_constraint": "TEXT", "_constraint_type": "TEXT", "_text": "TEXT",
        "_keys": ["INTEGER"], "_referenced_table": "TEXT", "_referenced_columns": ["TEXT"]}]
}]"#;

/// The relations without rows: their name, and their integer, text and boolean columns.
const EMPTY_RELATIONS: [[&str; 4]; 12] = [
    ["pg_collation", "oid collnamespace", "collname", ""],
    [
        "pg_depend",
        "classid objid objsubid refclassid refobjid refobjsubid",
        "deptype",
        "",
    ],
    ["pg_enum", "oid enumtypid enumsortorder", "enumlabel", ""],
    ["pg_extension", "oid extnamespace", "extname extversion", ""],
    ["pg_foreign_table", "ftrelid ftserver", "", ""],
    [
        "pg_inherits",
        "inhrelid inhparent inhseqno",
        "",
        "inhdetachpending",
    ],
    ["pg_matviews", "", "schemaname matviewname definition", ""],
    ["pg_opclass", "oid", "opcname", "opcdefault"],
    ["pg_range", "rngtypid rngsubtype rngmultitypid", "", ""],
    ["pg_roles", "oid", "rolname", "rolsuper rolcanlogin"],
    [
        "pg_sequence",
        "seqrelid seqstart seqincrement seqmin seqmax seqcache",
        "",
        "seqcycle",
    ],
    ["pg_tablespace", "oid spcowner", "spcname", ""],
];

static RELATIONS: LazyLock<Vec<String>> = LazyLock::new(|| {
    let types = Vec::from_iter(DEFINITIONS.iter().map(|row| {
        let duckdb_types =
            Vec::from_iter(row.duckdb_types.iter().map(|name| quote_string(name))).join(",");
        format!(
            "({}, {}, '{}', '{}', {}, [{duckdb_types}])",
            row.oid, row.array_oid, row.name, row.sql_name, row.size_bytes
        )
    }));
    let mut relations = vec![format!(
        "_pg_types (_type_oid, _array_oid, _type_name, _sql_name, _size, _duckdb_types) AS (VALUES {})",
        types.join(",")
    )];
    relations.extend(
        include_str!("relations.sql")
            .split("\n\n")
            .map(str::to_owned),
    );
    relations.extend(EMPTY_RELATIONS.map(|[name, columns @ ..]| {
        let columns =
            columns
                .iter()
                .zip(["BIGINT", "TEXT", "BOOLEAN"])
                .flat_map(|(names, column_type)| {
                    names
                        .split_whitespace()
                        .map(move |name| format!("NULL::{column_type} AS {name}"))
                });
        format!(
            "{name} AS (SELECT {} WHERE false)",
            Vec::from_iter(columns).join(",")
        )
    }));
    relations
});

fn get_relation_name(definition: &str) -> &str {
    definition.split(' ').next().unwrap_or_default()
}

fn list_names(sql: &str) -> BTreeSet<String> {
    let tokens = tokenize_sql(sql).into_iter();
    tokens
        .filter(|token| matches!(token.kind, TokenKind::Word | TokenKind::QuotedIdentifier))
        .map(|token| token.to_value())
        .collect()
}

pub struct Catalog {
    database_name: String,
    /// The definition of `_pg_objects`, and the snapshot that it describes.
    objects: Option<(SnapshotId, String)>,
}

impl Catalog {
    pub fn new(database_name: String) -> Self {
        Self {
            database_name,
            objects: None,
        }
    }

    /// Returns `sql` unchanged unless it is a query that names the catalog.
    pub async fn translate_query(
        &mut self,
        backend: &dyn Backend,
        context: &RequestContext,
        settings: &Settings,
        sql: &str,
    ) -> Result<String> {
        // Drivers parse the reply to this query.
        if sql.eq_ignore_ascii_case("select version()") {
            return rewrite_query(&tokenize_sql("SELECT version() AS version"));
        }
        // Superset asks before each query. Given an id, it would cancel with `pg_terminate_backend`.
        if sql.eq_ignore_ascii_case("select pg_backend_pid()") {
            return Ok("SELECT NULL::INTEGER AS pg_backend_pid".to_owned());
        }
        if !sql
            .as_bytes()
            .windows(3)
            .any(|part| part.eq_ignore_ascii_case(b"pg_"))
        {
            return Ok(sql.to_owned());
        }
        let (tokens, names) = (tokenize_sql(sql), list_names(sql));
        let names_catalog = names.contains("pg_catalog")
            || names.contains(SETTINGS_NAME)
            || RELATIONS
                .iter()
                .any(|relation| names.contains(get_relation_name(relation)));
        if !names_catalog
            || !["select", "with", "from", "("]
                .iter()
                .any(|word| tokens[0].is(word))
        {
            return Ok(sql.to_owned());
        }
        let sql = rewrite_query(&tokens)?;
        let (mut names, mut definitions) = (list_names(&sql), Vec::new());
        for relation in RELATIONS.iter().rev() {
            if names.contains(get_relation_name(relation)) {
                names.extend(list_names(relation));
                definitions.push(relation.clone());
            }
        }
        if names.contains(OBJECTS_NAME) {
            definitions.push(self.define_objects(backend, context).await?);
        }
        if names.contains(SETTINGS_NAME) {
            let rows = settings
                .list_values()
                .map(|(name, value)| format!("('{name}', {})", quote_string(value)));
            definitions.push(format!(
                "{SETTINGS_NAME} (name, setting) AS (VALUES {})",
                Vec::from_iter(rows).join(",")
            ));
        }
        definitions.reverse();
        let (definitions, tokens) = (definitions.join(",\n"), tokenize_sql(&sql));
        let with_clause = ["WITH RECURSIVE", "WITH"]
            .into_iter()
            .find_map(|phrase| Some((phrase, strip_phrase(&tokens, phrase)?)));
        Ok(match with_clause {
            _ if definitions.is_empty() => sql,
            Some((phrase, rest)) => format!("{phrase} {definitions},\n{}", join_tokens(rest)),
            None => format!("WITH {definitions}\n{sql}"),
        })
    }

    async fn define_objects(
        &mut self,
        backend: &dyn Backend,
        context: &RequestContext,
    ) -> Result<String> {
        let snapshot_id = backend
            .execute(context, "SELECT 1", Vec::new())
            .await?
            .snapshot_id;
        if let Some((_, definition)) = self
            .objects
            .as_ref()
            .filter(|(id, _)| Some(*id) == snapshot_id)
        {
            return Ok(definition.clone());
        }
        // The query runs without the token's limits, so no state of the client's session may affect it.
        let trusted_context = RequestContext {
            principal: None,
            session: backend.create_session(SessionScope::Request),
            transaction_id: None,
            idempotency_key: None,
            snapshot: snapshot_id.map(|id| id.0.to_string()),
        };
        let parameters = [
            ("1", PROTECTED_SCHEMA),
            ("2", PARTITION_INFIX),
            ("3", STAGING_PREFIX),
        ]
        .map(|(name, value)| (name, Arc::new(StringArray::from(vec![value])) as ArrayRef));
        let parameters = vec![RecordBatch::try_from_iter(parameters)?];
        let mut reply = backend
            .execute(&trusted_context, include_str!("objects.sql"), parameters)
            .await?;
        let mut objects = Vec::new();
        while let Some(rows) = &mut reply.outcome.rows
            && let Some(batch) = rows.batches.try_next().await?
        {
            for row_index in 0..batch.num_rows() {
                let [schema, name, json] =
                    [0, 1, 2].map(|index| batch.column(index).as_string::<i32>().value(row_index));
                let table = TableName::new(&self.database_name, schema, name);
                if name.is_empty()
                    || context
                        .principal
                        .iter()
                        .all(|principal| backend.is_table_visible(principal, &table))
                {
                    objects.push(json.to_owned());
                }
            }
        }
        let literal = quote_string(&format!("[{}]", objects.join(",")));
        let definition = format!(
            "{OBJECTS_NAME} AS (SELECT unnest(from_json({literal}, '{OBJECTS_STRUCTURE}'), max_depth := 2))"
        );
        self.objects = snapshot_id.map(|id| (id, definition.clone()));
        Ok(definition)
    }
}
